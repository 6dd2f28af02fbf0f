//! Stores the step of a snapshot, and advances the history in each manifest.

use std::collections::BTreeSet;

use flotilla_format::{
    Catalog, DeletionEvent, HistoryStep, LayerRef, Manifest, Sequence, ShardHistory, StepLocation,
    StoredFormat,
};
use flotilla_pages::PackWriter;

use crate::Shard;

/// A manifest with this many deletions moves them to its step.
const MAX_MANIFEST_DELETIONS: usize = 128;
/// The start of a history advances by this part of the retention at once, so that one search finds many expired steps.
const EXPIRY_DIVISOR: u32 = 64;

impl Shard {
    /// Returns the step from `base` to this owner's record `last_sequence`, without its packs and deletions.
    pub(super) fn describe_step(&self, base: &Manifest, last_sequence: Sequence) -> HistoryStep {
        let inherited = base.inherited.iter().map(|log| (log.incarnation, log.last_sequence));
        let own_log = (last_sequence > base.get_last_sequence())
            .then_some((self.context.incarnation, last_sequence));
        let Catalog { blocks, deleted, .. } = &base.catalog;
        HistoryStep {
            previous: base.history.steps.clone(),
            checkpoint: base.checkpoint,
            databases: base.databases.clone(),
            catalog: Catalog {
                blocks: blocks.clone(),
                deleted: deleted.clone(),
                ..Catalog::default()
            },
            logs: inherited.chain(own_log).collect(),
            lost: base.lost.clone(),
            packs: Vec::new(),
            deletions: Vec::new(),
            start_time_ms: 0,
        }
    }

    /// Returns the history of the manifest that follows `base` with the checkpoint `last_sequence`. `deletions` are
    /// those between the two, whose changes are from `start_time_ms` to `last_commit_ms`. The step is stored once `writer`
    /// has finished. Call it under the lock of `stored`.
    pub(crate) async fn write_history_step(
        &self,
        writer: &mut PackWriter<'_>,
        base: &Manifest,
        last_sequence: Sequence,
        (start_time_ms, last_commit_ms): (u64, u64),
        deletions: Vec<DeletionEvent>,
    ) -> ShardHistory {
        let (context, mut history) = (&self.context, base.history.clone());
        let now_ms = context.get_unix_time_ms();
        if last_sequence == base.checkpoint {
            return history;
        } else if !context.get_backup_policy().has_history() {
            // No replay may cross the omitted step, even if the policy has a history by the time of the manifest.
            if history != ShardHistory::default() {
                history.start_time_ms = now_ms.max(history.steps.get_end_time_ms());
            }
            return history;
        }
        let mut packs = BTreeSet::from_iter(self.packs.open_all_packs().into_keys());
        for file in &base.receipt_files {
            packs.remove(&file.pack);
            packs.remove(&file.get_index_copy());
        }
        let swept_packs = self.history.lock().swept_packs.take();
        if swept_packs.is_some() || !history.has_unexpired_step() {
            history.sweep_time_ms = now_ms;
        }
        packs.extend(swept_packs.into_iter().flatten());
        let mut step = HistoryStep {
            packs: packs.iter().copied().collect(),
            start_time_ms,
            ..self.describe_step(base, last_sequence)
        };

        let end_time_ms = deletions
            .iter()
            .map(|event| event.unix_time_ms)
            .fold(now_ms.max(last_commit_ms), u64::max);
        history.deletions.extend(deletions);
        if history.deletions.len() >= MAX_MANIFEST_DELETIONS {
            step.deletions = std::mem::take(&mut history.deletions);
        }
        let LayerRef { pack, offset, length, .. } =
            writer.add_extent(&step.encode()).await.reference;
        metrics::counter!("flotilla_history_step_bytes_total").increment(length.into());
        let reference = history
            .steps
            .push_reference(end_time_ms, StepLocation { pack, offset, length, last_sequence });
        history.deletion_steps.extend((!step.deletions.is_empty()).then_some(reference));
        packs.insert(pack);
        self.history.lock().last_step = Some((reference.number, packs.into()));
        history
    }

    /// Moves the start of the `history` of a new manifest past what has expired.
    pub(crate) fn advance_history(&self, history: &mut ShardHistory) {
        if !self.context.get_backup_policy().has_history() && *history == ShardHistory::default() {
            return;
        }
        let start_time_ms = self.compute_next_start_ms(history).max(history.start_time_ms).max(1);
        history.start_time_ms = start_time_ms;
        history.time_reversals.remove_expired(start_time_ms);
        history.deletion_steps.retain(|step| step.end_time_ms > start_time_ms);
        // A later event of the same name decides what an earlier one means, so it stays as long.
        if history.deletion_steps.is_empty() {
            let expired =
                history.deletions.iter().take_while(|event| event.unix_time_ms <= start_time_ms);
            history.deletions.drain(..expired.count());
        }
    }

    pub(super) fn compute_next_start_ms(&self, history: &ShardHistory) -> u64 {
        let policy = self.context.get_backup_policy();
        if !policy.has_history() {
            return history.steps.get_end_time_ms().max(policy.horizon_ms);
        }
        let interval_ms = ((policy.get_retention() / EXPIRY_DIVISOR).as_millis() as u64).max(1);
        // Each shard has its own phase, so that their deletions do not coincide.
        let phase_ms = (u64::from(self.id.0.reverse_bits()) * interval_ms) >> u32::BITS;
        policy.horizon_ms.saturating_sub((policy.horizon_ms + phase_ms) % interval_ms)
    }
}
