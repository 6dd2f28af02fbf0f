//! SQL functions that the bundled SQLite lacks, or whose built-in versions do not suit a shared server.
//! They use the C interface, because `rusqlite` panics when reading an argument passes the memory limit.

mod context;
mod math;
mod quadratic;
mod regexp;

use std::ffi::{CStr, c_int};
use std::ptr;

pub(crate) use quadratic::Builtins;
use rusqlite::ffi;

type Arguments = *mut *mut ffi::sqlite3_value;
type Callback = unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, Arguments);

/// Adds the math functions and `regexp`, which a schema may use, to any connection.
pub fn register_functions(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    math::register(connection)?;
    regexp::register(connection)
}

/// Replaces built-in functions with versions that need the connection's `Context`.
pub(crate) fn replace_builtin_functions(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    context::register(connection)?;
    quadratic::register(connection)
}

/// `callback` must expect `argument_count` arguments, and user data of type `T`.
fn register_function<T>(
    connection: &rusqlite::Connection,
    name: &CStr,
    argument_count: c_int,
    flags: c_int,
    callback: Callback,
    user_data: &'static T,
) -> rusqlite::Result<()> {
    // SAFETY: The handle is open, and `user_data` is static.
    let code = unsafe {
        ffi::sqlite3_create_function_v2(
            connection.handle(),
            name.as_ptr(),
            argument_count,
            ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS | flags,
            ptr::from_ref(user_data).cast_mut().cast(),
            Some(callback),
            None,
            None,
            None,
        )
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

/// # Safety
/// `call` is the context of a running function.
unsafe fn return_error(call: *mut ffi::sqlite3_context, error: &crate::Error) {
    let message = error.to_string();
    // SAFETY: SQLite copies the message.
    unsafe {
        ffi::sqlite3_result_error(call, message.as_ptr().cast(), message.len() as c_int);
        ffi::sqlite3_result_error_code(call, error.get_code());
    }
}
