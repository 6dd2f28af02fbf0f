//! One rate for all large uploads of a node, just below that at which they delay its log. Unpaced, they
//! come in bursts of tens of MB, behind which log uploads queue: see `journal/congestion.md`.

use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::window::{TransferWindow, WindowPermit};

/// In bytes per second.
const MIN_RATE: f64 = 8e6;
const MAX_RATE: f64 = 400e6;
const DECREASE_FACTOR: f64 = 0.75;
/// The rate grows all the time, but slowly, because each overshoot delays some commits.
const DOUBLING_TIME: Duration = Duration::from_secs(15);
/// A commit of up to this size would wait for its turn far longer than it can delay the log.
const MAX_IMMEDIATE_BYTES: u64 = 512 << 10;
/// The time over which the demand of checkpoints is averaged.
const DEMAND_PERIOD: Duration = Duration::from_secs(4);
/// A client has at most this much in the shared queue, so that clients take turns.
const MAX_QUEUED_BYTES: u32 = 6 << 20;
/// A shorter sleep would take this long, and so limit the rate of small uploads.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);

struct RateControl {
    /// What the link is believed to have left beside the log.
    available_rate: f64,
    decrease_time: Duration,
    next_start_time: Duration,
    waiting_checkpoint_bytes: u64,
    /// Decays with `DEMAND_PERIOD`.
    recent_checkpoint_bytes: f64,
    update_time: Duration,
}

impl Default for RateControl {
    fn default() -> Self {
        Self {
            available_rate: MAX_RATE,
            decrease_time: Duration::ZERO,
            next_start_time: Duration::ZERO,
            waiting_checkpoint_bytes: 0,
            recent_checkpoint_bytes: 0.0,
            update_time: Duration::ZERO,
        }
    }
}

impl RateControl {
    /// Returns the duration of an upload that starts now.
    ///
    /// The rate always exceeds the demand of checkpoints. So a delay with another cause, such as a slow
    /// store or a busy processor, does not fill the backlog.
    fn start_upload(&mut self, size: u64, now: Duration) -> Duration {
        let age = now.saturating_sub(std::mem::replace(&mut self.update_time, now));
        let growth = age.div_duration_f64(DOUBLING_TIME).exp2();
        self.available_rate = MAX_RATE.min(self.available_rate * growth);
        self.recent_checkpoint_bytes *= (-age.div_duration_f64(DEMAND_PERIOD)).exp();
        let demand_bytes = self.recent_checkpoint_bytes + self.waiting_checkpoint_bytes as f64;
        let rate = self.available_rate.max(demand_bytes / DEMAND_PERIOD.as_secs_f64());
        metrics::gauge!("flotilla_upload_rate_bytes_per_second").set(rate);
        let duration = Duration::from_secs_f64(size as f64 / rate);
        self.next_start_time =
            self.next_start_time.max(now.saturating_sub(TIMER_RESOLUTION)) + duration;
        duration
    }

    fn record_queueing(&mut self, upload_start_time: Duration, queueing_time: Duration) {
        // An upload from before the last decrease says nothing about the current rate.
        if (self.decrease_time..queueing_time).contains(&upload_start_time) {
            self.decrease_time = queueing_time;
            self.available_rate = MIN_RATE.max(self.available_rate * DECREASE_FACTOR);
        }
    }
}

/// What all clients of a node share.
#[derive(Default)]
pub(crate) struct Uplink {
    queue: tokio::sync::Mutex<()>,
    control: Mutex<RateControl>,
}

/// Counts a checkpoint's bytes as waiting until its upload starts or is cancelled.
struct WaitingCheckpoint<'a> {
    uplink: &'a Uplink,
    size: u64,
}

impl Drop for WaitingCheckpoint<'_> {
    fn drop(&mut self) {
        let mut control = self.uplink.control.lock();
        control.waiting_checkpoint_bytes -= self.size;
        control.recent_checkpoint_bytes += self.size as f64;
    }
}

/// One client's access to the `Uplink`.
pub(crate) struct UploadPacer {
    uplink: Arc<Uplink>,
    writes_checkpoints: bool,
    free_queue_bytes: Semaphore,
    /// Bounds the queue on a link that is slower than the lowest rate.
    window: TransferWindow,
}

impl UploadPacer {
    pub fn new(uplink: Arc<Uplink>, writes_checkpoints: bool) -> Self {
        Self {
            uplink,
            writes_checkpoints,
            free_queue_bytes: Semaphore::new(MAX_QUEUED_BYTES as usize),
            window: TransferWindow::default(),
        }
    }

    /// Waits until an upload may start, and returns the time over which to spread it.
    pub async fn wait_for_turn(
        &self,
        runtime: &Runtime,
        size: u64,
    ) -> (WindowPermit<'_>, Duration) {
        let Uplink { queue, control } = &*self.uplink;
        let _checkpoint = self.writes_checkpoints.then(|| {
            control.lock().waiting_checkpoint_bytes += size;
            WaitingCheckpoint { uplink: &self.uplink, size }
        });
        let window_permit = self.window.acquire_permit(size).await;
        if !self.writes_checkpoints && size <= MAX_IMMEDIATE_BYTES {
            return (window_permit, Duration::ZERO);
        }
        let queued_bytes = size.min(MAX_QUEUED_BYTES.into()) as u32;
        let _queue_permit = self.free_queue_bytes.acquire_many(queued_bytes).await;
        let _turn = queue.lock().await;
        let delay = control.lock().next_start_time.saturating_sub(runtime.get_monotonic_time());
        if delay > TIMER_RESOLUTION {
            runtime.sleep(delay).await;
        }
        (window_permit, control.lock().start_upload(size, runtime.get_monotonic_time()))
    }

    /// Call it after each upload, with the time at which the log was last seen to queue.
    pub fn record_queueing(&self, upload_start_time: Duration, queueing_time: Duration) {
        self.uplink.control.lock().record_queueing(upload_start_time, queueing_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLOAD_BYTES: u64 = 4_000_000;

    /// Runs uploads one after another on a link that has `capacity` left, and returns their rates.
    fn run_uploads(control: &mut RateControl, upload_count: usize, capacity: f64) -> Vec<f64> {
        let run_upload = |_| {
            let start_time = control.next_start_time;
            let duration = control.start_upload(UPLOAD_BYTES, start_time);
            let rate = UPLOAD_BYTES as f64 / duration.as_secs_f64();
            if rate > capacity {
                control.record_queueing(start_time, start_time + duration);
            }
            rate
        };
        (0..upload_count).map(run_upload).collect()
    }

    #[test]
    fn rate_follows_the_capacity_and_rarely_exceeds_it() {
        let mut control = RateControl::default();
        // A fourfold increase takes twice `DOUBLING_TIME`, which is about 500 uploads.
        for (capacity, warm_up_count) in [(30e6, 200), (120e6, 500), (50e6, 200)] {
            run_uploads(&mut control, warm_up_count, capacity);
            let rates = run_uploads(&mut control, 200, capacity);
            assert!(rates.iter().all(|rate| (0.7..1.02).contains(&(rate / capacity))), "{rates:?}");
            assert!(rates.iter().filter(|rate| **rate > capacity).count() <= 10, "{rates:?}");
        }
    }

    #[test]
    fn checkpoints_keep_up_while_the_log_is_always_delayed() {
        let uplink = Uplink::default();
        let mut max_wait = Duration::ZERO;
        // 100 MB/s for 60 s.
        for arrival_time in (0..1500).map(|index| Duration::from_millis(40 * index)) {
            let mut control = uplink.control.lock();
            let start_time = control.next_start_time.max(arrival_time);
            let wait = start_time - arrival_time;
            control.waiting_checkpoint_bytes = (wait.as_millis() as u64 / 40 + 1) * UPLOAD_BYTES;
            let duration = control.start_upload(UPLOAD_BYTES, start_time);
            control.record_queueing(start_time, start_time + duration);
            drop(control);
            drop(WaitingCheckpoint { uplink: &uplink, size: UPLOAD_BYTES });
            max_wait = max_wait.max(wait);
        }
        assert!(max_wait < Duration::from_secs(3), "an upload waited {max_wait:?}");
    }

    #[test]
    fn rate_recovers_without_uploads() {
        let mut control = RateControl { available_rate: MIN_RATE, ..RateControl::default() };
        assert_eq!(control.start_upload(UPLOAD_BYTES, Duration::from_secs(90)).as_millis(), 10);
    }

    #[test]
    fn concurrent_uploads_that_meet_one_delay_decrease_the_rate_once() {
        let mut control = RateControl::default();
        for start_time in [10, 20, 30].map(Duration::from_millis) {
            control.record_queueing(start_time, start_time + Duration::from_millis(50));
        }
        assert_eq!(control.available_rate, MAX_RATE * DECREASE_FACTOR);
    }
}
