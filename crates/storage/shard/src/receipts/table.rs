//! The receipts of one shard: in memory until the next snapshot, and then in files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{DatabaseId, IncarnationId, Manifest, Receipt, ReceiptKey};
use flotilla_pages::PackSet;
use flotilla_runtime::mutation::{Mutation, is_mutated};

use super::file::ReceiptFile;
use super::limits::compute_charged_bytes;
use super::retention::MAX_RECEIPT_AGE;
use crate::ShardContext;

/// A forwarded request's receipt stays until all earlier requests of its sender have finished, which
/// one slow query can delay by seconds. A larger response is discarded when its own request finishes.
pub const MAX_KEPT_RESPONSE_BYTES: usize = 4 << 10;
/// The responses of further forwarded requests go to a file, and the manifest has only their keys.
const MAX_MANIFEST_RESPONSE_BYTES: usize = 64 << 10;
/// The age at which a forwarded request's receipt suggests that its sender is gone.
const STALE_RECEIPT_AGE: Duration = Duration::from_secs(10);

/// The receipts for `Idempotency-Key` between the starts of two snapshots.
#[derive(Default)]
pub(super) struct Generation {
    pub receipts: BTreeMap<ReceiptKey, Receipt>,
    charged_bytes: BTreeMap<DatabaseId, u64>,
}

#[derive(Default)]
pub(crate) struct Receipts {
    /// An empty response is discarded, or is in a file.
    forwarded: BTreeMap<ReceiptKey, Receipt>,
    current: Generation,
    /// Those that a snapshot is writing, or has failed to write.
    frozen: Vec<Arc<Generation>>,
    files: Arc<[Arc<ReceiptFile>]>,
    /// For each database, the sum over its own `files`.
    stored_bytes: BTreeMap<DatabaseId, u64>,
    /// The number of receipts in `files`.
    stored_count: u64,
}

/// The receipts of a snapshot.
pub(crate) struct ReceiptCut {
    pub(super) in_manifest: Vec<Receipt>,
    /// The forwarded receipts that `in_manifest` has without their responses.
    pub(super) spilled: Vec<Receipt>,
    pub(super) generations: Vec<Arc<Generation>>,
    /// The files that have not expired.
    pub(super) files: Vec<Arc<ReceiptFile>>,
}

impl Receipts {
    pub fn load(packs: &PackSet, manifest: &Manifest) -> Self {
        let mut receipts = Self::default();
        let files = manifest.receipt_files.iter().map(|file| {
            ReceiptFile::open(packs, *file, None, manifest.has_pack(file.get_index_copy())).into()
        });
        receipts.set_files(files.collect());
        manifest.receipts.iter().for_each(|receipt| receipts.insert(receipt.clone()));
        receipts
    }

    pub fn insert(&mut self, receipt: Receipt) {
        let Some(database_id) = receipt.key.get_database_id() else {
            self.forwarded.insert(receipt.key.clone(), receipt);
            return;
        };
        *self.current.charged_bytes.entry(database_id).or_default() +=
            compute_charged_bytes(&receipt);
        self.current.receipts.insert(receipt.key.clone(), receipt);
    }

    pub(super) fn find_in_memory(&self, key: &ReceiptKey) -> Option<&Receipt> {
        let receipt = match key {
            ReceiptKey::Forwarded { .. } => self.forwarded.get(key),
            ReceiptKey::Client { .. } => {
                self.iter_generations().find_map(|generation| generation.receipts.get(key))
            }
        };
        receipt.filter(|_| !is_mutated(Mutation::IgnoreReceipts))
    }

    pub(super) fn get_files(&self) -> &Arc<[Arc<ReceiptFile>]> {
        &self.files
    }

    pub(super) fn iter_databases_in_memory(&self) -> impl Iterator<Item = DatabaseId> {
        self.iter_generations().flat_map(|generation| generation.charged_bytes.keys().copied())
    }

    /// Returns the memory of those for `Idempotency-Key`. The others end with their requests.
    pub fn compute_resident_bytes(&self) -> u64 {
        self.iter_generations().flat_map(|generation| generation.charged_bytes.values()).sum()
    }

    pub fn get_stored_count(&self) -> u64 {
        self.stored_count
    }

    /// Returns what the receipts of database `id` count towards its limit.
    pub(super) fn compute_database_bytes(&self, id: DatabaseId) -> u64 {
        let totals = self.iter_generations().map(|generation| &generation.charged_bytes);
        let totals = totals.chain([&self.stored_bytes]).filter_map(|totals| totals.get(&id));
        totals.fold(0, |sum, bytes| bytes.saturating_add(sum))
    }

    /// The receipt itself stays, so that a delayed attempt still does not run.
    pub(super) fn take_large_response(&mut self, key: &ReceiptKey) -> Option<Bytes> {
        let response = &mut self.forwarded.get_mut(key)?.response;
        (response.len() > MAX_KEPT_RESPONSE_BYTES).then(|| std::mem::take(response))
    }

    pub fn remove_completed(&mut self, sender: IncarnationId, first_open_id: u64) {
        let create_key = |request_id| ReceiptKey::Forwarded { sender, request_id };
        let keys = create_key(0)..create_key(first_open_id);
        self.forwarded.extract_if(keys, |_, _| true).for_each(drop);
    }

    /// Removes the receipts of finished forwarded requests. Returns the senders of the stale ones left.
    pub fn remove_finished(&mut self, context: &ShardContext) -> BTreeSet<IncarnationId> {
        let (senders, now_ms) = (&context.senders, context.get_unix_time_ms());
        let mut stale_senders = BTreeSet::new();
        self.forwarded.retain(|key, receipt| {
            let ReceiptKey::Forwarded { sender, request_id } = *key else { return false };
            let is_open = request_id >= senders.get_first_open_id(sender);
            let age = Duration::from_millis(now_ms.saturating_sub(receipt.unix_time_ms));
            if is_open && age > STALE_RECEIPT_AGE {
                stale_senders.insert(sender);
            }
            is_open
        });
        stale_senders
    }

    /// Returns whether a snapshot would write or drop a file, even without a new record.
    pub fn needs_snapshot(&self, context: &ShardContext) -> bool {
        // `count` visits each file, which starts its age on this owner.
        self.iter_unexpired_files(context).count() < self.files.len()
            || self.iter_databases_in_memory().next().is_some()
    }

    pub fn take_cut(&mut self, context: &ShardContext) -> ReceiptCut {
        self.remove_finished(context);
        if !self.current.receipts.is_empty() {
            self.frozen.push(Arc::new(std::mem::take(&mut self.current)));
        }
        let mut in_manifest: Vec<_> = self.forwarded.values().cloned().collect();
        let (mut spilled, mut free_bytes) = (Vec::new(), MAX_MANIFEST_RESPONSE_BYTES);
        for receipt in &mut in_manifest {
            match free_bytes.checked_sub(receipt.response.len()) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => {
                    spilled.push(receipt.clone());
                    receipt.response = Bytes::new();
                }
            }
        }
        let files = self.iter_unexpired_files(context).cloned().collect();
        ReceiptCut { in_manifest, spilled, generations: self.frozen.clone(), files }
    }

    /// Call it once the manifest of `cut` is stored. `cut` keeps the memory that this frees, for the
    /// caller to drop without the shard's lock.
    pub fn apply_cut(&mut self, cut: &ReceiptCut) {
        self.frozen.drain(..cut.generations.len());
        self.set_files(cut.files.iter().cloned().collect());
        for spilled in &cut.spilled {
            if let Some(receipt) = self.forwarded.get_mut(&spilled.key) {
                receipt.response = Bytes::new();
            }
        }
    }

    fn set_files(&mut self, files: Arc<[Arc<ReceiptFile>]>) {
        self.stored_bytes.clear();
        for (id, charged_bytes) in files.iter().filter_map(|file| file.reference.database) {
            let total_bytes = self.stored_bytes.entry(id).or_default();
            *total_bytes = total_bytes.saturating_add(charged_bytes);
        }
        self.stored_count = files.iter().map(|file| u64::from(file.reference.receipt_count)).sum();
        self.files = files;
    }

    fn iter_generations(&self) -> impl Iterator<Item = &Generation> {
        self.frozen.iter().map(Arc::as_ref).chain([&self.current])
    }

    fn iter_unexpired_files(
        &self,
        context: &ShardContext,
    ) -> impl Iterator<Item = &Arc<ReceiptFile>> {
        let retention_time = context.retention_clock.get_time();
        self.files.iter().filter(move |file| file.compute_age(retention_time) <= MAX_RECEIPT_AGE)
    }
}
