//! The limit on bulk downloads in flight. A receiver cannot pace responses, and each one has its own TCP
//! connection that ends within slow start, so nothing else limits their sum.

use std::time::Duration;

const INITIAL_WINDOW_BYTES: u64 = 8 << 20;
const MAX_WINDOW_BYTES: u64 = 96 << 20;
const MIN_WINDOW_BYTES: u64 = 512 << 10;
/// The lower bound unless the log is delayed too, because a busy thread pool also delays downloads.
const MIN_UNCONFIRMED_WINDOW_BYTES: u64 = 4 << 20;
/// A download that takes this multiple of its expected time shows a queue even if the log does not.
const VERY_LATE_FACTOR: u32 = 3;

pub(crate) struct CompletedDownload {
    pub size: u64,
    pub duration: Duration,
    pub expected_duration: Duration,
    pub is_log_delayed: bool,
    /// Including `size`. A window that is mostly unused has not been tested, and does not grow.
    pub bytes_in_flight: u64,
}

/// It doubles in each round trip without a queue, and settles where half of the downloads meet one. So
/// single stalls do not lower it.
pub(crate) struct DownloadWindow {
    size: u64,
}

impl Default for DownloadWindow {
    fn default() -> Self {
        Self { size: INITIAL_WINDOW_BYTES }
    }
}

impl DownloadWindow {
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn record_download(&mut self, download: CompletedDownload) {
        let (factor, min_size) = match download.is_log_delayed {
            true => (1, MIN_WINDOW_BYTES),
            false => (VERY_LATE_FACTOR, MIN_UNCONFIRMED_WINDOW_BYTES.min(self.size)),
        };
        if download.duration > download.expected_duration * factor {
            self.size = self.size.saturating_sub(download.size).max(min_size);
        } else if download.duration <= download.expected_duration * 3 / 2
            && download.bytes_in_flight >= self.size / 2
        {
            self.size = MAX_WINDOW_BYTES.min(self.size + download.size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Completes a full window of downloads that are expected to take 30 ms. Returns the new size in KiB.
    fn run_round_trip(window: &mut DownloadWindow, duration_ms: u64, is_log_delayed: bool) -> u64 {
        for _ in 0..window.size >> 18 {
            window.record_download(CompletedDownload {
                size: 1 << 18,
                duration: Duration::from_millis(duration_ms),
                expected_duration: Duration::from_millis(30),
                is_log_delayed,
                bytes_in_flight: window.size,
            });
        }
        window.size >> 10
    }

    #[test]
    fn late_downloads_shrink_the_window_only_if_the_log_is_delayed() {
        let window = &mut DownloadWindow::default();
        assert_eq!([(); 4].map(|()| run_round_trip(window, 40, false) >> 10), [16, 32, 64, 96]);
        assert_eq!(run_round_trip(window, 60, false) >> 10, 96);
        assert_eq!(run_round_trip(window, 60, true), 512);
    }

    #[test]
    fn late_downloads_do_not_grow_the_window() {
        assert_eq!(run_round_trip(&mut DownloadWindow::default(), 60, false), 8192);
    }

    #[test]
    fn very_late_downloads_shrink_the_window_less() {
        assert_eq!(run_round_trip(&mut DownloadWindow::default(), 200, false), 4096);
    }
}
