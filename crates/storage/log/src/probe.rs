//! Shows whether this node can use the log's objects in a quorum of its buckets.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{LOG_PREFIX, format_blob_keys};
use flotilla_format::{BlobRef, NodeRecord};
use flotilla_runtime::Pool;
use flotilla_store::{Latencies, Method, ObjectError, Progress, PutCondition, Store};

use crate::Log;
use crate::majority::MajoritySet;
use crate::quorum::{BucketSet, Member};

impl MajoritySet {
    async fn try_probe(
        &self,
        method: Method,
        key: String,
        size: u64,
        condition: PutCondition,
    ) -> bool {
        let probe = |member: &Member| {
            let (store, key, condition) = (member.store.clone(), key.clone(), condition.clone());
            async move { store.try_probe(method, &key, size, condition).await }
        };
        self.request_quorum(None, probe).await
    }
}

/// Returns whether enough of the log buckets in `record` for a seal store an object within `timeout`.
pub async fn probe_log_quorum(
    store: &Store,
    record: &NodeRecord,
    timeout: Duration,
) -> Result<bool, ObjectError> {
    let buckets = BucketSet::open(store, &record.log_buckets).await;
    buckets.check_quorum_exists()?;
    let key = &store.generate_probe_key(LOG_PREFIX);
    let put = |store: Store| async move { store.put(key, Bytes::new()).await };
    let responses = buckets.collect_responses(false, put);
    let is_reached = store.get_runtime().run_with_timeout(timeout, responses).await.is_some();
    buckets.enqueue_deletion(vec![key.clone()]);
    Ok(is_reached)
}

impl Log {
    pub fn has_log_buckets(&self) -> bool {
        !self.buckets.is_main_bucket()
    }

    /// Makes one attempt to write, and for `Method::Get` also to read, an object like a batch.
    pub async fn probe_slots(&self, method: Method, size: u64) -> bool {
        let key = self.log_store.generate_probe_key(LOG_PREFIX);
        self.buckets.try_probe(method, key, size, PutCondition::Absent).await
    }

    /// Like `probe_slots`, for a blob.
    pub async fn probe_blobs(&self, method: Method, size: u64) -> bool {
        let buckets = self.buckets.clone().into_blob_buckets();
        buckets.try_probe(method, self.generate_unused_blob_key(), size, PutCondition::None).await
    }

    /// See `Store::get_progress`. An upload needs a quorum, and a download any bucket that has the object.
    pub fn get_progress(&self, method: Method, prefix: &str, size: u64) -> Progress {
        let get_progress = |store: &Store| store.get_progress(method, prefix, size);
        if method == Method::Put {
            let overdue_size =
                self.buckets.select_quorum_value(|store| get_progress(store).overdue_size);
            let success_count =
                self.buckets.select_quorum_value(|store| get_progress(store).success_count);
            return Progress { overdue_size, success_count };
        }
        let members = self.buckets.list_with_main_bucket().into_iter();
        members.map(|member| get_progress(&member.store)).fold(
            Progress::default(),
            |sum, progress| Progress {
                overdue_size: sum.overdue_size.max(progress.overdue_size),
                success_count: sum.success_count + progress.success_count,
            },
        )
    }

    /// Returns those of an upload to a quorum.
    pub fn get_upload_latencies(&self) -> Latencies {
        self.buckets.get_upload_latencies()
    }

    /// See `Store::estimate_queued_bytes`. It has the batches, the main bucket and one copy of each blob.
    pub fn estimate_queued_bytes(&self) -> u64 {
        let batch_bytes = self.uploading_bytes.load(Ordering::Relaxed);
        let blob_bytes = self.buckets.select_quorum_value(Store::estimate_queued_bytes);
        let main_bytes = self.log_store.estimate_queued_bytes() * u64::from(self.has_log_buckets());
        batch_bytes + blob_bytes + main_bytes
    }

    /// Returns that of the latest batch that a quorum has stored.
    pub fn get_last_upload_latency(&self) -> Duration {
        self.state.lock().batcher.last_latency
    }

    /// Call it when a probe has succeeded while the log is stalled, so that the log gets as many attempts as the probes.
    /// If `has_outage_ended`, the probes have stalled too, and the time of `get_stalled_time` restarts.
    pub fn reset_backoff(&self, has_outage_ended: bool) {
        let mut state = self.state.lock();
        state.batcher.reset_backoff();
        if has_outage_ended {
            state.progress_time = self.runtime.get_monotonic_time();
        }
        self.upload_signal.notify_one();
    }

    /// Returns the key of a blob that no record refers to. `sweep_orphans` finds any that remains.
    fn generate_unused_blob_key(&self) -> String {
        let (incarnation, id) = (self.incarnation, self.runtime.generate_random_u64());
        format_blob_keys(BlobRef { incarnation, id, part_count: 1 }).collect()
    }

    /// Starts to delete what `probe_slots` has left on any node. It is not periodic, because a directory bucket lists
    /// all logs for it. `timeout` ends the listing of a dead bucket.
    pub fn start_probe_sweep(&self, timeout: Duration) {
        for Member { store, .. } in self.buckets.list_with_main_bucket() {
            self.runtime.spawn(Pool::Background, async move {
                store.get_runtime().run_with_timeout(timeout, store.sweep_probes(LOG_PREFIX)).await;
            });
        }
    }
}
