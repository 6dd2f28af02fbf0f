//! Deletes the packs that a shard no longer needs.

use std::collections::BTreeSet;

use flotilla_format::PackId;
use flotilla_format::keys::{format_pack_prefix, parse_pack_key};
use flotilla_runtime::mutation::{Mutation, is_mutated};

use crate::Shard;
use crate::snapshot::StoredSnapshot;

impl Shard {
    pub(crate) fn delete_unused_packs(&self, StoredSnapshot { manifest, .. }: &StoredSnapshot) {
        // A stop cancels the wait for a later manifest, whose write may succeed nevertheless.
        if self.stopped.is_cancelled() && !is_mutated(Mutation::DeletePacksAfterStop) {
            return;
        }
        let Some(retained_packs) = self.get_retained_packs(manifest) else { return };
        let packs: BTreeSet<_> = manifest.pack_sizes.iter().map(|(id, _)| *id).collect();
        let mut keys =
            self.packs.remove_unused_packs(manifest.checkpoint, |id| packs.contains(&id));
        keys.retain(|key| parse_pack_key(key).is_some_and(|id| !retained_packs.contains(&id)));
        self.context.store.enqueue_deletion(keys);
    }

    /// This owner knows every pack of its own or an earlier epoch that any later owner can need, but for
    /// those of the history.
    pub(crate) async fn delete_orphans(&self) {
        let entries = self.context.checkpoint_store.list(&format_pack_prefix(self.id)).await;
        let is_orphan = |id: &PackId| id.epoch <= self.epoch && !self.packs.contains(*id);
        let packs = entries.iter().filter_map(|entry| parse_pack_key(&entry.key));
        self.delete_after_history(packs.filter(is_orphan).collect());
    }
}
