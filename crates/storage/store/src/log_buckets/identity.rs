//! Keeps a log bucket that has lost its objects from answering. It has forgotten its batches and its seals, so
//! its responses could acknowledge a commit of a sealed log, or hide one from a sealer.
//!
//! A store that restarts closes its connections. So a new connection carries no request until a read of the
//! identity, sent after the connection was established, has succeeded. See `journal/zones.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flotilla_format::keys::IDENTITY_KEY;
use flotilla_format::{LogBucketId, StoredFormat};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::{StoreBackend, StoreError, StoredObject};

/// A backend calls it after it has established a connection, which it uses only after a success.
pub type ConnectionCheck =
    Arc<dyn Fn() -> BoxFuture<'static, Result<(), StoreError>> + Send + Sync>;

pub(super) struct Identity {
    pub expected_id: LogBucketId,
    pub bucket_name: String,
    is_lost: AtomicBool,
}

impl Identity {
    pub fn new(expected_id: LogBucketId, bucket_name: String) -> Arc<Self> {
        Arc::new(Self { expected_id, bucket_name, is_lost: AtomicBool::new(false) })
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::SeqCst)
    }

    pub fn record_loss(&self) {
        self.is_lost.store(true, Ordering::SeqCst);
    }

    /// Checks the response to a GET of `IDENTITY_KEY`. A loss is permanent: a bucket that gets its identity back
    /// from a backup still lacks later objects.
    pub fn check_response(
        &self,
        response: Result<StoredObject, StoreError>,
    ) -> Result<(), StoreError> {
        let stored_id = match response {
            Ok(object) => Some(LogBucketId::decode(&object.bytes).map_err(|error| {
                StoreError::Failed(format!("object {IDENTITY_KEY} is unreadable: {error}"))
            })?),
            Err(StoreError::NotFound) => None,
            Err(error) => return Err(error),
        };
        if stored_id != Some(self.expected_id) && !self.is_lost.swap(true, Ordering::SeqCst) {
            tracing::error!(bucket = self.bucket_name, ?stored_id, "{LOSS_MESSAGE}");
        }
        match self.is_lost() {
            true => Err(StoreError::Misconfigured(LOSS_MESSAGE.to_owned())),
            false => Ok(()),
        }
    }

    /// `backend` must be one without a `ConnectionCheck`.
    pub fn create_connection_check(
        self: &Arc<Self>,
        backend: Arc<dyn StoreBackend>,
    ) -> ConnectionCheck {
        let identity = self.clone();
        Arc::new(move || {
            let (identity, backend) = (identity.clone(), backend.clone());
            async move { identity.check_response(backend.get(IDENTITY_KEY, None).await) }.boxed()
        })
    }
}

const LOSS_MESSAGE: &str = "the log bucket lacks the identity that the cluster has recorded: correct its \
                            endpoint, or replace it by a bucket with a new name";
