//! The measured path to the cluster: requests over the public protocol to a random healthy node.

pub mod balancer;
pub mod hrana;
pub mod pool;
pub mod resource_retries;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};

use self::balancer::Balancer;
use self::hrana::{ErrorBody, StatementResult, decode_results};
use self::pool::{ConnectionPool, SendError};
use crate::data::dataset::Database;
use crate::data::ledger::Effect;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const UNMEASURED_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Success,
    /// An error response, or no node accepted a connection. The request had no effect.
    Refused,
    /// The connection broke, or the node reported an unknown outcome.
    Unknown,
    TimedOut,
    /// The response violates a promise.
    Wrong,
}

#[derive(Debug)]
pub struct Failure {
    pub outcome: Outcome,
    /// One of few values, by which failures are counted.
    pub kind: String,
    pub message: String,
}

impl Failure {
    pub fn new(outcome: Outcome, kind: impl Into<String>, message: impl ToString) -> Self {
        Self { outcome, kind: kind.into(), message: message.to_string() }
    }

    pub fn from_wrong_answer(error: anyhow::Error) -> Self {
        Self::new(Outcome::Wrong, "wrong answer", format!("{error:#}"))
    }

    pub fn from_timeout() -> Self {
        Self::new(Outcome::TimedOut, "timeout", "no response before the deadline")
    }

    /// Adds the effect on the database of the failed request, if that request could commit.
    pub fn pair_with_effect(self) -> (Self, Effect) {
        let effect =
            if self.outcome == Outcome::Refused { Effect::NotApplied } else { Effect::Unknown };
        (self, effect)
    }
}

impl From<SendError> for Failure {
    fn from(error: SendError) -> Self {
        match error {
            SendError::NotSent(error) => Self::new(Outcome::Refused, "no connection", error),
            SendError::Broken(error) => {
                Self::new(Outcome::Unknown, "broken connection", format!("{error:#}"))
            }
        }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.kind, self.message)
    }
}

impl std::error::Error for Failure {}

/// Where one request goes and how long it may take.
pub struct Route {
    pub random_value: u64,
    pub excluded_node: Option<usize>,
    pub deadline: Instant,
    /// Set to the index of the node that the request went to.
    pub node: usize,
    /// Set to the size of the request's body.
    pub body_bytes: u32,
    pub idempotency_key: Option<u64>,
    /// Whether the request goes to the database's last known owner, if that is healthy.
    pub prefers_owner: bool,
    /// How often a response with status 429 is followed at once by a repetition.
    pub retry_count: u32,
    /// The index of the last known owner. A response that names an owner replaces it.
    owner_index: Option<usize>,
}

impl Route {
    pub fn new(random_value: u64, deadline: Instant) -> Self {
        Self {
            random_value,
            excluded_node: None,
            deadline,
            node: 0,
            body_bytes: 0,
            idempotency_key: None,
            prefers_owner: false,
            retry_count: 0,
            owner_index: None,
        }
    }
}

/// The connections of one tokio runtime.
pub struct Client {
    pub balancer: Arc<Balancer>,
    /// Of `post_with_retries`.
    pub unmeasured_timeout: Duration,
    pools: Vec<ConnectionPool>,
}

impl Client {
    pub fn new(balancer: Arc<Balancer>, max_connections_per_node: usize) -> Self {
        let addresses = balancer.nodes.iter().map(|node| node.address);
        let pools = addresses.map(|address| ConnectionPool::new(address, max_connections_per_node));
        Self { pools: pools.collect(), balancer, unmeasured_timeout: UNMEASURED_TIMEOUT }
    }

    /// Opens `count` connections in total. Nodes that are down are left out.
    pub async fn open_connections(&self, count: usize) {
        for (pool, node) in self.pools.iter().zip(&self.balancer.nodes) {
            if node.is_healthy()
                && pool.open_connections(count.div_ceil(self.pools.len())).await.is_err()
            {
                node.set_health(false);
            }
        }
    }

    /// Returns the body of a response with status 200. Without `token`, sends the admin token.
    pub async fn post(
        &self,
        route: &mut Route,
        path: &str,
        token: Option<&str>,
        body: Bytes,
    ) -> Result<Bytes, Failure> {
        let authorization = format!("Bearer {}", token.unwrap_or(&self.balancer.admin_token));
        route.body_bytes = body.len() as u32;
        let deadline = route.deadline.into();
        let exchange = async {
            let first_choice = (route.random_value % self.pools.len() as u64) as usize;
            if !self.balancer.nodes[first_choice].is_healthy() {
                self.balancer.rerouted_count.fetch_add(1, Relaxed);
                // A node that lost power has not closed these. If no node is healthy, they are still in use.
                if self.balancer.nodes.iter().any(|node| node.is_healthy()) {
                    self.pools[first_choice].close_idle_connections();
                }
            }
            for _ in 0..self.pools.len() {
                let is_usable = |&index: &usize| {
                    self.balancer.nodes[index].is_healthy() && Some(index) != route.excluded_node
                };
                route.node = route.owner_index.filter(is_usable).unwrap_or_else(|| {
                    self.balancer.choose_node(route.random_value, route.excluded_node)
                });
                let mut request = hyper::Request::post(path);
                if let Some(key) = route.idempotency_key {
                    request = request.header("idempotency-key", format!("{key:032x}"));
                }
                let request = request
                    .header(AUTHORIZATION, &authorization)
                    .header(CONTENT_TYPE, "application/json")
                    .body(Full::new(body.clone()))
                    .map_err(|error| Failure::new(Outcome::Refused, "invalid request", error))?;
                match self.pools[route.node].send_request(request).await {
                    Err(SendError::NotSent(error)) if is_node_down(&error) => {
                        self.balancer.nodes[route.node].set_health(false);
                        self.balancer.rerouted_count.fetch_add(1, Relaxed);
                    }
                    result => return Ok(result?),
                }
            }
            Err(Failure::new(Outcome::Refused, "no connection", "no node accepts connections"))
        };
        let result = tokio::time::timeout_at(deadline, exchange).await;
        let response = result.unwrap_or_else(|_| Err(Failure::from_timeout()))?;
        if route.prefers_owner {
            let owner_url = response.headers().get("flotilla-owner");
            route.owner_index = owner_url.and_then(|url| self.balancer.find_node(url.as_bytes()));
        }
        match (response.status().as_u16(), response.into_body()) {
            (200, body) => Ok(body),
            (status, body) => Err(serde_json::from_slice::<ErrorBody>(&body)
                .unwrap_or_default()
                .into_failure(status)),
        }
    }

    /// Sends a body from `hrana::encode_statements`.
    pub async fn execute_pipeline(
        &self,
        route: &mut Route,
        database: &Database,
        body: Bytes,
    ) -> Result<Vec<StatementResult>, Failure> {
        decode_results(&self.post_pipeline(route, database, body).await?)
    }

    pub async fn post_pipeline(
        &self,
        route: &mut Route,
        database: &Database,
        body: Bytes,
    ) -> Result<Bytes, Failure> {
        let path = format!("/db/{}/v2/pipeline", database.name);
        if route.prefers_owner {
            route.owner_index = *database.owner_index.lock();
        }
        let result = loop {
            match self.post(route, &path, database.token.as_deref(), body.clone()).await {
                Err(failure) if route.retry_count > 0 && failure.kind.starts_with("429") => {
                    route.retry_count -= 1;
                }
                result => break result,
            }
        };
        if route.prefers_owner {
            *database.owner_index.lock() = route.owner_index;
        }
        result
    }

    /// For requests outside the measurement. Repeats the request while the cluster is unavailable
    /// or overloaded, and if `is_idempotent` also after an unknown outcome.
    pub async fn post_with_retries(
        &self,
        path: &str,
        token: Option<&str>,
        body: Bytes,
        is_idempotent: bool,
    ) -> Result<Bytes, Failure> {
        let deadline = Instant::now() + self.unmeasured_timeout;
        loop {
            let mut route = Route::new(rand::random(), deadline);
            let failure = match self.post(&mut route, path, token, body.clone()).await {
                Ok(body) => return Ok(body),
                Err(failure) => failure,
            };
            let is_transient = match failure.outcome {
                Outcome::Refused => ["429", "503", "no connection"]
                    .iter()
                    .any(|kind| failure.kind.starts_with(kind)),
                _ => is_idempotent,
            };
            if !is_transient || Instant::now() + RETRY_INTERVAL >= deadline {
                return Err(failure);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    pub async fn execute_with_retries(
        &self,
        database: &Database,
        body: Bytes,
        is_idempotent: bool,
    ) -> Result<Vec<StatementResult>, Failure> {
        let (path, token) =
            (format!("/db/{}/v2/pipeline", database.name), database.token.as_deref());
        decode_results(&self.post_with_retries(&path, token, body, is_idempotent).await?)
    }
}

/// Distinguishes a node's failure from the generator's lack of descriptors or ports.
fn is_node_down(error: &anyhow::Error) -> bool {
    use rustix::io::Errno;
    let errno = error.downcast_ref().and_then(Errno::from_io_error);
    !matches!(errno, Some(Errno::MFILE | Errno::NFILE | Errno::ADDRNOTAVAIL))
}
