//! Chooses the merges of a shard, without I/O or clocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_format::{DatabaseId, DatabaseName, PackId};
use flotilla_pages::{Merge, Version};

use super::compactor::{Allowances, LayerStatistics, Reason};

/// Packs are rewritten while a shard's garbage exceeds one part in this many of its live bytes.
const GARBAGE_DIVISOR: u64 = 2;

/// A database as the stored snapshot has it.
pub(super) struct StoredDatabase {
    pub name: DatabaseName,
    pub version: Version,
    pub is_idle: bool,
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
    /// The size of all layers.
    pub live_bytes: u64,
}

impl Plan {
    /// Skips the regions in `failed_regions`.
    pub fn new(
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
        plan.merges.sort_by_key(|planned| {
            planned.merge.output_bytes / (planned.merge.layers.len() as u64 - 1).max(1)
        });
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

    /// Empties the packs that the planned merges leave sparsest.
    fn add_relocations(
        &mut self,
        databases: &[StoredDatabase],
        failed_regions: &BTreeSet<(DatabaseId, u32)>,
    ) {
        let merged_layers: BTreeSet<_> =
            self.merges.iter().flat_map(|planned| &planned.merge.layers).map(Arc::as_ptr).collect();
        let mut packs = BTreeMap::<PackId, PackUsage>::new();
        let mut kept_layers = Vec::new();
        for database in databases {
            // A corrupt manifest can name any region.
            let region_count = database.version.get_region_count();
            for layer in database.version.layers.iter() {
                self.live_bytes += u64::from(layer.reference.length);
                if layer.reference.region < region_count
                    && !merged_layers.contains(&Arc::as_ptr(layer))
                {
                    let usage = packs.entry(layer.reference.pack).or_default();
                    usage.size = layer.get_pack_size().into();
                    usage.live_bytes += u64::from(layer.reference.length);
                    kept_layers.push((database, layer));
                }
            }
        }
        let sparse_packs = choose_sparse_packs(packs, self.live_bytes);
        for (database, layer) in kept_layers {
            if sparse_packs.contains(&layer.reference.pack) {
                let merge = Merge::relocate_layer(&database.version, layer);
                self.add_merge(database, merge, None, failed_regions);
            }
        }
    }
}

fn plan_region(
    StoredDatabase { version, is_idle, .. }: &StoredDatabase,
    region: u32,
    allowances: Allowances,
) -> Option<(Merge, Option<Reason>)> {
    let plan_optional = |reason| {
        let merge = Merge::plan_optional(version, region)?;
        allowances.can_afford(reason, merge.output_bytes).then_some((merge, Some(reason)))
    };
    (Merge::plan_required(version, region).map(|merge| (merge, None)))
        .or_else(|| version.is_small().then(|| plan_optional(Reason::Misses))?)
        .or_else(|| is_idle.then(|| plan_optional(Reason::Idle))?)
}

#[derive(Clone, Copy, Default)]
struct PackUsage {
    size: u64,
    live_bytes: u64,
}

impl PackUsage {
    fn get_garbage_bytes(&self) -> u64 {
        self.size.saturating_sub(self.live_bytes)
    }
}

/// Returns the packs whose rewrite frees the most per byte, until the garbage of the others is within its limit.
fn choose_sparse_packs(packs: BTreeMap<PackId, PackUsage>, live_bytes: u64) -> BTreeSet<PackId> {
    let mut garbage_bytes: u64 = packs.values().map(PackUsage::get_garbage_bytes).sum();
    let mut packs = Vec::from_iter(packs);
    packs.sort_by_key(|(_, usage)| {
        (u128::from(usage.live_bytes) << 16) / u128::from(usage.size.max(1))
    });
    let sparse_packs = packs.into_iter().take_while(|(_, usage)| {
        let is_needed = garbage_bytes > live_bytes / GARBAGE_DIVISOR;
        garbage_bytes -= usage.get_garbage_bytes();
        is_needed
    });
    sparse_packs.map(|(id, _)| id).collect()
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
        assert_eq!(choose_ids(&[60, 10, 100, 40]), [1]);
        assert_eq!(choose_ids(&[10, 10]), [0, 1]);
    }
}
