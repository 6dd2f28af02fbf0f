//! Keeps refusals from taking the processor of an overloaded node (journal/admission.md).
//!
//! A refusal costs a quarter of a commit or more, half of it in the kernel. So a saturated node delays its
//! refusals, and the connections that they occupy bring no further requests meanwhile.

use std::time::Instant;

use tokio::sync::{Mutex, Semaphore};

use crate::state::ServerState;

/// A saturated node sends one refusal for this many other responses.
const RESPONSES_PER_REFUSAL: u32 = 2;
/// Covers the responses of one log batch, which leave together.
const MAX_CREDIT_COUNT: usize = 1024;

pub struct RefusalQueue {
    /// One for each recent response that was no refusal.
    credits: Semaphore,
    /// Held by the oldest refusal.
    head_lock: Mutex<()>,
}

impl RefusalQueue {
    pub fn new() -> Self {
        Self { credits: Semaphore::new(0), head_lock: Mutex::new(()) }
    }

    pub fn add_credit(&self) {
        if self.credits.available_permits() < MAX_CREDIT_COUNT {
            self.credits.add_permits(1);
        }
    }

    /// Waits for credits, which go to the oldest refusals, or for `spare_thread` once this is the oldest.
    async fn wait_for_turn(&self, spare_thread: impl Future<Output = ()>) {
        // Credits need no lock, which passes only as fast as a saturated node schedules each holder.
        let spare_thread = async {
            let _guard = self.head_lock.lock().await;
            spare_thread.await;
        };
        tokio::select! {
            biased;
            Ok(credits) = self.credits.acquire_many(RESPONSES_PER_REFUSAL) => credits.forget(),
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
            let spare_thread = self.runtime.run_blocking_with_low_priority(|| ());
            let turn = self.refusal_queue.wait_for_turn(spare_thread);
            let turn = self.stop_accepting.run_until_cancelled(turn);
            self.runtime.run_with_timeout(config.max_refusal_delay, turn).await;
        }
        metrics::histogram!("flotilla_refusal_delay_seconds").record(start_time.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures::{FutureExt, poll};

    use super::*;

    #[test]
    fn saturated_node_refuses_in_proportion_to_its_recent_responses() {
        for (response_count, expected) in [(0, 0), (11, 5), (100_000, 512)] {
            let queue = RefusalQueue::new();
            (0..response_count).for_each(|_| queue.add_credit());
            let turns = std::iter::from_fn(|| queue.wait_for_turn(pending()).now_or_never());
            assert_eq!(turns.count(), expected);
        }
    }

    /// Light tenants wait as long if they share that connection's pool, and health checks wait behind its reconnections.
    #[test]
    #[should_panic(expected = "known issue: a saturated node keeps the connection of a refusal")]
    fn refusal_frees_its_connection_at_once() {
        let is_sent = RefusalQueue::new().wait_for_turn(pending()).now_or_never().is_some();
        assert!(is_sent, "known issue: a saturated node keeps the connection of a refusal");
    }

    #[tokio::test]
    async fn refusals_leave_in_order_and_need_no_credit_beside_a_spare_thread() {
        let queue = RefusalQueue::new();
        let mut first = pin!(queue.wait_for_turn(pending()));
        let mut abandoned = Box::pin(queue.wait_for_turn(pending()));
        let mut last = pin!(queue.wait_for_turn(ready(())));
        for _ in 0..RESPONSES_PER_REFUSAL {
            assert!(poll!(&mut first).is_pending() && poll!(&mut abandoned).is_pending());
            assert!(poll!(&mut last).is_pending());
            queue.add_credit();
        }
        assert!(poll!(first).is_ready() && poll!(&mut abandoned).is_pending());
        drop(abandoned);
        assert!(poll!(last).is_ready());
    }

    /// Waking each refusal before the next may start limited them to 2,700 a second.
    #[tokio::test]
    async fn refusal_with_credits_does_not_wait_for_an_older_one_to_run() {
        let queue = RefusalQueue::new();
        let mut refusals: Vec<_> =
            (0..3).map(|_| Box::pin(queue.wait_for_turn(pending()))).collect();
        for refusal in &mut refusals {
            assert!(poll!(refusal).is_pending());
        }
        (0..3 * RESPONSES_PER_REFUSAL).for_each(|_| queue.add_credit());
        for refusal in refusals.iter_mut().rev() {
            assert!(poll!(refusal).is_ready());
        }
    }
}
