//! The time by which earlier states expire. It is the earliest of three clocks, so a wrong one can only delay a deletion.

use std::time::Duration;

use flotilla_store::Store;

/// A jump of the other clocks counts at this multiple of the monotonic clock's rate. That covers a store which shares
/// the node's clock, or reports none.
const MAX_RATE: u32 = 2;
const MAX_UNREPORTED_SKEW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct ExpiryClock {
    /// The latest result, and the monotonic time of its reading.
    last_reading: Option<(Duration, Duration)>,
    is_skewed: bool,
}

impl ExpiryClock {
    /// Returns a Unix time. Call it directly after a read from `store`.
    pub fn read_time(&mut self, store: &Store) -> Duration {
        let runtime = store.get_runtime();
        let own_time = runtime.get_unix_time();
        let store_time = store.get_server_time().unwrap_or(own_time);
        let skew = own_time.abs_diff(store_time);
        if !std::mem::replace(&mut self.is_skewed, skew > MAX_UNREPORTED_SKEW) && self.is_skewed {
            tracing::warn!(?skew, "the clocks of this node and of the store differ");
        }
        self.limit_rate(own_time.min(store_time), runtime.get_monotonic_time())
    }

    fn limit_rate(&mut self, time: Duration, now: Duration) -> Duration {
        let (last_time, last_now) = self.last_reading.unwrap_or((time, now));
        let time = time.min(last_time + MAX_RATE * now.saturating_sub(last_now));
        if time >= last_time {
            self.last_reading = Some((time, now));
        }
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forward_jump_counts_at_twice_the_rate_and_backward_jump_only_while_it_lasts() {
        let mut clock = ExpiryClock::default();
        let readings =
            [(1000, 0), (9000, 10), (9010, 20), (1030, 30), (5, 40), (1050, 50), (1060, 60)];
        let times = readings.map(|(time, now)| {
            clock.limit_rate(Duration::from_secs(time), Duration::from_secs(now)).as_secs()
        });
        assert_eq!(times, [1000, 1020, 1040, 1030, 5, 1050, 1060]);
    }
}
