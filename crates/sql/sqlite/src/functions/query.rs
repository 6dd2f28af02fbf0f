//! A query that a table-valued function runs on the connection of its statement.

use std::ffi::{CStr, c_int};
use std::ptr;

use rusqlite::ffi;
use rusqlite::types::ValueRef;

use super::call::{Call, CallResult, Exit};
use super::table::{Output, Rows};
use crate::{Error, read_column};

/// Its owner is a call or a cursor, which the connection outlives.
pub(super) struct Query {
    handle: *mut ffi::sqlite3,
    statement: *mut ffi::sqlite3_stmt,
}

impl Query {
    /// `sql` is one statement, with a parameter for each of `arguments`, which are texts or blobs.
    pub fn prepare(call: &Call, sql: &str, arguments: &[ValueRef]) -> CallResult<Self> {
        let mut query = Self { handle: call.handle, statement: ptr::null_mut() };
        let (start, size, tail) = (sql.as_ptr().cast(), sql.len() as c_int, ptr::null_mut());
        // SAFETY: The handle is open, and SQLite copies the arguments.
        unsafe {
            let code =
                ffi::sqlite3_prepare_v2(call.handle, start, size, &mut query.statement, tail);
            query.check_code(code)?;
            for (argument, number) in arguments.iter().zip(1..) {
                let bytes = argument.as_bytes().expect("the argument is a text or a blob");
                let (statement, start, size) =
                    (query.statement, bytes.as_ptr(), bytes.len() as c_int);
                let copy = ffi::SQLITE_TRANSIENT();
                query.check_code(match argument {
                    ValueRef::Text(_) => {
                        ffi::sqlite3_bind_text(statement, number, start.cast(), size, copy)
                    }
                    _ => ffi::sqlite3_bind_blob(statement, number, start.cast(), size, copy),
                })?;
            }
        }
        Ok(query)
    }

    /// Returns a column of the current row. A value of another type than TEXT yields an empty text.
    pub fn get_text(&self, index: usize) -> CallResult<&str> {
        // SAFETY: The statement is valid, and `step` cannot be called while the value is borrowed.
        match unsafe { read_column(self.statement, index) } {
            Some(ValueRef::Text(text)) => Ok(str::from_utf8(text).unwrap_or_default()),
            Some(_) => Ok(""),
            None => Err(Exit::from_code(ffi::SQLITE_NOMEM)),
        }
    }

    fn check_code(&self, code: c_int) -> CallResult<c_int> {
        if matches!(code, ffi::SQLITE_OK | ffi::SQLITE_ROW | ffi::SQLITE_DONE) {
            return Ok(code);
        }
        // SAFETY: The handle is open, and the message is copied before its next call.
        let message = unsafe { CStr::from_ptr(ffi::sqlite3_errmsg(self.handle)) };
        Err(Exit::Error(Error::new(code, message.to_string_lossy())))
    }
}

impl Rows for Query {
    fn step(&mut self) -> CallResult<bool> {
        // SAFETY: The statement is valid.
        Ok(self.check_code(unsafe { ffi::sqlite3_step(self.statement) })? == ffi::SQLITE_ROW)
    }

    fn get_output(&self) -> Output {
        // SAFETY: The statement is valid, and has a row.
        Output::Raw(unsafe { ffi::sqlite3_column_value(self.statement, 0) })
    }
}

impl Drop for Query {
    fn drop(&mut self) {
        // SAFETY: The statement is valid or null.
        unsafe { ffi::sqlite3_finalize(self.statement) };
    }
}
