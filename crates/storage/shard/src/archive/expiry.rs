//! Deletes what the archive needs only for the states before the cluster's horizon, and tells a recovery that
//! horizon. It reads no other object of the main bucket, so no damage there reaches it.

use std::time::Duration;

use flotilla_format::archive::{ArchiveBase, BaseKey, ChunkKey};
use flotilla_format::keys::format_pack_key;
use flotilla_format::{BackupPolicy, Sequence, ShardId, StoredFormat};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{PutCondition, PutOutcome, Store};

use super::{Archiver, Recovery, RecoveryError, list_bases, list_chunks};

/// An expiry lists all bases and chunks of its shard, so it runs only this often in a retention.
const EXPIRY_DIVISOR: u32 = 8;

/// A missing or damaged copy counts as the default, since it must not stop a recovery.
pub(super) async fn read_backup_policy(archive: &Store) -> BackupPolicy {
    archive.read_value(BackupPolicy::KEY).await.map(|policy| policy.value).unwrap_or_default()
}

impl Recovery {
    /// Fails if nodes may have deleted objects of the selected state. Call it before a problem counts as damage.
    pub(super) async fn check_horizon(&self) -> Result<(), RecoveryError> {
        // The latest state loses an object only to a later base, which was written after the start of the recovery.
        let time_ms =
            self.time_ms.unwrap_or(self.policy.horizon_ms.max(self.complete_time_ms.unwrap_or(0)));
        let horizon_ms = read_backup_policy(&self.archive).await.horizon_ms;
        (horizon_ms <= time_ms).then_some(()).ok_or(RecoveryError::Expired)
    }

    /// Returns whether all objects of `shard` follow the time, as after an expiry by release 0.5.0, which stored no
    /// horizon. A lost base would have left its chunks.
    pub(super) async fn is_before_shard_start(&self, shard: ShardId) -> bool {
        let bases = list_bases(&self.archive, shard).await;
        let chunks = list_chunks(&self.archive, shard, Sequence::ZERO).await;
        bases.first().zip(self.time_ms).is_some_and(|(first, time_ms)| {
            time_ms < first.time_ms && chunks.iter().all(|chunk| chunk.last > first.checkpoint)
        })
    }

    /// Gives the recovered cluster in `target` the retention of the archive. Its first node decides all else.
    pub(super) async fn copy_retention(&self, target: &Store) {
        if self.policy.version > 0 {
            let policy =
                BackupPolicy { retention_ms: self.policy.retention_ms, ..BackupPolicy::default() };
            target.put_if(BackupPolicy::KEY, policy.encode(), PutCondition::None).await;
        }
    }
}

impl Archiver {
    /// Returns once the archive has this node's policy or a later one. Its horizon never decreases.
    pub(super) async fn copy_backup_policy(&self) {
        let policy = self.context.get_backup_policy();
        let mut object = self.store.get(BackupPolicy::KEY, None).await;
        loop {
            let copy = object.as_ref().and_then(|object| BackupPolicy::decode(&object.bytes).ok());
            let copy = copy.unwrap_or_default();
            let horizon_ms = policy.horizon_ms.max(copy.horizon_ms);
            let latest = if policy.version > copy.version { &*policy } else { &copy };
            let next = BackupPolicy { horizon_ms, ..latest.clone() };
            if next == copy {
                return;
            }
            let condition =
                object.map_or(PutCondition::Absent, |object| PutCondition::Matches(object.version));
            match self.store.put_if(BackupPolicy::KEY, next.encode(), condition).await {
                PutOutcome::Stored(_) => return,
                PutOutcome::Superseded(current) => object = current,
            }
        }
    }

    pub(super) async fn delete_expired_objects(&self, shard: ShardId) {
        let (runtime, snapshot_period) =
            (&self.context.runtime, self.context.config.snapshot_period);
        let (mut first_kept, mut last_turn) = (None, None);
        loop {
            // The retention can change at any time.
            let retention = self.context.get_backup_policy().get_retention();
            let period_ms =
                snapshot_period.max(retention / EXPIRY_DIVISOR).as_millis().max(1) as u64;
            // By the wall clock, so that a shard that often moves has its turns too.
            let phase_ms = (u64::from(shard.0.reverse_bits()) * period_ms) >> u32::BITS;
            let time_ms = self.context.get_unix_time_ms() + phase_ms;
            let turn = time_ms / period_ms;
            if last_turn.replace(turn).is_some_and(|last_turn| last_turn != turn) {
                let _permit = self.base_permits.acquire().await;
                first_kept = self.delete_expired_bases(shard, first_kept).await;
            } else {
                let delay = Duration::from_millis(period_ms - time_ms % period_ms);
                runtime.sleep(delay.min(snapshot_period)).await;
            }
        }
    }

    /// Keeps the last base up to the horizon, which it returns, and all that follows it.
    async fn delete_expired_bases(
        &self,
        shard: ShardId,
        previous_kept: Option<BaseKey>,
    ) -> Option<BaseKey> {
        let horizon_ms = self.context.get_backup_policy().horizon_ms;
        let bases = list_bases(&self.store, shard).await;
        let old_count = bases.iter().take_while(|base| base.time_ms <= horizon_ms).count();
        let Some(&first_kept) =
            bases[..old_count].last().filter(|base| Some(**base) != previous_kept)
        else {
            return previous_kept;
        };
        // First, so that a recovery which misses an object finds the cause.
        self.copy_backup_policy().await;
        let count = if is_mutated(Mutation::ExpireArchivedPacks) { bases.len() } else { old_count };
        for (index, base) in bases[..count].iter().enumerate() {
            let key = base.format_key(shard);
            // The next owner finds the packs of an unreadable base in its listing.
            let packs = self
                .store
                .read_value::<ArchiveBase>(&key)
                .await
                .map(|base| base.value.unused_packs);
            let pack_keys =
                packs.unwrap_or_default().into_iter().map(|id| format_pack_key(shard, id));
            self.store.enqueue_deletion(
                pack_keys.chain((index + 1 < old_count).then_some(key)).collect(),
            );
        }
        let chunks = list_chunks(&self.store, shard, Sequence::ZERO).await;
        let is_expired = |chunk: &ChunkKey| chunk.last <= first_kept.checkpoint;
        self.store.enqueue_deletion(
            chunks.into_iter().filter(is_expired).map(|chunk| chunk.format_key(shard)).collect(),
        );
        Some(first_kept)
    }
}
