//! Writes this node's heartbeat. Its key lists the node as a member, and its counter shows life when pings cannot.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::Heartbeat;
use flotilla_format::keys::format_heartbeat_key;
use flotilla_log::Log;
use flotilla_runtime::Pool;
use flotilla_store::Store;
use futures::{StreamExt, future, stream};
use parking_lot::Mutex;

use crate::control::{HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_ROUND_DURATION, compute_backoff};

#[derive(Clone, Copy, Default)]
pub(crate) struct HeartbeatTimes {
    /// Of the heartbeat that is being written.
    pub start_time: Option<Duration>,
    /// How long the latest one took with its repeats.
    pub latency: Duration,
}

pub(crate) fn start_heartbeats(store: Store, log: Arc<Log>) -> Arc<Mutex<HeartbeatTimes>> {
    let times = Arc::<Mutex<HeartbeatTimes>>::default();
    let (runtime, shared_times) = (store.get_runtime().clone(), times.clone());
    runtime.clone().spawn(Pool::Log, async move {
        let mut is_early = false;
        for counter in 1.. {
            let recorded_lsn = log.get_durable_lsn();
            let start_time = runtime.get_monotonic_time();
            times.lock().start_time = Some(start_time);
            write_heartbeat(&store, &log, Heartbeat(counter)).await;
            *times.lock() =
                HeartbeatTimes { start_time: None, latency: runtime.get_elapsed_time(start_time) };
            // At most every second heartbeat is early, so that sparse commits add few writes.
            let log_end = async {
                match is_early {
                    true => future::pending().await,
                    false => log.wait_for_unrecorded_end(recorded_lsn).await,
                }
            };
            is_early = runtime.run_with_timeout(HEARTBEAT_INTERVAL, log_end).await.is_some();
        }
    });
    shared_times
}

/// A repeat waits for twice the measured latency, since some stores allow a key only one write a second.
async fn write_heartbeat(store: &Store, log: &Log, heartbeat: Heartbeat) {
    let (runtime, key) = (store.get_runtime(), &format_heartbeat_key(log.get_incarnation()));
    let start_time = runtime.get_monotonic_time();
    let repeats = stream::repeat(()).then(|()| {
        let interval = MIN_ROUND_DURATION.max(2 * store.get_typical_latency());
        runtime.sleep(interval.max(compute_backoff(runtime.get_elapsed_time(start_time))))
    });
    let attempts = stream::once(future::ready(())).chain(repeats).map(|()| {
        runtime.run_with_timeout(MAX_TIMEOUT, store.try_put(key, log.encode_heartbeat(&heartbeat)))
    });
    let results = attempts.buffer_unordered(usize::MAX).boxed();
    results.any(|result| future::ready(matches!(result, Some(Ok(_))))).await;
}
