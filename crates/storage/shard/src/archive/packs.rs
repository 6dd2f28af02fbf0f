//! Checks packs, and copies them to the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::archive::find_damaged_ranges;
use flotilla_format::keys::format_pack_key;
use flotilla_format::{FormatError, PackId, Record, ShardId};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store};
use futures::future::ready;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{Archiver, ShardArchive, reserve_bytes};
use crate::Shard;

const MAX_CONCURRENT_PACKS: usize = 4;

/// Returns the pack of each layer that `record` names, with a lower bound of its size.
pub(super) fn list_named_packs(record: &Record) -> impl Iterator<Item = (PackId, u64)> {
    let layers = record.change.get_layers();
    layers.iter().map(|layer| (layer.pack, u64::from(layer.offset) + u64::from(layer.length)))
}

pub(super) struct PackDamage {
    pub error: ObjectError,
    pub ranges: Vec<Range<u64>>,
}

/// Returns the bytes of a pack that has at least `size`, unless it is missing, and its damage.
pub(super) async fn read_pack(
    source: &Store,
    shard: ShardId,
    (id, size): (PackId, u64),
) -> (Option<Bytes>, Option<PackDamage>) {
    let key = format_pack_key(shard, id);
    let bytes = source.get_sized(&key, None, size).await.map(|object| object.bytes);
    let mut ranges = find_damaged_ranges(bytes.as_deref().unwrap_or_default());
    let length = bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
    ranges.extend((length < size.max(1)).then_some(length..u64::MAX));
    ranges.retain(|_| bytes.is_none() || !is_mutated(Mutation::CopyPacksUnchecked));
    let error = ranges.first().map(|range| match bytes {
        None => ObjectError::Missing(key),
        Some(_) => {
            let cause = format!("its content from byte {} on does not match its hash", range.start);
            ObjectError::Unreadable(key, FormatError::Corrupt(cause))
        }
    });
    (bytes, error.map(|error| PackDamage { error, ranges }))
}

/// The packs of one shard that are in the archive or being copied, and that no base of this owner has listed as unused.
#[derive(Default)]
pub(super) struct ArchivedPacks {
    copies: Mutex<BTreeMap<PackId, Arc<OnceCell<()>>>>,
    /// Those that chunks name, and that could not be read. No base without them has more of their databases.
    pub unreadable_ids: Mutex<BTreeSet<PackId>>,
}

impl ArchivedPacks {
    pub fn replace_all(&self, ids: impl Iterator<Item = PackId>) {
        *self.copies.lock() = ids.map(|id| (id, Arc::new(OnceCell::from(())))).collect();
    }

    pub fn list_ids(&self) -> Vec<PackId> {
        self.copies.lock().keys().copied().collect()
    }

    pub fn remove_ids(&self, ids: &[PackId]) {
        for id in ids {
            self.copies.lock().remove(id);
            self.unreadable_ids.lock().remove(id);
        }
    }
}

impl Archiver {
    /// Copies the packs that each round of chunks has named.
    pub(super) async fn copy_named_packs(&self, shard: &Shard, archive: &ShardArchive) {
        loop {
            archive.pack_signal.notified().await;
            let (packs, end) = {
                let mut state = archive.state.lock();
                (std::mem::take(&mut state.named_packs), state.round_ends.chunks)
            };
            let failed_ids = self.copy_packs(shard.id, archive, packs, false).await;
            let mut state = archive.state.lock();
            // Without a history, a pack leaves the main bucket once a snapshot does without it.
            state.last_request += u64::from(!failed_ids.is_empty());
            archive.packs.unreadable_ids.lock().extend(failed_ids);
            state.round_ends.packs = end;
            state.advance_progress();
            archive.base_signal.notify_one();
        }
    }

    /// Copies those of `packs` that the archive lacks, and returns the missing and the damaged ones. It copies a
    /// damaged one only with `copies_damage`, for the sake of its intact layers.
    pub(super) async fn copy_packs(
        &self,
        shard: ShardId,
        archive: &ShardArchive,
        packs: BTreeMap<PackId, u64>,
        copies_damage: bool,
    ) -> Vec<PackId> {
        let source = &self.context.paced_log_readers.store;
        let copies = stream::iter(packs).map(|(id, size)| async move {
            let copy_pack = async || {
                let _permit = reserve_bytes(&self.pack_buffer, size).await;
                source.pace_download(size).await;
                let (bytes, damage) = read_pack(source, shard, (id, size)).await;
                if let Some(PackDamage { error, .. }) = &damage {
                    tracing::warn!(%shard, %error, "cannot archive a pack");
                }
                let bytes = bytes.filter(|_| damage.is_none() || copies_damage).ok_or(id)?;
                metrics::counter!("flotilla_archive_bytes_total").increment(bytes.len() as u64);
                self.store.put(&format_pack_key(shard, id), bytes).await;
                Ok::<_, PackId>(())
            };
            let copy = archive.packs.copies.lock().entry(id).or_default().clone();
            copy.get_or_try_init(copy_pack).await.err()
        });
        copies.buffer_unordered(MAX_CONCURRENT_PACKS).filter_map(ready).collect().await
    }
}
