//! Delays the reuse of a database's name. An external token names no database id, and its issuer's clock may be
//! ahead, so one from before a deletion can have an `iat` after an immediate creation.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_format::DatabaseName;
use flotilla_shard::Shard;

/// All times are monotonic.
pub(super) struct RecentDeletions {
    max_issuer_skew: Duration,
    deletion_times: BTreeMap<DatabaseName, Duration>,
}

impl RecentDeletions {
    pub fn new(max_issuer_skew: Duration) -> Self {
        Self { max_issuer_skew, deletion_times: BTreeMap::new() }
    }

    pub fn record_deletion(&mut self, name: &DatabaseName, now: Duration) {
        self.deletion_times.insert(name.clone(), now);
        self.deletion_times.retain(|_, time| *time + self.max_issuer_skew > now);
    }

    /// Returns whether a repair could still give up a deletion of `name`. The external tokens of its next database would
    /// then open the deleted one.
    pub fn needs_snapshot(&self, shard: &Shard, name: &DatabaseName) -> bool {
        !self.max_issuer_skew.is_zero() && shard.has_unsnapshotted_deletion(name)
    }

    /// The shard's previous owner may have deleted any name until `claim_time`.
    pub fn get_creation_delay(
        &self,
        name: &DatabaseName,
        claim_time: Duration,
        now: Duration,
    ) -> Duration {
        let deletion_time = self.deletion_times.get(name).copied().unwrap_or_default();
        (deletion_time.max(claim_time) + self.max_issuer_skew).saturating_sub(now)
    }
}

#[test]
fn creation_waits_after_a_deletion_of_its_name_or_a_claim_of_its_shard() {
    let mut deletions = RecentDeletions::new(Duration::from_secs(5));
    deletions.record_deletion(&"deleted".parse().unwrap(), Duration::from_secs(98));
    let get_delay = |name: &str, claim_seconds| {
        let (claim_time, now) = (Duration::from_secs(claim_seconds), Duration::from_secs(100));
        deletions.get_creation_delay(&name.parse().unwrap(), claim_time, now).as_secs()
    };
    assert_eq!([get_delay("deleted", 0), get_delay("other", 0), get_delay("other", 99)], [3, 0, 4]);
}
