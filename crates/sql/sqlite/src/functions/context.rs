//! Replacements for the functions that read SQLite's process-wide random generator or the counters of a
//! pooled connection.

use std::ffi::c_int;
use std::slice;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rusqlite::ffi;

use super::{Arguments, register_function};
use crate::{MAX_VALUE_BYTES, scope};

pub(super) fn register(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    register_function(connection, c"random", 0, 0, generate_random_integer, &())?;
    register_function(connection, c"randomblob", 1, 0, generate_random_blob, &())?;
    register_function(connection, c"changes", 0, 0, get_change_count::<false>, &())?;
    register_function(connection, c"total_changes", 0, 0, get_change_count::<true>, &())
}

fn generate_random_u64() -> u64 {
    scope::with_context(|context| context.runtime.generate_random_u64())
        .expect("statements run in their connection's scope")
}

unsafe extern "C" fn generate_random_integer(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    _: Arguments,
) {
    // Like SQLite's version, it never returns the one value on which `abs` overflows.
    let integer = (generate_random_u64() as i64).max(-i64::MAX);
    // SAFETY: SQLite passes a valid context.
    unsafe { ffi::sqlite3_result_int64(call, integer) };
}

unsafe extern "C" fn generate_random_blob(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    arguments: Arguments,
) {
    // SAFETY: There is one argument. The block has `size` bytes, which are initialized before the
    // borrow, and SQLite takes its ownership.
    unsafe {
        let size = ffi::sqlite3_value_int64(*arguments).max(1) as u64;
        if size > MAX_VALUE_BYTES as u64 {
            return ffi::sqlite3_result_error_toobig(call);
        }
        let block = ffi::sqlite3_malloc64(size);
        if block.is_null() {
            return ffi::sqlite3_result_error_nomem(call);
        }
        block.write_bytes(0, size as usize);
        let mut seed = [0; 32];
        for chunk in seed.as_chunks_mut().0 {
            *chunk = generate_random_u64().to_le_bytes();
        }
        StdRng::from_seed(seed).fill_bytes(slice::from_raw_parts_mut(block.cast(), size as usize));
        ffi::sqlite3_result_blob64(call, block, size, Some(ffi::sqlite3_free));
    }
}

unsafe extern "C" fn get_change_count<const IS_TOTAL: bool>(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    _: Arguments,
) {
    let counters = scope::with_context(|context| context.change_counters.get()).unwrap_or_default();
    // SAFETY: SQLite passes a valid context, whose connection is open.
    unsafe {
        let handle = ffi::sqlite3_context_db_handle(call);
        let (change_count, total_change_count) = counters.translate(
            ffi::sqlite3_changes64(handle) as u64,
            ffi::sqlite3_total_changes64(handle) as u64,
        );
        let count = if IS_TOTAL { total_change_count } else { change_count };
        ffi::sqlite3_result_int64(call, count as i64);
    }
}
