//! The kinds of store requests that a node needs, and a probe of each.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::{
    HEARTBEAT_PREFIX, MANIFEST_PREFIX, NODE_PREFIX, WATERMARK_PREFIX, format_pack_key,
    format_segment_key,
};
use flotilla_format::{Epoch, PackId, ShardId};
use flotilla_store::{Method, PutCondition, TrafficClass};
use futures::{FutureExt, Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::Member;
use crate::control::{LONG_TIMEOUT, MAX_TIMEOUT};
use crate::health::HealthMonitor;
use crate::protocol::ControlRequest;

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
    #[strum(serialize = "manifest-watermarks")]
    Watermarks,
    Nodes,
    Heartbeats,
    /// No directory: see `sql_progress`.
    Sql,
}

pub(crate) type Step = (Method, Objects);

impl HealthMonitor {
    /// Starts `attempt` with the index of each round, unless `max_count` are in progress. Yields the results.
    pub fn repeat_attempts<F: Future>(
        &self,
        max_count: usize,
        get_interval: impl Fn() -> Duration,
        attempt: impl FnMut(usize) -> F,
    ) -> impl Stream<Item = F::Output> {
        let wait = move |round| self.runtime.sleep(get_interval()).map(move |()| round);
        let rounds = stream::iter([0]).chain(stream::iter(1..).then(wait));
        rounds.map(attempt).buffer_unordered(max_count)
    }

    /// Like `run_probe`, on `peer`.
    pub async fn probe_peer(
        &self,
        peer: Option<Arc<Member>>,
        step: Step,
        size: u64,
    ) -> Option<Duration> {
        let call = self.messenger.call_control(peer.as_ref()?, ControlRequest::Probe(step, size));
        self.runtime.run_with_timeout(MAX_TIMEOUT, call).await?.ok()?
    }

    /// Makes one attempt at `step` with `size` bytes of test data. If it succeeds within `timeout`, returns the delay
    /// that a forwarded request with that step would have.
    pub async fn run_probe(&self, step: Step, size: u64, timeout: Duration) -> Option<Duration> {
        let (store, runtime, (method, objects)) = (&self.store, &self.runtime, step);
        let (id, start_time) = (runtime.generate_random_u64(), runtime.get_monotonic_time());
        let (own, generate_key) = (&self.directory.own, |prefix| store.generate_probe_key(prefix));
        let probe = async {
            let (key, condition) = match objects {
                Objects::Log => return self.log.probe_slots(method, size).await,
                Objects::Blobs => return self.log.probe_blobs(method, size).await,
                Objects::Sql => return self.probe_sql().await,
                Objects::Segments => (format_segment_key(own.incarnation, id), PutCondition::None),
                Objects::Layers => (format_pack_probe_key(id), PutCondition::None),
                Objects::Shards => (generate_key(MANIFEST_PREFIX), PutCondition::Absent),
                Objects::Watermarks => (generate_key(WATERMARK_PREFIX), PutCondition::Absent),
                Objects::Nodes => (generate_key(NODE_PREFIX), PutCondition::Absent),
                Objects::Heartbeats => (generate_key(HEARTBEAT_PREFIX), PutCondition::None),
            };
            store.try_probe(method, &key, size, condition).await
        };
        if objects != Objects::Sql {
            self.sweep_signal.notify_one();
        }
        let is_success = runtime.run_with_timeout(timeout, probe).await?;
        is_success.then(|| runtime.get_elapsed_time(start_time) + own.get_entry_delay())
    }

    /// Deletes the probes of all nodes some time after each of this node's own. The log's sweep finds the other kinds.
    pub async fn sweep_probes(self: Arc<Self>) {
        let store = self.store.with_class(TrafficClass::Checkpoint);
        loop {
            self.sweep_signal.notified().await;
            // A probe lasts for up to `LONG_TIMEOUT`, and a cancelled PUT may still be stored.
            self.runtime.sleep(2 * LONG_TIMEOUT).await;
            self.log.start_probe_sweep(2 * LONG_TIMEOUT);
            for prefix in [MANIFEST_PREFIX, WATERMARK_PREFIX, NODE_PREFIX, HEARTBEAT_PREFIX] {
                store.sweep_probes(prefix).await;
            }
            let packs = store.list(format_pack_probe_key(0).trim_end_matches('0')).await;
            store.enqueue_deletion(packs.into_iter().map(|entry| entry.key).collect());
        }
    }
}

/// No owner has epoch 0.
fn format_pack_probe_key(id: u64) -> String {
    format_pack_key(ShardId(0), PackId { epoch: Epoch(0), id })
}
