//! Sends requests through a third member while the link to their target is cut.
//!
//! A cut between two nodes fences neither, since both still reach most peers and the store. The relay
//! passes on the sender's own header, so the target checks the request as usual.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::IncarnationId;
use flotilla_peer::{Lane, Message};
use flotilla_runtime::CancellationToken;
use flotilla_runtime::Pool;

use super::Messenger;
use crate::Member;
use crate::control::{CHECK_TIME, PingResult};
use crate::protocol::{ControlRequest, PingReply};

/// Frees a relayed call whose sender has long given up.
const RELAY_TIMEOUT: Duration = Duration::from_secs(300);

/// How this node's requests reach one member.
#[derive(Default)]
pub(crate) struct Link {
    path: Arc<Path>,
    has_new_calls: bool,
    is_watched: bool,
}

/// Each call in progress holds a reference.
#[derive(Default)]
pub(crate) struct Path {
    pub relay: Option<IncarnationId>,
    /// Cancelled when the path has failed and another works.
    pub failure: CancellationToken,
}

impl Messenger {
    pub(crate) fn select_path(self: &Arc<Self>, target: &Member) -> Arc<Path> {
        let mut link = target.link.lock();
        link.has_new_calls = true;
        if !std::mem::replace(&mut link.is_watched, true) {
            self.runtime.spawn(Pool::Foreground, self.clone().watch_link(target.incarnation));
        }
        link.path.clone()
    }

    /// Runs for as long as there are calls to `target`, or it needs a relay. The first call on a cut link fails.
    async fn watch_link(self: Arc<Self>, target: IncarnationId) {
        let Some(target) = self.directory.get_member(target) else { return };
        while !target.sealed.is_cancelled() {
            let start_time = self.runtime.get_monotonic_time();
            self.runtime.sleep(CHECK_TIME).await;
            let relay = {
                let mut link = target.link.lock();
                let is_idle =
                    !std::mem::take(&mut link.has_new_calls) && Arc::strong_count(&link.path) == 1;
                if is_idle && link.path.relay.is_none() {
                    return *link = Link::default();
                }
                link.path.relay
            };
            let has_reply = || target.contact_times.lock().last_reply >= start_time;
            if has_reply()
                || self.ping(&target, CHECK_TIME).await == PingResult::Gone
                || has_reply()
            {
                if relay.is_some() {
                    target.link.lock().path = Arc::default();
                }
            } else if !self.check_relay(&target, relay).await {
                self.replace_relay(&target).await;
            }
        }
    }

    async fn replace_relay(&self, target: &Member) {
        let mut peers = self.directory.get_peers();
        peers.retain(|peer| peer.incarnation != target.incarnation);
        let index = self.runtime.generate_random_u64() as usize % peers.len().max(1);
        let Some(relay) = peers.get(index) else { return };
        if self.check_relay(target, Some(relay.incarnation)).await {
            tracing::warn!(address = target.address, relay = relay.address, "relaying requests");
            let path = Arc::new(Path { relay: Some(relay.incarnation), ..Path::default() });
            let previous_path = std::mem::replace(&mut target.link.lock().path, path);
            previous_path.failure.cancel();
        }
    }

    async fn check_relay(&self, target: &Member, relay: Option<IncarnationId>) -> bool {
        let ping = self.call_control_through::<PingReply>(target, relay, ControlRequest::Ping);
        relay.is_some()
            && matches!(self.runtime.run_with_timeout(CHECK_TIME, ping).await, Some(Ok(_)))
    }

    /// The relay's side. An empty reply tells the sender that the outcome is unknown.
    pub(crate) async fn relay_message(&self, target: IncarnationId, message: Message) -> Message {
        let Some(target) = self.directory.get_member(target) else {
            return Message::default();
        };
        let call = self.transport.call(&target.address, Lane::Data, message);
        let call = self.runtime.run_with_timeout(RELAY_TIMEOUT, call);
        let reply = target.sealed.run_until_cancelled(call).await;
        reply.flatten().and_then(Result::ok).unwrap_or_default()
    }
}
