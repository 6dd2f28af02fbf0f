//! Hedging on a store that answers nothing but log uploads.

use std::collections::BTreeMap;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{
    Backlog, ObjectEntry, ObjectVersion, PutCondition, Store, StoreBackend, StoreBackends,
    StoreError, StoredObject, TrafficClass,
};
use flotilla_system::SystemPlatform;
use parking_lot::Mutex;

const LOG_LATENCY: Duration = Duration::from_millis(125);

#[derive(Default)]
struct HangingBackend {
    put_counts: Mutex<BTreeMap<String, u32>>,
}

impl HangingBackend {
    fn count_keys(&self, prefix: &str, min_put_count: u32) -> usize {
        let counts = self.put_counts.lock();
        counts
            .iter()
            .filter(|(key, count)| key.starts_with(prefix) && **count >= min_put_count)
            .count()
    }
}

#[async_trait]
impl StoreBackend for HangingBackend {
    async fn put(&self, key: &str, _: Bytes, _: PutCondition) -> Result<ObjectVersion, StoreError> {
        *self.put_counts.lock().entry(key.to_owned()).or_default() += 1;
        if key == "log" {
            tokio::time::sleep(LOG_LATENCY).await;
            return Ok(ObjectVersion::default());
        }
        pending().await
    }

    async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        pending().await
    }

    async fn list(&self, _: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        pending().await
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        pending().await
    }
}

#[test]
fn uploads_in_flight_and_their_hedges_are_bounded() {
    let platform = SystemPlatform::new().unwrap();
    let runtime = Runtime::new(platform.clone());
    let backend = Arc::new(HangingBackend::default());
    let backends = StoreBackends { log: backend.clone(), background: backend.clone() };
    let store = Store::new(runtime.clone(), &backends);
    for (prefix, size) in [("large", 1 << 20), ("small", 1 << 10)] {
        for index in 0..64 {
            let (store, key) = (store.clone(), format!("{prefix}/{index}"));
            runtime.spawn(
                Pool::Background,
                async move { store.put(&key, vec![0; size].into()).await },
            );
        }
    }
    while backend.count_keys("large", 2) < 2 || backend.count_keys("small", 2) < 32 {
        std::thread::sleep(Duration::from_millis(10));
    }
    // Only completions admit further uploads. The window is 200 ms at the rate limit.
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(backend.count_keys("large", 2), 2);
    assert_eq!(backend.count_keys("small", 2), 32);
    let started_count = backend.count_keys("large", 1);
    assert!(started_count < 64, "{started_count} uploads were started, and none has ended");
    runtime.cancel();
}

/// Returns the time until the first hedge of an upload of `size` bytes, while writes wait for checkpoints.
fn measure_hedge_delay(size: usize) -> Duration {
    let platform = SystemPlatform::new().unwrap();
    let runtime = Runtime::new(platform.clone());
    let backend = Arc::new(HangingBackend::default());
    let backends = StoreBackends { log: backend.clone(), background: backend.clone() };
    let store = Store::new(runtime.clone(), &backends).with_class(TrafficClass::Checkpoint);
    let log_store = store.with_class(TrafficClass::Log);
    platform.run_main(runtime.run_on(Pool::Log, async move {
        for _ in 0..3 {
            log_store.try_put("log", Bytes::new()).await.unwrap();
        }
    }));
    store.record_upload_demand(0, Backlog { is_awaited: true, ..Backlog::default() });
    let start_time = Instant::now();
    runtime.spawn(Pool::Background, async move { store.put("pack", vec![0; size].into()).await });
    while backend.count_keys("pack", 2) == 0 {
        assert!(start_time.elapsed() < Duration::from_secs(60), "the upload is never hedged");
        std::thread::sleep(Duration::from_millis(10));
    }
    runtime.cancel();
    start_time.elapsed()
}

#[test]
fn upload_on_a_full_link_is_hedged_only_after_its_time_in_the_queue() {
    let hedge_delay = measure_hedge_delay(1 << 20);
    assert!(hedge_delay >= 32 * LOG_LATENCY, "the upload was hedged after {hedge_delay:?}");
}

/// 256 log latencies are 32 s, and a write that waits for a checkpoint fails after 30 s. On a slow store, the
/// rest of the checkpoint takes several seconds.
#[test]
fn lost_upload_is_hedged_before_waiting_writes_fail() {
    let hedge_delay = measure_hedge_delay(8 << 20);
    assert!(hedge_delay < Duration::from_secs(23), "the upload was hedged after {hedge_delay:?}");
}
