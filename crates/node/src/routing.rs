//! Takes a request to the owner of its shard, and to the next owner if that one dies or moves it.
//!
//! No client retries, so a request waits while its shard has no owner. Repeating a forwarded request
//! is safe, because the owner logs a receipt with each change: see `execution::duplicates`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::{CallError, Member, Route};
use flotilla_format::{IncarnationId, ShardId};
use flotilla_runtime::Pool;
use flotilla_shard::MAX_KEPT_RESPONSE_BYTES;
use parking_lot::Mutex;

use crate::errors::{Failure, report_unavailability, report_unknown_outcome};
use crate::execution::Origin;
use crate::protocol::{Attempt, ForwardReply, ForwardedRequest, PeerRequest};
use crate::{Node, NodeError, Reply, Request};

/// How long a request waits for a new route of its shard before it tries again.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// One event wakes all requests that wait for a takeover. They resume at this spacing, so that requests
/// for other shards do not queue behind them.
const RETRY_SPACING: Duration = Duration::from_micros(300);
/// The spacing shrinks as the wait nears this, so that a takeover at a high load is not prolonged.
const MAX_RETRY_TURN_DELAY: Duration = Duration::from_secs(2);
const MIN_RETRY_TURN_DELAY: Duration = Duration::from_millis(1);
/// After this many failed attempts, the request checks in the store who owns the shard.
const ATTEMPTS_PER_LOOKUP: u32 = 4;
const ABANDON_TIMEOUT: Duration = Duration::from_secs(1);

/// The forwarded requests that may still be repeated.
#[derive(Default)]
pub(crate) struct OpenRequests(Mutex<(u64, BTreeSet<u64>)>);

struct OpenRequest<'a> {
    requests: &'a OpenRequests,
    id: u64,
}

impl OpenRequests {
    fn open(&self) -> OpenRequest<'_> {
        let (next_id, open_ids) = &mut *self.0.lock();
        *next_id += 1;
        open_ids.insert(*next_id);
        OpenRequest { requests: self, id: *next_id }
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.requests.0.lock().1.remove(&self.id);
    }
}

/// Tells the owner if the client disconnects or the request times out during a call, and when a large
/// response has arrived.
struct PendingCall<'a> {
    node: &'a Arc<Node>,
    /// `None` if the owner need not be told.
    member: Option<&'a Arc<Member>>,
    shard: ShardId,
    request_id: u64,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let Some(member) = self.member.cloned() else { return };
        let (node, request) =
            (self.node.clone(), PeerRequest::Abandon(self.shard, self.request_id));
        self.node.runtime.spawn(Pool::Foreground, async move {
            let call = node.cluster.call::<()>(&member, &request, Bytes::new());
            node.runtime.run_with_timeout(ABANDON_TIMEOUT, call).await;
        });
    }
}

/// The progress of one request.
#[derive(Default)]
struct Delivery<'a> {
    open_request: Option<OpenRequest<'a>>,
    /// The attempts that may have run, including one in progress.
    unknown_count: u32,
    failure_count: u32,
}

impl Delivery<'_> {
    fn report_failure(&self, cause: &str) -> NodeError {
        match self.unknown_count {
            0 => report_unavailability(cause),
            _ => report_unknown_outcome(cause),
        }
    }

    fn get_attempt(&self) -> Option<Attempt> {
        let OpenRequest { requests, id } = self.open_request.as_ref()?;
        let first_open_id = requests.0.lock().1.first().copied()?;
        Some(Attempt { request_id: *id, unknown_count: self.unknown_count, first_open_id })
    }
}

enum Destination {
    Peer(Arc<Member>),
    /// This node should claim the shard.
    Local,
    /// The route names an incarnation of which this node has not heard.
    Unknown(IncarnationId),
    None,
}

impl Node {
    /// Executes `request` on the owner of its database. Dropping the future is safe.
    pub async fn execute(self: &Arc<Self>, request: Request) -> Result<Reply, NodeError> {
        let mut delivery = Delivery::default();
        let timeout = self.config.request_timeout;
        let routing = self.runtime.run_with_timeout(timeout, self.route(&request, &mut delivery));
        match self.runtime.run_until_cancelled(routing).await {
            Some(Some(result)) => result,
            Some(None) => {
                Err(delivery.report_failure(&format!("the request timed out after {timeout:?}")))
            }
            None => Err(delivery.report_failure("the node was fenced")),
        }
    }

    async fn route<'a>(
        self: &'a Arc<Self>,
        request: &Request,
        delivery: &mut Delivery<'a>,
    ) -> Result<Reply, NodeError> {
        let shard_id = request.database.get_shard(self.shard_count);
        let mut is_retry = false;
        loop {
            if std::mem::replace(&mut is_retry, true) {
                self.wait_for_retry_slot().await;
            }
            let change = self.cluster.wait_for_change(RETRY_DELAY);
            if let Some(shard) = self.get_serving_shard(shard_id) {
                let attempt = delivery.get_attempt().filter(|attempt| attempt.unknown_count > 0);
                let origin = attempt.map(|attempt| Origin { sender: self.incarnation, attempt });
                delivery.unknown_count += 1;
                match self.execute_on_shard(shard, request.clone(), origin).await {
                    Ok(reply) => return Ok(reply),
                    Err(Failure::Refused(error)) => return Err(error),
                    Err(Failure::Moved) => delivery.unknown_count -= 1,
                }
                continue;
            }
            match self.find_destination(shard_id) {
                (Destination::Peer(member), route) => {
                    if let Some(result) = self.forward(request, delivery, &member, route).await {
                        return result;
                    }
                }
                (Destination::Local, _) => {
                    if let Err(error) = self.start_claim(shard_id) {
                        return Err(if delivery.unknown_count == 0 {
                            error
                        } else {
                            report_unknown_outcome(&error.message)
                        });
                    }
                }
                (Destination::Unknown(owner), _) => {
                    Box::pin(self.cluster.refresh_member(owner)).await;
                    if self.cluster.get_view().get_member(owner).is_some() {
                        continue;
                    }
                }
                (Destination::None, _) if self.cluster.is_draining() => {
                    return Err(delivery.report_failure("all nodes are shutting down"));
                }
                (Destination::None, _) => {}
            }
            change.await;
        }
    }

    async fn wait_for_retry_slot(&self) {
        let now = self.runtime.get_monotonic_time();
        let delay = {
            let mut next_time = self.next_retry_time.lock();
            let delay = next_time.saturating_sub(now).min(MAX_RETRY_TURN_DELAY);
            let spacing = RETRY_SPACING.mul_f64(1.0 - delay.div_duration_f64(MAX_RETRY_TURN_DELAY));
            *next_time = now + delay + spacing;
            delay
        };
        if delay > MIN_RETRY_TURN_DELAY {
            self.runtime.sleep(delay).await;
        }
    }

    fn find_destination(&self, shard: ShardId) -> (Destination, Route) {
        let view = self.cluster.get_view();
        let route = view.get_route(shard);
        let member = match route.owner.filter(|owner| !view.is_sealed(*owner)) {
            Some(owner) => view.get_member(owner).ok_or(Destination::Unknown(owner)),
            None => view.find_preferred_member(shard).ok_or(Destination::None),
        };
        let destination = match member {
            Ok(member) if member.incarnation == self.incarnation => Destination::Local,
            Ok(member) => Destination::Peer(member.clone()),
            Err(destination) => destination,
        };
        (destination, route)
    }

    /// Makes one attempt. Returns `None` if another is needed.
    async fn forward<'a>(
        self: &'a Arc<Self>,
        request: &Request,
        delivery: &mut Delivery<'a>,
        member: &Arc<Member>,
        route: Route,
    ) -> Option<Result<Reply, NodeError>> {
        delivery.open_request.get_or_insert_with(|| self.open_requests.open());
        let Request { database, credential, idempotency_key, operation, body } = request.clone();
        let (shard, attempt) = (database.get_shard(self.shard_count), delivery.get_attempt()?);
        let forwarded =
            ForwardedRequest { attempt, route, database, credential, idempotency_key, operation };
        metrics::counter!("flotilla_forwarded_requests_total").increment(1);
        delivery.unknown_count += 1;
        let mut pending =
            PendingCall { node: self, member: Some(member), shard, request_id: attempt.request_id };
        let result = self.cluster.call(member, &PeerRequest::Forward(forwarded), body).await;
        if !matches!(&result, Ok((ForwardReply::Body, body)) if body.len() > MAX_KEPT_RESPONSE_BYTES)
        {
            pending.member = None;
        }
        if !matches!(result, Err(CallError::Unknown)) {
            delivery.unknown_count -= 1;
        }
        match result {
            Ok((ForwardReply::Body, body)) => return Some(Ok(Reply::Body(body))),
            Ok((ForwardReply::Finished(result), _)) => return Some(result),
            Ok((ForwardReply::Unavailable(error), _)) if delivery.unknown_count == 0 => {
                return Some(Err(error));
            }
            Ok((ForwardReply::Unavailable(error), _)) => {
                return Some(Err(report_unknown_outcome(&error.message)));
            }
            Ok((ForwardReply::Redirect(route), _)) if self.cluster.record_route(shard, route) => {
                return None;
            }
            Ok(_) | Err(_) => delivery.failure_count += 1,
        }
        if delivery.failure_count.is_multiple_of(ATTEMPTS_PER_LOOKUP) {
            // This node may have missed the announcement of a seal.
            Box::pin(self.cluster.refresh_member(member.incarnation)).await;
        }
        None
    }

    /// The receiving side of `forward`. It never forwards again.
    pub(crate) async fn serve_forwarded(
        self: &Arc<Self>,
        sender: IncarnationId,
        forwarded: ForwardedRequest,
        body: Bytes,
    ) -> ForwardReply {
        let ForwardedRequest { attempt, route, database, credential, idempotency_key, operation } =
            forwarded;
        self.context.senders.record_progress(sender, attempt.first_open_id);
        let shard_id = database.get_shard(self.shard_count);
        if let Some(shard) =
            self.get_serving_shard(shard_id).filter(|shard| shard.epoch == route.epoch)
        {
            let request = Request { database, credential, idempotency_key, operation, body };
            match self.execute_on_shard(shard, request, Some(Origin { sender, attempt })).await {
                Ok(reply) => return ForwardReply::Finished(Ok(reply)),
                Err(Failure::Refused(error)) => return ForwardReply::Finished(Err(error)),
                Err(Failure::Moved) => {}
            }
        }
        // A sender bypasses the owner only if it is sealed. Without that news, this node would claim
        // each requested shard by itself, and read the segment indexes once for each.
        if let Some(owner) = route.owner.filter(|owner| *owner != self.incarnation) {
            self.cluster.record_seal(owner);
        }
        Box::pin(self.find_newer_route(shard_id, route))
            .await
            .map_or_else(ForwardReply::Unavailable, ForwardReply::Redirect)
    }
}
