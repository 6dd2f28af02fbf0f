//! How close the process is to its memory bound. The limits of all pools together exceed that bound,
//! since they are rarely full at once, so each pool also obeys this level.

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

#[test]
fn pressure_rises_at_80_and_90_percent() {
    use MemoryPressure::{Critical, High, Normal};
    let levels = [0, 79, 80, 89, 90, 200].map(|bytes| MemoryPressure::from_usage(bytes, 100));
    assert_eq!(levels, [Normal, Normal, High, High, Critical, Critical]);
}
