//! Imports, exports and forks on the node that received the request, which need not be the owner.

mod admission;
mod directory;
mod export;
mod import;
mod job;
mod pull;
mod regions;
mod restore;
mod resumption;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use flotilla_node::{Node, NodeError, RegionBuffers, Reply, Request};
use flotilla_runtime::Runtime;
use flotilla_sqlite::MemoryBudget;

use crate::sandbox::create_heap_budget;
use admission::Admission;
pub(crate) use directory::find_checksums;
pub use directory::{TEMPORARY_FILE_PREFIX, set_temporary_directory};
pub use export::{Export, ExportFormat};
pub use import::{ImportOptions, ImportResult};
pub use pull::EntryStream;

/// Executes a request on the owner of its database.
#[async_trait]
pub trait RequestExecutor: Send + Sync + 'static {
    async fn execute_request(self: Arc<Self>, request: Request) -> Result<Reply, NodeError>;
}

#[async_trait]
impl RequestExecutor for Node {
    async fn execute_request(self: Arc<Self>, request: Request) -> Result<Reply, NodeError> {
        self.execute(request).await
    }
}

#[derive(Clone, Debug)]
pub struct TransferConfig {
    /// An existing directory for temporary files.
    pub directory: PathBuf,
    /// How many imports and exports run at once. As many forks run beside them.
    pub max_running_count: usize,
    /// How many more transfers of each kind may wait to run: the admin's for `timeout`, and those
    /// with a database's token for `idle_timeout`.
    pub max_waiting_count: usize,
    /// A transfer fails rather than leave less free space than this in `directory`.
    pub min_free_bytes: u64,
    pub timeout: Duration,
    /// How long a client may send or accept no bytes.
    pub idle_timeout: Duration,
}

impl TransferConfig {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            max_running_count: 4,
            max_waiting_count: 256,
            min_free_bytes: 256 << 20,
            timeout: Duration::from_secs(3600),
            idle_timeout: Duration::from_secs(60),
        }
    }
}

/// The transfers of one process. Dropping the future or the stream of a transfer cancels it.
pub struct Transfers {
    runtime: Runtime,
    config: Arc<TransferConfig>,
    admission: Admission,
    heap_budget: Arc<MemoryBudget>,
    /// Each job has a reference.
    job_counter: Arc<()>,
    pull_buffers: Arc<RegionBuffers>,
}

impl Transfers {
    /// Returns the number of transfers that hold a slot.
    pub fn get_job_count(&self) -> usize {
        Arc::strong_count(&self.job_counter) - 1
    }

    pub fn new(runtime: Runtime, config: TransferConfig) -> Self {
        Self {
            runtime,
            admission: Admission::new(&config),
            job_counter: Arc::default(),
            heap_budget: create_heap_budget(config.max_running_count),
            pull_buffers: Arc::default(),
            config: Arc::new(config),
        }
    }

    /// Returns the size of SQLite's heap in all running transfers.
    pub fn get_heap_bytes(&self) -> usize {
        self.heap_budget.get_used_bytes()
    }
}
