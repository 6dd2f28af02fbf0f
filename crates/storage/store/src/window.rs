//! Congestion control for bulk transfers. `journal/congestion.md` has the measurements.
//!
//! Each request has its own TCP connection and ends within slow start, so TCP does not limit their sum.
//! On a slow link, they would queue ahead of log uploads and heartbeats, and then be hedged.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const MIN_WINDOW_BYTES: usize = 4 << 20;
/// A larger transfer counts as this much, so that one stall cannot block the window.
const MAX_PERMIT_BYTES: usize = MIN_WINDOW_BYTES / 2;
const INITIAL_WINDOW_BYTES: usize = 8 << 20;
const MAX_WINDOW_BYTES: usize = 96 << 20;
/// A transfer that takes this many times its expected time shows congestion even if the log is not delayed.
const REMOTE_CONGESTION_FACTOR: u32 = 3;
/// The number of transfers over which the queueing delay is averaged.
const DELAY_AVERAGING_COUNT: u32 = 8;
const DELAY_RETENTION: Duration = Duration::from_secs(1);

/// A limit on the bytes in flight. It grows by half in each round trip without congestion, and settles
/// where half of the transfers meet congestion, so single stalls do not lower it.
pub(crate) struct TransferWindow {
    free_bytes: Semaphore,
    state: Mutex<WindowState>,
}

#[derive(Default)]
struct WindowState {
    size: usize,
    queueing_delay: Duration,
    last_transfer_time: Duration,
}

pub(crate) struct WindowPermit<'a> {
    window: &'a TransferWindow,
    byte_count: usize,
    /// A window that is mostly unused has not been tested, and must not grow.
    was_window_busy: bool,
}

pub(crate) struct CompletedTransfer {
    pub end_time: Duration,
    pub duration: Duration,
    pub expected_duration: Duration,
    /// Tells a saturated link from a busy thread pool, which delays only the transfer.
    pub is_log_delayed: bool,
}

impl Default for TransferWindow {
    fn default() -> Self {
        Self {
            free_bytes: Semaphore::new(INITIAL_WINDOW_BYTES),
            state: Mutex::new(WindowState { size: INITIAL_WINDOW_BYTES, ..Default::default() }),
        }
    }
}

impl TransferWindow {
    pub fn get_size(&self) -> usize {
        self.state.lock().size
    }

    /// Returns how much longer than expected the recent transfers took.
    pub fn get_queueing_delay(&self, now: Duration) -> Duration {
        let state = self.state.lock();
        let is_recent = now < state.last_transfer_time + DELAY_RETENTION;
        if is_recent { state.queueing_delay } else { Duration::ZERO }
    }

    pub async fn acquire_permit(&self, size: u64) -> WindowPermit<'_> {
        let byte_count = size.min(MAX_PERMIT_BYTES as u64) as usize;
        let permit = self.free_bytes.acquire_many(byte_count as u32).await;
        permit.expect("the semaphore is never closed").forget();
        let was_window_busy = self.free_bytes.available_permits() <= self.get_size() / 2;
        WindowPermit { window: self, byte_count, was_window_busy }
    }
}

impl WindowPermit<'_> {
    pub fn record_transfer(mut self, transfer: CompletedTransfer) {
        let CompletedTransfer { end_time, duration, expected_duration, is_log_delayed } = transfer;
        let previous_delay = self.window.get_queueing_delay(end_time);
        let mut state = self.window.state.lock();
        state.last_transfer_time = end_time;
        state.queueing_delay = (previous_delay * (DELAY_AVERAGING_COUNT - 1)
            + duration.saturating_sub(expected_duration))
            / DELAY_AVERAGING_COUNT;
        let factor = if is_log_delayed { 1 } else { REMOTE_CONGESTION_FACTOR };
        if duration > expected_duration * factor {
            let decrease = self.byte_count.min(state.size - MIN_WINDOW_BYTES);
            state.size -= decrease;
            self.byte_count -= decrease;
        } else if self.was_window_busy {
            let increase = self.byte_count.min(MAX_WINDOW_BYTES - state.size);
            state.size += increase;
            self.window.free_bytes.add_permits(increase);
        }
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        self.window.free_bytes.add_permits(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Fills the window with transfers that are expected to take 30 ms, and returns their number.
    fn run_round_trip(window: &TransferWindow, duration_ms: u64, is_log_delayed: bool) -> usize {
        let permits: Vec<_> =
            std::iter::from_fn(|| window.acquire_permit(1 << 20).now_or_never()).collect();
        let transfer_count = permits.len();
        for permit in permits {
            permit.record_transfer(CompletedTransfer {
                end_time: Duration::ZERO,
                duration: Duration::from_millis(duration_ms),
                expected_duration: Duration::from_millis(30),
                is_log_delayed,
            });
        }
        transfer_count
    }

    #[test]
    fn late_transfers_shrink_the_window_only_if_the_log_is_delayed() {
        let window = TransferWindow::default();
        let counts = [(); 8].map(|()| run_round_trip(&window, 60, false));
        assert_eq!(counts, [8, 13, 20, 31, 47, 71, 96, 96]);
        assert_eq!([(); 2].map(|()| run_round_trip(&window, 60, true)), [96, 4]);
    }

    #[test]
    fn very_late_transfers_shrink_the_window_and_delay_hedges_for_a_second() {
        let window = TransferWindow::default();
        assert_eq!([(); 2].map(|()| run_round_trip(&window, 200, false)), [8, 4]);
        assert!(window.get_queueing_delay(Duration::ZERO) > Duration::from_millis(100));
        assert_eq!(window.get_queueing_delay(DELAY_RETENTION), Duration::ZERO);
    }
}
