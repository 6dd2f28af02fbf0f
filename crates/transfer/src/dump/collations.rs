//! Lets a dump name collations that Flotilla lacks, such as Android's `LOCALIZED`, as a file may.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_char, c_int, c_void};

use rusqlite::{Connection, ffi};

use crate::TransferError;

/// Registers a placeholder for each unknown collation. It has no order, so a comparison is an error.
#[derive(Default)]
pub(super) struct PlaceholderCollations {
    last_name: RefCell<Option<String>>,
    has_compared: Cell<bool>,
}

impl PlaceholderCollations {
    /// # Safety
    /// `self` outlives `connection`.
    pub unsafe fn install(&self, connection: &Connection) {
        let context = std::ptr::from_ref(self).cast_mut().cast();
        // SAFETY: The connection is open, and the caller guarantees the lifetime of `context`.
        unsafe {
            ffi::sqlite3_collation_needed(connection.handle(), context, Some(register_placeholder))
        };
    }

    pub fn is_empty(&self) -> bool {
        self.last_name.borrow().is_none()
    }

    pub fn check_comparisons(&self) -> Result<(), TransferError> {
        match self.last_name.borrow().as_ref().filter(|_| self.has_compared.get()) {
            Some(name) => Err(TransferError::Invalid(format!(
                "the statement compares texts by a collation that Flotilla lacks, such as {name:.60}"
            ))),
            None => Ok(()),
        }
    }
}

unsafe extern "C" fn register_placeholder(
    context: *mut c_void,
    handle: *mut ffi::sqlite3,
    encoding: c_int,
    name: *const c_char,
) {
    // SAFETY: `context` is the argument of `install`. The other arguments are SQLite's.
    unsafe {
        let last_name = &(*context.cast::<PlaceholderCollations>()).last_name;
        last_name.replace(Some(CStr::from_ptr(name).to_string_lossy().into_owned()));
        let compare = Some(record_comparison as _);
        ffi::sqlite3_create_collation_v2(handle, name, encoding, context, compare, None);
    }
}

unsafe extern "C" fn record_comparison(
    context: *mut c_void,
    _left_length: c_int,
    _left: *const c_void,
    _right_length: c_int,
    _right: *const c_void,
) -> c_int {
    // SAFETY: `context` is the argument of `install`.
    unsafe { (*context.cast::<PlaceholderCollations>()).has_compared.set(true) };
    0
}
