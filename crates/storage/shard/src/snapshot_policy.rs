//! Chooses the shards to snapshot, without I/O or clocks. `journal/write-budget.md` explains the rules.

use std::time::Duration;

use flotilla_format::ShardId;

use crate::ShardConfig;

/// Snapshots keep the backlog at this multiple of the share, which is what an account may still use.
const BACKLOG_PER_SHARE: u64 = 2;
/// Snapshots free nothing below one part in this many of the limit: they would hold single commits.
const MIN_BACKLOG_DIVISOR: u64 = 16;
/// Snapshots free one part in this many of the limit beyond what a waiting write lacks, since smaller writes continue
/// while they run.
const ADMISSION_MARGIN_DIVISOR: u64 = 8;
/// A shard with records of one part in this many of the limit gets a snapshot at once, since they must
/// pass the link of a single successor.
const MAX_SHARD_RECORDS_DIVISOR: u64 = 64;

pub(crate) fn get_max_shard_record_bytes(config: &ShardConfig) -> u64 {
    (config.max_backlog_bytes / MAX_SHARD_RECORDS_DIVISOR).max(1 << 20)
}

#[derive(Clone, Copy)]
pub(crate) struct ShardStatus {
    pub id: ShardId,
    /// What a snapshot would free.
    pub backlog_bytes: u64,
    /// The part of it that a successor would download.
    pub record_bytes: u64,
    /// The time since the start of the last snapshot.
    pub age: Duration,
    pub is_running: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct BudgetStatus {
    pub share_bytes: u64,
    pub shortage_bytes: u64,
}

pub(crate) struct SnapshotPolicy {
    config: ShardConfig,
    /// The last shard of the rotation that was started.
    cursor: ShardId,
    /// The number of shards by which the rotation is behind.
    due_count: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// The write budget needs the shard's backlog.
    Budget,
    Rotation,
}

impl SnapshotPolicy {
    pub fn new(config: ShardConfig) -> Self {
        Self { config, cursor: ShardId(0), due_count: 0.0 }
    }

    /// The rotation visits every shard once in a snapshot period, or once in `max_backlog_bytes` of
    /// records if that is sooner. This bounds the segments that the log must keep.
    pub fn advance_rotation(&mut self, shard_count: usize, time: Duration, record_bytes: u64) {
        let time_fraction = time.div_duration_f64(self.config.snapshot_period);
        let log_fraction = record_bytes as f64 / self.config.max_backlog_bytes as f64;
        let added_count = shard_count as f64 * time_fraction.max(log_fraction);
        self.due_count = (self.due_count + added_count).min(shard_count as f64);
    }

    pub fn record_rotation(&mut self, id: ShardId) {
        (self.cursor, self.due_count) = (id, (self.due_count - 1.0).max(0.0));
    }

    pub fn get_due_count(&self) -> f64 {
        self.due_count
    }

    /// Returns the shards to snapshot, in order. `shards` is sorted by id.
    pub fn plan_snapshots(
        &self,
        shards: &[ShardStatus],
        budget: BudgetStatus,
    ) -> Vec<(ShardId, Reason)> {
        let idle_shards = || shards.iter().filter(|shard| !shard.is_running);
        let max_record_bytes = get_max_shard_record_bytes(&self.config);
        // A database waits once it uses more than the share, so its shard cannot wait for its order.
        let is_urgent = |shard: &ShardStatus| {
            shard.backlog_bytes > budget.share_bytes / 2 || shard.record_bytes > max_record_bytes
        };
        let mut plan: Vec<_> = idle_shards().filter(|shard| is_urgent(shard)).collect();
        plan.sort_by_key(|shard| std::cmp::Reverse(shard.backlog_bytes));
        let mut plan: Vec<_> = plan.iter().map(|shard| (shard.id, Reason::Budget)).collect();

        let (earlier, later) = shards.split_at(shards.partition_point(|s| s.id <= self.cursor));
        let rotation = later.iter().chain(earlier).take(self.due_count as usize);
        plan.extend(rotation.map(|shard| (shard.id, Reason::Rotation)));

        let total_bytes: u64 = shards.iter().map(|shard| shard.backlog_bytes).sum();
        let mut candidates: Vec<_> = idle_shards().filter(|shard| !is_urgent(shard)).collect();
        let mut remaining_bytes: u64 = candidates.iter().map(|shard| shard.backlog_bytes).sum();
        let target_bytes = self.compute_target_bytes(total_bytes, budget);
        if remaining_bytes > target_bytes {
            // A snapshot has a fixed cost for each database. This order makes a shard's period
            // proportional to 1 / sqrt(write rate), which minimizes that cost at a given backlog.
            let get_priority = |s: &ShardStatus| u128::from(s.backlog_bytes) * s.age.as_micros();
            candidates.sort_by_key(|shard| get_priority(shard));
            while let Some(shard) = candidates.pop().filter(|_| remaining_bytes > target_bytes) {
                remaining_bytes -= shard.backlog_bytes;
                plan.push((shard.id, Reason::Budget));
            }
        }
        plan
    }

    /// Returns whether a write waits for more bytes than snapshots will free.
    pub fn is_blocked_by_readers(&self, shards: &[ShardStatus], budget: BudgetStatus) -> bool {
        let total_bytes: u64 = shards.iter().map(|shard| shard.backlog_bytes).sum();
        let min_bytes = self.config.max_backlog_bytes / MIN_BACKLOG_DIVISOR;
        budget.shortage_bytes > total_bytes.saturating_sub(min_bytes)
    }

    /// The target does not depend on the link: a slow one delays snapshots, which then hold more
    /// overwrites. It is relative to the share, so that bytes which no snapshot frees do not cause any.
    fn compute_target_bytes(&self, total_bytes: u64, budget: BudgetStatus) -> u64 {
        let available_bytes = total_bytes + budget.share_bytes;
        let target_bytes = available_bytes / (BACKLOG_PER_SHARE + 1) * BACKLOG_PER_SHARE;
        let admitting_bytes = total_bytes.checked_sub(budget.shortage_bytes);
        let margin_bytes = self.config.max_backlog_bytes / ADMISSION_MARGIN_DIVISOR;
        let admitting_bytes = (admitting_bytes.filter(|_| budget.shortage_bytes > 0))
            .map(|byte_count| byte_count.saturating_sub(margin_bytes));
        (target_bytes.min(admitting_bytes.unwrap_or(u64::MAX)))
            .max(self.config.max_backlog_bytes / MIN_BACKLOG_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIG: ShardConfig = ShardConfig {
        snapshot_period: Duration::from_secs(40),
        max_backlog_bytes: 1600,
        max_receipt_bytes: 0,
        catalog_block_bytes: 0,
        max_idle_database_bytes: 0,
        admission_timeout: Duration::ZERO,
    };

    fn create_shards(backlogs_and_ages: &[(u64, u64)]) -> Vec<ShardStatus> {
        let create_status = |(index, &(backlog_bytes, age_seconds))| ShardStatus {
            id: ShardId(index),
            backlog_bytes,
            record_bytes: 0,
            age: Duration::from_secs(age_seconds),
            is_running: false,
        };
        (0..).zip(backlogs_and_ages).map(create_status).collect()
    }

    fn plan_ids(policy: &SnapshotPolicy, shards: &[ShardStatus], budget: (u64, u64)) -> Vec<u32> {
        let budget = BudgetStatus { share_bytes: budget.0, shortage_bytes: budget.1 };
        policy.plan_snapshots(shards, budget).iter().map(|(id, _)| id.0).collect()
    }

    #[test]
    fn the_rotation_follows_the_faster_of_time_and_log() {
        let (mut policy, shards) = (SnapshotPolicy::new(CONFIG), create_shards(&[(1, 1); 4]));
        policy.advance_rotation(4, Duration::from_secs(10), 0);
        assert_eq!(plan_ids(&policy, &shards, (1000, 0)), [1]);
        policy.record_rotation(ShardId(1));
        policy.advance_rotation(4, Duration::from_secs(1), 1200);
        assert_eq!(plan_ids(&policy, &shards, (1000, 0)), [2, 3, 0]);
    }

    #[test]
    fn only_the_excess_over_the_target_is_freed_by_backlog_times_age() {
        let policy = SnapshotPolicy::new(CONFIG);
        let mut shards =
            create_shards(&[(100, 1), (100, 1), (100, 1), (100, 2), (50, 9), (100, 1)]);
        assert_eq!(plan_ids(&policy, &shards, (290, 0)), [0; 0]);
        assert_eq!(plan_ids(&policy, &shards, (200, 0)), [4]);
        shards[4].is_running = true;
        assert_eq!(plan_ids(&policy, &shards, (200, 0)), [0; 0]);
    }

    #[test]
    fn a_shard_near_the_share_comes_first() {
        let mut policy = SnapshotPolicy::new(CONFIG);
        policy.advance_rotation(3, Duration::from_secs(20), 0);
        assert_eq!(
            plan_ids(&policy, &create_shards(&[(1, 9), (1, 9), (300, 0)]), (500, 0)),
            [2, 1]
        );
    }

    #[test]
    fn a_waiting_commit_causes_snapshots_only_if_they_can_admit_it() {
        let (policy, shards) = (SnapshotPolicy::new(CONFIG), create_shards(&[(100, 2); 4]));
        assert_eq!(plan_ids(&policy, &shards, (900, 150)).len(), 3);
        assert_eq!(plan_ids(&policy, &shards, (900, 401)).len(), 0);
    }

    /// Small commits use the budget while the snapshots run.
    #[test]
    fn snapshots_free_more_than_a_waiting_commit_lacks() {
        let (policy, shards) = (SnapshotPolicy::new(CONFIG), create_shards(&[(10, 2); 100]));
        assert_eq!(plan_ids(&policy, &shards, (600, 10)).len(), 21);
    }
}
