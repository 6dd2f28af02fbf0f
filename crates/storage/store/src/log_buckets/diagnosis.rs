//! Tells a log bucket that is gone from one that only refuses this process.

use std::time::Duration;

use flotilla_format::keys::IDENTITY_KEY;
use flotilla_format::{LogBucketEntry, LogBucketId};
use flotilla_runtime::Runtime;

use super::LogBucketSettings;
use crate::{StoreError, decode_object};

/// A bucket that takes longer does not work, for now.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, thiserror::Error)]
pub enum LogBucketFailure {
    /// A response proves that its objects are gone.
    #[error("{0}")]
    Lost(String),
    /// No server has answered.
    #[error("{0}")]
    Silent(String),
    /// The error says nothing about its objects.
    #[error("{0}")]
    Inconclusive(String),
}

impl LogBucketSettings {
    /// Reads the identity of `entry` until that succeeds or proves a loss, for `RESPONSE_TIMEOUT`, and for at least
    /// `silence_timeout` if no server answers. Call it on `Pool::Background`.
    pub async fn diagnose_bucket(
        &self,
        runtime: &Runtime,
        entry: &LogBucketEntry,
        silence_timeout: Duration,
    ) -> Result<(), LogBucketFailure> {
        use LogBucketFailure::{Inconclusive, Lost, Silent};
        let describe = |cause: &dyn std::fmt::Display| format!("{}: {cause}", entry.get_name());
        // A `ConnectionCheck` would hide the cause.
        let backend = self.resolve_url(entry).and_then(|url| self.connector.connect(&url, None));
        let backend = backend.map_err(|error| Inconclusive(describe(&error)))?;
        let (start_time, mut refusal) = (runtime.get_monotonic_time(), None);
        loop {
            let read = runtime.run_with_timeout(RESPONSE_TIMEOUT, backend.get(IDENTITY_KEY, None));
            let failure = match read.await {
                Some(Ok(object)) => match decode_object::<LogBucketId>(IDENTITY_KEY, &object.bytes)
                {
                    Ok(id) if id == entry.id => return Ok(()),
                    Ok(_) => return Err(Lost(describe(&"it has another identity"))),
                    Err(error) => Inconclusive(describe(&error)),
                },
                Some(Err(StoreError::NotFound)) => {
                    return Err(Lost(describe(&"it has lost its identity")));
                }
                Some(Err(error @ StoreError::BucketMissing(_))) => {
                    return Err(Lost(describe(&error)));
                }
                Some(Err(error @ (StoreError::Unreachable(_) | StoreError::Unanswered(_)))) => {
                    Silent(describe(&error))
                }
                Some(Err(error)) => Inconclusive(describe(&error)),
                None => Silent(describe(&format!("no response within {RESPONSE_TIMEOUT:?}"))),
            };
            if matches!(failure, Inconclusive(_)) {
                refusal = Some(failure.clone());
            }
            let elapsed_time = runtime.get_elapsed_time(start_time);
            if elapsed_time >= RESPONSE_TIMEOUT
                && (refusal.is_some() || elapsed_time >= silence_timeout)
            {
                return Err(refusal.unwrap_or(failure));
            }
            runtime.sleep_with_jitter(RETRY_DELAY).await;
        }
    }
}
