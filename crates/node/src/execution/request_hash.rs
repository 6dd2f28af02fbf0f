//! The hash by which a receipt recognizes the body of its request.

use std::sync::Weak;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_cluster::Cluster;
use flotilla_format::DatabaseId;
use xxhash_rust::xxh3::xxh3_64;

/// The versions that releases report which know only `HashKind::Fast`.
const EARLIER_VERSIONS: [&str; 2] = ["0.1.0", "0.3.0"];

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

    /// Returns the kind that every member recognizes. A version is `None` until its member has announced it.
    fn from_versions<'a>(mut versions: impl Iterator<Item = Option<&'a str>>) -> Self {
        match versions.all(|version| version.is_some_and(|text| !EARLIER_VERSIONS.contains(&text)))
        {
            true => Self::Cryptographic,
            false => Self::Fast,
        }
    }
}

/// Selects the kind of new receipts, whose shard may move to any member.
pub(super) struct HashSelector {
    cluster: Weak<Cluster>,
    /// It stays true, since no node of an earlier release can start on this format version.
    is_upgraded: AtomicBool,
}

impl HashSelector {
    pub fn new(cluster: Weak<Cluster>) -> Self {
        Self { cluster, is_upgraded: AtomicBool::new(false) }
    }

    pub fn select_kind(&self) -> HashKind {
        if !self.is_upgraded.load(Relaxed)
            && let Some(cluster) = self.cluster.upgrade()
        {
            let view = cluster.get_view();
            let versions = view.get_members().map(|member| Some(&*member.get_profile()?.version));
            if HashKind::from_versions(versions) == HashKind::Fast {
                return HashKind::Fast;
            }
            self.is_upgraded.store(true, Relaxed);
        }
        HashKind::Cryptographic
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_suit_the_earliest_release_among_the_members() {
        let own_version = Some(env!("CARGO_PKG_VERSION"));
        let select_kind = |other| HashKind::from_versions([own_version, other].into_iter());
        assert_eq!(select_kind(own_version), HashKind::Cryptographic);
        for version in [Some("0.3.0"), Some("0.1.0"), None] {
            assert_eq!(select_kind(version), HashKind::Fast);
        }
    }
}
