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
/// With fewer log records in a round, the latest latency samples are too old.
const MIN_RECORD_COUNT: u64 = 40;
const COMPARED_PEER_COUNT: usize = 3;
/// A log is slow above 1.5 times both its peers' latency and its own lowest one, plus this.
const LATENCY_MARGIN: Duration = Duration::from_millis(2);
/// The time from a reduction to the next increase, by how many increases have made the log slow again.
const INCREASE_DELAYS: [Duration; 3] =
    [Duration::from_secs(30), Duration::from_secs(300), Duration::from_secs(3000)];
/// A later reduction does not count as the failure of an increase.
const INCREASE_TRIAL_TIME: Duration = Duration::from_secs(600);

#[derive(Default)]
struct WeightControl {
    reduction_count: u8,
    slow_round_count: u32,
    next_increase_time: Duration,
    /// Only if the last change was an increase.
    last_increase_time: Option<Duration>,
    failed_increase_count: usize,
}

impl WeightControl {
    /// Returns how many times the weight is reduced.
    fn record_round(&mut self, is_slow: bool, now: Duration) -> u8 {
        self.slow_round_count =
            self.slow_round_count.saturating_add_signed(if is_slow { 1 } else { -1 });
        if self.slow_round_count == SLOW_ROUND_LIMIT {
            self.slow_round_count /= 2;
            self.reduction_count = MAX_REDUCTION_COUNT.min(self.reduction_count + 1);
            self.failed_increase_count = match self.last_increase_time.take() {
                Some(time) if now > time + INCREASE_TRIAL_TIME => 0,
                Some(_) => (self.failed_increase_count + 1).min(INCREASE_DELAYS.len() - 1),
                None => self.failed_increase_count,
            };
            self.next_increase_time = now + INCREASE_DELAYS[self.failed_increase_count];
        } else if self.slow_round_count == 0
            && self.reduction_count > 0
            && now >= self.next_increase_time
        {
            self.reduction_count -= 1;
            self.last_increase_time = Some(now);
            self.next_increase_time = now + INCREASE_DELAYS[0];
        }
        self.reduction_count
    }
}

fn exceeds_latency(latency: Duration, reference: Duration) -> bool {
    latency > reference * 3 / 2 + LATENCY_MARGIN
}

impl Node {
    /// This is no part of a balancing round, whose moves can take a minute on a saturated link.
    pub(crate) async fn adjust_weight(self: Arc<Self>) {
        let mut control = WeightControl::default();
        // Fewer shards would not help a node that is only far from the store.
        let mut min_latency = Duration::MAX;
        loop {
            metrics::gauge!("flotilla_weight").set(self.cluster.own.get_weight());
            let start_lsn = self.context.log.get_durable_lsn();
            self.runtime.sleep(ROUND_INTERVAL).await;
            self.cluster.sample_log_latency();
            let latency = self.cluster.own.get_log_latency();
            min_latency = min_latency.min(latency);
            let is_slow = self.context.log.get_last_lsn() >= start_lsn + MIN_RECORD_COUNT
                && exceeds_latency(latency, min_latency)
                && self.check_slower_than_peers().await;
            let reduction_count = control.record_round(is_slow, self.runtime.get_monotonic_time());
            self.cluster.set_weight_reduction_count(reduction_count);
        }
    }

    async fn check_slower_than_peers(&self) -> bool {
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
        median.is_some_and(|median| exceeds_latency(self.cluster.own.get_log_latency(), *median))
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
        assert_eq!(increases.collect::<Vec<_>>(), [50, 370, 3390, 6410, 9430]);
    }
}
