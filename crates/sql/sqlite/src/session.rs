//! The connection state that is small enough to move from one connection to another.

use serde::{Deserialize, Serialize};

/// The boolean pragmas that a session carries. Bit `i` of `Session::settings` belongs to name `i`, in
/// batons too, so new names go at the end.
pub(crate) const SETTING_NAMES: &[&str] = &[
    "foreign_keys",
    "automatic_index",
    "trusted_schema",
    "case_sensitive_like",
    "ignore_check_constraints",
    "legacy_alter_table",
    "query_only",
    "read_uncommitted",
    "recursive_triggers",
    "reverse_unordered_selects",
];

/// The first three settings are on by default.
pub(crate) const DEFAULT_SETTINGS: u16 = 0b111;

pub(crate) const CASE_SENSITIVE_LIKE: u16 = 1 << 3;
/// The bit of `Session::settings` that is set once the stream has assigned `PRAGMA foreign_keys`.
pub(crate) const EXPLICIT_FOREIGN_KEYS: u16 = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedSession", into = "EncodedSession")]
pub struct Session {
    pub settings: u16,
    /// The stream's own commits, which `PRAGMA data_version` omits, modulo 2^32.
    pub commit_count: u32,
    pub last_insert_rowid: i64,
    pub change_count: u64,
    pub total_change_count: u64,
}

impl Default for Session {
    fn default() -> Self {
        Self {
            settings: DEFAULT_SETTINGS,
            commit_count: 0,
            last_insert_rowid: 0,
            change_count: 0,
            total_change_count: 0,
        }
    }
}

/// `commit_count` shares a variable-length integer with `settings`, so the batons of 0.1.0 stay valid.
type EncodedSession = (u64, i64, u64, u64);

impl From<Session> for EncodedSession {
    fn from(session: Session) -> Self {
        let combined = u64::from(session.commit_count) << u16::BITS | u64::from(session.settings);
        (combined, session.last_insert_rowid, session.change_count, session.total_change_count)
    }
}

impl From<EncodedSession> for Session {
    fn from(
        (combined, last_insert_rowid, change_count, total_change_count): EncodedSession,
    ) -> Self {
        let (settings, commit_count) = (combined as u16, (combined >> u16::BITS) as u32);
        Self { settings, commit_count, last_insert_rowid, change_count, total_change_count }
    }
}

/// Returns a new stream's value of the pragma `name`, or `None` if a session does not carry it.
pub fn get_default_setting(name: &str) -> Option<bool> {
    let index = SETTING_NAMES.iter().position(|setting| *setting == name)?;
    Some(DEFAULT_SETTINGS >> index & 1 == 1)
}

pub(crate) fn build_setting_query(name: &str) -> String {
    match name {
        // This pragma cannot be read.
        "case_sensitive_like" => "SELECT 'a' NOT LIKE 'A'".to_owned(),
        _ => format!("PRAGMA {name}"),
    }
}
