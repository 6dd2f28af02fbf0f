//! The blocks that a shard's owner has cached, which the next owner fetches in advance.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{DatabaseId, LayerRef, ShardId};
use flotilla_store::TrafficClass;

use crate::blocks::{Block, get_block_count, list_blocks};
use crate::{Layer, PackSet, PageStore};

/// Databases, each with the expected time until its next request, and its layers with ranges of their blocks.
pub type BlockList = Vec<(DatabaseId, Duration, Vec<(LayerRef, Vec<Range<usize>>)>)>;

/// While it exists, its blocks are evicted only for lack of space.
#[derive(Clone, Default)]
pub struct WorkingSet {
    blocks: Arc<[Block]>,
    size: u64,
}

impl WorkingSet {
    /// Takes the first of `blocks`, up to `max_bytes`.
    fn new(blocks: impl Iterator<Item = Block>, max_bytes: u64) -> Self {
        let mut size = 0;
        let blocks = blocks.take_while(|block| {
            size += block.get_length() as u64;
            size <= max_bytes
        });
        let mut blocks: Vec<_> = blocks.collect();
        // A snapshot's layers are adjacent in its pack, so in this order they share requests.
        blocks.sort_unstable_by_key(Block::get_position);
        Self { blocks: blocks.into(), size: size.min(max_bytes) }
    }

    pub fn from_layers(layers: &[Arc<Layer>], max_bytes: u64) -> Self {
        Self::new(list_blocks(layers), max_bytes)
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }
}

impl PageStore {
    pub fn list_cached_blocks(&self, layers: &[Arc<Layer>]) -> BlockList {
        let list_layer_blocks = |layer: &Arc<Layer>| {
            let mut ranges: Vec<Range<usize>> = Vec::new();
            let blocks = list_blocks(std::slice::from_ref(layer));
            for Block { index, .. } in blocks.filter(|block| self.is_block_cached(block)) {
                match ranges.last_mut().filter(|range| range.end == index) {
                    Some(range) => range.end += 1,
                    None => ranges.push(index..index + 1),
                }
            }
            (!ranges.is_empty()).then_some((layer.reference, ranges))
        };
        let list_database_blocks = |layers: &[Arc<Layer>]| {
            let blocks = Vec::from_iter(layers.iter().filter_map(list_layer_blocks));
            let group = Some(&layers[0].group).filter(|_| !blocks.is_empty())?;
            Some((group.database_id?, group.predict_interval(self.get_time()), blocks))
        };
        let databases = layers.chunk_by(|left, right| Arc::ptr_eq(&left.group, &right.group));
        databases.filter_map(list_database_blocks).collect()
    }

    /// Opens the first `max_bytes` of `list`, which is of another node's shard. It leaves out the databases that
    /// the cache would evict again, which are more for a standby than for the receiver of a move.
    pub fn open_working_set(
        self: &Arc<Self>,
        shard: ShardId,
        list: BlockList,
        is_standby: bool,
        max_bytes: u64,
    ) -> WorkingSet {
        let (packs, now) = (PackSet::new(shard, self.clone()), self.get_time());
        let blocks = list.into_iter().flat_map(|(database_id, interval, layers)| {
            let blocks = layers.into_iter().flat_map(|(reference, ranges)| {
                let layer = packs.open_layer(reference, Some(database_id));
                let indexes = ranges.into_iter().flatten();
                (indexes.take_while(move |index| *index < get_block_count(&reference)))
                    .map(move |index| Block { layer: layer.clone(), index })
            });
            let blocks = Vec::from_iter(blocks);
            let size = blocks.iter().map(|block| block.get_length() as u64).sum();
            let group = self.eviction_groups.open_group(Some(database_id), now);
            group.set_owner_interval(interval, is_standby, now);
            let is_kept = self.disk_cache.has_room_for(&group, size, now)
                || self.disk_cache.is_worth_updating(&group, size, now);
            if is_kept { blocks } else { Vec::new() }
        });
        WorkingSet::new(blocks, max_bytes)
    }

    pub fn has_working_set(&self, working_set: &WorkingSet) -> bool {
        working_set.blocks.iter().all(|block| self.is_block_cached(block))
    }

    /// Call it on `Pool::Background`. If it is cancelled, the blocks so far stay cached.
    pub async fn fetch_working_set(
        self: &Arc<Self>,
        working_set: &WorkingSet,
        class: TrafficClass,
    ) {
        self.prefetch_blocks(working_set.blocks.to_vec(), class).await;
    }

    /// Returns the size above which a prefetch would evict its own blocks, or those in use.
    pub fn get_max_prefetch_bytes(&self) -> u64 {
        self.disk_cache.capacity_bytes / 2
    }
}

#[cfg(test)]
mod tests {
    use flotilla_format::{Epoch, PackId};

    use super::*;
    use crate::fetches::split_into_requests;

    #[test]
    fn layers_of_one_pack_share_a_request_whatever_their_priority() {
        let layers = [(1, 20), (2, 0), (1, 0), (2, 10), (1, 10), (1, 30)].map(|(id, offset)| {
            let (region, index_length, index_hash, page_count) = Default::default();
            let (pack, length) = (PackId { epoch: Epoch(1), id }, 10);
            let reference =
                LayerRef { region, pack, offset, length, index_length, index_hash, page_count };
            Layer::open_detached(reference)
        });
        let working_set = WorkingSet::from_layers(&layers, 50);
        let requests = split_into_requests(working_set.blocks.iter(), |block| block);
        assert_eq!(requests.iter().map(Vec::len).collect::<Vec<_>>(), [3, 2]);
    }
}
