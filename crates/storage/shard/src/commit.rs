//! The commit path: from changed pages to a log entry, and the wait for its durability.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use flotilla_budget::{Charge, Kind};
use flotilla_format::{
    BlobRef, Change, DatabaseId, DatabaseMetadata, DatabaseName, Lsn, PageDiff, Payload, Receipt,
    ReceiptKey, Record,
};
use flotilla_pages::{PAGE_OVERHEAD_BYTES, Page, Version};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use tokio::sync::oneshot;

use crate::contents::get_receipt_bytes;
use crate::database::{Database, EncodedRecord, UnloggedCommit};
use crate::shard::ShardState;
use crate::{Shard, ShardError};

/// The number of pages that take about 100 µs to compare.
const PAGES_PER_YIELD: usize = 64;
/// A database with this many commits in flight holds its write lock for about half of the time.
const MIN_BUSY_COMMIT_COUNT: usize = 48;

pub struct Commit {
    pub base_transaction_id: u64,
    pub page_count: u32,
    pub pages: BTreeMap<u32, Page>,
    pub receipt: Option<Receipt>,
}

/// What the record of a commit is made from, once its version is the latest.
struct RecordDraft {
    name: DatabaseName,
    base: Arc<Version>,
    page_count: u32,
    pages: Vec<(u32, Page)>,
    receipt: Option<Receipt>,
    unix_time_ms: u64,
    /// By which the commit has raised `Version::get_changed_bytes`.
    added_bytes: u64,
    reservation: Charge,
}

/// Resolves when the commit enters the log, from where it is never withdrawn.
pub struct CommitTicket(pub(crate) oneshot::Receiver<Lsn>);

impl Shard {
    /// Makes `commit` the latest version of the database. Call it from a blocking job that holds the
    /// database's write lock. `is_authorized` is evaluated in one step with the change, so that no
    /// commit follows the revocation of its token. It blocks while the write budget has no capacity.
    pub fn commit(
        self: &Arc<Self>,
        name: &DatabaseName,
        database_id: DatabaseId,
        Commit { base_transaction_id, page_count, mut pages, receipt }: Commit,
        is_authorized: impl FnOnce(&DatabaseMetadata) -> bool,
    ) -> Result<CommitTicket, ShardError> {
        // The record holds at most each page and the response again. The base version is taken after
        // the wait, since it would keep its pages charged.
        let receipt_bytes = get_receipt_bytes(&receipt);
        let page_size = pages.values().next().map_or(0, |page| page.len() as u64);
        let max_bytes =
            2 * (pages.len() as u64 * (page_size + PAGE_OVERHEAD_BYTES) + receipt_bytes);
        let mut reservation = self.admit_commit(name, database_id, max_bytes)?;
        let base = self.get_latest_version(name, database_id)?;
        assert_eq!(base.transaction_id, base_transaction_id, "{name} had two writers");
        base.fill_unwritten_pages(page_count, &mut pages);
        let unix_time_ms = self.context.get_unix_time_ms();
        let (mut version, pages) = (Version::clone(&base), Vec::from_iter(pages));
        version.apply_pages(page_count, &pages, &mut reservation);
        let added_bytes = version.get_changed_bytes().saturating_sub(base.get_changed_bytes());

        let mut state = self.lock_if_serving()?;
        if let Some(receipt) = &receipt {
            self.check_receipt_limit(&state, name, receipt)?;
        }
        let database = state.get_database(name, database_id)?;
        if !is_authorized(&database.metadata) {
            return Err(ShardError::Unauthorized);
        }
        let latest = database.get_latest_version();
        if !Arc::ptr_eq(latest, &base) {
            // A snapshot has finished in the meantime.
            version = version.rebase(database.stored.transaction_id, latest.layers.clone());
        }
        let (lsn_sender, lsn_receiver) = oneshot::channel();
        database.unlogged.push_back(UnloggedCommit {
            version: Arc::new(version),
            record: None,
            receipt: receipt.clone(),
            unix_time_ms,
            lsn_sender,
        });
        let is_busy = database.count_commits_in_flight() >= MIN_BUSY_COMMIT_COUNT;
        drop(state);
        let name = name.clone();
        let draft = RecordDraft {
            name,
            base,
            page_count,
            pages,
            receipt,
            unix_time_ms,
            added_bytes,
            reservation,
        };
        if is_busy && draft.pages.len() < PAGES_PER_YIELD {
            // The next commit need not wait for it.
            let shard = self.clone();
            self.context.runtime.spawn(Pool::Foreground, async move { shard.log_commit(draft) });
        } else {
            self.log_commit(draft);
        }
        Ok(CommitTicket(lsn_receiver))
    }

    /// Encodes the record of an unlogged commit, and logs it in its turn unless the commit has been withdrawn.
    fn log_commit(self: &Arc<Self>, draft: RecordDraft) {
        let RecordDraft {
            name,
            base,
            page_count,
            pages,
            receipt,
            unix_time_ms,
            added_bytes,
            mut reservation,
        } = draft;
        let (database_id, transaction_id) = (base.database_id, base.transaction_id + 1);
        let receipt_bytes = get_receipt_bytes(&receipt);
        let diffs = self.compute_diffs(&base, &pages);
        let replay_bytes = base.compute_replay_bytes(&diffs) + receipt_bytes;
        let change = Change::Commit { transaction_id, page_count, diffs };
        let record = Record { name, database_id, unix_time_ms, change, receipt };
        let bytes = record.encode();
        let overwritten_bytes = replay_bytes.saturating_sub(added_bytes + receipt_bytes);
        let min_bytes = self.context.budget.compute_min_record_bytes(
            replay_bytes,
            overwritten_bytes,
            &reservation,
        );
        let (name, size) = (&record.name, bytes.len() as u64);
        let charge = reservation.split_off(Kind::Records, min_bytes.max(size) + receipt_bytes);
        drop(reservation);

        let mut state = self.state.lock();
        let database = state.get_database(name, database_id).ok();
        let Some(commit) = database.and_then(|found| found.find_unlogged_commit(transaction_id))
        else {
            return;
        };
        let payload = self.context.log.create_payload(&bytes);
        let blob = if let Payload::Blob(blob) = payload { Some(blob) } else { None };
        commit.record = Some(EncodedRecord { payload, is_uploading: blob.is_some(), size, charge });
        self.log_ready_commits(&mut state, name);
        drop(state);
        self.unlogged_signal.notify_waiters();
        if let Some(blob) = blob {
            let upload =
                self.clone().upload_commit(record.name, database_id, transaction_id, blob, bytes);
            self.context.runtime.spawn(Pool::Background, upload);
        }
    }

    /// Waits until the commit is durable. After an error, the commit has had no effect.
    pub async fn wait_for_commit(&self, ticket: CommitTicket) -> Result<Lsn, ShardError> {
        let lsn = ticket.0.await.map_err(|_| ShardError::Stopped)?;
        let lsn = if is_mutated(Mutation::AcknowledgeBeforeUpload) { Lsn::ZERO } else { lsn };
        self.context.log.wait_until_durable(lsn).await;
        Ok(lsn)
    }

    /// Waits until a transaction that a request has read is durable.
    pub async fn wait_for_transaction(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        transaction_id: u64,
    ) -> Result<(), ShardError> {
        loop {
            let signal = self.unlogged_signal.notified();
            let lsn = self.lock_if_serving()?.get_database(name, id)?.find_lsn(transaction_id);
            match lsn {
                Some(lsn) => {
                    self.context.log.wait_until_durable(lsn).await;
                    return Ok(());
                }
                None => signal.await,
            }
        }
    }

    /// A page whose base is not cached is logged whole, since a fetch would cost a round trip.
    fn compute_diffs(&self, base: &Version, pages: &[(u32, Page)]) -> Vec<PageDiff> {
        let diffs = pages.iter().enumerate().map(|(index, &(page_number, ref page))| {
            if (index + 1).is_multiple_of(PAGES_PER_YIELD) {
                self.context.runtime.yield_blocking();
            }
            let base_page = self.context.page_store.read_cached_page(base, page_number);
            PageDiff::compute(page_number, base_page.as_deref().map(Vec::as_slice), page)
        });
        diffs.collect()
    }

    async fn upload_commit(
        self: Arc<Self>,
        name: DatabaseName,
        id: DatabaseId,
        transaction_id: u64,
        blob: BlobRef,
        record_bytes: Bytes,
    ) {
        self.context.log.upload_blob(id, blob, record_bytes).await;
        let mut state = self.state.lock();
        let Ok(database) = state.get_database(&name, id) else { return };
        let commit = database.find_unlogged_commit(transaction_id);
        if let Some(record) = commit.and_then(|commit| commit.record.as_mut()) {
            record.is_uploading = false;
        }
        self.log_ready_commits(&mut state, &name);
        self.unlogged_signal.notify_waiters();
    }

    /// Appends the database's commits to the log, in order, up to the first that is not ready.
    pub(crate) fn log_ready_commits(&self, state: &mut ShardState, name: &DatabaseName) {
        let ShardState { contents, positions, .. } = state;
        let Some(database) = contents.databases.get_mut(name) else { return };
        let is_ready = |commit: &mut UnloggedCommit| {
            commit.record.as_ref().is_some_and(|record| !record.is_uploading)
        };
        while let Some(commit) = database.unlogged.pop_front_if(is_ready) {
            let EncodedRecord { payload, size, charge, .. } = commit.record.expect("it is ready");
            contents.sequence += 1;
            let lsn = self.append_entry(positions, contents.sequence, payload);
            contents.backlog.add_record(
                contents.sequence,
                size + get_receipt_bytes(&commit.receipt),
                charge,
            );
            self.context.new_record_bytes.fetch_add(size, Ordering::Relaxed);
            database.metadata.record_commit(commit.unix_time_ms, size);
            self.activity.count_record(size);
            database.add_logged_version(lsn, commit.version);
            let page_bytes = contents.backlog.count_pages(database);
            self.context.new_page_bytes.fetch_add(page_bytes, Ordering::Relaxed);
            if let Some(receipt) = commit.receipt {
                if let ReceiptKey::Forwarded { sender, .. } = receipt.key {
                    let first_open_id = self.context.senders.get_first_open_id(sender);
                    contents.receipts.remove_completed(sender, first_open_id);
                }
                contents.receipts.insert(receipt);
            }
            commit.lsn_sender.send(lsn).unwrap_or_default();
            metrics::counter!("flotilla_commits_total").increment(1);
        }
    }

    /// Withdraws the commits that are not in the log. Their requests fail with `ShardError::Stopped`.
    pub(crate) fn drop_unlogged_commits(&self, database: &mut Database) {
        database.account.cancel_waiters();
        for commit in database.unlogged.drain(..) {
            if let Some(EncodedRecord { payload: Payload::Blob(blob), .. }) = commit.record {
                self.context.log.discard_blob(blob);
            }
        }
        self.unlogged_signal.notify_waiters();
    }
}
