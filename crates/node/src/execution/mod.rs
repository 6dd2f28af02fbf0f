//! Executes a request on the node that serves its shard.

mod admin;
mod attempts;
mod cancellations;
mod counted_requests;
mod cursors;
mod deletions;
mod duplicates;
mod gate;
mod history;
mod keyed_outcomes;
mod page_waits;
mod phases;
mod pulls;
mod push_progress;
mod rate_limiter;
mod redirected_writes;
mod restrictions;
mod sql;
mod transfers;
mod usage;
mod volume;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use flotilla_engine::Engine;
use flotilla_format::{DatabaseId, IncarnationId, Receipt, ReceiptKey};
use flotilla_log::ConfirmationTicket;
use flotilla_pages::PageError;
use flotilla_runtime::{CancellationToken, Pool, Runtime, prefetch_on_poll};
use flotilla_shard::{DatabaseLease, Shard, ShardContext};
use futures::future::BoxFuture;
use metrics::{Histogram, histogram};
use parking_lot::Mutex;

pub(crate) use self::admin::describe_database;
use self::attempts::Attempts;
use self::cancellations::Cancellations;
use self::counted_requests::CountedRequests;
use self::deletions::RecentDeletions;
pub(crate) use self::history::describe_deletion;
use self::keyed_outcomes::KeyedOutcomes;
use self::page_waits::PageWaits;
pub use self::push_progress::RecoveryEngine;
use self::rate_limiter::RateLimiter;
use self::transfers::Transfers;
use self::usage::UsageMeter;
pub(crate) use self::volume::create_volume_id;
use crate::errors::Failure;
use crate::protocol::Attempt;
use crate::quarantine::Quarantines;
use crate::recent_failures::RecentFailures;
use crate::{
    Credential, ErrorCode, NodeConfig, NodeError, Operation, RegionBuffers, Reply, Request,
    RestrictionChanges,
};

pub(crate) struct Executor {
    pub runtime: Runtime,
    context: Arc<ShardContext>,
    engine: Arc<Engine>,
    quarantines: Arc<Quarantines>,
    peer_address: String,
    request_timeout: Duration,
    attempts: Attempts,
    keyed_outcomes: KeyedOutcomes,
    transfers: Transfers,
    cancellations: Cancellations,
    counted_requests: CountedRequests,
    pull_permits: pulls::PullPermits,
    pull_buffers: RegionBuffers,
    rate_limiter: RateLimiter,
    pub recent_failures: RecentFailures,
    /// Locked during each creation and deletion.
    recent_deletions: Mutex<RecentDeletions>,
    /// A monotonic time, in milliseconds, after which the ownership was confirmed.
    confirmed_time_ms: AtomicU64,
    /// The monotonic time before which no unreadable page is logged.
    next_storage_log_time: Mutex<Duration>,
    /// Looked up once, since each commit records both.
    execution_times: Histogram,
    durability_times: Histogram,
}

/// The requests that have waited for a shard arrive within this time after its claim.
const RESUMPTION_TIME: Duration = Duration::from_millis(50);

/// The sender of a request that may be repeated.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub sender: IncarnationId,
    pub attempt: Attempt,
}

impl Origin {
    fn get_key(&self) -> ReceiptKey {
        ReceiptKey::Forwarded { sender: self.sender, request_id: self.attempt.request_id }
    }
}

struct Execution {
    executor: Arc<Executor>,
    shard: Arc<Shard>,
    request: Request,
    origin: Option<Origin>,
    /// The monotonic time just before `ticket` was taken.
    arrival_time: Duration,
    ticket: ConfirmationTicket,
    /// What to log with a change, apart from the response.
    receipt: Option<Receipt>,
    /// The hash of a body with a client's key.
    body_hash: u64,
    /// The database in which that key was searched.
    keyed_database_id: Option<DatabaseId>,
    /// Cancelled once nobody waits for the reply.
    abandonment: CancellationToken,
    /// Set if the request counts in its database's usage.
    meter: Option<Arc<UsageMeter>>,
    page_waits: Arc<PageWaits>,
}

/// An execution that its caller polls. If the caller leaves, it ends in a task of its own, and holds
/// its key until a repetition can find its receipt.
struct RunningExecution<'a> {
    runtime: &'a Runtime,
    abandonment: CancellationToken,
    /// `None` once it has completed.
    future: Option<BoxFuture<'static, Result<Reply, Failure>>>,
}

impl Drop for RunningExecution<'_> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            self.abandonment.cancel();
            self.runtime.spawn(Pool::Foreground, async move { drop(future.await) });
        }
    }
}

impl Executor {
    pub fn new(
        context: Arc<ShardContext>,
        engine: Arc<Engine>,
        quarantines: Arc<Quarantines>,
        config: &NodeConfig,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: context.runtime.clone(),
            context,
            engine,
            quarantines,
            peer_address: config.peer_address.clone(),
            request_timeout: config.request_timeout,
            attempts: Attempts::default(),
            keyed_outcomes: KeyedOutcomes::default(),
            transfers: Transfers::default(),
            cancellations: Cancellations::default(),
            counted_requests: CountedRequests::default(),
            pull_permits: Default::default(),
            pull_buffers: RegionBuffers::default(),
            rate_limiter: RateLimiter::default(),
            recent_failures: RecentFailures::new(),
            recent_deletions: Mutex::new(RecentDeletions::new(config.max_issuer_skew)),
            confirmed_time_ms: AtomicU64::new(0),
            next_storage_log_time: Mutex::default(),
            execution_times: histogram!("flotilla_commit_execution_seconds"),
            durability_times: histogram!("flotilla_commit_durability_seconds"),
        })
    }

    /// Dropping the future is safe. It may never complete after the runtime is cancelled.
    pub async fn execute_request(
        self: &Arc<Self>,
        shard: Arc<Shard>,
        request: Request,
        origin: Option<Origin>,
    ) -> Result<Reply, Failure> {
        if let Err(error) = self.quarantines.enter_request(&request) {
            // An earlier attempt may have committed, and finding its receipt may be what aborts a node.
            let is_repeated = origin.is_some_and(|origin| origin.attempt.unknown_count > 0);
            let failure = Failure::from(error);
            return Err(if is_repeated { failure.into_unknown_outcome() } else { failure });
        }
        shard.count_request();
        if self.runtime.get_elapsed_time(shard.claim_time) < RESUMPTION_TIME {
            self.engine.expect_burst();
            // A larger record is a blob, which is paced by itself.
            let size = request.body.len().min(64 << 10) as u64;
            Box::pin(self.context.store.pace_resumed_request(size)).await;
        }
        let abandonment = CancellationToken::new();
        let execution = Execution {
            executor: self.clone(),
            shard,
            request,
            origin,
            arrival_time: self.runtime.get_monotonic_time(),
            ticket: self.context.log.begin_read(),
            receipt: None,
            body_hash: 0,
            keyed_database_id: None,
            abandonment: abandonment.clone(),
            meter: None,
            page_waits: Arc::default(),
        };
        let mut running = RunningExecution { runtime: &self.runtime, abandonment, future: None };
        let result = running.future.insert(execution.into_future(origin)).await;
        running.future = None;
        result
    }

    /// Call it once `sender` no longer waits for the request, and will not repeat it.
    pub fn abandon_request(&self, shard: Option<&Shard>, sender: IncarnationId, request_id: u64) {
        let key = ReceiptKey::Forwarded { sender, request_id };
        self.attempts.abandon_request(&key);
        if let Some(shard) = shard {
            shard.discard_large_response(&key);
        }
    }

    /// Frees what idle transfers and finished or sealed senders have left.
    pub fn remove_finished_state(&self, is_sealed: impl Fn(IncarnationId) -> bool) {
        self.rate_limiter.remove_idle(self.runtime.get_monotonic_time());
        self.recent_failures.remove_expired(self.runtime.get_monotonic_time());
        self.transfers.remove_abandoned(self.runtime.get_monotonic_time(), &is_sealed);
        self.engine.close_cursors_of_nodes(|sender| is_sealed(IncarnationId(sender)));
        self.cancellations.remove_expired(self.runtime.get_monotonic_time());
        self.counted_requests.remove_senders(&is_sealed);
        self.attempts.remove_finished(|sender, request_id| {
            let first_open_id = if is_sealed(sender) { u64::MAX } else { 0 };
            request_id < self.context.senders.record_progress(sender, first_open_id)
        });
    }
}

impl Execution {
    /// Not inlined, or each caller's crate and codegen unit would compile a copy of the whole execution. Local and
    /// forwarded requests would then not share their code in the processor's caches.
    #[inline(never)]
    fn into_future(self, origin: Option<Origin>) -> BoxFuture<'static, Result<Reply, Failure>> {
        Box::pin(prefetch_on_poll(self.run_request(origin)))
    }

    async fn run_request(mut self, origin: Option<Origin>) -> Result<Reply, Failure> {
        let (_lease, result) = match self.load_database(origin).await {
            Ok(lease) => (Some(lease), self.execute_operation(origin).await),
            Err(failure) => (None, Err(failure)),
        };
        self.release_result(result).await
    }

    async fn load_database(&mut self, origin: Option<Origin>) -> Result<DatabaseLease, Failure> {
        let load = self.shard.load_database(&self.request.database);
        let load = self.page_waits.measure_read(&self.executor.runtime, "catalog", load);
        let error = match self.wait_unless_abandoned(load).await? {
            Ok(lease) => return Ok(lease),
            Err(PageError::Timeout(_)) => return Err(Failure::Moved),
            // The next owner may have deleted the catalog block.
            Err(_) if !self.shard.is_serving() => return Err(Failure::Moved),
            Err(error) => error,
        };
        let failure = Box::pin(self.report_page_failure(error.to_string())).await;
        let is_repeated = origin.is_some_and(|origin| origin.attempt.unknown_count > 0);
        Err(if is_repeated { failure.into_unknown_outcome() } else { failure })
    }

    async fn execute_operation(&mut self, origin: Option<Origin>) -> Result<Reply, Failure> {
        let executor = self.executor.clone();
        let _forwarding_lock = match origin {
            Some(origin) => match self.check_forwarded_request(&executor, origin).await? {
                duplicates::Check::First(lock) => Some(lock),
                duplicates::Check::Repeated(receipt) => return self.repeat_reply(receipt).await,
            },
            None => None,
        };
        if !is_allowed(&self.request) {
            let message = "this operation requires the admin token";
            return Err(NodeError::new(ErrorCode::Forbidden, message).into());
        }
        match self.request.operation {
            Operation::Sql(_) => match self.find_redirect_key() {
                Some(key) => Box::pin(self.execute_redirected_write(&executor, origin, key)).await,
                None => self.execute_sql(&executor, origin).await,
            },
            // Boxed, so that these operations do not enlarge the future of each SQL request.
            _ => Box::pin(self.execute_control_operation()).await,
        }
    }

    async fn execute_control_operation(&mut self) -> Result<Reply, Failure> {
        match self.request.operation {
            Operation::Sql(_) => {
                unreachable!("`execute_operation` executes SQL requests")
            }
            Operation::Create { max_size_bytes } => {
                self.create_empty_database(max_size_bytes, RestrictionChanges::default()).await
            }
            Operation::CreateRestricted { max_size_bytes, restrictions } => {
                self.create_empty_database(max_size_bytes, restrictions).await
            }
            Operation::FetchChunk(position) => self.fetch_chunk(position).await,
            Operation::RenewCursor(position) => self.renew_cursor(position).await,
            Operation::CloseCursor(position) => self.close_cursor(position).await,
            Operation::CheckCursorAccess => self.check_cursor_access().await.map(|_| Reply::Done),
            Operation::Delete => self.delete_database().await,
            Operation::Describe => self.describe().await,
            Operation::DescribeWithUsage => self.describe_with_usage().await,
            Operation::WriteSnapshot => self.write_snapshot().await,
            Operation::Configure { max_size_bytes, restrictions, revokes_tokens } => {
                let reply =
                    self.configure_database(max_size_bytes, restrictions, revokes_tokens).await?;
                if let Reply::Info(database) = &reply {
                    self.wait_for_accepted_commits(database.id).await?;
                }
                Ok(reply)
            }
            Operation::Cancel { statement_id } => self.cancel_statements(statement_id).await,
            Operation::BeginExport => self.begin_export().await,
            Operation::ResumeExport(state) => self.resume_export(state).await,
            Operation::ReadExport { transfer, region } => {
                self.executor.context.log.request_confirmation();
                self.read_export(transfer, region).await
            }
            Operation::CheckExport { elapsed_time } => self.check_export(elapsed_time).await,
            Operation::BeginImport { page_size } => self.begin_import(page_size).await,
            Operation::WriteImport { transfer, region } => {
                self.write_import(transfer, region).await
            }
            Operation::FinishImport { transfer, page_count, max_size_bytes } => {
                self.finish_import(transfer, page_count, max_size_bytes).await
            }
            Operation::EndTransfer { transfer } => self.end_transfer(transfer),
            Operation::AbortTransaction { ref baton } => self.abort_transaction(baton).await,
            Operation::RecordCopy { ref target, target_sequence } => {
                self.record_copy(target.clone(), target_sequence).await
            }
            Operation::CreateRedirectKey => self.create_redirect_key().await,
            Operation::History(operation) => self.execute_history_operation(operation).await,
            Operation::Pull(operation) => self.execute_pull(operation).await,
        }
    }
}

fn is_allowed(request: &Request) -> bool {
    use Operation::*;
    matches!(request.credential, Credential::Admin)
        || matches!(
            request.operation,
            Sql(_)
                | FetchChunk(_)
                | RenewCursor(_)
                | CheckCursorAccess
                | CreateRedirectKey
                | Describe
                | DescribeWithUsage
                | BeginExport
                | ResumeExport(_)
                | ReadExport { .. }
                | CheckExport { .. }
                | EndTransfer { .. }
                | Pull(_)
        )
}
