use std::sync::Arc;
use std::time::Duration;

use flotilla_budget::get_memory_plan;
use flotilla_sqlite::{MemoryLimits, ScratchSpace};

/// The engine's limits. docs/limits.md and crates/sql/README.md state the defaults.
#[derive(Clone, Debug)]
pub struct EngineConfig {
    pub memory: MemoryLimits,
    /// Without it, sorts, journals and uncommitted pages are limited by `memory`.
    pub scratch_space: Option<Arc<ScratchSpace>>,
    pub max_response_bytes: usize,
    /// The execution time of all statements of one request, unless its `Volume` has another.
    pub statement_timeout: Duration,
    /// The time that a request may wait for the write lock or for a thread.
    pub queue_timeout: Duration,
    /// The time that a transaction may keep the write lock if another request waits for it.
    pub contended_transaction_timeout: Duration,
    pub transaction_timeout: Duration,
    /// The time after which an idle stream, and an idle pooled connection, is dropped.
    pub idle_timeout: Duration,
    /// Waiting and running requests, except those of open transactions.
    pub max_requests_per_database: usize,
    /// Streams that keep a connection between requests, as for a transaction or a temporary table.
    pub max_streams_per_database: usize,
    /// Blocking jobs beside the writer's. Open transactions have as many again.
    pub max_readers_per_database: usize,
    /// The node's requests that run for the second time, because the platform has evicted their first run.
    pub max_restarted_requests: usize,
    /// The use of the base pool above which idle connections are closed.
    pub connection_pool_bytes: usize,
    /// The part of it for connections that stay with a busy database.
    pub retained_connection_bytes: usize,
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            memory: MemoryLimits::default(),
            scratch_space: None,
            max_response_bytes: 32 << 20,
            statement_timeout: Duration::from_secs(10),
            queue_timeout: Duration::from_secs(30),
            contended_transaction_timeout: Duration::from_secs(5),
            transaction_timeout: Duration::from_secs(300),
            idle_timeout: Duration::from_secs(60),
            max_requests_per_database: 16_384,
            max_streams_per_database: 256,
            max_readers_per_database: 4,
            max_restarted_requests: 128,
            connection_pool_bytes: get_memory_plan().scale_limit(384 << 20),
            retained_connection_bytes: get_memory_plan().scale_limit(192 << 20),
        }
    }
}
