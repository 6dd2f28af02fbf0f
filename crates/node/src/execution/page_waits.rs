//! Measures the time for which a request waits for the store's pages.

use std::pin::pin;
use std::time::Duration;

use flotilla_btree::BtreePage;
use flotilla_runtime::Runtime;
use futures::future::poll_immediate;
use parking_lot::Mutex;

/// A cache has served a shorter wait for a catalog block or an initial load.
const MIN_ROUND_TRIP_TIME: Duration = Duration::from_millis(1);
/// A scan has any number of round trips.
const MAX_CAUSE_COUNT: usize = 32;

/// Shared with the request's snapshots, so the later requests of a transaction count as the one that took its snapshot.
#[derive(Default)]
pub(super) struct PageWaits(Mutex<WaitTimes>);

#[derive(Clone, Default)]
pub(super) struct WaitTimes {
    pub page_time: Duration,
    /// What each dependent round trip has read.
    pub causes: Vec<&'static str>,
    pub lock_time: Duration,
    /// The monotonic time since which the request can take the write lock.
    ready_time: Duration,
}

impl PageWaits {
    pub fn get_times(&self) -> WaitTimes {
        self.0.lock().clone()
    }

    pub fn record_readiness(&self, now: Duration) {
        self.0.lock().ready_time = now;
    }

    pub fn record_write_lock(&self, now: Duration) {
        let times = &mut *self.0.lock();
        times.lock_time += now.saturating_sub(times.ready_time);
    }

    pub fn record_wait(&self, time: Duration, causes: impl IntoIterator<Item = &'static str>) {
        let times = &mut *self.0.lock();
        if times.causes.is_empty() {
            metrics::counter!("flotilla_page_wait_requests_total").increment(1);
        }
        metrics::histogram!("flotilla_page_wait_seconds").record(time);
        times.page_time += time;
        times.causes.extend(causes.into_iter().take(MAX_CAUSE_COUNT - times.causes.len()));
    }

    /// Returns the output of `read`, which needs one round trip unless it is cached.
    pub async fn measure_read<T>(
        &self,
        runtime: &Runtime,
        cause: &'static str,
        read: impl Future<Output = T>,
    ) -> T {
        let mut read = pin!(read);
        if let Some(output) = poll_immediate(read.as_mut()).await {
            return output;
        }
        let start_time = runtime.get_monotonic_time();
        let output = read.await;
        let time = runtime.get_elapsed_time(start_time);
        if time >= MIN_ROUND_TRIP_TIME {
            self.record_wait(time, [cause]);
        }
        output
    }
}

pub(super) fn get_page_kind(page_number: u32, page: &[u8]) -> &'static str {
    match BtreePage::parse(page_number, page) {
        _ if page_number == 1 => "first_page",
        Some(page) if !page.is_leaf() => "interior",
        Some(page) if page.is_table() => "table_leaf",
        Some(_) => "index_leaf",
        None => "overflow_or_freelist",
    }
}
