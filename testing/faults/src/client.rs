use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use flotilla_checker::{Action, Request, Response};
use flotilla_testkit::{Client, Node, Response as HttpResponse, is_connect_error};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// Further requests go to another node if possible, so that a paused node does not use up the load's
/// concurrency. None waits here, because it could be the one that releases a write lock.
const MAX_REQUESTS_PER_NODE: usize = 96;

#[derive(Clone)]
struct Target {
    client: Client,
    permits: Arc<Semaphore>,
}

/// Sends the workload's requests over HTTP to a changeable set of nodes. Like a load balancer, it
/// tries the next node if one refuses the connection, and never repeats a request that was sent.
pub struct ClusterClient {
    targets: Mutex<Vec<Target>>,
    timeout: Duration,
    start_time: Instant,
}

impl ClusterClient {
    pub(crate) fn new(nodes: &[Arc<Node>], timeout: Duration, start_time: Instant) -> Self {
        Self::from_clients(nodes.iter().map(|node| node.client.clone()), timeout, start_time)
    }

    pub(crate) fn from_clients(
        clients: impl Iterator<Item = Client>,
        timeout: Duration,
        start_time: Instant,
    ) -> Self {
        let client = Self { targets: Mutex::default(), timeout, start_time };
        client.set_clients(clients);
        client
    }

    /// Later requests go only to `nodes`.
    pub fn set_targets(&self, nodes: &[Arc<Node>]) {
        self.set_clients(nodes.iter().map(|node| node.client.clone()));
    }

    fn set_clients(&self, clients: impl Iterator<Item = Client>) {
        let create_target = |client: Client| Target {
            client: client.with_timeout(self.timeout),
            permits: Arc::new(Semaphore::new(MAX_REQUESTS_PER_NODE)),
        };
        let targets: Vec<_> = clients.map(create_target).collect();
        assert!(!targets.is_empty(), "a client needs at least one node");
        *self.targets.lock() = targets;
    }

    /// Returns the nodes in the order in which a request tries them.
    fn order_targets(&self, node_selector: usize) -> Vec<Target> {
        let mut targets = self.targets.lock().clone();
        let first_index = node_selector % targets.len();
        targets.rotate_left(first_index);
        targets.sort_by_cached_key(|target| target.permits.available_permits() == 0);
        targets
    }
}

async fn send_over_http(client: &Client, request: &Request) -> anyhow::Result<HttpResponse> {
    let admin_path = format!("/v1/namespaces/{}", request.database);
    match &request.action {
        Action::Create => {
            client.post_json(&format!("{admin_path}/create"), &serde_json::json!({})).await
        }
        Action::Delete => client.send_request("DELETE", &admin_path, &[], "").await,
        Action::IssueToken => {
            let settings = serde_json::json!({"access": "rw"});
            client.post_json(&format!("{admin_path}/tokens"), &settings).await
        }
        Action::RevokeTokens => {
            client.post_json(&format!("{admin_path}/tokens/revoke"), &serde_json::json!({})).await
        }
        Action::Pipeline { body, idempotency_key } => {
            let token_client = request.token.as_deref().map(|token| client.with_token(Some(token)));
            let client = token_client.as_ref().unwrap_or(client);
            let path = format!("/db/{}/v3/pipeline", request.database);
            let header = idempotency_key.as_deref().map(|key| ("idempotency-key", key));
            client.send_request("POST", &path, header.as_slice(), body.clone()).await
        }
    }
}

#[async_trait]
impl flotilla_checker::Client for ClusterClient {
    async fn send_request(&self, request: Request) -> Response {
        for Target { client, permits } in self.order_targets(request.node_selector) {
            let _permit = permits.try_acquire();
            match send_over_http(&client, &request).await {
                Ok(response) => return Response::from_http(response.status, response.body),
                Err(error) if is_connect_error(&error) => {}
                Err(error) => {
                    return Response::Unknown { message: format!("NO_RESPONSE: {error:#}") };
                }
            }
        }
        Response::from_connect_error("no node accepts connections")
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed()
    }
}
