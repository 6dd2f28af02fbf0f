use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;

/// Identifies one content of a key. Opaque; equal bytes may have equal versions.
///
/// Two versions must be equal whenever `If-Match` treats them so. That excludes S3's version id, which
/// a bucket with suspended versioning omits from a PUT's response and reports as `null` in a GET's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ObjectVersion {
    pub e_tag: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutCondition {
    None,
    Absent,
    Matches(ObjectVersion),
}

#[derive(Clone, Debug, Default)]
pub struct StoredObject {
    pub bytes: Bytes,
    pub version: ObjectVersion,
    /// The Unix time of its last write by the store's clock, in seconds, if the store reports one.
    pub modified_time: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectEntry {
    pub key: String,
    pub size: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the object does not exist")]
    NotFound,
    /// Status 409 or 412, or 404 for `PutCondition::Matches`. The cause may be the caller's own
    /// earlier attempt, and the key may not exist, so only a read tells what happened.
    #[error("the store rejected a conditional write")]
    Rejected,
    /// The outcome is unknown: a write may have taken effect, or may take effect later.
    #[error("the store request failed: {0}")]
    Failed(String),
    /// Like `Failed`, with a cause that suggests a wrong endpoint, bucket, region or credentials.
    #[error("the store request failed: {0}")]
    Misconfigured(String),
    /// Like `Misconfigured`, with the code `NoSuchBucket`.
    #[error("the store request failed: {0}")]
    BucketMissing(String),
    /// Like `Misconfigured`, but no server has answered: the host is unknown, or refuses connections.
    #[error("the store request failed: {0}")]
    Unreachable(String),
    /// Like `Failed`, but no server has answered: the request has timed out, or its connection has broken.
    #[error("the store request failed: {0}")]
    Unanswered(String),
    /// Like `Failed`, with status 429 or the code `SlowDown`: the store asks for fewer requests.
    #[error("the store request failed: {0}")]
    Throttled(String),
    /// A bulk deletion has deleted all keys except `failed_keys`.
    #[error("the store did not delete {} keys: {cause}", failed_keys.len())]
    PartiallyDeleted { failed_keys: Vec<String>, cause: String },
}

impl StoreError {
    /// Returns whether the cause suggests a wrong endpoint, bucket, region or credentials.
    pub(crate) fn is_misconfiguration(&self) -> bool {
        matches!(self, Self::Misconfigured(_) | Self::BucketMissing(_) | Self::Unreachable(_))
    }

    /// Returns whether the store is overloaded or silent.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Self::Failed(_) | Self::Unanswered(_) | Self::Throttled(_))
    }
}

/// Sends single requests, without retries. Keys are relative to the cluster's prefix.
#[async_trait]
pub trait StoreBackend: Send + Sync + 'static {
    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ObjectVersion, StoreError>;

    /// An unconditional `put` that sends `bytes` as `chunks` yields them.
    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        chunks: BoxStream<'static, Bytes>,
    ) -> Result<ObjectVersion, StoreError> {
        chunks.count().await;
        self.put(key, bytes, PutCondition::None).await
    }

    /// Returns the part of `range` that the object has, which may be empty.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError>;

    /// Returns every object under `prefix`, which ends in `/`, in any order.
    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError>;

    /// Like `list`, for the keys after `start_after`. A store that can skip the others does not scan
    /// their delete markers.
    async fn list_after(
        &self,
        prefix: &str,
        start_after: &str,
    ) -> Result<Vec<ObjectEntry>, StoreError> {
        let mut entries = self.list(prefix).await?;
        entries.retain(|entry| entry.key.as_str() > start_after);
        Ok(entries)
    }

    /// Deletes `keys` in bulk. A missing key is no error.
    async fn delete(&self, keys: &[String]) -> Result<(), StoreError>;

    /// Returns the Unix time that the store's clock has shown in the response to the last `get`, if it reports one.
    fn get_server_time(&self) -> Option<std::time::Duration> {
        None
    }
}

/// A backend with its own connections for each `Pool` that sends requests. Only that pool calls it.
#[derive(Clone)]
pub struct StoreBackends {
    pub log: Arc<dyn StoreBackend>,
    pub background: Arc<dyn StoreBackend>,
}
