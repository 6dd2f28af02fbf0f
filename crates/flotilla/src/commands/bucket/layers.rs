//! Reads parts of layers from the store, without a cache.

use std::ops::Range;

use anyhow::Result;
use flotilla_format::keys::format_pack_key;
use flotilla_format::{
    DEFAULT_PAGE_SIZE, FormatError, LayerIndex, LayerPage, LayerRef, ShardId, is_valid_page_size,
};
use flotilla_pages::{PageError, Version};
use flotilla_store::ObjectError;

use super::Bucket;

/// Bytes that fail their checksum may have been damaged in transit.
pub const MAX_ATTEMPT_COUNT: u32 = 3;

/// Returns whether `error` concerns a pack that `latest`, which was read after it, no longer needs. A node deletes
/// a pack only after it has stored a manifest without it, so any other error is damage.
pub fn is_pack_replaced(error: &anyhow::Error, shard: ShardId, latest: &Version) -> bool {
    let Some(PageError::Object(ObjectError::Missing(key) | ObjectError::Unreadable(key, _))) =
        error.downcast_ref()
    else {
        return false;
    };
    !latest.layers.iter().any(|layer| format_pack_key(shard, layer.reference.pack) == *key)
}

impl Bucket {
    pub async fn read_index(&self, shard: ShardId, layer: LayerRef) -> Result<LayerIndex> {
        let range = 0..layer.index_length as usize;
        self.read_layer_range(shard, layer, range, move |bytes| layer.decode_index(bytes)).await
    }

    /// Returns the images of `entries`, which are not empty, in ascending order and not diffs, with one request.
    pub async fn read_pages(
        &self,
        shard: ShardId,
        layer: LayerRef,
        entries: Vec<LayerPage>,
        page_size: u32,
    ) -> Result<Vec<(u32, Vec<u8>)>> {
        let start = entries[0].get_range(&layer).start;
        let range = start..entries[entries.len() - 1].get_range(&layer).end;
        let decode_pages = move |bytes: &[u8]| {
            let decode_page = |entry: &LayerPage| {
                let encoded = get_page_bytes(bytes, start, &layer, entry);
                Ok((entry.page_number, entry.decode(encoded, page_size)?))
            };
            entries.iter().map(decode_page).collect()
        };
        self.read_layer_range(shard, layer, range, decode_pages).await
    }

    /// Checks the index of `layer` and each of its pages. Without `page_size`, its first image decides that.
    pub async fn verify_layer(
        &self,
        shard: ShardId,
        layer: LayerRef,
        page_size: Option<u32>,
    ) -> Result<()> {
        let decode_layer = move |bytes: &[u8]| {
            let index = bytes.get(..layer.index_length as usize).unwrap_or_default();
            let mut page_size = page_size;
            layer.decode_index(index)?.0.iter().try_for_each(|entry| {
                let encoded = get_page_bytes(bytes, 0, &layer, entry);
                match entry.is_diff() {
                    true => entry.decode_diff(encoded).map(drop),
                    false => {
                        let size = page_size.get_or_insert_with(|| find_page_size(entry, encoded));
                        entry.decode(encoded, *size).map(drop)
                    }
                }
            })
        };
        self.read_layer_range(shard, layer, 0..layer.length as usize, decode_layer).await
    }

    pub async fn read_layer_range<T: Send + 'static>(
        &self,
        shard: ShardId,
        layer: LayerRef,
        range: Range<usize>,
        decode: impl Fn(&[u8]) -> Result<T, FormatError> + Send + 'static,
    ) -> Result<T> {
        let (store, key) = (self.store.clone(), format_pack_key(shard, layer.pack));
        let start = u64::from(layer.offset) + range.start as u64;
        // A corrupt index can give an empty range, which a store would refuse.
        let range = start..start + range.len().max(1) as u64;
        self.run_read(async move {
            let mut attempt_count = 1;
            loop {
                let bytes = store.read_range(&key, range.clone()).await?;
                match decode(&bytes) {
                    Ok(output) => return Ok(output),
                    Err(_) if attempt_count < MAX_ATTEMPT_COUNT => attempt_count += 1,
                    Err(error) => return Err(ObjectError::Unreadable(key, error).into()),
                }
            }
        })
        .await
    }
}

/// Returns the page size with which `encoded` has the hash of `entry`, or else the default.
fn find_page_size(entry: &LayerPage, encoded: &[u8]) -> u32 {
    let mut sizes = (0..u32::BITS).map(|shift| 1 << shift).filter(|size| is_valid_page_size(*size));
    sizes.find(|size| entry.decode(encoded, *size).is_ok()).unwrap_or(DEFAULT_PAGE_SIZE)
}

/// `bytes` start at offset `start` of `layer`. A range outside them yields no bytes, which fail to decode.
fn get_page_bytes<'a>(
    bytes: &'a [u8],
    start: usize,
    layer: &LayerRef,
    entry: &LayerPage,
) -> &'a [u8] {
    let range = entry.get_range(layer);
    bytes.get(range.start.wrapping_sub(start)..range.end.wrapping_sub(start)).unwrap_or_default()
}
