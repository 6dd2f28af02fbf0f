//! The set of owned shards, and the task that runs the snapshots which `SnapshotPolicy` chooses.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_format::ShardId;
use flotilla_runtime::{MemoryPressure, Pool, get_memory_pressure};
use flotilla_store::Backlog;
use parking_lot::{Mutex, RwLock};

use crate::pins::revoke_largest_pins;
use crate::snapshot_policy::{
    BudgetStatus, Reason, ShardStatus, SnapshotPolicy, get_max_shard_record_bytes,
};
use crate::{Shard, ShardContext};

const TICK: Duration = Duration::from_millis(25);
/// Enough for 1,500 snapshots a second, each of which waits for the pace and for three store round trips.
const MAX_RUNNING_COUNT: usize = 96;
/// Running snapshots hold at most one part in this many of the backlog limit. On a slow link, further
/// ones would only fix their content earlier.
const RUNNING_BYTES_DIVISOR: u64 = 4;
/// The share is above one part in this many of the backlog limit while snapshots keep up.
const USUAL_SHARE_DIVISOR: u64 = 4;
/// Below one part in this many of the backlog limit, the share no longer covers the busiest databases.
const LOW_SHARE_DIVISOR: u64 = 12;
/// Segments, and shards with too many records, catch up in about this time, also while writes wait for them.
const CATCH_UP_TIME: Duration = Duration::from_secs(2);
/// The search for pins to revoke visits every shard.
const REVOCATION_INTERVAL: Duration = Duration::from_millis(500);
/// So does the sum of the idle databases' memory.
const EVICTION_INTERVAL: Duration = Duration::from_millis(500);

pub struct OwnedShards {
    context: Arc<ShardContext>,
    shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
    schedule: Mutex<Schedule>,
}

struct Schedule {
    policy: SnapshotPolicy,
    /// The rest of the last tick's plan.
    plan: VecDeque<(ShardId, Reason)>,
    /// The shards in maintenance, and the backlog that each will free.
    running: BTreeMap<ShardId, u64>,
    /// When each shard's last maintenance started.
    start_times: BTreeMap<ShardId, Duration>,
}

impl OwnedShards {
    pub fn start(context: Arc<ShardContext>) -> Arc<Self> {
        let schedule = Mutex::new(Schedule {
            policy: SnapshotPolicy::new(context.config),
            plan: VecDeque::new(),
            running: BTreeMap::new(),
            start_times: BTreeMap::new(),
        });
        let shards = Arc::new(Self { context, shards: RwLock::default(), schedule });
        // It takes every shard's lock, which a thread of a low priority could hold for long.
        shards.context.runtime.spawn(Pool::Foreground, shards.clone().schedule_snapshots());
        shards.context.runtime.spawn(Pool::Foreground, shards.clone().evict_idle_databases());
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
        // The lock keeps requests from finding the shard, and the log from freeing those records.
        let mut shards = self.shards.write();
        shard.log_pending_revocation();
        shards.insert(shard.id, shard);
    }

    /// Call it only after `Shard::retain_records`.
    pub fn remove(&self, id: ShardId) {
        let shard = self.shards.write().remove(&id);
        shard.inspect(|shard| shard.revoke_all_pins());
    }

    async fn schedule_snapshots(self: Arc<Self>) {
        let ShardContext { runtime, budget, log, config, .. } = &*self.context;
        let mut tick_time = runtime.get_monotonic_time();
        let mut revocation_time = tick_time;
        loop {
            runtime.sleep(TICK).await;
            let now = runtime.get_monotonic_time();
            let pressure = get_memory_pressure();
            log.exempt_entries_of_outage(config.max_backlog_bytes);
            budget.set_paused(log.get_free_bytes() == 0 || pressure == MemoryPressure::Critical);
            budget.export_gauges();
            let mut shards = self.inspect_shards();
            let budget_status = BudgetStatus {
                share_bytes: if pressure == MemoryPressure::Normal {
                    budget.get_share_bytes()
                } else {
                    0
                },
                shortage_bytes: budget.get_shortage_bytes(),
            };
            let record_bytes = self.context.new_record_bytes.swap(0, Ordering::Relaxed);
            self.record_upload_demand(&shards, budget_status, record_bytes);
            let mut schedule = self.schedule.lock();
            for shard in &mut shards {
                shard.is_running = schedule.running.contains_key(&shard.id);
                shard.age =
                    now.saturating_sub(*schedule.start_times.entry(shard.id).or_insert(now));
            }
            let elapsed_time = now.saturating_sub(std::mem::replace(&mut tick_time, now));
            schedule.policy.advance_rotation(shards.len(), elapsed_time, record_bytes);
            schedule.plan = schedule.policy.plan_snapshots(&shards, budget_status).into();
            self.start_planned_snapshots(&mut schedule);
            metrics::gauge!("flotilla_owned_shards").set(shards.len() as f64);
            metrics::gauge!("flotilla_snapshots_running").set(schedule.running.len() as f64);
            metrics::gauge!("flotilla_snapshots_planned").set(schedule.plan.len() as f64);
            let buffer_bytes = self.context.page_store.get_snapshot_buffer_bytes();
            metrics::gauge!("flotilla_snapshot_buffer_bytes").set(buffer_bytes as f64);
            metrics::gauge!("flotilla_snapshots_due").set(schedule.policy.get_due_count());
            let is_blocked = schedule.policy.is_blocked_by_readers(&shards, budget_status);
            drop(schedule);
            if is_blocked && now >= revocation_time {
                revocation_time = now + REVOCATION_INTERVAL;
                revoke_largest_pins(&self.get_all(), now);
            }
        }
    }

    /// Once the idle databases exceed their budget, each shard keeps its equal share of three quarters of it.
    async fn evict_idle_databases(self: Arc<Self>) {
        let ShardContext { runtime, config, .. } = &*self.context;
        loop {
            runtime.sleep(EVICTION_INTERVAL.min(config.snapshot_period)).await;
            let shards = self.get_all();
            let sizes =
                shards.iter().map(|shard| shard.state.lock().contents.estimate_idle_bytes());
            let sizes: Vec<_> = sizes.collect();
            let total_bytes: u64 = sizes.iter().sum();
            metrics::gauge!("flotilla_idle_database_bytes").set(total_bytes as f64);
            let max_bytes = match get_memory_pressure() {
                MemoryPressure::Normal => config.max_idle_database_bytes,
                _ => 0,
            };
            if total_bytes > max_bytes {
                let share_bytes = max_bytes / 4 * 3 / shards.len() as u64;
                for (shard, _) in shards.iter().zip(sizes).filter(|(_, size)| *size > share_bytes) {
                    shard.evict_databases(share_bytes);
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Records are uploaded again in segments, and their pages in snapshots.
    fn record_upload_demand(
        &self,
        shards: &[ShardStatus],
        budget: BudgetStatus,
        record_bytes: u64,
    ) {
        let ShardContext { store, page_store, config, new_page_bytes, log, .. } = &*self.context;
        let layer_bytes =
            page_store.estimate_layer_bytes(new_page_bytes.swap(0, Ordering::Relaxed));
        let backlog_bytes: u64 = shards.iter().map(|shard| shard.backlog_bytes).sum();
        let snapshot_time = (config.snapshot_period * 3 / 4).max(TICK);
        let max_record_bytes = get_max_shard_record_bytes(config);
        let excess_bytes: u64 =
            shards.iter().map(|shard| shard.record_bytes.saturating_sub(max_record_bytes)).sum();
        let usual_share_bytes = (config.max_backlog_bytes / USUAL_SHARE_DIVISOR).max(1);
        let budget_pressure = 1.0 - budget.share_bytes as f64 / usual_share_bytes as f64;
        let backlog = Backlog {
            pressure: budget_pressure.max(log.get_segment_pressure()),
            min_rate: backlog_bytes as f64 / snapshot_time.as_secs_f64()
                + (log.get_unsegmented_bytes() + excess_bytes) as f64 / CATCH_UP_TIME.as_secs_f64(),
            is_awaited: budget.shortage_bytes > 0
                || budget.share_bytes < config.max_backlog_bytes / LOW_SHARE_DIVISOR,
        };
        store.record_upload_demand(record_bytes + layer_bytes, backlog);
    }

    /// Also tells the log which records are in snapshots, and the budget how many of their bytes are in memory.
    fn inspect_shards(&self) -> Vec<ShardStatus> {
        // Read first: a record that is appended during the scan has a higher LSN.
        let mut checkpointed_lsn = self.context.log.get_last_lsn();
        let (mut receipt_count, mut resident_bytes) = (0, self.context.log.get_unsegmented_bytes());
        let inspect_shard = |shard: &Arc<Shard>| {
            let state = shard.state.lock();
            if let Some(lsn) = state.positions.first_unsnapshotted_lsn {
                checkpointed_lsn = checkpointed_lsn.min(lsn - 1);
            }
            receipt_count += state.contents.receipts.get_stored_count();
            resident_bytes += state.contents.receipts.compute_resident_bytes();
            let backlog_bytes = state.contents.backlog.get_bytes();
            ShardStatus {
                id: shard.id,
                backlog_bytes,
                record_bytes: state.contents.backlog.get_record_bytes(),
                age: Duration::ZERO,
                is_running: false,
            }
        };
        let shards = self.shards.read().values().map(inspect_shard).collect();
        self.context.log.set_checkpointed_lsn(checkpointed_lsn);
        self.context.budget.set_resident_record_bytes(resident_bytes);
        self.context.receipt_limits.set_stored_count(receipt_count);
        shards
    }

    fn start_planned_snapshots(self: &Arc<Self>, schedule: &mut Schedule) {
        let max_running_bytes = self.context.config.max_backlog_bytes / RUNNING_BYTES_DIVISOR;
        // One large snapshot does not stop all others.
        let count_bytes = |bytes: &u64| (*bytes).min(max_running_bytes / 4);
        while schedule.running.len() < MAX_RUNNING_COUNT
            && schedule.running.values().map(count_bytes).sum::<u64>() <= max_running_bytes
            && let Some((id, reason)) = schedule.plan.pop_front()
        {
            if reason == Reason::Rotation {
                schedule.policy.record_rotation(id);
            }
            if let Some(shard) = self.get(id).filter(|_| !schedule.running.contains_key(&id)) {
                schedule.running.insert(id, shard.state.lock().contents.backlog.get_bytes());
                schedule.start_times.insert(id, self.context.runtime.get_monotonic_time());
                self.context.runtime.spawn(Pool::Foreground, self.clone().maintain_shard(shard));
            }
        }
    }

    async fn maintain_shard(self: Arc<Self>, shard: Arc<Shard>) {
        let (runtime, id) = (&self.context.runtime, shard.id);
        let maintenance =
            async move { shard.stopped.run_until_cancelled(shard.run_maintenance()).await };
        runtime.run_on(Pool::Background, maintenance).await;
        let mut schedule = self.schedule.lock();
        schedule.running.remove(&id);
        self.start_planned_snapshots(&mut schedule);
    }
}
