//! Spreads checkpoint uploads over time. They come in bursts of tens of MB, behind which log uploads
//! would queue: see `journal/congestion.md`.

use std::time::Duration;

/// The rate of one paced upload: 40 MB/s.
const PACED_NANOSECONDS_PER_BYTE: u64 = 25;
const MAX_START_DELAY: Duration = Duration::from_millis(500);

pub(crate) fn compute_paced_duration(size: u64) -> Duration {
    Duration::from_nanos(size * PACED_NANOSECONDS_PER_BYTE)
}

/// Uploads run one after another while few wait, and overlap more as their delay nears
/// `MAX_START_DELAY`. So the total rate follows the demand, and needs no setting.
#[derive(Default)]
pub(crate) struct UploadSchedule {
    next_start_time: Duration,
}

impl UploadSchedule {
    /// Returns how long the upload must wait.
    pub fn schedule_upload(&mut self, size: u64, now: Duration) -> Duration {
        let delay = self.next_start_time.saturating_sub(now).min(MAX_START_DELAY);
        let share = compute_paced_duration(size).div_duration_f64(MAX_START_DELAY).min(1.0);
        self.next_start_time = now + delay + (MAX_START_DELAY - delay).mul_f64(share);
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_spread_within_the_maximum_delay() {
        let mut schedule = UploadSchedule::default();
        let delays_ms =
            [(); 100].map(|()| schedule.schedule_upload(4_000_000, Duration::ZERO).as_millis());
        assert_eq!(delays_ms[..4], [0, 100, 180, 244]);
        assert!(delays_ms[99] <= 500);
        assert_eq!(schedule.schedule_upload(4_000_000, MAX_START_DELAY), Duration::ZERO);
    }
}
