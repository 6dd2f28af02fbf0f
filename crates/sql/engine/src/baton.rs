//! The token that names a stream's next request.
//!
//! A baton carries its stream's session, so a stream without other state needs no memory and survives
//! expiry and takeover. The random `stream_id` and `nonce` protect the streams that do have state. The
//! other fields need no signature: a client can set each of them with SQL.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use flotilla_runtime::Runtime;
use flotilla_sqlite::Session;
use serde::{Deserialize, Serialize};

use crate::Access;

const FORMAT_VERSION: u8 = 1;
const MAX_ENCODED_BYTES: usize = 128;
/// Precedes a baton whose stream has lost a request. A node that does not know the database's id
/// cannot encode a new baton.
pub(crate) const ABORT_PREFIX: char = '!';
/// Precedes a baton whose client has lost a request, and gives up the stream's transaction but not its pragmas.
pub(crate) const ROLLBACK_PREFIX: char = '~';
/// Stands for no baton, in a response to a client that would discard its connection after a null.
pub const PLACEHOLDER_BATON: &str = "-";

/// What a baton records about its aborted transaction. It ends the nonce: with a new field, the batons of earlier
/// releases would be invalid.
#[derive(Clone, Copy)]
#[repr(u32)]
pub(crate) enum AbortMark {
    /// The transaction has refused a COMMIT, so the application knows of the loss.
    FailedCommit = u32::from_le_bytes(*b"FAIL"),
    /// The client has dropped the transaction's baton, and may never send ROLLBACK.
    LostBaton = u32::from_le_bytes(*b"LOST"),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Baton {
    pub stream_id: StreamId,
    pub nonce: Nonce,
    pub has_transaction: bool,
    pub has_temporary_objects: bool,
    pub session: Session,
}

pub(crate) type StreamId = [u8; 16];

/// Changes with every response, so that a baton runs one request. It has a counter of the stream's requests, which
/// starts at a random value, and then four random bytes.
pub(crate) type Nonce = [u8; 8];

fn get_counter(nonce: Nonce) -> u32 {
    u32::from_le_bytes(*nonce.first_chunk().expect("the nonce is longer"))
}

pub(crate) fn generate_nonce(runtime: &Runtime, previous_nonce: Option<Nonce>) -> Nonce {
    let mut nonce = runtime.generate_random_u64().to_le_bytes();
    if let Some(previous_nonce) = previous_nonce {
        nonce[..4].copy_from_slice(&get_counter(previous_nonce).wrapping_add(1).to_le_bytes());
    }
    nonce
}

pub(crate) fn is_later_nonce(nonce: Nonce, other_nonce: Nonce) -> bool {
    get_counter(nonce).wrapping_sub(get_counter(other_nonce)).cast_signed() > 0
}

pub(crate) fn generate_stream_id(runtime: &Runtime) -> StreamId {
    let generate_half = || u128::from(runtime.generate_random_u64());
    (generate_half() << 64 | generate_half()).to_le_bytes()
}

impl Baton {
    pub fn has_mark(&self, mark: AbortMark) -> bool {
        self.has_transaction && self.nonce.ends_with(&(mark as u32).to_le_bytes())
    }

    pub fn set_mark(&mut self, mark: AbortMark) {
        *self.nonce.last_chunk_mut().expect("the nonce is longer") = (mark as u32).to_le_bytes();
    }

    pub fn encode(&self, database_id: u128, access: Access) -> String {
        let mut bytes = postcard::to_vec(self).expect("a baton is serializable");
        bytes.extend(compute_checksum(&bytes, database_id, access));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Returns `None` unless `text` was encoded with the same `database_id` and `access`.
    pub fn decode(text: &str, database_id: u128, access: Access) -> Option<Self> {
        let (payload, checksum) = split_checksum(text)?;
        let is_valid = checksum == compute_checksum(&payload, database_id, access);
        postcard::from_bytes_exact(&payload).ok().filter(|_| is_valid)
    }

    /// Decodes a baton of any database and access level.
    pub fn decode_unchecked(text: &str) -> Option<Self> {
        postcard::from_bytes_exact(&split_checksum(text)?.0).ok()
    }
}

/// Returns the baton `text` with `ABORT_PREFIX`, or `None` if it is not inside a transaction.
pub(crate) fn mark_transaction_as_aborted(text: &str) -> Option<String> {
    decode_transaction_baton(text)
        .map(|_| format!("{ABORT_PREFIX}{}", text.trim_start_matches(ABORT_PREFIX)))
}

/// Returns the baton `text` if it is inside a transaction, of any database and access level.
pub(crate) fn decode_transaction_baton(text: &str) -> Option<Baton> {
    let text = text.strip_prefix(ABORT_PREFIX).unwrap_or(text);
    Baton::decode_unchecked(text).filter(|baton| baton.has_transaction)
}

fn split_checksum(text: &str) -> Option<(Vec<u8>, [u8; 8])> {
    if text.len() > MAX_ENCODED_BYTES {
        return None;
    }
    let mut bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
    let checksum = *bytes.last_chunk()?;
    bytes.truncate(bytes.len() - size_of::<u64>());
    Some((bytes, checksum))
}

fn compute_checksum(payload: &[u8], database_id: u128, access: Access) -> [u8; 8] {
    let input = [&[FORMAT_VERSION, access as u8], &database_id.to_le_bytes()[..], payload].concat();
    xxhash_rust::xxh3::xxh3_64(&input).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_baton() -> impl Strategy<Value = Baton> {
        any::<(StreamId, [u8; 8], bool, bool, (u64, i64, u64, u64))>().prop_map(|fields| {
            let (stream_id, nonce, has_transaction, has_temporary_objects, session) = fields;
            let session = Session::from(session);
            Baton { stream_id, nonce, has_transaction, has_temporary_objects, session }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn decodes_only_for_its_database_and_access(baton in generate_baton(), database_id: u128) {
            let text = baton.encode(database_id, Access::ReadWrite);
            prop_assert_eq!(Baton::decode(&text, database_id, Access::ReadWrite), Some(baton));
            prop_assert_eq!(Baton::decode(&text, database_id, Access::ReadOnly), None);
            prop_assert_eq!(Baton::decode(&text, database_id ^ 1, Access::ReadWrite), None);
        }

        #[test]
        fn rejects_changed_character(baton in generate_baton(), index: usize, replacement: char) {
            let text = baton.encode(7, Access::ReadWrite);
            let index = index % text.len();
            let changed_text = format!("{}{replacement}{}", &text[..index], &text[index + 1..]);
            let decoded = Baton::decode(&changed_text, 7, Access::ReadWrite);
            prop_assert_eq!(decoded.is_some(), changed_text == text);
        }

        #[test]
        fn rejects_arbitrary_text(text in "[A-Za-z0-9_-]{0,140}") {
            prop_assert_eq!(Baton::decode(&text, 7, Access::ReadWrite), None);
        }
    }
}
