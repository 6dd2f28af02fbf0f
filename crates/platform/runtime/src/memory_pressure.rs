//! How close the process is to its memory bound. No pool counts threads, connections or the allocator's free
//! pages, so each pool also obeys this level.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryPressure {
    Normal,
    /// Databases get no memory beyond what ordinary requests need, and snapshots free the backlog.
    High,
    /// In addition, no write starts, and no client request is buffered.
    Critical,
}

static LEVEL: AtomicU8 = AtomicU8::new(MemoryPressure::Normal as u8);

impl MemoryPressure {
    pub fn from_usage(resident_bytes: u64, max_bytes: u64) -> Self {
        match resident_bytes * 10 / max_bytes {
            0..8 => Self::Normal,
            8 => Self::High,
            _ => Self::Critical,
        }
    }
}

pub fn get_memory_pressure() -> MemoryPressure {
    use MemoryPressure::{Critical, High, Normal};
    [Normal, High, Critical][usize::from(LEVEL.load(Ordering::Relaxed))]
}

/// Only a node's own process calls it, so the level is always normal in the simulator.
pub fn set_memory_pressure(level: MemoryPressure) {
    LEVEL.store(level as u8, Ordering::Relaxed);
}

/// Bounds the memory that no pool counts: the allocator's pages of each thread, stacks, and connection buffers.
pub trait ProcessMemory: Send + Sync {
    /// Returns whether the process must not grow. It measures anew, since the pressure can be too old for that.
    fn is_exhausted(&self) -> bool;

    /// Gives up the free memory that the allocator keeps for the calling thread.
    fn release_thread_memory(&self) {}
}

static PROCESS_MEMORY: OnceLock<Box<dyn ProcessMemory>> = OnceLock::new();

/// Only the first call has an effect. Without one, memory is never exhausted.
pub fn set_process_memory(memory: impl ProcessMemory + 'static) {
    PROCESS_MEMORY.get_or_init(|| Box::new(memory));
}

pub fn is_memory_exhausted() -> bool {
    PROCESS_MEMORY.get().is_some_and(|memory| memory.is_exhausted())
}

pub fn release_thread_memory() {
    PROCESS_MEMORY.get().inspect(|memory| memory.release_thread_memory());
}

#[test]
fn pressure_rises_at_80_and_90_percent() {
    use MemoryPressure::{Critical, High, Normal};
    let levels = [0, 79, 80, 89, 90, 200].map(|bytes| MemoryPressure::from_usage(bytes, 100));
    assert_eq!(levels, [Normal, Normal, High, High, Critical, Critical]);
}
