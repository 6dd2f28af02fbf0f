//! A function's arguments and result, and the limits on its time and memory.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ffi::{CStr, c_int};
use std::slice;
use std::time::SystemTime;

use rusqlite::ffi;
use rusqlite::types::{Value, ValueRef};

use crate::extension::flotilla_charge_work;
use crate::meter::Charge;
use crate::{Error, MAX_VALUE_BYTES, MemoryLimitError, scope};

/// The input that a function processes between two calls of `Call::charge_work`.
pub(super) const CHUNK_BYTES: usize = 48 << 10;
/// The work of decoding, mapping and encoding one character.
pub(super) const WORK_PER_CHARACTER: usize = 16;

/// Ends a call early.
pub(super) enum Exit {
    /// The result is NULL, because an argument is.
    Null,
    Error(Error),
}

impl Exit {
    pub fn from_message(message: impl Into<String>) -> Self {
        Self::Error(Error::new(ffi::SQLITE_ERROR, message))
    }

    pub fn from_code(code: c_int) -> Self {
        // SAFETY: The result is a static C string.
        let message = unsafe { CStr::from_ptr(ffi::sqlite3_errstr(code)) };
        Self::Error(Error::new(code, message.to_string_lossy()))
    }
}

impl From<MemoryLimitError> for Exit {
    fn from(error: MemoryLimitError) -> Self {
        scope::with_context(|context| context.set_cause(error.into()));
        Self::Error(error.into())
    }
}

pub(super) type CallResult<T = Value> = Result<T, Exit>;

pub(super) struct Call<'a> {
    pub handle: *mut ffi::sqlite3,
    arguments: &'a [*mut ffi::sqlite3_value],
    /// The memory of the call's buffers, and its size.
    memory: RefCell<(Option<Charge>, usize)>,
}

impl<'a> Call<'a> {
    /// # Safety
    /// The arguments are those of a callback of SQLite, which the result does not outlive.
    pub unsafe fn new(
        handle: *mut ffi::sqlite3,
        argument_count: c_int,
        arguments: *mut *mut ffi::sqlite3_value,
    ) -> Self {
        let arguments = match argument_count {
            0 => &[][..],
            // SAFETY: The caller guarantees it.
            _ => unsafe { slice::from_raw_parts(arguments, argument_count as usize) },
        };
        Self { handle, arguments, memory: RefCell::default() }
    }

    pub fn get_argument_count(&self) -> usize {
        self.arguments.len()
    }

    pub fn get_raw_argument(&self, index: usize) -> *mut ffi::sqlite3_value {
        self.arguments[index]
    }

    /// A function reads each argument either with this method or with `get_bytes` and `get_text`, since a
    /// conversion may move the argument's content.
    pub fn get_value(&self, index: usize) -> CallResult<ValueRef<'_>> {
        let value = self.arguments[index];
        // SAFETY: The value is valid during the call.
        unsafe {
            Ok(match ffi::sqlite3_value_type(value) {
                ffi::SQLITE_INTEGER => ValueRef::Integer(ffi::sqlite3_value_int64(value)),
                ffi::SQLITE_FLOAT => ValueRef::Real(ffi::sqlite3_value_double(value)),
                ffi::SQLITE_TEXT => ValueRef::Text(self.get_bytes(index)?),
                ffi::SQLITE_BLOB => ValueRef::Blob(self.get_bytes(index)?),
                _ => ValueRef::Null,
            })
        }
    }

    /// Returns a blob, or the UTF-8 text of another value.
    pub fn get_bytes(&self, index: usize) -> CallResult<&[u8]> {
        let value = self.arguments[index];
        // SAFETY: The value is valid during the call. Only the first read converts it.
        unsafe {
            let start = match ffi::sqlite3_value_type(value) {
                ffi::SQLITE_NULL => return Err(Exit::Null),
                ffi::SQLITE_BLOB if ffi::sqlite3_value_bytes(value) == 0 => return Ok(&[]),
                ffi::SQLITE_BLOB => ffi::sqlite3_value_blob(value).cast(),
                _ => ffi::sqlite3_value_text(value),
            };
            if start.is_null() {
                return Err(Exit::from_code(ffi::SQLITE_NOMEM));
            }
            let size_bytes = ffi::sqlite3_value_bytes(value) as usize;
            self.charge_work(size_bytes)?;
            Ok(slice::from_raw_parts(start, size_bytes))
        }
    }

    /// Replaces invalid UTF-8 with U+FFFD.
    pub fn get_text(&self, index: usize) -> CallResult<Cow<'_, str>> {
        let bytes = self.get_bytes(index)?;
        if let Ok(text) = str::from_utf8(bytes) {
            return Ok(text.into());
        }
        let characters = bytes.utf8_chunks().flat_map(|chunk| {
            let replacement = (!chunk.invalid().is_empty()).then_some(char::REPLACEMENT_CHARACTER);
            chunk.valid().chars().chain(replacement)
        });
        self.collect_text(characters.map(Ok)).map(Cow::Owned)
    }

    /// Fails unless the argument has the type INTEGER.
    pub fn get_integer(&self, index: usize, parameter_name: &str) -> CallResult<i64> {
        match self.get_value(index)? {
            ValueRef::Integer(integer) => Ok(integer),
            _ => Err(Exit::from_message(format!("{parameter_name} parameter should be integer"))),
        }
    }

    /// Converts the argument as `CAST(... AS INTEGER)` does.
    pub fn cast_to_integer(&self, index: usize) -> CallResult<i64> {
        let value = self.arguments[index];
        // SAFETY: The value is valid during the call.
        match unsafe { (ffi::sqlite3_value_type(value), ffi::sqlite3_value_int64(value)) } {
            (ffi::SQLITE_NULL, _) => Err(Exit::Null),
            (_, integer) => Ok(integer),
        }
    }

    /// Converts the argument as `CAST(... AS REAL)` does.
    pub fn cast_to_float(&self, index: usize) -> CallResult<f64> {
        match self.get_value(index)? {
            ValueRef::Null => Err(Exit::Null),
            // SAFETY: The value is valid during the call.
            _ => Ok(unsafe { ffi::sqlite3_value_double(self.arguments[index]) }),
        }
    }

    /// Records about `work` nanoseconds of computation, and fails if the statement must stop.
    pub fn charge_work(&self, work: usize) -> CallResult<()> {
        // SAFETY: The handle is open.
        match unsafe { flotilla_charge_work(self.handle, work as i64) } {
            0 => Ok(()),
            _ => Err(Exit::from_code(ffi::SQLITE_INTERRUPT)),
        }
    }

    /// Makes room for `additional_bytes` in `buffer`, within the limits on a value and on memory.
    pub fn reserve(&self, buffer: &mut Vec<u8>, additional_bytes: usize) -> CallResult<()> {
        let size_bytes = buffer.len().saturating_add(additional_bytes);
        if size_bytes > MAX_VALUE_BYTES {
            return Err(Exit::from_code(ffi::SQLITE_TOOBIG));
        }
        if size_bytes > buffer.capacity() {
            let capacity = (2 * buffer.capacity()).clamp(size_bytes, MAX_VALUE_BYTES);
            let (charge, charged_bytes) = &mut *self.memory.borrow_mut();
            *charged_bytes += capacity - buffer.capacity();
            if *charged_bytes > CHUNK_BYTES {
                *charge = charge.take().or_else(|| scope::get_meter().map(Charge::new));
                charge.as_mut().map_or(Ok(()), |charge| charge.grow(*charged_bytes))?;
            }
            buffer.reserve_exact(capacity - buffer.len());
        }
        Ok(())
    }

    pub fn append(&self, buffer: &mut Vec<u8>, bytes: &[u8]) -> CallResult<()> {
        self.charge_work(WORK_PER_CHARACTER + bytes.len())?;
        self.reserve(buffer, bytes.len())?;
        buffer.extend_from_slice(bytes);
        Ok(())
    }

    pub fn join_text<T: AsRef<str>>(
        &self,
        parts: impl IntoIterator<Item = CallResult<T>>,
    ) -> CallResult<String> {
        let mut buffer = Vec::new();
        for part in parts {
            self.append(&mut buffer, part?.as_ref().as_bytes())?;
        }
        // SAFETY: Each part is valid UTF-8.
        Ok(unsafe { String::from_utf8_unchecked(buffer) })
    }

    pub fn collect_text(
        &self,
        characters: impl Iterator<Item = CallResult<char>>,
    ) -> CallResult<String> {
        let mut buffer = Vec::new();
        for character in characters {
            self.append(&mut buffer, character?.encode_utf8(&mut [0; 4]).as_bytes())?;
        }
        // SAFETY: Each character is encoded as UTF-8.
        Ok(unsafe { String::from_utf8_unchecked(buffer) })
    }
}

/// Uses the generator of the running `Connection`.
pub(super) fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    // SAFETY: The buffer has `N` bytes.
    unsafe { ffi::sqlite3_randomness(N as c_int, bytes.as_mut_ptr().cast()) };
    bytes
}

/// Uses the clock of the running `Connection`.
pub(super) fn get_unix_time_ms() -> u64 {
    let time = scope::with_context(|context| context.runtime.borrow().get_unix_time());
    time.or_else(|| SystemTime::UNIX_EPOCH.elapsed().ok()).unwrap_or_default().as_millis() as u64
}

/// Formats `value` as SQLite's `printf('%g')` does.
pub(super) fn format_float(value: f64) -> String {
    let mut buffer = [0; 32];
    // SAFETY: The format takes one double. The output is terminated within the buffer.
    unsafe {
        ffi::sqlite3_snprintf(buffer.len() as c_int, buffer.as_mut_ptr(), c"%g".as_ptr(), value);
        CStr::from_ptr(buffer.as_ptr()).to_string_lossy().into_owned()
    }
}

/// # Safety
/// `context` is the argument of the running callback.
pub(super) unsafe fn set_result(context: *mut ffi::sqlite3_context, result: CallResult) {
    let (copy, encoding) = (ffi::SQLITE_TRANSIENT(), ffi::SQLITE_UTF8 as u8);
    // SAFETY: SQLite copies the bytes.
    unsafe {
        match result {
            Ok(Value::Null) | Err(Exit::Null) => ffi::sqlite3_result_null(context),
            Ok(Value::Integer(integer)) => ffi::sqlite3_result_int64(context, integer),
            Ok(Value::Real(float)) => ffi::sqlite3_result_double(context, float),
            Ok(Value::Text(text)) => {
                let (start, size) = (text.as_ptr().cast(), text.len() as u64);
                ffi::sqlite3_result_text64(context, start, size, copy, encoding);
            }
            Ok(Value::Blob(blob)) => {
                ffi::sqlite3_result_blob64(context, blob.as_ptr().cast(), blob.len() as u64, copy);
            }
            Err(Exit::Error(error)) => {
                let message = error.to_string();
                ffi::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int);
                ffi::sqlite3_result_error_code(context, error.get_code());
            }
        }
    }
}
