//! Large uploads slow down while the log's writes queue.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_runtime::Runtime;
use flotilla_store::{
    ObjectEntry, ObjectVersion, PutCondition, Store, StoreBackend, StoreBackends, StoreError,
    StoredObject, TrafficClass,
};
use flotilla_system::SystemPlatform;
use parking_lot::Mutex;

const BASE_LATENCY: Duration = Duration::from_millis(1);

/// Each paced upload delays the writes of `log_store`.
#[derive(Default)]
struct DelayingBackend {
    log_store: OnceLock<Store>,
    durations: Mutex<Vec<Duration>>,
}

#[async_trait]
impl StoreBackend for DelayingBackend {
    async fn put_paced(
        &self,
        _: &str,
        _: Bytes,
        duration: Duration,
    ) -> Result<ObjectVersion, StoreError> {
        self.durations.lock().push(duration);
        for _ in 0..8 {
            tokio::time::sleep(3 * BASE_LATENCY).await;
            self.log_store.get().unwrap().record_write_latency(3 * BASE_LATENCY);
        }
        Ok(ObjectVersion::default())
    }

    async fn put(&self, _: &str, _: Bytes, _: PutCondition) -> Result<ObjectVersion, StoreError> {
        unreachable!("all uploads of the test are paced")
    }

    async fn get(&self, _: &str, _: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        unreachable!("the test only writes")
    }

    async fn list(&self, _: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        unreachable!("the test only writes")
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        unreachable!("the test only writes")
    }
}

#[test]
fn checkpoints_that_delay_the_log_lower_the_rate_of_all_clients() {
    let platform = SystemPlatform::new().unwrap();
    let backend = Arc::new(DelayingBackend::default());
    let backends = StoreBackends { log: backend.clone(), background: backend.clone() };
    let log_store =
        Store::new(Runtime::new(platform.clone()), &backends).with_class(TrafficClass::Log);
    let log_store = backend.log_store.get_or_init(|| log_store);
    (0..256).for_each(|_| log_store.record_write_latency(BASE_LATENCY));
    let content = Bytes::from(vec![0; 4_000_000]);
    platform.run_main(async {
        for _ in 0..6 {
            log_store.with_class(TrafficClass::Checkpoint).put("checkpoint", content.clone()).await;
        }
        log_store.with_class(TrafficClass::Awaited).put("blob", content.clone()).await;
    });
    let durations = backend.durations.lock();
    assert!(durations[durations.len() - 1] > 2 * durations[0], "{durations:?}");
}
