//! Decides what SQL may do, and records the connection state that it changes.

use rusqlite::ffi;

use crate::like_guard::LikeGuard;
use crate::session::SETTING_NAMES;

/// Pragmas that change nothing outside the database's pages, with or without an argument.
const STATELESS_PRAGMAS: &[&str] = &[
    "application_id",
    "foreign_key_check",
    "foreign_key_list",
    "incremental_vacuum",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "optimize",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
    "wal_checkpoint",
];

/// Pragmas that store a value in the header of a schema's file.
pub(crate) const HEADER_PRAGMAS: &[&str] = &["application_id", "user_version"];

/// Pragmas that are never reset, so their stream keeps its connection. A `Session` restores them on a new one.
const PRIVATE_PRAGMAS: &[&str] =
    &["analysis_limit", "auto_vacuum", "cell_size_check", "defer_foreign_keys", "secure_delete"];

/// Pragmas whose assignment could corrupt the database or affect the process. An assignment to a pragma
/// in none of the lists tunes storage, as `journal_mode` and `cache_size` do, and is ignored. So is `writable_schema`,
/// which dumps set without need: SQLite then refuses each write that it would allow.
const FORBIDDEN_PRAGMAS: &[&str] =
    &["data_store_directory", "hard_heap_limit", "schema_version", "soft_heap_limit"];

/// Pragmas with which Turso turns on change data capture. SQLite would ignore them.
const CHANGE_CAPTURE_PRAGMAS: &[&str] =
    &["capture_data_changes_conn", "unstable_capture_data_changes_conn"];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    #[default]
    Execution,
    /// The statement will not run, but SQLite applies many pragmas while it compiles them.
    Description,
    /// The SQL is our own.
    Privileged,
}

pub(crate) enum Decision {
    Allow,
    /// Allows a pragma that applies while SQLite compiles it, and that no rollback undoes.
    ApplySetting,
    Ignore,
    Deny(String),
}

#[derive(Default)]
pub(crate) struct Authorizer {
    pub mode: Mode,
    pub has_changed_settings: bool,
    pub has_redefined_like: bool,
    pub like_guard: LikeGuard,
    pub has_private_state: bool,
    pub has_used_temporary_schema: bool,
}

impl Authorizer {
    /// `is_nested` is true for the SQL that SQLite itself compiles while it runs a statement.
    pub fn authorize<'a>(
        &mut self,
        action: i32,
        get_argument: impl Fn(usize) -> Option<&'a [u8]>,
        is_nested: bool,
    ) -> Decision {
        let is_temporary_schema =
            || get_argument(2).is_some_and(|name| name.eq_ignore_ascii_case(b"temp"));
        match action {
            // VACUUM attaches an anonymous temporary database.
            ffi::SQLITE_ATTACH if is_nested && get_argument(0) == Some(b"") => {}
            ffi::SQLITE_ATTACH => {
                return Decision::Deny("ATTACH and VACUUM INTO are not supported".to_owned());
            }
            ffi::SQLITE_PRAGMA if self.mode != Mode::Privileged => {
                self.has_private_state |= is_temporary_schema() && get_argument(1).is_some();
                let name = String::from_utf8_lossy(get_argument(0).unwrap_or_default());
                if name.eq_ignore_ascii_case("temp_store_directory") {
                    return Decision::Deny(format!("PRAGMA {name} names a directory of the node"));
                }
                if get_argument(1).is_some() {
                    let name = name.to_ascii_lowercase();
                    self.has_used_temporary_schema |=
                        is_temporary_schema() && HEADER_PRAGMAS.contains(&name.as_str());
                    return self.authorize_assignment(&name);
                }
            }
            ffi::SQLITE_CREATE_TEMP_TRIGGER => self.has_used_temporary_schema = true,
            // Creating any other temporary object inserts a row into `sqlite_temp_master`.
            ffi::SQLITE_INSERT if is_temporary_schema() => self.has_used_temporary_schema = true,
            _ => {}
        }
        Decision::Allow
    }

    fn authorize_assignment(&mut self, name: &str) -> Decision {
        if FORBIDDEN_PRAGMAS.contains(&name) {
            return Decision::Deny(format!("PRAGMA {name} cannot be set"));
        }
        if CHANGE_CAPTURE_PRAGMAS.contains(&name) {
            return Decision::Deny(format!(
                "PRAGMA {name} is not supported; record changes with triggers"
            ));
        }
        let is_executed = self.mode == Mode::Execution;
        if is_executed && SETTING_NAMES.contains(&name) {
            self.has_changed_settings = true;
            self.has_redefined_like |= name == "case_sensitive_like";
            Decision::ApplySetting
        } else if is_executed && PRIVATE_PRAGMAS.contains(&name) {
            self.has_private_state = true;
            Decision::ApplySetting
        } else if STATELESS_PRAGMAS.contains(&name) {
            Decision::Allow
        } else {
            Decision::Ignore
        }
    }
}
