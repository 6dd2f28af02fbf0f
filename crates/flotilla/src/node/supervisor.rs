//! Runs one incarnation after another, until the node is drained.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flotilla_node::{Node, NodeConfig, NodeServices};
use flotilla_peer::{PeerKey, TcpTransport, serve_peers};
use flotilla_server::{Server, ServerConfig};
use rustix::io::{Errno, fcntl_dupfd_cloexec};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

/// The time in which a keep-alive client can send one more request and be told to reconnect. A
/// request that crosses the close of its connection fails with an unknown outcome.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// The time in which a fenced incarnation's errors are sent to their clients.
const FENCED_RESPONSE_TIMEOUT: Duration = Duration::from_millis(200);
/// How long new connections wait for the successor of a fenced incarnation, before their requests are refused.
const RESTART_TIMEOUT: Duration = Duration::from_secs(2);
const DESCRIPTOR_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Supervisor {
    pub services: NodeServices,
    pub node_config: NodeConfig,
    pub server_config: Arc<ServerConfig>,
    pub peer_listener: std::net::TcpListener,
    pub peer_key: PeerKey,
    pub transport: Arc<TcpTransport>,
    pub advertised_address: Option<String>,
}

impl Supervisor {
    /// The listeners stay open between incarnations, so new connections wait and are not refused.
    pub async fn run_incarnations(&self, client_listener: TcpListener) -> Result<()> {
        let client_listener = Arc::new(client_listener);
        let runtime = &self.services.runtime;
        let drain_request = &self.server_config.drain_request;
        let mut fenced_node = None;
        loop {
            let start = async {
                let duplicate = || fcntl_dupfd_cloexec(&self.peer_listener, 0);
                let peer_listener = retry_without_descriptors(duplicate).await?;
                let peer_listener = TcpListener::from_std(peer_listener.into())?;
                if let Some(address) = &self.advertised_address {
                    check_advertised_address(address, &self.transport, &peer_listener).await?;
                }
                let node = Node::start(self.services.clone(), self.node_config.clone()).await;
                anyhow::Ok((node, peer_listener.into_std()?))
            };
            let start = self.refuse_requests_during(start, fenced_node.take(), &client_listener);
            let Some(start) = drain_request.run_until_cancelled(start).await else { return Ok(()) };
            let (node, peer_listener) = start?;
            super::abort_report::set_reporting_node(&node);
            let incarnation = node.get_status().incarnation;
            tracing::info!(%incarnation, "started an incarnation");
            let peer_runtime = runtime.create_child();
            serve_peers(&peer_runtime, peer_listener, &self.peer_key, node.clone())
                .context("cannot serve the peer port")?;
            let config = self.server_config.clone();
            let mut server = Server::start(runtime, config, node.clone(), client_listener.clone());

            if drain_request.run_until_cancelled(node.wait_until_stopped()).await.is_none() {
                drop(client_listener);
                return self.drain_node(&node, server).await;
            }
            tracing::warn!(%incarnation, "the incarnation was fenced; closing its connections");
            server.stop_accepting().await;
            // A connection that opens in reaction to an error waits for the next incarnation.
            let discard = drain_request.run_until_cancelled(discard_backlog(&client_listener));
            let stop = async {
                server.stop(Duration::ZERO, FENCED_RESPONSE_TIMEOUT).await;
                peer_runtime.cancel();
            };
            tokio::join!(biased; discard, stop);
            fenced_node = Some(node);
        }
    }

    /// Runs `start`. If that is slow, as when the store hangs, it answers clients and health checks meanwhile.
    async fn refuse_requests_during<T>(
        &self,
        start: impl Future<Output = T>,
        fenced_node: Option<Arc<Node>>,
        listener: &Arc<TcpListener>,
    ) -> T {
        let mut start = pin!(start);
        let Some(node) = fenced_node else { return start.await };
        if let Ok(output) = timeout(RESTART_TIMEOUT, &mut start).await {
            return output;
        }
        let config = self.server_config.clone();
        let mut server = Server::start(&self.services.runtime, config, node, listener.clone());
        let output = start.await;
        server.stop_accepting().await;
        tokio::spawn(server.stop(DRAIN_IDLE_TIMEOUT, FENCED_RESPONSE_TIMEOUT));
        output
    }

    async fn drain_node(&self, node: &Arc<Node>, server: Server) -> Result<()> {
        tracing::info!("draining");
        let drain_timeout = self.node_config.drain_timeout;
        let drain = async {
            run_until_stopped(node, node.drain()).await;
            server.stop(DRAIN_IDLE_TIMEOUT, drain_timeout / 2).await;
            node.leave().await;
        };
        if timeout(drain_timeout, drain).await.is_err() {
            bail!(
                "the drain did not finish within --drain-timeout {:?}; other nodes will take over",
                drain_timeout
            );
        }
        tracing::info!("left the cluster");
        Ok(())
    }
}

/// The members would fence each incarnation whose address another node answers. An address that this node
/// cannot reach, as behind NAT, passes. No incarnation of this node may be serving `listener`.
async fn check_advertised_address(
    address: &str,
    transport: &TcpTransport,
    listener: &TcpListener,
) -> Result<()> {
    let is_taken = tokio::select! {
        is_listening = transport.is_peer_listening(address) => is_listening,
        _ = listener.accept() => false,
    };
    ensure!(!is_taken, "another node of this cluster answers at --advertise {address}");
    Ok(())
}

/// A node that is fenced while it drains has nothing left to hand over.
async fn run_until_stopped(node: &Node, step: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        () = step => {}
        () = node.wait_until_stopped() => {}
    }
}

/// Closes the connections that the fenced incarnation had not accepted. Their requests may have
/// waited through a pause of the process, and must not run after their clients' later ones.
async fn discard_backlog(listener: &TcpListener) {
    let accept = || rustix::net::accept(listener);
    while matches!(retry_without_descriptors(accept).await, Ok(_) | Err(Errno::CONNABORTED)) {}
}

/// A store outage, which often causes a fence, can also take the last descriptors for a while.
async fn retry_without_descriptors<T>(open: impl Fn() -> Result<T, Errno>) -> Result<T, Errno> {
    loop {
        match open() {
            Err(error @ (Errno::MFILE | Errno::NFILE)) => {
                tracing::warn!(%error, "the next incarnation waits for a free descriptor");
                sleep(DESCRIPTOR_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}
