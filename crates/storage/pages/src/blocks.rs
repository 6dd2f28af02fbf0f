//! Reads the bytes of layers, in blocks, from the disk cache or the store.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{FormatError, LayerRef};
use flotilla_store::{ObjectError, TrafficClass};

use crate::cache::PackPosition;
use crate::disk::split_range;
use crate::disk_cache::BlockKey;
use crate::fetches::wait_for_fetch;
use crate::{Layer, PageError, PageStore};

/// The unit of fetching and caching. After a takeover each commit misses a few, and they share the link.
pub(crate) const BLOCK_BYTES: usize = 32 << 10;

#[derive(Clone)]
pub(crate) struct Block {
    pub layer: Arc<Layer>,
    pub index: usize,
}

impl Block {
    pub fn get_position(&self) -> PackPosition {
        get_block_position(&self.layer.reference, self.index)
    }

    pub fn get_key(&self) -> BlockKey {
        get_block_key(&self.layer.reference, self.index)
    }

    pub fn get_length(&self) -> usize {
        BLOCK_BYTES.min(self.layer.reference.length as usize - self.index * BLOCK_BYTES)
    }

    /// Returns its bytes within the pack.
    pub fn get_range(&self) -> Range<u64> {
        let start = u64::from(self.get_position().1);
        start..start + self.get_length() as u64
    }
}

pub(crate) fn list_blocks(layers: &[Arc<Layer>]) -> impl Iterator<Item = Block> {
    layers.iter().flat_map(|layer| {
        (0..get_block_count(&layer.reference)).map(|index| Block { layer: layer.clone(), index })
    })
}

pub(crate) fn get_block_count(layer: &LayerRef) -> usize {
    (layer.length as usize).div_ceil(BLOCK_BYTES)
}

fn get_block_key(layer: &LayerRef, block: usize) -> BlockKey {
    ((layer.pack, layer.offset), block)
}

fn get_block_position(layer: &LayerRef, block: usize) -> PackPosition {
    (layer.pack, layer.offset.saturating_add((block * BLOCK_BYTES) as u32))
}

pub(crate) fn create_read_error(layer: &Layer, error: FormatError) -> PageError {
    ObjectError::Unreadable(layer.pack.get_key().to_owned(), error).into()
}

fn check_range(layer: &Layer, range: &Range<usize>) -> Result<(), PageError> {
    if range.end > layer.reference.length as usize {
        let error = FormatError::Corrupt(format!("no layer has bytes {range:?}"));
        return Err(create_read_error(layer, error));
    }
    Ok(())
}

impl PageStore {
    /// Decodes all bytes of `extent`. A compaction's read does not fill the cache. Call it on `Pool::Background`.
    pub async fn read_extent<T>(
        self: &Arc<Self>,
        extent: &Arc<Layer>,
        class: TrafficClass,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        if class != TrafficClass::Compaction {
            extent.group.record_request(self.get_time());
        }
        let range = 0..extent.reference.length as usize;
        if let Some(value) = self.read_from_cache(&extent.reference, range.clone(), &decode) {
            Ok(value)
        } else if class == TrafficClass::Compaction {
            decode(self.download_layer(extent).await?)
                .map_err(|error| create_read_error(extent, error))
        } else {
            self.read_from_store(extent, range, class, decode).await
        }
    }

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
            if let Some(cached) = self.disk_cache.get_block(get_block_key(layer, block)) {
                is_readable &=
                    cached.disk_block.read(&mut bytes[within_bytes], within_block.start).is_ok();
            } else {
                bytes[within_bytes]
                    .copy_from_slice(self.get_recent_block(position)?.get(within_block)?);
            }
        }
        let value = is_readable.then(|| decode(bytes.into()).ok()).flatten();
        if value.is_none() {
            metrics::counter!("flotilla_cache_disk_errors_total").increment(1);
            for (block, ..) in blocks() {
                self.disk_cache.remove_block(get_block_key(layer, block));
            }
        }
        value
    }

    /// Decodes bytes `range` of `layer` as the store has them.
    pub(crate) async fn read_from_store<T>(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        range: Range<usize>,
        class: TrafficClass,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        check_range(layer, &range)?;
        let blocks = || split_range(range.start, range.len(), BLOCK_BYTES);
        let find_recent =
            |index| self.get_recent_block(get_block_position(&layer.reference, index));
        let recent_blocks: Vec<_> = blocks().map(|(index, ..)| find_recent(index)).collect();
        let missing_blocks = (blocks().zip(&recent_blocks).filter(|(_, bytes)| bytes.is_none()))
            .map(|((index, ..), _)| Block { layer: layer.clone(), index });
        let mut fetches = self.fetch_blocks(missing_blocks.collect(), class, None).into_iter();
        let mut bytes = Vec::with_capacity(range.len());
        for ((_, within_block, _), recent_block) in blocks().zip(recent_blocks) {
            let block = match recent_block {
                Some(block) => block,
                None => {
                    wait_for_fetch(fetches.next().expect("each missing block has a fetch")).await?
                }
            };
            // A corrupt manifest can give two layers one offset, and so a shorter cached block.
            bytes.extend_from_slice(block.get(within_block).unwrap_or_default());
        }
        decode(bytes.into()).map_err(|error| {
            // The bytes may have been damaged in transit, so the next read fetches them again.
            for (block, ..) in blocks() {
                self.disk_cache.remove_block(get_block_key(&layer.reference, block));
                self.recent_blocks.lock().remove(get_block_position(&layer.reference, block));
            }
            create_read_error(layer, error)
        })
    }

    /// Like `read_from_store`, without the rest of the blocks, and therefore without their cache.
    pub(crate) async fn read_exact_range<T>(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        range: Range<usize>,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T, PageError> {
        check_range(layer, &range)?;
        // A store refuses an empty range, which only a corrupt manifest has.
        let bytes = match range.is_empty() {
            true => Bytes::new(),
            false => wait_for_fetch(self.fetch_range(layer, range)).await?,
        };
        decode(bytes).map_err(|error| create_read_error(layer, error))
    }

    pub(crate) fn get_recent_block(&self, position: PackPosition) -> Option<Bytes> {
        self.recent_blocks.lock().get(position).cloned()
    }

    pub(crate) fn is_block_cached(&self, block: &Block) -> bool {
        self.disk_cache.contains_block(block.get_key())
            || self.get_recent_block(block.get_position()).is_some()
    }

    pub(crate) fn remove_cached_blocks(
        &self,
        blocks: impl IntoIterator<Item = Block>,
    ) -> Vec<Block> {
        blocks.into_iter().filter(|block| !self.is_block_cached(block)).collect()
    }

    pub(crate) fn evict_layer(&self, layer: &LayerRef) {
        self.indexes.remove(&(layer.pack, layer.offset));
        self.disk_cache.remove_layer((layer.pack, layer.offset));
        for block in 0..get_block_count(layer) {
            self.recent_blocks.lock().remove(get_block_position(layer, block));
        }
    }
}
