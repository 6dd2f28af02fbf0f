//! Reads a range of one shard's records from the retired and the current segments of a log.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use flotilla_format::keys::{format_node_key, format_segment_key};
use flotilla_format::{
    HistoryIndex, HistoryRef, IncarnationId, LogEntry, NodeRecord, Section, SegmentList,
    SegmentRef, Sequence, ShardId,
};
use flotilla_store::{ObjectError, Store, decode_object};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::{HistorySearch, create_list_search, read_log_history};
use crate::LogReaders;

const MAX_CONCURRENT_SECTIONS: usize = 32;

struct RangeReader<'a> {
    store: &'a Store,
    incarnation: IncarnationId,
    shard: ShardId,
    sequences: RangeInclusive<Sequence>,
    entries: BTreeMap<Sequence, LogEntry>,
    /// The first one. It matters only if a record is missing.
    error: Option<ObjectError>,
}

/// Returns those of the records `sequences` of `shard` that are in readable segments of `incarnation`, and the first
/// error of another object. A live incarnation has its latest records only in slots.
pub async fn read_retained_entries(
    store: &Store,
    incarnation: IncarnationId,
    shard: ShardId,
    sequences: RangeInclusive<Sequence>,
) -> (BTreeMap<Sequence, LogEntry>, Option<ObjectError>) {
    let mut reader =
        RangeReader { store, incarnation, shard, sequences, entries: BTreeMap::new(), error: None };
    let result = reader.read_all_segments().await;
    (reader.entries, reader.error.or(result.err()))
}

/// Returns the segments of `incarnation` that retired after the Unix time `start_time_ms`, each with that time, and the
/// errors of the lists that cannot be read.
pub async fn list_retired_segments(
    store: &Store,
    incarnation: IncarnationId,
    start_time_ms: u64,
) -> Result<Vec<(u64, Result<SegmentRef, ObjectError>)>, ObjectError> {
    let history = read_log_history(store, incarnation).await?;
    let index = history.map(|history| history.value.0).unwrap_or_default();
    let (search, mut results, mut number) = (create_list_search(store, incarnation), Vec::new(), 0);
    while let Some((reference, list)) = search.read_next(&index, &mut number, start_time_ms).await {
        let time_ms = reference.end_time_ms;
        match list {
            Ok(list) => results.extend(list.segments.iter().map(|segment| (time_ms, Ok(*segment)))),
            Err(error) => results.push((time_ms, Err(error))),
        }
    }
    Ok(results)
}

impl RangeReader<'_> {
    fn is_complete(&self) -> bool {
        self.entries.len() as u64
            >= self.sequences.end().saturating_add(1).0.saturating_sub(self.sequences.start().0)
    }

    fn has_reached(&self, list: &SegmentList, sequence: Sequence) -> bool {
        list.last_sequences.get(&self.shard).is_some_and(|last| *last >= sequence)
    }

    async fn read_all_segments(&mut self) -> Result<(), ObjectError> {
        // In this order, since a segment enters the history before it leaves the record.
        let record =
            self.store.read_value::<NodeRecord>(&format_node_key(self.incarnation)).await?;
        let history = read_log_history(self.store, self.incarnation).await?;
        let index = history.map(|history| history.value.0).unwrap_or_default();
        let search = create_list_search(self.store, self.incarnation);
        let mut segments = Vec::new();
        let first_number = self.find_first_list(&search, &index).await;
        // Segments retire out of order, so a list after the one with the last record may have others.
        for number in first_number.into_iter().flat_map(|number| number..) {
            let Some((_, list)) = search.find_first(&index, |list| list.number >= number).await?
            else {
                break;
            };
            segments.extend(&list.segments);
            if self.has_reached(&list, *self.sequences.end()) {
                self.read_segments(std::mem::take(&mut segments)).await;
                if self.is_complete() {
                    return Ok(());
                }
            }
        }
        segments.extend(record.value.segments);
        self.read_segments(segments).await;
        Ok(())
    }

    /// Returns the number of the first list that can have a record of the range. A reference does not show that, so
    /// it reads each level of the skip list at once.
    async fn find_first_list(
        &self,
        search: &HistorySearch<SegmentList>,
        index: &HistoryIndex<u64>,
    ) -> Option<u64> {
        let (mut candidates, mut found, mut excluded_number) =
            (index.get_references().to_vec(), None, 0);
        loop {
            let lists =
                join_all(candidates.iter().map(|reference| search.read_object(*reference))).await;
            // A list that is missing has expired.
            let position = lists.iter().position(|list| {
                list.as_ref().is_ok_and(|list| self.has_reached(list, *self.sequences.start()))
            });
            let Some((position, Ok(list))) = position.map(|position| (position, &lists[position]))
            else {
                return found;
            };
            found = Some(candidates[position].number);
            excluded_number =
                candidates[..position].last().map_or(excluded_number, |last| last.number);
            let is_candidate = |reference: &HistoryRef<u64>| reference.number > excluded_number;
            candidates =
                list.previous.get_references().iter().copied().filter(is_candidate).collect();
        }
    }

    async fn read_segments(&mut self, segments: Vec<SegmentRef>) {
        let (store, incarnation) = (self.store, self.incarnation);
        let reader = LogReaders::new(store.clone()).open_reader(incarnation);
        let mut sections = BTreeMap::new();
        for index in join_all(segments.into_iter().map(|segment| reader.read_index(segment))).await
        {
            match index {
                Ok(index) => sections.extend(
                    index.get(&self.shard).map(|section| (section.last_sequence, *section)),
                ),
                Err(error) => drop(self.error.get_or_insert(error)),
            }
        }
        let mut sections = sections.split_off(self.sequences.start());
        let later_sections = sections.split_off(self.sequences.end());
        let sections: Vec<_> =
            sections.into_values().chain(later_sections.into_values().take(1)).collect();
        let reads = stream::iter(sections).map(|section| async move {
            let key = format_segment_key(incarnation, section.segment_id);
            decode_object::<Section>(&key, &store.read_range(&key, section.get_range()).await?)
        });
        let mut reads = reads.buffered(MAX_CONCURRENT_SECTIONS);
        while let Some(section) = reads.next().await {
            match section {
                Ok(Section(mut entries)) => {
                    entries.retain(|entry| {
                        entry.shard == self.shard && self.sequences.contains(&entry.sequence)
                    });
                    self.entries.extend(entries.into_iter().map(|entry| (entry.sequence, entry)));
                }
                Err(error) => drop(self.error.get_or_insert(error)),
            }
        }
    }
}
