//! Writes a version's changed pages as layers, merging older layers by size tier.
//!
//! Each region is merged by itself, so a small write to a large database rewrites little, and a merge
//! needs bounded memory.

use std::collections::BTreeSet;
use std::sync::Arc;

use flotilla_format::{LayerBuilder, PackId};
use flotilla_store::TrafficClass;

use crate::layer::get_region_layers;
use crate::region::{RegionPage, RegionPages};
use crate::version::PageContent;
use crate::{Layer, Layers, PackWriter, PageError, Version};

const MAX_REGION_LAYER_COUNT: usize = 8;
/// A region is rewritten once its layers hold this many times its pages.
const MAX_SPACE_FACTOR: usize = 2;
/// The number of pages that take about 0.5 ms to compress.
const PAGES_PER_YIELD: usize = 128;

/// The work that brings a database's layers up to `version`.
pub struct LayerUpdate<'a> {
    pub version: &'a Version,
    /// The current layers, which `version` may predate, and the last transaction in them.
    pub layers: &'a Layers,
    pub layers_transaction_id: u64,
    /// If false, no layer is read from the store, so that `write` cannot fail.
    pub allows_merging: bool,
    /// Packs with so few live layers that these are moved, to let the pack be deleted.
    pub sparse_packs: &'a BTreeSet<PackId>,
}

impl LayerUpdate<'_> {
    /// Returns the new layers, which are in the store once `writer` has finished.
    pub async fn write(&self, writer: &mut PackWriter<'_>) -> Result<Layers, PageError> {
        let mut layers = Vec::with_capacity(self.layers.len() + 1);
        for region in 0..self.version.get_region_count() {
            let mut pages = RegionPages::new(self.version, region);
            pages.add_changed_pages(writer.get_page_store(), self.layers_transaction_id);
            let old_layers = get_region_layers(self.layers, region);
            let merged_count = match pages.is_complete() {
                true => old_layers.len(),
                false if !self.allows_merging => 0,
                false => {
                    let sizes = old_layers.iter().map(|layer| layer.reference.page_count as usize);
                    let region_page_count = self.version.get_region_pages(region).count();
                    count_merged_layers(sizes, pages.get_page_count(), region_page_count)
                }
            };
            let (merged_layers, kept_layers) = old_layers.split_at(merged_count);
            layers.extend(self.write_layer(writer, region, pages, merged_layers).await?);
            for layer in kept_layers {
                if self.allows_merging && self.sparse_packs.contains(&layer.reference.pack) {
                    let pages = RegionPages::new(self.version, region);
                    let moved_layer = std::slice::from_ref(layer);
                    layers.extend(self.write_layer(writer, region, pages, moved_layer).await?);
                } else {
                    layers.push(layer.clone());
                }
            }
        }
        Ok(layers.into())
    }

    async fn write_layer(
        &self,
        writer: &mut PackWriter<'_>,
        region: u32,
        mut pages: RegionPages<'_>,
        merged_layers: &[Arc<Layer>],
    ) -> Result<Option<Arc<Layer>>, PageError> {
        let changed_count = pages.get_page_count();
        if changed_count == 0 && merged_layers.is_empty() {
            return Ok(None);
        }
        let page_size = self.version.page_size as usize;
        let old_bytes: usize = merged_layers.iter().map(|l| l.reference.length as usize).sum();
        // The old layers, the new one, and its copy in the pack.
        let permit = writer.reserve_memory(3 * old_bytes + 2 * changed_count * page_size).await;
        pages.add_layers(writer.get_page_store(), merged_layers, TrafficClass::Checkpoint).await?;
        if pages.get_page_count() == 0 {
            return Ok(None);
        }
        let mut builder = LayerBuilder::with_capacity(pages.get_page_count(), pages.get_size());
        let mut copied_bytes = 0;
        for (index, (page_number, page)) in pages.into_pages().enumerate() {
            if (index + 1).is_multiple_of(PAGES_PER_YIELD) {
                tokio::task::yield_now().await;
            }
            match page {
                RegionPage::Encoded(entry, bytes) => {
                    copied_bytes += bytes.len() as u64;
                    builder.add_encoded_page(page_number, entry.hash, &bytes);
                }
                RegionPage::Decoded(PageContent::Image(page)) => {
                    builder.add_page(page_number, &page)
                }
                RegionPage::Decoded(PageContent::Diff(diff)) => builder.add_diff(&diff),
            }
        }
        if copied_bytes > 0 {
            metrics::counter!("flotilla_merged_bytes_total").increment(copied_bytes);
        }
        Ok(Some(writer.add_reserved_layer(region, builder, Some(permit)).await))
    }
}

/// Returns how many of a region's layers, given by their page counts from the newest on, are merged
/// with `changed_count` new pages. A page is copied only into a layer of at least twice the size.
fn count_merged_layers(
    sizes: impl ExactSizeIterator<Item = usize> + Clone,
    changed_count: usize,
    region_page_count: usize,
) -> usize {
    let layer_count = sizes.len();
    if changed_count + sizes.clone().sum::<usize>() > MAX_SPACE_FACTOR * region_page_count {
        return layer_count;
    }
    let mut gathered_count = changed_count;
    let merged_sizes = sizes.enumerate().take_while(|&(index, size)| {
        let is_over_limit = changed_count > 0 && layer_count - index >= MAX_REGION_LAYER_COUNT;
        let is_smaller = size <= gathered_count;
        gathered_count += size;
        is_over_limit || is_smaller
    });
    merged_sizes.count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_to_a_region_are_copied_a_logarithmic_number_of_times() {
        let (mut sizes, mut copied_count) = (Vec::new(), 0);
        for page_count in (16..=2048).step_by(16) {
            let merged_count = count_merged_layers(sizes.iter().copied(), 16, page_count);
            let merged_size: usize = sizes.drain(..merged_count).sum();
            copied_count += merged_size;
            sizes.insert(0, merged_size + 16);
            assert!(sizes.len() <= MAX_REGION_LAYER_COUNT, "{sizes:?}");
        }
        assert_eq!(copied_count, 2048 * 7 / 2);
    }

    #[test]
    fn a_region_with_too_many_layers_or_pages_is_merged() {
        let sizes = [2, 4, 8, 16, 32, 64, 128, 256];
        assert_eq!(count_merged_layers(sizes[1..].iter().copied(), 1, 2048), 0);
        assert_eq!(count_merged_layers(sizes.into_iter(), 1, 2048), 1);
        assert_eq!(count_merged_layers(sizes[1..].iter().copied(), 1, 254), 7);
    }
}
