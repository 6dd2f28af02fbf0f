//! Allocates space in the cache file. The file is never synced, and its content is never trusted.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::CacheDevice;
use crate::slots::Slots;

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
        assert_eq!(previous_count, 1, "restore_blocks must precede every write_block");
        let restore_block = |(key, slots)| (key, DiskBlock { disk: self.clone(), slots });
        blocks.into_iter().map(restore_block).collect()
    }

    /// Returns `None` if the file would exceed its limit.
    pub fn write_block(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Option<DiskBlock>> {
        let slot_count = bytes.len().div_ceil(SLOT_BYTES);
        let slots = self.slots.lock().allocate_slots(slot_count as u32).into();
        let block = DiskBlock { disk: self.clone(), slots };
        if block.slots.len() < slot_count {
            return Ok(None);
        }
        for (position, range) in block.list_extents(0, bytes.len())? {
            self.device.write_at(&bytes[range], position)?;
        }
        Ok(Some(block))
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
        for (position, range) in self.list_extents(offset, buffer.len())? {
            self.disk.device.read_at(&mut buffer[range], position)?;
        }
        Ok(())
    }

    /// Returns the file position of each contiguous part of `length` bytes at `offset`, and its range
    /// within those bytes. Each costs a system call.
    fn list_extents(&self, offset: usize, length: usize) -> io::Result<Vec<(u64, Range<usize>)>> {
        let mut extents: Vec<(u64, Range<usize>)> = Vec::new();
        for (index, within_slot, range) in split_range(offset, length, SLOT_BYTES) {
            let slot = self.slots.get(index).ok_or(io::ErrorKind::UnexpectedEof)?;
            let position = get_slot_offset(*slot) + within_slot.start as u64;
            match extents.last_mut() {
                Some((start, last)) if *start + last.len() as u64 == position => {
                    last.end = range.end
                }
                _ => extents.push((position, range)),
            }
        }
        Ok(extents)
    }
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
