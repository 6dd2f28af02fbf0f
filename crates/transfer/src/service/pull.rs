//! Pulls whose pages exceed one reply of the owner.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_node::{
    Credential, ErrorCode, NodeError, PAGE_ENTRY_BYTES, PullOperation, PullReply, RegionBuffers,
    ReplicaPosition, Reply,
};
use futures::stream::BoxStream;

use super::admission::TransferKind;
use super::export::spawn_producer;
use super::job::JobGuard;
use super::regions::{OwnerTransfer, create_reply_error};
use super::{RequestExecutor, Transfers};
use crate::TransferError;

const CHUNK_BYTES: usize = 64 * PAGE_ENTRY_BYTES;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Whole page entries. It ends without an error only after the last one.
pub type EntryStream = BoxStream<'static, Result<Bytes, NodeError>>;

impl Transfers {
    /// Returns the owner's reply, and the entries of a `PullReply::Transfer`.
    pub async fn begin_pull(
        &self,
        executor: Arc<dyn RequestExecutor>,
        credential: Credential,
        database: DatabaseName,
        position: ReplicaPosition,
    ) -> Result<(PullReply, Option<EntryStream>), NodeError> {
        let start_time = self.runtime.get_monotonic_time();
        loop {
            let guard =
                self.start_job(executor.clone(), credential.clone(), TransferKind::Pull).await?;
            if matches!(credential, Credential::Token { .. }) {
                guard.job.supervise_export(database.clone());
            }
            let operation = PullOperation::BeginTransfer(position).into();
            match OwnerTransfer::begin_optional_transfer(&guard.job, &database, operation).await {
                Ok((transfer, Reply::Pull(reply))) => {
                    let entries = match (transfer, &reply) {
                        (Some(transfer), PullReply::Transfer(summary, _)) => Some(stream_entries(
                            guard,
                            transfer,
                            summary.entry_count,
                            self.pull_buffers.clone(),
                        )),
                        _ => None,
                    };
                    return Ok((reply, entries));
                }
                Ok(_) => return Err(create_reply_error("BeginTransfer")),
                // All replicas of a database may need every page at once. They wait without a slot.
                Err(error)
                    if error.code == ErrorCode::TooManyTransfers
                        && self.runtime.get_elapsed_time(start_time) < self.config.idle_timeout => {
                }
                Err(error) => return Err(error),
            }
            drop(guard);
            self.runtime.sleep_with_jitter(RETRY_DELAY).await;
        }
    }
}

fn stream_entries(
    guard: JobGuard,
    transfer: OwnerTransfer,
    entry_count: u32,
    buffers: Arc<RegionBuffers>,
) -> EntryStream {
    let job = guard.job.clone();
    spawn_producer(guard, move |sender| async move {
        let mut start_index = 0;
        while start_index < entry_count {
            let buffer = buffers.try_reserve(1);
            let has_region_buffer = buffer.is_some();
            let operation = PullOperation::ReadEntries {
                transfer: transfer.id,
                start_index,
                has_region_buffer,
            };
            let reply =
                job.send_repeatable_request(&transfer.database, operation.into(), Bytes::new());
            let entries = match reply.await? {
                Reply::Body(entries) if entries.len() >= PAGE_ENTRY_BYTES => entries,
                _ => return Err(create_reply_error("ReadEntries")),
            };
            start_index += (entries.len() / PAGE_ENTRY_BYTES) as u32;
            // A copy, so that a stalled client keeps no region after its job has ended.
            for chunk in entries.chunks(CHUNK_BYTES).map(Bytes::copy_from_slice) {
                job.wait_for_client(sender.send(chunk)).await?.or(Err(TransferError::Cancelled))?;
            }
        }
        Ok(())
    })
}
