//! The state of one database on its owner.

use std::collections::VecDeque;
use std::sync::Arc;

use flotilla_budget::{Account, Charge, WriteBudget};
use flotilla_format::{DatabaseEntry, DatabaseMetadata, Lsn, Payload, Receipt, Sequence};
use flotilla_pages::{PackSet, Version, VersionSummary};
use tokio::sync::oneshot;

use crate::sync::SyncState;

/// A database as of its last logged record, which may not be durable yet.
#[derive(Clone)]
pub struct DatabaseView<V = VersionSummary> {
    pub metadata: DatabaseMetadata,
    pub version: V,
}

/// A commit that has no position in the log yet, because its blob or an earlier one is uploading.
pub(crate) struct UnloggedCommit {
    pub version: Arc<Version>,
    pub payload: Payload,
    pub is_uploading: bool,
    pub receipt: Option<Receipt>,
    pub unix_time_ms: u64,
    pub record_bytes: u64,
    /// For the record and the receipt.
    pub charge: Charge,
    pub lsn_sender: oneshot::Sender<Lsn>,
}

/// The versions of a database are, from oldest to newest: `durable`, `logged`, `unlogged`.
pub(crate) struct Database {
    /// As of the last logged record.
    pub metadata: DatabaseMetadata,
    durable: Arc<Version>,
    logged: VecDeque<(Lsn, Arc<Version>)>,
    pub unlogged: VecDeque<UnloggedCommit>,
    /// The record that created or last configured the database.
    pub metadata_lsn: Lsn,
    /// A snapshot with this record has all that this owner has logged for the database, apart from its creation and
    /// its usage. Inherited records are in the first snapshot, which precedes any compaction.
    pub last_sequence: Sequence,
    /// The state in the stored snapshot, or at its creation or its last `Change::Replace`. It has no changed pages.
    pub stored: Version,
    /// Its part of the shard's `Backlog`.
    pub counted_page_bytes: u64,
    /// Is charged for this owner's commits, but not for replayed ones: a busy database must be able to
    /// commit after a takeover.
    pub account: Arc<Account>,
    /// Set if the database has ever had a replica on a client.
    pub sync: Option<Box<SyncState>>,
}

impl Database {
    pub fn new(metadata: DatabaseMetadata, version: Version, account: Arc<Account>) -> Self {
        let mut database = Self {
            metadata,
            stored: version.clone(),
            counted_page_bytes: 0,
            durable: Arc::new(version),
            logged: VecDeque::new(),
            unlogged: VecDeque::new(),
            metadata_lsn: Lsn::ZERO,
            last_sequence: Sequence::ZERO,
            account,
            sync: None,
        };
        database.record_inherited_state();
        database
    }

    pub fn from_entry(packs: &PackSet, budget: &Arc<WriteBudget>, entry: &DatabaseEntry) -> Self {
        let DatabaseEntry { metadata, transaction_id, page_size, page_count, .. } = *entry;
        let layers =
            entry.layers.iter().map(|layer| packs.open_layer(*layer, Some(metadata.id))).collect();
        let version = Version::new(metadata.id, transaction_id, page_size, page_count, layers);
        Self::new(metadata, version, budget.create_account())
    }

    pub fn get_view(&self) -> DatabaseView {
        DatabaseView { metadata: self.metadata, version: self.get_logged_version().get_summary() }
    }

    pub fn get_latest_version(&self) -> &Arc<Version> {
        self.unlogged.back().map_or(self.get_logged_version(), |commit| &commit.version)
    }

    pub fn get_logged_version(&self) -> &Arc<Version> {
        self.logged.back().map_or(&self.durable, |(_, version)| version)
    }

    /// Also frees the versions before the result.
    pub fn get_durable_version(&mut self, durable_lsn: Lsn) -> &Arc<Version> {
        self.take_old_versions(durable_lsn);
        &self.durable
    }

    /// Returns the versions that a durable one has replaced, so that the caller can drop them without its lock.
    pub fn take_old_versions(&mut self, durable_lsn: Lsn) -> Vec<Arc<Version>> {
        let mut old_versions = Vec::new();
        while let Some((_, version)) = self.logged.pop_front_if(|(lsn, _)| *lsn <= durable_lsn) {
            old_versions.push(std::mem::replace(&mut self.durable, version));
        }
        if self.logged.is_empty() && self.logged.capacity() > 8 {
            self.logged.shrink_to_fit();
        }
        old_versions
    }

    /// For replay, which happens before any commit.
    pub fn get_version_for_replay(&mut self) -> &mut Version {
        Arc::make_mut(&mut self.durable)
    }

    pub fn add_logged_version(&mut self, lsn: Lsn, version: Arc<Version>) {
        self.logged.push_back((lsn, version));
    }

    /// Returns an LSN whose durability implies that of `transaction_id`, or `None` if that
    /// transaction is not in the log yet.
    pub fn find_lsn(&self, transaction_id: u64) -> Option<Lsn> {
        match transaction_id.checked_sub(self.durable.transaction_id + 1) {
            Some(index) => self.logged.get(index as usize).map(|(lsn, _)| *lsn),
            None => Some(Lsn::ZERO),
        }
    }

    /// Moves the latest version onto the layers of `stored` and returns its predecessor. Older versions keep their
    /// layers until they are freed, which happens within a store round trip.
    pub fn rebase(&mut self, stored: Version) -> Arc<Version> {
        self.record_snapshot(stored.transaction_id);
        self.stored = stored;
        let latest = match (self.unlogged.back_mut(), self.logged.back_mut()) {
            (Some(commit), _) => &mut commit.version,
            (None, Some((_, version))) => version,
            (None, None) => &mut self.durable,
        };
        let rebased =
            Arc::new(latest.rebase(self.stored.transaction_id, self.stored.layers.clone()));
        std::mem::replace(latest, rebased)
    }
}
