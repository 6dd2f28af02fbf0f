//! Uses the store's clock to decide which of two times is wrong, if the nodes' clocks have run backwards.

use crate::ShardContext;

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
}
