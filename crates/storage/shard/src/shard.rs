//! One owned shard: access to its databases, and changes to their metadata.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{
    Change, DatabaseId, DatabaseMetadata, DatabaseName, DatabaseSettings, Epoch, LayerRef,
    LogEntry, Lsn, Manifest, Payload, Receipt, Record, Restrictions, Sequence, ShardId,
};
use flotilla_pages::{PackSet, PackWriter, Version};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::archive::ClaimedState;
use crate::compaction::Compaction;
use crate::contents::ShardContents;
use crate::database::Database;
use crate::history::HistoryState;
use crate::pins::Pins;
use crate::snapshot::StoredSnapshot;
use crate::usage::UnloggedUsage;
use crate::{Activity, DatabaseView, ShardContext};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShardError {
    /// Nothing was changed. The request can be repeated on the next owner.
    #[error("the shard has moved")]
    Stopped,
    #[error("the database does not exist")]
    NotFound,
    #[error("the database already exists")]
    AlreadyExists,
    #[error("the database has delete protection")]
    Protected,
    #[error("the request's token is revoked")]
    Unauthorized,
    #[error(
        "the responses kept for Idempotency-Key would count as {charged_bytes} bytes, above the present \
         limit of {max_bytes}; each counts as at least 1 KiB, and expires after about 7 minutes"
    )]
    ReceiptLimit { charged_bytes: u64, max_bytes: u64 },
    /// Nothing was changed.
    #[error(
        "the node's write budget has no capacity for a commit of {commit_bytes} bytes; the database \
         holds {account_bytes} bytes in open read transactions and in commits that are in no checkpoint"
    )]
    Overloaded { commit_bytes: u64, account_bytes: u64 },
}

pub struct NewDatabase {
    pub max_size_bytes: u64,
    pub restrictions: Restrictions,
    pub page_size: u32,
    pub page_count: u32,
    /// Sorted by region. The caller keeps their packs alive until the database is created.
    pub layers: Vec<LayerRef>,
}

/// Where the shard's records are in this incarnation's log.
#[derive(Default)]
pub(crate) struct LogPositions {
    pub last_lsn: Lsn,
    /// The first record that is not in a stored snapshot.
    pub first_unsnapshotted_lsn: Option<Lsn>,
    /// The first record after the start of the latest snapshot.
    pub first_lsn_after_cut: Option<Lsn>,
}

pub(crate) struct ShardState {
    pub is_serving: bool,
    pub contents: ShardContents,
    pub positions: LogPositions,
    pub pins: Pins,
    pub unlogged_usage: UnloggedUsage,
}

pub struct Shard {
    pub id: ShardId,
    pub epoch: Epoch,
    /// The monotonic time at which this node loaded the shard.
    pub claim_time: Duration,
    pub(crate) claimed: ClaimedState,
    pub activity: Activity,
    pub(crate) context: Arc<ShardContext>,
    pub(crate) packs: PackSet,
    /// Records enter the log under this lock, so their sequence numbers and LSNs have one order.
    pub(crate) state: Mutex<ShardState>,
    /// Held for the whole of a snapshot or a move.
    pub(crate) stored: tokio::sync::Mutex<StoredSnapshot>,
    /// Lets a scheduled snapshot wait for the manifest of a compaction, although it waits for no move.
    pub(crate) publication_lock: tokio::sync::Mutex<()>,
    /// That of `stored`, for use without its lock.
    manifest: Mutex<Arc<Manifest>>,
    /// Signalled when unlogged commits have entered the log or have been dropped.
    pub(crate) unlogged_signal: Notify,
    /// Starts a round of the archive before its period has passed.
    pub(crate) archive_signal: Notify,
    /// Cancelled when the shard stops serving.
    pub(crate) stopped: CancellationToken,
    pub(crate) compaction: Compaction,
    pub(crate) history: Mutex<HistoryState>,
    pub(crate) snapshot_count: AtomicU64,
}

impl ShardState {
    pub fn get_database(
        &mut self,
        name: &DatabaseName,
        id: DatabaseId,
    ) -> Result<&mut Database, ShardError> {
        if !self.contents.databases.contains_key(name) {
            return Err(self.contents.get_absence_error(name));
        }
        let database = self.contents.databases.get_mut(name);
        database.filter(|database| database.metadata.id == id).ok_or(ShardError::NotFound)
    }
}

impl Shard {
    pub(crate) fn new(
        context: Arc<ShardContext>,
        id: ShardId,
        epoch: Epoch,
        packs: PackSet,
        contents: ShardContents,
        stored: StoredSnapshot,
    ) -> Arc<Self> {
        let state = ShardState {
            is_serving: true,
            contents,
            positions: LogPositions::default(),
            pins: Pins::default(),
            unlogged_usage: UnloggedUsage::default(),
        };
        Arc::new(Self {
            id,
            epoch,
            claim_time: context.runtime.get_monotonic_time(),
            claimed: ClaimedState::new(&stored.manifest),
            activity: Activity::default(),
            context,
            packs,
            state: Mutex::new(state),
            publication_lock: ().into(),
            manifest: stored.manifest.clone().into(),
            stored: stored.into(),
            unlogged_signal: Notify::new(),
            archive_signal: Notify::new(),
            stopped: CancellationToken::new(),
            compaction: Compaction::default(),
            history: Mutex::default(),
            snapshot_count: AtomicU64::new(0),
        })
    }

    pub(crate) fn lock_if_serving(&self) -> Result<MutexGuard<'_, ShardState>, ShardError> {
        Some(self.state.lock()).filter(|state| state.is_serving).ok_or(ShardError::Stopped)
    }

    /// Returns the manifest that this owner loaded or last wrote.
    pub(crate) fn get_manifest(&self) -> Arc<Manifest> {
        self.manifest.lock().clone()
    }

    pub(crate) fn set_manifest(&self, manifest: Arc<Manifest>) {
        let previous = std::mem::replace(&mut *self.manifest.lock(), manifest);
        drop(previous);
    }

    /// Returns the last logged record.
    pub fn get_sequence(&self) -> Sequence {
        self.state.lock().contents.sequence
    }

    pub fn is_serving(&self) -> bool {
        self.state.lock().is_serving
    }

    /// Returns how many snapshots this owner has written.
    pub fn get_snapshot_count(&self) -> u64 {
        self.snapshot_count.load(Ordering::Relaxed)
    }

    /// Returns the bytes that a snapshot would free.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.state.lock().contents.backlog.get_bytes()
    }

    pub fn count_request(&self) {
        self.activity.count_request();
    }

    /// Returns the database, and the LSN of the record that gave it its settings.
    pub fn find_database(&self, name: &DatabaseName) -> Result<(DatabaseView, Lsn), ShardError> {
        let state = self.lock_if_serving()?;
        let database = state.contents.databases.get(name);
        let database = database.ok_or_else(|| state.contents.get_absence_error(name))?;
        Ok((database.get_view(), database.metadata_lsn))
    }

    /// Like `find_database`, without the cost of the version's summary.
    pub fn find_metadata(&self, name: &DatabaseName) -> Option<DatabaseMetadata> {
        Some(self.lock_if_serving().ok()?.contents.databases.get(name)?.metadata)
    }

    /// Returns the loaded databases as of the last logged record.
    pub fn list_databases(&self) -> Vec<(DatabaseName, DatabaseView)> {
        let state = self.state.lock();
        let databases = state.contents.databases.iter();
        databases.map(|(name, database)| (name.clone(), database.get_view())).collect()
    }

    pub fn get_latest_version(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
    ) -> Result<Arc<Version>, ShardError> {
        Ok(self.lock_if_serving()?.get_database(name, id)?.get_latest_version().clone())
    }

    pub fn get_durable_version(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
    ) -> Result<Arc<Version>, ShardError> {
        let mut state = self.lock_if_serving()?;
        let durable_lsn = self.context.log.get_durable_lsn();
        Ok(state.get_database(name, id)?.get_durable_version(durable_lsn).clone())
    }

    /// Frees the versions that a durable one has replaced, which a database that goes idle would keep.
    pub fn free_old_versions(&self, name: &DatabaseName, id: DatabaseId) {
        let Ok(mut state) = self.lock_if_serving() else { return };
        let Ok(database) = state.get_database(name, id) else { return };
        let old_versions = database.take_old_versions(self.context.log.get_durable_lsn());
        // The database's next commit needs the shard's lock.
        drop(state);
        drop(old_versions);
    }

    /// Waits until all records that the shard has logged so far are durable.
    pub async fn wait_until_durable(&self) {
        let last_lsn = self.state.lock().positions.last_lsn;
        self.context.log.wait_until_durable(last_lsn).await;
    }

    /// Returns a writer for the layers of an import.
    pub fn create_pack_writer(&self) -> PackWriter<'_> {
        let fairness_key = self.context.runtime.generate_random_u64();
        PackWriter::new(
            &self.packs,
            self.epoch,
            &self.context.store.with_fairness_key(fairness_key),
        )
    }

    /// Logs the creation of a database. It is durable after `wait_until_durable`.
    pub fn create_database(
        &self,
        name: &DatabaseName,
        NewDatabase { max_size_bytes, restrictions, page_size, page_count, layers }: NewDatabase,
        receipt: Option<Receipt>,
    ) -> Result<DatabaseView, ShardError> {
        let runtime = &self.context.runtime;
        let [high, low] = [(); 2].map(|()| u128::from(runtime.generate_random_u64()));
        let tokens_valid_from_ms = self.context.get_unix_time_ms();
        let settings = DatabaseSettings {
            max_size_bytes,
            token_generation: 0,
            tokens_valid_from_ms,
            restrictions,
        };
        let mut state = self.lock_if_serving()?;
        if state.contents.databases.contains_key(name) {
            return Err(ShardError::AlreadyExists);
        } else if state.contents.get_absence_error(name) == ShardError::Stopped {
            return Err(ShardError::Stopped);
        }
        // A recovery with later changes of a fork's source should have the fork. The round waits for this lock.
        if !layers.is_empty() {
            self.archive_signal.notify_one();
        }
        let change = Change::Create { settings, page_size, page_count, layers };
        let id = DatabaseId(high << 64 | low);
        self.log_change(&mut state, name, id, change, receipt);
        Ok(state.get_database(name, id)?.get_view())
    }

    /// Logs a change of settings. It is durable after `wait_until_durable`.
    pub fn configure_database(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        change_settings: impl FnOnce(&mut DatabaseSettings),
        receipt: Option<Receipt>,
    ) -> Result<DatabaseView, ShardError> {
        let mut state = self.lock_if_serving()?;
        let mut settings = state.get_database(name, id)?.metadata.settings;
        change_settings(&mut settings);
        self.log_change(&mut state, name, id, Change::Configure { settings }, receipt);
        Ok(state.get_database(name, id)?.get_view())
    }

    /// Logs the deletion of a database. It is durable after `wait_until_durable`.
    pub fn delete_database(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        receipt: Option<Receipt>,
    ) -> Result<(), ShardError> {
        let mut state = self.lock_if_serving()?;
        let database = state.get_database(name, id)?;
        if database.metadata.settings.restrictions.delete_protection {
            return Err(ShardError::Protected);
        }
        self.drop_unlogged_commits(database);
        self.log_database_usage(&mut state, id);
        let (unix_time_ms, record) =
            (self.context.get_deletion_time_ms(), self.create_record(name, id, Change::Delete));
        self.log_record(&mut state, Record { unix_time_ms, receipt, ..record });
        let ShardState { contents, unlogged_usage, .. } = &mut *state;
        if let Some(late_report) = &mut unlogged_usage.late_report {
            late_report.record_deletions(&contents.deletions[contents.deletions.len() - 1..]);
        }
        Ok(())
    }

    pub(crate) fn log_change(
        &self,
        state: &mut ShardState,
        name: &DatabaseName,
        database_id: DatabaseId,
        change: Change,
        receipt: Option<Receipt>,
    ) {
        let record = Record { receipt, ..self.create_record(name, database_id, change) };
        let lsn = self.log_record(state, record);
        if let Ok(database) = state.get_database(name, database_id) {
            database.metadata_lsn = lsn;
        }
    }

    pub(crate) fn create_record(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        change: Change,
    ) -> Record {
        let unix_time_ms = self.context.get_unix_time_ms();
        Record { name: name.clone(), database_id: id, unix_time_ms, change, receipt: None }
    }

    /// Unlike after `log_change`, the database's requests do not wait for the record.
    pub(crate) fn log_record(&self, state: &mut ShardState, record: Record) -> Lsn {
        if !matches!(record.change, Change::Usage { .. }) {
            self.log_catalog_entry(state, &record.name, record.unix_time_ms);
        }
        let bytes = record.encode();
        self.append_record(state, record, bytes)
    }

    /// `bytes` are the encoding of `record`.
    pub(crate) fn append_record(
        &self,
        state: &mut ShardState,
        record: Record,
        bytes: Bytes,
    ) -> Lsn {
        (state.contents.apply_record(&self.packs, record, bytes.len(), None))
            .expect("the change was validated under the same lock");
        let sequence = state.contents.sequence;
        self.append_entry(&mut state.positions, sequence, Payload::Inline(bytes))
    }

    pub(crate) fn append_entry(
        &self,
        positions: &mut LogPositions,
        sequence: Sequence,
        payload: Payload,
    ) -> Lsn {
        let lsn = self.context.log.append(LogEntry { shard: self.id, sequence, payload });
        positions.last_lsn = lsn;
        positions.first_unsnapshotted_lsn.get_or_insert(lsn);
        positions.first_lsn_after_cut.get_or_insert(lsn);
        lsn
    }
}
