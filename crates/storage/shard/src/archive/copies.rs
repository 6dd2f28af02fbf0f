//! Ends the source of a fork where a recovery may lack that fork, so that rows which have moved to the fork are in one of
//! the two. `journal/archive-completeness.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::archive::BaseKey;
use flotilla_format::{Change, CopyMark, DatabaseId, DatabaseName, Sequence, ShardId};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use futures::StreamExt;
use tokio::sync::OnceCell;

use super::replay::read_chunks;
use super::source::ShardSource;
use super::{Recovery, list_bases, list_chunks};
use crate::{Shard, ShardError};

/// A `Change::Copied` after the complete time.
#[derive(Clone)]
pub(super) struct LateCopy {
    pub sequence: Sequence,
    pub source_id: DatabaseId,
    pub mark: CopyMark,
}

/// Those of one shard by their sources, in order.
type LateCopies = BTreeMap<DatabaseName, Vec<LateCopy>>;
/// Those of each shard that has been a target.
pub(super) type LateCopyCache = Vec<OnceCell<LateCopies>>;

impl Shard {
    /// Logs that the shard of `target` has a copy of the database from its durable record `target_sequence` on. The
    /// mark is durable after `wait_until_durable`.
    pub fn record_copy(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        target: DatabaseName,
        target_sequence: Sequence,
    ) -> Result<(), ShardError> {
        if self.context.get_backup_policy().archive_url.is_some() {
            let mut state = self.lock_if_serving()?;
            let transaction_id = state.get_database(name, id)?.get_logged_version().transaction_id;
            let change = Change::Copied(CopyMark { target, target_sequence, transaction_id });
            self.log_record(&mut state, self.create_record(name, id, change));
        }
        Ok(())
    }
}

impl Recovery {
    async fn read_late_copies(&self, shard: ShardId, bases: &[BaseKey]) -> LateCopies {
        let mut copies = LateCopies::new();
        let Some(time_ms) = self.complete_time_ms else { return copies };
        let base = bases.iter().take_while(|base| base.time_ms <= time_ms).last();
        let checkpoint = base.map(|base| base.checkpoint).unwrap_or_default();
        let keys = list_chunks(&self.archive, shard, checkpoint).await;
        let mut chunks = read_chunks(&self.archive, shard, keys);
        while let Some(chunk) = chunks.next().await {
            // A replay reports an unreadable chunk if it needs it.
            for (sequence, record) in chunk.unwrap_or_default().0 {
                if let Change::Copied(mark) = record.change
                    && record.unix_time_ms > time_ms
                    && !is_mutated(Mutation::IgnoreCopyMarks)
                {
                    let copy = LateCopy { sequence, source_id: record.database_id, mark };
                    copies.entry(record.name).or_default().push(copy);
                }
            }
        }
        copies.values_mut().for_each(|copies| copies.sort_by_key(|copy| copy.sequence));
        copies
    }

    /// Returns whether the reports have the copy with its packs, and no earlier copy of its target ends that target.
    async fn has_copy(&self, mark: &CopyMark) -> bool {
        let (mut marks, mut visited) = (vec![mark], BTreeSet::new());
        while let Some(CopyMark { target, target_sequence, .. }) = marks.pop() {
            let shard = target.get_shard(self.shard_count);
            let progress = self.progress.0.get(&shard).copied().unwrap_or_default();
            if progress.complete.sequence < *target_sequence {
                return false;
            }
            let read = async || {
                self.read_late_copies(shard, &list_bases(&self.archive, shard).await).await
            };
            let copies = self.late_copies[shard.0 as usize].get_or_init(read).await.get(target);
            let earlier_copies = copies.into_iter().flatten().filter(|copy| {
                copy.sequence < *target_sequence && visited.insert((shard, copy.sequence))
            });
            marks.extend(earlier_copies.map(|copy| &copy.mark));
        }
        true
    }
}

impl ShardSource<'_> {
    /// Returns the first copy of each database that the recovery may lack. Call it after the replay, so that it reads
    /// at least the same chunks.
    pub async fn list_missing_copies(&self) -> BTreeMap<DatabaseName, LateCopy> {
        let mut missing_copies = BTreeMap::new();
        for (name, copies) in self.recovery.read_late_copies(self.shard, &self.bases).await {
            for copy in copies {
                if !self.recovery.has_copy(&copy.mark).await {
                    missing_copies.insert(name, copy);
                    break;
                }
            }
        }
        missing_copies
    }
}
