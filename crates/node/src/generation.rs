//! Advances the generation of the main bucket, which exposes a copy of that bucket. See `journal/bucket-generation.md`.
//!
//! The main bucket gets each generation first. So a marker or a log bucket that is ahead of it proves that it is a copy.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{
    GENERATION_KEY, GENERATION_MARKER_PREFIX, format_generation_marker_key, parse_key_id,
};
use flotilla_format::{Generation, GenerationTime, Lsn, StoredFormat};
use flotilla_log::Log;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{LogBucket, PutCondition, PutOutcome, Store, StoredObject};
use futures::StreamExt;
use futures::future::{OptionFuture, join};
use futures::stream::FuturesUnordered;

use crate::origin::read_copy_time;

/// Some stores allow a key one write a second.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a write to a log bucket continues after the others have formed a quorum.
const LATE_WRITE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct StoredGeneration {
    /// `None` if the object is missing or damaged.
    pub value: Option<Generation>,
    modified_time: Option<u64>,
    condition: PutCondition,
}

/// Returns the condition of a write that replaces `object`.
pub(crate) fn create_condition(object: Option<StoredObject>) -> PutCondition {
    object.map_or(PutCondition::Absent, |object| PutCondition::Matches(object.version))
}

impl StoredGeneration {
    pub async fn read_object(store: &Store) -> Self {
        Self::from_object(store.get(GENERATION_KEY, None).await)
    }

    fn from_object(object: Option<StoredObject>) -> Self {
        Self {
            value: object.as_ref().and_then(|object| Generation::decode(&object.bytes).ok()),
            modified_time: object.as_ref().and_then(|object| object.modified_time),
            condition: create_condition(object),
        }
    }

    fn get_number(&self) -> u64 {
        self.value.as_ref().map_or(0, |value| value.number)
    }

    /// Writes `value` to a log bucket that lacks a later one. It is a compare-and-swap, since a late write must not lower it.
    async fn raise_to(mut self, store: &Store, value: &Generation) {
        while self.get_number() < value.number {
            match store.put_if(GENERATION_KEY, value.encode(), self.condition).await {
                PutOutcome::Stored(_) => return,
                PutOutcome::Superseded(object) => self = Self::from_object(object),
            }
        }
    }
}

/// The generations of some log buckets, and that of the main bucket at a later time.
pub(crate) struct Generations {
    /// The latest in those log buckets.
    pub recorded: Option<Generation>,
    pub main: StoredGeneration,
    /// The number of `main`, or that of the last marker if `main` is missing or damaged. A marker precedes the log
    /// buckets too.
    main_number: u64,
    /// See `Generation::copy_time`.
    pub copy_time: u64,
}

impl Generations {
    /// Waits for `quorum_size` of `buckets`.
    pub async fn read_objects(
        store: &Store,
        buckets: &[Arc<LogBucket>],
        quorum_size: usize,
    ) -> Self {
        let read = |bucket: &Arc<LogBucket>| {
            let store = bucket.create_store(store);
            async move { StoredGeneration::read_object(&store).await.value }
        };
        let reads = FuturesUnordered::from_iter(buckets.iter().map(read));
        let values: Vec<_> = reads.take(quorum_size).collect().await;
        let recorded = values.into_iter().flatten().max_by_key(|value| value.number);
        let copy_time = OptionFuture::from((!buckets.is_empty()).then(|| read_copy_time(store)));
        let (main, copy_time) = join(StoredGeneration::read_object(store), copy_time).await;
        let main_number = match &main.value {
            Some(value) => value.number,
            None => list_markers(store).await.pop().unwrap_or(0),
        };
        Self { recorded, main, main_number, copy_time: copy_time.unwrap_or(0) }
    }

    /// Returns whether another main bucket has written to the log buckets since this one did.
    pub fn is_main_outdated(&self) -> bool {
        self.recorded.as_ref().is_some_and(|recorded| match &self.main.value {
            Some(main) if main.number == recorded.number => main != recorded,
            _ => recorded.number > self.main_number,
        })
    }

    /// Stores the next generation in the main bucket, and then in a marker and in `quorum_size` of `buckets`.
    /// If another node with these buckets is first, it records that one's instead. Returns the generation, and
    /// whether it is its own, or `None` if any other node is first.
    pub async fn advance(
        self,
        store: &Store,
        main_name: &str,
        buckets: &[Arc<LogBucket>],
        quorum_size: usize,
    ) -> Option<(Generation, bool)> {
        let previous_number = self.main_number;
        let value = Generation {
            number: previous_number.max(self.recorded.map_or(0, |value| value.number)) + 1,
            nonce: store.get_runtime().generate_random_u64(),
            main_name: main_name.to_owned(),
            log_buckets: buckets.iter().map(|bucket| bucket.get_id()).collect(),
            copy_time: self.copy_time,
        };
        let outcome = store.put_if(GENERATION_KEY, value.encode(), self.main.condition).await;
        let (value, is_own) = match outcome {
            PutOutcome::Stored(_) => (value, true),
            PutOutcome::Superseded(object) => {
                let other = StoredGeneration::from_object(object).value?;
                let is_equivalent = other.number >= value.number
                    && (&other.main_name, &other.log_buckets)
                        == (&value.main_name, &value.log_buckets);
                (is_equivalent.then_some(other)?, false)
            }
        };
        let stored = StoredGeneration::read_object(store).await;
        let time = stored.modified_time.filter(|_| stored.value.as_ref() == Some(&value));
        let marker = time.map_or_else(Bytes::new, |time| GenerationTime(time).encode());
        store.put(&format_generation_marker_key(value.number), marker).await;
        store.enqueue_deletion(vec![format_generation_marker_key(previous_number)]);
        let write = |bucket: &Arc<LogBucket>| {
            let (store, value) = (bucket.create_store(store), value.clone());
            async move { StoredGeneration::read_object(&store).await.raise_to(&store, &value).await }
        };
        let mut writes = FuturesUnordered::from_iter(buckets.iter().map(write));
        (&mut writes).take(quorum_size).count().await;
        let timer = store.get_runtime().sleep(LATE_WRITE_TIMEOUT);
        store.get_runtime().spawn(store.get_pool(), writes.take_until(timer).collect::<()>());
        Some((value, is_own))
    }
}

/// Returns their numbers in ascending order.
async fn list_markers(store: &Store) -> Vec<u64> {
    let entries = store.list(GENERATION_MARKER_PREFIX).await;
    entries.iter().filter_map(|entry| parse_key_id(&entry.key)).collect()
}

/// Returns the key of a marker that is ahead of the generation. Only an older copy that was written over the bucket
/// leaves one.
pub(crate) async fn find_later_marker(store: &Store) -> Option<String> {
    let last_number = list_markers(store).await.pop()?;
    let generation = StoredGeneration::read_object(store).await.value?;
    (last_number > generation.number).then(|| format_generation_marker_key(last_number))
}

/// Returns the modification time of the generation, if that differs from the one which its writer has read back.
pub(crate) async fn find_rewrite_time(store: &Store) -> Option<u64> {
    let StoredGeneration { value, modified_time, .. } = StoredGeneration::read_object(store).await;
    let key = format_generation_marker_key(value?.number);
    let GenerationTime(recorded_time) = store.read_value(&key).await.ok()?.value;
    modified_time
        .filter(|time| *time != recorded_time && !is_mutated(Mutation::IgnoreModificationTimes))
}

/// One node advances the generation in each `RENEWAL_INTERVAL`, and the others check that it does. Without log buckets,
/// only commits need a later generation. Call it on `Pool::Background`.
pub(crate) async fn renew_generation(store: Store, log: Arc<Log>) {
    let (runtime, known_buckets) = (store.get_runtime(), store.get_log_buckets());
    let buckets = known_buckets.map(|known| known.list_current_buckets()).unwrap_or_default();
    let main_name = known_buckets.map_or("", |known| &known.get_settings().main_name);
    let ids: Vec<_> = buckets.iter().map(|bucket| bucket.get_id()).collect();
    let mut orphaned_markers = list_markers(&store).await;
    orphaned_markers.pop();
    store
        .enqueue_deletion(orphaned_markers.into_iter().map(format_generation_marker_key).collect());
    // The last generation that this node has seen, and the LSN that was durable before that.
    let (mut last_value, mut last_lsn) =
        (StoredGeneration::read_object(&store).await.value, Lsn::ZERO);
    loop {
        let lsn = log.get_durable_lsn();
        let quorum_size = buckets.len().min(buckets.len() / 2 + 1);
        let renewal = async {
            let value = StoredGeneration::read_object(&store).await.value;
            if value != last_value && value.as_ref().is_some_and(|value| value.log_buckets == ids) {
                return (value, false);
            }
            let generations = Generations::read_objects(&store, &buckets, quorum_size).await;
            // A damaged object in the main bucket is replaced.
            if generations.main.value.is_some() && generations.is_main_outdated() {
                tracing::error!(
                    generation = ?generations.recorded,
                    "another main bucket has taken over the log stores, so this node stops using them"
                );
                buckets.iter().for_each(|bucket| bucket.record_loss());
                return std::future::pending().await;
            }
            let next = generations.advance(&store, main_name, &buckets, quorum_size).await;
            next.map_or((value, false), |(next_value, is_own)| (Some(next_value), is_own))
        };
        let Some((value, is_writer)) = runtime.run_with_timeout(RENEWAL_TIMEOUT, renewal).await
        else {
            continue;
        };
        let covered_lsn = match (is_writer, value != last_value) {
            (true, _) => Some(lsn),
            (false, is_changed) => is_changed.then_some(last_lsn),
        };
        (last_value, last_lsn) = (value, lsn);
        runtime.sleep(RENEWAL_INTERVAL * if is_writer { 1 } else { 2 }).await;
        if let Some(lsn) = covered_lsn.filter(|_| buckets.is_empty()) {
            log.wait_until_durable(lsn + 1).await;
        }
    }
}
