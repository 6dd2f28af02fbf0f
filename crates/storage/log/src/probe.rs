//! Single attempts with test data, which show whether this node can use the log's objects.

use flotilla_format::BlobRef;
use flotilla_format::keys::{LOG_PREFIX, format_blob_keys};
use flotilla_store::{Method, PutCondition};

use crate::Log;

impl Log {
    /// Returns whether this node can write, and for `Method::Get` also read, an object like a batch.
    pub async fn probe_slots(&self, method: Method) -> bool {
        let key = self.log_store.generate_probe_key(LOG_PREFIX);
        self.log_store.try_probe(method, &key, PutCondition::Absent).await
    }

    /// Call it when a probe has shown the end of a stall, during which the repeats of batches have become rare.
    pub fn reset_backoff(&self) {
        self.state.lock().batcher.reset_backoff();
        self.upload_signal.notify_one();
    }

    /// Like `probe_slots`, for a blob.
    pub async fn probe_blobs(&self, method: Method) -> bool {
        self.log_store.try_probe(method, &self.generate_unused_blob_key(), PutCondition::None).await
    }

    /// Returns the key of a blob that no record refers to. `sweep_orphans` finds any that remains.
    pub fn generate_unused_blob_key(&self) -> String {
        let (incarnation, id) = (self.incarnation, self.runtime.generate_random_u64());
        format_blob_keys(BlobRef { incarnation, id, part_count: 1 }).collect()
    }

    /// Deletes what `probe_slots` has left on any node. It is not periodic, because a directory bucket lists all
    /// logs for it.
    pub async fn sweep_probes(&self) {
        self.log_store.sweep_probes(LOG_PREFIX).await;
    }
}
