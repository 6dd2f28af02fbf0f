use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use flotilla_pages::CacheDevice;
use parking_lot::Mutex;

use crate::executor::random;
use crate::statistics::count_event;

const BLOCK_BYTES: usize = 4096;

/// A machine's cache volume. Its content outlives the process, unless `erase` is called.
#[derive(Default)]
pub struct Disk {
    blocks: Mutex<BTreeMap<u64, Box<[u8; BLOCK_BYTES]>>>,
    fault_probability: Mutex<f64>,
}

#[derive(Clone, Copy, PartialEq)]
enum DiskFault {
    Error,
    /// A write is lost, or a read leaves its buffer unchanged.
    NoEffect,
    WrongOffset,
    FlippedBit,
}

impl Disk {
    pub fn erase(&self) {
        self.blocks.lock().clear();
    }

    pub fn set_fault_probability(&self, probability: f64) {
        *self.fault_probability.lock() = probability;
    }

    /// Calls `visit` with each piece of the addressed bytes and that piece's range in the buffer.
    fn access_blocks(
        &self,
        mut offset: u64,
        length: usize,
        mut visit: impl FnMut(&mut [u8], Range<usize>),
    ) -> io::Result<()> {
        use DiskFault::*;
        let fault = random::generate_bool(*self.fault_probability.lock()).then(|| {
            count_event("fault.disk");
            random::choose_item(&[Error, NoEffect, WrongOffset, FlippedBit])
        });
        match fault {
            Some(Error) => return Err(io::ErrorKind::StorageFull.into()),
            Some(NoEffect) => return Ok(()),
            Some(WrongOffset) => offset = offset.saturating_sub(length as u64),
            Some(FlippedBit) | None => {}
        }
        let mut blocks = self.blocks.lock();
        let mut position = 0;
        while position < length {
            let address = offset + position as u64;
            let start = (address % BLOCK_BYTES as u64) as usize;
            let piece_length = (BLOCK_BYTES - start).min(length - position);
            let block = blocks.entry(address - start as u64);
            let piece = &mut block.or_insert_with(|| Box::new([0; _]))[start..][..piece_length];
            visit(piece, position..position + piece_length);
            if fault == Some(FlippedBit) && position == 0 {
                piece[random::generate_integer(0..piece_length)] ^= 1;
            }
            position += piece_length;
        }
        Ok(())
    }
}

impl CacheDevice for Disk {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        count_event("disk.read");
        self.access_blocks(offset, buffer.len(), |piece, range| {
            buffer[range].copy_from_slice(piece)
        })
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.access_blocks(offset, bytes.len(), |piece, range| piece.copy_from_slice(&bytes[range]))
    }
}
