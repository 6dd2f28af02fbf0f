//! Request and storage counters.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::AddAssign;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::key_class::KeyClass;

/// Further callers are counted together, under `OVERFLOW_CALLER`.
const MAX_CALLER_COUNT: usize = 10_000;
const OVERFLOW_CALLER: &str = "(other callers)";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    /// Includes every request of a multipart upload.
    Put,
    /// Includes HEAD.
    Get,
    List,
    /// Single or bulk.
    Delete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTotals {
    /// Requests that arrived completely, whatever their outcome.
    pub request_count: u64,
    /// Object content in requests.
    pub uploaded_bytes: u64,
    /// Response bodies of successful requests.
    pub downloaded_bytes: u64,
    /// Responses that were ready more than 1 ms after their sampled time. A large share means that
    /// the store's machine, disk or network is overloaded.
    pub late_response_count: u64,
}

impl AddAssign for RequestTotals {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.uploaded_bytes += other.uploaded_bytes;
        self.downloaded_bytes += other.downloaded_bytes;
        self.late_response_count += other.late_response_count;
    }
}

impl Sum for RequestTotals {
    fn sum<I: Iterator<Item = Self>>(iterator: I) -> Self {
        let mut sum = Self::default();
        iterator.for_each(|totals| sum += totals);
        sum
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounter {
    /// The access key id.
    pub caller: String,
    pub kind: RequestKind,
    pub class: KeyClass,
    pub totals: RequestTotals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredTotals {
    pub object_count: u64,
    pub stored_bytes: u64,
}

impl AddAssign for StoredTotals {
    fn add_assign(&mut self, other: Self) {
        self.object_count += other.object_count;
        self.stored_bytes += other.stored_bytes;
    }
}

/// The counters of all processes. Request counters only increase; subtract two samples for a rate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// One row per process, caller, kind and class.
    pub requests: Vec<RequestCounter>,
    pub stored: BTreeMap<KeyClass, StoredTotals>,
    /// Bytes that the processes of a distributed store sent to each other.
    pub forwarded_bytes: u64,
}

impl Counters {
    /// Sums the rows that `filter` accepts, for example `|row| row.kind == RequestKind::Put`.
    pub fn sum_requests(&self, filter: impl Fn(&RequestCounter) -> bool) -> RequestTotals {
        self.requests.iter().filter(|row| filter(row)).map(|row| row.totals).sum()
    }

    pub fn sum_stored(&self) -> StoredTotals {
        let mut sum = StoredTotals::default();
        self.stored.values().for_each(|totals| sum += *totals);
        sum
    }

    pub fn merge(&mut self, other: Self) {
        self.requests.extend(other.requests);
        for (class, totals) in other.stored {
            *self.stored.entry(class).or_default() += totals;
        }
        self.forwarded_bytes += other.forwarded_bytes;
    }
}

type CallerTotals = BTreeMap<(RequestKind, KeyClass), RequestTotals>;

#[derive(Default)]
pub(crate) struct RequestRecorder {
    callers: Mutex<BTreeMap<String, CallerTotals>>,
}

impl RequestRecorder {
    pub fn add_totals(
        &self,
        caller: &str,
        kind: RequestKind,
        class: KeyClass,
        totals: RequestTotals,
    ) {
        let mut callers = self.callers.lock();
        let has_row = callers.len() < MAX_CALLER_COUNT || callers.contains_key(caller);
        let caller = if has_row { caller } else { OVERFLOW_CALLER };
        *callers.entry(caller.to_owned()).or_default().entry((kind, class)).or_default() += totals;
    }

    pub fn get_rows(&self) -> Vec<RequestCounter> {
        let mut rows = Vec::new();
        for (caller, caller_totals) in self.callers.lock().iter() {
            for (&(kind, class), &totals) in caller_totals {
                rows.push(RequestCounter { caller: caller.clone(), kind, class, totals });
            }
        }
        rows
    }
}
