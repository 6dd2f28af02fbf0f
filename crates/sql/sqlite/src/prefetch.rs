//! Loads a connection's state into the processor's cache (journal/sql-cpu.md).
//!
//! Another core has usually run the connection's last request. SQLite reaches its structures through a chain of
//! pointers, and would wait for each cache line in turn.

use std::ffi::c_void;
use std::sync::Arc;

use rusqlite::ffi;

use crate::Connection;
use crate::context::Context;
use crate::meter::Meter;

/// `FlotillaAddresses` of `build/prefetch.c`.
#[repr(C)]
struct SqliteAddresses([*const c_void; 6]);

unsafe extern "C" {
    fn flotilla_list_addresses(handle: *mut ffi::sqlite3) -> SqliteAddresses;
    // A prefetch accepts any address.
    safe fn flotilla_prefetch_connection(addresses: &SqliteAddresses);
    safe fn flotilla_prefetch_range(start: *const c_void, size_bytes: usize);
}

pub(crate) struct StateAddresses {
    sqlite: SqliteAddresses,
    meter: *const Meter,
}

impl StateAddresses {
    pub fn new(handle: &rusqlite::Connection, context: &Context) -> Self {
        // SAFETY: The handle is open.
        let sqlite = unsafe { flotilla_list_addresses(handle.handle()) };
        Self { sqlite, meter: Arc::as_ptr(&context.meter) }
    }
}

impl Connection {
    /// Starts to load what every statement uses, without waiting for it.
    pub fn prefetch_state(&self) {
        flotilla_prefetch_range(Arc::as_ptr(&self.context).cast(), size_of::<Context>());
        flotilla_prefetch_range(self.state_addresses.meter.cast(), size_of::<Meter>());
        flotilla_prefetch_connection(&self.state_addresses.sqlite);
    }
}
