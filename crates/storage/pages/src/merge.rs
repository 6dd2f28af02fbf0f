//! Merges the newest layers of one region, which saves reads and space and needs bounded memory.

use std::sync::Arc;

use flotilla_store::TrafficClass;

use crate::layer::get_region_layers;
use crate::region::RegionPages;
use crate::{Layer, Layers, PackWriter, PageError, Version};

/// A region with more layers, or whose layers hold this many times its pages, is merged at any cost.
const MAX_REGION_LAYER_COUNT: usize = 16;
const MAX_SPACE_FACTOR: u64 = 2;
/// A region counts as larger by its own size, up to this. Each flush rewrites much of a small database.
const MAX_EXTRA_PAGE_COUNT: u64 = 128;

/// Consecutive layers of one region, newest first, which one layer can replace.
pub struct Merge {
    pub layers: Vec<Arc<Layer>>,
    /// An estimate of the size of the result.
    pub output_bytes: u64,
    /// Whether the region exceeds a limit.
    pub is_required: bool,
}

/// The result of a `Merge`.
pub struct Replacement {
    old_layers: Vec<Arc<Layer>>,
    /// `None` if a truncation has removed all of their pages.
    new_layer: Option<Arc<Layer>>,
    /// Why it replaces only the newer of the planned layers.
    pub read_error: Option<PageError>,
}

impl Merge {
    /// Returns the merge that `region` of `version` would gain from, if any.
    pub fn plan(version: &Version, region: u32) -> Option<Self> {
        let layers = get_region_layers(&version.layers, region);
        // The layers of a corrupt manifest may be unsorted. A merge would drop the pages of other regions.
        if layers.iter().any(|layer| layer.reference.region != region) {
            return None;
        }
        let sizes: Vec<_> = layers.iter().map(|layer| layer.reference.page_count.into()).collect();
        let region_page_count = version.get_region_pages(region).count() as u64;
        let (count, is_required) = count_merged_layers(&sizes, region_page_count);
        let input_bytes: u64 = layers[..count].iter().map(|l| u64::from(l.reference.length)).sum();
        let page_count = sizes[..count].iter().sum::<u64>().max(region_page_count);
        let output_bytes = input_bytes * region_page_count / page_count;
        (count > 1 || is_required).then(|| Self {
            layers: layers[..count].to_vec(),
            output_bytes,
            is_required,
        })
    }

    /// Moves `layer` to another pack.
    pub fn relocate_layer(layer: &Arc<Layer>) -> Self {
        Self {
            layers: vec![layer.clone()],
            output_bytes: layer.reference.length.into(),
            is_required: true,
        }
    }

    /// `version` is the stored state that has these layers. The result is in the store once `writer` has
    /// finished. It leaves out an unreadable layer and the older ones, so that damage does not let the
    /// number of layers grow without bound.
    pub async fn write(
        mut self,
        version: &Version,
        writer: &mut PackWriter<'_>,
    ) -> Result<Replacement, PageError> {
        let region = self.layers[0].reference.region;
        let (mut pages, mut read_error) = (RegionPages::new(version, region), None);
        while let Err(error) =
            pages.add_layers(writer.get_page_store(), &self.layers, TrafficClass::Deferrable).await
        {
            self.layers.truncate(pages.get_layer_count());
            if self.layers.len() < 2 {
                return Err(error);
            }
            (pages, read_error) = (RegionPages::new(version, region), Some(error));
        }
        let mut new_layer = None;
        if pages.get_page_count() > 0 {
            let layer = new_layer.insert(writer.add_layer(region, pages.encode().await).await);
            metrics::counter!("flotilla_merged_bytes_total")
                .increment(layer.reference.length.into());
        }
        Ok(Replacement { old_layers: self.layers, new_layer, read_error })
    }
}

impl Replacement {
    /// Changes no page of `layers`. It does nothing if a flush has made the old layers obsolete.
    pub fn apply(&self, layers: &mut Layers) {
        let is_old_run = |run: &[Arc<Layer>]| {
            run.iter().zip(&self.old_layers).all(|(layer, old_layer)| Arc::ptr_eq(layer, old_layer))
        };
        if let Some(start) = layers.windows(self.old_layers.len()).position(is_old_run) {
            let later_layers = &layers[start + self.old_layers.len()..];
            *layers = [&layers[..start], self.new_layer.as_slice(), later_layers].concat().into();
        }
    }
}

/// Returns how many of a region's layers, given by their page counts from the newest on, to merge, and
/// whether that is required. Otherwise the oldest of them is at most as large as the others together.
fn count_merged_layers(sizes: &[u64], region_page_count: u64) -> (usize, bool) {
    let mut newer_count: u64 = sizes.iter().sum();
    if newer_count
        > MAX_SPACE_FACTOR * (region_page_count + region_page_count.min(MAX_EXTRA_PAGE_COUNT))
    {
        return (sizes.len(), true);
    }
    let last_index = sizes.iter().rposition(|size| {
        newer_count -= size;
        *size <= newer_count
    });
    last_index.map_or((0, false), |index| (index + 1, sizes.len() > MAX_REGION_LAYER_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn required_merges_alone_bound_the_layers_of_an_appended_region() {
        let (mut sizes, mut copied_count) = (Vec::new(), 0);
        for page_count in (16..=2048).step_by(16) {
            sizes.insert(0, 16);
            if let (count, true) = count_merged_layers(&sizes, page_count) {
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
        assert_eq!(count_merged_layers(&[2, 4, 8, 2048], 2048), (0, false));
        assert_eq!(count_merged_layers(&[2, 9, 8, 2048], 2048), (3, false));
        assert_eq!(count_merged_layers(&[2, 9, 8, 2048], 500), (4, true));
    }
}
