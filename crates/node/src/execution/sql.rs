use std::sync::Arc;

use bytes::Bytes;
use flotilla_engine::{
    Access, Committer, Endpoint, PageChanges, SqlError, SqlOutcome, SqlRequest, VolumeError,
};
use flotilla_format::{DatabaseId, Receipt};
use flotilla_shard::{Commit, CommitTicket, Shard};
use futures::future::try_join;
use tokio::sync::oneshot;

use super::Execution;
use super::duplicates::Check;
use super::volume::{ShardVolume, create_volume_id};
use crate::errors::Failure;
use crate::{Credential, Node, NodeError, Operation, Reply, Request};

impl Node {
    /// Refuses an overloaded node's excess SQL requests before they cost a task.
    pub(super) fn check_overload(&self, shard: &Shard, request: &Request) -> Result<(), NodeError> {
        if self.engine.is_overloaded()
            && matches!(request.operation, Operation::Pipeline | Operation::Cursor)
            && let Ok((database, _)) = shard.find_database(&request.database)
            && let Err(SqlError::Refused { status, code, message }) = self
                .engine
                .check_overload(create_volume_id(shard, database.metadata.id), &request.body)
        {
            return Err(NodeError::new(status, code, message));
        }
        Ok(())
    }
}

impl Execution {
    pub(super) async fn execute_sql(
        &mut self,
        node: &Node,
        is_repeated: bool,
    ) -> Result<Reply, Failure> {
        let database = match &self.request.idempotency_key {
            Some(key) if is_repeated => self.reopen_database(key).await?,
            _ => self.open_database().await?,
        };
        let database_id = database.metadata.id;
        let _client_lock = match self.request.idempotency_key.take() {
            Some(key) => match self.check_client_key(node, database_id, key).await? {
                Check::First(lock) => Some(lock),
                Check::Repeated(receipt) => return self.repeat_reply(receipt).await,
            },
            None => None,
        };
        let request = SqlRequest {
            endpoint: match self.request.operation {
                Operation::Cursor => Endpoint::Cursor,
                _ => Endpoint::Pipeline,
            },
            access: match self.request.credential {
                Credential::Token { is_read_only: true, .. } => Access::ReadOnly,
                _ => Access::ReadWrite,
            },
            max_size_bytes: database.metadata.settings.max_size_bytes,
            body: std::mem::take(&mut self.request.body),
            abandonment: self.abandonment.clone(),
        };
        let name = self.request.database.clone();
        let load = node.context.page_store.load_initial_blocks(&database.version);
        let load_guard = self.wait_unless_abandoned(load).await?;
        let volume = ShardVolume::new(node, self.shard.clone(), name, database);
        let receipt_key = self.receipt.as_ref().map(|receipt| receipt.key.clone());
        let (committer, mut commit_receiver) = self.create_committer(database_id);
        let start_time = node.runtime.get_monotonic_time();
        let result = node.engine.execute(Arc::new(volume), request, committer).await;
        drop(load_guard);
        let end_time = node.runtime.get_monotonic_time();
        let outcome = match result {
            Ok(outcome) => outcome,
            Err(error) => return Err(self.convert_error(error).await),
        };
        match commit_receiver.try_recv() {
            // The commit's own record confirms the ownership.
            Ok(ticket) => {
                self.shard.wait_for_commit(ticket).await.map_err(|_| Failure::Moved)?;
                if let Some(key) = receipt_key.filter(|_| self.abandonment.is_cancelled()) {
                    self.shard.discard_large_response(&key);
                }
                self.shard.free_old_versions(&self.request.database, database_id);
                metrics::histogram!("flotilla_commit_execution_seconds")
                    .record(end_time.saturating_sub(start_time));
                metrics::histogram!("flotilla_commit_durability_seconds")
                    .record(node.runtime.get_elapsed_time(end_time));
            }
            Err(_) => self.wait_until_read_is_visible(database_id, &outcome).await?,
        }
        Ok(Reply::Body(outcome.body))
    }

    fn create_committer(&mut self, id: DatabaseId) -> (Committer, oneshot::Receiver<CommitTicket>) {
        let (shard, name, receipt) =
            (self.shard.clone(), self.request.database.clone(), self.receipt.take());
        let (sender, receiver) = oneshot::channel();
        let committer = move |changes: PageChanges, response: &Bytes| {
            let PageChanges { base_transaction_id, page_count, pages } = changes;
            // The copy has no spare capacity, which a receipt would hold on to.
            let receipt = receipt
                .map(|receipt| Receipt { response: Bytes::copy_from_slice(response), ..receipt });
            let commit = Commit { base_transaction_id, page_count, pages, receipt };
            drop(sender.send(shard.commit(&name, id, commit).map_err(|_| VolumeError::Closed)?));
            Ok(base_transaction_id + 1)
        };
        (Box::new(committer), receiver)
    }

    async fn wait_until_read_is_visible(
        &self,
        id: DatabaseId,
        outcome: &SqlOutcome,
    ) -> Result<(), Failure> {
        let durability = async {
            let wait =
                self.shard.wait_for_transaction(&self.request.database, id, outcome.transaction_id);
            self.wait_unless_abandoned(wait).await?.map_err(|_| Failure::Moved)
        };
        let confirmation = async {
            if outcome.needs_confirmation { self.confirm_ownership().await } else { Ok(()) }
        };
        try_join(durability, confirmation).await.map(drop)
    }

    async fn convert_error(&mut self, error: SqlError) -> Failure {
        match error {
            SqlError::Refused { status, code, message } => {
                NodeError::new(status, code, message).into()
            }
            SqlError::Volume(VolumeError::Closed) => Failure::Moved,
            SqlError::Volume(VolumeError::Failed(cause)) => self.report_page_failure(cause).await,
        }
    }
}
