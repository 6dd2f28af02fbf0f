//! Presents an archive as the bucket that a recovery would write, so that the commands of a bucket read it too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow};
use async_trait::async_trait;
use bytes::Bytes;
use flotilla_format::archive::{PROGRESS_PREFIX, ShardProblems, TIMELINE_KEY};
use flotilla_format::keys::{CLUSTER_KEY, MANIFEST_PREFIX, PACK_PREFIX};
use flotilla_format::{ShardId, StoredFormat};
use flotilla_node::Timestamp;
use flotilla_runtime::{Pool, Runtime};
use flotilla_shard::archive::{Recovery, RecoveryError};
use flotilla_store::{
    ObjectEntry, ObjectVersion, PutCondition, Store, StoreBackend, StoreBackends, StoreError,
    StoredObject,
};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::commands::exit::Failure;

/// The packs that have been folded from records.
#[derive(Default)]
struct MemoryBackend(Mutex<BTreeMap<String, Bytes>>);

struct ArchiveView {
    runtime: Runtime,
    recovery: Arc<Recovery>,
    archive: Arc<dyn StoreBackend>,
    memory: Arc<MemoryBackend>,
    gap_count: Arc<AtomicUsize>,
    /// Each is folded at its first read. `None` if that has failed.
    manifests: Mutex<BTreeMap<ShardId, Shared<BoxFuture<'static, Option<Bytes>>>>>,
}

/// Returns `None` if `backends` reach no archive. Call it on `Pool::Background`.
pub(super) async fn open_archive(
    runtime: &Runtime,
    backends: &StoreBackends,
    time: Option<Timestamp>,
) -> Result<Option<Arc<Recovery>>> {
    open_recovery(runtime, backends, time, false).await
}

/// Like `open_archive`. See `Recovery::open` for `is_final`.
pub(super) async fn open_recovery(
    runtime: &Runtime,
    backends: &StoreBackends,
    time: Option<Timestamp>,
    is_final: bool,
) -> Result<Option<Arc<Recovery>>> {
    let archive = Store::new(runtime.clone(), backends);
    // A single request, so that a wrong endpoint or wrong credentials are reported at once.
    match archive.try_get(TIMELINE_KEY).await {
        Err(StoreError::NotFound) if archive.list(PROGRESS_PREFIX).await.is_empty() => {
            return Ok(None);
        }
        Ok(_) | Err(StoreError::NotFound) => {}
        Err(error) => return Err(error.into()),
    }
    let recovery =
        Recovery::open(archive, time.map(|time| time.0), is_final).await.map_err(describe_error)?;
    if let Some(time) = time {
        let error = match recovery.chunk_time_ms.map(Timestamp) {
            Some(end_time) if time <= end_time => return Ok(Some(recovery)),
            Some(end_time) => anyhow!(
                "the timestamp {time} is after {end_time}, up to which the archive is complete"
            ),
            None => anyhow!("the archive is not complete for any time yet"),
        };
        return Err(match recovery.problems.len() {
            0 => error,
            count => {
                error.context(recovery.problems.join("; ")).context(Failure::BucketDamaged(count))
            }
        });
    }
    Ok(Some(recovery))
}

pub(super) fn describe_error(error: RecoveryError) -> anyhow::Error {
    match error {
        RecoveryError::TooEarly { start_time_ms } => {
            anyhow!(
                "the timestamp is outside the archive, which begins at {} or later",
                Timestamp(start_time_ms)
            )
        }
        RecoveryError::Object(_) | RecoveryError::NoBase(_) => {
            anyhow::Error::from(error).context(Failure::BucketDamaged(1))
        }
        error => error.into(),
    }
}

/// Returns one line for each cause, and for each effect.
pub(super) fn describe_problems(shard: ShardId, problems: &ShardProblems) -> Vec<String> {
    let gap = "a gap in the archive may leave any of its databases at an earlier state";
    let names = problems.incomplete_databases.iter();
    (problems.causes.iter().cloned())
        .chain(problems.has_gap.then(|| gap.to_owned()))
        .chain(
            names.map(|name| format!("database {name} is absent, at an earlier state or damaged")),
        )
        .map(|line| format!("shard {shard}: {line}"))
        .collect()
}

/// The view adds 1 to `gap_count` for each problem of `recovery`, and for each shard with problems that is read.
pub(super) fn create_view(
    runtime: &Runtime,
    backends: &StoreBackends,
    recovery: Arc<Recovery>,
    gap_count: Arc<AtomicUsize>,
) -> Store {
    recovery.problems.iter().for_each(|problem| eprintln!("warning: {problem}"));
    gap_count.fetch_add(recovery.problems.len(), Relaxed);
    let (memory, manifests) = Default::default();
    let view = ArchiveView {
        runtime: runtime.clone(),
        recovery,
        archive: backends.background.clone(),
        memory,
        gap_count,
        manifests,
    };
    create_store(runtime, Arc::new(view))
}

fn create_store(runtime: &Runtime, backend: Arc<dyn StoreBackend>) -> Store {
    Store::new(runtime.clone(), &StoreBackends { log: backend.clone(), background: backend })
}

fn select_range(
    bytes: Option<Bytes>,
    range: Option<Range<u64>>,
) -> Result<StoredObject, StoreError> {
    let bytes = bytes.ok_or(StoreError::NotFound)?;
    let clamp = |offset: u64| bytes.len().min(offset as usize);
    let bytes = range
        .map_or_else(|| bytes.clone(), |range| bytes.slice(clamp(range.start)..clamp(range.end)));
    Ok(StoredObject { bytes, ..StoredObject::default() })
}

impl ArchiveView {
    fn fold_manifest(&self, shard: ShardId) -> Shared<BoxFuture<'static, Option<Bytes>>> {
        let start_folding = || {
            let (recovery, output) =
                (self.recovery.clone(), create_store(&self.runtime, self.memory.clone()));
            let gap_count = self.gap_count.clone();
            let folding = async move {
                let result = recovery.fold_shard(shard, &output).await.map_err(describe_error);
                let recovered = result
                    .inspect_err(|error| eprintln!("error: shard {shard}: {error:#}"))
                    .ok()?;
                let lines = describe_problems(shard, recovered.get_problems());
                lines.iter().for_each(|line| eprintln!("warning: {line}"));
                gap_count.fetch_add(usize::from(!lines.is_empty()), Relaxed);
                Some(recovered.manifest.encode())
            };
            self.runtime.run_on(Pool::Background, folding).boxed().shared()
        };
        self.manifests.lock().entry(shard).or_insert_with(start_folding).clone()
    }
}

#[async_trait]
impl StoreBackend for ArchiveView {
    async fn put(&self, _: &str, _: Bytes, _: PutCondition) -> Result<ObjectVersion, StoreError> {
        Err(StoreError::Misconfigured("an archive is read-only".to_owned()))
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        match key.strip_prefix(MANIFEST_PREFIX).and_then(|number| number.parse().ok()) {
            Some(number) => select_range(self.fold_manifest(ShardId(number)).await, range),
            None if key == CLUSTER_KEY => {
                select_range(Some(self.recovery.cluster_bytes.clone()), range)
            }
            None => match self.memory.get(key, range.clone()).await {
                Err(_) if key.starts_with(PACK_PREFIX) => self.archive.get(key, range).await,
                result => result,
            },
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        Ok([self.archive.list(prefix).await?, self.memory.list(prefix).await?].concat())
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        Err(StoreError::Misconfigured("an archive is read-only".to_owned()))
    }
}

#[async_trait]
impl StoreBackend for MemoryBackend {
    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        _: PutCondition,
    ) -> Result<ObjectVersion, StoreError> {
        self.0.lock().insert(key.to_owned(), bytes);
        Ok(ObjectVersion::default())
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        select_range(self.0.lock().get(key).cloned(), range)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        let objects = self.0.lock();
        let selected = objects.iter().filter(|(key, _)| key.starts_with(prefix));
        Ok(selected
            .map(|(key, bytes)| ObjectEntry { key: key.clone(), size: bytes.len() as u64 })
            .collect())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.0.lock().retain(|key, _| !keys.contains(key));
        Ok(())
    }
}
