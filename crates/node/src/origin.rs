//! Finds out by the store's modification times that a tool has copied the main bucket, or has put a backup back. Its
//! name and its content may equal the original's. See `journal/bucket-generation.md`.

use flotilla_format::keys::{ORIGIN_KEY, ORIGIN_TIME_KEY};
use flotilla_format::{Origin, OriginTime, StoredFormat};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{PutOutcome, Store, StoredObject};
use futures::future::join;

use crate::generation::{create_condition, find_rewrite_time};

struct StoredOrigin {
    origin: Option<StoredObject>,
    time: Option<StoredObject>,
}

fn decode_value<T: StoredFormat>(object: &Option<StoredObject>) -> Option<T> {
    T::decode(&object.as_ref()?.bytes).ok()
}

impl StoredOrigin {
    async fn read_objects(store: &Store) -> Self {
        let (origin, time) =
            join(store.get(ORIGIN_KEY, None), store.get(ORIGIN_TIME_KEY, None)).await;
        Self { origin, time }
    }

    /// Returns what `origin-time` should be. The loss of either object is no evidence of a copy.
    fn compute_time(&self) -> OriginTime {
        let recorded = decode_value::<OriginTime>(&self.time).unwrap_or_default();
        let Some(origin) = decode_value::<Origin>(&self.origin) else { return recorded };
        let modified_time = self.origin.as_ref().and_then(|object| object.modified_time);
        let copy_time = modified_time.filter(|time| {
            origin == recorded.origin
                && recorded.modified_time.is_some_and(|recorded| recorded != *time)
                && !is_mutated(Mutation::IgnoreModificationTimes)
        });
        OriginTime { origin, modified_time, copy_time: copy_time.unwrap_or(recorded.copy_time) }
    }
}

/// Returns the `OriginTime::copy_time` of the main bucket. It writes nothing.
pub(crate) async fn read_copy_time(store: &Store) -> u64 {
    StoredOrigin::read_objects(store).await.compute_time().copy_time
}

/// Stores the evidence of a copy. Call it before the generation advances, which replaces a part of that.
pub(crate) async fn record_origin(store: &Store) {
    let rewrite_time = find_rewrite_time(store).await;
    loop {
        let stored = StoredOrigin::read_objects(store).await;
        if decode_value::<Origin>(&stored.origin).is_none() {
            let origin = Origin(store.get_runtime().generate_random_u64());
            store.put_if(ORIGIN_KEY, origin.encode(), create_condition(stored.origin)).await;
            continue;
        }
        let mut time = stored.compute_time();
        // A tool that skips unchanged objects leaves `origin` as it is.
        time.copy_time = time.copy_time.max(rewrite_time.unwrap_or(0));
        if decode_value(&stored.time) == Some(time) {
            return;
        }
        let put = store.put_if(ORIGIN_TIME_KEY, time.encode(), create_condition(stored.time));
        if let PutOutcome::Stored(_) = put.await {
            return;
        }
    }
}
