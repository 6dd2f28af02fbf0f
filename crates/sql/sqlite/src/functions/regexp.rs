//! `text REGEXP pattern`, which SQLite calls as `regexp(pattern, text)`.

use std::ffi::{c_int, c_void};
use std::slice;

use regex::bytes::{Regex, RegexBuilder};
use rusqlite::ffi;

use super::{Arguments, register_function, return_error};
use crate::handle::MAX_PATTERN_BYTES;
use crate::meter::Charge;
use crate::{Error, scope};

/// The limits on a compiled pattern, and separately on its lazy DFA. Each is charged in full, so the larger
/// applies only to patterns that need it.
const SIZE_LIMITS: [usize; 2] = [128 << 10, 4 << 20];
/// A match cannot be interrupted, and its worst case is proportional to size limit times text length.
const MAX_SIZE_PRODUCT: usize = 1 << 38;

struct CompiledPattern {
    regex: Regex,
    max_text_bytes: usize,
    _charge: Option<Charge>,
}

impl CompiledPattern {
    fn compile(pattern: &[u8]) -> Result<Self, Error> {
        let create_error =
            |cause| Error::new(ffi::SQLITE_ERROR, format!("invalid REGEXP pattern: {cause}"));
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(create_error(format!("it is longer than {MAX_PATTERN_BYTES} bytes")));
        }
        let mut builder = RegexBuilder::new(&String::from_utf8_lossy(pattern));
        let mut charge = scope::get_meter().map(Charge::new);
        for size_limit in SIZE_LIMITS {
            charge.as_mut().map_or(Ok(()), |charge| charge.grow(2 * size_limit))?;
            match builder.size_limit(size_limit).dfa_size_limit(size_limit).build() {
                Ok(regex) => {
                    return Ok(Self {
                        regex,
                        max_text_bytes: MAX_SIZE_PRODUCT / size_limit,
                        _charge: charge,
                    });
                }
                Err(regex::Error::CompiledTooBig(_)) => {}
                Err(error) => return Err(create_error(error.to_string())),
            }
        }
        Err(create_error(format!("it exceeds the compiled size limit of {} bytes", SIZE_LIMITS[1])))
    }

    fn match_text(&self, text: &[u8]) -> Result<bool, Error> {
        if text.len() > self.max_text_bytes {
            let message =
                format!("this REGEXP pattern accepts at most {} bytes", self.max_text_bytes);
            return Err(Error::new(ffi::SQLITE_TOOBIG, message));
        }
        Ok(self.regex.is_match(text))
    }
}

pub(super) fn register(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    register_function(connection, c"regexp", 2, ffi::SQLITE_DETERMINISTIC, call_regexp, &())
}

unsafe extern "C" fn call_regexp(call: *mut ffi::sqlite3_context, _: c_int, arguments: Arguments) {
    // SAFETY: There are two arguments, whose text is valid during the call. The auxiliary data of argument
    // 0 is a `CompiledPattern`, which SQLite keeps while the pattern is constant.
    unsafe {
        let [pattern, text] = [*arguments, *arguments.add(1)];
        if [pattern, text].iter().any(|&value| ffi::sqlite3_value_type(value) == ffi::SQLITE_NULL) {
            return;
        }
        let get_text = |value| {
            let start = ffi::sqlite3_value_text(value);
            if start.is_null() {
                return Err(Error::new(ffi::SQLITE_NOMEM, "out of memory"));
            }
            Ok(slice::from_raw_parts(start, ffi::sqlite3_value_bytes(value) as usize))
        };
        let evaluate = || {
            if let Some(compiled) =
                ffi::sqlite3_get_auxdata(call, 0).cast::<CompiledPattern>().as_ref()
            {
                return compiled.match_text(get_text(text)?);
            }
            let compiled = Box::new(CompiledPattern::compile(get_text(pattern)?)?);
            let result = compiled.match_text(get_text(text)?);
            ffi::sqlite3_set_auxdata(call, 0, Box::into_raw(compiled).cast(), Some(drop_pattern));
            result
        };
        match evaluate() {
            Ok(is_match) => ffi::sqlite3_result_int(call, is_match.into()),
            Err(error) => return_error(call, &error),
        }
    }
}

unsafe extern "C" fn drop_pattern(pattern: *mut c_void) {
    // SAFETY: `call_regexp` gave up this box, and SQLite calls the destructor once.
    drop(unsafe { Box::from_raw(pattern.cast::<CompiledPattern>()) });
}
