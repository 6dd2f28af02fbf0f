//! Reports up to which record and time the archive is complete, and notices when it has been emptied.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::archive::{
    ArchiveProgress, ChunkEnd, PROGRESS_PREFIX, ReportOrigin, ShardProgress, TIMELINE_KEY,
    WRITER_TAG,
};
use flotilla_format::{PackId, ShardId, StoredFormat, encode_with_field};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store};
use futures::future::{join_all, select};
use futures::{StreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use super::{ArchiveBinding, Archiver, ShardArchive};

const MAX_CONCURRENT_REPORTS: usize = 32;
pub(super) const SECOND_REPORT_SUFFIX: &str = "-2";

/// In a refill, each shard writes the chunks and packs that the archive lacks, and a base.
#[derive(Default)]
pub(super) struct Refills {
    pub count: u64,
    /// The Unix time at which the archive was last found emptied.
    pub loss_time_ms: u64,
}

/// The last result of `read_reports` and its monotonic time, which the shards of a takeover share.
pub(super) type SharedReports = tokio::sync::Mutex<Option<(Duration, Arc<ArchiveProgress>)>>;

/// How far the tasks of one shard are.
#[derive(Default)]
pub(super) struct ArchivingState {
    /// The ends of the last rounds. They count only once the requested bases have followed.
    pub round_ends: RoundEnds,
    /// `RoundEnds::chunks` before the first gap that no base has followed.
    pub end_before_gap: Option<ChunkEnd>,
    /// Those that chunks name and that wait for their copy, with their minimum sizes.
    pub named_packs: BTreeMap<PackId, u64>,
    /// Requests for a base are numbered from 1.
    pub last_request: u64,
    pub last_gap_request: u64,
    pub last_served_request: u64,
    pub progress: ShardProgress,
}

#[derive(Clone, Copy, Default)]
pub(super) struct RoundEnds {
    pub chunks: ChunkEnd,
    pub packs: ChunkEnd,
}

impl ArchivingState {
    /// Call it when the archived records no longer continue the last base.
    pub fn record_gap(&mut self) {
        self.end_before_gap.get_or_insert(self.round_ends.chunks);
        self.last_request += 1;
        self.last_gap_request = self.last_request;
    }

    pub fn has_open_gap(&self) -> bool {
        self.last_served_request < self.last_gap_request
    }

    /// Call it after each change of `round_ends`.
    pub fn advance_progress(&mut self) {
        if !self.has_open_gap() || is_mutated(Mutation::ReportProgressPastGap) {
            self.progress.chunks = Some(self.round_ends.chunks);
        }
        if self.last_served_request == self.last_request
            || is_mutated(Mutation::ReportProgressPastGap)
        {
            self.progress.complete = self.round_ends.packs;
        }
    }

    /// `request` and `ends` are from before the base's manifest was taken.
    pub fn record_base(&mut self, request: u64, ends: RoundEnds) {
        self.last_served_request = request;
        self.progress.merge(ShardProgress { complete: ends.packs, chunks: Some(ends.chunks) });
        self.advance_progress();
    }
}

/// Returns the furthest progress of each shard in all reports, and the errors of the unreadable ones.
pub(super) async fn read_reports(archive: &Store) -> (ArchiveProgress, Vec<ObjectError>) {
    let reads = stream::iter(archive.list(PROGRESS_PREFIX).await).map(|entry| {
        let archive = archive.clone();
        async move { archive.read_value::<ArchiveProgress>(&entry.key).await }
    });
    let (mut progress, mut errors) = (ArchiveProgress::default(), Vec::new());
    let mut reads = reads.buffered(MAX_CONCURRENT_REPORTS);
    while let Some(result) = reads.next().await {
        match result {
            Ok(report) => progress.merge(report.value),
            Err(error) => errors.push(error),
        }
    }
    (progress, errors)
}

/// Returns both keys of the node that has `key`.
pub(super) fn list_report_keys(key: &str) -> [String; 2] {
    [format!("{key}{SECOND_REPORT_SUFFIX}"), key.to_owned()]
}

/// The reports of one node.
struct Reporter {
    /// It keeps the shards that the node has had, whose next owners may not have reported yet.
    progress: ArchiveProgress,
    /// Reports alternate between two keys, so that the loss of one object costs only one interval. Without the
    /// conditions, a delayed write could replace a later report.
    objects: [(String, PutCondition); 2],
}

impl Archiver {
    /// An end is zero until the shard has been copied, also after a loss of objects.
    pub(super) fn get_progress(&self, archive: &ShardArchive) -> ShardProgress {
        let loss_time_ms = self.refills.lock().loss_time_ms;
        let is_valid = |end: &ChunkEnd| end.time_ms > loss_time_ms;
        let ShardProgress { complete, chunks } = archive.state.lock().progress;
        let complete = Some(complete).filter(is_valid).unwrap_or_default();
        ShardProgress { complete, chunks: chunks.filter(is_valid) }
    }

    /// Returns what the shard's owners had reported at a recent time.
    pub(super) async fn read_reported_progress(&self, shard: ShardId) -> ShardProgress {
        let (runtime, mut shared) = (&self.context.runtime, self.reports.lock().await);
        let reports = match &*shared {
            Some((time, reports)) if runtime.get_elapsed_time(*time) < self.period => reports,
            _ => {
                let reports = Arc::new(read_reports(&self.store).await.0);
                &shared.insert((runtime.get_monotonic_time(), reports)).1
            }
        };
        reports.0.get(&shard).copied().unwrap_or_default()
    }

    pub(super) async fn write_progress(&self, node_name: &str) {
        let key = format!("{PROGRESS_PREFIX}{:016x}", xxh3_64(node_name.as_bytes()));
        let objects = list_report_keys(&key).map(|key| (key, PutCondition::Absent));
        let mut reporter = Reporter { progress: ArchiveProgress::default(), objects };
        let reads = join_all(reporter.objects.iter().map(|(key, _)| self.store.get(key, None)));
        for (index, object) in reads.await.into_iter().enumerate() {
            let Some(object) = object else { continue };
            reporter.progress.merge(ArchiveProgress::decode(&object.bytes).unwrap_or_default());
            reporter.objects[index].1 = PutCondition::Matches(object.version);
        }
        self.report_until_emptied(&mut reporter).await;
        loop {
            tracing::error!("the archive was emptied; this node fills it again");
            reporter.progress.0.clear();
            {
                let mut refills = self.refills.lock();
                refills.count += 1;
                refills.loss_time_ms = self.context.get_unix_time_ms();
            }
            self.wait_for_binding(&ArchiveBinding { other_url: None, ..self.binding.clone() })
                .await;
            select(pin!(self.repeat_refills()), pin!(self.report_until_emptied(&mut reporter)))
                .await;
        }
    }

    /// The deletion of many objects takes an unknown time, so refills follow at doubling intervals.
    async fn repeat_refills(&self) {
        for exponent in 0..20 {
            self.copy_cluster_object().await;
            self.context.runtime.sleep(self.context.config.snapshot_period * (1 << exponent)).await;
            self.refills.lock().count += 1;
        }
        pending().await
    }

    async fn report_until_emptied(&self, Reporter { progress, objects }: &mut Reporter) {
        loop {
            for ((shard, _), archive) in self.archives.lock().iter() {
                // Not a maximum, which would keep the time of a clock that was ahead.
                let ShardProgress { complete, chunks } = self.get_progress(archive);
                let reported = progress.0.entry(*shard).or_default();
                reported.chunks = chunks.or(reported.chunks);
                if complete.time_ms > 0 {
                    reported.complete = complete;
                }
            }
            // A replaced owner takes its shards for idle, while their next owners commit.
            if !is_mutated(Mutation::ReportProgressUnconfirmed) {
                self.context.log.confirm_read(self.context.log.begin_read()).await;
            }
            objects.reverse();
            let (key, condition) = &mut objects[0];
            let (writer, unix_time_ms) =
                (self.context.incarnation, self.context.get_unix_time_ms());
            let bytes =
                encode_with_field(progress, WRITER_TAG, &ReportOrigin { writer, unix_time_ms });
            match self.store.put_if(key, bytes, condition.clone()).await {
                PutOutcome::Stored(version) => *condition = PutCondition::Matches(version),
                PutOutcome::Superseded(None) => {
                    *condition = PutCondition::Absent;
                    return;
                }
                PutOutcome::Superseded(Some(object)) => {
                    progress.merge(ArchiveProgress::decode(&object.bytes).unwrap_or_default());
                    *condition = PutCondition::Matches(object.version);
                }
            }
            self.context.runtime.sleep(self.period / 2).await;
            let Some(timeline) = self.store.get(TIMELINE_KEY, None).await else { return };
            if let Err(error) = self.binding.check_timeline_object(timeline) {
                self.stop_archiving(error).await;
            }
        }
    }
}
