//! Keeps a forwarded request that leaves no receipt from counting again in its database's usage when it is repeated.

use std::collections::{BTreeMap, VecDeque};

use flotilla_format::IncarnationId;
use parking_lot::Mutex;

use super::Origin;

/// One slow request keeps the ids of all later ones. This is several seconds of a saturated sender.
const MAX_IDS_PER_SENDER: usize = 1 << 18;

/// The counted requests that their senders may still repeat, in the order of their completion.
#[derive(Default)]
pub(super) struct CountedRequests(Mutex<BTreeMap<IncarnationId, VecDeque<u64>>>);

impl CountedRequests {
    /// Returns false if an earlier attempt was counted.
    pub fn record_request(&self, Origin { sender, attempt }: Origin) -> bool {
        let mut senders = self.0.lock();
        let ids = senders.entry(sender).or_default();
        if attempt.unknown_count > 0 && ids.contains(&attempt.request_id) {
            return false;
        }
        while ids.len() >= MAX_IDS_PER_SENDER
            || ids.front().is_some_and(|id| *id < attempt.first_open_id)
        {
            ids.pop_front();
        }
        ids.push_back(attempt.request_id);
        true
    }

    pub fn remove_senders(&self, is_sealed: impl Fn(IncarnationId) -> bool) {
        self.0.lock().retain(|sender, _| !is_sealed(*sender));
    }
}
