use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_engine::CursorPosition;
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, Node, Operation, Reply, Request};
use flotilla_runtime::{CancellationToken, Pool, Runtime};
use flotilla_transfer::Transfers;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::TaskTracker;

use crate::budget::MemoryBudget;
use crate::connection::{OverheadPool, set_authenticated};
use crate::error::ApiError;
use crate::exporter::RequestMetrics;
use crate::limits::{ABORT_TIMEOUT, CHUNK_BYTES};
use crate::refusals::RefusalQueue;
use crate::{Authenticator, MetricsExporter};

/// The settings and services of the client port, which outlive an incarnation.
pub struct ServerConfig {
    pub authenticator: Authenticator,
    pub exporter: MetricsExporter,
    pub transfers: Transfers,
    /// Whether `/metrics` requires the admin token.
    pub has_private_metrics: bool,
    /// With `example.com`, the host `NAME.example.com` selects the database `NAME`.
    pub domain: Option<String>,
    /// The URL by which clients reach the cluster, without a final slash.
    pub public_url: Option<String>,
    pub tls_acceptor: Option<TlsAcceptor>,
    /// At this count, further connections wait in the listen backlog.
    pub max_connection_count: usize,
    /// The longest time for which a saturated node delays a response with status 429.
    pub max_refusal_delay: Duration,
    /// Cancelled by `POST /v1/drain`.
    pub drain_request: CancellationToken,
    /// Returns false while too many audit entries wait for the reader of the log.
    pub has_audit_capacity: fn() -> bool,
}

/// What the requests of one incarnation share.
pub struct ServerState {
    pub config: Arc<ServerConfig>,
    pub node: Arc<Node>,
    /// `node` was fenced before this server started, which serves only the monitoring routes.
    pub is_between_incarnations: bool,
    /// Cancelling it closes all connections at once.
    pub runtime: Runtime,
    pub budget: Arc<MemoryBudget>,
    pub socket_state_budget: Arc<MemoryBudget>,
    pub overhead_pool: OverheadPool,
    pub refusal_queue: RefusalQueue,
    pub metrics: RequestMetrics,
    /// Once cancelled, no connection is accepted, and each one closes after its next response.
    pub stop_accepting: CancellationToken,
    /// Once cancelled, idle connections close too.
    pub close_idle: CancellationToken,
    pub connection_tasks: TaskTracker,
}

impl ServerState {
    pub fn check_incarnation(&self) -> Result<(), ApiError> {
        let message = "the node was fenced, and waits for the store; the request has had no effect";
        match self.is_between_incarnations {
            true => Err(ApiError::new(ErrorCode::Unavailable, message)),
            false => Ok(()),
        }
    }

    pub fn authenticate(
        &self,
        token: &str,
        database: &DatabaseName,
    ) -> Result<Credential, ApiError> {
        let unix_time = self.runtime.get_unix_time();
        let credential = self.config.authenticator.authenticate(token, database, unix_time)?;
        set_authenticated(true);
        self.node.enter_database(database)?;
        flotilla_runtime::inject_fault(format_args!("entry-{database}"));
        Ok(credential)
    }

    /// Runs `job`, which copies or parses `byte_count` bytes, on the background pool if they are many.
    pub async fn process_bytes<T: Send + 'static>(
        &self,
        byte_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if byte_count <= CHUNK_BYTES {
            return job();
        }
        self.runtime.run_on(Pool::Background, async move { job() }).await
    }

    /// Executes an operation that has no body, with the admin's rights.
    pub async fn execute_as_admin(
        &self,
        database: DatabaseName,
        operation: Operation,
    ) -> Result<Reply, ApiError> {
        Ok(self.node.execute(Request::new(database, Credential::Admin, operation)).await?)
    }

    /// Rolls back the transaction of a refused request, and returns whether the owner has confirmed that.
    /// The unguessable `baton` is the only authorization, since the token may be the cause of the refusal.
    pub async fn abort_transaction(&self, database: DatabaseName, baton: String) -> bool {
        let abort = self.execute_as_admin(database, Operation::AbortTransaction { baton });
        // A caller without a token must not learn whether the database exists.
        self.runtime.run_with_timeout(ABORT_TIMEOUT, abort).await.is_some_and(|result| {
            result.err().is_none_or(|error| error.0.code == ErrorCode::DatabaseNotFound)
        })
    }

    /// Executes `request`, and records if the owner reports its token as revoked.
    pub async fn execute_as_client(&self, request: Request) -> Result<Reply, ApiError> {
        let (database, credential) = (request.database.clone(), request.credential.clone());
        let reply = self.node.execute(request).await.inspect_err(|error| {
            self.config.authenticator.revocations.record_error(&database, &credential, error);
        });
        Ok(reply?)
    }

    /// Executes a `Sql` or `FetchChunk` request. The returned body counts against the database's memory budget until
    /// it is dropped. The position is that of the rest of a cursor's response.
    pub async fn execute_sql(
        self: &Arc<Self>,
        request: Request,
    ) -> Result<(Bytes, Option<CursorPosition>), ApiError> {
        let database = request.database.clone();
        let (body, position) = match self.execute_as_client(request).await? {
            Reply::Body(body) => (body, None),
            Reply::PartialBody(body, position) => (body, Some(position)),
            _ => return Err(ApiError::from_unexpected_reply()),
        };
        let body = self.budget.hold_response(&database, body).inspect_err(|_| {
            position.into_iter().for_each(|position| self.close_cursor(database.clone(), position));
        });
        Ok((body?, position))
    }
}
