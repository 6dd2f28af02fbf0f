//! The last claims of a shard, which show whether an archived object belongs to the history of its manifest.

use serde::{Deserialize, Serialize};

use crate::{Epoch, IncarnationId, Manifest, Sequence};

/// An archive is checked completely unless a shard has had more claims since its last object there.
const MAX_CLAIM_COUNT: usize = 64;

/// Two histories of a bucket may reach the same epoch, but not with the same incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimId {
    pub epoch: Epoch,
    pub owner: IncarnationId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Claim {
    id: ClaimId,
    /// That of the claim's manifest.
    version: u64,
    /// The last record of the earlier owners.
    last_sequence: Sequence,
}

/// Consecutive claims, from oldest to newest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimHistory(Vec<Claim>);

impl ClaimHistory {
    /// Returns whether no listed or earlier owner can have had the record `sequence`, or the manifest `version`, as
    /// `writer`. `None` is an owner of a release that lists no claims, which precedes all listed ones.
    pub fn is_foreign(&self, writer: Option<ClaimId>, sequence: Sequence, version: u64) -> bool {
        let epoch = writer.map(|writer| writer.epoch);
        let (earlier, later) =
            self.0.split_at(self.0.partition_point(|claim| Some(claim.id.epoch) <= epoch));
        earlier.last().is_some_and(|claim| Some(claim.id) != writer)
            || later
                .first()
                .is_some_and(|next| sequence > next.last_sequence || version >= next.version)
    }
}

impl Manifest {
    /// Makes this the manifest of a claim by `owner`. Call it after `inherit_log`.
    pub fn record_claim(&mut self, owner: IncarnationId) {
        self.version += 1;
        self.epoch += 1;
        (self.owner, self.writer) = (Some(owner), Some(owner));
        let (id, last_sequence) = (ClaimId { epoch: self.epoch, owner }, self.get_last_sequence());
        let claims = &mut self.claims.0;
        claims.push(Claim { id, version: self.version, last_sequence });
        claims.drain(..claims.len().saturating_sub(MAX_CLAIM_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(epoch: u64, owner: u64) -> Option<ClaimId> {
        Some(ClaimId { epoch: Epoch(epoch), owner: IncarnationId(owner) })
    }

    #[test]
    fn object_is_foreign_unless_its_writer_is_an_ancestor_that_had_its_state() {
        let mut manifest = Manifest { epoch: Epoch(1), ..Manifest::default() };
        for (owner, checkpoint, version) in [(20, 5, 10), (30, 9, 15)] {
            (manifest.checkpoint, manifest.version) = (Sequence(checkpoint), version);
            manifest.record_claim(IncarnationId(owner));
        }
        for (writer, sequence, version, expected) in [
            (None, 5, 10, false),
            (None, 6, 0, true),
            (create_id(1, 10), 5, 10, false),
            (create_id(1, 10), 6, 0, true),
            (create_id(1, 10), 5, 11, true),
            (create_id(2, 20), 9, 15, false),
            (create_id(2, 20), 10, 0, true),
            (create_id(2, 21), 6, 0, true),
            (create_id(3, 30), 99, 99, false),
            (create_id(4, 30), 0, 0, true),
        ] {
            let is_foreign = manifest.claims.is_foreign(writer, Sequence(sequence), version);
            assert_eq!(is_foreign, expected, "{writer:?}, record {sequence}, version {version}");
        }
    }

    #[test]
    fn oldest_claims_are_dropped() {
        let mut manifest = Manifest::default();
        (1..=100).for_each(|owner| manifest.record_claim(IncarnationId(owner)));
        assert_eq!(manifest.claims.0.len(), MAX_CLAIM_COUNT);
        assert!(!manifest.claims.is_foreign(create_id(1, 1), Sequence::ZERO, 1));
        assert!(manifest.claims.is_foreign(create_id(100, 1), Sequence::ZERO, 0));
    }
}
