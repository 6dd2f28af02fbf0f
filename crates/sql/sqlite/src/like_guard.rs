//! Refuses to write a table with LIKE in an index or a generated column under `PRAGMA case_sensitive_like = ON`.
//! Other streams would compute other entries for its rows, which corrupts the index (journal/bugs/mixed-like-indexes.md).

use std::ffi::{CStr, c_char, c_int};

use rusqlite::ffi;

use crate::extension;
use crate::schema_queries::flotilla_find_stored_like;

/// What the authorizer has seen of the statement that SQLite compiles.
#[derive(Default)]
pub(crate) struct LikeGuard {
    creates_index: bool,
    /// The authorizer reports a drop as a `DELETE` from the table too.
    follows_drop: bool,
}

impl LikeGuard {
    /// Returns the reason for refusing `action`. `arguments` are those of the authorizer, up to the schema.
    ///
    /// # Safety
    /// `handle` is open, and each argument is null or a C string.
    pub unsafe fn check_action(
        &mut self,
        handle: *mut ffi::sqlite3,
        action: c_int,
        [first_argument, second_argument, schema_name]: [*const c_char; 3],
    ) -> Option<String> {
        const ADVICE: &str =
            "under PRAGMA case_sensitive_like = ON; turn it off, and use GLOB to match case";
        let is_drop = matches!(action, ffi::SQLITE_DROP_TABLE | ffi::SQLITE_DROP_TEMP_TABLE);
        let follows_drop = std::mem::replace(&mut self.follows_drop, is_drop);
        // SAFETY: The caller guarantees the pointers, and SQLite passes each name that these actions read.
        unsafe {
            if extension::flotilla_is_like_case_sensitive(handle) == 0 {
                return None;
            }
            let name = match action {
                ffi::SQLITE_CREATE_INDEX | ffi::SQLITE_CREATE_TEMP_INDEX => {
                    // The automatic indexes of a new table have no expressions.
                    self.creates_index =
                        !CStr::from_ptr(first_argument).to_bytes().starts_with(b"sqlite_");
                    second_argument
                }
                ffi::SQLITE_FUNCTION
                    if self.creates_index
                        && CStr::from_ptr(second_argument)
                            .to_bytes()
                            .eq_ignore_ascii_case(b"like") =>
                {
                    return Some(format!("an index with LIKE cannot be created {ADVICE}"));
                }
                ffi::SQLITE_DELETE if follows_drop => return None,
                ffi::SQLITE_INSERT
                | ffi::SQLITE_UPDATE
                | ffi::SQLITE_DELETE
                | ffi::SQLITE_REINDEX => first_argument,
                _ => return None,
            };
            let object = flotilla_find_stored_like(handle, schema_name, name);
            (!object.is_null()).then(|| {
                let [name, object] = [name, object].map(|text| CStr::from_ptr(text).to_string_lossy());
                format!("the index or generated column {object} uses LIKE, so {name} cannot be written {ADVICE}")
            })
        }
    }
}
