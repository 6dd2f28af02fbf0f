use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::Range;
use std::pin::Pin;

use bytes::Bytes;
use flotilla_format::{Epoch, LayerRef, PackId, ShardId};
use flotilla_runtime::{Platform, Runtime};
use flotilla_store::{
    ObjectEntry, ObjectVersion, PutCondition, Store, StoreBackend, StoreBackends, StoreError,
    StoredObject,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::*;
use crate::blocks::Block;
use crate::cache::PackPosition;
use crate::{CacheConfig, Layer, PackSet};

const SLOT_COUNT: u32 = 48;
const MAX_BYTES: u64 = SLOT_COUNT as u64 * SLOT_BYTES as u64;

/// Runs no task and answers no request.
struct Stub;

impl Platform for Stub {
    fn spawn(&self, _: Pool, _: BoxFuture<'static, ()>) {}
    fn spawn_blocking(&self, _: Box<dyn FnOnce() + Send>) {}
    fn block_on(&self, _: Pin<&mut (dyn Future<Output = ()> + Send)>) {}
    fn yield_blocking(&self) {}
    fn get_monotonic_time(&self) -> Duration {
        Duration::ZERO
    }
    fn get_unix_time(&self) -> Duration {
        Duration::ZERO
    }
    fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
        std::future::pending().boxed()
    }
    fn sleep_precisely(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration)
    }
    fn generate_random_u64(&self) -> u64 {
        0
    }
}

#[async_trait::async_trait]
impl StoreBackend for Stub {
    async fn put(&self, _: &str, _: Bytes, _: PutCondition) -> Result<ObjectVersion, StoreError> {
        unreachable!()
    }
    async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        unreachable!()
    }
    async fn list(&self, _: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        unreachable!()
    }
    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        unreachable!()
    }
}

fn open_page_store(file: &Arc<File>, disk_bytes: u64) -> Arc<PageStore> {
    let backends = StoreBackends { log: Arc::new(Stub), background: Arc::new(Stub) };
    let store = Store::new(Runtime::new(Arc::new(Stub)), &backends);
    PageStore::new(store, file.clone(), CacheConfig { memory_bytes: 1 << 20, disk_bytes })
}

fn create_position(pack: u8, offset: u32) -> PackPosition {
    (PackId { epoch: Epoch(1), id: pack.into() }, offset)
}

fn create_reference((pack, offset): PackPosition) -> LayerRef {
    let (region, index_length, index_hash, page_count) = Default::default();
    LayerRef { region, pack, offset, length: 40_000, index_length, index_hash, page_count }
}

fn create_block((position, index): BlockKey) -> Block {
    Block { layer: Layer::open_detached(create_reference(position)), index }
}

/// Each write is a pack, which is also the value of the block's bytes, and a length. Many overfill the cache.
fn generate_writes() -> impl Strategy<Value = Vec<(u8, usize)>> {
    vec((1..64u8, 1..=BLOCK_BYTES), 1..80)
}

fn list_slots(page_store: &PageStore) -> BTreeMap<BlockKey, Box<[u32]>> {
    let blocks = page_store.disk_cache.list_blocks().into_iter();
    blocks.map(|(key, block)| (key, block.disk_block.slots.clone())).collect()
}

fn save_cache(writes: &[(u8, usize)]) -> (Arc<File>, BTreeMap<BlockKey, Box<[u32]>>) {
    let file = Arc::new(tempfile::tempfile().unwrap());
    let page_store = open_page_store(&file, MAX_BYTES);
    page_store.write_to_disk(writes.iter().map(|&(pack, length)| {
        (create_block((create_position(pack, 0), 0)), vec![pack; length].into())
    }));
    page_store.save_disk_index().unwrap();
    (file, list_slots(&page_store))
}

/// Overwrites all free slots with zeros.
fn assert_each_slot_is_used_or_free(page_store: &PageStore) {
    let new_blocks: Vec<_> =
        std::iter::from_fn(|| page_store.disk.write_blocks(&[&[0; SLOT_BYTES]]).unwrap().pop())
            .collect();
    let mut slots: Vec<_> = list_slots(page_store).into_values().flatten().collect();
    slots.extend(new_blocks.iter().flat_map(|block| &block.slots));
    slots.sort_unstable();
    assert_eq!(slots, Vec::from_iter(1..SLOT_COUNT));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn saved_blocks_are_restored_once(writes in generate_writes()) {
        let (file, expected) = save_cache(&writes);
        let page_store = open_page_store(&file, MAX_BYTES);
        prop_assert!(!expected.is_empty());
        prop_assert_eq!(list_slots(&page_store), expected);
        assert_each_slot_is_used_or_free(&page_store);
        let lengths = BTreeMap::from_iter(writes);
        for (((pack, _), _), block) in page_store.disk_cache.list_blocks() {
            let mut bytes = vec![0; lengths[&(pack.id as u8)]];
            block.disk_block.read(&mut bytes, 0).unwrap();
            prop_assert!(bytes == vec![pack.id as u8; bytes.len()], "wrong bytes for {:?}", pack);
        }
        // The incarnation after a fence.
        prop_assert!(list_slots(&open_page_store(&file, MAX_BYTES)).is_empty());
    }

    #[test]
    fn damaged_header_or_index_yields_an_empty_cache(
        writes in generate_writes(),
        (is_header, is_truncation, byte_index) in any::<(bool, bool, Index)>(),
        mask in 1..=u8::MAX,
    ) {
        let (file, _) = save_cache(&writes);
        let [start, length, _] = read_header(&*file, MAX_BYTES).unwrap();
        let (start, length) = if is_header { (0, size_of::<Header>()) } else { (start, length as usize) };
        let (offset, mut byte) = (start + byte_index.index(length) as u64, [0]);
        file.read_at(&mut byte, offset).unwrap();
        file.write_at(&[byte[0] ^ mask], offset).unwrap();
        if is_truncation {
            file.set_len(offset).unwrap();
        }
        let page_store = open_page_store(&file, MAX_BYTES);
        prop_assert!(list_slots(&page_store).is_empty());
        assert_each_slot_is_used_or_free(&page_store);
    }

    #[test]
    fn wrong_index_with_a_valid_hash_neither_shares_nor_leaks_a_slot(
        blocks in vec((0..4u8, vec(prop_oneof![20 => 0..=SLOT_COUNT, 1 => any::<u32>()], 0..4)), 0..6),
    ) {
        let index: DiskIndex =
            blocks.into_iter().map(|(pack, slots)| ((create_position(pack, 0), 0), slots.into())).collect();
        let (file, bytes) = (save_cache(&[]).0, postcard::to_vec(&index).unwrap());
        let header = [hash_layout(MAX_BYTES), MAX_BYTES, bytes.len() as u64, xxh3_64(&bytes)];
        file.write_at(header.map(u64::to_le_bytes).as_flattened(), 0).unwrap();
        file.write_at(&bytes, MAX_BYTES).unwrap();
        let page_store = open_page_store(&file, MAX_BYTES);
        for (_, block) in page_store.disk_cache.list_blocks() {
            let is_complete = block.disk_block.get_size() >= BLOCK_BYTES as u64;
            prop_assert_eq!(block.disk_block.read(&mut [0; BLOCK_BYTES], 0).is_ok(), is_complete);
        }
        assert_each_slot_is_used_or_free(&page_store);
    }
}

#[test]
fn another_cache_size_yields_an_empty_cache() {
    for disk_bytes in [0, MAX_BYTES / 2, MAX_BYTES * 2] {
        let (file, _) = save_cache(&[(1, BLOCK_BYTES)]);
        assert!(list_slots(&open_page_store(&file, disk_bytes)).is_empty(), "{disk_bytes}");
    }
}

#[test]
fn only_blocks_of_open_layers_outlast_the_retention_time() {
    let page_store = open_page_store(&save_cache(&[]).0, MAX_BYTES);
    let keys = [(2, 100, 0), (2, 100, 1), (2, 99, 0), (2, 40_100, 0), (1, 100, 0), (3, 100, 0)]
        .map(|(pack, offset, index)| (create_position(pack, offset), index));
    page_store.write_to_disk(keys.map(|key| (create_block(key), Bytes::from_static(&[1]))));
    let packs = PackSet::new(ShardId(0), page_store.clone());
    let _layer = packs.open_layer(create_reference(keys[0].0), None);
    page_store.evict_blocks_of_closed_layers();
    let kept_keys = BTreeSet::from_iter(list_slots(&page_store).into_keys());
    assert_eq!(kept_keys, [keys[0], keys[1]].into());
}
