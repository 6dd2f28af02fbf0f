//! Lets the engine amend the pages of a restore, so that it remains one commit, and those of a cluster's recovery.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_engine::{Engine, EngineConfig, Page, Snapshot, VolumeError, VolumeId};
use flotilla_pages::{PageError, PageStore, ReadHistory, Version};
use flotilla_runtime::Runtime;

use super::{Execution, Executor, create_volume_id};
use crate::errors::Failure;
use crate::{ErrorCode, NodeError};

/// No client waits for a recovery, whose reads share the link with the copies of packs.
const RECOVERY_STATEMENT_TIMEOUT: Duration = Duration::from_secs(3600);

struct VersionSnapshot {
    runtime: Runtime,
    page_store: Arc<PageStore>,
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
        let Self { runtime, page_store, version, history } = self;
        match runtime.block_on(page_store.read_page(version, page_number, history)) {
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
        let database_id = restored.database_id;
        let current = self.shard.get_latest_version(&self.request.database, database_id);
        let versions = [self.check(current).await?, restored];
        let Executor { runtime, engine, context, .. } = &*self.executor;
        let id = create_volume_id(&self.shard, database_id);
        match compute_changed_pages(runtime, engine, id, &context.page_store, versions).await {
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

/// Runs SQL on the archive's pages, without a node.
#[derive(Clone)]
pub struct RecoveryEngine {
    runtime: Runtime,
    engine: Arc<Engine>,
}

impl RecoveryEngine {
    pub fn start(runtime: &Runtime) -> Self {
        let config =
            EngineConfig { statement_timeout: RECOVERY_STATEMENT_TIMEOUT, ..Default::default() };
        Self { runtime: runtime.clone(), engine: Engine::start(runtime.clone(), config) }
    }

    /// Returns the pages that give the second of `versions` the progress of Turso's replicas in the first.
    pub async fn copy_push_progress(
        &self,
        page_store: Arc<PageStore>,
        versions: [Arc<Version>; 2],
    ) -> Result<BTreeMap<u32, Page>, String> {
        let Self { runtime, engine } = self;
        let id = VolumeId { database_id: versions[1].database_id.0, epoch: 0 };
        loop {
            match compute_changed_pages(runtime, engine, id, &page_store, versions.clone()).await {
                // Like the recovery's other reads, one that has timed out is repeated.
                Err(VolumeError::Closed) => {}
                result => return result.map_err(|error| error.to_string()),
            }
        }
    }
}

/// `versions` has the current state and the restored one.
async fn compute_changed_pages(
    runtime: &Runtime,
    engine: &Arc<Engine>,
    id: VolumeId,
    page_store: &Arc<PageStore>,
    versions: [Arc<Version>; 2],
) -> Result<BTreeMap<u32, Page>, VolumeError> {
    let Version { page_size, page_count, .. } = *versions[1];
    let [current, restored] = versions.map(|version| {
        let (runtime, page_store) = (runtime.clone(), page_store.clone());
        Arc::new(VersionSnapshot { runtime, page_store, version, history: ReadHistory::default() })
    });
    let engine = engine.clone();
    let copy = move || {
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
    runtime.run_blocking(copy).await
}
