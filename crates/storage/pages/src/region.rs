//! Gathers the newest copy of each page of one region, for a flush, a merge or an export.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{FormatError, LayerBuilder, LayerPage};
use flotilla_store::TrafficClass::Awaited;
use futures::future::OptionFuture;
use futures::{StreamExt, stream};

use crate::blocks::{create_read_error, list_blocks};
use crate::layer::get_region_layers;
use crate::version::PageContent;
use crate::{Layer, Page, PageError, PageStore, Version};

/// The number of pages that take about 0.5 ms to compress.
const PAGES_PER_YIELD: usize = 128;
const LAYERS_PER_FETCH: usize = 8;

enum RegionPage {
    /// An image as a layer stores it, verified.
    Encoded(LayerPage, Bytes),
    Decoded(PageContent),
}

pub(crate) struct RegionPages<'a> {
    version: &'a Version,
    page_numbers: RangeInclusive<u32>,
    pages: BTreeMap<u32, RegionPage>,
    layer_count: usize,
}

impl RegionPage {
    fn is_diff(&self) -> bool {
        matches!(self, Self::Decoded(PageContent::Diff(_)))
    }

    fn into_content(self, page_size: u32) -> Result<PageContent, FormatError> {
        match self {
            Self::Encoded(entry, bytes) => {
                Ok(PageContent::Image(entry.decode(&bytes, page_size)?.into()))
            }
            Self::Decoded(content) => Ok(content),
        }
    }
}

impl<'a> RegionPages<'a> {
    pub fn new(version: &'a Version, region: u32) -> Self {
        Self {
            version,
            page_numbers: version.get_region_pages(region),
            pages: BTreeMap::new(),
            layer_count: 0,
        }
    }

    pub fn get_page_count(&self) -> usize {
        self.pages.len()
    }

    /// Returns the number of layers whose pages it has.
    pub fn get_layer_count(&self) -> usize {
        self.layer_count
    }

    /// Returns the size of the pages in a layer, if none of the decoded ones is compressible.
    pub fn get_size(&self) -> usize {
        let get_page_size = |page: &RegionPage| match page {
            RegionPage::Encoded(_, bytes) => bytes.len(),
            RegionPage::Decoded(_) => self.version.page_size as usize,
        };
        self.pages.values().map(get_page_size).sum()
    }

    /// Returns whether no older layer is needed.
    pub fn is_complete(&self) -> bool {
        self.pages.len() == self.page_numbers.clone().count()
            && !self.pages.values().any(RegionPage::is_diff)
    }

    /// Returns the number of each page, with its image if that is decoded.
    pub fn list_pages(&self) -> Vec<(u32, Option<Page>)> {
        let pages = self.pages.iter().map(|(&page_number, page)| match page {
            RegionPage::Decoded(PageContent::Image(image)) => (page_number, Some(image.clone())),
            _ => (page_number, None),
        });
        pages.collect()
    }

    pub async fn encode(self) -> LayerBuilder {
        let mut builder = LayerBuilder::with_capacity(self.get_page_count(), self.get_size());
        for (index, (page_number, page)) in self.pages.into_iter().enumerate() {
            if (index + 1).is_multiple_of(PAGES_PER_YIELD) {
                tokio::task::yield_now().await;
            }
            match page {
                RegionPage::Encoded(entry, bytes) => {
                    builder.add_encoded_page(page_number, entry.hash, &bytes)
                }
                RegionPage::Decoded(PageContent::Image(page)) => {
                    builder.add_page(page_number, &page)
                }
                RegionPage::Decoded(PageContent::Diff(diff)) => builder.add_diff(&diff),
            }
        }
        builder
    }

    /// Starts with the pages that changed after `transaction_id`. A replayed page stays a diff unless
    /// its base is cached.
    pub fn add_changed_pages(&mut self, page_store: &Arc<PageStore>, transaction_id: u64) {
        let new_pages =
            self.version.changed_pages.list_pages(self.page_numbers.clone(), transaction_id);
        let pages = new_pages.into_iter().map(|((page_number, _), page)| {
            let image = match page.content {
                PageContent::Image(_) => None,
                PageContent::Diff(_) => page_store.read_cached_page(self.version, page_number),
            };
            let content = image.map_or_else(|| page.content.clone(), PageContent::Image);
            (page_number, RegionPage::Decoded(content))
        });
        self.pages = pages.collect();
    }

    /// Adds the missing pages, and the bases of diffs, from `layers`, which are sorted newest first.
    async fn add_layers(
        &mut self,
        page_store: &Arc<PageStore>,
        layers: &[Arc<Layer>],
    ) -> Result<(), PageError> {
        if self.is_complete() {
            return Ok(());
        }
        for (index, layer) in layers.iter().enumerate() {
            // Without a cache disk, more blocks would evict each other from memory.
            if index.is_multiple_of(LAYERS_PER_FETCH) {
                let next_layers = &layers[index..layers.len().min(index + LAYERS_PER_FETCH)];
                page_store.prefetch_blocks(list_blocks(next_layers).collect(), Awaited).await;
            }
            let range = 0..layer.reference.length as usize;
            let decode = |bytes| self.decode_needed_pages(layer, bytes);
            let old_pages =
                match page_store.read_from_cache(&layer.reference, range.clone(), decode) {
                    Some(pages) => pages,
                    None => page_store.read_from_store(layer, range, Awaited, decode).await?,
                };
            self.add_older_pages(old_pages)?;
        }
        Ok(())
    }

    /// Like `add_layers`, for layers that a merge replaces, and that therefore do not enter the cache. After an
    /// error, the pages are those of the completed layers.
    pub async fn add_merged_layers(
        &mut self,
        page_store: &Arc<PageStore>,
        layers: &[Arc<Layer>],
    ) -> Result<(), PageError> {
        let download_if_missing = |layer: Arc<Layer>| async move {
            let is_cached = list_blocks(std::slice::from_ref(&layer))
                .all(|block| page_store.is_block_cached(&block));
            let download =
                OptionFuture::from((!is_cached).then(|| page_store.download_layer(&layer)));
            let bytes = download.await;
            (layer, bytes)
        };
        let mut downloads =
            stream::iter(layers.to_vec()).map(download_if_missing).buffered(LAYERS_PER_FETCH);
        while !self.is_complete()
            && let Some((layer, download)) = downloads.next().await
        {
            let decode = |bytes| self.decode_needed_pages(&layer, bytes);
            let range = 0..layer.reference.length as usize;
            let cached_pages = (download.is_none())
                .then(|| page_store.read_from_cache(&layer.reference, range, decode));
            let old_pages = match (cached_pages.flatten(), download) {
                (Some(pages), _) => Ok(pages),
                (None, Some(bytes)) => decode(bytes?),
                (None, None) => decode(page_store.download_layer(&layer).await?),
            };
            let old_pages = old_pages.map_err(|error| create_read_error(&layer, error))?;
            // A diff that does not fit its base leaves the pages incomplete.
            self.add_older_pages(old_pages).inspect_err(|_| self.layer_count = 0)?;
        }
        Ok(())
    }

    fn add_older_pages(&mut self, old_pages: Vec<(u32, RegionPage)>) -> Result<(), FormatError> {
        for (page_number, mut page) in old_pages {
            if let Some(RegionPage::Decoded(PageContent::Diff(diff))) =
                self.pages.remove(&page_number)
            {
                let base = page.into_content(self.version.page_size)?;
                page = RegionPage::Decoded(base.apply_diff(diff)?);
            }
            self.pages.insert(page_number, page);
        }
        self.layer_count += 1;
        Ok(())
    }

    fn decode_needed_pages(
        &self,
        layer: &Layer,
        bytes: Bytes,
    ) -> Result<Vec<(u32, RegionPage)>, FormatError> {
        let slice = |range: Range<usize>| {
            let create_error = || FormatError::Corrupt(format!("no layer has bytes {range:?}"));
            bytes.get(range.clone()).ok_or_else(create_error)
        };
        let reference = &layer.reference;
        let index = reference.decode_index(slice(0..reference.index_length as usize)?)?;
        let is_needed = |entry: &LayerPage| {
            self.page_numbers.contains(&entry.page_number)
                && self.pages.get(&entry.page_number).is_none_or(RegionPage::is_diff)
        };
        let mut buffer = vec![0; self.version.page_size as usize];
        let decode_page = |entry: LayerPage| {
            let encoded = slice(entry.get_range(reference))?;
            let page = if entry.is_diff() {
                RegionPage::Decoded(PageContent::Diff(entry.decode_diff(encoded)?))
            } else {
                entry.decode_into(encoded, &mut buffer)?;
                // A slice would retain the whole layer, and a region can need a page of each of its layers.
                RegionPage::Encoded(entry, Bytes::copy_from_slice(encoded))
            };
            Ok((entry.page_number, page))
        };
        index.0.into_iter().filter(is_needed).map(decode_page).collect()
    }
}

impl PageStore {
    /// Returns one region of the database file. It bypasses the page cache, which a copy of a whole
    /// database would flush. Call it on `Pool::Background`.
    pub async fn read_region(
        self: &Arc<Self>,
        version: &Version,
        region: u32,
    ) -> Result<Vec<u8>, PageError> {
        let mut pages = RegionPages::new(version, region);
        pages.add_changed_pages(self, 0);
        pages.add_layers(self, get_region_layers(&version.layers, region)).await?;
        let page_size = version.page_size as usize;
        let mut bytes = vec![0; pages.page_numbers.clone().count() * page_size];
        for (page_number, target) in pages.page_numbers.zip(bytes.chunks_mut(page_size)) {
            match pages.pages.remove(&page_number) {
                Some(RegionPage::Encoded(entry, encoded)) => entry.decode_into(&encoded, target)?,
                Some(RegionPage::Decoded(PageContent::Image(page))) => {
                    target.copy_from_slice(&page)
                }
                _ => return Err(PageError::Missing(page_number)),
            }
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use flotilla_format::{DatabaseId, Epoch, PackId};

    use super::*;

    #[test]
    fn gathered_page_does_not_retain_the_bytes_of_its_layer() {
        let (mut builder, mut bytes) = (LayerBuilder::default(), Vec::new());
        (1..=3).for_each(|page_number| builder.add_page(page_number, &[7; 512]));
        let reference = builder.finish(0, PackId { epoch: Epoch(1), id: 1 }, &mut bytes);
        let (layer, bytes) = (Layer::open_detached(reference), Bytes::from(bytes));
        let version = Version::new(DatabaseId(1), 1, 512, 1, Arc::new([layer.clone()]));
        let pages = RegionPages::new(&version, 0).decode_needed_pages(&layer, bytes.clone());
        assert_eq!(pages.as_ref().map(Vec::len), Ok(1));
        assert!(bytes.is_unique());
    }
}
