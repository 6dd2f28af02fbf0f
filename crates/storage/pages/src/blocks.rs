//! Reads the bytes of layers, in blocks, from the disk cache or the store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{FormatError, LayerRef};
use flotilla_runtime::Pool;
use flotilla_store::{ObjectError, TrafficClass};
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
    /// Decodes bytes `range` of `layer` if they are cached and `decode` accepts them.
    pub(crate) fn read_from_cache<T>(
        &self,
        layer: &LayerRef,
        range: Range<usize>,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Option<T> {
        if range.end > layer.length as usize {
            return None;
        }
        let blocks = || split_range(range.start, range.len(), BLOCK_BYTES);
        let mut bytes = vec![0; range.len()];
        let mut is_readable = true;
        for (block, within_block, within_bytes) in blocks() {
            let position = get_block_position(layer, block);
            if let Some(disk_block) = self.disk_blocks.get(&position) {
                is_readable &=
                    disk_block.read(&mut bytes[within_bytes], within_block.start).is_ok();
            } else {
                bytes[within_bytes]
                    .copy_from_slice(self.get_recent_block(position)?.get(within_block)?);
            }
        }
        let value = is_readable.then(|| decode(bytes.into()).ok()).flatten();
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
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        let report = |error| ObjectError::Unreadable(layer.pack.get_key().to_owned(), error);
        if range.end > layer.reference.length as usize {
            return Err(
                report(FormatError::Corrupt(format!("no layer has bytes {range:?}"))).into()
            );
        }
        let blocks = || split_range(range.start, range.len(), BLOCK_BYTES);
        let pieces = blocks().map(|(block, within_block, _)| {
            let fetch = self.fetch_block(layer, block, TrafficClass::Awaited);
            // A corrupt manifest can give two layers one offset, and so a shorter cached block.
            async {
                let bytes = fetch.await?;
                let is_complete = within_block.end <= bytes.len();
                Ok::<_, PageError>(if is_complete {
                    bytes.slice(within_block)
                } else {
                    Bytes::new()
                })
            }
        });
        decode(try_join_all(pieces).await?.concat().into()).map_err(|error| {
            // The bytes may have been damaged in transit, so the next read fetches them again.
            for (block, ..) in blocks() {
                self.evict_block(get_block_position(&layer.reference, block));
            }
            report(error).into()
        })
    }

    fn get_recent_block(&self, position: PackPosition) -> Option<Bytes> {
        self.recent_blocks.lock().get(position).cloned()
    }

    pub(crate) fn is_block_cached(&self, layer: &LayerRef, block: usize) -> bool {
        let position = get_block_position(layer, block);
        self.disk_blocks.contains_key(&position) || self.get_recent_block(position).is_some()
    }

    /// Starts the fetch at once. A speculative one includes the write to the disk, so that prefetching runs
    /// at the disk's speed. Others are written later, or never if the disk is too far behind.
    pub(crate) fn fetch_block(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        block: usize,
        class: TrafficClass,
    ) -> impl Future<Output = Result<Bytes, PageError>> + use<> {
        let (page_store, layer) = (self.clone(), layer.clone());
        self.store.get_runtime().run_on(Pool::Background, async move {
            let runtime = page_store.store.get_runtime();
            let position = get_block_position(&layer.reference, block);
            let shared_block = page_store.recent_blocks.lock().begin_fetch(position);
            let fetch =
                shared_block.get_or_try_init(|| page_store.download_block(&layer, block, class));
            let result = runtime.run_with_timeout(FETCH_TIMEOUT, fetch).await;
            let is_new = page_store.recent_blocks.lock().end_fetch(position);
            let bytes = result.ok_or(PageError::Timeout(FETCH_TIMEOUT))??.clone();
            if is_new && class == TrafficClass::Speculation {
                page_store.write_in_turn(position, Some(bytes.clone())).await;
            } else if is_new {
                let page_store = page_store.clone();
                runtime.spawn(Pool::Background, async move {
                    page_store.write_in_turn(position, None).await;
                });
            }
            Ok(bytes)
        })
    }

    async fn download_block(
        &self,
        layer: &Layer,
        block: usize,
        class: TrafficClass,
    ) -> Result<Bytes, ObjectError> {
        let start = u64::from(get_block_position(&layer.reference, block).1);
        let length = BLOCK_BYTES.min(layer.reference.length as usize - block * BLOCK_BYTES);
        metrics::counter!("flotilla_cache_fetches_total").increment(1);
        let _permit = self.fetch_permits.acquire().await;
        let store = self.store.with_class(class);
        let bytes = store.read_range(layer.pack.get_key(), start..start + length as u64).await?;
        // A small response may be a slice of the HTTP client's much larger buffer.
        Ok(if length < BLOCK_BYTES / 4 { Bytes::copy_from_slice(&bytes) } else { bytes })
    }

    /// Without `bytes`, a block that has left memory before its turn is not written.
    async fn write_in_turn(&self, position: PackPosition, bytes: Option<Bytes>) {
        let _permit = self.disk_write_permits.acquire().await;
        match bytes.or_else(|| self.get_recent_block(position)) {
            Some(bytes) => self.write_to_disk(position, &bytes),
            None => metrics::counter!("flotilla_cache_skipped_writes_total").increment(1),
        }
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
            self.evict_block(get_block_position(layer, block));
        }
    }

    fn evict_block(&self, position: PackPosition) {
        self.disk_blocks.remove(&position);
        self.recent_blocks.lock().remove(position);
    }
}
