//! Finds the pages of a version.

use std::ops::Range;
use std::sync::Arc;

use flotilla_format::FormatError;
use futures::FutureExt;

use crate::blocks::BLOCK_BYTES;
use crate::layer::get_region_layers;
use crate::version::PageContent;
use crate::{Layer, Page, PageError, PageStore, Version};

#[derive(Clone, Copy, PartialEq)]
enum OnMiss {
    Fail,
    Fetch,
}

impl PageStore {
    /// Returns the page if no store request is needed. It may read the disk.
    pub fn read_cached_page(self: &Arc<Self>, version: &Version, page_number: u32) -> Option<Page> {
        self.find_page(version, page_number, OnMiss::Fail).now_or_never()?.ok()
    }

    /// It may read the disk, so call it from a blocking job or from `Pool::Background`.
    pub async fn read_page(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
    ) -> Result<Page, PageError> {
        self.find_page(version, page_number, OnMiss::Fetch).await
    }

    /// Returns one region of the database file. Call it on `Pool::Background`.
    pub async fn read_region(
        self: &Arc<Self>,
        version: &Version,
        region: u32,
    ) -> Result<Vec<u8>, PageError> {
        let page_numbers = version.get_region_pages(region);
        let layers = get_region_layers(&version.layers, region);
        let mut stored_pages = self.read_newest_pages(layers, version.page_size).await?;
        let mut bytes =
            Vec::with_capacity(page_numbers.clone().count() * version.page_size as usize);
        for page_number in page_numbers {
            // This bypasses the page cache, which a copy of a whole database would flush.
            let page = match stored_pages.remove(&page_number) {
                Some((entry, encoded)) if !version.changed_pages.contains_key(&page_number) => {
                    entry.decode(&encoded, version.page_size)?
                }
                _ => self.read_page(version, page_number).await?,
            };
            bytes.extend_from_slice(&page);
        }
        Ok(bytes)
    }

    async fn find_page(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        on_miss: OnMiss,
    ) -> Result<Page, PageError> {
        if !(1..=version.page_count).contains(&page_number) {
            return Err(PageError::Missing(page_number));
        }
        let diff = match version.changed_pages.get(&page_number).map(|page| &page.content) {
            Some(PageContent::Image(page)) => return Ok(page.clone()),
            Some(PageContent::Diff(diff)) => diff,
            None => return self.find_stored_page(version, page_number, on_miss).await,
        };
        let key = (version.database_id, page_number, diff.hash);
        if let Some(page) = self.pages.get(&key) {
            return Ok(page);
        }
        let mut page = self.find_stored_page(version, page_number, on_miss).await?;
        diff.apply(Arc::make_mut(&mut page))?;
        self.pages.insert(key, page.clone());
        Ok(page)
    }

    async fn find_stored_page(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        on_miss: OnMiss,
    ) -> Result<Page, PageError> {
        let layers = get_region_layers(&version.layers, version.get_region(page_number));
        for layer in layers {
            let reference = &layer.reference;
            let index = match self.indexes.get(&(reference.pack, reference.offset)) {
                Some(index) => index,
                None => {
                    let range = 0..reference.index_length as usize;
                    let decode = |bytes: &[u8]| reference.decode_index(bytes).map(Arc::new);
                    let index = self.read_bytes(layers, layer, range, on_miss, decode).await?;
                    self.indexes.insert((reference.pack, reference.offset), index.clone());
                    index
                }
            };
            let Some(entry) = index.find_page(page_number) else { continue };
            let key = (version.database_id, page_number, entry.hash);
            if let Some(page) = self.pages.get(&key) {
                return Ok(page);
            }
            let decode = |bytes: &[u8]| entry.decode(bytes, version.page_size);
            let page = self.read_bytes(layers, layer, entry.get_range(reference), on_miss, decode);
            let page = page.await?;
            self.pages.insert(key, page.clone());
            return Ok(page);
        }
        Err(PageError::Missing(page_number))
    }

    async fn read_bytes<T>(
        self: &Arc<Self>,
        region_layers: &[Arc<Layer>],
        layer: &Arc<Layer>,
        range: Range<usize>,
        on_miss: OnMiss,
        decode: impl Fn(&[u8]) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        if let Some(value) = self.read_from_cache(&layer.reference, range.clone(), &decode) {
            return Ok(value);
        }
        if on_miss == OnMiss::Fail {
            return Err(PageError::NotCached);
        }
        self.read_ahead(region_layers, layer, range.start / BLOCK_BYTES);
        self.read_from_store(layer, range, decode).await
    }
}
