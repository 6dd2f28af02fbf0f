//! The pages that a connection reads and writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::SpilledPages;

pub type Page = Arc<Vec<u8>>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum VolumeError {
    /// The node no longer serves the volume. The node sends the request to the next owner.
    #[error("the database was moved or deleted")]
    Closed,
    #[error("{0}")]
    Failed(String),
    /// The node lacks the memory for a commit, or for an old snapshot. The request has had no effect.
    #[error("{0}")]
    Overloaded(String),
    /// The page is not cached. The request fetches it, and runs again.
    #[error("the read of a page was deferred")]
    Deferred,
}

/// An immutable state of a database.
pub trait Snapshot: Send + Sync {
    /// Returns the number of commits that this state includes.
    fn get_transaction_id(&self) -> u64;

    /// Returns 0 for a database that has never been written.
    fn get_page_count(&self) -> u32;

    /// Returns page `page_number`, counted from 1. Call it from a blocking job: a cache miss waits
    /// for the object store.
    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError>;

    /// Returns a commit of this state after which page `page_number` has not changed.
    fn find_last_change(&self, _page_number: u32) -> u64 {
        self.get_transaction_id()
    }
}

/// The combined effect of the SQLite transactions that one request committed.
pub struct PageChanges {
    /// The latest snapshot's transaction id when the write lock was taken.
    pub base_transaction_id: u64,
    pub page_count: u32,
    /// The pages that were written, all numbered from 1 to `page_count`.
    pub pages: BTreeMap<u32, Page>,
    /// Further pages of a large request. Those of `pages` are newer.
    pub spilled_pages: SpilledPages,
}
