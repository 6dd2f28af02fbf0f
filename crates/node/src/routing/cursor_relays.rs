//! The side of a streaming cursor on its reader's node (journal/cursors-across-moves.md).
//!
//! A relay keeps the cursor open at the owner while its reader is slow. Once the owner starts to give its shards
//! away, the relay fetches the rest of the result ahead of the reader, so that the move loses nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_engine::{CursorChunk, CursorPosition, CursorSpool, MemoryAccount};
use flotilla_format::DatabaseName;
use flotilla_runtime::{CancellationToken, Pool};
use parking_lot::Mutex;

use crate::{Credential, ErrorCode, Node, NodeError, Operation, Reply, Request};

/// Socket buffers hide megabytes of a slow reader's progress, so a steady reader can seem to pause for a long time.
pub const MAX_CURSOR_PAUSE: Duration = Duration::from_secs(3600);
/// A quarter of the time after which an owner closes a cursor without a request.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// The pause after the spool had no room. The cluster signals each change of an owner's state.
const READ_AHEAD_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CursorRelays(Mutex<BTreeMap<u64, Arc<Relay>>>);

struct Relay {
    database: DatabaseName,
    first_position: CursorPosition,
    /// The credential and the monotonic time of the reader's last request.
    last_fetch: Mutex<(Credential, Duration)>,
    /// Shared by the relays of one database.
    account: Arc<MemoryAccount>,
    /// Held during each fetch from the owner, which frees the chunks before the fetched one.
    progress: Arc<tokio::sync::Mutex<Progress>>,
    /// Cancelled when the reader closes the cursor.
    closure: CancellationToken,
    /// Cancelled if the relay gives its reader up.
    expiry: CancellationToken,
}

struct Progress {
    spool: CursorSpool,
    /// The first chunk that has not been fetched from the owner, `None` after the last, or the error of a read-ahead.
    next_position: Result<Option<CursorPosition>, NodeError>,
}

impl Relay {
    fn create_request(&self, operation: Operation) -> Request {
        Request::new(self.database.clone(), self.last_fetch.lock().0.clone(), operation)
    }
}

/// Returns whether `Node::execute_cursor_request` must execute `operation`.
pub(crate) fn is_cursor_operation(operation: &Operation) -> bool {
    match operation {
        Operation::Sql(options) => options.allows_streaming,
        operation => matches!(operation, Operation::FetchChunk(_) | Operation::CloseCursor(_)),
    }
}

impl Node {
    pub(crate) async fn execute_cursor_request(
        self: &Arc<Self>,
        request: Request,
    ) -> Result<Reply, NodeError> {
        match request.operation {
            Operation::FetchChunk(position) if let Some(relay) = self.find_relay(position) => {
                *relay.last_fetch.lock() = (request.credential, self.runtime.get_monotonic_time());
                self.fetch_relayed_chunk(&relay, position).await
            }
            Operation::Sql(_) => {
                let (database, credential) = (request.database.clone(), request.credential.clone());
                let reply = self.router.execute_request(self, request).await?;
                if let Reply::PartialBody(_, position) = reply {
                    self.start_relay(database, credential, position);
                }
                Ok(reply)
            }
            _ => {
                if let Operation::CloseCursor(position) = request.operation {
                    self.find_relay(position).inspect(|relay| relay.closure.cancel());
                }
                self.router.execute_request(self, request).await
            }
        }
    }

    /// Returns a token that is cancelled if the cursor's credential is refused, or its reader pauses for
    /// `MAX_CURSOR_PAUSE`.
    pub fn watch_cursor_expiry(&self, position: CursorPosition) -> Option<CancellationToken> {
        Some(self.find_relay(position)?.expiry.clone())
    }

    fn find_relay(&self, position: CursorPosition) -> Option<Arc<Relay>> {
        self.cursor_relays.0.lock().get(&position.get_cursor_id()).cloned()
    }

    fn start_relay(
        self: &Arc<Self>,
        database: DatabaseName,
        credential: Credential,
        first_position: CursorPosition,
    ) {
        let mut relays = self.cursor_relays.0.lock();
        let account = (relays.values().find(|relay| relay.database == database))
            .map_or_else(|| self.engine.create_spool_account(), |relay| relay.account.clone());
        let spool = self.engine.create_spool(account.clone());
        let relay = Arc::new(Relay {
            database,
            first_position,
            last_fetch: Mutex::new((credential, self.runtime.get_monotonic_time())),
            account,
            progress: Arc::new(Progress { spool, next_position: Ok(Some(first_position)) }.into()),
            closure: CancellationToken::new(),
            expiry: CancellationToken::new(),
        });
        relays.insert(first_position.get_cursor_id(), relay.clone());
        drop(relays);
        self.runtime.spawn(Pool::Foreground, self.clone().run_relay(relay));
    }

    async fn run_relay(self: Arc<Self>, relay: Arc<Relay>) {
        let read_ahead = async {
            loop {
                let change = self.cluster.wait_for_change(READ_AHEAD_RETRY_DELAY);
                if !(self.is_owner_leaving(&relay.database) && self.read_chunk_ahead(&relay).await)
                {
                    change.await;
                }
            }
        };
        tokio::select! {
            biased;
            () = relay.closure.wait_until_cancelled() => {}
            () = self.renew_cursor(&relay) => relay.expiry.cancel(),
            () = read_ahead => {}
        }
        self.cursor_relays.0.lock().remove(&relay.first_position.get_cursor_id());
        if relay.expiry.is_cancelled() {
            self.close_cursor_at_owner(&relay).await;
        }
    }

    /// Returns once the reader has paused for too long, or has lost its access.
    async fn renew_cursor(self: &Arc<Self>, relay: &Relay) {
        use ErrorCode::{AuthInvalid, Blocked, DatabaseNotFound, Unauthorized};
        loop {
            self.runtime.sleep(RENEWAL_INTERVAL).await;
            let last_fetch_time = relay.last_fetch.lock().1;
            if self.runtime.get_elapsed_time(last_fetch_time) >= MAX_CURSOR_PAUSE
                || self.check_cursor(relay).await.is_err_and(|error| {
                    matches!(error.code, AuthInvalid | Blocked | DatabaseNotFound | Unauthorized)
                })
            {
                return;
            }
        }
    }

    async fn check_cursor(self: &Arc<Self>, relay: &Relay) -> Result<Reply, NodeError> {
        let request = relay.create_request(Operation::RenewCursor(relay.first_position));
        self.router.execute_request(self, request).await
    }

    async fn close_cursor_at_owner(self: &Arc<Self>, relay: &Relay) {
        let operation = Operation::CloseCursor(relay.first_position);
        let request = Request::new(relay.database.clone(), Credential::Admin, operation);
        drop(self.router.execute_request(self, request).await);
    }

    fn is_owner_leaving(&self, database: &DatabaseName) -> bool {
        let view = self.cluster.get_view();
        let owner = view.get_route(database.get_shard(self.shard_count)).owner;
        owner.and_then(|owner| view.get_member(owner)).is_some_and(|owner| !owner.is_accepting())
    }

    async fn fetch_from_owner(
        self: &Arc<Self>,
        relay: &Relay,
        position: CursorPosition,
    ) -> Result<CursorChunk, NodeError> {
        let request = relay.create_request(Operation::FetchChunk(position));
        match self.router.execute_request(self, request).await? {
            Reply::Body(lines) => Ok(CursorChunk { lines, next_position: None }),
            Reply::PartialBody(lines, next) => Ok(CursorChunk { lines, next_position: Some(next) }),
            _ => {
                Err(NodeError::new(ErrorCode::InternalError, "the reply to FetchChunk is invalid"))
            }
        }
    }

    /// Returns whether a further chunk can be fetched at once.
    async fn read_chunk_ahead(self: &Arc<Self>, relay: &Relay) -> bool {
        let mut progress = relay.progress.clone().lock_owned().await;
        let Ok(Some(position)) = progress.next_position else { return false };
        let chunk = self.fetch_from_owner(relay, position).await;
        let append_chunk = move || {
            progress.next_position = match chunk {
                Ok(chunk) => {
                    let next_position = chunk.next_position;
                    // The owner keeps a chunk until the next is fetched.
                    (next_position == Some(position)
                        || progress.spool.append_chunk(position, chunk))
                    .then_some(Ok(next_position))?
                }
                Err(error) => Err(error),
            };
            Some(matches!(progress.next_position, Ok(Some(_))))
        };
        let has_next_chunk = self.runtime.run_blocking(append_chunk).await;
        if has_next_chunk == Some(false) {
            self.close_cursor_at_owner(relay).await;
        }
        has_next_chunk == Some(true)
    }

    async fn fetch_relayed_chunk(
        self: &Arc<Self>,
        relay: &Relay,
        position: CursorPosition,
    ) -> Result<Reply, NodeError> {
        let mut progress = relay.progress.lock().await;
        if !progress.spool.skip_to_position(position) {
            progress.next_position.clone()?;
            let chunk = self.fetch_from_owner(relay, position).await?;
            progress.next_position = Ok(chunk.next_position);
            return Ok(Reply::from_body(chunk.lines, chunk.next_position));
        }
        drop(progress);
        match self.check_cursor(relay).await {
            // The last node of a cluster has no owner to ask, and none that could revoke a token.
            Err(error) if error.code == ErrorCode::Unavailable && self.cluster.is_draining() => {}
            result => drop(result?),
        }
        let progress = relay.progress.clone().lock_owned().await;
        let chunk = self.runtime.run_blocking(move || progress.spool.read_first_chunk()).await;
        chunk.map(|chunk| Reply::from_body(chunk.lines, chunk.next_position)).map_err(|error| {
            let message = format!("the node cannot read the cursor's scratch file: {error}");
            NodeError::new(ErrorCode::StreamExpired, message)
        })
    }
}
