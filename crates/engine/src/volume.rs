//! What the engine requires of page storage.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

pub type Page = Arc<[u8]>;

/// One database during one period of ownership. Connections and streams never outlive it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VolumeId {
    pub database_id: u128,
    pub epoch: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum VolumeError {
    /// The node no longer serves the volume. The node sends the request to the next owner.
    #[error("the database was moved or deleted")]
    Closed,
    #[error("{0}")]
    Failed(String),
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
}

#[async_trait]
pub trait Volume: Send + Sync {
    fn get_id(&self) -> VolumeId;

    /// Returns the page size, which never changes.
    fn get_page_size(&self) -> u32;

    /// Returns the state that a writer starts from. It may not be durable yet.
    fn get_latest_snapshot(&self) -> Arc<dyn Snapshot>;

    /// Returns the newest durable state, which includes every acknowledged commit. A response that
    /// shows only this state waits for no upload.
    fn get_durable_snapshot(&self) -> Arc<dyn Snapshot>;

    /// Waits while checkpoints are too far behind to accept a write to this database.
    async fn wait_for_write_capacity(&self);
}

/// The combined effect of the SQLite transactions that one request committed.
pub struct PageChanges {
    /// The latest snapshot's transaction id when the write lock was taken.
    pub base_transaction_id: u64,
    pub page_count: u32,
    /// The pages that were written, all numbered from 1 to `page_count`.
    pub pages: BTreeMap<u32, Page>,
}

/// Publishes a request's changes together with its response, and returns the new transaction id.
///
/// The engine calls it at most once, at the end of the request, from the blocking job and with the
/// write lock held. A request is therefore atomic across a crash, and can be retried if the call
/// fails. It does not wait for the upload.
pub type Committer = Box<dyn FnOnce(PageChanges, &Bytes) -> Result<u64, VolumeError> + Send>;
