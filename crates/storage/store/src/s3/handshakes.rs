//! Bounds the TLS handshakes in progress. One costs a store as much as ten requests, so without a bound they time out
//! in the queue of a small store, and their successors keep it overloaded.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

const MIN_LIMIT: usize = 2;
/// A handshake that takes longer has waited in the store's queue.
const SLOW_HANDSHAKE_TIME: Duration = Duration::from_millis(500);
/// One handshake in this time may exceed the limit, since those in progress may have died in an outage. A node that
/// returned from one much later than its peers would be replaced.
const MAX_START_INTERVAL: Duration = Duration::from_millis(250);

/// The limit doubles in each round trip in which it is reached, and falls by one for each slow handshake.
pub(super) struct HandshakeLimit {
    permits: Semaphore,
    limit: Mutex<usize>,
    /// That of the last handshake. The next one holds the lock while it waits.
    start_time: tokio::sync::Mutex<Instant>,
}

impl Default for HandshakeLimit {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(MIN_LIMIT),
            limit: MIN_LIMIT.into(),
            start_time: Instant::now().into(),
        }
    }
}

impl HandshakeLimit {
    /// Returns `None` if `cancellation` completes while `handshake` must still wait.
    pub async fn run_handshake<T>(
        &self,
        handshake: impl Future<Output = T>,
        cancellation: impl Future<Output = ()>,
    ) -> Option<T> {
        let permit = tokio::select! {
            biased;
            permit = self.wait_for_turn() => permit,
            () = cancellation => return None,
        };
        let start_time = Instant::now();
        let output = handshake.await;
        let (is_slow, mut limit) = (start_time.elapsed() >= SLOW_HANDSHAKE_TIME, self.limit.lock());
        match permit {
            Some(permit) if is_slow && *limit > MIN_LIMIT => {
                *limit -= 1;
                permit.forget();
            }
            // A waiter holds that lock.
            _ if !is_slow && self.start_time.try_lock().is_err() => {
                *limit += 1;
                self.permits.add_permits(1);
            }
            _ => {}
        }
        Some(output)
    }

    async fn wait_for_turn(&self) -> Option<SemaphorePermit<'_>> {
        let mut start_time = self.start_time.lock().await;
        let permit = timeout_at(*start_time + MAX_START_INTERVAL, self.permits.acquire()).await;
        *start_time = Instant::now();
        permit.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Returns the time that all of them take.
    async fn run_handshakes(limit: &HandshakeLimit, count: usize, duration: Duration) -> Duration {
        let start_time = Instant::now();
        let run = |_| limit.run_handshake(async { sleep(duration).await }, pending());
        join_all((0..count).map(run)).await;
        start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn limit_grows_on_a_fast_store_and_falls_on_a_slow_one() {
        let (limit, round_trip) = (HandshakeLimit::default(), Duration::from_millis(10));
        assert!(run_handshakes(&limit, 480, round_trip).await <= 9 * round_trip);
        run_handshakes(&limit, 480, SLOW_HANDSHAKE_TIME).await;
        assert_eq!(*limit.limit.lock(), MIN_LIMIT);
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_that_have_died_in_an_outage_hardly_delay_later_ones() {
        let (limit, start_time) = (HandshakeLimit::default(), Instant::now());
        let outage_end_time = start_time + Duration::from_millis(600);
        let handshake = async || {
            let is_dead = Instant::now() < outage_end_time;
            sleep(Duration::from_millis(if is_dead { 2000 } else { 10 })).await;
            (!is_dead).then(Instant::now)
        };
        let outputs = join_all((0..100).map(|_| limit.run_handshake(handshake(), pending()))).await;
        let last_time = outputs.into_iter().flatten().max().flatten().unwrap();
        assert!(last_time < outage_end_time + Duration::from_millis(350));
    }
}
