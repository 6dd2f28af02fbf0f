//! Adds segments to the history of their log.

use std::collections::BTreeMap;

use flotilla_format::keys::{format_log_history_key, format_segment_key};
use flotilla_format::{
    BlobRef, IncarnationId, LogHistory, SegmentList, SegmentRef, Sequence, ShardId, StoredFormat,
};
use flotilla_store::{PutCondition, PutOutcome, Store};

use super::{create_list_search, read_log_history};

/// What a writer knows of the stored history of one log. The default is that of a new log.
#[derive(Default)]
pub(crate) struct HistoryWriter {
    history: LogHistory,
    condition: Option<PutCondition>,
    last_sequences: BTreeMap<ShardId, Sequence>,
}

impl HistoryWriter {
    /// Returns once the stored history has `segments`, whose shards end with `last_sequences`.
    ///
    /// A fenced owner and the collectors of its log may all call it. Each adds only published segments, so a
    /// segment may be in two lists, and the first deletes it in time.
    pub async fn retire_segments(
        &mut self,
        store: &Store,
        incarnation: IncarnationId,
        segments: Vec<SegmentRef>,
        blobs: Vec<BlobRef>,
        last_sequences: impl Iterator<Item = (ShardId, Sequence)>,
    ) {
        let (runtime, key) = (store.get_runtime(), format_log_history_key(incarnation));
        let mut list = SegmentList { segments, blobs, ..SegmentList::default() };
        self.raise_sequences(last_sequences);
        loop {
            (list.previous, list.last_sequences) =
                (self.history.0.clone(), self.last_sequences.clone());
            let id = runtime.generate_random_u64();
            // It is small, so it does not wait for the pace of the segments.
            store
                .put_if(&format_segment_key(incarnation, id), list.encode(), PutCondition::None)
                .await;
            let mut history = self.history.clone();
            // A clock that is behind must not let the list expire before the steps that need it.
            let time = runtime.get_unix_time().max(store.get_server_time().unwrap_or_default());
            history.0.push_reference(time.as_millis() as u64, id);
            let condition = self.condition.clone().unwrap_or(PutCondition::Absent);
            let object = match store.put_if(&key, history.encode(), condition).await {
                PutOutcome::Stored(version) => {
                    (self.history, self.condition) =
                        (history, Some(PutCondition::Matches(version)));
                    return;
                }
                PutOutcome::Superseded(object) => object,
            };
            self.condition =
                object.as_ref().map(|object| PutCondition::Matches(object.version.clone()));
            // A missing or corrupt history is replaced by the last known one.
            if let Some(history) = object.and_then(|object| LogHistory::decode(&object.bytes).ok())
            {
                self.adopt_history(store, incarnation, history).await;
            }
        }
    }

    async fn adopt_history(
        &mut self,
        store: &Store,
        incarnation: IncarnationId,
        history: LogHistory,
    ) {
        // If the last list has expired, then so have all others.
        if let Some(last) = history.0.get_references().last()
            && let Ok(list) = create_list_search(store, incarnation).read_object(*last).await
        {
            self.raise_sequences(list.last_sequences.clone().into_iter());
        }
        self.history = history;
    }

    fn raise_sequences(&mut self, sequences: impl Iterator<Item = (ShardId, Sequence)>) {
        for (shard, sequence) in sequences {
            let last = self.last_sequences.entry(shard).or_default();
            *last = sequence.max(*last);
        }
    }
}

/// Retires the last `segments` of a sealed log. Their blobs are deleted with the whole log.
pub async fn retire_sealed_segments(
    store: &Store,
    incarnation: IncarnationId,
    segments: Vec<SegmentRef>,
    last_sequences: BTreeMap<ShardId, Sequence>,
) {
    let mut writer = HistoryWriter::default();
    if let Ok(Some(history)) = read_log_history(store, incarnation).await {
        writer.condition = Some(PutCondition::Matches(history.version));
        writer.adopt_history(store, incarnation, history.value).await;
    }
    writer
        .retire_segments(store, incarnation, segments, Vec::new(), last_sequences.into_iter())
        .await;
}
