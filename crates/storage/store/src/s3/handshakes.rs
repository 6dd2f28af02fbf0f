//! Bounds the TLS handshakes in progress. One costs a store as much as ten requests, so without a bound they time out
//! in the queue of a small store, and their successors keep it overloaded.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// With two, a connection that has died in its handshake blocks no other.
const MIN_LIMIT: usize = 2;
/// A handshake that takes longer has waited in the store's queue.
const SLOW_HANDSHAKE_TIME: Duration = Duration::from_millis(500);

/// The limit doubles in each round trip in which it is reached, and falls by one for each slow handshake.
pub(super) struct HandshakeLimit {
    permits: Semaphore,
    limit: Mutex<usize>,
}

impl Default for HandshakeLimit {
    fn default() -> Self {
        Self { permits: Semaphore::new(MIN_LIMIT), limit: Mutex::new(MIN_LIMIT) }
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
            permit = self.permits.acquire() => permit.expect("the semaphore is never closed"),
            () = cancellation => return None,
        };
        let start_time = Instant::now();
        let output = handshake.await;
        let (is_slow, mut limit) = (start_time.elapsed() >= SLOW_HANDSHAKE_TIME, self.limit.lock());
        if is_slow && *limit > MIN_LIMIT {
            *limit -= 1;
            permit.forget();
        } else if !is_slow && self.permits.available_permits() == 0 {
            *limit += 1;
            self.permits.add_permits(1);
        }
        Some(output)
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
        assert_eq!(run_handshakes(&limit, 20, SLOW_HANDSHAKE_TIME).await, 10 * SLOW_HANDSHAKE_TIME);
    }
}
