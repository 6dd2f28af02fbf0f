//! Keeps refusals from taking the processor of an overloaded node (journal/overload.md).
//!
//! A refusal costs a seventh of a small commit, mostly in the kernel. Clients that answer each with a new request would
//! take the whole processor, and are slowed down if their refusals wait. Clients that send at their own rate are not:
//! their refusals must leave, or they fill their pools of connections and time out.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Semaphore};

use crate::state::ServerState;

/// Each core can always send one refusal in this time, which takes about 6% of it.
const REFUSAL_INTERVAL: Duration = Duration::from_micros(400);
/// The refusals of this time can leave together.
const MAX_BURST_TIME: Duration = Duration::from_millis(100);
/// If more refusals wait, the delay does not slow their clients down.
const MAX_HELD_COUNT: usize = 1024;
/// This many more then leave with each other response. That can take half of the processor.
const REFUSALS_PER_RESPONSE: usize = 6;
/// If twice `MAX_HELD_COUNT` still wait after this time, the clients' pools are full, and further refusals would only cost
/// goodput. They are tried again in each `CATCH_UP_PERIOD`.
const CATCH_UP_TIME: Duration = Duration::from_secs(15);
const CATCH_UP_PERIOD: Duration = Duration::from_secs(120);
/// An overloaded node looks for a spare thread only after this time. Each look takes the turn of a request's job.
const OVERLOADED_PROBE_DELAY: Duration = Duration::from_millis(20);

pub struct RefusalQueue {
    interval: Duration,
    times: parking_lot::Mutex<Times>,
    /// One for each refusal that may leave.
    credits: Semaphore,
    waiting_count: AtomicUsize,
    /// Held by the oldest refusal.
    head_lock: Mutex<()>,
}

struct Times {
    /// Up to this time, `credits` has those of `interval`.
    credited_time: Instant,
    /// The last time at which at most twice `MAX_HELD_COUNT` waited.
    caught_up_time: Instant,
}

struct WaiterGuard<'a>(&'a AtomicUsize);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl RefusalQueue {
    pub fn new(core_count: usize, now: Instant) -> Self {
        Self {
            interval: REFUSAL_INTERVAL / core_count as u32,
            times: Times { credited_time: now, caught_up_time: now }.into(),
            credits: Semaphore::new(0),
            waiting_count: AtomicUsize::new(0),
            head_lock: Mutex::new(()),
        }
    }

    /// Call it for each response that is no refusal.
    pub fn record_response(&self, get_time: impl FnOnce() -> Instant) {
        if self.waiting_count.load(Relaxed) > 0 {
            self.add_credits(REFUSALS_PER_RESPONSE, get_time());
        }
    }

    /// Adds the credits that are due at `now`, and `catch_up_count` more if that can shorten a long queue.
    fn add_credits(&self, catch_up_count: usize, now: Instant) {
        let (mut times, waiting_count) = (self.times.lock(), self.waiting_count.load(Relaxed));
        if waiting_count <= 2 * MAX_HELD_COUNT {
            times.caught_up_time = now;
        }
        let behind_ms = now.saturating_duration_since(times.caught_up_time).as_millis();
        let catches_up = waiting_count > MAX_HELD_COUNT
            && behind_ms % CATCH_UP_PERIOD.as_millis() < CATCH_UP_TIME.as_millis();
        let count_intervals = |time: Duration| time.as_nanos() / self.interval.as_nanos();
        let due_count = count_intervals(now.saturating_duration_since(times.credited_time));
        times.credited_time += Duration::from_nanos_u128(due_count * self.interval.as_nanos());
        let count = due_count as usize + if catches_up { catch_up_count } else { 0 };
        let max_count = count_intervals(MAX_BURST_TIME) as usize;
        self.credits
            .add_permits(count.min(max_count.saturating_sub(self.credits.available_permits())));
    }

    /// Waits for a credit, which goes to the oldest refusal, or for `spare_thread` once this is the oldest.
    async fn wait_for_turn(&self, spare_thread: impl Future<Output = ()>, now: Instant) {
        self.add_credits(0, now);
        self.waiting_count.fetch_add(1, Relaxed);
        let _guard = WaiterGuard(&self.waiting_count);
        // Credits need no lock, which passes only as fast as a saturated node schedules each holder.
        let spare_thread = async {
            let _guard = self.head_lock.lock().await;
            spare_thread.await;
        };
        tokio::select! {
            biased;
            Ok(credit) = self.credits.acquire() => credit.forget(),
            () = spare_thread => {}
        }
    }
}

impl ServerState {
    /// Waits until a response with status 429 may be sent.
    pub async fn delay_refusal(&self) {
        let (config, start_time) = (&self.config, Instant::now());
        // A client without a limit on its connections must not take those of all others.
        let has_spare_connections =
            self.connection_tasks.len() < config.max_connection_count / 4 * 3;
        if has_spare_connections && !config.max_refusal_delay.is_zero() {
            let spare_thread = async {
                if self.node.is_overloaded() {
                    self.runtime.sleep(OVERLOADED_PROBE_DELAY).await;
                }
                self.runtime.run_blocking_with_low_priority(|| ()).await;
            };
            let turn = self.refusal_queue.wait_for_turn(spare_thread, start_time);
            let turn = self.stop_accepting.run_until_cancelled(turn);
            self.runtime.run_with_timeout(config.max_refusal_delay, turn).await;
        }
        self.metrics.record_refusal_delay(start_time.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::{Pin, pin};

    use futures::{FutureExt, poll};

    use super::*;

    type Refusal<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

    /// Returns `count` refusals that wait on a saturated node.
    fn hold_refusals(queue: &RefusalQueue, count: usize, now: Instant) -> Vec<Refusal<'_>> {
        let create_refusal = |_| Box::pin(queue.wait_for_turn(pending(), now)) as Refusal;
        let mut refusals = Vec::from_iter((0..count).map(create_refusal));
        assert_eq!(count_departures(&mut refusals), 0);
        refusals
    }

    fn count_departures(refusals: &mut Vec<Refusal>) -> usize {
        refusals.extract_if(.., |refusal| refusal.now_or_never().is_some()).count()
    }

    #[test]
    fn saturated_node_refuses_at_once_at_a_rate_for_each_core() {
        let start_time = Instant::now();
        for (core_count, elapsed_ms, expected) in
            [(1, 0, 0), (1, 10, 25), (4, 10, 100), (1, 9000, 250)]
        {
            let queue = RefusalQueue::new(core_count, start_time);
            let now = start_time + Duration::from_millis(elapsed_ms);
            let turns = std::iter::from_fn(|| queue.wait_for_turn(pending(), now).now_or_never());
            assert_eq!(turns.count(), expected);
        }
    }

    #[test]
    fn responses_release_refusals_only_from_a_long_queue() {
        let now = Instant::now();
        for (held_count, expected) in [(MAX_HELD_COUNT, 0), (2 * MAX_HELD_COUNT, 60)] {
            let queue = RefusalQueue::new(1, now);
            let mut refusals = hold_refusals(&queue, held_count, now);
            (0..10).for_each(|_| queue.record_response(|| now));
            assert_eq!(count_departures(&mut refusals), expected);
        }
    }

    #[test]
    fn node_that_cannot_catch_up_keeps_its_goodput_and_tries_again() {
        let start_time = Instant::now();
        let queue = RefusalQueue::new(1, start_time);
        let mut refusals = hold_refusals(&queue, 4 * MAX_HELD_COUNT, start_time);
        for (elapsed, expected) in
            [(CATCH_UP_TIME / 2, 6), (CATCH_UP_TIME, 0), (CATCH_UP_PERIOD, 6)]
        {
            let departure_counts = [(); 2].map(|()| {
                queue.record_response(|| start_time + elapsed);
                count_departures(&mut refusals)
            });
            assert_eq!(departure_counts, [250, expected]);
        }
    }

    /// The rates are those of one core at four times its capacity. The refusals that stay fill the clients' pools, in
    /// which further requests time out.
    #[test]
    #[should_panic(expected = "known issue: refusals fall behind")]
    fn refusals_keep_up_at_four_times_the_capacity() {
        let start_time = Instant::now();
        let queue = RefusalQueue::new(1, start_time);
        let mut refusals = Vec::<Refusal>::new();
        for now in (0..100).map(|index| start_time + Duration::from_millis(10 * index)) {
            refusals
                .extend((0..200).map(|_| Box::pin(queue.wait_for_turn(pending(), now)) as Refusal));
            (0..18).for_each(|_| queue.record_response(|| now));
            count_departures(&mut refusals);
        }
        assert!(refusals.len() <= 2 * MAX_HELD_COUNT, "known issue: refusals fall behind");
    }

    /// Light tenants wait as long if they share that connection's pool, and health checks wait behind its reconnections.
    #[test]
    #[should_panic(expected = "known issue: a saturated node keeps the connection of a refusal")]
    fn refusal_frees_its_connection_at_once() {
        let now = Instant::now();
        let is_sent =
            RefusalQueue::new(1, now).wait_for_turn(pending(), now).now_or_never().is_some();
        assert!(is_sent, "known issue: a saturated node keeps the connection of a refusal");
    }

    #[tokio::test]
    async fn refusals_leave_in_order_and_need_no_credit_beside_a_spare_thread() {
        let now = Instant::now();
        let queue = RefusalQueue::new(1, now);
        let mut first = pin!(queue.wait_for_turn(pending(), now));
        let mut abandoned = Box::pin(queue.wait_for_turn(pending(), now));
        let mut last = pin!(queue.wait_for_turn(ready(()), now));
        assert!(poll!(&mut first).is_pending() && poll!(&mut abandoned).is_pending());
        assert!(poll!(&mut last).is_pending());
        queue.record_response(|| now + REFUSAL_INTERVAL);
        assert!(poll!(first).is_ready() && poll!(&mut abandoned).is_pending());
        drop(abandoned);
        assert!(poll!(last).is_ready());
    }

    /// Waking each refusal before the next may start limited them to 2,700 a second.
    #[test]
    fn refusal_with_credits_does_not_wait_for_an_older_one_to_run() {
        let now = Instant::now();
        let queue = RefusalQueue::new(1, now);
        let mut refusals = hold_refusals(&queue, 3, now);
        queue.record_response(|| now + 3 * REFUSAL_INTERVAL);
        refusals.reverse();
        assert_eq!(count_departures(&mut refusals), 3);
    }
}
