//! Receipts make a repeated request return its first result instead of running again.
//!
//! A receipt is logged in its request's record. `journal/receipt-files.md` has the reasons for where it
//! goes from there.

mod file;
mod limits;
mod retention;
mod senders;
mod table;
mod verification;

use std::collections::BTreeSet;
use std::sync::Arc;

use flotilla_budget::{Admission, Demand, Kind};
use flotilla_format::{
    Change, DatabaseId, DatabaseName, Manifest, Payload, Receipt, ReceiptFileRef, ReceiptKey,
    Record,
};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::ObjectError;
use futures::future::try_join_all;

pub(crate) use self::limits::ReceiptLimits;
use self::limits::compute_charged_bytes;
pub(crate) use self::retention::RetentionClock;
pub use self::senders::SenderProgress;
pub use self::table::MAX_KEPT_RESPONSE_BYTES;
pub(crate) use self::table::{ReceiptCut, Receipts};
pub use self::verification::verify_receipt_files;
use crate::shard::ShardState;
use crate::{Shard, ShardError};

#[derive(Debug, thiserror::Error)]
pub enum ReceiptError {
    #[error(transparent)]
    Shard(#[from] ShardError),
    #[error(transparent)]
    File(#[from] ObjectError),
}

impl Shard {
    /// The record that holds the result may not be durable yet. A key without a receipt almost never
    /// needs the store.
    pub async fn find_receipt(
        self: &Arc<Self>,
        key: &ReceiptKey,
    ) -> Result<Option<Receipt>, ReceiptError> {
        let (receipt, files) = {
            let receipts = &self.lock_if_serving()?.contents.receipts;
            let receipt = receipts.find_in_memory(key).cloned();
            let may_be_in_file = match key {
                ReceiptKey::Client { .. } => receipt.is_none(),
                ReceiptKey::Forwarded { .. } => {
                    receipt.as_ref().is_some_and(|receipt| receipt.response.is_empty())
                }
            };
            if !may_be_in_file || is_mutated(Mutation::IgnoreReceipts) {
                return Ok(receipt);
            }
            (receipt, receipts.get_files().clone())
        };
        let fingerprint = key.compute_fingerprint();
        let candidates = files.iter().filter(|file| file.may_contain(key, fingerprint));
        let candidates: Vec<_> = candidates.cloned().collect();
        if candidates.is_empty() {
            return Ok(receipt);
        }
        Ok(Box::pin(self.search_receipt_files(candidates, key)).await?.or(receipt))
    }

    pub(crate) async fn list_databases_with_receipts(
        self: &Arc<Self>,
    ) -> Result<BTreeSet<DatabaseId>, ReceiptError> {
        let (mut ids, files): (BTreeSet<_>, _) = {
            let receipts = &self.lock_if_serving()?.contents.receipts;
            (receipts.iter_databases_in_memory().collect(), receipts.get_files().clone())
        };
        ids.extend(files.iter().filter_map(|file| Some(file.reference.database?.0)));
        let shared_files = files.iter().filter(|file| file.reference.database.is_none());
        for index in try_join_all(shared_files.map(|file| self.load_index(file))).await? {
            ids.extend(&index.database_ids);
        }
        Ok(ids)
    }

    /// Returns whether a database that no longer exists had a request with the client's `key`. A database stays out of
    /// the catalog while it has receipts. An evicted one that has some nevertheless counts as deleted.
    pub async fn has_receipt_of_deleted_database(
        self: &Arc<Self>,
        key: &str,
    ) -> Result<bool, ReceiptError> {
        let mut ids = self.list_databases_with_receipts().await?;
        for database in self.lock_if_serving()?.contents.databases.values() {
            ids.remove(&database.metadata.id);
        }
        for database_id in ids {
            let key = ReceiptKey::Client { database_id, key: key.to_owned() };
            if self.find_receipt(&key).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Call it once the sender of a forwarded request no longer waits for its response.
    pub fn discard_large_response(&self, key: &ReceiptKey) {
        let response = self.state.lock().contents.receipts.take_large_response(key);
        drop(response);
    }

    /// Logs the receipt of a request that has committed nothing. The transaction that its response
    /// shows must be in the log already. It is durable after `wait_until_durable`.
    pub async fn log_receipt(
        self: &Arc<Self>,
        name: DatabaseName,
        database_id: DatabaseId,
        receipt: Receipt,
    ) -> Result<(), ShardError> {
        let shard = self.clone();
        let logging = async move { shard.append_receipt(name, database_id, receipt).await };
        self.context.runtime.run_on(Pool::Background, logging).await
    }

    async fn append_receipt(
        &self,
        name: DatabaseName,
        database_id: DatabaseId,
        receipt: Receipt,
    ) -> Result<(), ShardError> {
        let (log, unix_time_ms) = (&self.context.log, receipt.unix_time_ms);
        // The record holds the response again.
        let commit_bytes = 2 * (size_of::<Receipt>() + receipt.response.len()) as u64;
        let mut reservation =
            match self.request_admission(&name, database_id, Demand::Commit(commit_bytes))? {
                Admission::Granted(charge) => charge,
                Admission::Queued(receiver) => receiver.await.map_err(|_| ShardError::Stopped)?,
            };
        let (change, receipt) = (Change::Unchanged, Some(receipt));
        let record = Record { name, database_id, unix_time_ms, change, receipt };
        let bytes = record.encode();
        let payload = log.create_payload(&bytes);
        if let Payload::Blob(blob) = payload {
            log.upload_blob(database_id, blob, bytes).await;
        }
        let result = self.lock_if_serving().and_then(|mut state| {
            let receipt = record.receipt.expect("the record has the receipt");
            state.get_database(&record.name, database_id)?;
            self.check_receipt_limit(&state, &record.name, &receipt)?;
            self.log_catalog_entry(&mut state, &record.name, unix_time_ms);
            state.contents.receipts.insert(receipt);
            state.contents.sequence += 1;
            let sequence = state.contents.sequence;
            let charge = reservation.split_off(Kind::Records, commit_bytes);
            state.contents.backlog.add_record(sequence, charge.get_bytes(), charge);
            self.append_entry(&mut state.positions, sequence, payload.clone());
            Ok(())
        });
        if let (Err(_), Payload::Blob(blob)) = (result, payload) {
            log.discard_blob(blob);
        }
        result
    }

    /// Call it under the lock that adds `receipt`.
    pub(crate) fn check_receipt_limit(
        &self,
        state: &ShardState,
        name: &DatabaseName,
        receipt: &Receipt,
    ) -> Result<(), ShardError> {
        let Some(id) = receipt.key.get_database_id() else { return Ok(()) };
        let unlogged =
            state.contents.databases.get(name).into_iter().flat_map(|found| &found.unlogged);
        let new_receipts = unlogged.filter_map(|commit| commit.receipt.as_ref()).chain([receipt]);
        let new_bytes: u64 = new_receipts.map(compute_charged_bytes).sum();
        let held_bytes = state.contents.receipts.compute_database_bytes(id);
        self.context.receipt_limits.check_database_bytes(held_bytes.saturating_add(new_bytes))
    }

    /// Writes the new receipts of `cut` to files, and adds those to it.
    pub(crate) async fn write_receipts(&self, cut: &mut ReceiptCut) {
        let recent = cut.generations.iter().flat_map(|generation| generation.receipts.values());
        let files = self.write_receipt_files(recent.chain(&cut.spilled).collect()).await;
        cut.files.extend(files.into_iter().map(Arc::new));
    }

    /// Adds the receipts of `cut`, whose records must be durable, to `manifest`.
    pub(crate) fn describe_receipts(&self, cut: &ReceiptCut, manifest: &mut Manifest) {
        let retention_time = self.context.retention_clock.get_time();
        manifest.receipts.clone_from(&cut.in_manifest);
        for file in &cut.files {
            let age_ms = file.compute_age(retention_time).as_millis() as u64;
            manifest.receipt_files.push(ReceiptFileRef { age_ms, ..file.reference });
            manifest.pack_sizes.extend(file.list_packs());
        }
    }
}
