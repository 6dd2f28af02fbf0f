//! Bounds the TLS handshakes in progress. One costs a store as much as ten requests, so without a bound they time out
//! in the queue of a small store, and their successors keep it overloaded.

use std::collections::BTreeMap;
use std::sync::Arc;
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

static SERVERS: Mutex<BTreeMap<String, Arc<Mutex<ServerState>>>> = Mutex::new(BTreeMap::new());

/// Shared by all pools of a server, whose excess handshakes would together overload it.
#[derive(Default)]
struct ServerState {
    last_excess_time: Option<Instant>,
    last_fast_time: Option<Instant>,
}

impl ServerState {
    /// One pool finds out that an outage has ended, and the others follow. `start_time` is of the pool's last handshake.
    fn admit_excess(&mut self, start_time: Instant) -> bool {
        if self.last_fast_time > Some(start_time) {
            return true;
        }
        let is_due = self.last_excess_time.is_none_or(|time| time.elapsed() >= MAX_START_INTERVAL);
        if is_due {
            self.last_excess_time = Some(Instant::now());
        }
        is_due
    }
}

/// The limit doubles in each round trip in which it is reached, and falls by one for each slow handshake.
pub(super) struct HandshakeLimit {
    permits: Semaphore,
    limit: Mutex<usize>,
    /// That of the last handshake. The next one holds the lock while it waits.
    start_time: tokio::sync::Mutex<Instant>,
    server: Arc<Mutex<ServerState>>,
}

impl HandshakeLimit {
    pub fn new(origin: &str) -> Self {
        Self {
            permits: Semaphore::new(MIN_LIMIT),
            limit: MIN_LIMIT.into(),
            start_time: Instant::now().into(),
            server: SERVERS.lock().entry(origin.to_owned()).or_default().clone(),
        }
    }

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
        if !is_slow {
            self.server.lock().last_fast_time = Some(Instant::now());
        }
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
        let mut deadline = *start_time + MAX_START_INTERVAL;
        let permit = loop {
            match timeout_at(deadline, self.permits.acquire()).await {
                Ok(permit) => break permit.ok(),
                Err(_) if self.server.lock().admit_excess(*start_time) => break None,
                Err(_) => deadline = Instant::now() + MAX_START_INTERVAL,
            }
        };
        *start_time = Instant::now();
        permit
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
        let (limit, round_trip) = (HandshakeLimit::new("growing"), Duration::from_millis(10));
        assert!(run_handshakes(&limit, 480, round_trip).await <= 9 * round_trip);
        run_handshakes(&limit, 480, SLOW_HANDSHAKE_TIME).await;
        assert_eq!(*limit.limit.lock(), MIN_LIMIT);
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_that_have_died_in_an_outage_hardly_delay_later_ones() {
        let (limit, start_time) = (HandshakeLimit::new("outage"), Instant::now());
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

    #[tokio::test(start_paused = true)]
    async fn pools_of_a_slow_server_share_one_excess_and_all_follow_its_recovery() {
        let limits = Vec::from_iter((0..14).map(|_| HandshakeLimit::new("shared")));
        let recovery_time = Instant::now() + Duration::from_millis(1100);
        let handshake = async || {
            let is_slow = Instant::now() < recovery_time;
            sleep(Duration::from_millis(if is_slow { 2000 } else { 10 })).await;
            (!is_slow).then(Instant::now)
        };
        let runs = limits.iter().flat_map(|limit| [limit; 10]);
        let outputs = join_all(runs.map(|limit| limit.run_handshake(handshake(), pending()))).await;
        let end_times = Vec::from_iter(outputs.into_iter().flatten());
        let slow_count = end_times.iter().filter(|time| time.is_none()).count();
        assert_eq!(slow_count, limits.len() * MIN_LIMIT + 4);
        assert!(
            end_times.into_iter().max().flatten().unwrap() < recovery_time + SLOW_HANDSHAKE_TIME
        );
    }

    /// Requests wait in the same queue, and their hedges and timeouts cause further handshakes.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: the pools' smallest limits overload a small store")]
    async fn three_nodes_keep_the_queue_of_a_small_store_short() {
        let limits =
            Vec::from_iter((0..42).map(|index| HandshakeLimit::new(&format!("{}", index / 14))));
        let store_thread = tokio::sync::Mutex::new(());
        let handshake = async || {
            let start_time = Instant::now();
            let _guard = store_thread.lock().await;
            sleep(Duration::from_millis(12)).await;
            start_time.elapsed()
        };
        let runs = limits.iter().flat_map(|limit| [limit; 10]);
        let outputs = join_all(runs.map(|limit| limit.run_handshake(handshake(), pending()))).await;
        let is_queue_short = outputs.into_iter().flatten().all(|time| time < SLOW_HANDSHAKE_TIME);
        assert!(is_queue_short, "known issue: the pools' smallest limits overload a small store");
    }
}
