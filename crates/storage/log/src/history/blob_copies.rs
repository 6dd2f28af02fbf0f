//! Copies the blobs of a history to the main bucket once a bucket of their log has been replaced. A blob is in only two
//! of three buckets, so a second replacement could take its last copy.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{format_blob_prefix, format_node_key};
use flotilla_format::{BlobPart, IncarnationId, NodeRecord, NodeStatus, StoredFormat};
use flotilla_store::{LogBucketState, ObjectEntry, ObjectError, Store};
use futures::{StreamExt, stream};

use crate::quorum::BucketSet;

/// An empty object beside the copies, which is deleted with them.
const COMPLETION_NAME: &str = "copied";
const MAX_CONCURRENT_COPIES: usize = 8;
/// A bucket that takes longer is asked again in the next call.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

impl BucketSet {
    /// Returns whether these blob buckets include a log bucket that this process does not use.
    pub(super) fn has_retired_bucket(&self) -> bool {
        let current_ids = Self::from_current(&self.main_store).ids;
        self.ids.iter().any(|id| !current_ids.contains(id))
    }
}

/// Returns whether no blob of `incarnation` depends on a retired log bucket any more. Any node may call it at any time.
pub async fn copy_blobs_to_main_bucket(
    store: &Store,
    incarnation: IncarnationId,
) -> Result<bool, ObjectError> {
    let record = store.read_value::<NodeRecord>(&format_node_key(incarnation)).await?.value;
    let buckets = BucketSet::open(store, &record.log_buckets).await.into_blob_buckets();
    if !buckets.has_retired_bucket() {
        return Ok(true);
    }
    if record.status != NodeStatus::Sealed {
        return Ok(false);
    }
    let (runtime, prefix) = (store.get_runtime(), format_blob_prefix(incarnation));
    let mut copied_keys =
        BTreeSet::from_iter(store.list(&prefix).await.into_iter().map(|entry| entry.key));
    // The retired buckets may be deleted afterwards, so no later call could find that out.
    let completion_key = format!("{prefix}{COMPLETION_NAME}");
    if copied_keys.contains(&completion_key) {
        return Ok(true);
    }
    let (mut listed_keys, mut listing_count) = (BTreeSet::new(), 0);
    // The listings of a quorum have each durable blob.
    let (min_listing_count, mut is_complete) =
        (buckets.quorum_size.min(buckets.list_voters().count()), false);
    // A retired bucket is probably gone, so those are asked last, and only if necessary.
    let (current_ids, mut members) =
        (BucketSet::from_current(store).ids, Vec::from_iter(&buckets.members));
    members.sort_by_key(|member| member.get_id().is_some_and(|id| !current_ids.contains(&id)));
    for member in members {
        if is_complete || !member.is_available(store).await {
            continue;
        }
        let listing = runtime.run_with_timeout(REQUEST_TIMEOUT, member.store.list(&prefix));
        let Some(mut entries) = listing.await else { continue };
        listing_count += 1;
        entries.retain(|entry| !copied_keys.contains(&entry.key));
        listed_keys.extend(entries.iter().map(|entry| entry.key.clone()));
        let copies = stream::iter(entries).map(|entry| copy_part(&member.store, store, entry));
        let mut copies = copies.buffer_unordered(MAX_CONCURRENT_COPIES);
        while let Some(key) = copies.next().await
            && (key.is_some() || member.get_state() == LogBucketState::Up)
        {
            copied_keys.extend(key);
        }
        is_complete = listing_count >= min_listing_count && listed_keys.is_subset(&copied_keys);
    }
    if is_complete {
        store.put(&completion_key, Bytes::new()).await;
    }
    if is_complete && !listed_keys.is_empty() {
        tracing::info!(%incarnation, "copied the large commits of a log's history to the main bucket");
    }
    Ok(is_complete || min_listing_count == 0)
}

/// Returns the key, unless `source` has no intact copy or does not answer.
async fn copy_part(
    source: &Store,
    target: &Store,
    ObjectEntry { key, size }: ObjectEntry,
) -> Option<String> {
    source.pace_download(size).await;
    let read = source.read_large_value::<BlobPart>(&key, size);
    let part = target.get_runtime().run_with_timeout(REQUEST_TIMEOUT, read).await?.ok()?;
    target.put(&key, part.encode()).await;
    Some(key)
}
