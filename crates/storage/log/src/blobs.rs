//! Large records, which are uploaded beside the log so that they do not delay its batches.

use bytes::Bytes;
use flotilla_format::keys::format_blob_keys;
use flotilla_format::{BlobPart, BlobRef, DatabaseId, LogEntry, Payload, StoredFormat};
use flotilla_store::{ObjectError, Store, TrafficClass};
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use crate::Log;
use crate::copies::{LogObjectKind, read_log_object};
use crate::majority::MajoritySet;
use crate::quorum::Member;
use crate::salvage::find_restored_payload;

const MAX_INLINE_BYTES: usize = 64 << 10;
const PART_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_PARTS: usize = 6;

impl Log {
    /// Returns the payload for an encoded record. If it is a blob, the caller must upload it before
    /// appending it, and discard it if it is not appended.
    pub fn create_payload(&self, record_bytes: &Bytes) -> Payload {
        if record_bytes.len() <= MAX_INLINE_BYTES {
            return Payload::Inline(record_bytes.clone());
        }
        let id = self.runtime.generate_random_u64();
        self.state.lock().live_blob_ids.insert(id);
        let part_count = record_bytes.len().div_ceil(PART_BYTES) as u32;
        Payload::Blob(BlobRef { incarnation: self.incarnation, id, part_count })
    }

    /// Call it on `Pool::Background`.
    pub async fn upload_blob(&self, database_id: DatabaseId, blob: BlobRef, record_bytes: Bytes) {
        let store = &self
            .log_store
            .with_class(TrafficClass::Awaited)
            .with_fairness_key(database_id.0 as u64);
        let buckets = &MajoritySet::from_current(store).into_blob_buckets();
        if buckets.is_main_bucket() {
            self.buffer_blob(blob, &record_bytes);
        }
        stream::iter(format_blob_keys(blob).enumerate())
            .for_each_concurrent(MAX_CONCURRENT_PARTS, |(index, key)| {
                let end = record_bytes.len().min((index + 1) * PART_BYTES);
                let part = BlobPart(record_bytes.slice(index * PART_BYTES..end));
                async move { buckets.put_object(&key, part.encode()).await }
            })
            .await;
    }

    /// Leaves `blob` to the sweep for orphans, or with a history to the expiry of the next segments.
    pub fn discard_blob(&self, blob: BlobRef) {
        if self.has_history() {
            self.retention.lock().discarded_blobs.push(blob);
        }
        self.state.lock().live_blob_ids.remove(&blob.id);
        self.archive_buffer.lock().remove_blob(blob);
    }
}

/// Returns an upper bound of the size of the record that `entry` holds or refers to.
pub fn get_max_record_bytes(entry: &LogEntry) -> u64 {
    match entry.payload {
        Payload::Blob(blob) => u64::from(blob.part_count) * PART_BYTES as u64,
        _ => entry.get_size() as u64,
    }
}

/// Returns the encoded record that `payload` holds or refers to.
pub async fn read_record_bytes(store: &Store, payload: &Payload) -> Result<Bytes, ObjectError> {
    match payload {
        Payload::Inline(bytes) => Ok(bytes.clone()),
        Payload::Blob(blob) => {
            Ok(try_join_all(read_blob_parts(store, *blob)).await?.concat().into())
        }
        &Payload::Lost { incarnation, slot, lsn } => {
            let payload = Box::pin(find_restored_payload(store, incarnation, slot, lsn)).await?;
            Box::pin(read_record_bytes(store, &payload)).await
        }
    }
}

/// Returns the read of each part of `blob`.
pub fn read_blob_parts(
    store: &Store,
    blob: BlobRef,
) -> impl Iterator<Item = impl Future<Output = Result<Bytes, ObjectError>>> {
    // The size of a single part is unknown.
    let part_size = if blob.part_count > 1 { PART_BYTES } else { PART_BYTES / 4 } as u64;
    format_blob_keys(blob).map(move |key| async move {
        store.pace_download(part_size).await;
        let key = &key;
        let read_copy = |Member { store, .. }| async move {
            store.read_large_value::<BlobPart>(key, part_size).await.map(|part| part.0)
        };
        read_log_object(store, blob.incarnation, key, LogObjectKind::Blob, read_copy).await
    })
}
