//! The set of owned shards, and when each is snapshotted.
//!
//! Shards take turns, so that the oldest records leave the backlog first and whole segments can be
//! deleted. A round takes one snapshot period, or less while the backlog is over half of its limit.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::ShardId;
use flotilla_runtime::Pool;
use parking_lot::{Mutex, RwLock};

use crate::backlog::compute_free_bytes;
use crate::{Shard, ShardContext};

const TICK: Duration = Duration::from_millis(25);
const MAX_CONCURRENT_SNAPSHOTS: usize = 24;
/// On a congested link, more uploads would only make all of them time out.
const MAX_CONGESTED_SNAPSHOTS: usize = 3;
/// A shard with more than one part in this many of the backlog limit does not wait for its turn.
const LARGE_SHARD_FACTOR: u64 = 16;

pub struct OwnedShards {
    context: Arc<ShardContext>,
    shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
    /// The shards in maintenance, and the backlog that each will free.
    running: Mutex<BTreeMap<ShardId, u64>>,
}

impl OwnedShards {
    pub fn start(context: Arc<ShardContext>) -> Arc<Self> {
        let shards =
            Arc::new(Self { context, shards: RwLock::default(), running: Mutex::default() });
        shards.context.runtime.spawn(Pool::Background, shards.clone().schedule_snapshots());
        shards
    }

    pub fn get(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.read().get(&id).cloned()
    }

    pub fn get_all(&self) -> Vec<Arc<Shard>> {
        self.shards.read().values().cloned().collect()
    }

    pub fn get_count(&self) -> usize {
        self.shards.read().len()
    }

    /// Call it before the shard's first record, so that the record's segment is kept.
    pub fn insert(&self, shard: Arc<Shard>) {
        self.shards.write().insert(shard.id, shard);
    }

    /// Call it only once the shard is released.
    pub fn remove(&self, id: ShardId) {
        let shard = self.shards.write().remove(&id);
        drop(shard);
    }

    async fn schedule_snapshots(self: Arc<Self>) {
        let config = self.context.config;
        let (mut cursor, mut due_count) = (ShardId(0), 0.0);
        loop {
            self.context.runtime.sleep(TICK).await;
            let shard_count = self.inspect_shards();
            let turn_count = shard_count as f64 * TICK.div_duration_f64(config.snapshot_period);
            due_count = f64::min(due_count + turn_count, shard_count as f64);
            for _ in 0..shard_count {
                let running = self.running.lock();
                let backlog_bytes = self.context.backlog.get_bytes();
                let remaining_bytes = backlog_bytes.saturating_sub(running.values().sum());
                // An inherited backlog waits for its turn, so that snapshots do not compete with the
                // first commits after a takeover, unless it limits writes.
                let inherited_bytes = self.context.inherited_backlog.get_bytes();
                let free_bytes =
                    compute_free_bytes(config.max_backlog_bytes, remaining_bytes, inherited_bytes);
                let is_due = due_count >= 1.0 || free_bytes < config.max_backlog_bytes / 2;
                if !is_due || running.len() >= self.get_concurrency_limit() {
                    break;
                }
                drop(running);
                let Some(shard) = self.find_next_shard(cursor) else { break };
                (cursor, due_count) = (shard.id, f64::max(due_count - 1.0, 0.0));
                self.start_maintenance(shard);
            }
        }
    }

    /// Tells the log which records are in snapshots, starts the snapshots of large shards, and
    /// returns the number of shards.
    fn inspect_shards(self: &Arc<Self>) -> usize {
        // Read first: a record that is appended during the scan has a higher LSN.
        let mut checkpointed_lsn = self.context.log.get_last_lsn();
        let shards = self.get_all();
        let large_shard_bytes = self.context.config.max_backlog_bytes / LARGE_SHARD_FACTOR;
        for shard in &shards {
            let state = shard.state.lock();
            if let Some(lsn) = state.positions.first_unsnapshotted_lsn {
                checkpointed_lsn = checkpointed_lsn.min(lsn - 1);
            }
            let is_large = state.contents.backlog_bytes > large_shard_bytes;
            drop(state);
            if is_large && self.running.lock().len() <= self.get_concurrency_limit() {
                self.start_maintenance(shard.clone());
            }
        }
        self.context.log.set_checkpointed_lsn(checkpointed_lsn);
        let backlog_bytes =
            self.context.backlog.get_bytes() + self.context.inherited_backlog.get_bytes();
        metrics::gauge!("flotilla_backlog_bytes").set(backlog_bytes as f64);
        metrics::gauge!("flotilla_owned_shards").set(shards.len() as f64);
        shards.len()
    }

    fn get_concurrency_limit(&self) -> usize {
        match self.context.checkpoint_store.has_overdue_operation() {
            true => MAX_CONGESTED_SNAPSHOTS,
            false => MAX_CONCURRENT_SNAPSHOTS,
        }
    }

    fn find_next_shard(&self, cursor: ShardId) -> Option<Arc<Shard>> {
        let shards = self.shards.read();
        shards.range((Excluded(cursor), Unbounded)).chain(&*shards).next().map(|s| s.1.clone())
    }

    fn start_maintenance(self: &Arc<Self>, shard: Arc<Shard>) {
        let backlog_bytes = shard.state.lock().contents.backlog_bytes;
        let mut running = self.running.lock();
        if running.contains_key(&shard.id) {
            return;
        }
        running.insert(shard.id, backlog_bytes);
        let shards = self.clone();
        self.context.runtime.spawn(Pool::Background, async move {
            if let Err(error) = shard.run_maintenance().await {
                tracing::error!(shard = %shard.id, %error, "cannot write a snapshot");
                metrics::counter!("flotilla_snapshot_errors_total").increment(1);
                shards.context.runtime.sleep(Duration::from_secs(1)).await;
            }
            shards.running.lock().remove(&shard.id);
        });
    }
}
