//! Uses the store's clock to decide which of two times is wrong, if the nodes' clocks have run backwards.

use std::sync::atomic::Ordering::Relaxed;

use flotilla_format::{Change, DatabaseName, Record};
use flotilla_runtime::mutation::{Mutation, is_mutated};

use crate::database::Database;
use crate::shard::ShardState;
use crate::{Shard, ShardContext};

/// The store's time has a resolution of a second, and is that of the last read.
const MAX_STORE_TIME_LAG_MS: u64 = 5000;
/// Commits write `max_own_time_ms` only once in this time.
const OWN_TIME_STEP_MS: u64 = 1000;

impl ShardContext {
    /// Returns whether the store's clock is closer to `last_time_ms`, that of a database's previous commit, than to the
    /// earlier `time_ms` of its next one. That commit then rightly counts as later, and no timestamp is ambiguous.
    pub(crate) fn is_clock_behind(&self, time_ms: u64, last_time_ms: u64) -> bool {
        let store_time_ms = self.store.get_server_time().map_or(0, |time| time.as_millis() as u64);
        store_time_ms > time_ms.midpoint(last_time_ms)
    }

    /// A deletion expires by its time. So it gets the store's if that and the cluster's horizon both show that this
    /// node's clock is behind. The store's alone may be ahead, and would then move the deletion past later changes.
    pub(crate) fn get_deletion_time_ms(&self) -> u64 {
        let (policy, time_ms) = (self.get_backup_policy(), self.get_unix_time_ms());
        let is_behind = time_ms < policy.horizon_ms + policy.get_retention().as_millis() as u64;
        let store_time = self.store.get_server_time().filter(|_| is_behind);
        time_ms.max(store_time.map_or(0, |time| time.as_millis() as u64))
    }

    /// Returns the latest time that the store's clock has shown to this incarnation.
    pub(super) fn record_store_time(&self) -> Option<u64> {
        let time_ms = self.store.get_server_time()?.as_millis() as u64;
        Some(self.max_store_time_ms.fetch_max(time_ms, Relaxed).max(time_ms))
    }

    pub(crate) fn record_own_time(&self, time_ms: u64) {
        if time_ms > self.max_own_time_ms.load(Relaxed) {
            self.record_store_time();
            self.max_own_time_ms.fetch_max(time_ms + OWN_TIME_STEP_MS, Relaxed);
        }
    }

    /// Returns whether this incarnation's clock has shown the time of the last commit of `database` while the store's
    /// has not, and is now at the earlier `time_ms`. Otherwise both clocks may be behind, and that commit's time right.
    fn has_future_commit(&self, database: &Database, time_ms: u64) -> bool {
        let last_time_ms = database.metadata.last_commit_at_ms;
        time_ms < last_time_ms
            && (last_time_ms <= self.max_own_time_ms.load(Relaxed)
                || is_mutated(Mutation::CorrectEarlierIncarnations))
            && database.unlogged.is_empty()
            && self
                .record_store_time()
                .is_some_and(|max| max + MAX_STORE_TIME_LAG_MS < last_time_ms)
            && !self.is_clock_behind(time_ms, last_time_ms)
            && !is_mutated(Mutation::KeepFutureCommitTimes)
    }
}

impl Shard {
    /// Logs a `Change::TimeCorrection` if the database needs one. It has had no change after the Unix time `time_ms`.
    pub(crate) fn correct_commit_time(
        &self,
        state: &mut ShardState,
        name: &DatabaseName,
        time_ms: u64,
    ) {
        let database = state.contents.databases.get(name);
        if let Some(database) =
            database.filter(|database| self.context.has_future_commit(database, time_ms))
        {
            let record = self.create_record(name, database.metadata.id, Change::TimeCorrection);
            // This node's clock may be a little behind too.
            let unix_time_ms = time_ms.max(self.context.max_store_time_ms.load(Relaxed));
            self.log_record(state, Record { unix_time_ms, ..record });
        }
    }

    /// The same for the databases that have no further commit.
    pub(crate) fn correct_all_commit_times(&self, state: &mut ShardState) {
        let (time_ms, databases) =
            (self.context.get_unix_time_ms(), state.contents.databases.iter());
        let databases =
            databases.filter(|(_, database)| self.context.has_future_commit(database, time_ms));
        for name in Vec::from_iter(databases.map(|(name, _)| name.clone())) {
            self.correct_commit_time(state, &name, time_ms);
        }
    }
}
