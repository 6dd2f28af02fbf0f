//! Recent samples of the delays that a node adds to a commit, whatever the tenant.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{MIN_ROUND_DURATION, PING_INTERVAL};

pub(crate) const WINDOW_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase", const_into_str)]
pub(crate) enum Resource {
    /// The latency of the log, or of heartbeats on a node without commits.
    Store,
    /// The time for which a task of `Pool::Foreground` waits to run.
    Processor,
    /// The round trip to the first watched peer that answers a round of pings.
    Network,
}

impl Resource {
    /// Returns whether the resource also delays the requests that the node only forwards.
    pub fn is_entry(self) -> bool {
        matches!(self, Self::Processor | Self::Network)
    }

    /// Returns the mean time between two samples on a busy node.
    pub fn get_sample_interval(self) -> Duration {
        if self == Self::Network { PING_INTERVAL } else { MIN_ROUND_DURATION }
    }
}

/// One value for each `Resource`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delays(pub [Duration; 3]);

impl Delays {
    pub fn from_fn(get_delay: impl FnMut(Resource) -> Duration) -> Self {
        Self([Resource::Store, Resource::Processor, Resource::Network].map(get_delay))
    }

    pub fn get_delay(&self, resource: Resource) -> Duration {
        self.0[resource as usize]
    }
}

/// The samples of the last `WINDOW_DURATION`, each with its time.
#[derive(Default)]
pub(crate) struct DelayWindow(VecDeque<(Duration, Duration)>);

impl DelayWindow {
    pub fn record_delay(&mut self, delay: Duration, now: Duration) {
        while self.0.front().is_some_and(|(time, _)| *time + WINDOW_DURATION < now) {
            self.0.pop_front();
        }
        self.0.push_back((now, delay));
    }

    /// Returns the delays that were recorded from `start_time` on, the newest first.
    pub fn list_delays(&self, start_time: Duration) -> impl Iterator<Item = Duration> {
        self.0.iter().rev().take_while(move |(time, _)| *time >= start_time).map(|sample| sample.1)
    }

    /// Returns the 95th percentile, which of few samples is the second highest.
    pub fn get_high_delay(&self) -> Duration {
        let mut delays: Vec<_> = self.list_delays(Duration::ZERO).collect();
        let Some(last_index) = delays.len().checked_sub(1) else { return Duration::ZERO };
        *delays.select_nth_unstable(last_index - last_index.div_ceil(20)).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn high_delay_ignores_rare_and_expired_samples() {
        let mut window = DelayWindow::default();
        assert_eq!(window.get_high_delay(), Duration::ZERO);
        window.record_delay(Duration::from_secs(9), Duration::ZERO);
        for index in 1..=100 {
            let time = WINDOW_DURATION + Duration::from_millis(index);
            window.record_delay(Duration::from_millis(index), time);
        }
        assert_eq!(window.get_high_delay(), Duration::from_millis(95));
        let start_time = WINDOW_DURATION + Duration::from_millis(10);
        assert_eq!(window.list_delays(start_time).count(), 91);
    }
}
