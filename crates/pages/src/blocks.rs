//! Reads the bytes of layers, in blocks, from the disk cache or the store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{FormatError, LayerRef};
use flotilla_runtime::Pool;
use flotilla_store::ObjectError;
use futures::future::try_join_all;

use crate::cache::PackPosition;
use crate::disk::split_range;
use crate::{Layer, PageError, PageStore};

/// The unit of fetching and caching. Its transfer takes about a third of a store round trip.
pub(crate) const BLOCK_BYTES: usize = 256 << 10;
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn get_block_count(layer: &LayerRef) -> usize {
    (layer.length as usize).div_ceil(BLOCK_BYTES)
}

fn get_block_position(layer: &LayerRef, block: usize) -> PackPosition {
    (layer.pack, layer.offset.saturating_add((block * BLOCK_BYTES) as u32))
}

impl PageStore {
    /// Decodes bytes `range` of `layer` if the disk has them and `decode` accepts them.
    pub(crate) fn read_from_disk<T>(
        &self,
        layer: &LayerRef,
        range: Range<usize>,
        decode: impl Fn(&[u8]) -> Result<T, FormatError>,
    ) -> Option<T> {
        if range.end > layer.length as usize {
            return None;
        }
        let blocks = || split_range(range.start, range.len(), BLOCK_BYTES);
        let mut bytes = vec![0; range.len()];
        let mut is_readable = true;
        for (block, within_block, within_bytes) in blocks() {
            let disk_block = self.disk_blocks.get(&get_block_position(layer, block))?;
            is_readable &= disk_block.read(&mut bytes[within_bytes], within_block.start).is_ok();
        }
        let value = is_readable.then(|| decode(&bytes).ok()).flatten();
        if value.is_none() {
            metrics::counter!("flotilla_cache_disk_errors_total").increment(1);
            for (block, ..) in blocks() {
                self.disk_blocks.remove(&get_block_position(layer, block));
            }
        }
        value
    }

    /// Decodes bytes `range` of `layer` as the store has them.
    pub(crate) async fn read_from_store<T>(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        range: Range<usize>,
        decode: impl Fn(&[u8]) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        let report = |error| ObjectError::Unreadable(layer.pack.key.clone(), error);
        if range.end > layer.reference.length as usize {
            return Err(
                report(FormatError::Corrupt(format!("no layer has bytes {range:?}"))).into()
            );
        }
        let blocks = || split_range(range.start, range.len(), BLOCK_BYTES);
        let pieces = blocks().map(|(block, within_block, _)| {
            let fetch = self.fetch_block(layer, block);
            async { fetch.await.map(|bytes| bytes.slice(within_block)) }
        });
        decode(&try_join_all(pieces).await?.concat()).map_err(|error| {
            // The bytes may have been damaged in transit, so the next read fetches them again.
            for (block, ..) in blocks() {
                self.fetched_blocks.remove(&get_block_position(&layer.reference, block));
            }
            report(error).into()
        })
    }

    pub(crate) fn is_block_fetched(&self, layer: &LayerRef, block: usize) -> bool {
        self.fetched_blocks.contains_key(&get_block_position(layer, block))
    }

    pub(crate) fn is_block_cached(&self, layer: &LayerRef, block: usize) -> bool {
        self.disk_blocks.contains_key(&get_block_position(layer, block))
            || self.is_block_fetched(layer, block)
    }

    /// Starts the fetch at once.
    pub(crate) fn fetch_block(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        block: usize,
    ) -> impl Future<Output = Result<Bytes, PageError>> + use<> {
        let (page_store, layer) = (self.clone(), layer.clone());
        self.store.get_runtime().run_on(Pool::Background, async move {
            let position = get_block_position(&layer.reference, block);
            let length = BLOCK_BYTES.min(layer.reference.length as usize - block * BLOCK_BYTES);
            let range = u64::from(position.1)..u64::from(position.1) + length as u64;
            let store = &page_store.store;
            let fetch = page_store.fetched_blocks.get_or_insert_async(&position, async {
                metrics::counter!("flotilla_cache_fetches_total").increment(1);
                let permit = page_store.fetch_permits.acquire().await;
                let bytes = store.read_range(&layer.pack.key, range).await?;
                drop(permit);
                page_store.write_to_disk(position, &bytes);
                Ok(bytes)
            });
            let result = store.get_runtime().run_with_timeout(FETCH_TIMEOUT, fetch).await;
            result.unwrap_or(Err(PageError::Timeout(FETCH_TIMEOUT)))
        })
    }

    /// Caches a layer that this node has just written.
    pub(crate) fn cache_layer(&self, layer: &LayerRef, bytes: &[u8]) {
        for (block, bytes) in bytes.chunks(BLOCK_BYTES).enumerate() {
            self.write_to_disk(get_block_position(layer, block), bytes);
        }
    }

    fn write_to_disk(&self, position: PackPosition, bytes: &[u8]) {
        match self.disk.write_block(bytes) {
            Ok(Some(disk_block)) => self.disk_blocks.insert(position, Arc::new(disk_block)),
            Ok(None) => {}
            Err(_) => metrics::counter!("flotilla_cache_disk_errors_total").increment(1),
        }
    }

    pub(crate) fn evict_layer(&self, layer: &LayerRef) {
        self.indexes.remove(&(layer.pack, layer.offset));
        for block in 0..get_block_count(layer) {
            self.disk_blocks.remove(&get_block_position(layer, block));
            self.fetched_blocks.remove(&get_block_position(layer, block));
        }
    }
}
