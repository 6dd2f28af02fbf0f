//! Spreads checkpoint uploads over time. They come in bursts of tens of MB, behind which log uploads
//! would queue: see `journal/congestion.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

/// One upload runs at 40 MB/s, and at down to a third of that while it delays the log.
const NANOSECONDS_PER_BYTE: RangeInclusive<u64> = 25..=75;
const SLOWDOWN_NANOSECONDS_PER_BYTE: u64 = 10;
const MAX_START_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct ScheduledUpload {
    pub start_delay: Duration,
    pub duration: Duration,
}

/// Uploads run one after another while few wait, and overlap more as their delay nears
/// `MAX_START_DELAY`. So the total rate follows the demand, and needs no setting.
pub(crate) struct UploadSchedule {
    next_start_time: Duration,
    nanoseconds_per_byte: u64,
}

impl Default for UploadSchedule {
    fn default() -> Self {
        Self {
            next_start_time: Duration::ZERO,
            nanoseconds_per_byte: *NANOSECONDS_PER_BYTE.start(),
        }
    }
}

impl UploadSchedule {
    pub fn schedule_upload(&mut self, size: u64, now: Duration) -> ScheduledUpload {
        let start_delay = self.next_start_time.saturating_sub(now).min(MAX_START_DELAY);
        let duration = Duration::from_nanos(size * self.nanoseconds_per_byte).min(MAX_START_DELAY);
        let share = duration.div_duration_f64(MAX_START_DELAY);
        self.next_start_time = now + start_delay + (MAX_START_DELAY - start_delay).mul_f64(share);
        ScheduledUpload { start_delay, duration }
    }

    pub fn record_upload(&mut self, is_log_delayed: bool) {
        let (min, max) = NANOSECONDS_PER_BYTE.into_inner();
        self.nanoseconds_per_byte = match is_log_delayed {
            true => max.min(self.nanoseconds_per_byte + SLOWDOWN_NANOSECONDS_PER_BYTE),
            false => min.max(self.nanoseconds_per_byte - 1),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_spread_within_the_maximum_delay() {
        let mut schedule = UploadSchedule::default();
        let delays_ms = [(); 100]
            .map(|()| schedule.schedule_upload(4_000_000, Duration::ZERO).start_delay.as_millis());
        assert_eq!(delays_ms[..4], [0, 100, 180, 244]);
        assert!(delays_ms[99] <= 500);
        assert_eq!(
            schedule.schedule_upload(4_000_000, MAX_START_DELAY).start_delay,
            Duration::ZERO
        );
    }

    #[test]
    fn uploads_are_slower_while_they_delay_the_log() {
        let mut schedule = UploadSchedule::default();
        for (upload_count, is_log_delayed, expected_ms) in [(6, true, 300), (60, false, 100)] {
            (0..upload_count).for_each(|_| schedule.record_upload(is_log_delayed));
            let upload = schedule.schedule_upload(4_000_000, Duration::ZERO);
            assert_eq!(upload.duration.as_millis(), expected_ms);
        }
    }
}
