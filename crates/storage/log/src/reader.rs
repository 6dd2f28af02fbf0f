//! Reads the records of single shards from the log of any incarnation, live or sealed.
//!
//! The shards of a takeover or a move are loaded by independent tasks. They share one `LogReader`, which
//! reads the node record and each segment index once for all of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use flotilla_format::keys::{
    format_manifest_key, format_node_key, format_segment_key, format_slot_key, format_usage_key,
};
use flotilla_format::{
    BatchPart, FormatError, IncarnationId, InheritedLog, LogEntry, LostRecords, NodeRecord,
    NodeStatus, Section, SectionRef, SegmentIndex, SegmentRef, Sequence, ShardId, UsageReport,
};
use flotilla_store::{ObjectError, Store, decode_object};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::copies::LogObjectKind;
use crate::quorum::Member;
use crate::ranges::RangeReaders;
use crate::slots::read_part_with;

/// Later loads get a new reader, so that an error is not kept for long.
const MAX_READER_AGE: Duration = Duration::from_secs(2);
/// For each shard. All receivers of a node's shards read from the same keys, and so from the same part of
/// the store, which may be the cause of the move.
const MAX_CONCURRENT_READS: usize = 32;
/// So few parts are read at once, since the last records of a stopped shard must not queue.
const MAX_DIRECT_READS: usize = 32;

type SharedRead<T> = Result<Arc<T>, ObjectError>;
type SharedReads<T> = Mutex<BTreeMap<u64, Arc<OnceCell<SharedRead<T>>>>>;

/// The readers that are in use.
pub struct LogReaders {
    pub store: Store,
    ranges: Arc<RangeReaders>,
    readers: Mutex<BTreeMap<IncarnationId, (Duration, Weak<LogReader>)>>,
}

pub struct LogReader {
    store: Store,
    incarnation: IncarnationId,
    ranges: Arc<RangeReaders>,
    started_read_count: AtomicU64,
    /// The latest read of the node record, and its number.
    record: tokio::sync::Mutex<Option<(u64, SharedRead<NodeRecord>)>>,
    indexes: SharedReads<BTreeMap<ShardId, SectionRef>>,
    index_permits: Semaphore,
    usage: OnceCell<UsageReport>,
}

impl LogReaders {
    pub fn new(store: Store) -> Self {
        let ranges = Arc::new(RangeReaders::new(store.clone()));
        Self { store, ranges, readers: Mutex::default() }
    }

    pub fn open_reader(&self, incarnation: IncarnationId) -> Arc<LogReader> {
        let now = self.store.get_runtime().get_monotonic_time();
        let mut readers = self.readers.lock();
        readers.retain(|_, (creation_time, _)| now < *creation_time + MAX_READER_AGE);
        readers.get(&incarnation).and_then(|(_, reader)| reader.upgrade()).unwrap_or_else(|| {
            let reader = Arc::new(LogReader {
                store: self.store.clone(),
                incarnation,
                ranges: self.ranges.clone(),
                started_read_count: AtomicU64::new(0),
                record: None.into(),
                indexes: Mutex::default(),
                index_permits: Semaphore::new(2 * MAX_CONCURRENT_READS),
                usage: OnceCell::new(),
            });
            readers.insert(incarnation, (now, Arc::downgrade(&reader)));
            reader
        })
    }
}

/// The records of one shard up to `last_sequence`, as they arrive.
struct Collector<'a> {
    shard: ShardId,
    lost: &'a LostRecords,
    /// The first record that is missing.
    next_sequence: Sequence,
    last_sequence: Sequence,
    entries: BTreeMap<Sequence, LogEntry>,
    error: Option<ObjectError>,
    permits: Semaphore,
}

impl Collector<'_> {
    fn is_complete(&self) -> bool {
        self.next_sequence > self.last_sequence
    }

    fn add_entries(&mut self, entries: Result<Vec<LogEntry>, ObjectError>) {
        let entries = entries.map_err(|error| self.error.get_or_insert(error)).unwrap_or_default();
        // A slot may also hold later records, which are not durable.
        let sequences = self.next_sequence..=self.last_sequence;
        for entry in entries.into_iter().filter(|entry| sequences.contains(&entry.sequence)) {
            if self.lost.skip_from(entry.sequence) == entry.sequence {
                self.entries.insert(entry.sequence, entry);
            }
        }
        while self.entries.contains_key(&self.next_sequence) {
            self.next_sequence = self.lost.skip_from(self.next_sequence + 1);
        }
    }

    /// Returns the parts of `log` with the missing records, or none if it does not list them all.
    fn find_parts(&self, log: &InheritedLog) -> Vec<BatchPart> {
        let index = log.parts.iter().rposition(|(sequence, _)| *sequence <= self.next_sequence);
        let parts = index.filter(|_| !self.is_complete()).map(|index| &log.parts[index..]);
        parts.unwrap_or_default().iter().map(|(_, part)| *part).collect()
    }
}

impl LogReader {
    pub fn get_incarnation(&self) -> IncarnationId {
        self.incarnation
    }

    /// Returns the node record as of a time after the call, or any sealed one.
    pub async fn read_record(&self) -> Result<Arc<NodeRecord>, ObjectError> {
        let number = self.started_read_count.load(Ordering::SeqCst);
        let is_sealed = |record: &NodeRecord| record.status == NodeStatus::Sealed;
        self.read_record_unless(|read_number, record| {
            read_number > number || record.is_some_and(is_sealed)
        })
        .await
    }

    /// Returns the latest record that this reader has read if it `is_usable`, or else reads it again.
    async fn read_record_unless(
        &self,
        is_usable: impl Fn(u64, Option<&NodeRecord>) -> bool,
    ) -> Result<Arc<NodeRecord>, ObjectError> {
        let mut latest = self.record.lock().await;
        if let Some((number, record)) = &*latest
            && is_usable(*number, record.as_deref().ok())
        {
            return record.clone();
        }
        let number = self.started_read_count.fetch_add(1, Ordering::SeqCst) + 1;
        let record = self.store.read_value(&format_node_key(self.incarnation)).await;
        latest.insert((number, record.map(|record| Arc::new(record.value)))).1.clone()
    }

    /// Returns a record that differs from `record`, or `None` if that is still the current one.
    async fn read_changed_record(
        &self,
        record: &NodeRecord,
    ) -> Result<Option<Arc<NodeRecord>>, ObjectError> {
        let number = self.started_read_count.load(Ordering::SeqCst);
        let is_newer = |latest: &NodeRecord| latest.version > record.version;
        let read = self.read_record_unless(|read_number, latest| {
            read_number > number || latest.is_some_and(is_newer)
        });
        Ok(Some(read.await?).filter(|latest| is_newer(latest)))
    }

    /// An incarnation that has had no request has no report. A corrupt one must not keep its shards from serving.
    pub async fn read_usage(&self) -> &UsageReport {
        let read_report =
            async || match self.store.read_value(&format_usage_key(self.incarnation)).await {
                Ok(report) => report.value,
                Err(ObjectError::Missing(_)) => UsageReport::default(),
                Err(error) => {
                    tracing::error!(%error, "dropping the latest usage of a failed node");
                    UsageReport::default()
                }
            };
        self.usage.get_or_init(read_report).await
    }

    /// Returns the sections of one segment, by shard.
    pub async fn read_index(
        &self,
        segment: SegmentRef,
    ) -> Result<Arc<BTreeMap<ShardId, SectionRef>>, ObjectError> {
        let read_index = async || {
            let key = format_segment_key(self.incarnation, segment.id);
            let bytes = self
                .ranges
                .main
                .read_range(&key, 0..segment.index_length.into(), &self.index_permits)
                .await?;
            let index = match decode_object::<SegmentIndex>(&key, &bytes) {
                Ok(index) => index,
                Err(error) => {
                    let bytes = self
                        .store
                        .get(&key, None)
                        .await
                        .map(|object| object.bytes)
                        .unwrap_or_default();
                    let sections = bytes.get(segment.index_length as usize..).unwrap_or_default();
                    tracing::error!(%error, "rebuilding the index of a segment from its sections");
                    SegmentIndex::rebuild(sections).map_err(|_| error)?
                }
            };
            Ok(Arc::new(index.locate_sections(self.incarnation, segment).collect()))
        };
        let read = self.indexes.lock().entry(segment.id).or_default().clone();
        read.get_or_init(read_index).await.clone()
    }

    /// Returns, from oldest to newest, the sections of `shard` and the errors of unreadable indexes.
    async fn list_sections(
        &self,
        record: &NodeRecord,
        shard: ShardId,
    ) -> Vec<Result<SectionRef, ObjectError>> {
        let indexes =
            join_all(record.segments.iter().map(|segment| self.read_index(*segment))).await;
        let find_section = |index: Arc<BTreeMap<_, _>>| index.get(&shard).copied();
        indexes.into_iter().filter_map(|index| index.map(find_section).transpose()).collect()
    }

    /// Returns the last record of `shard` in the segments of `record` or of a later record, or 0.
    pub async fn find_last_sequence(
        &self,
        mut record: Arc<NodeRecord>,
        shard: ShardId,
    ) -> Result<Sequence, ObjectError> {
        loop {
            let last_section = match record.damaged_slot {
                None => self.list_sections(&record, shard).await.pop().transpose(),
                Some(slot) => {
                    let cause =
                        "it may have held the last records of any shard of its node".to_owned();
                    let key = format_slot_key(self.incarnation, slot);
                    Err(ObjectError::Unreadable(key, FormatError::Corrupt(cause)))
                }
            };
            match last_section {
                Ok(section) => {
                    return Ok(section.map_or(Sequence::ZERO, |section| section.last_sequence));
                }
                // The segment may have been deleted, or the log repaired, since the record was read.
                Err(error) => record = self.read_changed_record(&record).await?.ok_or(error)?,
            }
        }
    }

    /// Returns the records of `shard` after `known_sequence` up to the end of `log`, in order and
    /// without the `lost` ones. If some cannot be read, it returns the others, and an error.
    pub async fn read_entries(
        &self,
        shard: ShardId,
        known_sequence: Sequence,
        log: &InheritedLog,
        lost: &LostRecords,
    ) -> (Vec<LogEntry>, Result<(), ObjectError>) {
        let mut collector = Collector {
            shard,
            lost,
            next_sequence: lost.skip_from(known_sequence.saturating_add(1)),
            last_sequence: log.last_sequence,
            entries: BTreeMap::new(),
            error: None,
            permits: Semaphore::new(MAX_CONCURRENT_READS),
        };
        let result = self.collect_entries(&mut collector, log).await;
        (collector.entries.into_values().collect(), result)
    }

    async fn collect_entries(
        &self,
        collector: &mut Collector<'_>,
        log: &InheritedLog,
    ) -> Result<(), ObjectError> {
        if collector.find_parts(log).len() <= MAX_DIRECT_READS {
            self.collect_parts(collector, log, LogObjectKind::SegmentedSlot).await;
        }
        if collector.is_complete() {
            return Ok(());
        }
        let mut record = Some(self.read_record_unless(|_, _| true).await?);
        let mut is_intact = false;
        while let Some(current) = record {
            collector.error = None;
            self.collect_sections(collector, &current).await;
            // The slots before `first_slot` are deleted once their records are in segments or snapshots.
            is_intact = collector.error.is_none()
                && current.damaged_slot.is_none()
                && (collector.find_parts(log).first())
                    .is_none_or(|part| part.slot < current.first_slot);
            // In a sealed log, parts replace damaged segments.
            self.collect_parts(collector, log, LogObjectKind::Slot).await;
            if collector.is_complete() {
                return Ok(());
            }
            // A live incarnation moves records from slots to segments, and deletes the slots.
            record = self.read_changed_record(&current).await?;
        }
        let (shard, sequence) = (collector.shard, collector.next_sequence);
        let node_key = format_node_key(self.incarnation);
        let cause = format!("its log lacks record {sequence} of shard {shard}");
        Err(match collector.error.take() {
            // Only a manifest with a later checkpoint lets a log drop a record.
            _ if is_intact => {
                let cause = format!(
                    "it is an outdated copy, unless {node_key} or one of its segments is: neither has record {sequence}"
                );
                ObjectError::Unreadable(format_manifest_key(shard), FormatError::Corrupt(cause))
            }
            Some(error) => error,
            None => ObjectError::Unreadable(node_key, FormatError::Corrupt(cause)),
        })
    }

    async fn collect_sections(&self, collector: &mut Collector<'_>, record: &NodeRecord) {
        let (mut reads, mut previous_sequence) = (Vec::new(), Sequence::ZERO);
        for section in self.list_sections(record, collector.shard).await {
            if previous_sequence >= collector.last_sequence {
                break;
            }
            previous_sequence = section.as_ref().map_or(previous_sequence, |s| s.last_sequence);
            if previous_sequence >= collector.next_sequence || section.is_err() {
                reads.push(async {
                    let section = section?;
                    let key = format_segment_key(self.incarnation, section.segment_id);
                    let bytes = self
                        .ranges
                        .main
                        .read_range(&key, section.get_range(), &collector.permits)
                        .await?;
                    Ok(decode_object::<Section>(&key, &bytes)?.0)
                });
            } else {
                // An unreadable index before this section has none of the missing records.
                reads.clear();
            }
        }
        join_all(reads).await.into_iter().for_each(|entries| collector.add_entries(entries));
    }

    async fn collect_parts(
        &self,
        collector: &mut Collector<'_>,
        log: &InheritedLog,
        kind: LogObjectKind,
    ) {
        let parts = collector.find_parts(log);
        let is_direct = parts.len() <= MAX_DIRECT_READS;
        // The reads from a dead bucket must not hold the permits that their repeats need.
        let permits = &Mutex::new(BTreeMap::new());
        let reads = parts.into_iter().map(|part| {
            let read_range = move |member: Member, key: String| async move {
                if is_direct {
                    return member.store.read_range(&key, part.get_range()).await;
                }
                let create_permits = || Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
                let permits =
                    permits.lock().entry(member.get_id()).or_insert_with(create_permits).clone();
                self.ranges.get_reader(member).read_range(&key, part.get_range(), &permits).await
            };
            read_part_with(&self.store, self.incarnation, part, kind, read_range)
        });
        join_all(reads).await.into_iter().for_each(|entries| collector.add_entries(entries));
    }
}
