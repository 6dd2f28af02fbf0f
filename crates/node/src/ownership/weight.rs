//! A node whose log stays slower than its peers' lowers its weight, and so its share of the shards. Its
//! link is then too slow for its load, whereas a slow store delays all nodes. See `journal/congestion.md`.

use std::sync::Arc;
use std::time::Duration;

use flotilla_cluster::Member;
use futures::future::join_all;

use crate::Node;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Leaves a node about an eighth of its shards.
const MAX_REDUCTION_COUNT: u8 = 7;
/// The weight is reduced once slow rounds outnumber the others by this many, which a takeover does not
/// reach. Each further reduction needs half as many.
const SLOW_ROUND_LIMIT: u32 = 20;
/// With fewer requests per second, the latest latency samples are too old.
const MIN_LOAD: u32 = 100;
const COMPARED_PEER_COUNT: usize = 3;
/// A log is slow above 1.5 times its peers' latency, plus this, which allows for another zone.
const LATENCY_MARGIN: Duration = Duration::from_millis(2);
const MIN_INCREASE_DELAY: Duration = Duration::from_secs(30);
const MAX_INCREASE_DELAY: Duration = Duration::from_secs(3600);
/// An increase that makes the log slow again prolongs the wait for the next by this factor.
const INCREASE_DELAY_FACTOR: u32 = 10;

#[derive(Default)]
struct WeightControl {
    reduction_count: u8,
    slow_round_count: u32,
    change_time: Duration,
    was_increased: bool,
    failed_increase_count: u32,
}

impl WeightControl {
    /// Returns how many times the weight is reduced.
    fn record_round(&mut self, is_slow: bool, now: Duration) -> u8 {
        self.slow_round_count =
            self.slow_round_count.saturating_add_signed(if is_slow { 1 } else { -1 });
        if self.slow_round_count == SLOW_ROUND_LIMIT {
            self.failed_increase_count += u32::from(std::mem::take(&mut self.was_increased));
            self.reduction_count = MAX_REDUCTION_COUNT.min(self.reduction_count + 1);
            (self.slow_round_count, self.change_time) = (SLOW_ROUND_LIMIT / 2, now);
        } else if self.slow_round_count == 0 && now >= self.change_time + self.get_increase_delay()
        {
            if self.was_increased {
                self.failed_increase_count = self.failed_increase_count.saturating_sub(1);
            }
            self.was_increased = self.reduction_count > 0;
            self.reduction_count = self.reduction_count.saturating_sub(1);
            self.change_time = now;
        }
        self.reduction_count
    }

    fn get_increase_delay(&self) -> Duration {
        let factor = INCREASE_DELAY_FACTOR.saturating_pow(self.failed_increase_count);
        MAX_INCREASE_DELAY.min(MIN_INCREASE_DELAY * factor)
    }
}

impl Node {
    /// This is no part of a balancing round, whose moves can take a minute on a saturated link.
    pub(crate) async fn adjust_weight(self: Arc<Self>) {
        let mut control = WeightControl::default();
        loop {
            metrics::gauge!("flotilla_weight").set(self.cluster.own.get_weight());
            self.runtime.sleep_with_jitter(ROUND_INTERVAL).await;
            self.cluster.sample_log_latency();
            let is_slow = self.cluster.own.get_load() >= MIN_LOAD && self.check_log_is_slow().await;
            let reduction_count = control.record_round(is_slow, self.runtime.get_monotonic_time());
            self.cluster.set_weight_reduction_count(reduction_count);
        }
    }

    async fn check_log_is_slow(&self) -> bool {
        let mut peers: Vec<_> =
            self.list_accepting_peers().into_iter().map(|(peer, _)| peer).collect();
        if !self.is_slower_than(&peers) {
            return false;
        }
        // A peer's latency may be a whole gossip round old, and the store may have slowed down since.
        peers.sort_by_cached_key(|_| self.runtime.generate_random_u64());
        peers.truncate(COMPARED_PEER_COUNT);
        let exchanges = peers.iter().map(|peer| self.cluster.exchange_announcements(peer));
        let mut results = join_all(exchanges).await.into_iter();
        peers.retain(|_| results.next() == Some(true));
        self.is_slower_than(&peers)
    }

    fn is_slower_than(&self, peers: &[Arc<Member>]) -> bool {
        let mut latencies: Vec<_> = peers.iter().map(|peer| peer.get_log_latency()).collect();
        latencies.sort();
        let median = latencies.get(latencies.len() / 2);
        median.is_some_and(|median| {
            self.cluster.own.get_log_latency() > *median * 3 / 2 + LATENCY_MARGIN
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second and the new reduction count of each change in the first 3 hours.
    fn list_changes(is_slow: impl Fn(u64, u8) -> bool) -> Vec<(u64, u8)> {
        let mut control = WeightControl::default();
        let record_round = |second| {
            let previous_count = control.reduction_count;
            let count =
                control.record_round(is_slow(second, previous_count), Duration::from_secs(second));
            (count != previous_count).then_some((second, count))
        };
        (1..3 * 3600).filter_map(record_round).collect()
    }

    #[test]
    fn short_delays_change_nothing() {
        assert_eq!(list_changes(|second, _| second % 40 < 19), []);
    }

    #[test]
    fn weight_returns_after_a_temporary_delay() {
        assert_eq!(list_changes(|second, _| second <= 30), [(20, 1), (30, 2), (60, 1), (90, 0)]);
    }

    #[test]
    fn failed_increases_become_rare() {
        let changes = list_changes(|_, reduction_count| reduction_count == 0);
        let increases = changes.iter().filter(|(_, count)| *count == 0).map(|(second, _)| *second);
        assert_eq!(increases.collect::<Vec<_>>(), [50, 370, 3390, 7010, 10_630]);
    }
}
