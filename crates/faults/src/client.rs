use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use flotilla_checker::{Action, Request, Response};
use flotilla_testkit::{Client, Node, is_connect_error};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// Keeps requests to a paused node from using up the whole load's concurrency.
const MAX_REQUESTS_PER_NODE: usize = 96;

#[derive(Clone)]
struct Target {
    client: Client,
    permits: Arc<Semaphore>,
}

/// Sends the workload's requests over HTTP to a changeable set of nodes, without retries.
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

    fn select_target(&self, node_selector: usize) -> Target {
        let targets = self.targets.lock();
        let (earlier, later) = targets.split_at(node_selector % targets.len());
        let available = later.iter().chain(earlier).find(|t| t.permits.available_permits() > 0);
        available.unwrap_or(&later[0]).clone()
    }
}

#[async_trait]
impl flotilla_checker::Client for ClusterClient {
    async fn send_request(&self, request: Request) -> Response {
        let Target { client, permits } = self.select_target(request.node_selector);
        let _permit = permits.acquire().await;
        let admin_path = format!("/v1/namespaces/{}", request.database);
        let result = match request.action {
            Action::Create => {
                client.post_json(&format!("{admin_path}/create"), &serde_json::json!({})).await
            }
            Action::Delete => client.send_request("DELETE", &admin_path, &[], "").await,
            Action::Pipeline { body, idempotency_key } => {
                let path = format!("/db/{}/v3/pipeline", request.database);
                let header = idempotency_key.as_deref().map(|key| ("idempotency-key", key));
                client.send_request("POST", &path, header.as_slice(), body).await
            }
        };
        match result {
            Ok(response) => Response::from_http(response.status, response.body),
            Err(error) if is_connect_error(&error) => {
                Response::from_connect_error(&format!("{error:#}"))
            }
            Err(error) => Response::Unknown { message: format!("NO_RESPONSE: {error:#}") },
        }
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed()
    }
}
