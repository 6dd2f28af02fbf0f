//! Finds objects that show a manifest to be an outdated copy: packs and log records that it omits.
//!
//! Objects of release 0.4.0 or earlier prove nothing. Those releases could continue from a lower epoch or sequence
//! number, and never deleted the objects of the abandoned history.
//!
//! An object may be newer than the read of the manifest, so an error holds only if the manifest is still
//! the stored one afterwards. `journal/outdated-manifest.md` has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_format::keys::{
    PACK_PREFIX, format_manifest_key, format_node_key, format_pack_key, format_pack_prefix,
    parse_pack_key,
};
use flotilla_format::{
    Epoch, FormatError, IncarnationId, Manifest, NodeRecord, NodeStatus, PackId, Sequence, ShardId,
};
use flotilla_log::{list_incarnations, read_log_tail};
use flotilla_store::{ObjectError, Store};
use futures::future::{OptionFuture, join};
use futures::{StreamExt, stream};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::collection::read_last_sequences;

/// The first is that of a snapshot, and the others are those of compactions.
pub(crate) const MARKERS_PER_RECORD: u64 = 64;
/// A random pack id is taken for a marker of one incarnation with a probability of 2^-36.
const MAX_MARKER_DISTANCE: u64 = 1 << 28;
const MAX_CONCURRENT_LOGS: usize = 16;
/// The pages of a listing are sequential, so in a large bucket concurrent listings of single shards are faster.
const PACK_LISTING_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers the first claims of a cold start. A later claim must also see the packs that were stored since.
const PACK_LISTING_RETENTION: Duration = Duration::from_secs(5);

/// Returns a pack id that `owner` may use only once record `sequence` is durable. The page cache identifies
/// a pack without its shard, so the ids of different shards must differ as random ones do.
pub(crate) fn compute_marker_id(
    owner: IncarnationId,
    shard: ShardId,
    sequence: Sequence,
    index: u64,
) -> u64 {
    let offset = xxh3_64_with_seed(&shard.0.to_le_bytes(), xxh3_64(&owner.0.to_le_bytes()));
    offset.wrapping_add(sequence.0.wrapping_mul(MARKERS_PER_RECORD)).wrapping_add(index)
}

/// For each shard, its last record in any log that is not collected.
pub struct LogEnds {
    ends: BTreeMap<ShardId, (Sequence, IncarnationId)>,
    /// The result of `list_all_packs`, and the time at which it expires.
    pack_listing: Option<(BTreeMap<String, Vec<PackId>>, Duration)>,
}

/// Returns the packs by `format_pack_prefix`, or `None` after `PACK_LISTING_TIMEOUT`.
async fn list_all_packs(store: &Store) -> Option<BTreeMap<String, Vec<PackId>>> {
    let listing =
        store.get_runtime().run_with_timeout(PACK_LISTING_TIMEOUT, store.list(PACK_PREFIX));
    let mut packs = BTreeMap::<_, Vec<_>>::new();
    for entry in listing.await? {
        let prefix = entry.key.split_inclusive('/').take(2).collect();
        packs.entry(prefix).or_default().extend(parse_pack_key(&entry.key));
    }
    Some(packs)
}

impl LogEnds {
    /// Skips unreadable logs, node records below `min_version`, and the incarnations that are `is_running`. Returns
    /// `None` if the store has never had another incarnation. With `lists_packs`, one listing of packs serves all shards.
    pub async fn read_logs(
        store: &Store,
        min_version: u64,
        lists_packs: bool,
        is_running: impl Fn(IncarnationId) -> bool,
    ) -> Option<Self> {
        let mut incarnations = list_incarnations(store).await;
        incarnations.retain(|incarnation, _| !is_running(*incarnation));
        incarnations.first_key_value()?;
        incarnations.retain(|_, is_collected| !*is_collected);
        // Slots are large, and most logs that wait for this lock are sealed meanwhile.
        let tail_lock = &Mutex::new(());
        let read_log = |incarnation| async move {
            let record = store.read_value::<NodeRecord>(&format_node_key(incarnation)).await;
            let (mut record, mut sequences) = (record.ok()?.value, Vec::new());
            if record.version < min_version {
                return None;
            }
            if record.status != NodeStatus::Sealed {
                let (_guard, tail);
                _guard = tail_lock.lock().await;
                (record, tail) = read_log_tail(store, incarnation).await.ok()?;
                sequences.extend(tail.iter().map(|entry| (entry.shard, entry.sequence)));
            }
            sequences.extend(read_last_sequences(store, incarnation, &record).await.0);
            Some((incarnation, sequences))
        };
        let reads = stream::iter(incarnations.into_keys()).map(read_log);
        let (mut logs, mut ends) = (reads.buffer_unordered(MAX_CONCURRENT_LOGS), BTreeMap::new());
        let merge_logs = async {
            while let Some(log) = logs.next().await {
                let Some((incarnation, sequences)) = log else { continue };
                for (shard, sequence) in sequences {
                    let end = ends.entry(shard).or_insert((sequence, incarnation));
                    *end = (sequence, incarnation).max(*end);
                }
            }
        };
        let listing = OptionFuture::from(lists_packs.then(|| list_all_packs(store)));
        let (packs, ()) = join(listing, merge_logs).await;
        let expiry_time = store.get_runtime().get_monotonic_time() + PACK_LISTING_RETENTION;
        Some(Self { ends, pack_listing: packs.flatten().map(|packs| (packs, expiry_time)) })
    }
}

/// The objects of one shard that a manifest must account for.
pub(crate) struct Evidence {
    shard: ShardId,
    packs: Vec<PackId>,
    log_end: Option<(Sequence, IncarnationId)>,
}

impl Evidence {
    pub async fn list_packs(store: &Store, shard: ShardId, log_ends: Option<&LogEnds>) -> Self {
        let (prefix, now) = (format_pack_prefix(shard), store.get_runtime().get_monotonic_time());
        let packs = match log_ends.and_then(|ends| ends.pack_listing.as_ref()) {
            Some((packs, expiry_time)) if now < *expiry_time => {
                packs.get(&prefix).cloned().unwrap_or_default()
            }
            _ => {
                let entries = store.list(&prefix).await;
                entries.iter().filter_map(|entry| parse_pack_key(&entry.key)).collect()
            }
        };
        Self { shard, packs, log_end: log_ends.and_then(|logs| logs.ends.get(&shard).copied()) }
    }

    /// Looks only for the first pack of the snapshot that followed `manifest`, since a takeover waits for no listing.
    pub async fn find_next_pack(
        store: &Store,
        shard: ShardId,
        manifest: &Manifest,
    ) -> Option<Self> {
        let id = compute_marker_id(
            manifest.owner?,
            shard,
            manifest.get_last_sequence().saturating_add(1),
            0,
        );
        let pack = PackId { epoch: manifest.epoch, id };
        store.get(&format_pack_key(shard, pack), Some(0..1)).await?;
        Some(Self { shard, packs: vec![pack], log_end: None })
    }

    pub fn get_max_epoch(&self) -> Epoch {
        self.packs.iter().map(|pack| pack.epoch).max().unwrap_or_default()
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.log_end.map_or(Sequence::ZERO, |(sequence, _)| sequence)
    }

    /// `manifest` has no owner, or a sealed one whose log ends with record `owner_sequence` of the shard.
    pub async fn check_manifest(
        &self,
        store: &Store,
        manifest: &Manifest,
        owner_sequence: Sequence,
    ) -> Result<(), ObjectError> {
        let last_sequence = manifest.get_last_sequence().max(owner_sequence);
        let mut incarnations = BTreeMap::new();
        if self.get_max_epoch() > manifest.epoch {
            incarnations = list_incarnations(store).await;
        }
        let is_later = |pack: &&PackId| {
            let has_marker = |owner: &IncarnationId| {
                let first_id =
                    compute_marker_id(*owner, self.shard, last_sequence.saturating_add(1), 0);
                pack.id.wrapping_sub(first_id) < MAX_MARKER_DISTANCE
            };
            pack.epoch > manifest.epoch && incarnations.keys().any(has_marker)
                || pack.epoch == manifest.epoch
                    && manifest.owner.as_ref().is_some_and(has_marker)
                    && !manifest.has_pack(**pack)
        };
        let omission = match (self.packs.iter().find(is_later), self.log_end) {
            (Some(pack), _) => format_pack_key(self.shard, *pack),
            (None, Some((sequence, incarnation))) if sequence > last_sequence => {
                format!("record {sequence} of {incarnation}")
            }
            _ => return Ok(()),
        };
        let cause = FormatError::Corrupt(format!("it is an outdated copy without {omission}"));
        Err(ObjectError::Unreadable(format_manifest_key(self.shard), cause))
    }
}
