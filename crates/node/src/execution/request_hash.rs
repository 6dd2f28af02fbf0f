//! The hash by which a receipt recognizes the body of its request.

use std::sync::Weak;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_cluster::Cluster;
use flotilla_format::DatabaseId;
use xxhash_rust::xxh3::xxh3_64;

/// The versions that releases report which know only `HashKind::Fast`.
const EARLIER_VERSIONS: [&str; 2] = ["0.1.0", "0.3.0"];
/// A fenced process of those releases rejoins by itself, although none can start.
const RETURN_TIME: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HashKind {
    /// XXH3, in which an application's users can choose collisions.
    Fast,
    /// Those users do not know the database's id, so they cannot search for two bodies with the same 64 bits.
    Cryptographic,
}

impl HashKind {
    pub fn hash_request(self, database_id: DatabaseId, body: &[u8]) -> u64 {
        if self == Self::Fast {
            return xxh3_64(body);
        }
        let (mut hasher, mut hash) = (blake3::Hasher::new(), [0; 8]);
        hasher.update(&database_id.0.to_le_bytes()).update(body).finalize_xof().fill(&mut hash);
        u64::from_le_bytes(hash)
    }
}

/// Selects the kind of new receipts, whose shard may move to any member.
pub(super) struct HashSelector {
    cluster: Weak<Cluster>,
    /// The monotonic time, in seconds, until which a member of an earlier release may return.
    return_deadline_seconds: AtomicU64,
}

impl HashSelector {
    pub fn new(cluster: Weak<Cluster>) -> Self {
        Self { cluster, return_deadline_seconds: AtomicU64::new(0) }
    }

    /// Call it periodically too, so that it notices every member.
    pub fn select_kind(&self, now: Duration) -> HashKind {
        let Some(cluster) = self.cluster.upgrade() else { return HashKind::Fast };
        let view = cluster.get_view();
        self.select_for_versions(
            view.get_members().map(|member| Some(&*member.get_profile()?.version)),
            now,
        )
    }

    /// A version is `None` until its member has announced it.
    fn select_for_versions<'a>(
        &self,
        versions: impl Iterator<Item = Option<&'a str>>,
        now: Duration,
    ) -> HashKind {
        let mut has_unknown_version = false;
        for version in versions {
            has_unknown_version |= version.is_none();
            if version.is_some_and(|text| EARLIER_VERSIONS.contains(&text)) {
                self.return_deadline_seconds.store((now + RETURN_TIME).as_secs(), Relaxed);
            }
        }
        match has_unknown_version || now.as_secs() < self.return_deadline_seconds.load(Relaxed) {
            true => HashKind::Fast,
            false => HashKind::Cryptographic,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN_VERSION: Option<&str> = Some(env!("CARGO_PKG_VERSION"));

    fn select_kind(
        selector: &HashSelector,
        other_version: Option<&str>,
        time_seconds: u64,
    ) -> HashKind {
        selector.select_for_versions(
            [OWN_VERSION, other_version].into_iter(),
            Duration::from_secs(time_seconds),
        )
    }

    #[test]
    fn receipts_suit_a_member_of_an_earlier_release_while_it_may_return() {
        let selector = HashSelector::new(Weak::new());
        for (version, time_seconds, expected) in [
            (None, 0, HashKind::Fast),
            (OWN_VERSION, 0, HashKind::Cryptographic),
            (Some("0.3.0"), 1, HashKind::Fast),
            (OWN_VERSION, 600, HashKind::Fast),
            (OWN_VERSION, 601, HashKind::Cryptographic),
            (Some("0.1.0"), 602, HashKind::Fast),
        ] {
            assert_eq!(
                select_kind(&selector, version, time_seconds),
                expected,
                "at {time_seconds} s"
            );
        }
    }

    #[test]
    #[should_panic(
        expected = "known issue: a returning node of 0.3.0 does not recognize the receipt"
    )]
    fn receipts_suit_a_member_of_an_earlier_release_after_a_long_absence() {
        let selector = HashSelector::new(Weak::new());
        select_kind(&selector, Some("0.3.0"), 0);
        let kind = select_kind(&selector, OWN_VERSION, 3600);
        assert_eq!(
            kind,
            HashKind::Fast,
            "known issue: a returning node of 0.3.0 does not recognize the receipt"
        );
    }
}
