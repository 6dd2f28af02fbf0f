use std::time::Duration;

use flotilla_engine::EngineConfig;

/// Settings of a node. Nodes of one cluster may differ in all of them.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The address at which peers reach this node, which is also its stable name.
    pub peer_address: String,
    /// The URL at which clients and load balancers reach this node, without a final slash.
    pub client_url: String,
    /// The failure domain of this node, if its operator has named one.
    pub zone: Option<String>,
    /// The mean time between log uploads under load, unless batches are full.
    pub batch_interval: Duration,
    /// How many later batches repeat every record. 1 lets a stalled upload cost one interval instead of three,
    /// and is off because it uploads a fifth more bytes. Use it with a store that stalls often, on a link
    /// with spare capacity: see `journal/group-commit.md`.
    pub eager_repeat_count: u32,
    /// Whether the successors of this node's shards cache their active databases: see `journal/standbys.md`.
    pub has_standbys: bool,
    /// How long a confirmation of ownership stands. Zero confirms every read. A lease makes reads
    /// local, but safety then depends on the clock: use it where machines are never paused with their
    /// clocks stopped. See `journal/fencing.md`.
    pub read_lease: Duration,
    pub segment_period: Duration,
    /// A crash loses the usage of about this time.
    pub usage_period: Duration,
    /// The longest time until a commit is in a snapshot.
    pub snapshot_period: Duration,
    /// The retention of a new cluster whose first node is given none. Nodes follow the cluster's `BackupPolicy`.
    pub history_retention: Duration,
    /// How long an expired state stays, for the restores and recoveries in progress.
    pub expiry_grace_period: Duration,
    /// The limit on log records and changed pages that are not in snapshots.
    pub max_backlog_bytes: u64,
    /// The limit on the responses that one database keeps for `Idempotency-Key`.
    pub max_receipt_bytes: u64,
    /// The size of a catalog block. A manifest also keeps about a third of this in idle databases.
    pub catalog_block_bytes: usize,
    /// The memory of the databases that are loaded from the catalog and unchanged since.
    pub max_idle_database_bytes: u64,
    pub memory_cache_bytes: u64,
    pub disk_cache_bytes: u64,
    /// How long a request waits for its owner and for the store.
    pub request_timeout: Duration,
    /// The time after which a drain is given up.
    pub drain_timeout: Duration,
    /// How far the clock of an external token issuer may be ahead. Zero without such an issuer.
    pub max_issuer_skew: Duration,
    /// Placement counts a node's share of idle shards as this many requests per second.
    pub base_load: u32,
    pub engine: EngineConfig,
}

impl NodeConfig {
    pub fn new(peer_address: String) -> Self {
        Self {
            peer_address,
            client_url: String::new(),
            zone: None,
            batch_interval: Duration::from_millis(3),
            eager_repeat_count: 0,
            has_standbys: true,
            read_lease: Duration::ZERO,
            segment_period: Duration::from_secs(1),
            usage_period: Duration::from_secs(5),
            snapshot_period: Duration::from_secs(40),
            history_retention: Duration::from_secs(24 * 3600),
            expiry_grace_period: Duration::from_secs(60),
            max_backlog_bytes: 768 << 20,
            max_receipt_bytes: 4 << 30,
            catalog_block_bytes: 8 << 10,
            max_idle_database_bytes: 32 << 20,
            memory_cache_bytes: 256 << 20,
            disk_cache_bytes: 8 << 30,
            request_timeout: Duration::from_secs(60),
            drain_timeout: Duration::from_secs(60),
            max_issuer_skew: Duration::ZERO,
            base_load: 1000,
            engine: EngineConfig::default(),
        }
    }

    /// A write that leaves its queue has half of `request_timeout` left. Otherwise an overloaded node would run only
    /// writes whose requests have timed out.
    pub(crate) fn get_engine_config(&self) -> EngineConfig {
        let queue_timeout = self.engine.queue_timeout.min(self.request_timeout / 2);
        EngineConfig { queue_timeout, ..self.engine.clone() }
    }
}
