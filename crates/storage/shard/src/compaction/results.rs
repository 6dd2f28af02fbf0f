//! Puts what a compaction has stored in a manifest, and then in the shard's databases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_format::{DatabaseName, Manifest, Sequence};
use flotilla_pages::{Replacement, Version};

use crate::Shard;
use crate::catalog::{CatalogRewrite, DatabaseLease, LoadedCatalog};
use crate::contents::ShardContents;

#[derive(Default)]
pub(crate) struct CompactionResults {
    pub(super) replacements: BTreeMap<DatabaseName, Vec<Replacement>>,
    pub(super) catalog: Option<CatalogRewrite>,
    /// A replacement in an evicted database would be lost.
    pub(super) _leases: Vec<DatabaseLease>,
}

impl CompactionResults {
    pub fn is_empty(&self) -> bool {
        self.replacements.is_empty() && self.catalog.is_none()
    }

    /// Adds the catalog's entries that get other layers to the databases of `manifest`.
    pub fn supersede_entries(&self, catalog: &LoadedCatalog, manifest: &mut Manifest) {
        let names = self.replacements.keys().filter(|name| !manifest.supersedes_entry(name));
        let entries: Vec<_> = names.filter_map(|name| catalog.get_entry(name)).cloned().collect();
        manifest.databases.extend(entries);
        manifest.databases.sort_by(|left, right| left.name.cmp(&right.name));
    }

    /// See `CatalogRewrite::begin_publication`.
    pub fn begin_publication(
        &self,
        contents: &mut ShardContents,
        checkpoint: Sequence,
    ) -> BTreeSet<DatabaseName> {
        let rewrite = self.catalog.as_ref();
        rewrite.map(|rewrite| rewrite.begin_publication(contents, checkpoint)).unwrap_or_default()
    }

    /// It leaves `Manifest::pack_sizes` to the caller.
    pub fn apply_to_manifest(&self, manifest: &mut Manifest, kept_names: &BTreeSet<DatabaseName>) {
        for entry in &mut manifest.databases {
            for replacement in self.replacements.get(&entry.name).into_iter().flatten() {
                replacement.apply_to_entry(entry);
            }
        }
        if let Some(rewrite) = &self.catalog {
            rewrite.apply_to_manifest(manifest, kept_names);
        }
    }

    /// Call it once `manifest` is stored. Returns what it replaces, so that the caller can drop that elsewhere.
    pub fn apply_to_shard(&self, shard: &Shard, manifest: &Manifest) -> Vec<Arc<Version>> {
        let mut previous_versions = Vec::new();
        for (name, replacements) in &self.replacements {
            let contents = &mut shard.state.lock().contents;
            // It may have been loaded only after `supersede_entries`, and then keeps the layers of its entry.
            if contents.catalog.get_entry(name).is_some() && !manifest.supersedes_entry(name) {
                continue;
            }
            let Some(database) = contents.databases.get_mut(name) else { continue };
            let mut stored = database.stored.clone();
            for replacement in replacements {
                replacement.apply_to_layers(&mut stored.layers);
            }
            database.get_durable_version(shard.context.log.get_durable_lsn());
            previous_versions.push(database.rebase(stored));
        }
        if let Some(rewrite) = &self.catalog {
            rewrite.apply_to_contents(&mut shard.state.lock().contents);
        }
        previous_versions
    }
}
