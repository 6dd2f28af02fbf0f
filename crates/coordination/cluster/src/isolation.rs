//! A node that reaches the store but not most of its peers gives up its shards, since no peer can
//! tell that it has failed and most requests cannot reach it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};

use crate::detection::PING_TIMEOUT;
use crate::heartbeat::HEARTBEAT_INTERVAL;
use crate::protocol::ControlRequest;
use crate::{Cluster, Member};

/// A node with peers is pinged several times within this time.
const MAX_PING_GAP: Duration = Duration::from_millis(400);
/// Larger clusters are judged by this many members, whose ring order is random.
const MAX_SAMPLE_SIZE: usize = 48;

#[derive(PartialEq)]
enum Reachability {
    BothWays,
    /// Its heartbeat advances, but messages are lost in at least one direction.
    CutOff,
    Dead,
}

impl Cluster {
    pub(crate) async fn watch_for_isolation(self: Arc<Self>) {
        loop {
            let signal = self.isolation_signal.notified();
            let is_signalled =
                self.runtime.run_with_timeout(MAX_PING_GAP / 4, signal).await.is_some();
            let ping_gap = self.runtime.get_elapsed_time(*self.last_ping_time.lock());
            if (is_signalled || ping_gap > MAX_PING_GAP)
                && self.check_isolation().await == Some(true)
            {
                tracing::warn!("this node cannot reach most of its peers, and gives up its shards");
                metrics::counter!("flotilla_fenced_total").increment(1);
                return self.seal_own_log().await;
            }
        }
    }

    /// Returns whether this node is on the smaller side of a partition. On a tie, the side with the
    /// lowest address stays. Returns `None` if this node was too slow to tell.
    pub(crate) async fn check_isolation(&self) -> Option<bool> {
        let start_time = self.runtime.get_monotonic_time();
        let own = self.own.incarnation;
        let peers: Vec<_> =
            self.get_view().get_successors(own).take(MAX_SAMPLE_SIZE).cloned().collect();
        let results = join_all(peers.iter().map(|peer| self.probe_peer(peer, start_time))).await;
        let collect_addresses = |reachability| {
            let members = peers.iter().zip(&results).filter(|(_, result)| **result == reachability);
            members.map(|(peer, _)| peer.address.as_str()).collect::<Vec<_>>()
        };
        let (mut near_side, far_side) =
            (collect_addresses(Reachability::BothWays), collect_addresses(Reachability::CutOff));
        near_side.push(&self.own.address);
        let is_isolated = far_side.len() > near_side.len()
            || (far_side.len() == near_side.len()
                && far_side.iter().min() < near_side.iter().min());
        let max_time = 2 * PING_TIMEOUT + self.scale_store_latency(8);
        (!is_isolated || self.runtime.get_elapsed_time(start_time) < max_time)
            .then_some(is_isolated)
    }

    async fn probe_peer(&self, peer: &Member, start_time: Duration) -> Reachability {
        // Any message counts, so that a busy peer whose ping is late does not look cut off.
        let has_contact = || {
            let times = peer.contact_times.lock();
            times.last_request.min(times.last_reply) >= start_time
        };
        let call =
            self.call_control::<()>(peer, ControlRequest::PingBack(self.own.address.clone()));
        let probe = self.runtime.run_with_timeout(PING_TIMEOUT + HEARTBEAT_INTERVAL / 2, call);
        let (_, first_heartbeat) = join(probe, self.read_heartbeat(peer.incarnation)).await;
        if !has_contact() {
            let window = HEARTBEAT_INTERVAL + self.scale_store_latency(4);
            self.runtime
                .sleep(window.saturating_sub(self.runtime.get_elapsed_time(start_time)))
                .await;
            let has_advanced = self.read_heartbeat(peer.incarnation).await != first_heartbeat;
            if !has_contact() {
                return if has_advanced { Reachability::CutOff } else { Reachability::Dead };
            }
        }
        Reachability::BothWays
    }
}
