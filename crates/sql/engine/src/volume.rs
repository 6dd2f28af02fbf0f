//! What the engine requires of page storage.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_sqlite::{PageChanges, Snapshot, VolumeError};
use futures::future::BoxFuture;

use crate::Work;

/// One database during one period of ownership. Connections and streams never outlive it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VolumeId {
    pub database_id: u128,
    pub epoch: u64,
}

/// Brings a page into the cache. It starts at its first poll.
pub type PageFetch = BoxFuture<'static, Result<(), VolumeError>>;

#[async_trait]
pub trait Volume: Send + Sync {
    fn get_id(&self) -> VolumeId;

    /// Returns the name under which an operator sees the volume's statements.
    fn get_name(&self) -> &str {
        ""
    }

    /// Returns the page size, which never changes.
    fn get_page_size(&self) -> u32;

    /// Returns the limit on the execution time of the request's statements.
    fn get_statement_timeout(&self, default_timeout: Duration) -> Duration {
        default_timeout
    }

    /// Returns the database's present size limit, or `Closed` if the request's credential is no longer
    /// valid. Both can change while a request waits, so the engine calls it for each statement, after
    /// it has selected the snapshot.
    fn check_access(&self) -> Result<u64, VolumeError>;

    /// Returns whether the volume is about to close, so that only the requests of open transactions should start.
    fn is_stopping(&self) -> bool {
        false
    }

    /// Returns whether a revocation of the database's tokens ends the request's credential.
    fn is_revocable(&self) -> bool {
        false
    }

    /// Called before each statement outside a transaction. A request that was admitted as part of an open
    /// transaction may be refused once that has ended. Returns the message of `RATE_LIMITED`, the same for each call.
    fn admit_statement(&self) -> Result<(), String> {
        Ok(())
    }

    /// Returns the state that a writer starts from. It may not be durable yet.
    fn get_latest_snapshot(&self) -> Arc<dyn Snapshot>;

    /// Returns the newest durable state, which includes every acknowledged commit. A response that
    /// shows only this state waits for no upload.
    fn get_durable_snapshot(&self) -> Arc<dyn Snapshot>;

    /// Until the monotonic time `deadline`, a cache miss of this request's snapshots may fail with
    /// `VolumeError::Deferred` in place of a wait.
    fn begin_deferral(&self, _deadline: Duration) {}

    /// Makes misses wait again. Returns the fetch for the first read that has failed since `begin_deferral`.
    fn end_deferral(&self) -> Option<PageFetch> {
        None
    }

    /// Waits while checkpoints are too far behind to accept a write to this database. Returns false
    /// at once if too many writes are waiting already.
    async fn wait_for_write_capacity(&self) -> bool;

    /// Returns whether a repetition of the request has waited for its result since the previous call.
    fn check_for_repetition(&self) -> bool {
        false
    }

    /// Called for each part of the request's work, before the response that shows it. The rows of a discarded run
    /// are not reported, but its CPU time is.
    fn record_work(&self, _part: Work) {}

    /// Announces a request that will probably only read, so that its confirmation can run beside it.
    fn prepare_read(&self) {}

    /// Waits for the confirmation that the response will need. A request that begins a write transaction
    /// calls it before it takes the write lock, which it would otherwise hold for that time.
    async fn confirm_ownership(&self) {}
}

/// Publishes a request's changes together with its response, and returns the new transaction id.
///
/// The engine calls it at most once, at the end of the request, from the blocking job and with the
/// write lock held. A request is therefore atomic across a crash, and can be retried if the call
/// fails. It waits for the upload only if pages have spilled.
pub type Committer = Box<dyn FnOnce(PageChanges, &Bytes) -> Result<u64, VolumeError> + Send>;
