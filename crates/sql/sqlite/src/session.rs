//! The connection state that is small enough to move from one connection to another.

use serde::{Deserialize, Serialize};

/// The boolean pragmas that a session carries. Bit `i` of `Session::settings` belongs to name `i`, in
/// batons too, whose other bits are all in use.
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

/// All but `automatic_index`, `trusted_schema`, `read_uncommitted` and `reverse_unordered_selects`, whose loss changes
/// no effect and no defined result.
const SIGNIFICANT_SETTINGS: u16 = 0b01_0111_1001;

/// The connection pragmas whose loss would change an effect without an error, with their bits in `encode_pragmas`.
const SIGNIFICANT_PRAGMAS: [(&str, u16); 2] =
    [("secure_delete", 0b11 << 11), ("auto_vacuum", 0b11 << 13)];
const SIGNIFICANT_PRAGMA_MASK: u16 = SIGNIFICANT_PRAGMAS[0].1 | SIGNIFICANT_PRAGMAS[1].1;

pub(crate) const FOREIGN_KEYS: u16 = 1;
pub(crate) const CASE_SENSITIVE_LIKE: u16 = 1 << 3;
/// The bit of `Session::settings` that is set once the stream has assigned `PRAGMA foreign_keys`.
pub(crate) const EXPLICIT_FOREIGN_KEYS: u16 = 1 << 15;

/// The number of bits of `flotilla_get_connection_pragmas` for which a baton has room.
pub(crate) const CONNECTION_PRAGMA_BITS: u32 = LOW_PRAGMA_BITS + u16::BITS - 1;
/// These follow the named settings. The other bits follow `commit_count`.
const LOW_PRAGMA_BITS: u32 = 5;
const LOW_PRAGMA_MASK: u64 = ((1 << LOW_PRAGMA_BITS) - 1) << SETTING_NAMES.len();
const HIGH_PRAGMA_SHIFT: u32 = u16::BITS + u32::BITS;
/// Marks the pragmas as current. An owner of an earlier release clears it, but returns the low bits unchanged.
const HAS_PRAGMAS: u64 = 1 << 63;
const _: () = assert!(LOW_PRAGMA_MASK < EXPLICIT_FOREIGN_KEYS as u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedSession", into = "EncodedSession")]
pub struct Session {
    pub settings: u16,
    /// The result of `flotilla_get_connection_pragmas`.
    pub connection_pragmas: u32,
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
            connection_pragmas: 0,
            commit_count: 0,
            last_insert_rowid: 0,
            change_count: 0,
            total_change_count: 0,
        }
    }
}

impl Session {
    /// Returns whether a pragma differs from that of a new stream.
    pub fn has_changed_pragmas(&self) -> bool {
        self.settings != DEFAULT_SETTINGS || self.connection_pragmas != 0
    }

    /// Returns a pragma in `mask` that differs from its default, and on which a statement's effect or result depends.
    pub fn find_changed_setting(&self, mask: u16) -> Option<&'static str> {
        let changes = self.encode_pragmas() as u16 & mask;
        list_setting_masks().find(|(_, bits)| changes & bits != 0).map(|(name, _)| name)
    }

    /// Returns the pragmas that `find_changed_setting` knows, as bits that are 0 for a new stream.
    pub fn encode_pragmas(&self) -> u64 {
        let pragmas = (self.connection_pragmas as u16) << SETTING_NAMES.len();
        let settings = (self.settings ^ DEFAULT_SETTINGS) & SIGNIFICANT_SETTINGS;
        (settings | pragmas & SIGNIFICANT_PRAGMA_MASK).into()
    }

    /// Returns a new stream's session with the result of `encode_pragmas`. Other bits are ignored.
    pub fn from_pragmas(bits: u64) -> Self {
        let changes = bits as u16 & SIGNIFICANT_SETTINGS;
        let has_disabled_keys = changes & get_setting_mask("foreign_keys") != 0;
        let explicit_keys = if has_disabled_keys { EXPLICIT_FOREIGN_KEYS } else { 0 };
        let pragmas = (bits as u16 & SIGNIFICANT_PRAGMA_MASK) >> SETTING_NAMES.len();
        Self {
            settings: (DEFAULT_SETTINGS ^ changes) | explicit_keys,
            connection_pragmas: pragmas.into(),
            ..Self::default()
        }
    }
}

/// `commit_count` and `connection_pragmas` share a variable-length integer with `settings`, so the batons of
/// every version are valid in every other.
type EncodedSession = (u64, i64, u64, u64);

impl From<Session> for EncodedSession {
    fn from(session: Session) -> Self {
        let pragmas = u64::from(session.connection_pragmas);
        let combined = u64::from(session.settings)
            | pragmas << SETTING_NAMES.len() & LOW_PRAGMA_MASK
            | u64::from(session.commit_count) << u16::BITS
            | pragmas >> LOW_PRAGMA_BITS << HIGH_PRAGMA_SHIFT
            | if pragmas == 0 { 0 } else { HAS_PRAGMAS };
        (combined, session.last_insert_rowid, session.change_count, session.total_change_count)
    }
}

impl From<EncodedSession> for Session {
    fn from(
        (combined, last_insert_rowid, change_count, total_change_count): EncodedSession,
    ) -> Self {
        let pragmas = (combined & LOW_PRAGMA_MASK) >> SETTING_NAMES.len()
            | (combined & !HAS_PRAGMAS) >> HIGH_PRAGMA_SHIFT << LOW_PRAGMA_BITS;
        Self {
            settings: (combined & !LOW_PRAGMA_MASK) as u16,
            connection_pragmas: if combined & HAS_PRAGMAS == 0 { 0 } else { pragmas as u32 },
            commit_count: (combined >> u16::BITS) as u32,
            last_insert_rowid,
            change_count,
            total_change_count,
        }
    }
}

/// Returns a new stream's value of the pragma `name`, or `None` if a session does not carry it.
pub fn get_default_setting(name: &str) -> Option<bool> {
    let index = SETTING_NAMES.iter().position(|setting| *setting == name)?;
    Some(DEFAULT_SETTINGS >> index & 1 == 1)
}

/// Returns the bits of the pragma `name` for `Session::find_changed_setting`, or 0 if it has none.
pub fn get_setting_mask(name: &str) -> u16 {
    list_setting_masks().find(|(setting, _)| *setting == name).map_or(0, |(_, bits)| bits)
}

fn list_setting_masks() -> impl Iterator<Item = (&'static str, u16)> {
    let settings = SETTING_NAMES.iter().enumerate().map(|(index, name)| (*name, 1 << index));
    settings.chain(SIGNIFICANT_PRAGMAS)
}

pub(crate) fn build_setting_query(name: &str) -> String {
    match name {
        // This pragma cannot be read.
        "case_sensitive_like" => "SELECT 'a' NOT LIKE 'A'".to_owned(),
        _ => format!("PRAGMA {name}"),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn encoding_keeps_every_field_and_the_positions_of_earlier_versions(
            settings in any::<u16>().prop_map(|bits| bits & (0x3ff | EXPLICIT_FOREIGN_KEYS)),
            connection_pragmas in 0..1_u32 << CONNECTION_PRAGMA_BITS,
            commit_count: u32,
        ) {
            let session = Session { settings, connection_pragmas, commit_count, ..Session::default() };
            let encoded = EncodedSession::from(session);
            prop_assert_eq!(Session::from(encoded), session);
            // An earlier release returns the low 48 bits, whatever pragmas its stream has set since.
            let returned = Session::from((encoded.0 & 0xffff_ffff_ffff, 0, 0, 0));
            prop_assert_eq!(returned, Session { connection_pragmas: 0, ..session });
            prop_assert_eq!(encoded.0 & 0xffff_ffff_83ff, u64::from(commit_count) << 16 | u64::from(settings));
        }
    }
}
