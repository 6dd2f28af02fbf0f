//! The commit path: from changed pages to a log entry, and the wait for its durability.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use flotilla_budget::Kind;
use flotilla_format::{
    BlobRef, Change, DatabaseId, DatabaseMetadata, DatabaseName, Lsn, PageDiff, Payload, Receipt,
    ReceiptKey, Record,
};
use flotilla_pages::{PAGE_OVERHEAD_BYTES, Page, Version};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use tokio::sync::oneshot;

use crate::database::{Database, UnloggedCommit};
use crate::shard::ShardState;
use crate::{Shard, ShardError};

/// The number of pages that take about 100 µs to compare.
const PAGES_PER_YIELD: usize = 64;
/// A trunk page of SQLite's freelist starts with the number of the next one, and that of its leaves.
const TRUNK_HEADER_BYTES: usize = 8;

pub struct Commit {
    pub base_transaction_id: u64,
    pub page_count: u32,
    pub pages: BTreeMap<u32, Page>,
    pub receipt: Option<Receipt>,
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
        let receipt_bytes = receipt.as_ref().map_or(0, |receipt| receipt.response.len() as u64);
        let page_size = pages.values().next().map_or(0, |page| page.len() as u64);
        let max_bytes =
            2 * (pages.len() as u64 * (page_size + PAGE_OVERHEAD_BYTES) + receipt_bytes);
        let mut reservation = self.admit_commit(name, database_id, max_bytes)?;
        let base = self.get_latest_version(name, database_id)?;
        assert_eq!(base.transaction_id, base_transaction_id, "{name} had two writers");
        base.fill_unwritten_pages(page_count, &mut pages);
        let unix_time_ms = self.context.get_unix_time_ms();
        let diffs = self.compute_diffs(&base, &pages);
        let replay_bytes = base.compute_replay_bytes(&diffs) + receipt_bytes;
        let change = Change::Commit { transaction_id: base_transaction_id + 1, page_count, diffs };
        let record = Record { name: name.clone(), database_id, unix_time_ms, change, receipt };
        let bytes = record.encode();
        let mut version = Version::clone(&base);
        version.apply_pages(page_count, pages, &mut reservation);
        let added_bytes = version.get_changed_bytes().saturating_sub(base.get_changed_bytes());
        let overwritten_bytes = replay_bytes.saturating_sub(added_bytes + receipt_bytes);
        let min_bytes = self.context.budget.compute_min_record_bytes(
            replay_bytes,
            overwritten_bytes,
            &reservation,
        );
        let record_charge_bytes = min_bytes.max(bytes.len() as u64);
        let charge = reservation.split_off(Kind::Records, record_charge_bytes + receipt_bytes);
        drop(reservation);

        let mut state = self.lock_if_serving()?;
        if let Some(receipt) = &record.receipt {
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
        let payload = self.context.log.create_payload(&bytes);
        let (lsn_sender, lsn_receiver) = oneshot::channel();
        database.unlogged.push_back(UnloggedCommit {
            version: Arc::new(version),
            is_uploading: matches!(payload, Payload::Blob(_)),
            payload: payload.clone(),
            receipt: record.receipt,
            unix_time_ms,
            record_bytes: bytes.len() as u64,
            charge,
            lsn_sender,
        });
        self.log_ready_commits(&mut state, name);
        drop(state);
        if let Payload::Blob(blob) = payload {
            let upload = self.clone().upload_commit(record.name, database_id, blob, bytes);
            self.context.runtime.spawn(Pool::Background, upload);
        }
        Ok(CommitTicket(lsn_receiver))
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
    fn compute_diffs(&self, base: &Version, pages: &BTreeMap<u32, Page>) -> Vec<PageDiff> {
        let diffs = pages.iter().enumerate().map(|(index, (&page_number, page))| {
            if (index + 1).is_multiple_of(PAGES_PER_YIELD) {
                self.context.runtime.yield_blocking();
            }
            // Such as a new trunk of the freelist, whose diff from its base would have a page of zeros.
            let is_empty = page[TRUNK_HEADER_BYTES..].iter().all(|byte| *byte == 0);
            let base_page = (!is_empty)
                .then(|| self.context.page_store.read_cached_page(base, page_number))
                .flatten();
            PageDiff::compute(page_number, base_page.as_deref().map(Vec::as_slice), page)
        });
        diffs.collect()
    }

    async fn upload_commit(
        self: Arc<Self>,
        name: DatabaseName,
        id: DatabaseId,
        blob: BlobRef,
        record_bytes: Bytes,
    ) {
        self.context.log.upload_blob(id, blob, record_bytes).await;
        let mut state = self.state.lock();
        let Ok(database) = state.get_database(&name, id) else { return };
        for commit in &mut database.unlogged {
            commit.is_uploading &= commit.payload != Payload::Blob(blob);
        }
        self.log_ready_commits(&mut state, &name);
        self.unlogged_signal.notify_waiters();
    }

    /// Appends the database's commits to the log, in order, up to the first that is still uploading.
    pub(crate) fn log_ready_commits(&self, state: &mut ShardState, name: &DatabaseName) {
        let first_commit = state.contents.databases.get(name).and_then(|d| d.unlogged.front());
        let Some(first_commit) = first_commit.filter(|commit| !commit.is_uploading) else { return };
        let unix_time_ms = first_commit.unix_time_ms;
        self.log_catalog_entry(state, name, unix_time_ms);
        let ShardState { contents, positions, .. } = state;
        let Some(database) = contents.databases.get_mut(name) else { return };
        while let Some(commit) = database.unlogged.pop_front_if(|commit| !commit.is_uploading) {
            contents.sequence += 1;
            let lsn = self.append_entry(positions, contents.sequence, commit.payload);
            let receipt_bytes = commit.receipt.as_ref().map_or(0, |receipt| receipt.response.len());
            contents.backlog.add_record(
                contents.sequence,
                commit.record_bytes + receipt_bytes as u64,
                commit.charge,
            );
            self.context.new_record_bytes.fetch_add(commit.record_bytes, Ordering::Relaxed);
            let (time_ms, last_time_ms) =
                (commit.unix_time_ms, database.metadata.last_commit_at_ms);
            if time_ms < last_time_ms && !self.context.is_clock_behind(time_ms, last_time_ms) {
                contents.time_reversals.add_record(contents.sequence, time_ms, last_time_ms);
            }
            database.metadata.record_commit(commit.unix_time_ms, commit.record_bytes);
            contents.first_change_ms = contents.first_change_ms.min(commit.unix_time_ms);
            self.activity.count_record(commit.record_bytes);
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
            if let Payload::Blob(blob) = commit.payload {
                self.context.log.discard_blob(blob);
            }
        }
        self.unlogged_signal.notify_waiters();
    }
}
