//! The state of a stream that `base_url` carries for clients that drop their baton but keep that URL
//! (journal/session-url.md). It has no stream id, because proxies log URLs, and it needs no signature, because a
//! client can reach each state with SQL.

use std::fmt;
use std::str::FromStr;

use flotilla_sqlite::Session;
use serde::{Deserialize, Serialize};

/// The path segment that precedes a `SessionState`, below the URL of a database.
pub const SESSION_SEGMENT: &str = "session";

const TRANSACTION_BIT: u64 = 1;
const TEMPORARY_OBJECTS_BIT: u64 = 2;
const FLAG_BITS: u32 = 2;

/// What a request without a baton starts from. The default is a new connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionState {
    /// The transaction ended with its stream, so it continues as an aborted one.
    pub has_transaction: bool,
    pub(crate) has_temporary_objects: bool,
    /// The result of `Session::encode_pragmas`.
    pub(crate) pragmas: u64,
}

impl SessionState {
    pub fn end_transaction(self) -> Self {
        Self { has_transaction: false, ..self }
    }

    pub(crate) fn create_session(self) -> Session {
        Session::from_pragmas(self.pragmas)
    }

    /// Returns the `base_url` of this state. `database_url` ends in a slash, as the result does.
    pub fn format_url(self, database_url: &str) -> String {
        match self == Self::default() {
            true => database_url.to_owned(),
            false => format!("{database_url}{SESSION_SEGMENT}/{self}/"),
        }
    }
}

impl fmt::Display for SessionState {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let flags = (u64::from(self.has_transaction) * TRANSACTION_BIT)
            | (u64::from(self.has_temporary_objects) * TEMPORARY_OBJECTS_BIT);
        write!(formatter, "{:x}", self.pragmas << FLAG_BITS | flags)
    }
}

impl FromStr for SessionState {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let bits = u64::from_str_radix(text, 16).map_err(drop)?;
        let state = Self {
            has_transaction: bits & TRANSACTION_BIT != 0,
            has_temporary_objects: bits & TEMPORARY_OBJECTS_BIT != 0,
            pragmas: Session::from_pragmas(bits >> FLAG_BITS).encode_pragmas(),
        };
        if state.to_string() == text { Ok(state) } else { Err(()) }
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
        fn state_survives_its_text(has_transaction: bool, has_temporary_objects: bool, bits: u64) {
            let pragmas = Session::from_pragmas(bits).encode_pragmas();
            let state = SessionState { has_transaction, has_temporary_objects, pragmas };
            prop_assert_eq!(state.to_string().parse(), Ok(state));
            prop_assert_eq!(state.create_session().encode_pragmas(), pragmas);
        }

        #[test]
        fn only_the_canonical_text_is_accepted(text in "[+0-9a-fA-G]{0,18}") {
            let formatted_text = text.parse::<SessionState>().map(|state| state.to_string());
            prop_assert!(formatted_text.is_err() || formatted_text == Ok(text));
        }
    }
}
