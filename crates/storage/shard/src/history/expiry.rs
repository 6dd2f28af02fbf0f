//! Decides which packs the history keeps, and deletes them with the last step that has them.
//!
//! A pack that has left the owner's `PackSet` is in no later manifest or record. So the steps that need a pack are
//! consecutive, and only the last step can need one that leaves now.

use std::collections::BTreeSet;
use std::sync::Arc;

use flotilla_format::keys::format_pack_key;
use flotilla_format::{HistoryRef, HistoryStep, Manifest, PackId, StepLocation};
use flotilla_log::HistorySearch;
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};

use super::create_step_search;
use crate::Shard;

impl Shard {
    /// Returns the packs whose deletion is left to the expiry of a step, or `None` until the last step has been read.
    pub(crate) fn get_retained_packs(&self, manifest: &Manifest) -> Option<Arc<BTreeSet<PackId>>> {
        let history = &manifest.history;
        if !history.has_unexpired_step() || is_mutated(Mutation::DeleteRetainedPacks) {
            return Some(Arc::default());
        }
        let (number, packs) = self.history.lock().last_step.clone()?;
        (history.steps.get_references().last()?.number == number).then_some(packs)
    }

    /// A sweep lists the retained packs too. So it runs once in a retention, which costs a constant for each pack.
    pub(crate) fn may_sweep(&self, Manifest { history, .. }: &Manifest) -> bool {
        let retention_ms = self.context.get_backup_policy().get_retention().as_millis() as u64;
        !history.has_unexpired_step()
            || self.context.get_unix_time_ms().abs_diff(history.sweep_time_ms) >= retention_ms
                && self.history.lock().swept_packs.is_none()
    }

    /// Deletes `packs`, which no later step can need, now or with the next step.
    pub(crate) fn delete_after_history(&self, packs: Vec<PackId>) {
        if self.get_manifest().history.has_unexpired_step()
            && !is_mutated(Mutation::SweepRetainedPacks)
        {
            self.history.lock().swept_packs = Some(packs);
        } else {
            self.delete_packs(packs);
        }
    }

    /// Returns whether a new manifest would let a step expire.
    pub(crate) fn has_expiring_step(&self, Manifest { history, .. }: &Manifest) -> bool {
        let cursor = self.history.lock().cursor;
        cursor.may_have_expired(&history.steps, self.compute_next_start_ms(history))
            && !cursor.may_have_expired(&history.steps, history.start_time_ms)
    }

    /// Call it after each snapshot, and as often on an idle shard.
    pub(crate) fn start_history_collection(self: &Arc<Self>, manifest: &Manifest) {
        let (history, lacks_last_step) =
            (&manifest.history, self.get_retained_packs(manifest).is_none());
        let mut state = self.history.lock();
        let has_expired_step = state.cursor.may_have_expired(&history.steps, history.start_time_ms);
        // They include the steps themselves, which name the packs that have become unused since the sweep.
        if let Some(packs) =
            state.swept_packs.take_if(|_| !history.has_unexpired_step() && !has_expired_step)
        {
            self.delete_packs(packs);
        }
        if (lacks_last_step || has_expired_step)
            && !std::mem::replace(&mut state.is_collecting, true)
        {
            let shard = self.clone();
            self.context.runtime.spawn(Pool::Background, async move {
                shard.stopped.run_until_cancelled(shard.collect_history()).await;
                shard.history.lock().is_collecting = false;
            });
        }
    }

    async fn collect_history(&self) {
        let _permit = self.context.sweep_permits.acquire().await;
        let (search, manifest) =
            (create_step_search(&self.context.checkpoint_store, self.id), self.get_manifest());
        let history = &manifest.history;
        if self.get_retained_packs(&manifest).is_none()
            && let Some(last) = history.steps.get_references().last()
            && let Ok(step) = search.read_object(*last).await
        {
            let last_step = &mut self.history.lock().last_step;
            // A snapshot may have stored a later step meanwhile.
            last_step.get_or_insert_with(|| {
                (
                    last.number,
                    Arc::new(step.packs.iter().copied().chain([last.target.pack]).collect()),
                )
            });
        }
        let mut cursor = self.history.lock().cursor;
        while !self.context.store.has_deletion_backlog()
            && let Some((reference, step)) =
                cursor.take_expired(&search, &history.steps, history.start_time_ms).await
        {
            self.delete_step(&search, reference, &step).await;
        }
        self.history.lock().cursor = cursor;
    }

    /// If the next step is unreadable, it leaves the packs to a sweep.
    async fn delete_step(
        &self,
        search: &HistorySearch<HistoryStep>,
        HistoryRef { number, target, .. }: HistoryRef<StepLocation>,
        step: &HistoryStep,
    ) {
        // In this order: a step that the manifest lacks has only packs of `open_packs`, and later ones.
        let open_packs = BTreeSet::from_iter(self.packs.open_all_packs().into_keys());
        let manifest = self.get_manifest();
        let Ok(next) =
            search.find_first(&manifest.history.steps, |next| next.number > number).await
        else {
            return;
        };
        let next = next.filter(|_| !is_mutated(Mutation::ExpireSharedPacks));
        let is_needed = |id: &PackId| {
            open_packs.contains(id)
                || next.as_ref().is_some_and(|(_, next)| next.packs.binary_search(id).is_ok())
        };
        self.delete_packs(
            step.packs.iter().copied().chain([target.pack]).filter(|id| !is_needed(id)).collect(),
        );
    }

    fn delete_packs(&self, packs: Vec<PackId>) {
        self.context
            .store
            .enqueue_deletion(packs.into_iter().map(|id| format_pack_key(self.id, id)).collect());
    }
}
