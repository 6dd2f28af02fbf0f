//! Writes a version's changed pages as new layers. It reads nothing from the store and cannot fail, so
//! freeing memory depends only on uploads.

use std::sync::Arc;

use flotilla_btree::{BtreePage, read_u32};

use crate::decoded_pages::is_structural_page;
use crate::layer::get_region_layers;
use crate::region::RegionPages;
use crate::{Layer, Layers, PackWriter, Page, PageStore, Version};

/// `PageStore::compression_ratio` is an average over about this many bytes of pages.
const AVERAGING_BYTES: f64 = 64e6;
/// In the header of SQLite's file.
const FREELIST_TRUNK_OFFSET: usize = 32;

impl PageStore {
    /// Returns the expected size of `page_bytes` of changed pages in layers.
    pub fn estimate_layer_bytes(&self, page_bytes: u64) -> u64 {
        (page_bytes as f64 * *self.compression_ratio.lock()) as u64
    }

    /// Keeps in memory those `pages` of the new `layer` that are structural or among `append_pages`, and those whose
    /// older images are there.
    fn update_cached_pages(
        &self,
        version: &Version,
        layer: &Layer,
        pages: Vec<(u32, Option<Page>)>,
        append_pages: &[u32],
    ) {
        layer.page_filter.set_pages(pages.iter().map(|(number, _)| *number));
        for (page_number, image) in pages {
            let Some(image) = image else { continue };
            let (key, position) = ((version.database_id, page_number), layer.get_position());
            if append_pages.contains(&page_number)
                || is_structural_page(version, page_number, &image)
            {
                self.pages.insert_page(key, position, image, true);
            } else {
                self.pages.replace_page(key, position, image);
            }
        }
    }

    /// Returns the structural pages that only other pages identify: the freelist's trunk, and the last children of the
    /// tables' recent interior pages, among which are the leaves that inserts append to.
    fn list_append_pages(self: &Arc<Self>, version: &Version) -> Vec<u32> {
        if version.is_small() {
            return Vec::new();
        }
        let layer = version.layers.first().into_iter();
        let parents = layer.flat_map(|layer| layer.group.interior_pages.list_pages());
        let find_last_child = |parent| {
            BtreePage::parse(parent, &self.read_cached_page(version, parent)?)?.find_last_child()
        };
        let trunk = self
            .read_cached_page(version, 1)
            .and_then(|page| read_u32(&page, FREELIST_TRUNK_OFFSET));
        parents.filter_map(find_last_child).chain(trunk).collect()
    }

    fn record_flush(&self, page_bytes: usize, layer_bytes: u32) {
        let mut ratio = self.compression_ratio.lock();
        *ratio = (*ratio * AVERAGING_BYTES + f64::from(layer_bytes))
            / (AVERAGING_BYTES + page_bytes as f64);
    }
}

impl PackWriter<'_> {
    /// Returns the layers of `version`, which are in the store after `finish`. `layers` are the current
    /// ones, which `version` may predate, and `layers_transaction_id` is the last transaction in them.
    pub async fn flush_version(
        &mut self,
        version: &Version,
        layers: &Layers,
        layers_transaction_id: u64,
    ) -> Layers {
        let mut new_layers = Vec::with_capacity(layers.len() + 1);
        let append_pages = self.get_page_store().list_append_pages(version);
        for region in 0..version.get_region_count() {
            let mut pages = RegionPages::new(version, region);
            pages.add_changed_pages(self.get_page_store(), layers_transaction_id);
            let kept_layers =
                if pages.is_complete() { &[] } else { get_region_layers(layers, region) };
            if pages.get_page_count() > 0 {
                // The layer, and its copy in the pack.
                let page_bytes = pages.get_size();
                let permit = self.reserve_memory(2 * page_bytes).await;
                let images = pages.list_pages();
                let builder = pages.encode().await;
                // A miss of the index would precede that of a page.
                let index = (!version.is_small()).then(|| Arc::new(builder.copy_index()));
                let layer = self
                    .add_database_layer(Some(version.database_id), region, builder, Some(permit))
                    .await;
                self.get_page_store().record_flush(page_bytes, layer.reference.length);
                self.get_page_store().update_cached_pages(version, &layer, images, &append_pages);
                index.inspect(|index| self.get_page_store().cache_index(&layer, index));
                new_layers.push(layer);
            }
            new_layers.extend_from_slice(kept_layers);
        }
        new_layers.into()
    }
}
