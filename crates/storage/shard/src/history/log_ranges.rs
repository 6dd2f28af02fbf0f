//! Reads a shard's records from the history of a log.

use std::collections::BTreeMap;

use flotilla_format::{IncarnationId, LogEntry, LostRecords, Sequence};
use flotilla_log::{LogReaders, read_log_tail, read_retained_entries};

use super::HistoryError;
use crate::Shard;

impl Shard {
    /// Returns all records after `known_sequence` up to `last_sequence` that are not `lost`.
    pub(crate) async fn read_log_range(
        &self,
        incarnation: IncarnationId,
        known_sequence: Sequence,
        last_sequence: Sequence,
        lost: &LostRecords,
    ) -> Result<BTreeMap<Sequence, LogEntry>, HistoryError> {
        let (entries, result) =
            self.read_log_prefix(incarnation, known_sequence, last_sequence, lost).await;
        result.map(|()| entries)
    }

    /// The same up to the first missing record, with the cause of that.
    pub(super) async fn read_log_prefix(
        &self,
        incarnation: IncarnationId,
        known_sequence: Sequence,
        last_sequence: Sequence,
        lost: &LostRecords,
    ) -> (BTreeMap<Sequence, LogEntry>, Result<(), HistoryError>) {
        let store = &self.context.store;
        let find_missing = |entries: &BTreeMap<Sequence, LogEntry>| {
            let get_next = |sequence: Sequence| {
                Some(lost.skip_from(sequence.saturating_add(1)))
                    .filter(|next| *next <= last_sequence)
            };
            std::iter::successors(get_next(known_sequence), |sequence| get_next(*sequence))
                .find(|sequence| !entries.contains_key(sequence))
        };
        let sequences = known_sequence + 1..=last_sequence;
        let (mut entries, mut error) =
            read_retained_entries(store, incarnation, self.id, sequences).await;
        let mut tail_error = None;
        // The latest records of a log that is not sealed are in its slots, or have reached a segment since.
        if let Some(first_missing) = find_missing(&entries) {
            let tail = if incarnation == self.context.incarnation {
                let log = self.context.log.locate_records(self.id, last_sequence);
                let reader = LogReaders::new(store.clone()).open_reader(incarnation);
                reader.read_entries(self.id, first_missing - 1, &log, lost).await.0
            } else {
                let tail = read_log_tail(store, incarnation).await;
                tail.map(|(_, entries)| entries)
                    .map_err(|error| tail_error = Some(error))
                    .unwrap_or_default()
            };
            let sequences = first_missing..=last_sequence;
            let tail = tail
                .into_iter()
                .filter(|entry| entry.shard == self.id && sequences.contains(&entry.sequence));
            entries.extend(tail.map(|entry| (entry.sequence, entry)));
        }
        if let Some(first_missing) = find_missing(&entries) {
            let later_entries;
            (later_entries, error) =
                read_retained_entries(store, incarnation, self.id, first_missing..=last_sequence)
                    .await;
            entries.extend(later_entries);
        }
        entries.retain(|sequence, _| lost.skip_from(*sequence) == *sequence);
        let Some(sequence) = find_missing(&entries) else { return (entries, Ok(())) };
        entries.split_off(&sequence);
        let cause = format!(
            "the log of incarnation {incarnation} lacks record {sequence} of shard {}",
            self.id
        );
        (
            entries,
            Err(tail_error.or(error).map_or(HistoryError::Incomplete(cause), HistoryError::from)),
        )
    }
}
