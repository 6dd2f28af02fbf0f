//! Chooses the merges of a shard, without I/O or clocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_format::{DatabaseId, DatabaseName, Manifest, PackId, Sequence};
use flotilla_pages::{Merge, Version};

use super::compactor::{Allowances, LayerStatistics, Reason};

/// Once a shard's garbage exceeds one part in the first number of its live bytes, packs are rewritten until it is
/// below one part in the second. The gap amortizes the search of the catalog.
const GARBAGE_DIVISORS: [u64; 2] = [2, 3];
/// More packs with fewer live bytes than `SMALL_PACK_BYTES` are rewritten, since each manifest lists them all.
const MAX_SMALL_PACK_COUNT: usize = 256;
const SMALL_PACK_BYTES: u64 = 256 << 10;
/// A database moves to the catalog after this many snapshot periods, even if no allowance has paid for its merges.
const MAX_UNMERGED_PERIODS: f64 = 8.0;
/// A standby caches the databases with a later commit, and would download their merged layers.
const IDLE_PERIODS: f64 = 1.5;

/// A loaded database as the stored snapshot has it.
pub(super) struct StoredDatabase {
    pub name: DatabaseName,
    pub version: Version,
    /// See `Database::last_sequence`.
    pub last_sequence: Sequence,
    /// The snapshot periods since its last commit.
    pub idle_periods: f64,
}

impl StoredDatabase {
    pub fn is_ready_for_catalog(&self) -> bool {
        let has_merge = |region| Merge::plan_optional(&self.version, region).is_some();
        self.idle_periods >= MAX_UNMERGED_PERIODS
            || self.idle_periods >= IDLE_PERIODS
                && !(0..self.version.get_region_count()).any(has_merge)
    }
}

pub(super) struct PlannedMerge {
    pub name: DatabaseName,
    pub database_id: DatabaseId,
    pub merge: Merge,
    /// `None` if the merge is required.
    pub reason: Option<Reason>,
}

#[derive(Default)]
pub(super) struct Plan {
    /// In the order of their execution.
    pub merges: Vec<PlannedMerge>,
    pub statistics: LayerStatistics,
    /// The packs to empty.
    pub sparse_packs: BTreeSet<PackId>,
}

impl Plan {
    /// Skips the regions in `failed_regions`. It chooses other packs only once `sparse_packs` are empty, and then
    /// also `purged_packs`.
    pub fn new(
        manifest: &Manifest,
        sparse_packs: &BTreeSet<PackId>,
        purged_packs: BTreeSet<PackId>,
        databases: &[StoredDatabase],
        allowances: Allowances,
        failed_regions: &BTreeSet<(DatabaseId, u32)>,
    ) -> Self {
        let mut plan = Self::default();
        for database in databases {
            for region in 0..database.version.get_region_count() {
                if let Some((merge, reason)) = plan_region(database, region, allowances) {
                    plan.add_merge(database, merge, reason, failed_regions);
                }
            }
            plan.statistics.layer_count += database.version.layers.len() as u64;
            plan.statistics.region_count += u64::from(database.version.get_region_count());
        }
        plan.statistics.database_count = databases.len() as u64;
        plan.merges.sort_by_key(|planned| {
            planned.merge.output_bytes / (planned.merge.layers.len() as u64 - 1).max(1)
        });
        plan.choose_packs(manifest, sparse_packs, purged_packs);
        plan.add_relocations(databases, failed_regions);
        plan
    }

    fn add_merge(
        &mut self,
        StoredDatabase { name, version, .. }: &StoredDatabase,
        merge: Merge,
        reason: Option<Reason>,
        failed_regions: &BTreeSet<(DatabaseId, u32)>,
    ) {
        let database_id = version.database_id;
        if !failed_regions.contains(&(database_id, merge.get_region())) {
            *match reason {
                Some(_) => &mut self.statistics.optional_bytes,
                None => &mut self.statistics.required_bytes,
            } += merge.output_bytes;
            self.merges.push(PlannedMerge { name: name.clone(), database_id, merge, reason });
        }
    }

    /// Chooses the packs that the planned merges leave sparsest.
    fn choose_packs(
        &mut self,
        manifest: &Manifest,
        previous_packs: &BTreeSet<PackId>,
        mut purged_packs: BTreeSet<PackId>,
    ) {
        let mut packs = measure_packs(manifest);
        self.statistics.live_bytes = packs.values().map(|usage| usage.live_bytes).sum();
        for layer in self.merges.iter().flat_map(|planned| &planned.merge.layers) {
            packs.entry(layer.reference.pack).and_modify(|usage| {
                usage.live_bytes = usage.live_bytes.saturating_sub(layer.reference.length.into());
            });
        }
        packs.retain(|_, usage| usage.live_bytes > 0);
        purged_packs.retain(|id| packs.contains_key(id));
        self.sparse_packs = match previous_packs.iter().any(|id| packs.contains_key(id)) {
            true => previous_packs.clone(),
            false => &choose_sparse_packs(packs, self.statistics.live_bytes) | &purged_packs,
        };
    }

    fn add_relocations(
        &mut self,
        databases: &[StoredDatabase],
        failed_regions: &BTreeSet<(DatabaseId, u32)>,
    ) {
        let merged_layers = self.merges.iter().flat_map(|planned| &planned.merge.layers);
        let merged_layers: BTreeSet<_> = merged_layers.map(Arc::as_ptr).collect();
        for database in databases {
            for layer in database.version.layers.iter() {
                // A corrupt manifest can name any region.
                if self.sparse_packs.contains(&layer.reference.pack)
                    && layer.reference.region < database.version.get_region_count()
                    && !merged_layers.contains(&Arc::as_ptr(layer))
                {
                    let merge = Merge::relocate_layer(&database.version, layer);
                    self.add_merge(database, merge, None, failed_regions);
                }
            }
        }
    }
}

fn plan_region(
    StoredDatabase { version, idle_periods, .. }: &StoredDatabase,
    region: u32,
    allowances: Allowances,
) -> Option<(Merge, Option<Reason>)> {
    let plan_optional = |reason| {
        let merge = Merge::plan_optional(version, region)?;
        allowances.can_afford(reason, merge.output_bytes).then_some((merge, Some(reason)))
    };
    (Merge::plan_required(version, region).map(|merge| (merge, None)))
        .or_else(|| version.is_small().then(|| plan_optional(Reason::Misses))?)
        .or_else(|| (*idle_periods >= IDLE_PERIODS).then(|| plan_optional(Reason::Idle))?)
}

/// Returns the packs with layers or catalog blocks of `manifest`.
pub(super) fn measure_packs(manifest: &Manifest) -> BTreeMap<PackId, PackUsage> {
    let layers = manifest.databases.iter().flat_map(|entry| &entry.layers);
    let extents = (layers.map(|layer| (layer.pack, layer.length.into())))
        .chain(manifest.catalog.blocks.iter().map(|block| (block.pack, block.length.into())))
        .chain(manifest.catalog.live_bytes.iter().map(|(id, bytes)| (*id, *bytes)));
    let mut packs = BTreeMap::<PackId, PackUsage>::new();
    for (id, bytes) in extents {
        // A corrupt manifest can have any number.
        let bytes = u64::min(bytes, u32::MAX.into());
        packs.entry(id).or_default().live_bytes += bytes;
    }
    for &(id, size) in &manifest.pack_sizes {
        packs.entry(id).and_modify(|usage| usage.size = size.into());
    }
    packs
}

#[derive(Clone, Copy, Default)]
pub(super) struct PackUsage {
    size: u64,
    pub live_bytes: u64,
}

impl PackUsage {
    pub fn get_garbage_bytes(&self) -> u64 {
        self.size.saturating_sub(self.live_bytes)
    }
}

/// Returns the packs whose rewrite frees the most per byte, until the garbage of the others is within its limit,
/// and the small ones if they are too many.
fn choose_sparse_packs(packs: BTreeMap<PackId, PackUsage>, live_bytes: u64) -> BTreeSet<PackId> {
    let mut garbage_bytes: u64 = packs.values().map(PackUsage::get_garbage_bytes).sum();
    let [max_bytes, target_bytes] = GARBAGE_DIVISORS.map(|divisor| live_bytes / divisor);
    let target_bytes = if garbage_bytes > max_bytes { target_bytes } else { max_bytes };
    let is_small =
        |(id, usage): (&PackId, &PackUsage)| (usage.live_bytes < SMALL_PACK_BYTES).then_some(*id);
    let small_packs = Some(Vec::from_iter(packs.iter().filter_map(is_small)));
    let small_packs =
        small_packs.filter(|ids| ids.len() > MAX_SMALL_PACK_COUNT).unwrap_or_default();
    let mut packs = Vec::from_iter(packs);
    packs.sort_by_key(|(_, usage)| {
        (u128::from(usage.live_bytes) << 16) / u128::from(usage.size.max(1))
    });
    let sparse_packs = packs.into_iter().take_while(|(_, usage)| {
        let is_needed = garbage_bytes > target_bytes;
        garbage_bytes -= usage.get_garbage_bytes();
        is_needed
    });
    sparse_packs.map(|(id, _)| id).chain(small_packs).collect()
}

#[cfg(test)]
mod tests {
    use flotilla_format::Epoch;

    use super::*;

    #[test]
    fn the_sparsest_packs_are_rewritten_until_the_garbage_is_within_its_limit() {
        let choose_ids = |live_sizes: &[u64]| -> Vec<u64> {
            let create_pack = |(id, &live_bytes)| {
                (PackId { epoch: Epoch(1), id }, PackUsage { size: 100, live_bytes })
            };
            let packs = (0..).zip(live_sizes).map(create_pack).collect();
            choose_sparse_packs(packs, live_sizes.iter().sum()).iter().map(|pack| pack.id).collect()
        };
        assert_eq!(choose_ids(&[100, 1, 100]), [0; 0]);
        assert_eq!(choose_ids(&[60, 10, 100, 40]), [1, 3]);
        assert_eq!(choose_ids(&[100; MAX_SMALL_PACK_COUNT + 1]).len(), MAX_SMALL_PACK_COUNT + 1);
        assert_eq!(choose_ids(&[10, 10]), [0, 1]);
    }
}
