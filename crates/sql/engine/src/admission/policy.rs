//! Decides when a queue sheds load. It does no I/O and reads no clock.

use std::time::Duration;

use super::growth::Growth;

/// A queue is *delayed* while its departing requests have waited for longer. While it sheds, it refuses
/// the requests that have waited, or would wait, for longer.
pub const TARGET_DELAY: Duration = Duration::from_millis(50);
/// The growth of a delayed queue ends after this long without a new peak, and its shedding after this long
/// without a refusal.
pub const INTERVAL: Duration = Duration::from_millis(750);
/// Above this many requests in the node's delayed queues, those longer than the mean shed at once. It is more
/// than the burst after a takeover, and a quarter of the node's connections.
const MAX_DELAYED_REQUEST_COUNT: usize = 8192;
/// A queue keeps this many requests while it sheds, so that slow requests keep their database busy.
const MIN_SHEDDING_LENGTH: usize = 2;

/// The state of all queues of the node.
#[derive(Clone, Copy, Default)]
pub struct NodeBacklog {
    /// The delayed queues, and their total length.
    pub queue_count: usize,
    pub request_count: usize,
    /// Whether a resource of the node is overloaded.
    /// Every delayed queue then sheds, since one that is just over its share would take long to grow.
    pub is_overloaded: bool,
    /// Whether the node works off the requests that have waited for its new shards.
    pub has_burst: bool,
}

#[derive(Default)]
pub struct SheddingPolicy {
    /// `Some` while the queue is delayed.
    growth: Option<Growth>,
    shedding_end_time: Duration,
    last_departure_time: Duration,
    /// A moving average of the time in which the queue advances by one request.
    turn_time: Duration,
    /// Until this time, the database's cache may be cold.
    pub warm_up_end_time: Duration,
}

impl SheddingPolicy {
    pub fn is_delayed(&self) -> bool {
        self.growth.is_some()
    }

    pub fn is_shedding(&self, now: Duration) -> bool {
        now < self.shedding_end_time
    }

    /// Records that the last waiter has left without a turn.
    pub fn end_delay(&mut self) {
        self.growth = None;
    }

    /// Returns the wait that a request must expect behind `length` others.
    pub fn estimate_delay(&self, length: usize) -> Duration {
        self.turn_time * length as u32
    }

    /// Returns whether a request is refused that has waited, or would wait, for `delay` beside `length` others.
    pub fn decide_refusal(&mut self, delay: Duration, length: usize, now: Duration) -> bool {
        let is_refused =
            self.is_shedding(now) && delay > TARGET_DELAY && length >= MIN_SHEDDING_LENGTH;
        if is_refused {
            self.shedding_end_time = now + INTERVAL;
        }
        is_refused
    }

    /// Records that a request has got its turn after `delay`, and has left `length` requests behind it.
    /// Returns whether the shedding starts.
    pub fn record_departure(
        &mut self,
        delay: Duration,
        length: usize,
        backlog: NodeBacklog,
        now: Duration,
    ) -> bool {
        let turn_time = delay.min(now.saturating_sub(self.last_departure_time));
        (self.turn_time, self.last_departure_time) = ((self.turn_time * 7 + turn_time) / 8, now);
        if delay <= TARGET_DELAY || length == 0 || self.is_shedding(now) {
            self.growth = None;
            return false;
        }
        let growth = Growth::record_length(
            self.growth.take(),
            length,
            self.turn_time.as_secs_f64().recip(),
            now,
        );
        let has_grown = growth.is_sustained(backlog.has_burst || now < self.warm_up_end_time);
        let exceeds_share = backlog.request_count > MAX_DELAYED_REQUEST_COUNT
            && backlog.queue_count > 1
            && length * backlog.queue_count >= backlog.request_count;
        match has_grown || exceeds_share || backlog.is_overloaded {
            true => self.shedding_end_time = now + INTERVAL,
            false => self.growth = Some(growth),
        }
        self.is_shedding(now)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Runs a queue for 30 s. `has_turn` gets the time, and `count_arrivals` also the queue's length.
    /// Returns the time of each refusal, and the longest wait of a served request in the last 10 s.
    fn simulate_queue(
        has_turn: impl Fn(u64) -> bool,
        count_arrivals: impl Fn(u64, usize) -> usize,
    ) -> (Vec<u64>, Duration) {
        let (mut policy, mut queue) = (SheddingPolicy::default(), VecDeque::new());
        let (mut refusal_times_ms, mut max_delay) = (Vec::new(), Duration::ZERO);
        for time_ms in 0..30_000 {
            let now = Duration::from_millis(time_ms);
            for _ in 0..count_arrivals(time_ms, queue.len()) {
                match policy.decide_refusal(policy.estimate_delay(queue.len()), queue.len(), now) {
                    true => refusal_times_ms.push(time_ms),
                    false => queue.push_back(now),
                }
            }
            while let Some(time) = queue.front()
                && policy.decide_refusal(now - *time, queue.len() - 1, now)
            {
                queue.pop_front();
                refusal_times_ms.push(time_ms);
            }
            if has_turn(time_ms)
                && let Some(arrival_time) = queue.pop_front()
            {
                if time_ms >= 20_000 {
                    max_delay = max_delay.max(now - arrival_time);
                }
                let backlog = NodeBacklog {
                    queue_count: 1,
                    request_count: queue.len(),
                    ..NodeBacklog::default()
                };
                policy.record_departure(now - arrival_time, queue.len(), backlog, now);
            }
        }
        (refusal_times_ms, max_delay)
    }

    #[test]
    fn slowly_draining_burst_is_not_refused() {
        let count_arrivals = |time_ms, _| if time_ms < 600 { 20 } else { time_ms as usize % 2 };
        assert!(simulate_queue(|_| true, count_arrivals).0.is_empty());
    }

    #[test]
    fn fixed_number_of_clients_is_not_refused() {
        let (refusal_times_ms, max_delay) =
            simulate_queue(|time_ms| time_ms % 20 == 0, |_, length| 200 - length);
        assert!(refusal_times_ms.is_empty() && max_delay > Duration::from_secs(3));
    }

    #[test]
    fn queue_behind_a_few_slow_requests_is_not_refused() {
        let has_turn = |time_ms| time_ms > 15_000 || time_ms % 5000 < 3;
        assert!(simulate_queue(has_turn, |time_ms, _| usize::from(time_ms % 4 == 0)).0.is_empty());
    }

    #[test]
    fn overload_is_refused_down_to_the_target_delay() {
        for turn_time_ms in [2, 20, 200] {
            let (refusal_times_ms, max_delay) =
                simulate_queue(|time_ms| time_ms % turn_time_ms == 0, |_, _| 1);
            let expected_delay = TARGET_DELAY + 2 * Duration::from_millis(turn_time_ms);
            assert!(refusal_times_ms[0] < 2500 && max_delay <= expected_delay, "{max_delay:?}");
        }
    }

    #[test]
    fn refusals_end_with_the_overload() {
        let count_arrivals = |time_ms, _| match time_ms {
            ..10_000 => 1,
            15_000 => 1000,
            _ => usize::from(time_ms % 10 == 0),
        };
        let (refusal_times_ms, _) = simulate_queue(|time_ms| time_ms % 2 == 0, count_arrivals);
        assert!((9900..10_100).contains(refusal_times_ms.last().unwrap()));
    }

    #[test]
    fn overloaded_node_sheds_every_delayed_queue_and_no_other() {
        let backlog = NodeBacklog { is_overloaded: true, ..NodeBacklog::default() };
        for (delay, expected) in [(TARGET_DELAY, false), (2 * TARGET_DELAY, true)] {
            let mut policy = SheddingPolicy::default();
            assert_eq!(policy.record_departure(delay, 3, backlog, INTERVAL), expected);
        }
    }

    #[test]
    fn full_node_sheds_only_its_longer_queues() {
        for (length, request_count, expected) in
            [(100, 10_000, true), (99, 10_000, false), (5000, 8192, false)]
        {
            let (backlog, now) = (
                NodeBacklog { queue_count: 100, request_count, ..NodeBacklog::default() },
                INTERVAL,
            );
            let mut policy = SheddingPolicy::default();
            assert_eq!(policy.record_departure(2 * TARGET_DELAY, length, backlog, now), expected);
        }
    }
}
