//! Keeps the earlier states of a shard's databases. `journal/history.md` has the reasons.
//!
//! Each snapshot also stores a `HistoryStep`: the manifest that it replaces, and the logs with the records between the
//! two. The packs of a step stay until it has expired, and the logs keep their segments as long.

mod chain;
mod clocks;
mod deletions;
mod expiry;
mod log_ranges;
mod rebuild;
mod restore;
mod steps;

use std::collections::BTreeSet;
use std::sync::Arc;

use flotilla_format::keys::format_pack_key;
use flotilla_format::{BackupPolicy, HistoryStep, Manifest, PackId, ShardId, StepLocation};
use flotilla_log::{HistoryCursor, HistorySearch};
use flotilla_pages::PageError;
use flotilla_store::{ObjectError, Store};

pub use self::deletions::DeletedDatabase;
pub(crate) use self::deletions::describe_event;
pub use self::rebuild::{EarlierVersion, HistoryPoint};
use crate::{Shard, ShardContext, ShardError};

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error(transparent)]
    Shard(#[from] ShardError),
    #[error(transparent)]
    Page(#[from] PageError),
    /// It was deleted then, and has been undeleted since.
    #[error("the database did not exist at that time")]
    Absent,
    /// An open connection cannot change its encoding.
    #[error("the source has another text encoding than the database")]
    OtherEncoding,
    /// The database has a commit at `first_ms`, which is after the requested time, and then one at `next_ms`, which is not.
    #[error("the times of the database's commits run backwards")]
    ReversedTimes { first_ms: u64, next_ms: u64 },
    #[error("{0}")]
    Incomplete(String),
}

impl From<ObjectError> for HistoryError {
    fn from(error: ObjectError) -> Self {
        Self::Page(error.into())
    }
}

/// What an owner keeps in memory for the collection of its shard's history.
#[derive(Default)]
pub(crate) struct HistoryState {
    /// The number of a step, and its packs.
    last_step: Option<(u64, Arc<BTreeSet<PackId>>)>,
    /// The result of a sweep, which the next step takes.
    swept_packs: Option<Vec<PackId>>,
    cursor: HistoryCursor,
    is_collecting: bool,
}

impl ShardContext {
    /// Returns the latest that this node has read or stored.
    pub fn get_backup_policy(&self) -> Arc<BackupPolicy> {
        self.backup_policy.lock().clone()
    }

    pub fn set_backup_policy(&self, policy: BackupPolicy) {
        self.log.set_has_history(policy.has_history());
        *self.backup_policy.lock() = policy.into();
    }

    /// Sets the start time in the `manifest` of a claim if the shard's snapshots have no history, as after an upgrade
    /// or a recovery. A policy with a start time says that for all shards.
    pub(crate) fn start_history(&self, manifest: &mut Manifest) {
        let (Manifest { history, checkpoint, .. }, policy) = (manifest, self.get_backup_policy());
        if policy.has_history()
            && policy.start_time_ms.max(history.start_time_ms) == 0
            && checkpoint.0 > 0
        {
            history.start_time_ms = self.get_unix_time_ms();
        }
    }
}

impl Shard {
    /// Returns the earliest Unix time whose state can be rebuilt, or `None` if the cluster keeps no history.
    pub fn get_history_start_ms(&self) -> Option<u64> {
        let policy = self.context.get_backup_policy();
        let start_time_ms = policy.compute_history_start_ms(self.context.get_unix_time_ms());
        policy.has_history().then(|| start_time_ms.max(self.get_manifest().history.start_time_ms))
    }
}

pub fn create_step_search(store: &Store, shard: ShardId) -> HistorySearch<HistoryStep> {
    HistorySearch::new(store.clone(), move |StepLocation { pack, offset, length, .. }| {
        (format_pack_key(shard, pack), Some(offset.into()..u64::from(offset) + u64::from(length)))
    })
}
