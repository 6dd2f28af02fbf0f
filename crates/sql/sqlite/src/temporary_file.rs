//! Temporary tables, sorter runs, large journals and VACUUM's copy. Unlike `temp_store=MEMORY`, files keep
//! each uninterruptible in-memory sort to about 1 MiB.

use std::sync::Arc;

use crate::meter::Meter;
use crate::page_map::{PageMap, Residency};
use crate::{Error, Page, VolumeError};

const BLOCK_BYTES: usize = 4096;
/// A statement can have several temporary files beside its changed pages.
const THRESHOLD_DIVISOR: usize = 4;

pub(crate) struct TemporaryFile {
    /// Missing blocks, and the bytes past `size_bytes`, are zero.
    blocks: PageMap,
    size_bytes: u64,
    residency: Residency,
    /// A journal's records are not aligned, so consecutive reads share blocks.
    last_read_block: Option<(u32, Page)>,
}

/// Returns the block that has the byte at `offset`, and that byte's offset in it.
fn locate_byte(offset: u64) -> Result<(u32, usize), VolumeError> {
    let index = u32::try_from(offset / BLOCK_BYTES as u64).ok().filter(|&index| index < u32::MAX);
    let index = index
        .ok_or_else(|| VolumeError::Failed(format!("a temporary file has no offset {offset}")))?;
    Ok((index, (offset % BLOCK_BYTES as u64) as usize))
}

impl TemporaryFile {
    pub fn new(meter: Arc<Meter>) -> Self {
        let residency = Residency::new(meter, BLOCK_BYTES, THRESHOLD_DIVISOR);
        Self { blocks: PageMap::default(), size_bytes: 0, residency, last_read_block: None }
    }

    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    /// Fills `buffer`, with zeros past the end of the file. Returns whether it lies within the file.
    pub fn read(&mut self, mut offset: u64, mut buffer: &mut [u8]) -> Result<bool, VolumeError> {
        while !buffer.is_empty() {
            let (index, start) = locate_byte(offset)?;
            let (target, remainder) = buffer.split_at_mut(buffer.len().min(BLOCK_BYTES - start));
            if self.last_read_block.as_ref().is_none_or(|(last_index, _)| *last_index != index) {
                self.last_read_block = self.blocks.read_page(index)?.map(|block| (index, block));
            }
            match &self.last_read_block {
                Some((_, block)) => target.copy_from_slice(&block[start..][..target.len()]),
                None => target.fill(0),
            }
            offset += target.len() as u64;
            buffer = remainder;
        }
        Ok(offset <= self.size_bytes)
    }

    pub fn write(&mut self, mut offset: u64, mut data: &[u8]) -> Result<(), Error> {
        self.last_read_block = None;
        while !data.is_empty() {
            let (index, start) = locate_byte(offset)?;
            let (source, remainder) = data.split_at(data.len().min(BLOCK_BYTES - start));
            if let Some(block) = self.blocks.resident.get_mut(&index) {
                Arc::make_mut(block)[start..][..source.len()].copy_from_slice(source);
            } else {
                self.residency.reserve_page(&mut [&mut self.blocks])?;
                let block = if source.len() == BLOCK_BYTES {
                    source.to_vec()
                } else {
                    let old_block = self.blocks.read_page(index)?;
                    let mut block =
                        old_block.map_or_else(|| vec![0; BLOCK_BYTES], Arc::unwrap_or_clone);
                    block[start..][..source.len()].copy_from_slice(source);
                    block
                };
                self.blocks.resident.insert(index, block.into());
            }
            offset += source.len() as u64;
            self.size_bytes = self.size_bytes.max(offset);
            data = remainder;
        }
        Ok(())
    }

    pub fn resize(&mut self, size_bytes: u64) -> Result<(), Error> {
        if size_bytes < self.size_bytes {
            let (index, start) = locate_byte(size_bytes)?;
            if start > 0 {
                self.write(size_bytes, &[0; BLOCK_BYTES][start..])?;
            }
            self.last_read_block = None;
            self.blocks.truncate(index + u32::from(start > 0));
            self.residency.release_pages(&[&mut self.blocks]);
        }
        self.size_bytes = size_bytes;
        Ok(())
    }
}
