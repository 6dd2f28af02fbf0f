//! The databases of a shard, and how a manifest and log records produce them.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_budget::{Account, Charge, Kind, WriteBudget};
use flotilla_format::{
    Change, DatabaseMetadata, DatabaseName, DeletionEvent, FormatError, Manifest, Record, Sequence,
    TimeReversals, UsageTotals,
};
use flotilla_pages::{PackSet, Version};

use crate::backlog::Backlog;
use crate::catalog::LoadedCatalog;
use crate::database::Database;
use crate::history::describe_event;
use crate::receipts::Receipts;

pub(crate) struct ShardContents {
    /// The last record applied.
    pub sequence: Sequence,
    /// No later record is a `Change::Replace`.
    pub last_replacement: Sequence,
    /// Those that are loaded.
    pub databases: BTreeMap<DatabaseName, Database>,
    pub catalog: LoadedCatalog,
    /// The totals that the stored entries of their databases may lack, as of the last record.
    pub usage: UsageTotals,
    pub receipts: Receipts,
    /// Those after the checkpoint.
    pub deletions: Vec<DeletionEvent>,
    /// The earliest Unix time of a `Change::is_timed` since the cut of the last snapshot, or `u64::MAX`.
    pub first_change_ms: u64,
    /// Those of the whole history.
    pub time_reversals: TimeReversals,
    /// Includes the records of deleted databases.
    pub backlog: Backlog,
    /// Is charged for replayed records, and for changes of metadata.
    pub account: Arc<Account>,
}

impl ShardContents {
    pub fn load_snapshot(packs: &PackSet, budget: &Arc<WriteBudget>, manifest: &Manifest) -> Self {
        for &(id, size) in &manifest.pack_sizes {
            packs.register_pack(id, size);
        }
        manifest.catalog.live_bytes.keys().for_each(|id| packs.register_pack(*id, 0));
        let databases = (manifest.databases.iter())
            .map(|entry| (entry.name.clone(), Database::from_entry(packs, budget, entry)));
        let receipts = Receipts::load(packs, manifest);
        let databases = databases.collect();
        let mut contents = Self {
            sequence: manifest.checkpoint,
            last_replacement: manifest.last_replacement.unwrap_or(manifest.checkpoint),
            databases,
            catalog: LoadedCatalog::new(packs, &manifest.catalog),
            usage: UsageTotals::default(),
            receipts,
            deletions: Vec::new(),
            first_change_ms: u64::MAX,
            time_reversals: manifest.history.time_reversals.clone(),
            backlog: Backlog::default(),
            account: budget.create_account(),
        };
        contents.inherit_usage(&manifest.usage);
        contents
    }

    /// Returns why `record` cannot be the next one of its database, which is loaded if it exists.
    pub fn find_conflict(&self, record: &Record) -> Option<&'static str> {
        match (&record.change, self.databases.get(&record.name)) {
            (Change::Create { .. } | Change::Undelete { .. }, database) => {
                database.map(|_| "it already exists")
            }
            (Change::Usage { .. }, _) => None,
            (_, None) => Some("it does not exist"),
            (_, Some(database)) if database.metadata.id != record.database_id => {
                Some("it has another id")
            }
            (
                Change::Commit { transaction_id, .. } | Change::Replace { transaction_id, .. },
                Some(database),
            ) if transaction_id.checked_sub(1)
                != Some(database.get_logged_version().transaction_id) =>
            {
                Some("the previous transaction is missing")
            }
            _ => None,
        }
    }

    /// Returns the most by which the replay of `record` raises the charges.
    pub fn compute_replay_bytes(&self, record: &Record) -> u64 {
        let page_bytes = match (&record.change, self.databases.get(&record.name)) {
            (Change::Commit { diffs, .. }, Some(database)) => {
                database.get_logged_version().compute_replay_bytes(diffs)
            }
            _ => 0,
        };
        page_bytes + get_receipt_bytes(record)
    }

    /// Applies the next record. A replayed one takes its charges from `reservation`. The owner's own commits
    /// take the shorter path of `Shard::commit`.
    pub fn apply_record(
        &mut self,
        packs: &PackSet,
        record: Record,
        record_bytes: usize,
        mut reservation: Option<&mut Charge>,
    ) -> Result<(), FormatError> {
        if let Some(cause) = self.find_conflict(&record) {
            let (sequence, name) = (self.sequence + 1, record.name);
            return Err(FormatError::Corrupt(format!(
                "record {sequence} for database {name}: {cause}"
            )));
        }
        let receipt_bytes = get_receipt_bytes(&record);
        let backlog_bytes = record_bytes as u64 + receipt_bytes;
        let Record { name, database_id, unix_time_ms, change, receipt } = record;
        self.sequence += 1;
        let charge = match &mut reservation {
            Some(reservation) => reservation.split_off(Kind::Inherited, receipt_bytes),
            None => self.account.force_charge(Kind::Records, backlog_bytes),
        };
        if let Some(receipt) = receipt {
            self.receipts.insert(receipt);
        }
        let sequence = self.sequence;
        if change.is_timed() {
            self.first_change_ms = self.first_change_ms.min(unix_time_ms);
        }
        if let Change::Commit { .. } | Change::Replace { .. } | Change::Delete = change
            && let Some(Database { metadata, .. }) = self.databases.get(&name)
        {
            self.time_reversals.add_record(sequence, unix_time_ms, metadata.last_commit_at_ms);
        }
        let (first_creation_ms, mut totals) = match change {
            Change::Undelete { created_at_ms, totals, .. } => (Some(created_at_ms), totals),
            _ => Default::default(),
        };
        match (change, self.databases.get_mut(&name)) {
            (
                Change::Create { settings, page_size, page_count, layers }
                | Change::Undelete { settings, page_size, page_count, layers, .. },
                None,
            ) => {
                let opened_layers = layers
                    .iter()
                    .map(|layer| packs.open_layer(*layer, Some(database_id)))
                    .collect();
                packs.retain_until_checkpoint(&layers, sequence);
                totals.usage.raise_to(self.usage.get_totals(database_id).unwrap_or_default());
                let metadata = DatabaseMetadata {
                    id: database_id,
                    settings,
                    created_at_ms: first_creation_ms.unwrap_or(unix_time_ms),
                    last_commit_at_ms: unix_time_ms,
                    written_bytes: totals.written_bytes,
                    usage: totals.usage,
                    sync_generation: 0,
                };
                let version = Version::new(
                    database_id,
                    totals.transaction_id,
                    page_size,
                    page_count,
                    opened_layers,
                );
                let account = self.account.get_budget().create_account();
                self.catalog.deleted.remove(&name);
                let database = Database::new(metadata, version, account);
                if first_creation_ms.is_some() {
                    self.deletions.push(describe_event(
                        &name,
                        &database,
                        sequence,
                        unix_time_ms,
                        true,
                    ));
                }
                self.databases.insert(name, database);
            }
            (Change::Usage { totals }, _) => self.raise_usage(&name, database_id, totals),
            (Change::Create { .. } | Change::Undelete { .. }, Some(_)) | (_, None) => {
                unreachable!("`find_conflict` found none")
            }
            (Change::Configure { settings }, Some(database)) => {
                database.metadata.settings = settings;
            }
            (Change::Unchanged | Change::Copied(_), Some(_)) => {}
            (Change::Sync { generation }, Some(database)) => {
                database.metadata.sync_generation = generation;
                database.record_inherited_state();
            }
            (Change::Delete, Some(database)) => {
                self.deletions.push(describe_event(&name, database, sequence, unix_time_ms, false));
                self.backlog.remove_database(database);
                self.databases.remove(&name);
                self.usage.0.remove(&database_id);
                self.catalog.deleted.insert(name);
            }
            (Change::Commit { page_count, diffs, .. }, Some(database)) => {
                let reservation = reservation.expect("only a replay applies a commit");
                database.get_version_for_replay().apply_diffs(page_count, diffs, reservation)?;
                self.backlog.count_pages(database);
                database.metadata.record_commit(unix_time_ms, record_bytes as u64);
                database.record_inherited_state();
            }
            (
                Change::Replace { transaction_id, page_count, layers, pack_sizes },
                Some(database),
            ) => {
                pack_sizes.into_iter().for_each(|(id, size)| packs.register_pack(id, size));
                let opened_layers = layers
                    .iter()
                    .map(|layer| packs.open_layer(*layer, Some(database_id)))
                    .collect();
                packs.retain_until_checkpoint(&layers, sequence);
                self.last_replacement = sequence;
                let page_size = database.stored.page_size;
                database.stored =
                    Version::new(database_id, transaction_id, page_size, page_count, opened_layers);
                *database.get_version_for_replay() = database.stored.clone();
                self.backlog.count_pages(database);
                database.metadata.record_commit(unix_time_ms, record_bytes as u64);
                database.record_inherited_state();
            }
        }
        self.backlog.add_record(sequence, backlog_bytes, charge);
        Ok(())
    }
}

fn get_receipt_bytes(record: &Record) -> u64 {
    record.receipt.as_ref().map_or(0, |receipt| receipt.response.len() as u64)
}
