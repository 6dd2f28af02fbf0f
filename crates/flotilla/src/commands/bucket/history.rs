//! Checks that a bucket has all that a restore to a recent time needs. It reads each object once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use flotilla_format::keys::format_manifest_key;
use flotilla_format::{
    BackupPolicy, CatalogBlockRef, DatabaseEntry, HistoryStep, IncarnationId, LogEntry,
    LostRecords, Manifest, PackId, Payload, SegmentRef, Sequence, ShardHistory, ShardId,
};
use flotilla_log::{list_retired_segments, read_log_tail, read_record_bytes};
use flotilla_shard::inspect::create_step_search;
use flotilla_store::ObjectError;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::node_records::verify_segment;
use super::{Bucket, describe_damage};

const CONCURRENT_SHARD_COUNT: usize = 32;
/// For each shard, and for the one log that is read at a time.
const CONCURRENT_READ_COUNT: usize = 8;

/// The records after `previous` up to `last`, which a step needs from one log.
struct RecordRange {
    shard: ShardId,
    previous: Sequence,
    last: Sequence,
    lost: LostRecords,
    end_time_ms: u64,
}

struct HistoryCheck<'a> {
    bucket: &'a Bucket,
    /// Of the history whose pages and records are read too.
    duration: Option<Duration>,
    policy: BackupPolicy,
    ranges: Mutex<BTreeMap<IncarnationId, Vec<RecordRange>>>,
    problems: Mutex<BTreeSet<(Option<ShardId>, String)>>,
}

/// Describes the damage of the history of the last `duration`, and of all earlier steps.
pub(super) async fn list_history_problems(
    bucket: &Bucket,
    duration: Option<Duration>,
) -> Result<BTreeSet<(Option<ShardId>, String)>> {
    let (policy, ranges, problems) = Default::default();
    let mut check = HistoryCheck { bucket, duration, policy, ranges, problems };
    let store = bucket.store.clone();
    match bucket.run_read(async move { Ok(store.read_value(BackupPolicy::KEY).await) }).await? {
        Ok(policy) => check.policy = policy.value,
        // As in a bucket of an earlier release.
        Err(ObjectError::Missing(_)) => {}
        Err(error) => check.add_problem(None, error),
    }
    stream::iter((0..bucket.reader.shard_count).map(Ok))
        .try_for_each_concurrent(CONCURRENT_SHARD_COUNT, |shard| check.verify_steps(ShardId(shard)))
        .await?;
    let ranges = std::mem::take(&mut *check.ranges.lock());
    for (incarnation, ranges) in ranges {
        check.verify_records(incarnation, ranges).await?;
    }
    Ok(check.problems.into_inner())
}

impl HistoryCheck<'_> {
    fn get_start_time_ms(&self) -> u64 {
        self.policy.compute_history_start_ms(self.bucket.runtime.get_unix_time().as_millis() as u64)
    }

    /// Returns the Unix time from which pages and records are checked.
    fn get_content_start_ms(&self) -> u64 {
        let now = self.bucket.runtime.get_unix_time();
        let time_ms = self.duration.map(|duration| now.saturating_sub(duration).as_millis() as u64);
        time_ms.unwrap_or(u64::MAX).max(self.get_start_time_ms())
    }

    fn add_problem(&self, shard: Option<ShardId>, message: impl std::fmt::Display) {
        self.problems.lock().insert((shard, format!("history: {message}")));
    }

    /// Nodes may delete an object of the Unix time `time_ms` during the check, once that time is too early.
    fn add_content_problem(&self, shard: Option<ShardId>, time_ms: u64, message: String) {
        if time_ms > self.get_content_start_ms() {
            self.add_problem(shard, message);
        }
    }

    /// Returns `None` after damage.
    fn record_damage<T>(
        &self,
        shard: Option<ShardId>,
        time_ms: u64,
        result: Result<T>,
    ) -> Result<Option<T>> {
        Ok(describe_damage(result)?
            .map_err(|message| self.add_content_problem(shard, time_ms, message))
            .ok())
    }

    /// The check of the present state reports an unreadable manifest.
    async fn read_history(&self, shard: ShardId) -> Result<ShardHistory> {
        let store = self.bucket.store.clone();
        let read =
            async move { Ok(store.read_value::<Manifest>(&format_manifest_key(shard)).await) };
        Ok(self
            .bucket
            .run_read(read)
            .await?
            .map(|manifest| manifest.value.history)
            .unwrap_or_default())
    }

    async fn verify_steps(&self, shard: ShardId) -> Result<()> {
        let history = self.read_history(shard).await?;
        let start_time_ms = history.start_time_ms.max(self.get_start_time_ms());
        let search = create_step_search(&self.bucket.store, shard);
        let (mut cursor, mut read_extents) = ((search, history.steps, 0), BTreeSet::new());
        loop {
            let read = async move {
                let next = cursor.0.read_next(&cursor.1, &mut cursor.2, start_time_ms).await;
                Ok((cursor, next))
            };
            let next;
            (cursor, next) = self.bucket.run_read(read).await?;
            let Some((reference, step)) = next else { return Ok(()) };
            let time_ms = reference.end_time_ms;
            match step {
                Ok(_) if time_ms <= self.get_content_start_ms() => {}
                Ok(step) => {
                    self.add_ranges(shard, &step, time_ms);
                    self.verify_base(shard, &step, time_ms, &mut read_extents).await?;
                }
                // It may have expired since the start of the check.
                Err(_) if time_ms <= self.read_history(shard).await?.start_time_ms => {}
                Err(error) => self.add_problem(Some(shard), error),
            }
        }
    }

    fn add_ranges(&self, shard: ShardId, step: &HistoryStep, end_time_ms: u64) {
        let mut previous = step.checkpoint;
        for &(incarnation, last) in &step.logs {
            let range = RecordRange { shard, previous, last, lost: step.lost.clone(), end_time_ms };
            self.ranges.lock().entry(incarnation).or_default().push(range);
            previous = last;
        }
    }

    /// Skips the layers and catalog blocks of `read_extents`, and adds the others.
    async fn verify_base(
        &self,
        shard: ShardId,
        step: &HistoryStep,
        time_ms: u64,
        read_extents: &mut BTreeSet<(PackId, u32)>,
    ) -> Result<()> {
        let (databases, catalog) = (step.databases.clone(), step.catalog.clone());
        let base = Manifest { databases, catalog, ..Manifest::default() };
        let mut entries = step.databases.clone();
        for block in &step.catalog.blocks {
            if read_extents.insert((block.pack, block.offset)) {
                let result = self.read_block(shard, block.clone()).await;
                let idle = self.record_damage(Some(shard), time_ms, result)?.into_iter().flatten();
                entries.extend(idle.filter(|entry| !base.supersedes_entry(&entry.name)));
            }
        }
        let layers = (entries.iter())
            .flat_map(|entry| entry.layers.iter().map(|layer| (*layer, entry.page_size)))
            .filter(|(layer, _)| read_extents.insert((layer.pack, layer.offset)));
        stream::iter(layers.map(Ok))
            .try_for_each_concurrent(CONCURRENT_READ_COUNT, async |(layer, page_size)| {
                let result = self.bucket.verify_layer(shard, layer, page_size).await;
                self.record_damage(Some(shard), time_ms, result).map(drop)
            })
            .await
    }

    async fn read_block(
        &self,
        shard: ShardId,
        block: CatalogBlockRef,
    ) -> Result<Vec<DatabaseEntry>> {
        let extent = block.get_extent();
        let decode = move |bytes: &[u8]| block.decode_entries(bytes);
        self.bucket.read_layer_range(shard, extent, 0..extent.length as usize, decode).await
    }

    async fn verify_records(
        &self,
        incarnation: IncarnationId,
        ranges: Vec<RecordRange>,
    ) -> Result<()> {
        let (store, start_time_ms) = (self.bucket.store.clone(), self.get_content_start_ms());
        // In this order, since a segment enters the history before it leaves the record.
        let listing = async move {
            let (record, tail) = read_log_tail(&store, incarnation).await?;
            let mut segments = list_retired_segments(&store, incarnation, start_time_ms).await?;
            segments.extend(record.segments.into_iter().map(|segment| (u64::MAX, Ok(segment))));
            Ok((segments, tail))
        };
        let last_time_ms = ranges.iter().map(|range| range.end_time_ms).max().unwrap_or_default();
        let listing =
            self.record_damage(None, last_time_ms, self.bucket.run_read(listing).await)?;
        let Some((segments, tail)) = listing else { return Ok(()) };
        let mut found = RecordRuns::default();
        found.add_records(tail.iter().map(|entry| (entry.shard, entry.sequence)));
        let reads = stream::iter(segments).map(async |(time_ms, segment)| {
            self.record_damage(None, time_ms, self.read_segment(incarnation, segment).await)
        });
        let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
        while let Some(records) = reads.try_next().await? {
            found.add_records(records.into_iter().flatten());
        }
        let mut reported_shards = BTreeSet::new();
        for range in ranges.iter().rev() {
            if let Some(sequence) = found.find_missing(range)
                && reported_shards.insert(range.shard)
            {
                let message =
                    format!("the log of incarnation {incarnation} lacks record {sequence}");
                self.add_content_problem(Some(range.shard), range.end_time_ms, message);
            }
        }
        Ok(())
    }

    /// Returns the records of `segment`, once it has read their blobs too.
    async fn read_segment(
        &self,
        incarnation: IncarnationId,
        segment: Result<SegmentRef, ObjectError>,
    ) -> Result<Vec<(ShardId, Sequence)>> {
        let store = self.bucket.store.clone();
        let read = async move {
            let mut records = Vec::new();
            for LogEntry { shard, sequence, payload, .. } in
                verify_segment(&store, incarnation, segment?).await?
            {
                if let Payload::Blob(_) = payload {
                    read_record_bytes(&store, &payload).await?;
                }
                records.push((shard, sequence));
            }
            Ok(records)
        };
        self.bucket.run_read(read).await
    }
}

/// Maps the first record of each run of consecutive ones to its last.
#[derive(Default)]
struct RecordRuns(BTreeMap<(ShardId, Sequence), Sequence>);

impl RecordRuns {
    /// Returns the last run of `shard` that starts by `sequence`.
    fn find_run(&self, shard: ShardId, sequence: Sequence) -> Option<(Sequence, Sequence)> {
        let mut runs = self.0.range((shard, Sequence::ZERO)..=(shard, sequence));
        runs.next_back().map(|((_, first), last)| (*first, *last))
    }

    fn add_records(&mut self, records: impl Iterator<Item = (ShardId, Sequence)>) {
        for (shard, sequence) in records {
            let run = self.find_run(shard, sequence).filter(|(_, last)| sequence <= *last + 1);
            let (first, last) = run.unwrap_or((sequence, sequence));
            self.0.insert((shard, first), last.max(sequence));
        }
    }

    fn find_missing(&self, range: &RecordRange) -> Option<Sequence> {
        let mut sequence = range.lost.skip_from(range.previous + 1);
        while sequence <= range.last {
            match self.find_run(range.shard, sequence).filter(|(_, last)| sequence <= *last) {
                Some((_, last)) => sequence = range.lost.skip_from(last + 1),
                None => return Some(sequence),
            }
        }
        None
    }
}
