//! Sums each database's usage in memory, and logs its totals at intervals. `journal/usage.md` has the reasons.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{Change, DatabaseId, DatabaseName, Usage};
use futures::future::join;

use crate::shard::ShardState;
use crate::{DatabaseLease, OwnedShards, Shard, ShardContext};

/// The databases take turns, by the highest bits of their random ids. One burst would delay commits.
const GROUP_BITS: u32 = 5;

/// The usage that is in no record yet. Each of its databases exists, and its lease keeps it loaded.
pub(crate) type UnloggedUsage = BTreeMap<DatabaseId, (DatabaseName, Usage, DatabaseLease)>;

impl Shard {
    /// Does nothing if the database is deleted or the shard has stopped.
    pub fn add_usage(&self, name: &DatabaseName, id: DatabaseId, usage: Usage) {
        let Ok(mut state) = self.lock_if_serving() else { return };
        if let Some((_, sum, _)) = state.unlogged_usage.get_mut(&id) {
            *sum += usage;
        } else if state.get_database(name, id).is_ok() {
            let (lease, _) = state.contents.acquire_lease(name);
            state.unlogged_usage.insert(id, (name.clone(), usage, lease));
        }
    }

    /// Adds the usage so far of the databases with `ids` to their metadata. It is durable after `wait_until_durable`.
    pub fn log_usage(&self, ids: impl RangeBounds<DatabaseId>) {
        // Commits get the lock between two records.
        let ids = Vec::from_iter(self.state.lock().unlogged_usage.range(ids).map(|(id, _)| *id));
        for id in ids {
            let Ok(mut state) = self.lock_if_serving() else { return };
            self.log_database_usage(&mut state, id);
        }
    }

    pub(crate) fn log_remaining_usage(&self, state: &mut ShardState) {
        while let Some(id) = state.unlogged_usage.keys().next().copied() {
            self.log_database_usage(state, id);
        }
    }

    pub(crate) fn log_database_usage(&self, state: &mut ShardState, id: DatabaseId) {
        let Some((name, mut totals, _lease)) = state.unlogged_usage.remove(&id) else { return };
        totals += state.get_database(&name, id).expect("a deletion logs the usage").metadata.usage;
        self.log_record(state, &name, id, Change::Usage { totals }, None);
        self.context.log.count_periodic_entry();
    }
}

impl OwnedShards {
    /// Call it on `Pool::Foreground`, since it takes the locks that commits need.
    pub async fn log_usage(self: Arc<Self>, ids: impl RangeBounds<DatabaseId> + Clone) {
        for shard in self.get_all() {
            shard.log_usage(ids.clone());
            tokio::task::coop::consume_budget().await;
        }
    }

    pub async fn log_usage_periodically(
        self: Arc<Self>,
        context: Arc<ShardContext>,
        period: Duration,
    ) {
        for group in (0..1 << GROUP_BITS).cycle() {
            // Records would accumulate while the log or the checkpoints are stalled, and sums do not.
            let durability = context.log.wait_until_durable(context.log.get_last_lsn());
            join(context.runtime.sleep(period / (1 << GROUP_BITS)), durability).await;
            if !context.is_write_budget_short() {
                let first_id: u128 = group << (u128::BITS - GROUP_BITS);
                let ids = DatabaseId(first_id)..=DatabaseId(first_id | u128::MAX >> GROUP_BITS);
                self.clone().log_usage(ids).await;
            }
        }
    }
}
