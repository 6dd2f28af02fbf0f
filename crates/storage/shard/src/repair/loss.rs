//! Determines which records of a shard are lost, and which databases that affects.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::{DatabaseName, LogEntry, LostRecords, Manifest, Sequence, ShardId};
use flotilla_pages::PageError;
use serde::Serialize;

use crate::Replica;

/// What a repair gives up in one shard.
#[derive(Clone, Debug, Serialize)]
pub struct ShardLoss {
    pub shard: ShardId,
    /// The error that keeps the shard from loading.
    pub cause: String,
    /// `None` if the end of the log is unreadable.
    pub lost_record_count: Option<u64>,
    /// The databases that lose changes for certain, since these depend on a lost record.
    pub dropped_changes: BTreeMap<DatabaseName, u64>,
    /// The databases whose last commit may be among the lost records, and the time of the last that remains.
    pub last_commit_times_ms: BTreeMap<DatabaseName, u64>,
    /// Whether all databases of the shard need new tokens, since a revocation may be among the lost records.
    pub revokes_tokens: bool,
}

/// Returns the inherited records of `manifest` that the ascending `sequences` lack.
pub(super) fn find_lost_records(
    manifest: &Manifest,
    sequences: impl Iterator<Item = Sequence>,
) -> LostRecords {
    let (mut previous, last_sequence) = (manifest.checkpoint, manifest.get_last_sequence());
    let find_gap = |sequence| {
        let first = std::mem::replace(&mut previous, sequence) + 1;
        (first < sequence).then(|| (first, sequence - 1))
    };
    let ranges = sequences.chain([last_sequence + 1]).filter_map(find_gap).collect();
    LostRecords { ranges, last_sequence }
}

pub(super) fn count_lost_records(lost: &LostRecords) -> u64 {
    lost.ranges.iter().map(|(first, last)| *last - *first + 1).sum()
}

/// Replays `entries`, which are all records that the manifest of `replica` does not list as lost.
pub(super) async fn describe_loss(
    mut replica: Replica,
    mut entries: BTreeMap<Sequence, LogEntry>,
    cause: String,
    lost_record_count: Option<u64>,
) -> Result<ShardLoss, PageError> {
    // A database whose commits continue after the last lost record has lost none.
    let last_lost_sequence =
        replica.manifest.value.lost.ranges.last().map_or(Sequence::ZERO, |range| range.1);
    let later_entries = entries.split_off(&last_lost_sequence);
    replica.contents.load_databases(&replica.packs, None).await?;
    replica.replay_entries(entries.into_values().collect()).await?;
    let transaction_ids = list_transaction_ids(&replica);
    replica.replay_entries(later_entries.into_values().collect()).await?;
    let get_time =
        |name: &DatabaseName| replica.contents.databases[name].metadata.last_commit_at_ms;
    let last_commit_times_ms = (list_transaction_ids(&replica).intersection(&transaction_ids))
        .map(|(name, _)| (name.clone(), get_time(name)))
        .collect();
    let revokes_tokens = super::get_pending_revocation(&replica.manifest.value).is_some();
    let Replica { id: shard, dropped_changes, .. } = replica;
    Ok(ShardLoss {
        shard,
        cause,
        lost_record_count,
        dropped_changes,
        last_commit_times_ms,
        revokes_tokens,
    })
}

fn list_transaction_ids(replica: &Replica) -> BTreeSet<(DatabaseName, u64)> {
    let databases = replica.contents.databases.iter();
    databases.map(|(name, d)| (name.clone(), d.get_logged_version().transaction_id)).collect()
}
