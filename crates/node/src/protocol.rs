//! The requests that nodes send to each other, and their dispatch.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_cluster::{Received, Route, ShardRequest, encode_reply};
use flotilla_engine::CursorPosition;
use flotilla_format::{DatabaseName, IncarnationId, ShardId};
use flotilla_peer::{Message, MessageHandler};
use flotilla_runtime::Pool;
use flotilla_shard::Grant;
use serde::{Deserialize, Serialize};

use crate::ownership::{Preparation, Warming};
use crate::{Credential, ListQuery, Node, NodeError, Operation, PullReply, PullSummary, Reply};

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// The reply is a `ForwardReply`.
    Forward(ForwardedRequest),
    /// Asks the node to claim a shard whose route names no live owner. The reply is a newer route, or
    /// the error of the claim.
    FindRoute(ShardId, Route),
    /// The reply is a `ShardLoad` for each shard that has moved to the sender.
    RequestShards(ShardRequest),
    /// Asks the node to claim a stopped shard. The reply is the shard's route.
    ClaimShard(ShardId, Grant),
    /// The reply's body is a `Listing`.
    ListDatabases(ListQuery),
    /// The sender no longer waits for the forwarded request with this id, and will not repeat it.
    Abandon(ShardId, u64),
    /// Asks the node to replay a shard that it is about to get. The reply is `None` if it refuses.
    PrepareShard(Preparation),
    /// The reply is that of `Node::report_health`.
    CheckReadiness,
    /// The reply is a `DatabaseActivity` for each of the node's busiest databases, and its `DatabaseFailures`.
    MeasureActivity,
    /// The reply is that of `Node::warm_cache`.
    WarmCache(Warming),
    /// The sender has stored a report, and is about to abort.
    ReadAbortReports,
}

/// Identifies one attempt at a forwarded request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub request_id: u64,
    /// The number of earlier attempts whose outcome the sender does not know.
    pub unknown_count: u32,
    /// The sender has finished all requests below this one.
    pub first_open_id: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardedRequest {
    pub attempt: Attempt,
    /// The request runs in this epoch only, so a delayed copy cannot run under a later owner.
    pub route: Route,
    pub database: DatabaseName,
    pub credential: Credential,
    pub idempotency_key: Option<String>,
    pub operation: Operation,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ForwardReply {
    /// The result is `Reply::from_body` with the message's body, which saves two copies.
    Body(Option<CursorPosition>),
    /// The result is `PullReply::Entries` with the message's body. A copy in the header would be in no account.
    Entries(PullSummary),
    Finished(Result<Reply, NodeError>),
    /// The node does not serve the shard in the request's epoch. After an error, the shard cannot be
    /// loaded, so the outcome of earlier attempts is still unknown.
    Redirect(Result<Route, NodeError>),
}

#[async_trait]
impl MessageHandler for Node {
    async fn handle_message(&self, message: Message) -> Message {
        let node = self.get_arc();
        let (request, sender) = match node.cluster.receive(&message).await {
            Received::Reply(reply) => return reply,
            Received::Request(request, sender) => (request, sender),
        };
        let handling = dispatch_request(&node, request, sender, message.body);
        // An empty reply tells the sender that the outcome is unknown.
        node.runtime.run_until_cancelled(handling).await.unwrap_or_default()
    }
}

async fn dispatch_request(
    node: &Arc<Node>,
    request: PeerRequest,
    sender: IncarnationId,
    body: Bytes,
) -> Message {
    match request {
        PeerRequest::Forward(request) => {
            match node.router.serve_request(node, sender, request, body).await {
                ForwardReply::Finished(Ok(Reply::Body(body))) => {
                    encode_reply(&ForwardReply::Body(None), body)
                }
                ForwardReply::Finished(Ok(Reply::PartialBody(body, position))) => {
                    encode_reply(&ForwardReply::Body(Some(position)), body)
                }
                ForwardReply::Finished(Ok(Reply::Pull(PullReply::Entries(summary, entries)))) => {
                    encode_reply(&ForwardReply::Entries(summary), entries)
                }
                reply => encode_reply(&reply, Bytes::new()),
            }
        }
        PeerRequest::FindRoute(shard, route) => {
            encode_reply(&node.router.serve_route_request(node, shard, route).await, Bytes::new())
        }
        PeerRequest::Abandon(shard, request_id) => {
            node.executor.abandon_request(
                node.get_serving_shard(shard).as_deref(),
                sender,
                request_id,
            );
            encode_reply(&(), Bytes::new())
        }
        PeerRequest::PrepareShard(preparation) => {
            encode_reply(&node.prepare_replica(preparation).await, Bytes::new())
        }
        PeerRequest::WarmCache(warming) => {
            let reply = node.runtime.run_on(Pool::Background, node.clone().warm_cache(warming));
            encode_reply(&reply.await, Bytes::new())
        }
        PeerRequest::ReadAbortReports => {
            node.quarantines.invalidate();
            encode_reply(&node.quarantines.wait_until_current().await, Bytes::new())
        }
        PeerRequest::MeasureActivity => {
            encode_reply(&node.measure_own_activity().await, Bytes::new())
        }
        PeerRequest::CheckReadiness => encode_reply(&node.report_health(), Bytes::new()),
        PeerRequest::RequestShards(request) => {
            encode_reply(&node.balancer.give_shards(node, request).await, Bytes::new())
        }
        PeerRequest::ClaimShard(shard, grant) => {
            encode_reply(&node.claim_granted_shard(shard, grant).await, Bytes::new())
        }
        PeerRequest::ListDatabases(query) => {
            encode_reply(&(), node.encode_own_listing(query).await)
        }
    }
}
