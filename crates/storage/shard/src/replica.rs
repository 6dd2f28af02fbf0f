//! A copy of a shard that does not serve: a snapshot, and the log records that have been replayed on it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use flotilla_budget::{Charge, Kind, WriteBudget};
use flotilla_format::{
    Change, DatabaseName, FormatError, InheritedLog, LogEntry, LostRecords, Manifest, Payload,
    Record, Sequence, ShardId,
};
use flotilla_log::{LogReader, LogReaders, get_max_record_bytes, read_record_bytes};
use flotilla_pages::{PackSet, PageError, PageStore};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{Store, Versioned};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;

use crate::archive::RecentEntries;
use crate::contents::ShardContents;

const MAX_CONCURRENT_BLOB_READS: usize = 32;

/// Limits the blobs that a replay reads ahead, so that their reservation fits beside the pages of a full node.
fn get_blob_window_bytes(budget: &WriteBudget) -> u64 {
    (budget.get_max_inherited_bytes() / 8).clamp(1, 256 << 20)
}

/// Returns the bytes to reserve for the replay of `entries`: its blobs in flight, and a start for its pages. The inline
/// records are in memory already, and the failed node's budget has bounded them, so a claim must not wait for them.
pub(crate) fn compute_buffer_bytes(entries: &[LogEntry], budget: &WriteBudget) -> u64 {
    let sizes = entries.iter().map(get_max_record_bytes);
    let max_bytes = get_blob_window_bytes(budget).max(sizes.clone().max().unwrap_or(0));
    sizes.sum::<u64>().min(max_bytes)
}

impl ShardContents {
    /// Returns whether every replay skips the next `record`: it is among `lost`, or depends on one that is.
    pub fn is_given_up(&self, lost: &LostRecords, sequence: Sequence, record: &Record) -> bool {
        lost.skip_from(sequence) != sequence
            || sequence <= lost.last_sequence && self.find_conflict(record).is_some()
    }
}

/// It fetches no page. Use it on `Pool::Background`, and discard it after an error.
pub struct Replica {
    pub(crate) id: ShardId,
    pub(crate) manifest: Versioned<Manifest>,
    pub(crate) packs: PackSet,
    pub(crate) contents: ShardContents,
    /// The time spent in reading logs.
    pub(crate) read_time: Duration,
    /// The number of skipped records that depend on lost ones.
    pub(crate) dropped_changes: BTreeMap<DatabaseName, u64>,
    /// Unless `None`, it gets the last replayed records.
    pub(crate) recent_entries: Option<RecentEntries>,
    /// That of the last read, whose class its blobs get too.
    store: Store,
    /// Keeps what has been read for the next step, and for other shards.
    reader: Option<Arc<LogReader>>,
}

impl Replica {
    pub(crate) fn new(
        id: ShardId,
        manifest: Versioned<Manifest>,
        store: Store,
        page_store: Arc<PageStore>,
        budget: &Arc<WriteBudget>,
    ) -> Self {
        flotilla_runtime::inject_fault(format_args!("replay-{id}"));
        let packs = PackSet::new(id, page_store);
        let contents = ShardContents::load_snapshot(&packs, budget, &manifest.value);
        Self {
            id,
            manifest,
            packs,
            contents,
            read_time: Duration::ZERO,
            dropped_changes: BTreeMap::new(),
            recent_entries: None,
            store,
            reader: None,
        }
    }

    /// Returns the last record that has been replayed.
    pub fn get_sequence(&self) -> Sequence {
        self.contents.sequence
    }

    /// Returns whether `manifest` has the snapshot and the history that this replica began with.
    pub(crate) fn is_based_on(&self, manifest: &Manifest) -> bool {
        let base = &self.manifest.value;
        (base.epoch, base.checkpoint, &base.pack_sizes)
            == (manifest.epoch, manifest.checkpoint, &manifest.pack_sizes)
            && (&base.databases, &base.catalog) == (&manifest.databases, &manifest.catalog)
            && base.usage == manifest.usage
    }

    /// Reads the records that the replica lacks: those of the inherited logs, and then those of `log`.
    /// If some cannot be read, it returns the others, and an error.
    pub(crate) async fn read_entries(
        &mut self,
        readers: &LogReaders,
        log: Option<&InheritedLog>,
    ) -> (Vec<LogEntry>, Result<(), PageError>) {
        self.store = readers.store.clone();
        let runtime = self.store.get_runtime();
        let start_time = runtime.get_monotonic_time();
        let inherited = self.manifest.value.inherited.iter();
        let (mut entries, mut result, mut sequence) = (Vec::new(), Ok(()), self.contents.sequence);
        if is_mutated(Mutation::ReplayBeforeCheckpoint) {
            sequence = sequence.get_previous().unwrap_or_default();
        }
        for log in inherited.chain(log) {
            let reader = self.reader.insert(readers.open_reader(log.incarnation));
            let (log_entries, log_result) =
                reader.read_entries(self.id, sequence, log, &self.manifest.value.lost).await;
            entries.extend(log_entries);
            result = result.and(log_result);
            sequence = sequence.max(log.last_sequence);
        }
        self.read_time = runtime.get_elapsed_time(start_time);
        (entries, result.map_err(PageError::from))
    }

    /// Like `replay_within_budget`, for a replica whose budget has no limit.
    pub(crate) async fn replay_entries(&mut self, entries: Vec<LogEntry>) -> Result<(), PageError> {
        let reservation = self.contents.account.force_charge(Kind::Inherited, 0);
        let outcome = self.replay_within_budget(entries, reservation).await?;
        assert!(outcome.is_continue(), "the budget has a limit");
        Ok(())
    }

    /// Loads the databases that the inline `entries` change.
    async fn load_changed_databases(&mut self, entries: &[LogEntry]) -> Result<(), PageError> {
        if self.contents.catalog.is_empty() {
            return Ok(());
        }
        // The replay reports a record that cannot be decoded.
        let names = entries.iter().filter_map(|entry| match &entry.payload {
            Payload::Inline(bytes) => Record::decode_required_name(bytes).ok()?,
            _ => None,
        });
        self.contents.load_databases(&self.packs, Some(names.collect())).await
    }

    /// Applies `entries`, which must be the next records in order, and extends `reservation` as their pages need.
    /// If the write budget refuses that, it stops with the bytes that the replica needs up to that record.
    pub(crate) async fn replay_within_budget(
        &mut self,
        entries: Vec<LogEntry>,
        mut reservation: Charge,
    ) -> Result<ControlFlow<u64>, PageError> {
        // The records of an owner can replace an unreadable block. Otherwise they read it again, and fail.
        let has_all_blocks = self.load_changed_databases(&entries).await.is_ok();
        let store = &self.store;
        let blobs: Vec<_> = (entries.iter())
            .filter(|entry| !matches!(entry.payload, Payload::Inline(_)))
            .cloned()
            .collect();
        let window_bytes = get_blob_window_bytes(self.contents.account.get_budget());
        let window = &Semaphore::new(window_bytes as usize);
        let mut blobs = stream::iter(blobs)
            .then(|entry| async move {
                let byte_count = get_max_record_bytes(&entry).min(window_bytes);
                let permit = window.acquire_many(byte_count as u32).await;
                (entry, permit)
            })
            .map(|(entry, permit)| async move {
                (read_record_bytes(store, &entry.payload).await, permit)
            })
            .buffered(MAX_CONCURRENT_BLOB_READS)
            .map(|(result, _)| result)
            .boxed();
        let lost = &self.manifest.value.lost;
        let skip_lost = |sequence: Sequence| lost.skip_from(sequence.saturating_add(1)) - 1;
        self.contents.sequence = skip_lost(self.contents.sequence);
        for entry in entries {
            let expected = self.contents.sequence + 1;
            if entry.sequence != expected {
                let cause = format!("the log has record {}, expected {expected}", entry.sequence);
                return Err(FormatError::Corrupt(cause).into());
            }
            let is_inline = matches!(entry.payload, Payload::Inline(_));
            let bytes = match entry.payload {
                Payload::Inline(bytes) => bytes,
                _ => blobs.next().await.expect("each blob entry has a read")?,
            };
            let record = Record::decode(&bytes)?;
            if let Some(entries) = &mut self.recent_entries {
                let entry = LogEntry { payload: Payload::Inline(bytes.clone()), ..entry };
                entries.add_entry(record.unix_time_ms, entry);
            }
            let is_loaded = match (&record.change, has_all_blocks) {
                (Change::Usage { .. }, _) => true,
                (_, true) => is_inline,
                // After a repair, a record may describe a later catalog than that of the manifest.
                (_, false) => {
                    entry.sequence > lost.last_sequence
                        && self.contents.load_from_record(&self.packs, &record, &bytes)?
                }
            };
            if !is_loaded {
                self.contents
                    .load_databases(&self.packs, Some([record.name.clone()].into()))
                    .await?;
            }
            if self.contents.is_given_up(lost, entry.sequence, &record) {
                *self.dropped_changes.entry(record.name).or_default() += 1;
            } else {
                let (account, replay_bytes) =
                    (&self.contents.account, self.contents.compute_replay_bytes(&record));
                if let missing_bytes @ 1.. = replay_bytes.saturating_sub(reservation.get_bytes()) {
                    let Some(charge) = account.try_extend_claim(missing_bytes) else {
                        return Ok(ControlFlow::Break(account.get_used_bytes() + missing_bytes));
                    };
                    reservation.merge_charge(charge);
                }
                self.contents.apply_record(
                    &self.packs,
                    record,
                    bytes.len(),
                    Some(&mut reservation),
                )?;
            }
            self.contents.sequence = skip_lost(entry.sequence);
            // The last records of another shard, which is stopped, must not wait for a long replay.
            tokio::task::coop::consume_budget().await;
        }
        Ok(ControlFlow::Continue(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inline_records_reserve_at_most_an_eighth_of_the_inherited_limit() {
        let budget = WriteBudget::new(768 << 20);
        let payload = Payload::Inline(vec![0; 56_000].into());
        let entry = LogEntry { shard: ShardId(0), sequence: Sequence(1), payload };
        let bytes =
            [1, 4500].map(|count| compute_buffer_bytes(&vec![entry.clone(); count], &budget));
        assert_eq!(bytes, [entry.get_size() as u64, 64 << 20]);
    }
}
