//! A request's waits for the store's pages: whether they are deferred, and how long they take.

use std::iter::repeat_n;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use flotilla_btree::BtreePage;
use flotilla_engine::PageFetch;
use flotilla_pages::ReadHistory;
use flotilla_runtime::Runtime;
use futures::future::poll_immediate;
use parking_lot::Mutex;

/// A cache has served a shorter wait for a catalog block or an initial load.
const MIN_ROUND_TRIP_TIME: Duration = Duration::from_millis(1);
/// A scan has any number of round trips.
const MAX_CAUSE_COUNT: usize = 32;

/// Shared with the request's snapshots, so the later requests of a transaction count as the one that took its snapshot.
#[derive(Default)]
pub(super) struct PageWaits {
    /// Of all runs of the request, so that a scan reads ahead although each miss restarts it.
    pub history: ReadHistory,
    deferral: Mutex<Deferral>,
    times: Mutex<WaitTimes>,
}

/// See `Volume::begin_deferral`.
#[derive(Default)]
struct Deferral {
    deadline: Duration,
    fetch: Option<PageFetch>,
}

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
    pub fn begin_deferral(&self, deadline: Duration) {
        self.deferral.lock().deadline = deadline;
    }

    pub fn end_deferral(&self) -> Option<PageFetch> {
        std::mem::take(&mut *self.deferral.lock()).fetch
    }

    /// Returns whether a read that has missed must fail. Once one has, the run is discarded, and must not block.
    pub fn defer_fetch(&self, now: Duration, create_fetch: impl FnOnce() -> PageFetch) -> bool {
        let deferral = &mut *self.deferral.lock();
        if now < deferral.deadline {
            deferral.fetch.get_or_insert_with(create_fetch);
        }
        deferral.fetch.is_some()
    }

    pub fn get_times(&self) -> WaitTimes {
        self.times.lock().clone()
    }

    pub fn record_readiness(&self, now: Duration) {
        self.times.lock().ready_time = now;
    }

    pub fn record_write_lock(&self, now: Duration) {
        let times = &mut *self.times.lock();
        times.lock_time += now.saturating_sub(times.ready_time);
    }

    pub fn record_page_wait(&self, wait: Range<Duration>, page_number: u32, page: &[u8]) {
        self.record_readiness(wait.end);
        let (index_count, page_count) = self.history.take_round_trip_counts();
        if index_count + page_count > 0 {
            let page_causes = repeat_n(get_page_kind(page_number, page), page_count);
            let causes = repeat_n("layer_index", index_count).chain(page_causes);
            self.record_wait(wait.end.saturating_sub(wait.start), causes);
        }
    }

    fn record_wait(&self, time: Duration, causes: impl IntoIterator<Item = &'static str>) {
        let times = &mut *self.times.lock();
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

fn get_page_kind(page_number: u32, page: &[u8]) -> &'static str {
    match BtreePage::parse(page_number, page) {
        _ if page_number == 1 => "first_page",
        Some(page) if !page.is_leaf() => "interior",
        Some(page) if page.is_table() => "table_leaf",
        Some(_) => "index_leaf",
        None => "overflow_or_freelist",
    }
}
