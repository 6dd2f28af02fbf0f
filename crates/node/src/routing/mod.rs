//! Takes a request to the owner of its shard, and to the next owner if that one dies or moves it.
//!
//! No client retries, so a request waits while its shard has no owner. Repeating a forwarded request
//! is safe, because the owner logs a receipt with each change: see `execution::duplicates`.

mod cursor_relays;
mod destination;
mod forwarded_bodies;
mod open_requests;
mod retry;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::{CallError, Cluster, Member, Route};
use flotilla_format::{DatabaseName, IncarnationId, ShardId};
use flotilla_runtime::{Pool, Runtime, get_memory_pressure};
use flotilla_shard::{MAX_KEPT_RESPONSE_BYTES, OwnedShards, Shard};

pub use self::cursor_relays::MAX_CURSOR_PAUSE;
pub(crate) use self::cursor_relays::{CursorRelays, is_cursor_operation};
use self::destination::{Destination, DestinationKey, Destinations};
use self::forwarded_bodies::ForwardedBodies;
use self::open_requests::{OpenRequest, OpenRequests};
use self::retry::{Decision, RetryPolicy};
use crate::errors::Failure;
use crate::execution::{Executor, Origin};
use crate::protocol::{Attempt, ForwardReply, ForwardedRequest, PeerRequest};
use crate::statement_timeout::compute_statement_timeout;
use crate::{Credential, NodeConfig, NodeError, Operation, Reply, Request};

const ABANDON_TIMEOUT: Duration = Duration::from_secs(1);
/// The last part of the request timeout, in which a SQL request looks up its statement timeout.
const LOOKUP_TIME_DIVISOR: u32 = 4;
/// The cluster signals each change, so this only bounds a wait.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);

/// What the router needs from the code that claims and moves shards.
pub(crate) trait ShardClaims {
    /// Starts to claim `shard`, or to learn its owner. Returns the error of a recent failed claim.
    fn start_claim(&self, shard: ShardId) -> Result<(), NodeError>;

    /// Returns the route of `shard` for a peer that knows `stale_route`, after any claim or move.
    async fn find_newer_route(
        &self,
        shard: ShardId,
        stale_route: Route,
    ) -> Result<Route, NodeError>;
}

pub(crate) struct Router {
    runtime: Runtime,
    cluster: Arc<Cluster>,
    executor: Arc<Executor>,
    destinations: Destinations,
    open_requests: OpenRequests,
    forwarded_bodies: ForwardedBodies,
    forwarded_request_count: metrics::Counter,
    shard_count: u32,
    request_timeout: Duration,
    statement_timeout: Duration,
}

/// The progress of one request.
struct Delivery<'a> {
    request: Request,
    shard: ShardId,
    /// Set by the first attempt at a peer.
    open_request: Option<OpenRequest<'a>>,
    policy: RetryPolicy,
}

/// The result of a request, or `None` if it needs another attempt.
type AttemptResult = Option<Result<Reply, NodeError>>;

/// Tells the owner if the client disconnects or the request times out during a call, and when a response
/// has arrived that is large, or that the owner would keep behind a slow request.
struct PendingCall<'a> {
    router: &'a Router,
    /// `None` if the owner need not be told.
    member: Option<&'a Arc<Member>>,
    shard: ShardId,
    request_id: u64,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let Some(member) = self.member.cloned() else { return };
        let (runtime, cluster) = (self.router.runtime.clone(), self.router.cluster.clone());
        let request = PeerRequest::Abandon(self.shard, self.request_id);
        self.router.runtime.spawn(Pool::Foreground, async move {
            let call = cluster.call::<()>(&member, &request, Bytes::new());
            runtime.run_with_timeout(ABANDON_TIMEOUT, call).await;
        });
    }
}

impl Router {
    pub fn start(
        cluster: Arc<Cluster>,
        shards: Arc<OwnedShards>,
        executor: Arc<Executor>,
        shard_count: u32,
        config: &NodeConfig,
    ) -> Arc<Self> {
        let router = Arc::new(Self {
            runtime: executor.runtime.clone(),
            destinations: Destinations::new(cluster.clone(), shards),
            cluster,
            executor,
            open_requests: OpenRequests::default(),
            forwarded_bodies: ForwardedBodies::default(),
            forwarded_request_count: metrics::counter!("flotilla_forwarded_requests_total"),
            shard_count,
            request_timeout: config.request_timeout,
            statement_timeout: config.engine.statement_timeout,
        });
        router.runtime.spawn(Pool::Foreground, router.clone().watch_cluster());
        router
    }

    async fn watch_cluster(self: Arc<Self>) {
        loop {
            let change = self.cluster.wait_for_change(CHANGE_TIMEOUT);
            self.destinations.wake_requests();
            change.await;
        }
    }

    /// Executes `request` on the owner of its database. Dropping the future is safe.
    pub async fn execute_request(
        &self,
        claims: &impl ShardClaims,
        request: Request,
    ) -> Result<Reply, NodeError> {
        let database =
            matches!(request.operation, Operation::Sql(_)).then(|| request.database.clone());
        let mut delivery = self.create_delivery(request);
        let attempts = async {
            let mut attempts = pin!(self.run_attempts(claims, &mut delivery));
            let first_timeout = self.request_timeout - self.request_timeout / LOOKUP_TIME_DIVISOR;
            if let Some(result) = self.runtime.run_with_timeout(first_timeout, &mut attempts).await
            {
                return Ok(result);
            }
            // Boxed, so that it does not enlarge the future of each request.
            let timeout = Box::pin(self.wait_for_timeout(claims, database));
            tokio::select! {
                biased;
                result = attempts => Ok(result),
                timeout = timeout => Err(timeout),
            }
        };
        let cause = match self.runtime.run_until_cancelled(attempts).await {
            Some(Ok(result)) => return result,
            Some(Err(timeout)) => format!("the request timed out after {timeout:?}"),
            None => "the node was fenced".to_owned(),
        };
        Err(delivery.policy.create_error(&cause))
    }

    fn create_delivery(&self, request: Request) -> Delivery<'_> {
        let shard = request.database.get_shard(self.shard_count);
        Delivery { request, shard, open_request: None, policy: RetryPolicy::default() }
    }

    /// Waits for the last part of the request timeout, and returns the whole. A SQL request to `database` also gets the
    /// time by which its statement timeout exceeds the node's, if the owner and the store answer in that part.
    async fn wait_for_timeout(
        &self,
        claims: &impl ShardClaims,
        database: Option<DatabaseName>,
    ) -> Duration {
        let fetch_extension = async {
            let request = Request::new(database?, Credential::Admin, Operation::Describe);
            let Ok(Reply::Info(info)) =
                self.run_attempts(claims, &mut self.create_delivery(request)).await
            else {
                return None;
            };
            let timeout = compute_statement_timeout(
                self.statement_timeout,
                info.restrictions,
                info.size_bytes,
            );
            timeout.checked_sub(self.statement_timeout)
        };
        let lookup_time = self.request_timeout / LOOKUP_TIME_DIVISOR;
        let lookup = self.runtime.run_with_timeout(lookup_time, fetch_extension);
        let (extension, ()) = futures::join!(lookup, self.runtime.sleep(lookup_time));
        let Some(extension) = extension.flatten().filter(|extension| !extension.is_zero()) else {
            return self.request_timeout;
        };
        self.runtime.sleep(extension).await;
        self.request_timeout + extension
    }

    async fn run_attempts<'a>(
        &'a self,
        claims: &impl ShardClaims,
        delivery: &mut Delivery<'a>,
    ) -> Result<Reply, NodeError> {
        loop {
            let destination = self.destinations.find_destination(delivery.shard);
            let result = match &destination {
                Destination::Local(shard) => self.execute_locally(delivery, shard.clone()).await,
                Destination::Peer(member, route) => {
                    self.forward_request(delivery, member, *route).await
                }
                Destination::Claim => {
                    let error = claims.start_claim(delivery.shard).err();
                    error.map(|error| Err(delivery.policy.convert_error(error)))
                }
                Destination::Unknown(owner) => {
                    Box::pin(self.cluster.refresh_member(*owner)).await;
                    None
                }
                Destination::None => (self.cluster.is_draining())
                    .then(|| Err(delivery.policy.create_error("all nodes are shutting down"))),
            };
            if let Some(result) = result {
                return result;
            }
            let key = destination.get_key();
            drop(destination);
            // Boxed, so that retries do not enlarge the future of each request.
            Box::pin(self.wait_for_retry(delivery, key)).await;
        }
    }

    /// Waits until the shard's destination differs from `key`, or for the backoff.
    async fn wait_for_retry(&self, delivery: &mut Delivery<'_>, key: DestinationKey) {
        metrics::counter!("flotilla_request_retries_total").increment(1);
        let policy = &mut delivery.policy;
        let Some(change) = self.destinations.watch_destination(delivery.shard, key) else {
            return policy.reset_backoff();
        };
        let backoff = async {
            if let (_, Some(node), _) = key
                && policy.is_route_suspect()
            {
                self.cluster.refresh_member(node).await;
            }
            self.runtime.sleep_with_jitter(policy.take_backoff()).await;
        };
        if change.run_until_cancelled(backoff).await.is_none() {
            policy.reset_backoff();
        }
    }

    async fn execute_locally(
        &self,
        delivery: &mut Delivery<'_>,
        shard: Arc<Shard>,
    ) -> AttemptResult {
        let sender = self.cluster.own.incarnation;
        if delivery.policy.decide_attempt(sender) == Decision::GiveUp {
            return Some(Err(delivery.give_up()));
        }
        let attempt = delivery.begin_attempt().filter(|attempt| attempt.unknown_count > 0);
        let origin = attempt.map(|attempt| Origin { sender, attempt });
        match self.executor.execute_request(shard, delivery.request.clone(), origin).await {
            Ok(reply) => Some(Ok(reply)),
            Err(Failure::Refused(error)) => Some(Err(error)),
            Err(Failure::Moved) => {
                delivery.policy.record_answer(sender);
                None
            }
        }
    }

    async fn forward_request<'a>(
        &'a self,
        delivery: &mut Delivery<'a>,
        member: &Arc<Member>,
        route: Route,
    ) -> AttemptResult {
        let shard = delivery.shard;
        if route.owner != Some(member.incarnation) {
            return Box::pin(self.request_route(delivery, member, route)).await;
        }
        match delivery.policy.decide_attempt(member.incarnation) {
            Decision::Attempt => {}
            Decision::ProbeFirst => {
                let probe =
                    self.cluster.call::<()>(member, &PeerRequest::CheckReadiness, Bytes::new());
                Box::pin(probe).await.ok()?;
            }
            Decision::GiveUp => return Some(Err(delivery.give_up())),
        }
        delivery.open_request.get_or_insert_with(|| self.open_requests.open_request());
        let attempt = delivery.begin_attempt()?;
        let Request { database, credential, idempotency_key, operation, body } =
            delivery.request.clone();
        let forwarded =
            ForwardedRequest { attempt, route, database, credential, idempotency_key, operation };
        self.forwarded_request_count.increment(1);
        let request_id = attempt.request_id;
        let mut pending = PendingCall { router: self, member: Some(member), shard, request_id };
        let result = self.cluster.call(member, &PeerRequest::Forward(forwarded), body).await;
        if !matches!(&result, Ok((ForwardReply::Body(_), body))
            if body.len() > MAX_KEPT_RESPONSE_BYTES || self.open_requests.needs_own_report(request_id))
        {
            pending.member = None;
        }
        match result {
            Ok((ForwardReply::Body(position), body)) => {
                return Some(Ok(Reply::from_body(body, position)));
            }
            Ok((ForwardReply::Entries(summary), body)) => {
                return Some(Ok(Reply::Pull(crate::PullReply::Entries(summary, body))));
            }
            Ok((ForwardReply::Finished(result), _)) => return Some(result),
            Ok((ForwardReply::Redirect(result), _)) => {
                delivery.policy.record_answer(member.incarnation);
                return self.record_route(delivery, result);
            }
            // The request has not caused that owner's end.
            Err(CallError::Unknown) if member.has_store_fault() => {}
            Err(CallError::Unknown) => delivery.policy.record_no_answer(member.incarnation),
            Err(_) => delivery.policy.record_undelivered(),
        }
        None
    }

    /// Asks `member` to claim a shard without an owner. It could not execute the request in the epoch
    /// of `route`, so it does not get the body.
    async fn request_route(
        &self,
        delivery: &Delivery<'_>,
        member: &Arc<Member>,
        route: Route,
    ) -> AttemptResult {
        let request = PeerRequest::FindRoute(delivery.shard, route);
        let call = self.cluster.call(member, &request, Bytes::new());
        let key = Destination::Peer(member.clone(), route).get_key();
        let change = self.destinations.watch_destination(delivery.shard, key)?;
        let (result, _) = change.run_until_cancelled(call).await?.ok()?;
        self.record_route(delivery, result)
    }

    fn record_route(&self, delivery: &Delivery, result: Result<Route, NodeError>) -> AttemptResult {
        let result = result.map(|route| self.cluster.record_route(delivery.shard, route));
        result.err().map(|error| Err(delivery.policy.convert_error(error)))
    }

    /// The receiving side of `forward_request`. It never forwards again.
    pub async fn serve_request(
        &self,
        claims: &impl ShardClaims,
        sender: IncarnationId,
        forwarded: ForwardedRequest,
        body: Bytes,
    ) -> ForwardReply {
        let ForwardedRequest { attempt, route, database, credential, idempotency_key, operation } =
            forwarded;
        let id = database.get_shard(self.shard_count);
        let shard = self.destinations.find_local_shard(id);
        if let Some(shard) = shard.filter(|shard| shard.epoch == route.epoch) {
            let body = match operation {
                Operation::Sql(_) => {
                    self.forwarded_bodies.admit_body(&database, body, get_memory_pressure())
                }
                _ => Some(body),
            };
            // With an unchanged route, the request waits at its sender, which repeats it after a backoff.
            let Some(body) = body else { return ForwardReply::Redirect(Ok(route)) };
            let request = Request { database, credential, idempotency_key, operation, body };
            let origin = Some(Origin { sender, attempt });
            match self.executor.execute_request(shard, request, origin).await {
                Ok(reply) => return ForwardReply::Finished(Ok(reply)),
                Err(Failure::Refused(error)) => return ForwardReply::Finished(Err(error)),
                Err(Failure::Moved) => {}
            }
        }
        ForwardReply::Redirect(Box::pin(claims.find_newer_route(id, route)).await)
    }

    /// The receiving side of `request_route`.
    pub async fn serve_route_request(
        &self,
        claims: &impl ShardClaims,
        shard: ShardId,
        route: Route,
    ) -> Result<Route, NodeError> {
        // A sender bypasses the owner only if it is sealed. Without that news, this node would claim
        // each requested shard by itself, and read the segment indexes once for each.
        if let Some(owner) = route.owner {
            self.cluster.record_seal(owner);
        }
        claims.find_newer_route(shard, route).await
    }
}

impl Delivery<'_> {
    /// Returns `None` if the request has never been forwarded.
    fn begin_attempt(&mut self) -> Option<Attempt> {
        let unknown_count = self.policy.begin_attempt();
        let OpenRequest { id, first_open_id, .. } = *self.open_request.as_ref()?;
        Some(Attempt { request_id: id, unknown_count, first_open_id })
    }

    fn give_up(&self) -> NodeError {
        metrics::counter!("flotilla_requests_given_up_total").increment(1);
        let database = &self.request.database;
        tracing::warn!(%database, "giving up a request during which two owners have failed");
        self.policy.create_error(&format!("two owners of {database} failed during the request"))
    }
}
