//! Merges the newest layers of one region, which saves reads and space and needs bounded memory.

use std::sync::Arc;

use flotilla_format::{DatabaseEntry, LayerBuilder, LayerIndex, LayerPage, LayerRef};

use crate::layer::{get_region_layers, list_page_layers};
use crate::region::RegionPages;
use crate::{Layer, Layers, PackWriter, PageError, PageStore, Version};

/// A region with more layers, or whose layers hold this many times its pages, is merged at any cost.
const MAX_REGION_LAYER_COUNT: usize = 16;
const MAX_SPACE_FACTOR: u64 = 2;
/// A region counts as larger by its own size, up to this. Each flush rewrites much of a small database.
const MAX_EXTRA_PAGE_COUNT: u64 = 128;
/// An optional merge leaves this many layers, so a read takes three requests even after the next flush.
const COMPACT_LAYER_COUNT: usize = 2;
/// It includes the oldest layer if that has at most this many times the pages of the others.
const MAX_BASE_FACTOR: u64 = 3;

/// Consecutive layers of one region, newest first, which one layer can replace.
pub struct Merge {
    /// The stored state that has these layers.
    version: Version,
    pub layers: Vec<Arc<Layer>>,
    /// An estimate of the size of the result.
    pub output_bytes: u64,
}

/// The pages of a `Merge`, which are in no pack yet.
pub struct MergedLayer {
    has_small_database: bool,
    transaction_id: u64,
    old_layers: Vec<Arc<Layer>>,
    builder: Option<LayerBuilder>,
    /// Why it replaces only the newer of the planned layers.
    pub read_error: Option<PageError>,
}

/// The result of a `Merge`.
pub struct Replacement {
    /// That of the merged version. An earlier one may need pages that a truncation has removed since.
    transaction_id: u64,
    old_layers: Vec<LayerRef>,
    /// `None` if a truncation has removed all of their pages.
    new_layer: Option<Arc<Layer>>,
}

impl Merge {
    /// Returns the merge that brings `region` of `version` within its limits, if it exceeds one.
    pub fn plan_required(version: &Version, region: u32) -> Option<Self> {
        Self::plan_with(version, region, count_required_layers)
    }

    /// Returns the merge after which a first read of `region` takes few requests, unless it already does.
    pub fn plan_optional(version: &Version, region: u32) -> Option<Self> {
        Self::plan_with(version, region, |sizes, _| count_optional_layers(sizes))
    }

    /// `count_layers` gets the page counts of the layers, from the newest on, and that of the region.
    fn plan_with(
        version: &Version,
        region: u32,
        count_layers: impl Fn(&[u64], u64) -> usize,
    ) -> Option<Self> {
        let layers = get_region_layers(&version.layers, region);
        // The layers of a corrupt manifest may be unsorted. A merge would drop the pages of other regions.
        if layers.iter().any(|layer| layer.reference.region != region) {
            return None;
        }
        let sizes: Vec<_> = layers.iter().map(|layer| layer.reference.page_count.into()).collect();
        let region_page_count = version.get_region_pages(region).count() as u64;
        let count = Some(count_layers(&sizes, region_page_count)).filter(|count| *count > 0)?;
        let mut merge =
            Self { version: version.clone(), layers: layers[..count].to_vec(), output_bytes: 0 };
        let page_count = sizes[..count].iter().sum::<u64>().max(region_page_count);
        merge.output_bytes = merge.get_input_bytes() * region_page_count / page_count;
        Some(merge)
    }

    /// Moves `layer` of `version` to another pack.
    pub fn relocate_layer(version: &Version, layer: &Arc<Layer>) -> Self {
        let output_bytes = layer.reference.length.into();
        Self { version: version.clone(), layers: vec![layer.clone()], output_bytes }
    }

    pub fn get_region(&self) -> u32 {
        self.layers[0].reference.region
    }

    pub fn get_input_bytes(&self) -> u64 {
        self.layers.iter().map(|layer| u64::from(layer.reference.length)).sum()
    }

    /// It leaves out an unreadable layer and the older ones, so that damage does not let the number of layers
    /// grow without bound.
    pub async fn read_pages(
        mut self,
        page_store: &Arc<PageStore>,
    ) -> Result<MergedLayer, PageError> {
        let region = self.get_region();
        let mut pages = RegionPages::new(&self.version, region);
        let read_error = pages.add_merged_layers(page_store, &self.layers).await.err();
        if let Some(error) = &read_error {
            self.layers.truncate(pages.get_layer_count());
            if self.layers.len() < 2 {
                return Err(error.clone());
            }
        }
        let builder = if pages.get_page_count() > 0 { Some(pages.encode().await) } else { None };
        let transaction_id = self.version.transaction_id;
        let has_small_database = self.version.is_small();
        Ok(MergedLayer {
            has_small_database,
            transaction_id,
            old_layers: self.layers,
            builder,
            read_error,
        })
    }
}

impl MergedLayer {
    /// The result is in the store once `writer` has finished.
    pub async fn write_layer(self, writer: &mut PackWriter<'_>) -> Replacement {
        let database_id = self.old_layers[0].group.database_id;
        let old_layers: Vec<_> = self.old_layers.iter().map(|layer| layer.reference).collect();
        let mut new_layer = None;
        if let Some(builder) = self.builder {
            let index = (!self.has_small_database).then(|| Arc::new(builder.copy_index()));
            let layer = new_layer.insert(
                writer.add_database_layer(database_id, old_layers[0].region, builder, None).await,
            );
            index.inspect(|index| {
                writer.get_page_store().record_merge(&self.old_layers, layer, index)
            });
            metrics::counter!("flotilla_merged_bytes_total")
                .increment(layer.reference.length.into());
        }
        Replacement { transaction_id: self.transaction_id, old_layers, new_layer }
    }
}

impl PageStore {
    /// Keeps the `index` of the merged `layer` in memory, and the structural pages of `old_layers` valid.
    fn record_merge(&self, old_layers: &[Arc<Layer>], layer: &Layer, index: &Arc<LayerIndex>) {
        self.cache_index(layer, index);
        let Some(database_id) = layer.group.database_id else { return };
        for &LayerPage { page_number, .. } in &index.0 {
            // An image as of an older layer may be outdated.
            if let Some(source) =
                list_page_layers(old_layers, layer.reference.region, page_number).next()
            {
                self.pages.record_merge(
                    (database_id, page_number),
                    source.get_position(),
                    layer.get_position(),
                );
            }
        }
    }
}

impl Replacement {
    /// Changes no page of `layers`. It does nothing if a flush has made the old layers obsolete.
    pub fn apply_to_layers(&self, layers: &mut Layers) {
        let references: Vec<_> = layers.iter().map(|layer| layer.reference).collect();
        if let Some(start) = self.find_old_layers(&references) {
            let later_layers = &layers[start + self.old_layers.len()..];
            *layers = [&layers[..start], self.new_layer.as_slice(), later_layers].concat().into();
        }
    }

    /// The same for a database in a manifest.
    pub fn apply_to_entry(&self, entry: &mut DatabaseEntry) {
        if entry.transaction_id >= self.transaction_id
            && let Some(start) = self.find_old_layers(&entry.layers)
        {
            let new_reference = self.new_layer.as_ref().map(|layer| layer.reference);
            entry.layers.splice(start..start + self.old_layers.len(), new_reference);
        }
    }

    fn find_old_layers(&self, references: &[LayerRef]) -> Option<usize> {
        references.windows(self.old_layers.len()).position(|run| *run == self.old_layers)
    }
}

/// Returns how many layers a region that exceeds a limit merges, or 0. For the limit on their number, the oldest
/// of them is at most as large as the others together.
fn count_required_layers(sizes: &[u64], region_page_count: u64) -> usize {
    let mut newer_count: u64 = sizes.iter().sum();
    if newer_count
        > MAX_SPACE_FACTOR * (region_page_count + region_page_count.min(MAX_EXTRA_PAGE_COUNT))
    {
        return sizes.len();
    }
    let last_index = sizes.iter().rposition(|size| {
        newer_count -= size;
        *size <= newer_count
    });
    let count = last_index.map_or(0, |index| index + 1);
    if count > 1 && sizes.len() > MAX_REGION_LAYER_COUNT { count } else { 0 }
}

fn count_optional_layers(sizes: &[u64]) -> usize {
    match sizes.split_last().filter(|_| sizes.len() > COMPACT_LAYER_COUNT) {
        Some((base, newer)) if *base > MAX_BASE_FACTOR * newer.iter().sum::<u64>() => newer.len(),
        Some(_) => sizes.len(),
        None => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn required_merges_alone_bound_the_layers_of_an_appended_region() {
        let (mut sizes, mut copied_count) = (Vec::new(), 0);
        for page_count in (16..=2048).step_by(16) {
            sizes.insert(0, 16);
            if let count @ 1.. = count_required_layers(&sizes, page_count) {
                let merged_size = sizes.drain(..count).sum();
                copied_count += merged_size;
                sizes.insert(0, merged_size);
            }
            assert!(sizes.len() <= MAX_REGION_LAYER_COUNT, "{sizes:?}");
        }
        assert!(copied_count <= 2048 * 4, "{copied_count}");
    }

    #[test]
    fn a_large_old_layer_is_rewritten_only_for_space() {
        assert_eq!(count_required_layers(&[2, 9, 8, 2048], 2048), 0);
        assert_eq!(count_required_layers(&[2, 9, 8, 2048], 500), 4);
        assert_eq!(count_optional_layers(&[2, 9, 8, 2048]), 3);
    }

    #[test]
    fn an_optional_merge_leaves_two_layers_or_one() {
        assert_eq!([&[20, 25][..], &[2, 2, 25], &[5, 6, 25]].map(count_optional_layers), [0, 2, 3]);
    }
}
