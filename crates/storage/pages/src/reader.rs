//! Finds the pages of a version.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use flotilla_format::{FormatError, LayerIndex, LayerPage};
use flotilla_runtime::Pool;
use flotilla_store::TrafficClass::Awaited;
use futures::FutureExt;

use crate::blocks::{BLOCK_BYTES, Block, get_block_count};
use crate::decoded_pages::is_structural_page;
use crate::fetches::FETCH_TIMEOUT;
use crate::layer::list_page_layers;
use crate::version::PageContent;
use crate::{Layer, Page, PageError, PageStore, ReadHistory, Version};

#[derive(Clone, Copy)]
enum OnMiss<'a> {
    Fail,
    Fetch(&'a ReadHistory),
}

impl PageStore {
    /// Returns the page if no store request is needed. It may read the disk.
    pub fn read_cached_page(self: &Arc<Self>, version: &Version, page_number: u32) -> Option<Page> {
        self.find_decoded_page(version, page_number)
            .or_else(|| self.find_page(version, page_number, OnMiss::Fail).now_or_never()?.ok())
    }

    /// Returns the page if memory has its image. This is the path of most reads, and needs no index.
    fn find_decoded_page(&self, version: &Version, page_number: u32) -> Option<Page> {
        if !(1..=version.page_count).contains(&page_number) {
            return None;
        }
        match version.find_changed_page(page_number) {
            Some(PageContent::Image(page)) => return Some(page),
            Some(PageContent::Diff(_)) => return None,
            None => {}
        }
        let region = version.get_region(page_number);
        let layer = list_page_layers(&version.layers, region, page_number).next()?;
        self.get_layer_page(version, layer, page_number)
    }

    fn get_layer_page(&self, version: &Version, layer: &Layer, page_number: u32) -> Option<Page> {
        self.pages.get_page((version.database_id, page_number), layer.get_position())
    }

    /// For a page that is not cached. It may read the disk, so call it from a blocking job or from `Pool::Background`.
    pub async fn read_page(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        history: &ReadHistory,
    ) -> Result<Page, PageError> {
        self.read_ahead_in_btree(version, page_number, &history.scan);
        self.find_page(version, page_number, OnMiss::Fetch(history)).await
    }

    async fn find_page(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        on_miss: OnMiss<'_>,
    ) -> Result<Page, PageError> {
        if !(1..=version.page_count).contains(&page_number) {
            return Err(PageError::Missing(page_number));
        }
        let replayed_diff = match version.find_changed_page(page_number) {
            Some(PageContent::Image(page)) => return Ok(page),
            Some(PageContent::Diff(diff)) => Some(diff),
            None => None,
        };
        let mut page = self.find_page_in_layers(version, page_number, on_miss).await?;
        if let Some(diff) = replayed_diff {
            diff.apply(Arc::make_mut(&mut page).as_mut_slice())?;
        }
        Ok(page)
    }

    async fn find_page_in_layers(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        on_miss: OnMiss<'_>,
    ) -> Result<Page, PageError> {
        // The diffs that apply to the image, newest first, and the layer of their result.
        let (mut diffs, mut result_position) = (Vec::new(), None);
        let layers =
            list_page_layers(&version.layers, version.get_region(page_number), page_number);
        for layer in layers.clone() {
            let index = match (self.read_cached_index(layer), on_miss) {
                (Some(index), _) => index,
                (None, OnMiss::Fail) => return Err(PageError::NotCached),
                (None, OnMiss::Fetch(history)) => {
                    history.round_trips.index_count.fetch_add(1, Relaxed);
                    self.refetch_small_database(&version.layers);
                    drop(self.fetch_indexes(layers.clone()));
                    // Boxed, so that the future of a cache hit is small.
                    Box::pin(self.fetch_index(layer)).await?
                }
            };
            let guess = index.0.get(layer.page_filter.estimate_rank(page_number)).copied();
            let guess = guess.filter(|entry| entry.page_number == page_number);
            let Some(entry) = guess.or_else(|| index.find_page(page_number)) else {
                // The filter is not set if another `Layer` of this position has cached the index.
                layer.page_filter.set_pages(index.0.iter().map(|entry| entry.page_number));
                continue;
            };
            let result_position = *result_position.get_or_insert(layer.get_position());
            let mut page = match self.get_layer_page(version, layer, page_number) {
                Some(page) if diffs.is_empty() => return Ok(page),
                Some(page) => page,
                None if entry.is_diff() => {
                    let decode = |bytes: Bytes| entry.decode_diff(&bytes);
                    diffs.push(self.read_bytes(version, layer, entry, on_miss, decode).await?);
                    continue;
                }
                None => {
                    let decode =
                        |bytes: Bytes| entry.decode(&bytes, version.page_size).map(Page::new);
                    self.read_bytes(version, layer, entry, on_miss, decode).await?
                }
            };
            for diff in diffs.iter().rev() {
                diff.apply(Arc::make_mut(&mut page).as_mut_slice())?;
            }
            let is_structural = is_structural_page(version, page_number, &page);
            let key = (version.database_id, page_number);
            self.pages.insert_page(key, result_position, page.clone(), is_structural);
            return Ok(page);
        }
        Err(PageError::Missing(page_number))
    }

    fn read_cached_index(&self, layer: &Layer) -> Option<Arc<LayerIndex>> {
        self.indexes.get(&layer.get_position()).or_else(|| {
            let reference = &layer.reference;
            let decode = |bytes: Bytes| reference.decode_index(&bytes).map(Arc::new);
            let index =
                self.read_from_cache(reference, 0..reference.index_length as usize, decode)?;
            self.cache_index(layer, &index);
            Some(index)
        })
    }

    /// Starts to fetch the indexes of `layers` that are neither cached nor being fetched, and returns their completions.
    pub(crate) fn fetch_indexes<'a, I: IntoIterator<Item = &'a Arc<Layer>>>(
        self: &Arc<Self>,
        layers: I,
    ) -> Vec<impl Future<Output = ()> + use<I>> {
        let is_missing = |layer: &&Arc<Layer>| {
            !self.indexes.contains_key(&layer.get_position())
                && !self.is_block_cached(&Block { layer: (*layer).clone(), index: 0 })
                && layer.index_lock.try_lock().is_ok()
        };
        let start_fetch = |layer: &Arc<Layer>| {
            let (page_store, layer) = (self.clone(), layer.clone());
            let fetch = async move { drop(page_store.fetch_index(&layer).await) };
            self.store.get_runtime().run_on(Pool::Background, fetch)
        };
        layers.into_iter().filter(is_missing).map(start_fetch).collect()
    }

    /// A read needs the indexes of all newer layers but a page of only one, so an index is read without
    /// the rest of its block, unless that is being fetched or is the whole layer.
    async fn fetch_index(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
    ) -> Result<Arc<LayerIndex>, PageError> {
        // In an outage, each holder keeps the lock for a whole timeout.
        let lock =
            self.store.get_runtime().run_with_timeout(FETCH_TIMEOUT, layer.index_lock.lock());
        let _guard = lock.await.ok_or(PageError::Timeout(FETCH_TIMEOUT))?;
        if let Some(index) = self.read_cached_index(layer) {
            return Ok(index);
        }
        let (reference, position) = (&layer.reference, layer.get_position());
        let decode = |bytes: Bytes| reference.decode_index(&bytes).map(Arc::new);
        let range = 0..reference.index_length as usize;
        let index =
            if get_block_count(reference) <= 1 || self.fetches.lock().contains_key(&position) {
                self.read_from_store(layer, range, Awaited, decode).await?
            } else {
                self.read_exact_range(layer, range, decode).await?
            };
        self.cache_index(layer, &index);
        Ok(index)
    }

    async fn read_bytes<T>(
        self: &Arc<Self>,
        version: &Version,
        layer: &Arc<Layer>,
        entry: LayerPage,
        on_miss: OnMiss<'_>,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        let range = entry.get_range(&layer.reference);
        if let Some(value) = self.read_from_cache(&layer.reference, range.clone(), &decode) {
            return Ok(value);
        }
        let OnMiss::Fetch(history) = on_miss else { return Err(PageError::NotCached) };
        history.round_trips.page_count.fetch_add(1, Relaxed);
        self.refetch_small_database(&version.layers);
        let block = Block { layer: layer.clone(), index: range.start / BLOCK_BYTES };
        // The rest of the block would delay the replays and misses that wait for the link.
        if self.store.is_takeover_window_full()
            && !history.is_scan()
            && !self.fetches.lock().contains_key(&block.get_position())
        {
            self.advance_series(version, layer.reference.region, history);
            return Box::pin(self.read_exact_range(layer, range, decode)).await;
        }
        self.read_ahead(version, block, history);
        Box::pin(self.read_from_store(layer, range, Awaited, decode)).await
    }
}
