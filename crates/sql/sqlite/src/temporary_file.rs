//! Temporary tables, sorter runs and VACUUM's copy, in memory. Unlike `temp_store=MEMORY`, files keep
//! each uninterruptible in-memory sort to about 1 MiB.

use std::sync::Arc;

use crate::MemoryLimitError;
use crate::meter::{Charge, Meter};

const BLOCK_BYTES: usize = 16 * 1024;

pub(crate) struct TemporaryFile {
    /// Bytes past `size_bytes` are zero.
    blocks: Vec<Box<[u8]>>,
    size_bytes: usize,
    charge: Charge,
}

impl TemporaryFile {
    pub fn new(meter: Arc<Meter>) -> Self {
        Self { blocks: Vec::new(), size_bytes: 0, charge: Charge::new(meter) }
    }

    pub fn get_size(&self) -> u64 {
        self.size_bytes as u64
    }

    /// Fills `buffer`, with zeros past the end of the file. Returns whether it lies within the file.
    pub fn read(&self, mut offset: usize, mut buffer: &mut [u8]) -> bool {
        let is_complete = offset + buffer.len() <= self.size_bytes;
        while let Some(block) = self.blocks.get(offset / BLOCK_BYTES).filter(|_| !buffer.is_empty())
        {
            let source = &block[offset % BLOCK_BYTES..];
            let (target, remainder) = buffer.split_at_mut(source.len().min(buffer.len()));
            target.copy_from_slice(&source[..target.len()]);
            offset += target.len();
            buffer = remainder;
        }
        buffer.fill(0);
        is_complete
    }

    pub fn write(&mut self, mut offset: usize, mut data: &[u8]) -> Result<(), MemoryLimitError> {
        if offset + data.len() > self.size_bytes {
            self.resize(offset + data.len())?;
        }
        while !data.is_empty() {
            let target = &mut self.blocks[offset / BLOCK_BYTES][offset % BLOCK_BYTES..];
            let (source, remainder) = data.split_at(target.len().min(data.len()));
            target[..source.len()].copy_from_slice(source);
            offset += source.len();
            data = remainder;
        }
        Ok(())
    }

    pub fn resize(&mut self, size_bytes: usize) -> Result<(), MemoryLimitError> {
        let block_count = size_bytes.div_ceil(BLOCK_BYTES);
        self.charge.grow(block_count * BLOCK_BYTES)?;
        self.charge.shrink(block_count * BLOCK_BYTES);
        self.blocks.resize_with(block_count, || vec![0; BLOCK_BYTES].into());
        if size_bytes < self.size_bytes
            && let Some(block) = self.blocks.get_mut(size_bytes / BLOCK_BYTES)
        {
            block[size_bytes % BLOCK_BYTES..].fill(0);
        }
        self.size_bytes = size_bytes;
        Ok(())
    }
}
