//! Decides whether the cache disk is slower than the store. A read of the disk holds its database's write lock, and a
//! fetch does not.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A disk within this time is used, however fast the store is.
const MAX_MEAN_LATENCY: Duration = Duration::from_millis(50);
/// With samples of at most twice the limit, the mean passes it after six slow reads, and never after a single one.
const AVERAGED_READ_COUNT: u32 = 8;
/// A slow disk still gets one read in this time, which shows its recovery.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ReadLatency(Mutex<State>);

#[derive(Default)]
struct State {
    mean: Duration,
    store_latency: Duration,
    probe_time: Option<Instant>,
}

impl State {
    fn get_limit(&self) -> Duration {
        self.store_latency.max(MAX_MEAN_LATENCY)
    }

    fn is_slow(&self) -> bool {
        self.mean > self.get_limit()
    }
}

impl ReadLatency {
    pub fn set_store_latency(&self, latency: Duration) {
        self.0.lock().store_latency = latency;
    }

    /// Returns whether a read that the kernel has not cached should wait for the disk.
    pub fn admit_read(&self, now: Instant) -> bool {
        let state = &mut *self.0.lock();
        let is_admitted =
            !state.is_slow() || state.probe_time.is_none_or(|time| now >= time + PROBE_INTERVAL);
        if is_admitted {
            state.probe_time = Some(now);
        }
        is_admitted
    }

    pub fn record_read(&self, latency: Duration) {
        let state = &mut *self.0.lock();
        let was_slow = state.is_slow();
        let sample = latency.min(state.get_limit().saturating_mul(2));
        state.mean = (state.mean * (AVERAGED_READ_COUNT - 1) + sample) / AVERAGED_READ_COUNT;
        match (was_slow, state.is_slow()) {
            (false, true) => {
                tracing::error!(?latency, "the cache disk is slow; pages are read from the store");
            }
            (true, false) => tracing::info!("the cache disk is fast again"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_disk_gets_only_probes_until_it_recovers() {
        let (disk, mut now) = (ReadLatency::default(), Instant::now());
        let mut count_reads = |latency_ms| {
            let try_read = |_: &u32| {
                now += Duration::from_millis(10);
                disk.admit_read(now)
                    .then(|| disk.record_read(Duration::from_millis(latency_ms)))
                    .is_some()
            };
            (0..1000).filter(try_read).count()
        };
        assert_eq!(count_reads(20), 1000);
        assert!(count_reads(80) < 30);
        assert_eq!(count_reads(300), 20);
        disk.set_store_latency(Duration::MAX);
        assert_eq!(count_reads(300), 1000);
        disk.set_store_latency(Duration::from_millis(10));
        assert_eq!(count_reads(300), 20);
        assert!(count_reads(1) > 500);
        disk.record_read(Duration::from_millis(900));
        assert_eq!(count_reads(1), 1000);
    }
}
