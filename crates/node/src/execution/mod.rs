//! Executes a request on the node that serves its shard, and holds back the response until all that
//! it shows is durable and the ownership is confirmed.

mod admin;
mod duplicates;
mod sql;
mod transfers;
mod volume;

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{DatabaseId, IncarnationId, Receipt};
use flotilla_log::ConfirmationTicket;
use flotilla_runtime::Pool;
use flotilla_shard::{DatabaseView, Shard, ShardError};
use tokio_util::sync::CancellationToken;

pub(crate) use admin::describe_database;
pub(crate) use duplicates::Duplicates;
pub(crate) use transfers::Transfers;
pub(crate) use volume::create_volume_id;

use crate::errors::{Failure, report_storage_failure, report_unknown_outcome};
use crate::protocol::Attempt;
use crate::{Credential, Node, NodeError, Operation, Reply, Request};

/// Every request to a damaged database fails, and one log line for each would flood the log.
const STORAGE_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// The sender of a request that may be repeated.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub sender: IncarnationId,
    pub attempt: Attempt,
}

struct Execution {
    node: Arc<Node>,
    shard: Arc<Shard>,
    request: Request,
    ticket: ConfirmationTicket,
    /// What to log with a change, apart from the response.
    receipt: Option<Receipt>,
    /// Cancelled once nobody waits for the reply.
    abandonment: CancellationToken,
}

impl Node {
    /// An execution that has begun continues if the future is dropped, so that a repetition finds its
    /// receipt.
    pub(crate) async fn execute_on_shard(
        self: &Arc<Self>,
        shard: Arc<Shard>,
        request: Request,
        origin: Option<Origin>,
    ) -> Result<Reply, Failure> {
        shard.count_request();
        // A repetition may have had an effect, which its receipt must report.
        if origin.is_none_or(|origin| origin.attempt.unknown_count == 0) {
            self.check_overload(&shard, &request)?;
        }
        let ticket = self.context.log.begin_read();
        let abandonment = CancellationToken::new();
        let guard = abandonment.clone().drop_guard();
        let execution =
            Execution { node: self.clone(), shard, request, ticket, receipt: None, abandonment };
        let result = self.runtime.run_on(Pool::Foreground, execution.run(origin)).await;
        guard.disarm();
        result
    }
}

impl Execution {
    async fn run(mut self, origin: Option<Origin>) -> Result<Reply, Failure> {
        let node = self.node.clone();
        let _forwarding_lock = match origin {
            Some(origin) => match self.check_forwarded_request(&node, origin).await? {
                duplicates::Check::First(lock) => Some(lock),
                duplicates::Check::Repeated(receipt) => return self.repeat_reply(receipt).await,
            },
            None => None,
        };
        if !is_allowed(&self.request) {
            let message = "this operation requires the admin token";
            return Err(NodeError::new(403, "FORBIDDEN", message).into());
        }
        match self.request.operation {
            Operation::Pipeline | Operation::Cursor => self.execute_sql(&node, origin).await,
            // Boxed, so that these operations do not enlarge the task of each SQL request.
            _ => Box::pin(self.execute_control_operation()).await,
        }
    }

    async fn execute_control_operation(mut self) -> Result<Reply, Failure> {
        match self.request.operation {
            Operation::Pipeline | Operation::Cursor => unreachable!("`run` executes SQL requests"),
            Operation::Create { max_size_bytes } => {
                self.create_empty_database(max_size_bytes).await
            }
            Operation::Delete => self.delete_database().await,
            Operation::Describe => self.describe().await,
            Operation::Configure { max_size_bytes, revokes_tokens } => {
                let reply = self.configure_database(max_size_bytes, revokes_tokens).await?;
                if let Reply::Info(database) = &reply {
                    self.wait_for_accepted_commits(database.id).await?;
                }
                Ok(reply)
            }
            Operation::BeginExport => self.begin_export().await,
            Operation::ReadExport { transfer, region } => {
                self.node.context.log.request_confirmation();
                let reply = self.read_export(transfer, region).await?;
                self.confirm_ownership().await.map(|()| reply)
            }
            Operation::BeginImport { page_size } => self.begin_import(page_size).await,
            Operation::WriteImport { transfer, region } => {
                self.write_import(transfer, region).await
            }
            Operation::FinishImport { transfer, page_count, max_size_bytes } => {
                self.finish_import(transfer, page_count, max_size_bytes).await
            }
            Operation::EndTransfer { transfer } => self.end_transfer(transfer),
        }
    }

    /// Returns the database once its settings are durable, if the credential opens it.
    async fn open_database(&self) -> Result<DatabaseView, Failure> {
        let (database, metadata_lsn) =
            self.check(self.shard.find_database(&self.request.database)).await?;
        self.wait_unless_abandoned(self.node.context.log.wait_until_durable(metadata_lsn)).await?;
        if !self.request.credential.is_valid_for(&database.metadata) {
            self.wait_for_accepted_commits(database.metadata.id).await?;
            self.confirm_ownership().await?;
            return self.check(Err(ShardError::Unauthorized)).await;
        }
        Ok(database)
    }

    /// Waits until the commits that the database has accepted are durable or withdrawn. A large one
    /// enters the log after its upload, and must not appear after the revocation of its token.
    async fn wait_for_accepted_commits(&self, id: DatabaseId) -> Result<(), Failure> {
        let (shard, name) = (&self.shard, &self.request.database);
        let wait = async {
            let transaction_id = shard.get_latest_version(name, id)?.transaction_id;
            shard.wait_for_transaction(name, id, transaction_id).await
        };
        match self.wait_unless_abandoned(wait).await? {
            Ok(()) => Ok(()),
            Err(_) => self.wait_until_shard_is_durable().await,
        }
    }

    /// That a database exists, or does not, is state too, and passes the gate like any other.
    async fn check<T>(&self, result: Result<T, ShardError>) -> Result<T, Failure> {
        if matches!(result, Err(ShardError::NotFound | ShardError::AlreadyExists)) {
            self.wait_until_shard_is_visible().await?;
        }
        result.map_err(|error| Failure::from_shard_error(error, &self.request.database))
    }

    async fn wait_until_shard_is_visible(&self) -> Result<(), Failure> {
        futures::future::try_join(self.confirm_ownership(), self.wait_until_shard_is_durable())
            .await
            .map(drop)
    }

    async fn wait_until_shard_is_durable(&self) -> Result<(), Failure> {
        self.wait_unless_abandoned(self.shard.wait_until_durable()).await
    }

    /// During an outage of the store, waiting executions would otherwise accumulate without limit.
    async fn wait_unless_abandoned<T>(&self, wait: impl Future<Output = T>) -> Result<T, Failure> {
        let result = self.abandonment.run_until_cancelled(wait).await;
        result.ok_or_else(|| report_unknown_outcome("the caller has stopped waiting").into())
    }

    /// It has a timeout, because nothing else bounds the reads that wait during an outage of the store.
    async fn confirm_ownership(&self) -> Result<(), Failure> {
        let confirmation = self.node.context.log.confirm_read(self.ticket);
        let result =
            self.node.runtime.run_with_timeout(self.node.config.request_timeout, confirmation);
        result.await.ok_or_else(|| report_unknown_outcome("the object store is unreachable").into())
    }

    /// A page may be missing only because a successor has deleted its layer since the request began,
    /// so the failure is reported only after a new confirmation.
    async fn report_page_failure(&mut self, cause: String) -> Failure {
        self.ticket = self.node.context.log.begin_read();
        if let Err(failure) = self.confirm_ownership().await {
            return failure;
        }
        let now = self.node.runtime.get_monotonic_time();
        let mut next_log_time = self.node.next_storage_log_time.lock();
        if now >= *next_log_time {
            *next_log_time = now + STORAGE_LOG_INTERVAL;
            drop(next_log_time);
            tracing::error!(database = %self.request.database, cause, "cannot read a page");
        }
        report_storage_failure(cause).into()
    }
}

fn is_allowed(request: &Request) -> bool {
    use Operation::{BeginExport, Cursor, Describe, EndTransfer, Pipeline, ReadExport};
    matches!(request.credential, Credential::Admin)
        || matches!(
            request.operation,
            Pipeline | Cursor | Describe | BeginExport | ReadExport { .. } | EndTransfer { .. }
        )
}
