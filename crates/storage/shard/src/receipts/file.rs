//! Receipt files: a snapshot writes each receipt once, and the file is deleted whole when it expires.
//!
//! A second object has a copy of the index, so that a damaged file affects only the keys in it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::format_pack_key;
use flotilla_format::{
    DatabaseId, PackId, Receipt, ReceiptBlock, ReceiptFileBuilder, ReceiptFileRef, ReceiptIndex,
    ReceiptKey,
};
use flotilla_pages::{PackReference, PackSet};
use flotilla_runtime::Pool;
use flotilla_store::ObjectError;
use futures::future::{join, try_join_all};
use tokio::sync::OnceCell;

use super::limits::compute_charged_bytes;
use crate::Shard;

/// A file is uploaded once it has this size.
const FILE_BYTES: usize = 4 << 20;

pub(crate) struct ReceiptFile {
    /// `age_ms` is as of `first_check_time`.
    pub reference: ReceiptFileRef,
    /// The time on the `RetentionClock` at which this owner first computed the file's age.
    first_check_time: OnceLock<Duration>,
    /// After a claim, the first request that needs it reads it.
    index: OnceCell<ReceiptIndex>,
    _pack: PackReference,
    /// `None` for a file of a release that wrote no copy.
    index_copy: Option<PackReference>,
}

impl ReceiptFile {
    pub fn open(
        packs: &PackSet,
        reference: ReceiptFileRef,
        index: Option<ReceiptIndex>,
        has_index_copy: bool,
    ) -> Self {
        let (index, first_check_time) = (OnceCell::new_with(index), OnceLock::new());
        let pack = packs.open_pack(reference.pack, reference.length);
        let index_copy = has_index_copy
            .then(|| packs.open_pack(reference.get_index_copy(), reference.get_index_length()));
        Self { reference, first_check_time, index, _pack: pack, index_copy }
    }

    /// Returns the file's packs and their sizes. Each ends with the index.
    pub fn list_packs(&self) -> Vec<(PackId, u32)> {
        let file = &self.reference;
        let copy =
            self.index_copy.as_ref().map(|_| (file.get_index_copy(), file.get_index_length()));
        [(file.pack, file.length)].into_iter().chain(copy).collect()
    }

    pub fn compute_age(&self, retention_time: Duration) -> Duration {
        let first_check_time = *self.first_check_time.get_or_init(|| retention_time);
        Duration::from_millis(self.reference.age_ms) + (retention_time - first_check_time)
    }

    /// Returns false if the file has no receipt for `key`, as far as is known without the store.
    pub fn may_contain(&self, key: &ReceiptKey, fingerprint: u32) -> bool {
        self.reference.database.is_none_or(|(id, _)| key.get_database_id() == Some(id))
            && self.index.get().is_none_or(|index| index.find_blocks(fingerprint).next().is_some())
    }
}

impl Shard {
    /// Writes `receipts` to new files. A database with many gets files of its own, so that the others
    /// never read its indexes.
    pub(super) async fn write_receipt_files(&self, receipts: Vec<&Receipt>) -> Vec<ReceiptFile> {
        let mut databases: BTreeMap<_, (u64, Vec<_>)> = BTreeMap::new();
        for receipt in receipts {
            let (bytes, group) = databases.entry(receipt.key.get_database_id()).or_default();
            *bytes += compute_charged_bytes(receipt);
            group.push((receipt.key.compute_fingerprint(), receipt));
        }
        let (mut files, mut shared_group) = (Vec::new(), Vec::new());
        for (id, (bytes, group)) in databases {
            match id.filter(|_| self.context.receipt_limits.needs_own_files(bytes)) {
                Some(id) => self.write_group(Some(id), group, &mut files).await,
                None => shared_group.extend(group),
            }
        }
        self.write_group(None, shared_group, &mut files).await;
        files
    }

    async fn write_group(
        &self,
        database_id: Option<DatabaseId>,
        mut group: Vec<(u32, &Receipt)>,
        files: &mut Vec<ReceiptFile>,
    ) {
        group.sort_unstable_by_key(|(fingerprint, _)| *fingerprint);
        let mut receipts = group.into_iter().peekable();
        while receipts.peek().is_some() {
            let (mut builder, mut charged_bytes) = (ReceiptFileBuilder::default(), 0);
            while let Some((fingerprint, receipt)) =
                receipts.next_if(|_| builder.get_size() < FILE_BYTES)
            {
                builder.add_receipt(fingerprint, receipt);
                charged_bytes += compute_charged_bytes(receipt);
                tokio::task::coop::consume_budget().await;
            }
            let pack = PackId { epoch: self.epoch, id: self.context.runtime.generate_random_u64() };
            let (bytes, index, mut reference) = builder.finish(pack);
            reference.database = database_id.map(|id| (id, charged_bytes));
            // Opened first, so that the sweep for orphans knows the packs.
            files.push(ReceiptFile::open(&self.packs, reference, Some(index), true));
            let upload_pack = async |pack, bytes: Bytes| {
                metrics::counter!("flotilla_receipt_file_bytes_total")
                    .increment(bytes.len() as u64);
                self.context.checkpoint_store.put(&format_pack_key(self.id, pack), bytes).await;
            };
            let index_bytes = bytes.slice(reference.index_offset as usize..);
            join(upload_pack(pack, bytes), upload_pack(reference.get_index_copy(), index_bytes))
                .await;
        }
    }

    pub(super) async fn search_receipt_files(
        self: &Arc<Self>,
        files: Vec<Arc<ReceiptFile>>,
        key: &ReceiptKey,
    ) -> Result<Option<Receipt>, ObjectError> {
        let (shard, key) = (self.clone(), key.clone());
        let search = async move {
            let indexes = try_join_all(files.iter().map(|file| shard.load_index(file))).await?;
            for (file, index) in files.iter().zip(indexes) {
                for range in index.find_blocks(key.compute_fingerprint()) {
                    let receipts = shard.read_block(file, range).await?;
                    if let Some(receipt) = receipts.into_iter().find(|receipt| receipt.key == key) {
                        return Ok(Some(receipt));
                    }
                }
            }
            Ok(None)
        };
        self.context.runtime.run_until_dropped(Pool::Background, search).await
    }

    pub(super) async fn load_index<'a>(
        &self,
        file: &'a ReceiptFile,
    ) -> Result<&'a ReceiptIndex, ObjectError> {
        file.index.get_or_try_init(|| self.read_index(file)).await
    }

    /// Returns the first copy that is intact, or else the error of the file itself.
    async fn read_index(&self, file: &ReceiptFile) -> Result<ReceiptIndex, ObjectError> {
        let mut errors = Vec::new();
        for (pack, size) in file.list_packs() {
            let (key, offset) =
                (format_pack_key(self.id, pack), size - file.reference.get_index_length());
            let bytes = self.context.store.read_range(&key, offset.into()..size.into()).await;
            match bytes.map(|bytes| ReceiptIndex::decode_for_file(&bytes, &file.reference)) {
                Ok(Ok(index)) => return Ok(index),
                Ok(Err(error)) => errors.push(ObjectError::Unreadable(key, error)),
                Err(error) => errors.push(error),
            }
        }
        Err(errors.swap_remove(0))
    }

    async fn read_block(
        &self,
        file: &ReceiptFile,
        range: Range<u64>,
    ) -> Result<Vec<Receipt>, ObjectError> {
        let key = format_pack_key(self.id, file.reference.pack);
        let _permit = self.context.receipt_limits.read_permits.acquire().await;
        let bytes = self.context.store.read_range(&key, range).await?;
        metrics::counter!("flotilla_receipt_reads_total").increment(1);
        ReceiptBlock::decode_receipts(&bytes).map_err(|error| ObjectError::Unreadable(key, error))
    }
}
