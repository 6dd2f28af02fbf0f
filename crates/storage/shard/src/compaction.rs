//! Merges a shard's stored layers, apart from its snapshots, which therefore never wait for a download.
//! The next snapshot puts the results in the manifest. `journal/compaction.md` has the reasons.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_format::{DatabaseId, PackId};
use flotilla_pages::{Merge, PackWriter, PageError, Replacement, Version};
use flotilla_runtime::Pool;
use flotilla_store::TrafficClass;

use crate::Shard;

/// Merges that are not required write one part in this many of the bytes that snapshots have written.
const ALLOWANCE_DIVISOR: u64 = 5;
/// They wait for this allowance, so that their pack is worth a store request.
const MIN_ALLOWANCE_BYTES: u64 = 512 << 10;
/// A pack of which less than one part in this many is live is rewritten.
const SPARSE_PACK_FACTOR: u32 = 3;
pub(crate) const MAX_CONCURRENT_COMPACTIONS: usize = 2;

pub(crate) type Replacements = BTreeMap<DatabaseId, Vec<Replacement>>;

#[derive(Default)]
pub(crate) struct Compaction {
    allowance_bytes: u64,
    is_running: bool,
    /// Whether the running compaction has timed out, or has listed its layers before the last snapshot.
    needs_repetition: bool,
    /// Stored, but in no manifest yet.
    pub replacements: Replacements,
}

impl Shard {
    /// Call it after a snapshot that has written `flushed_bytes`, and after a claim.
    pub(crate) fn start_compaction(self: &Arc<Self>, flushed_bytes: u64) {
        let mut compaction = self.compaction.lock();
        compaction.allowance_bytes += flushed_bytes / ALLOWANCE_DIVISOR;
        compaction.needs_repetition = true;
        if compaction.replacements.is_empty()
            && !std::mem::replace(&mut compaction.is_running, true)
        {
            let shard = self.clone();
            self.context.runtime.spawn(Pool::Background, async move {
                shard.stopped.run_until_cancelled(shard.compact_layers()).await;
            });
        }
    }

    async fn compact_layers(self: &Arc<Self>) {
        // Writes that wait for checkpoints go first, but not for so long that layers pile up.
        let runtime = &self.context.runtime;
        let wait_for_checkpoints = async {
            while self.context.store.is_backlog_awaited() {
                runtime.sleep(self.context.config.snapshot_period / 16).await;
            }
        };
        runtime.run_with_timeout(self.context.config.snapshot_period, wait_for_checkpoints).await;
        let permit = self.context.compaction_permits.acquire().await;
        let list_versions = |shard: &Self| -> Vec<_> {
            let state = shard.state.lock();
            state.contents.databases.values().map(|database| database.stored.clone()).collect()
        };
        self.compaction.lock().needs_repetition = false;
        let versions = self.run_in_foreground(list_versions).await;
        let merges = plan_merges(&versions, &mut self.compaction.lock().allowance_bytes);
        let store = self.context.store.with_class(TrafficClass::Deferrable);
        let mut writer = PackWriter::new(&self.packs, self.epoch, &store);
        let mut replacements = Replacements::new();
        for (version, merge) in merges {
            let result = merge.write(version, &mut writer).await;
            if let Err(error) | Ok(Replacement { read_error: Some(error), .. }) = &result {
                tracing::error!(shard = %self.id, %error, "cannot merge a layer");
                self.compaction.lock().needs_repetition |= matches!(error, PageError::Timeout(_));
            }
            if let Ok(replacement) = result {
                replacements.entry(version.database_id).or_default().push(replacement);
            }
        }
        writer.finish().await;
        drop(permit);
        let mut compaction = self.compaction.lock();
        (compaction.replacements, compaction.is_running) = (replacements, false);
        // Without replacements, an idle shard has no further snapshot that would start the next compaction.
        if compaction.needs_repetition {
            drop(compaction);
            self.start_compaction(0);
        }
    }
}

/// Returns the required merges, and those that remove the most layers per byte within `allowance_bytes`.
fn plan_merges<'a>(
    versions: &'a [Version],
    allowance_bytes: &mut u64,
) -> Vec<(&'a Version, Merge)> {
    let plan_regions = |version: &'a Version| {
        (0..version.get_region_count())
            .filter_map(move |region| Some((version, Merge::plan(version, region)?)))
    };
    let mut merges: Vec<_> = versions.iter().flat_map(plan_regions).collect();
    merges.sort_by_key(|(_, merge)| {
        (Reverse(merge.is_required), merge.output_bytes / (merge.layers.len() as u64 - 1).max(1))
    });
    // An allowance that no merge needs would pay for a burst later.
    let needed_bytes: u64 = merges.iter().map(|(_, merge)| merge.output_bytes).sum();
    *allowance_bytes = needed_bytes.max(MIN_ALLOWANCE_BYTES).min(*allowance_bytes);
    let has_allowance = *allowance_bytes >= MIN_ALLOWANCE_BYTES;
    merges.retain(|(_, merge)| {
        let is_selected =
            merge.is_required || has_allowance && merge.output_bytes <= *allowance_bytes;
        if is_selected {
            *allowance_bytes = allowance_bytes.saturating_sub(merge.output_bytes);
        }
        is_selected
    });

    let merged_layers: BTreeSet<_> =
        merges.iter().flat_map(|(_, merge)| &merge.layers).map(Arc::as_ptr).collect();
    let kept_layers = || {
        let layers = versions.iter().flat_map(|v| v.layers.iter().map(move |layer| (v, layer)));
        // A corrupt manifest can name any region.
        layers.filter(|(version, layer)| {
            layer.reference.region < version.get_region_count()
                && !merged_layers.contains(&Arc::as_ptr(layer))
        })
    };
    let mut live_bytes: BTreeMap<PackId, u64> = BTreeMap::new();
    for (_, layer) in kept_layers() {
        *live_bytes.entry(layer.reference.pack).or_default() += u64::from(layer.reference.length);
    }
    for (version, layer) in kept_layers() {
        if live_bytes[&layer.reference.pack] < u64::from(layer.get_pack_size() / SPARSE_PACK_FACTOR)
        {
            *allowance_bytes = allowance_bytes.saturating_sub(layer.reference.length.into());
            merges.push((version, Merge::relocate_layer(layer)));
        }
    }
    merges
}
