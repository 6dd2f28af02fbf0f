//! Writes blocks to the disk cache in batches, since each call of the device wakes another thread and waits for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::blocks::{BLOCK_BYTES, Block, list_blocks};
use crate::disk::SLOT_BYTES;
use crate::{Layer, PageStore};

const MAX_BATCH_BYTES: u64 = 1 << 20;
/// The part of the disk that is not cached blocks holds this many batches.
const BATCHES_PER_RESERVE: u64 = 8;
/// Fetched blocks are written once there are this many, or after `WRITE_DELAY`.
const MIN_BATCH_BLOCK_COUNT: usize = 32;
const WRITE_DELAY: Duration = Duration::from_millis(100);

/// A fetched block. Without its bytes, it is written only if it is still among the recent blocks.
pub(crate) type UnwrittenBlock = (Block, Option<Bytes>);

impl PageStore {
    /// Caches the `layers` of a pack that this node has just written.
    pub(crate) fn cache_layers(&self, layers: &[Arc<Layer>], pack_bytes: &Bytes) {
        self.write_to_disk(list_blocks(layers).map(|block| {
            let range = block.get_range();
            (block, pack_bytes.slice(range.start as usize..range.end as usize))
        }));
    }

    /// Queues `blocks`. If that fills a batch, it returns once the disk has them. `permit` is held until then.
    pub(crate) async fn write_fetched_blocks(
        &self,
        blocks: Vec<UnwrittenBlock>,
        permit: impl Send,
    ) {
        let (previous_count, count) = {
            let mut queue = self.unwritten_blocks.lock();
            let previous_count = queue.len();
            queue.extend(blocks);
            (previous_count, queue.len())
        };
        if count < MIN_BATCH_BLOCK_COUNT {
            drop(permit);
            // The task that found the queue empty writes it.
            if previous_count > 0 || count == 0 {
                return;
            }
            self.store.get_runtime().sleep(WRITE_DELAY).await;
        }
        let _write_permit = self.disk_write_permits.acquire().await;
        // Their layers stay open until the end, so that closing one evicts what is written here.
        let mut blocks = std::mem::take(&mut *self.unwritten_blocks.lock());
        self.write_to_disk(blocks.iter_mut().filter_map(|(block, bytes)| {
            let bytes = bytes.take().or_else(|| self.get_recent_block(block.get_position()));
            if bytes.is_none() {
                metrics::counter!("flotilla_cache_skipped_writes_total").increment(1);
            }
            Some((block.clone(), bytes?))
        }));
    }

    pub(crate) fn write_to_disk(&self, blocks: impl IntoIterator<Item = (Block, Bytes)>) {
        // A batch is written before its insertion evicts other blocks.
        let reserve_bytes = self.disk.max_bytes.saturating_sub(self.disk_cache.capacity_bytes);
        let max_bytes = MAX_BATCH_BYTES.min(reserve_bytes / BATCHES_PER_RESERVE) as usize;
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for (block, bytes) in blocks {
            batch_bytes += bytes.len().next_multiple_of(SLOT_BYTES);
            batch.push((block, bytes));
            if batch_bytes + BLOCK_BYTES > max_bytes {
                self.write_batch(&batch);
                (batch, batch_bytes) = (Vec::new(), 0);
            }
        }
        self.write_batch(&batch);
    }

    fn write_batch(&self, batch: &[(Block, Bytes)]) {
        let contents: Vec<_> = batch.iter().map(|(_, bytes)| &bytes[..]).collect();
        match self.disk.write_blocks(&contents) {
            Ok(disk_blocks) => {
                for ((block, _), disk_block) in batch.iter().zip(disk_blocks) {
                    self.disk_cache.insert_block(block.get_key(), &block.layer.group, disk_block);
                }
                self.disk_cache.evict_excess(self.get_time());
            }
            Err(_) => metrics::counter!("flotilla_cache_disk_errors_total").increment(1),
        }
    }
}
