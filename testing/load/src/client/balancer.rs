//! The nodes and their health, as a load balancer sees them.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::data::content::derive_seed;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Node {
    url: String,
    pub address: SocketAddr,
    /// For the admin API and metrics, outside the measurement.
    pub admin_client: flotilla_testkit::Client,
    is_healthy: AtomicBool,
    /// The start and end of each period in which the node was skipped.
    outages: Mutex<Vec<(Instant, Option<Instant>)>>,
}

impl Node {
    pub fn is_healthy(&self) -> bool {
        self.is_healthy.load(Relaxed)
    }

    pub fn set_health(&self, is_healthy: bool) {
        let mut outages = self.outages.lock();
        if self.is_healthy.swap(is_healthy, Relaxed) == is_healthy {
            return;
        }
        match outages.last_mut() {
            Some((_, end)) if is_healthy => *end = Some(Instant::now()),
            _ => outages.push((Instant::now(), None)),
        }
    }

    async fn check_health(&self) {
        let client = self.admin_client.with_timeout(HEALTH_CHECK_TIMEOUT);
        self.set_health(client.check_health().await.is_ok());
    }

    pub fn get_outages(&self) -> Vec<(Instant, Option<Instant>)> {
        self.outages.lock().clone()
    }
}

pub struct Balancer {
    pub nodes: Vec<Node>,
    pub admin_token: String,
    /// The number of requests that went to another node than the one first drawn.
    pub rerouted_count: AtomicU64,
}

impl Balancer {
    pub fn new(urls: &[String], admin_token: String) -> Result<Arc<Self>> {
        let create_node = |url: &String| {
            let address = resolve_url(url)?;
            Ok(Node {
                url: url.trim_end_matches('/').to_owned(),
                address,
                admin_client: flotilla_testkit::Client::new(
                    format!("http://{address}"),
                    Some(&admin_token),
                ),
                is_healthy: AtomicBool::new(true),
                outages: Mutex::default(),
            })
        };
        let nodes = urls.iter().map(create_node).collect::<Result<_>>()?;
        Ok(Arc::new(Self { nodes, admin_token, rerouted_count: AtomicU64::new(0) }))
    }

    /// Maps `random_value` to a node other than `excluded_node`, to a healthy one if there is any.
    pub fn choose_node(&self, random_value: u64, excluded_node: Option<usize>) -> usize {
        let is_usable =
            |&index: &usize| self.nodes[index].is_healthy() && Some(index) != excluded_node;
        let first_choice = (random_value % self.nodes.len() as u64) as usize;
        if is_usable(&first_choice) {
            return first_choice;
        }
        let usable_nodes: Vec<_> = (0..self.nodes.len()).filter(is_usable).collect();
        if usable_nodes.is_empty() {
            return first_choice;
        }
        usable_nodes[(derive_seed(random_value, 0) % usable_nodes.len() as u64) as usize]
    }

    pub fn find_node(&self, url: &[u8]) -> Option<usize> {
        self.nodes.iter().position(|node| node.url.as_bytes() == url)
    }

    pub async fn check_nodes(&self) {
        join_all(self.nodes.iter().map(Node::check_health)).await;
    }

    /// Never returns.
    pub async fn run_health_checks(self: Arc<Self>) {
        let checks = self.nodes.iter().map(|node| async {
            loop {
                tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
                node.check_health().await;
            }
        });
        join_all(checks).await;
    }

    /// Returns the peer address of each database's owner, by database name.
    pub async fn list_owners(&self) -> Result<BTreeMap<String, String>> {
        let entries = self.list_databases().await?;
        let parse_entry = |entry: &serde_json::Value| {
            Some((entry["name"].as_str()?.to_owned(), entry["owner"].as_str()?.to_owned()))
        };
        entries
            .iter()
            .map(parse_entry)
            .collect::<Option<_>>()
            .context("a listing entry has no owner")
    }

    pub async fn sum_database_bytes(&self) -> Result<u64> {
        let sizes =
            self.list_databases().await?.into_iter().map(|entry| entry["size_bytes"].as_u64());
        sizes.sum::<Option<_>>().context("a listing entry has no size")
    }

    async fn list_databases(&self) -> Result<Vec<serde_json::Value>> {
        let client = &self.nodes[self.choose_node(0, None)].admin_client;
        let mut listing = client.get_json("/v1/namespaces").await?;
        serde_json::from_value(listing["namespaces"].take())
            .context("the listing has no namespaces")
    }
}

pub fn resolve_url(url: &str) -> Result<SocketAddr> {
    let authority = url.strip_prefix("http://").map(|rest| rest.trim_end_matches('/'));
    let address = authority.and_then(|authority| authority.to_socket_addrs().ok()?.next());
    address.with_context(|| format!("cannot resolve {url:?}, expected http://HOST:PORT"))
}
