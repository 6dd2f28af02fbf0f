//! The objects that say who owns what, and where the data is.
//!
//! An object that is replaced by compare-and-swap has a `version` and a `writer`, because equal bytes
//! may have equal ETags, and a writer must recognize its own write after a rejected retry.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{
    decode_optional_field, decode_payload_with_fields, encode_optional_field, encode_payload_after,
};
use crate::validation::{decode_page_size, decode_shard_count};
use crate::{
    BatchPart, Catalog, ClaimHistory, DatabaseId, DatabaseName, Epoch, FormatError, IncarnationId,
    LateReport, LayerRef, LogBucketId, Lsn, PackId, Receipt, ReceiptFileRef, SegmentRef, Sequence,
    ShardHistory, ShardId, Slot, StoredFormat, Usage, UsageTotals, decode_extensible, v1, v2,
};

/// The `cluster` object. A tagged field has the encrypted secret and the fingerprints of its keys.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    #[serde(deserialize_with = "decode_shard_count")]
    pub shard_count: u32,
    /// The keys for peer connections and for tokens are derived from this value. From version 3, the
    /// store has a salt in its place.
    pub secret: [u8; 32],
}

impl StoredFormat for ClusterRecord {
    const KIND: [u8; 4] = *b"CLUS";
    const VERSION: u16 = 5;
}

/// A counter that advances while an incarnation works. It affects liveness only, never safety.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat(pub u64);

impl StoredFormat for Heartbeat {
    const KIND: [u8; 4] = *b"BEAT";
    /// It shows a starting node whether the running ones read version 5.
    const VERSION: u16 = 5;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeStatus {
    Live,
    /// The incarnation can confirm no more reads and publish no more segments.
    Sealing,
    /// `segments` holds all of the incarnation's records that are not in snapshots.
    Sealed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub version: u64,
    pub writer: IncarnationId,
    pub status: NodeStatus,
    pub peer_address: String,
    pub read_lease_ms: u64,
    /// The incarnation sends no slot that is more than this above its highest successful slot.
    pub slot_window: u64,
    /// The lowest slot that was sent with a record above `segmented_lsn`.
    pub first_slot: Slot,
    /// Records up to this one are in `segments` or in snapshots.
    pub segmented_lsn: Lsn,
    pub segments: Vec<SegmentRef>,
    /// A slot that the sealer could not read, and that may have held further records of any shard.
    pub damaged_slot: Option<Slot>,
    /// The buckets that hold the slots, of which a majority is a quorum. None means the main bucket.
    pub log_buckets: Vec<LogBucketId>,
    /// The last archived record of some shards. `segments` keeps their later ones, even if snapshots have them.
    #[serde(skip)]
    pub archived_sequences: BTreeMap<ShardId, Sequence>,
}

const ARCHIVED_SEQUENCES_TAG: u32 = 1;

impl StoredFormat for NodeRecord {
    const KIND: [u8; 4] = *b"NODE";
    const VERSION: u16 = 4;

    fn decode_v1(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible::<v1::NodeRecord>(payload).map(Self::from)
    }

    fn decode_v2(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible::<v2::NodeRecord>(payload).map(Self::from)
    }

    fn decode_v4(payload: &[u8]) -> Result<Self, FormatError> {
        let (record, [field]) = decode_payload_with_fields(payload, [ARCHIVED_SEQUENCES_TAG])?;
        Ok(Self { archived_sequences: decode_optional_field(field)?, ..record })
    }

    fn encode(&self) -> Bytes {
        let field = encode_optional_field(ARCHIVED_SEQUENCES_TAG, &self.archived_sequences);
        encode_payload_after(&[], self, [field])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    pub max_size_bytes: u64,
    /// Tokens that the cluster issued for an earlier generation are revoked.
    pub token_generation: u64,
    /// Tokens that were issued elsewhere before this time are revoked.
    pub tokens_valid_from_ms: u64,
    #[serde(with = "crate::restrictions")]
    pub restrictions: Restrictions,
}

impl DatabaseSettings {
    pub fn revoke_tokens(&mut self, now_ms: u64) {
        // A count, or a unit that successive revocations outrun, would repeat after a recovery and validate lost tokens.
        self.token_generation = (self.token_generation + 1).max(now_ms);
        self.tokens_valid_from_ms = self.tokens_valid_from_ms.max(now_ms);
    }
}

/// What an operator has forbidden. The names are those of the admin API.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions {
    /// Blocks writes too.
    pub block_reads: bool,
    pub block_writes: bool,
    pub delete_protection: bool,
    /// 0 for no limit.
    pub max_requests_per_second: u32,
    /// 0 for the node's default.
    pub statement_timeout_ms: u32,
}

impl Restrictions {
    pub fn allows_writes(&self) -> bool {
        !self.block_reads && !self.block_writes
    }
}

/// What a manifest records of a database, apart from its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseMetadata {
    pub id: DatabaseId,
    pub settings: DatabaseSettings,
    pub created_at_ms: u64,
    pub last_commit_at_ms: u64,
    pub written_bytes: u64,
    pub usage: Usage,
    /// The last generation of libSQL's sync protocol, or 0 if the database has never had a replica.
    pub sync_generation: u32,
}

impl DatabaseMetadata {
    /// A commit counts as no earlier than the one before it, whatever the clocks of their owners say.
    pub fn record_commit(&mut self, unix_time_ms: u64, record_bytes: u64) {
        self.last_commit_at_ms = self.last_commit_at_ms.max(unix_time_ms);
        self.written_bytes += record_bytes;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseEntry {
    pub name: DatabaseName,
    pub metadata: DatabaseMetadata,
    pub transaction_id: u64,
    #[serde(deserialize_with = "decode_page_size")]
    pub page_size: u32,
    pub page_count: u32,
    /// Sorted by region, and newest first within a region.
    pub layers: Vec<LayerRef>,
}

/// The log that has a shard's records after those of the previous `InheritedLog`, or after the checkpoint.
/// It keeps them, live or sealed, until the stored checkpoint has reached `last_sequence`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedLog {
    pub incarnation: IncarnationId,
    pub last_sequence: Sequence,
    /// Ascending. Each part has the records from its sequence number up to the next part's, until a
    /// segment has them. Earlier records are in segments. After a repair, a part may end before the next.
    pub parts: Vec<(Sequence, BatchPart)>,
}

/// The inherited records that an operator has given up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRecords {
    /// The first and last of each run, ascending.
    pub ranges: Vec<(Sequence, Sequence)>,
    /// Up to this one, replay also skips the records that depend on a lost one.
    pub last_sequence: Sequence,
}

impl LostRecords {
    /// Returns the first record from `sequence` on that is not lost.
    pub fn skip_from(&self, sequence: Sequence) -> Sequence {
        let index = self.ranges.partition_point(|(_, last)| *last < sequence);
        let range = self.ranges.get(index).filter(|(first, _)| *first <= sequence);
        range.map_or(sequence, |(_, last)| last.saturating_add(1))
    }
}

/// The owner of a shard, and the shard's state after record `checkpoint`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u64,
    pub writer: Option<IncarnationId>,
    /// `None` if the shard is released.
    pub owner: Option<IncarnationId>,
    pub epoch: Epoch,
    pub checkpoint: Sequence,
    /// The logs of earlier owners with records after `checkpoint`, from oldest to newest.
    pub inherited: Vec<InheritedLog>,
    pub lost: LostRecords,
    /// Sorted by name. The others are in `catalog`.
    pub databases: Vec<DatabaseEntry>,
    /// The size of every pack that `databases`, `receipt_files` and `catalog` refer to.
    pub pack_sizes: Vec<(PackId, u32)>,
    /// Those of forwarded requests in progress. Format version 1 has those of clients here too.
    pub receipts: Vec<Receipt>,
    pub receipt_files: Vec<ReceiptFileRef>,
    pub catalog: Catalog,
    /// The Unix time at which a recovery or a repair last gave up records of the shard, or 0.
    pub rollback_time_ms: u64,
    /// A snapshot lists only databases of `catalog` here, whose blocks a read must not change.
    pub usage: UsageTotals,
    /// In the field `HISTORY_TAG`, unless it is the default.
    #[serde(skip)]
    pub history: ShardHistory,
    /// In a tagged field, like the next.
    #[serde(skip)]
    pub token_revocation: TokenRevocation,
    /// The packs that may have pages of a deleted database, each with the Unix time of the first such deletion.
    #[serde(skip)]
    pub packs_to_purge: BTreeMap<PackId, u64>,
    /// No later record up to `checkpoint` is a `Change::Replace`. `None` if the writer has not tracked that.
    #[serde(skip)]
    pub last_replacement: Option<Sequence>,
    #[serde(skip)]
    pub claims: ClaimHistory,
    /// Only a released shard has one.
    #[serde(skip)]
    pub late_report: Option<LateReport>,
}

/// A repair's revocation of the tokens of all databases of a shard, deleted ones included. It stands for the
/// revocations that may be among the records which the repair has given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRevocation {
    /// It follows this record, or is 0 if there is none.
    pub sequence: Sequence,
    pub unix_time_ms: u64,
}

/// Even, since a reader that skipped the field would delete the packs of the history.
const HISTORY_TAG: u32 = 2;
const TIME_REVERSALS_TAG: u32 = 3;
const PACKS_TO_PURGE_TAG: u32 = 5;
const TOKEN_REVOCATION_TAG: u32 = 6;
const LAST_REPLACEMENT_TAG: u32 = 9;
const CLAIMS_TAG: u32 = 11;
const LATE_REPORT_TAG: u32 = 13;

impl Manifest {
    /// Returns the last record before those of `owner`.
    pub fn get_last_sequence(&self) -> Sequence {
        self.inherited.last().map_or(self.checkpoint, |log| log.last_sequence)
    }

    /// Returns whether the log of `incarnation` may have records of the shard after `sequence`.
    pub fn needs_log(&self, incarnation: IncarnationId, sequence: Sequence) -> bool {
        let is_needed =
            |log: &InheritedLog| log.incarnation == incarnation && log.last_sequence > sequence;
        self.owner == Some(incarnation) || self.inherited.iter().any(is_needed)
    }

    /// Returns whether an entry for `name` in a catalog block no longer counts.
    pub fn supersedes_entry(&self, name: &DatabaseName) -> bool {
        self.databases.binary_search_by(|entry| entry.name.cmp(name)).is_ok()
            || self.catalog.deleted.binary_search(name).is_ok()
    }

    pub fn has_pack(&self, id: PackId) -> bool {
        self.pack_sizes.iter().any(|(pack, _)| *pack == id)
    }

    /// Adds `log` if it has records that the manifest lacks.
    pub fn inherit_log(&mut self, log: InheritedLog) {
        if log.last_sequence > self.get_last_sequence() {
            self.inherited.push(log);
        }
    }
}

impl StoredFormat for Manifest {
    const KIND: [u8; 4] = *b"SHRD";
    const VERSION: u16 = 4;

    fn decode_v1(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible::<v1::Manifest>(payload).map(Self::from)
    }

    fn decode_v2(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible::<v2::Manifest>(payload).map(Self::from)
    }

    fn decode_v4(payload: &[u8]) -> Result<Self, FormatError> {
        let tags = [
            HISTORY_TAG,
            TIME_REVERSALS_TAG,
            TOKEN_REVOCATION_TAG,
            PACKS_TO_PURGE_TAG,
            LAST_REPLACEMENT_TAG,
            CLAIMS_TAG,
            LATE_REPORT_TAG,
        ];
        let (manifest, [history, reversals, revocation, packs, replacement, claims, late_report]) =
            decode_payload_with_fields(payload, tags)?;
        let time_reversals = decode_optional_field(reversals)?;
        Ok(Self {
            history: ShardHistory { time_reversals, ..decode_optional_field(history)? },
            token_revocation: decode_optional_field(revocation)?,
            packs_to_purge: decode_optional_field(packs)?,
            last_replacement: decode_optional_field(replacement)?,
            claims: decode_optional_field(claims)?,
            late_report: decode_optional_field(late_report)?,
            ..manifest
        })
    }

    fn encode(&self) -> Bytes {
        let fields = [
            encode_optional_field(HISTORY_TAG, &self.history),
            encode_optional_field(TIME_REVERSALS_TAG, &self.history.time_reversals),
            encode_optional_field(TOKEN_REVOCATION_TAG, &self.token_revocation),
            encode_optional_field(PACKS_TO_PURGE_TAG, &self.packs_to_purge),
            encode_optional_field(LAST_REPLACEMENT_TAG, &self.last_replacement),
            encode_optional_field(CLAIMS_TAG, &self.claims),
            encode_optional_field(LATE_REPORT_TAG, &self.late_report),
        ];
        encode_payload_after(&[], self, fields)
    }
}

/// Describes the latest manifest of a shard on which an owner has relied. An earlier one is an outdated copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestWatermark {
    pub version: u64,
    pub epoch: Epoch,
    pub last_sequence: Sequence,
}

impl From<&Manifest> for ManifestWatermark {
    fn from(manifest: &Manifest) -> Self {
        let Manifest { version, epoch, .. } = *manifest;
        Self { version, epoch, last_sequence: manifest.get_last_sequence() }
    }
}

impl StoredFormat for ManifestWatermark {
    const KIND: [u8; 4] = *b"MARK";
    const VERSION: u16 = 4;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revocation_after_a_recovery_passes_the_generations_of_the_lost_bucket() {
        let mut recovered = DatabaseSettings {
            max_size_bytes: 0,
            token_generation: 0,
            tokens_valid_from_ms: 0,
            restrictions: Restrictions::default(),
        };
        let mut lost = recovered;
        lost.revoke_tokens(5000);
        lost.revoke_tokens(5100);
        recovered.revoke_tokens(6900);
        assert!(recovered.token_generation > lost.token_generation);
    }
}
