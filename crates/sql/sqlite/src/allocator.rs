//! SQLite's allocator, which charges each block to the connection that allocates it. SQLite's own
//! heap limit is process-wide, and needs the statistics mutex that serializes all threads.

use std::alloc::{self, Layout};
use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::Arc;

use rusqlite::ffi;

use crate::meter::Meter;
use crate::{Error, extension, scope};

/// Precedes each block.
struct Header {
    size_bytes: usize,
    meter: Option<Arc<Meter>>,
}

// `sqlite3_config` fails after SQLite's first use, which may be in any crate and on any thread.
ctor::declarative::ctor! {
    #[ctor(unsafe)]
    fn configure_sqlite() {
        let methods = ffi::sqlite3_mem_methods {
            xMalloc: Some(allocate),
            xFree: Some(free),
            xRealloc: Some(reallocate),
            xSize: Some(get_size),
            xRoundup: Some(round_up),
            xInit: Some(initialize),
            xShutdown: None,
            pAppData: ptr::null_mut(),
        };
        // SAFETY: No other thread exists yet. The arguments have the documented types, and SQLite
        // copies `methods`. These calls only assign global variables.
        let codes = unsafe {
            extension::install_hooks();
            [
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods),
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0),
                // Lookaside and page cache preallocation would cost 116 KiB per connection.
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_LOOKASIDE, 0, 0),
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_PAGECACHE, ptr::null_mut::<c_void>(), 0, 0),
            ]
        };
        assert_eq!(codes, [ffi::SQLITE_OK; 4], "sqlite3_config failed");
    }
}

fn get_layout(size_bytes: usize) -> Layout {
    Layout::from_size_align(size_of::<Header>() + size_bytes, align_of::<Header>().max(8))
        .expect("the size is a positive c_int")
}

/// Returns whether a block may grow by `increase_bytes`, to `block_bytes`.
fn charge_meter(meter: Option<&Meter>, increase_bytes: usize, block_bytes: usize) -> bool {
    let is_allowed = try_charge_meter(meter, increase_bytes, block_bytes);
    if !is_allowed && let Some(meter) = meter {
        meter.record_failed_allocation();
    }
    is_allowed
}

fn try_charge_meter(meter: Option<&Meter>, increase_bytes: usize, block_bytes: usize) -> bool {
    // Each level of a recursion allocates, and SQLite unwinds from a failed allocation.
    if scope::is_stack_exhausted() {
        let limit = scope::MAX_STACK_BYTES;
        let message =
            format!("the statement is nested too deeply: it needs over {limit} bytes of stack");
        scope::with_context(|context| context.set_cause(Error::new(ffi::SQLITE_NOMEM, message)));
        return false;
    }
    if scope::with_context(|context| context.record_allocation(block_bytes)) == Some(false) {
        return false;
    }
    let Some(Err(error)) = meter.map(|meter| meter.acquire(increase_bytes)) else { return true };
    scope::with_context(|context| context.set_cause(error.into()));
    false
}

unsafe extern "C" fn allocate(size: c_int) -> *mut c_void {
    let layout = get_layout(size as usize);
    let meter = scope::get_meter();
    if !charge_meter(meter.as_deref(), layout.size(), layout.size()) {
        return ptr::null_mut();
    }
    // SAFETY: The layout is not empty, and starts with room for an aligned header.
    unsafe {
        let header = alloc::alloc(layout).cast::<Header>();
        if header.is_null() {
            alloc::handle_alloc_error(layout);
        }
        header.write(Header { size_bytes: size as usize, meter });
        header.add(1).cast()
    }
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: SQLite passes a live, non-null block of this allocator, which follows its header.
    unsafe {
        let header = block.cast::<Header>().sub(1);
        let Header { size_bytes, meter } = header.read();
        let layout = get_layout(size_bytes);
        alloc::dealloc(header.cast(), layout);
        if let Some(meter) = meter {
            meter.release(layout.size());
        }
    }
}

unsafe extern "C" fn reallocate(block: *mut c_void, size: c_int) -> *mut c_void {
    let new_size = size as usize;
    // SAFETY: As in `free`. `realloc` moves the header with the block.
    unsafe {
        let header = block.cast::<Header>().sub(1);
        let old_size = (*header).size_bytes;
        let meter = (*header).meter.as_deref();
        if new_size > old_size {
            if !charge_meter(meter, new_size - old_size, new_size) {
                return ptr::null_mut();
            }
        } else if let Some(meter) = meter {
            meter.release(old_size - new_size);
        }
        let layout = get_layout(new_size);
        let header =
            alloc::realloc(header.cast(), get_layout(old_size), layout.size()).cast::<Header>();
        if header.is_null() {
            alloc::handle_alloc_error(layout);
        }
        (*header).size_bytes = new_size;
        header.add(1).cast()
    }
}

unsafe extern "C" fn get_size(block: *mut c_void) -> c_int {
    // SAFETY: As in `free`.
    unsafe { (*block.cast::<Header>().sub(1)).size_bytes as c_int }
}

unsafe extern "C" fn round_up(size: c_int) -> c_int {
    (size + 7) & !7
}

unsafe extern "C" fn initialize(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
