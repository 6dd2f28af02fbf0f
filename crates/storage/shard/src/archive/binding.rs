//! Binds an archive to one main bucket, so that no copy of that bucket writes to it.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use flotilla_format::archive::{
    ArchiveProgress, COPY_TIME_TAG, MAIN_NAME_TAG, PROGRESS_PREFIX, ReportOrigin, TIMELINE_KEY,
    Timeline, WRITER_TAG,
};
use flotilla_format::keys::{format_heartbeat_key, format_node_key};
use flotilla_format::{
    IncarnationId, NodeRecord, NodeStatus, StoredFormat, append_field, decode_with_field,
    encode_with_field,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store, StoredObject, decode_object};
use futures::future::{join_all, select};

use super::progress::{SECOND_REPORT_SUFFIX, list_report_keys};

/// A running node writes a report more often.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// The same for a report without an origin, which changes and has a time only with its chunks.
const MAX_CHUNK_INTERVAL: Duration = Duration::from_secs(8);
/// The age of an object is the difference of two times that are rounded to seconds.
const MAX_AGE_ERROR_SECONDS: u64 = 2;
/// Half of the time by which a recovery may be behind.
const MAIN_BUCKET_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
pub enum BindingError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error("it is the archive of another cluster; a recovered cluster needs a new one")]
    OtherCluster,
    #[error("it is empty, so it is not the cluster's {0}; add --change-archive to replace that")]
    Empty(String),
    #[error(
        "it belongs to {0}, of which --store is a copy. Give the copy another --archive, or none, with \
         --change-archive. Only if --store is the original, or that will never run again, keep the archive and pass \
         --adopt-archive"
    )]
    OtherMainBucket(String),
    #[error(
        "nodes of another main bucket write to it, so --store is a copy. Give the copy another --archive, or none, \
         with --change-archive"
    )]
    InUse,
}

/// How a process knows its main bucket and its archive. Call the methods on `Pool::Background`.
#[derive(Clone)]
pub struct ArchiveBinding {
    pub main_name: String,
    /// See `OriginTime::copy_time`.
    pub copy_time: u64,
    /// The cluster's URL if this process reaches the archive by another one. A bucket of that name at another endpoint
    /// may be another bucket, so an empty one is then refused.
    pub other_url: Option<String>,
}

/// The object `timeline` of an archive.
struct StoredTimeline {
    timeline: Timeline,
    /// `None` if an earlier release has written it.
    main_name: Option<String>,
    copy_time: u64,
    /// Whether the main bucket's object `timeline` was written after this one, which is a copy of it.
    precedes_main: bool,
    condition: PutCondition,
}

impl StoredTimeline {
    fn from_object(object: StoredObject) -> Result<Self, ObjectError> {
        let convert_error = |error| ObjectError::Unreadable(TIMELINE_KEY.to_owned(), error);
        let (timeline, main_name) =
            decode_with_field(&object.bytes, MAIN_NAME_TAG).map_err(convert_error)?;
        let (_, copy_time) = decode_with_field::<Timeline, _>(&object.bytes, COPY_TIME_TAG)
            .map_err(convert_error)?;
        let (copy_time, condition) =
            (copy_time.unwrap_or(0), PutCondition::Matches(object.version));
        Ok(Self { timeline, main_name, copy_time, precedes_main: false, condition })
    }
}

impl ArchiveBinding {
    /// Makes an empty `archive` that of the cluster in `store`, and refuses one that names another main bucket.
    pub async fn check_archive(&self, store: &Store, archive: &Store) -> Result<(), BindingError> {
        self.check_main_name(&self.open_timeline(store, archive).await?)
    }

    /// The same for a `store` that is known to be a copy, to which no archive of an earlier release belongs.
    pub async fn check_archive_of_copy(
        &self,
        store: &Store,
        archive: &Store,
    ) -> Result<(), BindingError> {
        let stored = self.open_timeline(store, archive).await?;
        let error = || BindingError::OtherMainBucket("a cluster of an earlier release".to_owned());
        stored.main_name.as_ref().ok_or_else(error)?;
        self.check_main_name(&stored)
    }

    /// Takes `archive` from the main bucket of which `store` is a copy, unless nodes of that bucket use it.
    pub async fn adopt_archive(&self, store: &Store, archive: &Store) -> Result<(), BindingError> {
        let stored = self.open_timeline(store, archive).await?;
        if find_foreign_writer(store, archive).await.is_some() {
            return Err(BindingError::InUse);
        }
        self.store_main_name(archive, stored.timeline, stored.condition).await;
        self.check_archive(store, archive).await
    }

    /// Returns once this process may write to `archive`. A name does not expose a copy with the original's name, and
    /// an archive of an earlier release has none, so this also waits for the last reports of stopped nodes.
    pub(super) async fn bind_archive(
        &self,
        store: &Store,
        archive: &Store,
    ) -> Result<(), BindingError> {
        let binding = pin!(self.bind_with_main_bucket(store, archive));
        select(binding, pin!(self.bind_without_main_bucket(store, archive))).await.factor_first().0
    }

    /// With log stores, commits go on without the main bucket. An archive that names it then needs no further evidence.
    async fn bind_without_main_bucket(
        &self,
        store: &Store,
        archive: &Store,
    ) -> Result<(), BindingError> {
        let runtime = store.get_runtime();
        loop {
            runtime.sleep(POLL_INTERVAL).await;
            let read = runtime.run_with_timeout(MAIN_BUCKET_TIMEOUT, store.get(TIMELINE_KEY, None));
            if read.await.is_none()
                && store
                    .get_log_buckets()
                    .is_some_and(|buckets| !buckets.get_current_ids().is_empty())
                && let Some(object) = archive.get(TIMELINE_KEY, None).await
                && let stored @ StoredTimeline { main_name: Some(_), .. } =
                    StoredTimeline::from_object(object)?
            {
                return self.check_main_name(&stored);
            }
        }
    }

    async fn bind_with_main_bucket(
        &self,
        store: &Store,
        archive: &Store,
    ) -> Result<(), BindingError> {
        loop {
            let stored = self.open_timeline(store, archive).await?;
            self.check_main_name(&stored)?;
            match find_foreign_writer(store, archive).await {
                Some(ForeignWriter::Proven) => return Err(BindingError::InUse),
                Some(ForeignWriter::Possible) => {}
                None if stored.main_name.is_some() => return Ok(()),
                None => self.store_main_name(archive, stored.timeline, stored.condition).await,
            }
        }
    }

    /// Fails if the archive's object `timeline` names another main bucket.
    pub(super) fn check_timeline_object(&self, object: StoredObject) -> Result<(), BindingError> {
        StoredTimeline::from_object(object).map_or(Ok(()), |stored| self.check_main_name(&stored))
    }

    fn check_main_name(&self, stored: &StoredTimeline) -> Result<(), BindingError> {
        let owner = match &stored.main_name {
            Some(name) if *name != self.main_name => name.clone(),
            Some(name) if stored.copy_time != self.copy_time => format!("an earlier bucket {name}"),
            None if stored.precedes_main && !is_mutated(Mutation::IgnoreModificationTimes) => {
                "a cluster of an earlier release".to_owned()
            }
            _ => return Ok(()),
        };
        Err(BindingError::OtherMainBucket(owner))
    }

    /// It has no effect if another node has been first.
    async fn store_main_name(&self, archive: &Store, timeline: Timeline, condition: PutCondition) {
        let bytes = encode_with_field(&timeline, MAIN_NAME_TAG, &self.main_name);
        let bytes = append_field(&bytes, COPY_TIME_TAG, &self.copy_time);
        let (PutOutcome::Stored(_) | PutOutcome::Superseded(_)) =
            archive.put_if(TIMELINE_KEY, bytes, condition).await;
    }

    /// Creates the timeline in each bucket that lacks it, and requires equal ones.
    async fn open_timeline(
        &self,
        store: &Store,
        archive: &Store,
    ) -> Result<StoredTimeline, BindingError> {
        loop {
            let object = archive.get(TIMELINE_KEY, None).await;
            if let (None, Some(url)) = (&object, &self.other_url) {
                return Err(BindingError::Empty(url.clone()));
            }
            let age = object.as_ref().and_then(|object| compute_age(archive, object));
            let (timeline, main_age) = read_or_create_timeline(store).await?;
            let Some(object) = object else {
                self.store_main_name(archive, timeline, PutCondition::Absent).await;
                continue;
            };
            let precedes_main =
                main_age.is_some_and(|main_age| Some(main_age + MAX_AGE_ERROR_SECONDS) < age);
            let stored = StoredTimeline { precedes_main, ..StoredTimeline::from_object(object)? };
            return (stored.timeline == timeline)
                .then_some(stored)
                .ok_or(BindingError::OtherCluster);
        }
    }
}

/// Returns the seconds since the write of an object that was just read. The clocks of two stores need not agree on that.
fn compute_age(store: &Store, object: &StoredObject) -> Option<u64> {
    store.get_server_time()?.as_secs().checked_sub(object.modified_time?)
}

/// Also returns the age of one whose modification time is later than its own `start_time_ms`, as in a copy. The ages
/// alone would also differ after a step or a drift of one store's clock.
async fn read_or_create_timeline(store: &Store) -> Result<(Timeline, Option<u64>), ObjectError> {
    if let Some(object) = store.get(TIMELINE_KEY, None).await {
        let timeline: Timeline = decode_object(TIMELINE_KEY, &object.bytes)?;
        let max_time = timeline.start_time_ms / 1000 + MAX_AGE_ERROR_SECONDS;
        let is_rewritten = object.modified_time > Some(max_time);
        return Ok((timeline, compute_age(store, &object).filter(|_| is_rewritten)));
    }
    let runtime = store.get_runtime();
    let (id, start_time_ms) =
        (runtime.generate_random_u64(), runtime.get_unix_time().as_millis() as u64);
    let outcome = store.swap_value(TIMELINE_KEY, None, Timeline { id, start_time_ms }).await?;
    Ok((outcome.into_current().value, None))
}

/// A node that keeps writing reports to the archive, and no heartbeats to the main bucket.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ForeignWriter {
    /// Its log is not sealed, so it may be a node that cannot reach the main bucket.
    Possible,
    Proven,
}

/// The later one of a node's two reports.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct LastReport {
    unix_time_ms: u64,
    writer: Option<IncarnationId>,
}

async fn find_foreign_writer(store: &Store, archive: &Store) -> Option<ForeignWriter> {
    let entries = archive.list(PROGRESS_PREFIX).await;
    let keys = BTreeSet::from_iter(
        entries.iter().map(|entry| entry.key.trim_end_matches(SECOND_REPORT_SUFFIX)),
    );
    let observations = keys.into_iter().map(|key| observe_reports(store, archive, key));
    join_all(observations).await.into_iter().max().flatten()
}

async fn read_last_report(archive: &Store, key: &str) -> Option<LastReport> {
    let read_report = async |key: String| {
        let object = archive.get(&key, None).await?;
        Some(match decode_with_field::<ArchiveProgress, _>(&object.bytes, WRITER_TAG) {
            Ok((_, Some(ReportOrigin { writer, unix_time_ms }))) => {
                LastReport { unix_time_ms, writer: Some(writer) }
            }
            _ => {
                let shards = ArchiveProgress::decode(&object.bytes).ok()?.0.into_values();
                let unix_time_ms = shards.map(|progress| progress.complete.time_ms).max()?;
                LastReport { unix_time_ms, writer: None }
            }
        })
    };
    join_all(list_report_keys(key).map(read_report)).await.into_iter().max().flatten()
}

/// Follows the reports of one node until they end, or it has a heartbeat in `store`. A wrong clock only ends that early.
async fn observe_reports(store: &Store, archive: &Store, key: &str) -> Option<ForeignWriter> {
    let runtime = store.get_runtime();
    let read_heartbeat = async |writer: Option<IncarnationId>| {
        Some(store.get(&format_heartbeat_key(writer?), None).await?.bytes)
    };
    let mut report = read_last_report(archive, key).await?;
    loop {
        let writer = report.writer;
        let max_interval = writer.map_or(MAX_CHUNK_INTERVAL, |_| MAX_REPORT_INTERVAL);
        let compute_deadline = |report: LastReport| {
            let age =
                runtime.get_unix_time().saturating_sub(Duration::from_millis(report.unix_time_ms));
            Some(runtime.get_monotonic_time() + max_interval.checked_sub(age)?)
        };
        let mut deadline = compute_deadline(report)?;
        let result = match writer {
            None => ForeignWriter::Proven,
            Some(writer) => match store.read_value::<NodeRecord>(&format_node_key(writer)).await {
                Ok(record) if record.value.status != NodeStatus::Sealed => ForeignWriter::Possible,
                // It has left.
                Ok(record) if record.value.writer == writer => return None,
                Ok(_) | Err(ObjectError::Missing(_)) => ForeignWriter::Proven,
                Err(ObjectError::Unreadable(..)) => ForeignWriter::Possible,
            },
        };
        let (heartbeat, mut change_count) = (read_heartbeat(writer).await, 0);
        while report.writer == writer {
            // One report may precede the seal, and the write of another may have been in flight.
            if change_count > 2 {
                return Some(result);
            }
            runtime.sleep(POLL_INTERVAL).await;
            let (read_time, previous) = (runtime.get_monotonic_time(), report);
            report = read_last_report(archive, key).await?;
            if report != previous {
                (deadline, change_count) = (compute_deadline(report)?, change_count + 1);
            }
            if read_time > deadline
                || read_heartbeat(writer).await.is_some_and(|bytes| Some(bytes) != heartbeat)
            {
                return None;
            }
        }
    }
}
