//! Allocates space in the cache file. The file is never synced, and its content is never trusted.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::slots::Slots;
use crate::{CacheDevice, Extent};

/// Most layers of small databases have only a few pages.
pub(crate) const SLOT_BYTES: usize = 4 << 10;

pub(crate) struct Disk {
    pub device: Arc<dyn CacheDevice>,
    pub max_bytes: u64,
    slots: Mutex<Slots>,
}

/// Bytes on the disk, whose slots are freed on drop.
pub(crate) struct DiskBlock {
    disk: Arc<Disk>,
    pub slots: Box<[u32]>,
}

impl Disk {
    pub fn new(device: Arc<dyn CacheDevice>, max_bytes: u64) -> Arc<Self> {
        let slots = Mutex::new(Slots::new(1, get_max_slot_count(max_bytes)));
        Arc::new(Self { device, max_bytes, slots })
    }

    pub fn get_end_offset(&self) -> u64 {
        get_slot_offset(self.slots.lock().allocated_count)
    }

    /// Allocates the given slots for each key. Returns nothing if a slot is invalid or occurs twice.
    pub fn restore_blocks<K>(
        self: &Arc<Self>,
        blocks: Vec<(K, Box<[u32]>)>,
    ) -> Vec<(K, DiskBlock)> {
        let mut used_slots: Vec<_> =
            blocks.iter().flat_map(|(_, slots)| slots).copied().chain([0]).collect();
        used_slots.sort_unstable();
        let last_slot = used_slots[used_slots.len() - 1];
        if !used_slots.is_sorted_by(u32::lt) || last_slot >= get_max_slot_count(self.max_bytes) {
            return Vec::new();
        }
        let mut slots = Slots::new(last_slot + 1, get_max_slot_count(self.max_bytes));
        used_slots.windows(2).for_each(|pair| slots.free_run(pair[0] + 1, pair[1] - pair[0] - 1));
        let previous_count = std::mem::replace(&mut *self.slots.lock(), slots).allocated_count;
        assert_eq!(previous_count, 1, "restore_blocks must precede every write_blocks");
        let restore_block = |(key, slots)| (key, DiskBlock { disk: self.clone(), slots });
        blocks.into_iter().map(restore_block).collect()
    }

    /// Writes `blocks` with one call of the device. It leaves out those from the first that would exceed the file's limit.
    pub fn write_blocks(self: &Arc<Self>, blocks: &[&[u8]]) -> io::Result<Vec<DiskBlock>> {
        // The kernel would read a part of a slot from the disk, so each block is padded.
        let get_padded_length = |bytes: &[u8]| bytes.len().next_multiple_of(SLOT_BYTES);
        let mut buffer = Vec::with_capacity(blocks.iter().copied().map(get_padded_length).sum());
        let slot_count = blocks.iter().map(|bytes| bytes.len().div_ceil(SLOT_BYTES) as u32);
        let slot_lists: Vec<_> = {
            let mut slots = self.slots.lock();
            slot_count.map(|count| slots.allocate_slots(count)).collect()
        };
        let create_block = |slots: Vec<u32>| DiskBlock { disk: self.clone(), slots: slots.into() };
        let mut disk_blocks: Vec<_> = slot_lists.into_iter().map(create_block).collect();
        let is_complete =
            |(block, bytes): &(&DiskBlock, &&[u8])| block.get_size() >= bytes.len() as u64;
        disk_blocks.truncate(disk_blocks.iter().zip(blocks).take_while(is_complete).count());
        for bytes in &blocks[..disk_blocks.len()] {
            buffer.extend_from_slice(bytes);
            buffer.resize(get_padded_length(&buffer), 0);
        }
        let slots: Vec<_> = disk_blocks.iter().flat_map(|block| &block.slots).copied().collect();
        if !slots.is_empty() {
            let extents = list_extents(&slots, 0, buffer.len()).collect();
            self.device.write_extents(buffer, extents)?;
        }
        Ok(disk_blocks)
    }
}

fn get_max_slot_count(max_bytes: u64) -> u32 {
    (max_bytes / SLOT_BYTES as u64).try_into().unwrap_or(u32::MAX)
}

fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * SLOT_BYTES as u64
}

impl DiskBlock {
    pub fn get_size(&self) -> u64 {
        (self.slots.len() * SLOT_BYTES) as u64
    }

    /// Fills `buffer` with the bytes at `offset` in the block.
    pub fn read(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        if (offset + buffer.len()) as u64 > self.get_size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        list_extents(&self.slots, offset, buffer.len()).try_for_each(|(position, range)| {
            self.disk.device.read_at(&mut buffer[range], position)
        })
    }
}

/// Returns each contiguous part of `length` bytes at `offset` in `slots`, which costs a system call.
fn list_extents(slots: &[u32], offset: usize, length: usize) -> impl Iterator<Item = Extent> {
    let mut run_end = 0;
    slots.chunk_by(|slot, next| slot + 1 == *next).filter_map(move |run| {
        let run_start = run_end;
        run_end += run.len() * SLOT_BYTES;
        let (start, end) = (offset.max(run_start), (offset + length).min(run_end));
        let position = get_slot_offset(run[0]) + (start - run_start) as u64;
        (start < end).then(|| (position, start - offset..end - offset))
    })
}

impl Drop for DiskBlock {
    fn drop(&mut self) {
        self.disk.slots.lock().free_slots(&self.slots);
    }
}

/// Splits `length` bytes at `offset` into units of `unit_bytes`. Returns each unit's index, the
/// range within that unit, and the range within the `length` bytes.
pub(crate) fn split_range(
    offset: usize,
    length: usize,
    unit_bytes: usize,
) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / unit_bytes..(offset + length).div_ceil(unit_bytes)).map(move |index| {
        let unit_start = index * unit_bytes;
        let (start, end) = (offset.max(unit_start), (offset + length).min(unit_start + unit_bytes));
        (index, start - unit_start..end - unit_start, start - offset..end - offset)
    })
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// The file is too small for all blocks, so their slots become fragmented and some batches are cut short.
    #[test]
    fn each_range_of_a_block_has_the_bytes_that_its_batch_wrote() {
        let disk = Disk::new(Arc::new(tempfile::tempfile().unwrap()), 64 * SLOT_BYTES as u64);
        let mut numbers = (0_u64..).map(|index| xxh3_64(&index.to_le_bytes()) as usize);
        let mut draw_below = |limit: usize| numbers.next().unwrap() % limit;
        let (mut cached, mut omitted_count) = (Vec::new(), 0);
        for _ in 0..500 {
            let contents: [Vec<u8>; 4] = std::array::from_fn(|_| {
                (0..=draw_below(8 * SLOT_BYTES)).map(|_| draw_below(256) as u8).collect()
            });
            let blocks = disk.write_blocks(&contents.each_ref().map(Vec::as_slice)).unwrap();
            omitted_count += contents.len() - blocks.len();
            cached.extend(blocks.into_iter().zip(contents));
            while cached.len() > 10 {
                let (block, expected) = cached.swap_remove(draw_below(cached.len()));
                let start = draw_below(expected.len());
                let mut bytes = vec![0; draw_below(expected.len() - start + 1)];
                block.read(&mut bytes, start).unwrap();
                assert!(bytes == expected[start..][..bytes.len()], "slots {:?}", block.slots);
            }
        }
        assert!((1..1000).contains(&omitted_count), "{omitted_count}");
    }
}
