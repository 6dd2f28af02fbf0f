//! The commit path: from changed pages to a log entry, and the wait for its durability.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use flotilla_budget::{Charge, Kind};
use flotilla_format::{
    BlobRef, Change, DatabaseId, DatabaseMetadata, DatabaseName, Lsn, PageDiff, Payload, Receipt,
    ReceiptKey, Record,
};
use flotilla_pages::{PAGE_OVERHEAD_BYTES, Page, Version};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use parking_lot::MutexGuard;
use tokio::sync::oneshot;

use crate::database::{Database, EncodedRecord, UnloggedCommit, UnloggedRecord};
use crate::shard::ShardState;
use crate::{Shard, ShardError};

/// The number of pages that take about 100 µs to compare.
const PAGES_PER_YIELD: usize = 64;
/// With this many commits in one store round trip, a database's write lock is held for about half of the time. Its
/// small records are then encoded in jobs of their own (`journal/hot-database.md`).
const HOT_DATABASE_COMMIT_COUNT: usize = 48;
/// Such a job costs a tenth more CPU time, so it needs idle cores, which a longer wait for a thread excludes.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(1);

pub struct Commit {
    pub base_transaction_id: u64,
    pub page_count: u32,
    pub pages: BTreeMap<u32, Page>,
    pub receipt: Option<Receipt>,
}

/// What a commit's record is computed from.
struct RecordSource {
    name: DatabaseName,
    base: Arc<Version>,
    commit: Commit,
    unix_time_ms: u64,
    /// The growth of the version's changed pages.
    added_bytes: u64,
    /// What the pages have left of the commit's admission.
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
        let receipt_bytes = receipt.as_ref().map_or(0, |receipt| receipt.response.len() as u64);
        let page_size = pages.values().next().map_or(0, |page| page.len() as u64);
        let max_bytes =
            2 * (pages.len() as u64 * (page_size + PAGE_OVERHEAD_BYTES) + receipt_bytes);
        let mut reservation = self.admit_commit(name, database_id, max_bytes)?;
        let (base, pending_count) = {
            let mut state = self.lock_if_serving()?;
            let database = state.get_database(name, database_id)?;
            (database.get_latest_version().clone(), database.count_pending_commits())
        };
        assert_eq!(base.transaction_id, base_transaction_id, "{name} had two writers");
        base.fill_unwritten_pages(page_count, &mut pages);
        let unix_time_ms = self.context.get_unix_time_ms();
        let mut version = Version::clone(&base);
        version.apply_pages(page_count, pages.clone(), &mut reservation);
        let is_deferred = pending_count >= HOT_DATABASE_COMMIT_COUNT
            && pages.len() < PAGES_PER_YIELD
            && self.context.runtime.get_scheduling_delay() < MAX_SCHEDULING_DELAY;
        let source = RecordSource {
            name: name.clone(),
            base: base.clone(),
            commit: Commit { base_transaction_id, page_count, pages, receipt: receipt.clone() },
            unix_time_ms,
            added_bytes: version.get_changed_bytes().saturating_sub(base.get_changed_bytes()),
            reservation,
        };
        let (encoded, deferred) = match is_deferred {
            false => (Some(self.encode_record(source)), None),
            true => (None, Some(source)),
        };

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
        let (token, (lsn_sender, lsn_receiver)) = (Arc::new(()), oneshot::channel());
        let record = UnloggedRecord::Encoding(token.clone());
        let version = Arc::new(version);
        database.unlogged.push_back(UnloggedCommit {
            version,
            record,
            receipt,
            unix_time_ms,
            lsn_sender,
        });
        if let Some(encoded) = encoded {
            self.submit_record(state, name, database_id, &token, encoded);
        } else if let Some(source) = deferred {
            drop(state);
            let (shard, name) = (self.clone(), name.clone());
            self.context.runtime.spawn_blocking(Box::new(move || {
                let encoded = shard.encode_record(source);
                shard.submit_record(shard.state.lock(), &name, database_id, &token, encoded);
                shard.unlogged_signal.notify_waiters();
            }));
            metrics::counter!("flotilla_deferred_records_total").increment(1);
        }
        Ok(CommitTicket(lsn_receiver))
    }

    /// Returns the record, and the charge for it and its receipt.
    fn encode_record(&self, source: RecordSource) -> (Bytes, Charge) {
        let RecordSource { name, base, commit, unix_time_ms, added_bytes, mut reservation } =
            source;
        let Commit { base_transaction_id, page_count, pages, receipt } = commit;
        let receipt_bytes = receipt.as_ref().map_or(0, |receipt| receipt.response.len() as u64);
        let diffs = self.compute_diffs(&base, &pages);
        let replay_bytes = base.compute_replay_bytes(&diffs) + receipt_bytes;
        let change = Change::Commit { transaction_id: base_transaction_id + 1, page_count, diffs };
        let bytes =
            Record { name, database_id: base.database_id, unix_time_ms, change, receipt }.encode();
        let overwritten_bytes = replay_bytes.saturating_sub(added_bytes + receipt_bytes);
        let min_bytes = self.context.budget.compute_min_record_bytes(
            replay_bytes,
            overwritten_bytes,
            &reservation,
        );
        let charge_bytes = min_bytes.max(bytes.len() as u64) + receipt_bytes;
        (bytes, reservation.split_off(Kind::Records, charge_bytes))
    }

    /// Gives the commit of `token` its record, unless that commit has been withdrawn.
    fn submit_record(
        self: &Arc<Self>,
        mut state: MutexGuard<ShardState>,
        name: &DatabaseName,
        id: DatabaseId,
        token: &Arc<()>,
        (bytes, charge): (Bytes, Charge),
    ) {
        let Ok(database) = state.get_database(name, id) else { return };
        let has_token = |commit: &&mut UnloggedCommit| matches!(&commit.record, UnloggedRecord::Encoding(other) if Arc::ptr_eq(other, token));
        let Some(commit) = database.unlogged.iter_mut().rev().find(has_token) else { return };
        let payload = self.context.log.create_payload(&bytes);
        let blob = if let Payload::Blob(blob) = payload { Some(blob) } else { None };
        let (is_uploading, size_bytes) = (blob.is_some(), bytes.len() as u64);
        commit.record =
            UnloggedRecord::Encoded(EncodedRecord { payload, is_uploading, size_bytes, charge });
        let Some(blob) = blob else { return self.log_ready_commits(&mut state, name) };
        drop(state);
        let upload = self.clone().upload_commit(name.clone(), id, blob, bytes);
        self.context.runtime.spawn(Pool::Background, upload);
    }

    /// Waits until the commit is durable. After an error, the commit has had no effect.
    pub async fn wait_for_commit(&self, ticket: CommitTicket) -> Result<(), ShardError> {
        let lsn = ticket.0.await.map_err(|_| ShardError::Stopped)?;
        let lsn = if is_mutated(Mutation::AcknowledgeBeforeUpload) { Lsn::ZERO } else { lsn };
        self.context.log.wait_until_durable(lsn).await;
        Ok(())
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
            let base_page = self.context.page_store.read_cached_page(base, page_number);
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
            if let UnloggedRecord::Encoded(record) = &mut commit.record {
                record.is_uploading &= record.payload != Payload::Blob(blob);
            }
        }
        self.log_ready_commits(&mut state, &name);
        self.unlogged_signal.notify_waiters();
    }

    /// Appends the database's commits to the log, in order, up to the first whose record is not ready.
    pub(crate) fn log_ready_commits(&self, state: &mut ShardState, name: &DatabaseName) {
        let ShardState { contents, positions, .. } = state;
        let Some(database) = contents.databases.get_mut(name) else { return };
        let is_ready = |commit: &mut UnloggedCommit| matches!(&commit.record, UnloggedRecord::Encoded(record) if !record.is_uploading);
        while let Some(commit) = database.unlogged.pop_front_if(is_ready) {
            let UnloggedRecord::Encoded(record) = commit.record else {
                unreachable!("the record is ready")
            };
            contents.sequence += 1;
            let lsn = self.append_entry(positions, contents.sequence, record.payload);
            let receipt_bytes = commit.receipt.as_ref().map_or(0, |receipt| receipt.response.len());
            contents.backlog.add_record(
                contents.sequence,
                record.size_bytes + receipt_bytes as u64,
                record.charge,
            );
            self.context.new_record_bytes.fetch_add(record.size_bytes, Ordering::Relaxed);
            database.metadata.record_commit(commit.unix_time_ms, record.size_bytes);
            self.activity.count_record(record.size_bytes);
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
            if let UnloggedRecord::Encoded(record) = commit.record
                && let Payload::Blob(blob) = record.payload
            {
                self.context.log.discard_blob(blob);
            }
        }
        self.unlogged_signal.notify_waiters();
    }
}
