//! Gives a shard up without a checkpoint. Its records stay in this incarnation's log, from where the next
//! owners replay them. `journal/hand-over.md` has the reasons.

use std::sync::Arc;

use flotilla_format::keys::format_manifest_key;
use flotilla_format::{
    Epoch, FormatError, IncarnationId, InheritedLog, LateReport, Manifest, ShardId,
};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::ObjectError;
use serde::{Deserialize, Serialize};

use crate::watermark::check_version;
use crate::{Shard, ShardContext};

/// States that an owner has stopped a shard for good, and where its records end. It stays true, so any
/// node may use it at any time to replace that owner's manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    epoch: Epoch,
    pub(crate) log: InheritedLog,
    /// A manifest of `epoch` with a lower version is an outdated copy.
    pub(crate) manifest_version: u64,
    pub(crate) late_report: Option<LateReport>,
}

impl Grant {
    pub(crate) fn is_valid_for(&self, manifest: &Manifest) -> bool {
        manifest.owner == Some(self.log.incarnation)
            && (manifest.epoch == self.epoch || is_mutated(Mutation::IgnoreGrantEpoch))
    }
}

impl ShardContext {
    /// Locates the records of shard `id` that this incarnation has logged in any epoch.
    pub(crate) fn locate_own_records(&self, id: ShardId) -> Option<InheritedLog> {
        let last_sequence = *self.stopped_shards.lock().get(&id)?;
        Some(self.log.locate_records(id, last_sequence))
    }
}

/// Refuses a manifest that an outdated copy has replaced, since it omits the logs of later owners.
pub(crate) fn check_epoch(
    id: ShardId,
    manifest: &Manifest,
    min_epoch: Epoch,
) -> Result<(), ObjectError> {
    if manifest.epoch >= min_epoch {
        return Ok(());
    }
    let cause = format!(
        "it is an outdated copy with epoch {}, expected {min_epoch} or later",
        manifest.epoch
    );
    Err(ObjectError::Unreadable(format_manifest_key(id), FormatError::Corrupt(cause)))
}

impl Shard {
    /// Waits for a running snapshot, and starts no other until the result is dropped. A snapshot would
    /// make the next owner's replica obsolete.
    pub async fn suspend_snapshots(&self) -> impl Send {
        self.stored.lock().await
    }

    /// Ends early if the shard stops. Call it on `Pool::Background`, and do not drop it: a manifest that is stored
    /// but not applied would make the next one subtract the catalog's live bytes again.
    pub async fn write_last_snapshot(self: &Arc<Self>) {
        let snapshot = async {
            let mut stored = self.stored.lock().await;
            // If the manifest of an idle shard is damaged, only this owner still has its contents.
            let is_forced = self.detect_manifest_damage(&mut stored).await;
            self.log_usage(..);
            self.write_snapshot(&mut stored, is_forced).await;
        };
        self.stopped.run_until_cancelled(snapshot).await;
    }

    /// Locates all records that are durable now, since a snapshot can make the next owner replay anew.
    pub fn locate_records(&self) -> InheritedLog {
        let appended_sequence = self.state.lock().contents.sequence;
        self.context.log.locate_records(self.id, appended_sequence)
    }

    /// Stops the shard for good in this epoch if `may_stop`. No response passes the output gate between
    /// the two, since it needs the shard's lock.
    pub fn stop_if(&self, may_stop: impl FnOnce() -> bool) -> bool {
        let mut state = self.state.lock();
        if !may_stop() {
            return false;
        }
        self.log_remaining_usage(&mut state);
        state.is_serving = is_mutated(Mutation::ServeDuringRelease);
        state
            .contents
            .databases
            .values_mut()
            .for_each(|database| self.drop_unlogged_commits(database));
        drop(state);
        self.stopped.cancel();
        self.withdraw_debt();
        true
    }

    /// Waits until the last record of the stopped shard is durable.
    pub async fn create_grant(&self) -> Grant {
        if !is_mutated(Mutation::GrantBeforeDurable) {
            self.wait_until_durable().await;
        }
        let log = self.locate_records();
        self.context.stopped_shards.lock().insert(self.id, log.last_sequence);
        let manifest_version = self.get_manifest().version;
        let late_report = self.state.lock().unlogged_usage.late_report.clone();
        Grant { epoch: self.epoch, log, manifest_version, late_report }
    }

    /// Returns the stopped shard's charges to the write budget. A request that still refers to the shard may be
    /// waiting for exactly those bytes.
    pub fn free_contents(&self) {
        let mut state = self.state.lock();
        let contents = (
            std::mem::take(&mut state.contents.databases),
            std::mem::take(&mut state.contents.backlog),
        );
        drop(state);
        drop(contents);
    }

    /// Stores the manifest without an owner, unless a node has used `grant` to claim the shard. Returns
    /// the stored epoch and owner.
    pub async fn release(
        &self,
        grant: &Grant,
    ) -> Result<(Epoch, Option<IncarnationId>), ObjectError> {
        let (store, key) = (self.context.get_claim_store(), format_manifest_key(self.id));
        let mut current = store.read_value::<Manifest>(&key).await?;
        while grant.is_valid_for(&current.value) {
            check_version(self.id, &current.value, grant.manifest_version)?;
            let (version, writer) = (current.value.version + 1, Some(self.context.incarnation));
            let mut manifest = Manifest { version, writer, owner: None, ..current.value };
            manifest.inherit_log(grant.log.clone());
            manifest.late_report.clone_from(&grant.late_report);
            current =
                store.swap_value(&key, Some(&current.version), manifest).await?.into_current();
        }
        check_epoch(self.id, &current.value, self.epoch)?;
        Ok((current.value.epoch, current.value.owner))
    }

    /// Keeps the segments and blobs with the stopped shard's records until the checkpoint of a later owner
    /// has passed them. Call it before `OwnedShards::remove`. After a seal, `collect_sealed_log` applies
    /// the same rule.
    pub fn retain_records(&self) {
        let state = self.state.lock();
        let (last_lsn, last_sequence) = (state.positions.last_lsn, state.contents.sequence);
        let Some(first_lsn) = state.positions.first_unsnapshotted_lsn else { return };
        drop(state);
        let (context, key) = (self.context.clone(), format_manifest_key(self.id));
        let guard = context.log.retain_entries(first_lsn, last_lsn);
        self.context.runtime.spawn(Pool::Background, async move {
            let is_checkpointed = async || {
                let manifest = context.checkpoint_store.read_value::<Manifest>(&key).await;
                manifest.is_ok_and(|manifest| manifest.value.checkpoint >= last_sequence)
            };
            while !is_mutated(Mutation::DeleteGrantedRecords) {
                context.runtime.sleep_with_jitter(context.config.snapshot_period / 4).await;
                if is_checkpointed().await {
                    break;
                }
            }
            guard.release_entries();
        });
    }
}
