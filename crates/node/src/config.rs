use std::time::Duration;

use flotilla_engine::EngineConfig;

/// Settings of a node. Nodes of one cluster may differ in all of them.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The address at which peers reach this node, which is also its stable name.
    pub peer_address: String,
    /// The minimum time between log uploads, unless a batch is full.
    pub batch_interval: Duration,
    /// How long a confirmation of ownership stands. Zero confirms every read.
    pub read_lease: Duration,
    pub segment_period: Duration,
    /// The longest time until a commit is in a snapshot.
    pub snapshot_period: Duration,
    /// The limit on log records and changed pages that are not in snapshots.
    pub max_backlog_bytes: u64,
    pub memory_cache_bytes: u64,
    pub disk_cache_bytes: u64,
    /// How long a request waits for its owner and for the store.
    pub request_timeout: Duration,
    pub engine: EngineConfig,
}

impl NodeConfig {
    pub fn new(peer_address: String) -> Self {
        Self {
            peer_address,
            batch_interval: Duration::from_millis(3),
            read_lease: Duration::ZERO,
            segment_period: Duration::from_secs(2),
            snapshot_period: Duration::from_secs(40),
            max_backlog_bytes: 768 << 20,
            memory_cache_bytes: 256 << 20,
            disk_cache_bytes: 8 << 30,
            request_timeout: Duration::from_secs(60),
            engine: EngineConfig::default(),
        }
    }
}
