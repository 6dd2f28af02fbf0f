//! Exposes an outdated copy of a manifest, by a second object that has the version of the latest one.
//!
//! An owner raises the watermark after it has stored a manifest, and before it relies on that: before it serves
//! the shard, frees log records or deletes packs. `journal/manifest-watermark.md` has the reasons.

use std::time::Duration;

use flotilla_format::keys::{format_manifest_key, format_node_key, format_watermark_key};
use flotilla_format::{
    FormatError, Manifest, ManifestWatermark, NodeRecord, NodeStatus, ShardId, StoredFormat,
};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store, StoredObject};

use crate::ShardContext;

const NODE_RECORD_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A missing or corrupt object has the default value, which refuses no manifest.
#[derive(Clone)]
pub(crate) struct StoredWatermark {
    pub value: ManifestWatermark,
    condition: PutCondition,
}

impl StoredWatermark {
    pub async fn read_object(store: &Store, shard: ShardId) -> Self {
        Self::from_object(store.get(&format_watermark_key(shard), None).await)
    }

    fn from_object(object: Option<StoredObject>) -> Self {
        let value = object.as_ref().and_then(|object| StoredFormat::decode(&object.bytes).ok());
        Self { value: value.unwrap_or_default(), condition: create_condition(object.as_ref()) }
    }

    /// Call it once `manifest` is stored. It is a compare-and-swap, since a late write must not lower the watermark.
    pub async fn raise_to(&mut self, context: &ShardContext, shard: ShardId, manifest: &Manifest) {
        let (key, value) = (format_watermark_key(shard), ManifestWatermark::from(manifest));
        while self.value.version < value.version {
            match context
                .get_claim_store()
                .put_if(&key, value.encode(), self.condition.clone())
                .await
            {
                PutOutcome::Stored(version) => {
                    *self = Self { value, condition: PutCondition::Matches(version) };
                }
                PutOutcome::Superseded(object) => {
                    *self = Self::from_object(object);
                    context.confirm_node_record().await;
                }
            }
        }
    }
}

/// Returns the condition under which a write replaces exactly `object`.
pub(crate) fn create_condition(object: Option<&StoredObject>) -> PutCondition {
    object.map_or(PutCondition::Absent, |object| PutCondition::Matches(object.version.clone()))
}

/// Fails if the version of `manifest` is below `min_version`. The error holds only if `manifest` is still the
/// stored one after `min_version` was learned.
pub(crate) fn check_version(
    shard: ShardId,
    manifest: &Manifest,
    min_version: u64,
) -> Result<(), ObjectError> {
    if manifest.version >= min_version {
        return Ok(());
    }
    let cause = format!(
        "it is an outdated copy with version {}, expected {min_version} or later",
        manifest.version
    );
    Err(ObjectError::Unreadable(format_manifest_key(shard), FormatError::Corrupt(cause)))
}

impl ShardContext {
    /// Returns once a request sent after the call has found this incarnation's record live. Unlike
    /// `Log::confirm_read`, it trusts no read lease, so it can authorize a write.
    ///
    /// A bucket without the record was restored from before this incarnation's start, and belongs to another cluster.
    pub async fn confirm_node_record(&self) {
        let key = format_node_key(self.incarnation);
        loop {
            match self.get_claim_store().read_value::<NodeRecord>(&key).await {
                Ok(record) if record.value.status == NodeStatus::Live => return,
                Ok(_) => self.log.stop_as_fenced("the node record is frozen"),
                Err(error) => tracing::error!(%error, "cannot replace a damaged object"),
            }
            self.runtime.sleep(NODE_RECORD_POLL_INTERVAL).await;
        }
    }
}
