//! Finds that this node's checkpoint uploads or its downloads hang while a peer's work, and then has it give up its shards.
//!
//! A move needs no upload of the giver, so nobody is fenced. The incarnation stays, and with it the probe
//! that shows when the fault has ended.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use flotilla_format::keys::{format_checkpoint_probe_keys, format_pack_key, format_segment_key};
use flotilla_format::{Epoch, PackId, ShardId};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::MAX_SMALL_BYTES;
use futures::future::{join_all, select};

use crate::announcer::Announcer;
use crate::control::MAX_TIMEOUT;
use crate::health_monitor::{HealthMonitor, PROBE_BYTES};
use crate::messenger::Messenger;
use crate::protocol::ControlRequest;
use crate::{Directory, Member};

/// A probe that hangs for this long is reported even if no peer's succeeds.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct CheckpointMonitor {
    runtime: Runtime,
    directory: Arc<Directory>,
    messenger: Arc<Messenger>,
    announcer: Arc<Announcer>,
    health_monitor: Arc<HealthMonitor>,
    is_checking: AtomicBool,
    is_stalled: AtomicBool,
}

impl CheckpointMonitor {
    pub fn new(
        messenger: Arc<Messenger>,
        announcer: Arc<Announcer>,
        health_monitor: Arc<HealthMonitor>,
    ) -> Self {
        let (runtime, directory) = (messenger.runtime.clone(), messenger.directory.clone());
        let (is_checking, is_stalled) = Default::default();
        Self { runtime, directory, messenger, announcer, health_monitor, is_checking, is_stalled }
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled.load(Relaxed)
    }

    /// A checkpoint that has run for `elapsed_time` may only be paced, which a small upload tells from a hang.
    pub fn check_uploads(
        self: &Arc<Self>,
        shard: ShardId,
        upload_time: Duration,
        download_time: Duration,
    ) {
        let checks_downloads = download_time >= MAX_TIMEOUT;
        if upload_time.max(download_time) < MAX_TIMEOUT || self.is_checking.swap(true, Relaxed) {
            return;
        }
        let monitor = self.clone();
        self.runtime.spawn(Pool::Log, async move {
            select(
                pin!(monitor.probe_store(shard, checks_downloads)),
                pin!(monitor.watch_probe(shard)),
            )
            .await;
            if monitor.is_stalled.swap(false, Relaxed) {
                tracing::info!("the checkpoint uploads of this node make progress again");
            }
            monitor.announcer.set_suspended(false);
            monitor.runtime.sleep(MAX_TIMEOUT).await;
            monitor.is_checking.store(false, Relaxed);
        });
    }

    /// Completes once this node has stored an object beside its segments, the packs of `shard`, the manifests and the
    /// node records. If it `checks_downloads`, it also reads those and a blob. A full link is probed all the time, and
    /// has no rate to spare for that.
    pub async fn probe_store(&self, shard: ShardId, checks_downloads: bool) {
        let (incarnation, id) =
            (self.directory.own.incarnation, self.runtime.generate_random_u64());
        let [manifest_key, node_key] = format_checkpoint_probe_keys(incarnation);
        // Sweeps, or the collection of the log, delete any that remains. No owner has epoch 0.
        let keys = [
            format_segment_key(incarnation, id),
            format_pack_key(shard, PackId { epoch: Epoch(0), id }),
            manifest_key,
            node_key,
        ];
        let store = &self.health_monitor.store;
        let probe = |key: String| async move {
            store.put(&key, PROBE_BYTES).await;
            if checks_downloads {
                // A bulk GET has few hedges, which may all hang in a partial fault that the peers have too. A small one
                // has many, which would load a full link, so it starts late. Most are in its first second, so another follows.
                let key = &key;
                let read_range = |delay| async move {
                    self.runtime.sleep(delay).await;
                    store.get(key, Some(0..MAX_SMALL_BYTES)).await
                };
                let read_object = store.get_sized(key, None, PROBE_BYTES.len() as u64);
                let first_read = pin!(read_range(MAX_TIMEOUT));
                let second_read = pin!(read_range(MAX_TIMEOUT * 3 / 2));
                select(pin!(read_object), select(first_read, second_read)).await;
            }
            store.enqueue_deletion(vec![key]);
        };
        let blob_key = checks_downloads.then(|| self.health_monitor.generate_probe_key());
        join_all(keys.into_iter().chain(blob_key).map(probe)).await;
    }

    /// Runs for as long as this node's probe hangs.
    async fn watch_probe(&self, shard: ShardId) {
        let (start_time, mut has_working_peer) = (self.runtime.get_monotonic_time(), false);
        loop {
            // The peer's probe may have ended an outage, from which this node needs as long to recover.
            self.runtime.run_with_timeout(MAX_TIMEOUT, self.wait_until_needed()).await;
            let mut peers = self.directory.get_peers();
            peers.retain(|peer| peer.is_accepting());
            // Throttling is shared, and a node with another impairment is replaced.
            let is_only_fault = !self.health_monitor.store.is_throttled()
                && self.health_monitor.health.lock().get_impairment().is_none();
            let is_own_fault = has_working_peer && is_only_fault;
            let stalled_time = self.runtime.get_elapsed_time(start_time);
            if (is_own_fault || stalled_time >= REPORT_TIMEOUT)
                && !self.is_stalled.swap(true, Relaxed)
            {
                tracing::error!(
                    requests = "checkpoints",
                    ?stalled_time,
                    "requests of this node make no progress"
                );
            }
            // A node without an accepting peer can still serve reads.
            let is_suspended = (is_own_fault || self.directory.is_suspended()) && !peers.is_empty();
            self.announcer.set_suspended(is_suspended);
            has_working_peer =
                !is_suspended && is_only_fault && self.probe_peer(&peers, shard).await;
        }
    }

    /// Completes once this node is suspended and no peer takes shards.
    async fn wait_until_needed(&self) {
        loop {
            let change = self.directory.wait_for_change(MAX_TIMEOUT);
            if self.directory.is_suspended()
                && !self.directory.get_peers().iter().any(|peer| peer.is_accepting())
            {
                return;
            }
            change.await;
        }
    }

    /// Returns whether a random one of `peers` can upload checkpoints.
    async fn probe_peer(&self, peers: &[Arc<Member>], shard: ShardId) -> bool {
        let index = self.runtime.generate_random_u64() as usize % peers.len().max(1);
        let Some(peer) = peers.get(index) else { return false };
        let call = self.messenger.call_control::<()>(peer, ControlRequest::ProbeCheckpoints(shard));
        matches!(self.runtime.run_with_timeout(MAX_TIMEOUT, call).await, Some(Ok(())))
    }
}
