//! Keeps the segments and blobs that snapshots have replaced, until their retention ends (journal/history.md).
//!
//! A segment *retires* when it leaves its node record. Before that, a `SegmentList` of the incarnation's `LogHistory`
//! names it. So a takeover reads no retired segment, and no reader needs a listing.

mod blob_copies;
mod expiry;
mod reader;
mod retirement;
mod search;

use std::sync::atomic::Ordering;

use flotilla_format::keys::{format_log_history_key, format_segment_key};
use flotilla_format::{IncarnationId, LogHistory, SegmentList};
use flotilla_store::{ObjectError, Store, Versioned};

pub use self::blob_copies::copy_blobs_to_main_bucket;
pub use self::expiry::LogExpiry;
pub use self::reader::{list_retired_segments, read_retained_entries};
pub(crate) use self::retirement::HistoryWriter;
pub use self::retirement::retire_sealed_segments;
pub use self::search::{HistoryCursor, HistorySearch, UnreadableObject};
use crate::Log;

impl Log {
    /// Returns whether segments have every entry, and retire to the log's history instead of being deleted.
    pub(crate) fn has_history(&self) -> bool {
        self.has_history.load(Ordering::SeqCst)
    }

    /// The history has the entries that no snapshot covers at this call, and all later ones.
    pub fn set_has_history(&self, has_history: bool) {
        self.has_history.store(has_history, Ordering::SeqCst);
    }
}

/// Returns `None` if no segment of `incarnation` has retired, or if all have been deleted.
pub(crate) async fn read_log_history(
    store: &Store,
    incarnation: IncarnationId,
) -> Result<Option<Versioned<LogHistory>>, ObjectError> {
    match store.read_value(&format_log_history_key(incarnation)).await {
        Err(ObjectError::Missing(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// A list is stored among the segments, so that the deletion of a whole log finds one that no history names.
fn create_list_search(store: &Store, incarnation: IncarnationId) -> HistorySearch<SegmentList> {
    HistorySearch::new(store.clone(), move |id| (format_segment_key(incarnation, id), None))
}
