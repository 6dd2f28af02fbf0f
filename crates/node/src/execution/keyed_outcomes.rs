//! The outcomes of keyed requests that have consumed a baton and have no receipt: reads, and writes whose
//! client left before their response was logged. A repetition cannot run again, since its baton is used.
//! Such a write is also kept if it has opened a stream, for whose lock a repetition would wait.
//!
//! A stream does not outlive its volume, so memory is enough. An evicted outcome gives `BATON_REUSED`.

use bytes::Bytes;
use flotilla_engine::{SqlOutcome, VolumeId};
use flotilla_format::ReceiptKey;
use hashlink::LinkedHashMap;
use parking_lot::Mutex;

const CAPACITY_BYTES: usize = flotilla_budget::fixed::KEYED_OUTCOME_BYTES;
/// A larger response would evict too many others.
const MAX_RESPONSE_BYTES: usize = CAPACITY_BYTES / 8;
/// An entry's memory apart from its response, with a key of the greatest length.
const ENTRY_OVERHEAD_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct KeyedOutcomes(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// The oldest is first.
    outcomes: LinkedHashMap<Key, SqlOutcome>,
    used_bytes: usize,
}

/// Includes the hash of the body, which has the baton.
pub(super) type Key = (VolumeId, ReceiptKey, u64);

fn get_entry_bytes(outcome: &SqlOutcome) -> usize {
    ENTRY_OVERHEAD_BYTES + outcome.response.as_ref().map_or(0, Bytes::len)
}

impl KeyedOutcomes {
    /// Ignores an error of the whole request, after which the baton is still valid.
    pub fn keep_outcome(&self, key: Key, outcome: &SqlOutcome) {
        let Some(body) =
            outcome.response.as_ref().ok().filter(|body| body.len() <= MAX_RESPONSE_BYTES)
        else {
            return;
        };
        // The copy has no spare capacity, and holds no SQL memory.
        let outcome = SqlOutcome { response: Ok(Bytes::copy_from_slice(body)), ..*outcome };
        let mut entries = self.0.lock();
        entries.used_bytes += get_entry_bytes(&outcome);
        let replaced = entries.outcomes.insert(key, outcome);
        entries.used_bytes -= replaced.as_ref().map_or(0, get_entry_bytes);
        while entries.used_bytes > CAPACITY_BYTES
            && let Some((_, oldest)) = entries.outcomes.pop_front()
        {
            entries.used_bytes -= get_entry_bytes(&oldest);
        }
    }

    pub fn find_outcome(&self, key: &Key) -> Option<SqlOutcome> {
        self.0.lock().outcomes.get(key).cloned()
    }

    pub fn remove_outcome(&self, key: &Key) {
        let mut entries = self.0.lock();
        let removed = entries.outcomes.remove(key);
        entries.used_bytes -= removed.as_ref().map_or(0, get_entry_bytes);
    }
}
