//! The kinds of store requests that a node needs, their progress, and a probe of each.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::{
    HEARTBEAT_PREFIX, MANIFEST_PREFIX, NODE_PREFIX, format_pack_key, format_segment_key,
};
use flotilla_format::{Epoch, PackId, ShardId};
use flotilla_log::Log;
use flotilla_runtime::Pool;
use flotilla_store::{MIN_PROBE_BYTES, Method, PutCondition, Store, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::control::MIN_TIMEOUT;

/// A cancelled PUT may still be stored, so the sweep starts this long after the probe.
const SWEEP_DELAY: Duration = Duration::from_secs(60);

/// The names are those of the store's directories.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum Objects {
    Log,
    Blobs,
    Segments,
    Layers,
    Shards,
    Nodes,
    Heartbeats,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Step {
    Put(Objects),
    Get(Objects),
}

impl Step {
    /// Returns all that commits, reads, checkpoints and takeovers need.
    pub fn list_required() -> impl Iterator<Item = Self> {
        use Objects::{Blobs, Layers, Log, Nodes, Segments, Shards};
        let objects = [Log, Blobs, Segments, Layers, Shards, Nodes].into_iter();
        objects.flat_map(|objects| [Self::Put(objects), Self::Get(objects)])
    }

    /// Returns how long a node that is impaired in this step may hand over its shards before it is fenced. A hand-over
    /// needs durable commits, and ends no request that waits for a download. No request waits for a checkpoint.
    pub fn get_hand_over_timeout(self, size: u64) -> Option<Duration> {
        match self {
            // Only large commits wait, and a hand-over needs none.
            Self::Put(Objects::Blobs) if size > MIN_PROBE_BYTES => None,
            Self::Put(Objects::Log | Objects::Blobs) => Some(Duration::ZERO),
            Self::Get(_) => Some(MIN_TIMEOUT),
            Self::Put(_) => None,
        }
    }

    pub fn get_request_kind(self) -> (Method, Objects) {
        match self {
            Self::Put(objects) => (Method::Put, objects),
            Self::Get(objects) => (Method::Get, objects),
        }
    }
}

pub(crate) struct Prober {
    store: Store,
    log: Arc<Log>,
    sweep_signal: Notify,
}

impl Prober {
    pub fn start(store: Store, log: Arc<Log>) -> Arc<Self> {
        let prober = Arc::new(Self { store, log, sweep_signal: Notify::new() });
        prober.store.get_runtime().spawn(Pool::Background, prober.clone().sweep_probes());
        prober
    }

    /// Makes one attempt at `step` with `size` bytes of test data. Returns its duration if it succeeds within `timeout`.
    pub async fn run_probe(&self, step: Step, size: u64, timeout: Duration) -> Option<Duration> {
        let (store, (method, objects)) = (&self.store, step.get_request_kind());
        let runtime = store.get_runtime();
        let probe = async {
            let (id, incarnation) = (runtime.generate_random_u64(), self.log.get_incarnation());
            let (key, condition) = match objects {
                Objects::Log => return self.log.probe_slots(method, size).await,
                Objects::Blobs => return self.log.probe_blobs(method, size).await,
                Objects::Segments => (format_segment_key(incarnation, id), PutCondition::None),
                Objects::Layers => (format_pack_probe_key(id), PutCondition::None),
                Objects::Shards => {
                    (store.generate_probe_key(MANIFEST_PREFIX), PutCondition::Absent)
                }
                Objects::Nodes => (store.generate_probe_key(NODE_PREFIX), PutCondition::Absent),
                Objects::Heartbeats => {
                    (store.generate_probe_key(HEARTBEAT_PREFIX), PutCondition::None)
                }
            };
            store.try_probe(method, &key, size, condition).await
        };
        self.sweep_signal.notify_one();
        let start_time = runtime.get_monotonic_time();
        runtime
            .run_with_timeout(timeout, probe)
            .await?
            .then(|| runtime.get_elapsed_time(start_time))
    }

    /// Deletes the probes of all nodes some time after each of this node's own. The log's sweep finds the other kinds.
    async fn sweep_probes(self: Arc<Self>) {
        let store = self.store.with_class(TrafficClass::Checkpoint);
        let pack_key = format_pack_probe_key(0);
        loop {
            self.sweep_signal.notified().await;
            store.get_runtime().sleep(SWEEP_DELAY).await;
            self.log.start_probe_sweep(SWEEP_DELAY);
            for prefix in [MANIFEST_PREFIX, NODE_PREFIX, HEARTBEAT_PREFIX] {
                store.sweep_probes(prefix).await;
            }
            let packs = store.list(pack_key.trim_end_matches('0')).await;
            store.enqueue_deletion(packs.into_iter().map(|entry| entry.key).collect());
        }
    }
}

/// No owner has epoch 0.
fn format_pack_probe_key(id: u64) -> String {
    format_pack_key(ShardId(0), PackId { epoch: Epoch(0), id })
}
