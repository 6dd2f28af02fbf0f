//! Bulk downloads on a slow link, which they share with the log.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{
    ObjectEntry, ObjectVersion, PutCondition, Store, StoreBackend, StoreBackends, StoreError,
    StoredObject, TrafficClass,
};
use flotilla_system::SystemPlatform;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const STORE_LATENCY: Duration = Duration::from_millis(10);
/// 100 MB/s.
const LINK_TIME_PER_BYTE: Duration = Duration::from_nanos(10);

/// Responses pass through one queue, also those of cancelled requests.
struct SlowLinkBackend {
    idle_time: Mutex<Instant>,
    max_queueing_delay: Mutex<Duration>,
    sent_bytes: AtomicU64,
}

#[async_trait]
impl StoreBackend for SlowLinkBackend {
    async fn put(&self, _: &str, _: Bytes, _: PutCondition) -> Result<ObjectVersion, StoreError> {
        self.get("", None).await.unwrap_err();
        Ok(ObjectVersion::default())
    }

    async fn get(&self, _: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        let (size, now) = (range.map_or(0, |range| range.end - range.start), Instant::now());
        self.sent_bytes.fetch_add(size, Ordering::Relaxed);
        let end_time = {
            let (mut idle_time, mut max_delay) =
                (self.idle_time.lock(), self.max_queueing_delay.lock());
            *max_delay = (*idle_time - now).max(*max_delay);
            *idle_time = now.max(*idle_time) + LINK_TIME_PER_BYTE * size as u32;
            *idle_time
        };
        sleep_until(end_time + STORE_LATENCY).await;
        Err(StoreError::NotFound)
    }

    async fn list(&self, _: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        unreachable!("the test only reads")
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        unreachable!("the test only reads")
    }
}

#[test]
fn burst_of_downloads_builds_no_long_queue_and_is_rarely_hedged() {
    let platform = SystemPlatform::new().unwrap();
    let runtime = Runtime::new(platform.clone());
    let backend = Arc::new(SlowLinkBackend {
        idle_time: Mutex::new(Instant::now()),
        max_queueing_delay: Mutex::default(),
        sent_bytes: AtomicU64::default(),
    });
    let backends = StoreBackends { log: backend.clone(), background: backend.clone() };
    let log_store = Store::new(runtime.clone(), &backends).with_class(TrafficClass::Log);
    let bulk_store = log_store.with_class(TrafficClass::Awaited);
    for _ in 0..8 {
        let log_store = log_store.clone();
        runtime.spawn(Pool::Log, async move {
            loop {
                log_store.try_put("small", Bytes::new()).await.unwrap();
            }
        });
    }
    std::thread::sleep(10 * STORE_LATENCY);
    platform.run_main(join_all((0..96).map(|_| bulk_store.get("large", Some(0..1 << 20)))));
    runtime.cancel();
    let max_delay = *backend.max_queueing_delay.lock();
    assert!(max_delay < Duration::from_millis(300), "a response queued for {max_delay:?}");
    let sent_mib = backend.sent_bytes.load(Ordering::Relaxed) >> 20;
    assert!(sent_mib <= 112, "the link carried {sent_mib} MiB for 96 MiB");
}
