use std::collections::BTreeSet;

use flotilla_format::{DatabaseId, Epoch, PackId};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::blocks::BLOCK_BYTES;
use crate::disk::Disk;
use crate::eviction_group::EvictionGroups;

const BLOCK_COUNT: usize = 256;

struct Fixture {
    cache: DiskCache,
    disk: Arc<Disk>,
    groups: EvictionGroups,
}

/// Each database has one layer.
fn create_key(database: u64, index: usize) -> BlockKey {
    ((PackId { epoch: Epoch(1), id: database }, 0), index)
}

impl Fixture {
    fn new() -> Self {
        Self {
            cache: DiskCache::new((BLOCK_COUNT * BLOCK_BYTES) as u64),
            disk: Disk::new(Arc::new(tempfile::tempfile().unwrap()), 1 << 30),
            groups: EvictionGroups::default(),
        }
    }

    fn open_group(&self, database: u64, seconds: u64) -> Arc<EvictionGroup> {
        self.groups.open_group(Some(DatabaseId(database.into())), Duration::from_secs(seconds))
    }

    /// Writes `block_count` blocks of `database`, and evicts after each.
    fn write_layer(&self, database: u64, block_count: usize, seconds: u64) {
        let group = self.open_group(database, seconds);
        for index in 0..block_count {
            let block = self.disk.write_blocks(&[&[0; BLOCK_BYTES]]).unwrap().remove(0);
            self.cache.insert_block(create_key(database, index), &group, block);
            self.cache.evict_excess(Duration::from_secs(seconds));
        }
    }

    fn count_blocks(&self, database: u64) -> usize {
        self.open_group(database, 0).get_cached_bytes() as usize / BLOCK_BYTES
    }
}

#[test]
fn large_idle_database_leaves_before_a_small_one_that_is_idle_for_longer() {
    let fixture = Fixture::new();
    fixture.write_layer(1, 2, 0);
    fixture.write_layer(2, 40, 90);
    fixture.write_layer(3, BLOCK_COUNT - 40, 100);
    assert_eq!([1, 2, 3].map(|id| fixture.count_blocks(id)), [2, 0, BLOCK_COUNT - 40]);
    assert_eq!(fixture.open_group(1, 0).eviction_count.load(Relaxed), 0);
}

#[test]
fn scan_of_a_large_database_keeps_its_used_and_new_blocks_and_other_databases() {
    let fixture = Fixture::new();
    fixture.write_layer(1, 40, 9);
    let group = fixture.open_group(2, 0);
    for index in 0..4 * BLOCK_COUNT {
        let block = fixture.disk.write_blocks(&[&[0; BLOCK_BYTES]]).unwrap().remove(0);
        fixture.cache.insert_block(create_key(2, index), &group, block);
        fixture.cache.evict_excess(Duration::from_secs(10));
        assert!(fixture.cache.get_block(create_key(2, 0)).is_some(), "after block {index}");
        assert!(fixture.cache.contains_block(create_key(2, index.saturating_sub(4))));
    }
    assert_eq!(fixture.count_blocks(1), 40);
}

#[test]
fn copy_of_a_standby_leaves_first_and_is_not_admitted_again() {
    let (fixture, now) = (Fixture::new(), Duration::from_secs(2));
    fixture.write_layer(1, 40, 0);
    let group = fixture.open_group(2, 0);
    group.set_owner_interval(Duration::from_secs(1), true, now);
    let has_room = || fixture.cache.has_room_for(&group, 40 * BLOCK_BYTES as u64, now);
    assert!(has_room());
    fixture.write_layer(2, 40, 2);
    fixture.write_layer(3, BLOCK_COUNT - 45, 2);
    assert_eq!([1, 2].map(|id| fixture.count_blocks(id)), [40, 0]);
    assert!(!has_room());
    group.end_standby(now);
    assert!(has_room());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 30, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn counts_equal_the_blocks_and_stay_within_the_capacity(
        steps in vec((0..5u8, 0..8u64, 0..BLOCK_COUNT / 2), 1..60),
    ) {
        let fixture = Fixture::new();
        for (seconds, (kind, database, count)) in (0..).zip(steps) {
            let key @ (position, _) = create_key(database, count);
            match kind {
                0 => drop(fixture.cache.remove_block(key)),
                1 => fixture.cache.remove_layer(position),
                2 => fixture.cache.set_group(position, &fixture.open_group(count as u64 % 8, seconds)),
                _ => fixture.write_layer(database, count, seconds),
            }
            let blocks = fixture.cache.list_blocks();
            prop_assert!(blocks.len() <= BLOCK_COUNT);
            prop_assert_eq!(fixture.cache.get_used_bytes(), (blocks.len() * BLOCK_BYTES) as u64);
            prop_assert_eq!((0..8).map(|id| fixture.count_blocks(id)).sum::<usize>(), blocks.len());
            let positions = BTreeSet::from_iter(blocks.iter().map(|((position, _), _)| *position));
            prop_assert!(positions.iter().eq(fixture.cache.layers.read().keys()));
        }
    }
}
