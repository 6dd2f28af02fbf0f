//! Writes a version's changed pages as layers, merging older layers by size tier.
//!
//! Each region is merged by itself, so a small write to a large database rewrites little, and a merge
//! needs bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{FormatError, LayerBuilder, LayerPage, PackId};
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use crate::layer::get_region_layers;
use crate::{Layer, Layers, PackWriter, PageError, PageStore, Version};

/// A layer is merged into the new one if it has at most this many times the pages gathered so far.
const TIER_FACTOR: usize = 2;
const MAX_REGION_LAYER_COUNT: usize = 6;
const MAX_CONCURRENT_BASE_READS: usize = 8;

type EncodedPages = BTreeMap<u32, (LayerPage, Bytes)>;

/// The work that brings a database's layers up to `version`.
pub struct LayerUpdate<'a> {
    pub version: &'a Version,
    /// The current layers, which `version` may predate, and the last transaction in them.
    pub layers: &'a Layers,
    pub layers_transaction_id: u64,
    /// False when a request waits for the snapshot: then no old layer is read.
    pub allows_merging: bool,
    /// Packs with so few live layers that these are moved, to let the pack be deleted.
    pub sparse_packs: &'a BTreeSet<PackId>,
}

impl LayerUpdate<'_> {
    /// Returns the new layers, which are in the store once `writer` has finished.
    pub async fn write(&self, writer: &mut PackWriter<'_>) -> Result<Layers, PageError> {
        let mut layers = Vec::new();
        for region in 0..self.version.get_region_count() {
            let page_numbers = self.version.get_region_pages(region);
            let changed_pages: Vec<u32> = (self.version.changed_pages.range(page_numbers.clone()))
                .filter(|(_, page)| page.transaction_id > self.layers_transaction_id)
                .map(|(page_number, _)| *page_number)
                .collect();
            let old_layers = get_region_layers(self.layers, region);
            let merged_count =
                self.count_merged_layers(old_layers, changed_pages.len(), page_numbers.count());
            let (merged_layers, kept_layers) = old_layers.split_at(merged_count);
            layers.extend(self.write_layer(writer, region, &changed_pages, merged_layers).await?);
            for layer in kept_layers {
                if self.allows_merging && self.sparse_packs.contains(&layer.reference.pack) {
                    let moved_layer = std::slice::from_ref(layer);
                    layers.extend(self.write_layer(writer, region, &[], moved_layer).await?);
                } else {
                    layers.push(layer.clone());
                }
            }
        }
        Ok(layers.into())
    }

    fn count_merged_layers(
        &self,
        layers: &[Arc<Layer>],
        changed_count: usize,
        region_page_count: usize,
    ) -> usize {
        if changed_count == region_page_count {
            return layers.len();
        } else if !self.allows_merging {
            return 0;
        }
        let sizes = || layers.iter().map(|layer| layer.reference.page_count as usize);
        if changed_count + sizes().sum::<usize>() > TIER_FACTOR * region_page_count {
            return layers.len();
        }
        let mut gathered_count = changed_count;
        let merged_sizes = sizes().enumerate().take_while(|&(index, size)| {
            let is_over_limit = changed_count > 0 && layers.len() - index >= MAX_REGION_LAYER_COUNT;
            let is_similar = size <= TIER_FACTOR * gathered_count;
            gathered_count += size;
            is_over_limit || is_similar
        });
        merged_sizes.count()
    }

    async fn write_layer(
        &self,
        writer: &mut PackWriter<'_>,
        region: u32,
        changed_pages: &[u32],
        mut merged_layers: &[Arc<Layer>],
    ) -> Result<Option<Arc<Layer>>, PageError> {
        let (page_store, version) = (writer.get_page_store(), self.version);
        let region_pages = version.get_region_pages(region);
        if changed_pages.len() == region_pages.clone().count() {
            merged_layers = &[];
        }
        let old_pages = page_store.read_newest_pages(merged_layers, version.page_size).await?;
        let mut sources: BTreeMap<_, _> =
            old_pages.range(region_pages).map(|(number, old)| (*number, Some(old))).collect();
        sources.extend(changed_pages.iter().map(|page_number| (*page_number, None)));
        if sources.is_empty() {
            return Ok(None);
        }
        // A replayed page needs its base. The loop below reports any error.
        let mut replayed_pages = changed_pages.to_vec();
        replayed_pages.retain(|&page_number| version.needs_base_page(page_number));
        stream::iter(replayed_pages)
            .for_each_concurrent(MAX_CONCURRENT_BASE_READS, |page_number| async move {
                drop(page_store.read_page(version, page_number).await);
            })
            .await;
        let mut builder = LayerBuilder::default();
        for (page_number, source) in sources {
            match source {
                Some((entry, bytes)) => builder.add_encoded_page(page_number, entry.hash, bytes),
                None => {
                    let page = page_store.read_page(version, page_number).await?;
                    builder.add_page(page_number, &page);
                }
            }
        }
        Ok(Some(writer.add_layer(region, builder).await))
    }
}

impl PageStore {
    /// Returns the newest copy of each page in `layers`, verified but still encoded.
    pub(crate) async fn read_newest_pages(
        self: &Arc<Self>,
        layers: &[Arc<Layer>],
        page_size: u32,
    ) -> Result<EncodedPages, PageError> {
        let reads: Vec<_> = layers.iter().map(|layer| self.read_layer(layer, page_size)).collect();
        let mut newest_pages = BTreeMap::new();
        for pages in try_join_all(reads).await?.into_iter().rev() {
            newest_pages.extend(pages);
        }
        Ok(newest_pages)
    }

    async fn read_layer(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        page_size: u32,
    ) -> Result<EncodedPages, PageError> {
        let reference = &layer.reference;
        let decode = |bytes: &[u8]| {
            let bytes = Bytes::copy_from_slice(bytes);
            let slice = |range: Range<usize>| {
                let report = || FormatError::Corrupt(format!("no layer has bytes {range:?}"));
                bytes.get(range.clone()).map(|slice| bytes.slice_ref(slice)).ok_or_else(report)
            };
            let index = reference.decode_index(&slice(0..reference.index_length as usize)?)?;
            let verify_page = |entry: LayerPage| {
                let encoded = slice(entry.get_range(reference))?;
                entry.decode(&encoded, page_size)?;
                Ok((entry.page_number, (entry, encoded)))
            };
            index.0.into_iter().map(verify_page).collect()
        };
        let range = 0..reference.length as usize;
        match self.read_from_cache(reference, range.clone(), decode) {
            Some(pages) => Ok(pages),
            None => self.read_from_store(layer, range, decode).await,
        }
    }
}
