//! Finds the pages of a version.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{FormatError, LayerIndex, PageDiff};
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

    async fn find_page(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        on_miss: OnMiss,
    ) -> Result<Page, PageError> {
        if !(1..=version.page_count).contains(&page_number) {
            return Err(PageError::Missing(page_number));
        }
        // The diffs that apply to the image, newest first.
        let mut diffs = Vec::new();
        match version.changed_pages.get(&page_number).map(|page| &page.content) {
            Some(PageContent::Image(page)) => return Ok(page.clone()),
            Some(PageContent::Diff(diff)) => diffs.push(diff.clone()),
            None => {}
        }
        let create_key = |hash| (version.database_id, page_number, hash);
        let find_result = |diffs: &[PageDiff]| self.pages.get(&create_key(diffs.first()?.hash));
        let layers = get_region_layers(&version.layers, version.get_region(page_number));
        for layer in layers {
            if let Some(page) = find_result(&diffs) {
                return Ok(page);
            }
            let index = self.read_index(version, layer, on_miss).await?;
            let Some(entry) = index.find_page(page_number) else { continue };
            let range = entry.get_range(&layer.reference);
            if entry.is_diff() {
                let decode = |bytes: Bytes| entry.decode_diff(&bytes);
                diffs.push(self.read_bytes(version, layer, range, on_miss, decode).await?);
                continue;
            }
            let mut page = match self.pages.get(&create_key(entry.hash)) {
                Some(page) if diffs.is_empty() => return Ok(page),
                Some(page) => page,
                None => {
                    let decode =
                        |bytes: Bytes| entry.decode(&bytes, version.page_size).map(Page::new);
                    self.read_bytes(version, layer, range, on_miss, decode).await?
                }
            };
            for diff in diffs.iter().rev() {
                diff.apply(Arc::make_mut(&mut page).as_mut_slice())?;
            }
            let hash = diffs.first().map_or(entry.hash, |diff| diff.hash);
            self.pages.insert(create_key(hash), page.clone());
            return Ok(page);
        }
        Err(PageError::Missing(page_number))
    }

    async fn read_index(
        self: &Arc<Self>,
        version: &Version,
        layer: &Arc<Layer>,
        on_miss: OnMiss,
    ) -> Result<Arc<LayerIndex>, PageError> {
        let reference = &layer.reference;
        if let Some(index) = self.indexes.get(&(reference.pack, reference.offset)) {
            return Ok(index);
        }
        let range = 0..reference.index_length as usize;
        let decode = |bytes: Bytes| reference.decode_index(&bytes).map(Arc::new);
        let index = self.read_bytes(version, layer, range, on_miss, decode).await?;
        self.indexes.insert((reference.pack, reference.offset), index.clone());
        Ok(index)
    }

    async fn read_bytes<T>(
        self: &Arc<Self>,
        version: &Version,
        layer: &Arc<Layer>,
        range: Range<usize>,
        on_miss: OnMiss,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        if let Some(value) = self.read_from_cache(&layer.reference, range.clone(), &decode) {
            return Ok(value);
        }
        if on_miss == OnMiss::Fail {
            return Err(PageError::NotCached);
        }
        self.read_ahead(version, layer, range.start / BLOCK_BYTES);
        // Boxed, so that the future of a cache hit is small.
        Box::pin(self.read_from_store(layer, range, decode)).await
    }
}
