//! Folds an archived base and its later records into a manifest that needs no log.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::archive::ShardProblems;
use flotilla_format::{Catalog, DatabaseEntry, Epoch, LayerRef, Manifest, PackId, ShardId};
use flotilla_pages::PackWriter;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::Store;

use super::packs::PackDamage;
use super::replay::Replay;
use super::source::ShardSource;
use super::{Recovery, RecoveryError};

pub struct RecoveredShard {
    pub manifest: Manifest,
    replay: Replay,
}

impl RecoveredShard {
    pub fn get_problems(&self) -> &ShardProblems {
        &self.replay.problems
    }

    pub(super) fn add_causes(&mut self, causes: impl IntoIterator<Item = String>) {
        self.replay.problems.causes.extend(causes);
    }

    /// Returns the packs of `manifest` that are in the archive, with their sizes. The others are in the output.
    pub(super) fn list_archived_packs(&self) -> Vec<(PackId, u64)> {
        let packs =
            self.manifest.pack_sizes.iter().filter(|(id, _)| id.epoch < self.manifest.epoch);
        packs.map(|(id, size)| (*id, u64::from(*size))).collect()
    }

    /// Names the databases that have a damaged layer.
    pub(super) async fn report_damage(&mut self, damage: &BTreeMap<PackId, PackDamage>) {
        if damage.is_empty() {
            return;
        }
        self.replay.load_all_databases().await;
        self.add_causes(damage.values().map(|damage| damage.error.to_string()));
        let is_damaged = |layer: &LayerRef| {
            let (start, length) = (u64::from(layer.offset), u64::from(layer.length));
            let mut ranges = damage.get(&layer.pack).into_iter().flat_map(|damage| &damage.ranges);
            ranges.any(|range| range.start < start + length && start < range.end)
        };
        let Replay { contents, problems, .. } = &mut self.replay;
        for (name, database) in &contents.databases {
            let entries = &self.manifest.databases;
            let has_damage = match entries.binary_search_by(|entry| entry.name.cmp(name)) {
                Ok(index) => entries[index].layers.iter().any(is_damaged),
                Err(_) => database.stored.layers.iter().any(|layer| is_damaged(&layer.reference)),
            };
            problems.incomplete_databases.extend(has_damage.then(|| name.clone()));
        }
    }
}

impl Recovery {
    /// Writes the shard's new packs to `output`, but neither its manifest nor the packs of the archive.
    pub async fn fold_shard(
        &self,
        shard: ShardId,
        output: &Store,
    ) -> Result<RecoveredShard, RecoveryError> {
        let result = self.fold_without_packs(shard, output, &BTreeSet::new()).await;
        if !result.as_ref().is_ok_and(|recovered| recovered.get_problems().causes.is_empty()) {
            self.check_horizon().await?;
        }
        result
    }

    /// Like `fold_shard`, from a base that has none of `damaged_packs`.
    pub(super) async fn fold_without_packs(
        &self,
        shard: ShardId,
        output: &Store,
        damaged_packs: &BTreeSet<PackId>,
    ) -> Result<RecoveredShard, RecoveryError> {
        let source = &ShardSource::list_objects(self, shard, damaged_packs).await;
        let mut replay = source.replay_until(self.time_ms).await?;
        if self.time_ms.is_none() {
            if let Some(time_ms) = self.pack_time_ms {
                let events = replay.read_late_events(source, time_ms).await;
                replay.omit_late_deletions(source, &events).await;
                replay.end_sources_of_missing_copies(source, &events).await;
            }
            if replay.problems.has_gap {
                replay.revoke_all_tokens(source).await;
            }
        } else if !is_mutated(Mutation::RecoverRevokedTokens) {
            let mut latest = source.replay_until(None).await;
            if let (Ok(latest), Some(time_ms)) = (&mut latest, self.time_ms) {
                replay.copy_push_progress(latest, source, time_ms).await;
            }
            match latest {
                Ok(latest) if latest.problems.has_gap => {
                    replay.problems.causes.extend(latest.problems.causes);
                    replay.revoke_all_tokens(source).await;
                }
                Ok(latest) => replay.apply_revocations(latest, source).await,
                Err(error) => {
                    replay.problems.causes.insert(error.to_string());
                    replay.revoke_all_tokens(source).await;
                }
            }
        }
        Ok(RecoveredShard { manifest: replay.write_manifest(output).await, replay })
    }
}

impl Replay {
    async fn write_manifest(&self, output: &Store) -> Manifest {
        let Self { base, packs, contents, last_sequence, .. } = self;
        let last_epoch =
            packs.open_all_packs().last_key_value().map_or(Epoch::ZERO, |(id, _)| id.epoch);
        let epoch = base.epoch.max(last_epoch) + 1;
        let (mut writer, mut databases) = (PackWriter::new(packs, epoch, output), Vec::new());
        for (name, database) in contents
            .databases
            .iter()
            .filter(|(name, database)| !contents.catalog.has_state(name, database))
        {
            let (version, stored) = (database.get_logged_version(), &database.stored);
            let layers = writer.flush_version(version, &stored.layers, stored.transaction_id).await;
            databases.push(DatabaseEntry {
                name: name.clone(),
                metadata: database.metadata,
                transaction_id: version.transaction_id,
                page_size: version.page_size,
                page_count: version.page_count,
                layers: layers.iter().map(|layer| layer.reference).collect(),
            });
        }
        writer.finish().await;
        let deleted = contents.catalog.deleted.iter().cloned().collect();
        let catalog = Catalog { deleted, ..base.catalog.clone() };
        // A checkpoint above 0 tells the first owner that the shard has no history yet.
        let (version, checkpoint) = (base.version + 1, *last_sequence + 1);
        let mut manifest =
            Manifest { version, epoch, checkpoint, databases, catalog, ..Manifest::default() };
        manifest.usage = contents.usage.clone();
        manifest.rollback_time_ms = output.get_runtime().get_unix_time().as_millis() as u64;
        contents.catalog.remove_superseded_bytes(&mut manifest);
        manifest.pack_sizes = crate::snapshot::list_pack_sizes(packs, &manifest);
        manifest
    }
}
