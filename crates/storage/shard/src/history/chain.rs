//! The steps of a shard's history as of one moment, and the records of each.

use std::ops::ControlFlow;
use std::sync::Arc;

use flotilla_format::{HistoryRef, HistoryStep, Manifest, Record, Sequence, StepLocation};
use flotilla_log::{HistorySearch, read_record_bytes};
use flotilla_pages::PageError;
use flotilla_store::ObjectError;
use futures::{StreamExt, stream};

use super::{HistoryError, create_step_search};
use crate::Shard;

/// A blob shows its database only once all of it has been read.
const MAX_CONCURRENT_BLOBS: usize = 4;

pub(super) struct StepChain<'a> {
    pub shard: &'a Shard,
    pub manifest: Arc<Manifest>,
    /// The records after the checkpoint form a last step, which has no reference.
    pub last_number: u64,
    last_step: Arc<HistoryStep>,
    search: HistorySearch<HistoryStep>,
}

impl<'a> StepChain<'a> {
    /// It ends with the record `last_sequence`, which must be durable before it is read.
    pub fn new(shard: &'a Shard, manifest: Arc<Manifest>, last_sequence: Sequence) -> Self {
        let references = manifest.history.steps.get_references();
        Self {
            shard,
            last_number: references.last().map_or(0, |last| last.number) + 1,
            last_step: Arc::new(shard.describe_step(&manifest, last_sequence)),
            search: create_step_search(&shard.context.store, shard.id),
            manifest,
        }
    }

    /// Returns the first step whose reference `is_match`, or else the last step, with its number.
    pub async fn find_step(
        &self,
        is_match: impl Fn(&HistoryRef<StepLocation>) -> bool,
    ) -> Result<(u64, Arc<HistoryStep>), ObjectError> {
        Ok(match self.search.find_first(&self.manifest.history.steps, is_match).await? {
            Some((reference, step)) => (reference.number, step),
            None => (self.last_number, self.last_step.clone()),
        })
    }

    /// Visits the records of `step` in order, until `visit_record` breaks. The inner error is that of the first
    /// unreadable record.
    pub async fn visit_records<T>(
        &self,
        step: &HistoryStep,
        mut visit_record: impl FnMut(Sequence, Record) -> Result<ControlFlow<T>, PageError>,
    ) -> Result<Result<Option<T>, HistoryError>, PageError> {
        let (store, mut known_sequence) = (&self.shard.context.store, step.checkpoint);
        for &(incarnation, last_sequence) in &step.logs {
            let read =
                self.shard.read_log_prefix(incarnation, known_sequence, last_sequence, &step.lost);
            let (entries, result) = read.await;
            known_sequence = last_sequence;
            let reads = stream::iter(entries.into_values()).map(|entry| async move {
                (entry.sequence, read_record_bytes(store, &entry.payload).await)
            });
            let mut reads = reads.buffered(MAX_CONCURRENT_BLOBS);
            while let Some((sequence, bytes)) = reads.next().await {
                let record = match bytes {
                    Ok(bytes) => Record::decode(&bytes)?,
                    Err(error) => return Ok(Err(error.into())),
                };
                if let ControlFlow::Break(output) = visit_record(sequence, record)? {
                    return Ok(Ok(Some(output)));
                }
                tokio::task::coop::consume_budget().await;
            }
            if let Err(error) = result {
                return Ok(Err(error));
            }
        }
        Ok(Ok(None))
    }
}
