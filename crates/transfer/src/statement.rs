//! A prepared statement for SQL and values that are not trusted.
//!
//! rusqlite's own takes only UTF-8, and panics if reading a value exceeds the heap limit.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int};
use std::ptr;

use flotilla_sqlite::{ValueRef, read_column};
use rusqlite::{Connection, Error, Result, ffi};

pub(crate) struct RawStatement<'a> {
    connection: &'a Connection,
    /// Null if the SQL has no statement.
    handle: *mut ffi::sqlite3_stmt,
}

impl<'a> RawStatement<'a> {
    /// Compiles the first statement of `sql`, which has at most `c_int::MAX` bytes.
    pub fn prepare(connection: &'a Connection, sql: &[u8]) -> Result<Self> {
        let mut statement = Self { connection, handle: ptr::null_mut() };
        let length = c_int::try_from(sql.len()).unwrap_or(c_int::MAX);
        // SAFETY: The connection is open, and `sql` has at least `length` bytes.
        let code = unsafe {
            let (start, tail) = (sql.as_ptr().cast(), ptr::null_mut());
            ffi::sqlite3_prepare_v2(connection.handle(), start, length, &mut statement.handle, tail)
        };
        if code == ffi::SQLITE_OK { Ok(statement) } else { Err(get_error(connection, code)) }
    }

    /// Runs the statement up to its next row, and returns false at its end.
    pub fn step(&mut self) -> Result<bool> {
        if self.handle.is_null() {
            return Ok(false);
        }
        // SAFETY: The statement is valid.
        match unsafe { ffi::sqlite3_step(self.handle) } {
            ffi::SQLITE_ROW => Ok(true),
            ffi::SQLITE_DONE => Ok(false),
            code => Err(get_error(self.connection, code)),
        }
    }

    pub fn get_column_count(&self) -> usize {
        // SAFETY: The statement is valid or null.
        unsafe { ffi::sqlite3_column_count(self.handle) as usize }
    }

    /// Returns a column of the row for which `step` has returned true.
    pub fn get_value(&self, index: usize) -> Result<ValueRef<'_>> {
        // SAFETY: The statement is valid, and `step` cannot be called while the value is borrowed.
        let value = unsafe { read_column(self.handle, index) };
        value.ok_or_else(|| get_error(self.connection, ffi::SQLITE_NOMEM))
    }
}

impl Drop for RawStatement<'_> {
    fn drop(&mut self) {
        // SAFETY: The statement is valid or null. The result code repeats that of the last step.
        unsafe { ffi::sqlite3_finalize(self.handle) };
    }
}

fn get_error(connection: &Connection, code: c_int) -> Error {
    // SAFETY: The connection is open, and the message is copied before its next call.
    let (message, offset) = unsafe {
        let message = CStr::from_ptr(ffi::sqlite3_errmsg(connection.handle()));
        (message.to_string_lossy().into_owned(), ffi::sqlite3_error_offset(connection.handle()))
    };
    let error = ffi::Error::new(code);
    match (code, offset) {
        (ffi::SQLITE_ERROR, 0..) => {
            Error::SqlInputError { error, msg: message, sql: String::new(), offset }
        }
        _ => Error::SqliteFailure(error, Some(message)),
    }
}

/// Returns the first column of each row of the query `sql`, if it is a text.
pub(crate) fn query_texts(connection: &Connection, sql: &str) -> Result<Vec<Vec<u8>>> {
    let (mut statement, mut texts) =
        (RawStatement::prepare(connection, sql.as_bytes())?, Vec::new());
    while statement.step()? {
        if let ValueRef::Text(text) = statement.get_value(0)? {
            texts.push(text.to_vec());
        }
    }
    Ok(texts)
}
