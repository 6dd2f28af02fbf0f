//! The process's memory allocator.

use std::time::{Duration, Instant};

use flotilla_system::ThreadCache;
use mimalloc::MiMalloc;
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_purge_delay,
    mi_option_set_default,
};

#[global_allocator]
static ALLOCATOR: ThreadCache<MiMalloc> = ThreadCache(MiMalloc);

/// Snapshots free memory that commits need again within a snapshot period.
const PURGE_DELAY_MS: i64 = 60_000;
const NEVER_PURGE_IMMEDIATELY_KIB: i64 = 1 << 30;
/// Below this resident size, a node keeps its freed memory.
const MIN_PURGED_RESIDENT_BYTES: u64 = 1536 << 20;
/// The most freed memory that a node above that size keeps.
const MAX_GROWTH_BYTES: u64 = 128 << 20;
/// Without growth, memory that was freed since the last purge is returned after this time.
const PURGE_PERIOD: Duration = Duration::from_secs(20);
/// Above this resident size, a purge also splits huge pages, which slows the memory that remains.
const MAX_HUGE_PAGE_RESIDENT_BYTES: u64 = 2560 << 20;
const HUGE_PAGE_KIB: i64 = 2048;
const ALLOCATOR_SLICE_KIB: i64 = 64;
const CHECK_PERIOD: Duration = Duration::from_millis(100);

/// Keeps freed memory in the process. Returning it to the kernel and faulting it in again stalls
/// threads for milliseconds, above all in a virtual machine: see `journal/commit-path.md`.
#[expect(unsafe_code, reason = "mimalloc has no safe interface for its options")]
pub fn configure_allocator() {
    // SAFETY: setting options is not thread-safe, and `main` calls this before it starts a thread.
    unsafe {
        mi_option_set_default(mi_option_purge_delay, PURGE_DELAY_MS);
        mi_option_set_default(mi_option_arena_purge_immediate_size, NEVER_PURGE_IMMEDIATELY_KIB);
    }
}

/// Starts a thread that returns freed memory to the kernel while the process is large. Otherwise the
/// peaks of different pools would add up, since freed memory often has the wrong size to be reused.
pub fn start_purging() -> std::io::Result<()> {
    let purge_when_large = || {
        let (mut purge_time, mut purged_resident_bytes) = (Instant::now(), 0);
        while let Some(resident_bytes) = read_resident_bytes() {
            let is_due = resident_bytes > purged_resident_bytes + MAX_GROWTH_BYTES
                || purge_time.elapsed() > PURGE_PERIOD;
            if is_due && resident_bytes > MIN_PURGED_RESIDENT_BYTES {
                let is_near_bound = resident_bytes > MAX_HUGE_PAGE_RESIDENT_BYTES;
                let min_size_kib = if is_near_bound { ALLOCATOR_SLICE_KIB } else { HUGE_PAGE_KIB };
                mimalloc::option_set(mi_option_arena_purge_min_size, min_size_kib);
                mimalloc::collect(true);
                metrics::counter!("flotilla_allocator_purges_total").increment(1);
                purge_time = Instant::now();
                purged_resident_bytes = read_resident_bytes().unwrap_or(0);
            }
            std::thread::sleep(CHECK_PERIOD);
        }
    };
    std::thread::Builder::new().name("purge".to_owned()).spawn(purge_when_large).map(drop)
}

/// Returns `None` on a system other than Linux.
fn read_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
