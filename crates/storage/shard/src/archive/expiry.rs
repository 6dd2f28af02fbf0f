//! Deletes what the archive needs only for the states before its retention. It reads nothing but the archive, so no
//! damage of the main bucket reaches it.

use std::time::Duration;

use flotilla_format::archive::{ArchiveBase, BaseKey, ChunkKey};
use flotilla_format::keys::format_pack_key;
use flotilla_format::{Sequence, ShardId};
use flotilla_runtime::mutation::{Mutation, is_mutated};

use super::{Archiver, list_bases, list_chunks};

/// An expiry lists all bases and chunks of its shard, so it runs only this often in a retention.
const EXPIRY_DIVISOR: u32 = 8;

impl Archiver {
    pub(super) async fn delete_expired_objects(&self, shard: ShardId) {
        let (runtime, config) = (&self.context.runtime, &self.context.config);
        let period_ms = config
            .snapshot_period
            .max(config.history_retention / EXPIRY_DIVISOR)
            .as_millis()
            .max(1) as u64;
        let mut first_kept = None;
        loop {
            // By the wall clock, so that a shard that often moves has its turns too.
            let phase_ms = (u64::from(shard.0.reverse_bits()) * period_ms) >> u32::BITS;
            let delay_ms = period_ms - (self.context.get_unix_time_ms() + phase_ms) % period_ms;
            runtime.sleep(Duration::from_millis(delay_ms)).await;
            let _permit = self.base_permits.acquire().await;
            first_kept = self.delete_expired_bases(shard, first_kept).await;
        }
    }

    /// Keeps the last base from before the retention, which it returns, and all that follows it.
    async fn delete_expired_bases(
        &self,
        shard: ShardId,
        previous_kept: Option<BaseKey>,
    ) -> Option<BaseKey> {
        let expiry_time_ms =
            self.context.config.compute_expiry_time_ms(self.context.get_unix_time_ms());
        let bases = list_bases(&self.store, shard).await;
        let old_count = bases.iter().take_while(|base| base.time_ms <= expiry_time_ms).count();
        let Some(&first_kept) =
            bases[..old_count].last().filter(|base| Some(**base) != previous_kept)
        else {
            return previous_kept;
        };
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
