//! Whether a log bucket serves the reads of slots and blobs. It may answer all other requests, and none of these.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Longer than the reads of a takeover, so that only its first ones wait for the bucket.
const DEMOTION_DURATION: Duration = Duration::from_secs(10);

/// All times are monotonic.
pub struct ReadState {
    response_time: Mutex<Duration>,
    demotion_time: Mutex<Option<Duration>>,
    /// One read at a time is hedged, so that a full link gets no second copy of each.
    hedge_permit: Arc<Semaphore>,
}

impl Default for ReadState {
    fn default() -> Self {
        let (response_time, demotion_time) = Default::default();
        Self { response_time, demotion_time, hedge_permit: Arc::new(Semaphore::new(1)) }
    }
}

impl ReadState {
    pub fn get_response_time(&self) -> Duration {
        *self.response_time.lock()
    }

    pub fn record_response(&self, now: Duration) {
        *self.response_time.lock() = now;
    }

    pub fn try_start_hedge(&self) -> Option<OwnedSemaphorePermit> {
        self.hedge_permit.clone().try_acquire_owned().ok()
    }

    /// Another bucket has served a read that this one got at `start_time`. On a full link, this one has answered
    /// some read meanwhile, and is not demoted.
    pub fn record_lost_race(&self, start_time: Duration, now: Duration) {
        if self.get_response_time() <= start_time {
            *self.demotion_time.lock() = Some(now);
        }
    }

    /// Returns when the bucket was demoted, unless that has expired.
    pub fn get_demotion_time(&self, now: Duration) -> Option<Duration> {
        self.demotion_time.lock().filter(|time| now < *time + DEMOTION_DURATION)
    }
}
