//! Lets the engine amend the pages of a restore, so that it remains one commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_engine::{Page, Snapshot, VolumeError};
use flotilla_pages::{PageError, ReadHistory, Version};
use flotilla_shard::ShardContext;

use super::{Execution, create_volume_id};
use crate::errors::Failure;
use crate::{ErrorCode, NodeError};

struct VersionSnapshot {
    context: Arc<ShardContext>,
    version: Arc<Version>,
    history: ReadHistory,
}

impl Snapshot for VersionSnapshot {
    fn get_transaction_id(&self) -> u64 {
        self.version.transaction_id
    }

    fn get_page_count(&self) -> u32 {
        self.version.page_count
    }

    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        let Self { context, version, history } = self;
        match context.runtime.block_on(context.page_store.read_page(version, page_number, history))
        {
            Some(Ok(page)) => Ok(page),
            None | Some(Err(PageError::Timeout(_))) => Err(VolumeError::Closed),
            Some(Err(error)) => Err(VolumeError::Failed(error.to_string())),
        }
    }
}

impl Execution {
    /// Returns the pages that change or extend `restored`, so that it keeps the progress of Turso's replicas. The
    /// caller holds the write lock.
    pub(super) async fn copy_push_progress(
        &self,
        restored: Arc<Version>,
    ) -> Result<BTreeMap<u32, Page>, Failure> {
        let Version { database_id, page_size, page_count, .. } = *restored;
        let current = self.shard.get_latest_version(&self.request.database, database_id);
        let [current, restored] = [self.check(current).await?, restored].map(|version| {
            let context = self.executor.context.clone();
            Arc::new(VersionSnapshot { context, version, history: ReadHistory::default() })
        });
        let (engine, id) =
            (self.executor.engine.clone(), create_volume_id(&self.shard, database_id));
        let copy = move || -> Result<_, VolumeError> {
            let Some(changes) = engine.copy_push_progress(id, page_size, current, restored)? else {
                return Ok(BTreeMap::new());
            };
            let mut pages = changes.spilled_pages.read_range(1..=changes.page_count)?;
            pages.extend(changes.pages);
            for page_number in page_count + 1..=changes.page_count {
                pages.entry(page_number).or_insert_with(|| vec![0; page_size as usize].into());
            }
            Ok(pages)
        };
        match self.executor.runtime.run_blocking(copy).await {
            Ok(pages) => Ok(pages),
            Err(VolumeError::Closed | VolumeError::Deferred) => Err(Failure::Moved),
            Err(VolumeError::Overloaded(message)) => {
                Err(NodeError::new(ErrorCode::Overloaded, message).into())
            }
            // A restore is the remedy for a damaged database.
            Err(VolumeError::Failed(cause)) => {
                let database = &self.request.database;
                tracing::warn!(%database, cause, "after this restore, Turso's replicas may repeat pushes");
                Ok(BTreeMap::new())
            }
        }
    }
}
