//! Allocates space in the cache file. The file is never synced, and its content is never trusted.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::CacheDevice;

const SLOT_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Slots {
    free: Vec<u32>,
    allocated_count: u32,
}

pub(crate) struct Disk {
    device: Arc<dyn CacheDevice>,
    max_slot_count: u64,
    slots: Mutex<Slots>,
}

/// Bytes on the disk, whose slots are freed on drop.
pub(crate) struct DiskBlock {
    disk: Arc<Disk>,
    slots: Box<[u32]>,
}

impl Disk {
    pub fn new(device: Arc<dyn CacheDevice>, max_bytes: u64) -> Arc<Self> {
        let max_slot_count = max_bytes / SLOT_BYTES as u64;
        Arc::new(Self { device, max_slot_count, slots: Mutex::default() })
    }

    /// Returns `None` if the file would exceed its limit.
    pub fn write_block(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Option<DiskBlock>> {
        let slot_count = bytes.len().div_ceil(SLOT_BYTES);
        let slots = (0..slot_count).map_while(|_| self.allocate_slot()).collect();
        let block = DiskBlock { disk: self.clone(), slots };
        if block.slots.len() < slot_count {
            return Ok(None);
        }
        for (position, range) in block.list_extents(0, bytes.len())? {
            self.device.write_at(&bytes[range], position)?;
        }
        Ok(Some(block))
    }

    /// The most recently freed slot is used first, since it is likely still in the kernel's cache.
    fn allocate_slot(&self) -> Option<u32> {
        let mut slots = self.slots.lock();
        slots.free.pop().or_else(|| {
            let slot = slots.allocated_count;
            (u64::from(slot) < self.max_slot_count).then(|| {
                slots.allocated_count += 1;
                slot
            })
        })
    }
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
        self.disk.slots.lock().free.extend(self.slots.iter().rev());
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
