//! Puts what a compaction has stored in a manifest, and then in the shard's databases.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_format::{DatabaseName, Manifest};
use flotilla_pages::{Replacement, Version};

use crate::Shard;

#[derive(Default)]
pub(crate) struct CompactionResults {
    replacements: BTreeMap<DatabaseName, Vec<Replacement>>,
}

impl CompactionResults {
    pub(super) fn is_empty(&self) -> bool {
        self.replacements.is_empty()
    }

    pub(super) fn add_replacement(&mut self, name: DatabaseName, replacement: Replacement) {
        self.replacements.entry(name).or_default().push(replacement);
    }

    /// It leaves `Manifest::pack_sizes` to the caller.
    pub fn apply_to_manifest(&self, manifest: &mut Manifest) {
        for entry in &mut manifest.databases {
            for replacement in self.replacements.get(&entry.name).into_iter().flatten() {
                replacement.apply_to_entry(entry);
            }
        }
    }

    /// Call it once that manifest is stored. Returns what it replaces, so that the caller can drop that elsewhere.
    pub fn apply_to_shard(&self, shard: &Shard) -> Vec<Arc<Version>> {
        let mut previous_versions = Vec::new();
        for (name, replacements) in &self.replacements {
            let mut state = shard.state.lock();
            let Some(database) = state.contents.databases.get_mut(name) else { continue };
            let mut stored = database.stored.clone();
            for replacement in replacements {
                replacement.apply_to_layers(&mut stored.layers);
            }
            database.get_durable_version(shard.context.log.get_durable_lsn());
            previous_versions.push(database.rebase(stored));
        }
        shard.compaction.state.lock().results = None;
        previous_versions
    }
}
