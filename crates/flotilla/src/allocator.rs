//! The process's memory allocator.

use flotilla_system::ThreadCache;
use mimalloc::MiMalloc;
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_purge_delay, mi_option_set_default,
};

#[global_allocator]
static ALLOCATOR: ThreadCache<MiMalloc> = ThreadCache(MiMalloc);

/// Snapshots free memory that commits need again within a snapshot period.
const PURGE_DELAY_MS: i64 = 60_000;
const NEVER_PURGE_IMMEDIATELY_KIB: i64 = 1 << 30;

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
