//! The process's memory allocator.

use std::fs::File;
use std::io;
use std::mem::replace;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::Context;
use flotilla_runtime::{MemoryPressure, ProcessMemory, set_memory_pressure, set_process_memory};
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
/// Below this percentage of its memory bound, a node keeps its freed memory.
const MIN_PURGED_PERCENT: u64 = 40;
/// Above this percentage, a node keeps at most `MAX_GROWTH_BYTES` of freed memory. A smaller node would purge
/// what its next commits need again.
const LARGE_PERCENT: u64 = 60;
const MAX_GROWTH_BYTES: u64 = 128 << 20;
/// Without growth, memory that was freed since the last purge is returned after this time.
const PURGE_PERIOD: Duration = Duration::from_secs(20);
/// Above this percentage, the process gets no new huge pages, and a purge splits them. Without them a commit
/// takes an eighth more time, so it is only `MAX_GROWTH_BYTES` below the memory pressure (`journal/memory-plan.md`).
const MAX_HUGE_PAGE_PERCENT: u64 = 75;
const EXHAUSTED_PERCENT: u64 = 95;
/// A core faults in a few MB in this time. A measurement for each reservation took 5% of a node's time.
const MEASUREMENT_LIFETIME_US: u64 = 500;
const HUGE_PAGE_KIB: i64 = 2048;
const ALLOCATOR_SLICE_KIB: i64 = 64;
const CHECK_PERIOD: Duration = Duration::from_millis(50);
/// Its second field is the resident size, in pages.
const STATISTICS_PATH: &str = "/proc/self/statm";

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

struct ResidentMemory {
    statistics: Arc<File>,
    max_bytes: u64,
    /// Whether the last sample was above `LARGE_PERCENT`. A smaller process saves the system calls.
    is_large: Arc<AtomicBool>,
    start_time: Instant,
    /// The microseconds since `start_time` until which the last measurement below `EXHAUSTED_PERCENT` applies.
    valid_until_us: AtomicU64,
}

impl ProcessMemory for ResidentMemory {
    fn is_exhausted(&self) -> bool {
        if !self.is_large.load(Relaxed) {
            return false;
        }
        let now_us = self.start_time.elapsed().as_micros() as u64;
        if now_us < self.valid_until_us.load(Relaxed) {
            return false;
        }
        let is_exhausted = read_resident_bytes(&self.statistics)
            .is_ok_and(|bytes| bytes * 100 / self.max_bytes >= EXHAUSTED_PERCENT);
        if !is_exhausted {
            self.valid_until_us.store(now_us + MEASUREMENT_LIFETIME_US, Relaxed);
        }
        is_exhausted
    }

    fn release_thread_memory(&self) {
        mimalloc::collect(false);
    }
}

/// Starts a thread that keeps the resident size below `max_bytes`. It returns freed memory to the kernel,
/// or the peaks of different pools would add up. If that is not enough, it raises the memory pressure.
pub fn start_memory_monitor(max_bytes: u64) -> anyhow::Result<()> {
    // It stays open, because the process may have no free descriptor when it is short of memory.
    let statistics = File::open(STATISTICS_PATH)
        .and_then(|file| read_resident_bytes(&file).map(|_| Arc::new(file)))
        .with_context(|| format!("cannot read {STATISTICS_PATH}"))?;
    let was_large = Arc::new(AtomicBool::new(false));
    set_process_memory(ResidentMemory {
        statistics: statistics.clone(),
        max_bytes,
        is_large: was_large.clone(),
        start_time: Instant::now(),
        valid_until_us: AtomicU64::new(0),
    });
    let allows_huge_pages = rustix::thread::transparent_huge_pages_are_disabled() == Ok(false);
    let monitor_memory = move || {
        let (mut purge_time, mut purged_bytes) = (Instant::now(), 0);
        let mut has_avoided_huge_pages = false;
        loop {
            std::thread::sleep(CHECK_PERIOD);
            let Ok(mut resident_bytes) = read_resident_bytes(&statistics) else { continue };
            let percent = resident_bytes * 100 / max_bytes;
            let is_large = percent >= LARGE_PERCENT;
            was_large.store(is_large, Relaxed);
            let avoids_huge_pages = percent >= MAX_HUGE_PAGE_PERCENT;
            if replace(&mut has_avoided_huge_pages, avoids_huge_pages) != avoids_huge_pages
                && allows_huge_pages
            {
                // They make the unused parts of each thread's pages resident, which doubles its memory.
                _ = rustix::thread::disable_transparent_huge_pages(avoids_huge_pages);
            }
            let is_due = (is_large && resident_bytes > purged_bytes + MAX_GROWTH_BYTES)
                || purge_time.elapsed() > PURGE_PERIOD
                || MemoryPressure::from_usage(resident_bytes, max_bytes) > MemoryPressure::Normal;
            if is_due && percent >= MIN_PURGED_PERCENT {
                purge_memory(avoids_huge_pages);
                resident_bytes = read_resident_bytes(&statistics).unwrap_or(resident_bytes);
                (purge_time, purged_bytes) = (Instant::now(), resident_bytes);
            }
            let pressure = MemoryPressure::from_usage(resident_bytes, max_bytes);
            set_memory_pressure(pressure);
            metrics::gauge!("flotilla_memory_pressure").set(f64::from(pressure as u8));
            metrics::gauge!("flotilla_memory_bound_bytes").set(max_bytes as f64);
        }
    };
    std::thread::Builder::new().name("memory".to_owned()).spawn(monitor_memory)?;
    Ok(())
}

fn purge_memory(splits_huge_pages: bool) {
    let min_size_kib = if splits_huge_pages { ALLOCATOR_SLICE_KIB } else { HUGE_PAGE_KIB };
    mimalloc::option_set(mi_option_arena_purge_min_size, min_size_kib);
    mimalloc::collect(true);
    metrics::counter!("flotilla_allocator_purges_total").increment(1);
}

fn read_resident_bytes(statistics: &File) -> io::Result<u64> {
    let mut buffer = [0; 256];
    let length = statistics.read_at(&mut buffer, 0)?;
    let text = String::from_utf8_lossy(&buffer[..length]);
    let page_count = text.split(' ').nth(1).and_then(|field| field.parse::<u64>().ok());
    Ok(page_count.ok_or(io::ErrorKind::InvalidData)? * rustix::param::page_size() as u64)
}
