//! Counts the dependent store reads of a transaction.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::ReadHistory;

#[derive(Default)]
pub(crate) struct RoundTrips {
    pub index_count: AtomicUsize,
    pub page_count: AtomicUsize,
}

impl ReadHistory {
    /// Returns the waits for layer indexes and those for pages since the last call.
    pub fn take_round_trip_counts(&self) -> (usize, usize) {
        let RoundTrips { index_count, page_count } = &self.round_trips;
        (index_count.swap(0, Relaxed), page_count.swap(0, Relaxed))
    }
}
