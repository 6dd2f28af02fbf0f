//! Checks that a bucket has all that a restore to a recent time needs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use flotilla_format::{
    BackupPolicy, HistoryStep, IncarnationId, LogEntry, LostRecords, Manifest, Sequence,
    ShardHistory, ShardId,
};
use flotilla_log::{list_retired_segments, read_log_tail};
use flotilla_shard::inspect::create_step_search;
use flotilla_store::ObjectError;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::node_records::verify_segment;
use super::objects::{CONCURRENT_READ_COUNT, Damage, ObjectCheck};
use super::{Bucket, describe_damage};

const CONCURRENT_SHARD_COUNT: usize = 32;
/// Release 0.5.0 expired the logs ahead of a manifest's start time by up to this part of its retention.
const EARLY_EXPIRY_DIVISOR: u64 = 64;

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

    fn add_damage(&self, shard: ShardId, time_ms: u64, damage: Damage) {
        for message in damage.0.into_values() {
            self.add_content_problem(Some(shard), time_ms, message);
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
        let manifest = ObjectCheck::new(self.bucket).read_manifest(shard).await?;
        Ok(manifest.map(|manifest| manifest.history).unwrap_or_default())
    }

    async fn verify_steps(&self, shard: ShardId) -> Result<()> {
        let history = self.read_history(shard).await?;
        let start_time_ms = history.start_time_ms.max(self.get_start_time_ms());
        let search = create_step_search(&self.bucket.store, shard);
        let (mut cursor, objects) = ((search, history.steps, 0), ObjectCheck::new(self.bucket));
        if self.duration.is_some() {
            // The present state may need only the last of several large commits.
            let now_ms = self.bucket.runtime.get_unix_time().as_millis() as u64;
            let latest_objects = ObjectCheck::new(self.bucket);
            self.add_damage(shard, now_ms, latest_objects.verify_latest_records(shard).await?);
        }
        let mut log_start_ms = None;
        loop {
            let read = async move {
                let next = cursor.0.read_next(&cursor.1, &mut cursor.2, start_time_ms).await;
                Ok((cursor, next))
            };
            let next;
            (cursor, next) = self.bucket.run_read(read).await?;
            let Some((reference, step)) = next else { return Ok(()) };
            let time_ms = reference.end_time_ms;
            let log_start_ms = *log_start_ms
                .get_or_insert_with(|| self.compute_log_start_ms(start_time_ms, reference.number));
            match step {
                Ok(_) if time_ms <= self.get_content_start_ms() => {}
                Ok(step) => {
                    if time_ms > log_start_ms {
                        self.add_ranges(shard, &step, time_ms);
                    }
                    let (databases, catalog) = (step.databases.clone(), step.catalog.clone());
                    let base = Manifest { databases, catalog, ..Manifest::default() };
                    self.add_damage(shard, time_ms, objects.verify_snapshot(shard, &base).await?);
                }
                // It may have expired since the start of the check.
                Err(_) if time_ms <= self.read_history(shard).await?.start_time_ms => {}
                Err(error) => self.add_problem(Some(shard), error),
            }
        }
    }

    /// Returns the Unix time after which a shard's steps have their records. Step `first_number` is the first after
    /// `start_time_ms`. Only an earlier release can have expired steps that the policy still keeps.
    fn compute_log_start_ms(&self, start_time_ms: u64, first_number: u64) -> u64 {
        if first_number == 1 || start_time_ms <= self.get_start_time_ms() {
            return start_time_ms;
        }
        let now_ms = self.bucket.runtime.get_unix_time().as_millis() as u64;
        start_time_ms + now_ms.saturating_sub(start_time_ms).div_ceil(EARLY_EXPIRY_DIVISOR)
    }

    fn add_ranges(&self, shard: ShardId, step: &HistoryStep, end_time_ms: u64) {
        let mut previous = step.checkpoint;
        for &(incarnation, last) in &step.logs {
            let range = RecordRange { shard, previous, last, lost: step.lost.clone(), end_time_ms };
            self.ranges.lock().entry(incarnation).or_default().push(range);
            previous = last;
        }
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
        let first_time_ms = ranges.iter().map(|range| range.end_time_ms).min().unwrap_or_default();
        let listing =
            self.record_damage(None, last_time_ms, self.bucket.run_read(listing).await)?;
        let Some((segments, tail)) = listing else { return Ok(()) };
        let mut found = RecordRuns::default();
        let objects = ObjectCheck::new(self.bucket);
        let indexed_ranges =
            ranges.iter().map(|range| ((range.shard, range.last), range)).collect();
        self.verify_entries(&objects, &indexed_ranges, &tail).await?;
        found.add_records(tail.iter().map(|entry| (entry.shard, entry.sequence)));
        let reads = stream::iter(segments).map(async |(time_ms, segment)| {
            let store = self.bucket.store.clone();
            let read = async move { Ok(verify_segment(&store, incarnation, segment?).await?) };
            let entries = match self.bucket.run_read(read).await {
                // It may have expired under an earlier release. If a step needs it, that step lacks a record below.
                result if time_ms < first_time_ms => describe_damage(result)?.ok(),
                result => self.record_damage(None, time_ms, result)?,
            };
            let entries = entries.unwrap_or_default();
            self.verify_entries(&objects, &indexed_ranges, &entries).await?;
            anyhow::Ok(Vec::from_iter(entries.iter().map(|entry| (entry.shard, entry.sequence))))
        });
        let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
        while let Some(records) = reads.try_next().await? {
            found.add_records(records.into_iter());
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

    /// Checks the blobs and layers of those of `entries` that are in `ranges`, which are by their shard and last record.
    async fn verify_entries(
        &self,
        objects: &ObjectCheck<'_>,
        ranges: &BTreeMap<(ShardId, Sequence), &RecordRange>,
        entries: &[LogEntry],
    ) -> Result<()> {
        for entry @ &LogEntry { shard, sequence, .. } in entries {
            if let Some((_, range)) = ranges.range((shard, sequence)..).next()
                && range.shard == shard
                && sequence > range.previous
                && range.lost.skip_from(sequence) == sequence
            {
                let damage = objects.verify_record(entry, sequence <= range.lost.last_sequence);
                self.add_damage(shard, range.end_time_ms, damage.await?);
            }
        }
        Ok(())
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
