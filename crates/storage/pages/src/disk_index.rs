//! Keeps the disk cache across a drain and a restart: the list of its blocks is saved in the cache file.
//!
//! A wrong list is harmless, since each read checks its bytes against hashes from the manifest.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_runtime::Pool;
use xxhash_rust::xxh3::xxh3_64;

use crate::blocks::BLOCK_BYTES;
use crate::disk::SLOT_BYTES;
use crate::disk_cache::BlockKey;
use crate::{CacheDevice, PageStore};

/// It bounds the time of a start. It covers a cache of 16 GB or more.
const MAX_BLOCK_COUNT: usize = 1 << 20;
const MAX_INDEX_BYTES: u64 = 64 * MAX_BLOCK_COUNT as u64;
/// Shards return to a restarted node within this time.
const RETENTION_TIME: Duration = Duration::from_secs(300);

/// Each block with its slots.
type DiskIndex = Vec<(BlockKey, Box<[u32]>)>;
/// At the start of the file: `hash_layout`, and the offset, length and hash of the index.
type Header = [[u8; 8]; 4];

/// A node with another layout or `max_bytes` starts with an empty cache.
fn hash_layout(max_bytes: u64) -> u64 {
    xxh3_64(format!("layers {SLOT_BYTES} {BLOCK_BYTES} {max_bytes}").as_bytes())
}

/// Returns the offset, length and hash of the index.
fn read_header(device: &dyn CacheDevice, max_bytes: u64) -> Option<[u64; 3]> {
    let mut header = Header::default();
    device.read_at(header.as_flattened_mut(), 0).ok()?;
    let [layout, offset, length, hash] = header.map(u64::from_le_bytes);
    (layout == hash_layout(max_bytes) && offset <= max_bytes && length <= MAX_INDEX_BYTES)
        .then_some([offset, length, hash])
}

/// Returns whether a node with a disk cache of `max_bytes` has saved its index in `device`.
pub fn has_disk_index(device: &dyn CacheDevice, max_bytes: u64) -> bool {
    read_header(device, max_bytes).is_some()
}

/// Also erases the header, because the slots are about to be reused.
fn take_index(device: &dyn CacheDevice, max_bytes: u64) -> Option<DiskIndex> {
    let [offset, length, hash] = read_header(device, max_bytes)?;
    device.write_at(Header::default().as_flattened(), 0).ok()?;
    let mut bytes = vec![0; length as usize];
    device.read_at(&mut bytes, offset).ok()?;
    let index: DiskIndex =
        (xxh3_64(&bytes) == hash).then(|| postcard::from_bytes(&bytes).ok())??;
    index.iter().all(|((_, block), _)| *block <= u32::MAX as usize / BLOCK_BYTES).then_some(index)
}

impl PageStore {
    /// Keeps the blocks of the layers that close from now on. Call it before a drain.
    pub fn retain_closed_layers(&self) {
        self.retains_closed_layers.store(true, Ordering::Relaxed);
    }

    /// Call it once the incarnation has stopped.
    pub fn save_disk_index(&self) -> io::Result<()> {
        let blocks = self.disk_cache.list_blocks().into_iter().take(MAX_BLOCK_COUNT);
        let index: DiskIndex =
            blocks.map(|(key, block)| (key, block.disk_block.slots.clone())).collect();
        if index.is_empty() {
            return Ok(());
        }
        let (bytes, offset) =
            (postcard::to_vec(&index).map_err(io::Error::other)?, self.disk.get_end_offset());
        let header: Header =
            [hash_layout(self.disk.max_bytes), offset, bytes.len() as u64, xxh3_64(&bytes)]
                .map(u64::to_le_bytes);
        self.disk.device.write_at(&bytes, offset)?;
        self.disk.device.write_at(header.as_flattened(), 0)
    }

    /// Call it before the first write to the disk.
    pub(crate) fn restore_disk_index(self: &Arc<Self>) {
        let Some(index) = take_index(&*self.disk.device, self.disk.max_bytes) else { return };
        // Each layer moves to the group of its database once it is opened.
        let group = self.eviction_groups.open_group(None, self.get_time());
        for (key, block) in self.disk.restore_blocks(index) {
            self.disk_cache.insert_block(key, &group, block);
        }
        let page_store = self.clone();
        self.store.get_runtime().spawn(Pool::Background, async move {
            page_store.store.get_runtime().sleep(RETENTION_TIME).await;
            page_store.evict_blocks_of_closed_layers();
        });
    }

    fn evict_blocks_of_closed_layers(&self) {
        for ((position, _), _) in self.disk_cache.list_blocks() {
            let layers = self.open_layers.lock();
            if !layers.contains_key(&position) {
                self.disk_cache.remove_layer(position);
            }
        }
    }
}

#[cfg(test)]
mod tests;
