//! TCP proxies between peers. Each node advertises its proxy, which identifies the connecting node
//! by the source address.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::subnet::{PEER_PORT, PROXY_PORT, get_node_index};

const BUFFER_BYTES: usize = 64 << 10;

/// The state of the connections that one node opens to another. Blocked data gets no reply and no
/// reset. It is delivered late if the link is restored, as TCP retransmission would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Connected,
    Blocked,
    /// Requests arrive, and their responses do not.
    ResponsesBlocked,
}

/// The indexes of the connecting node and of the accepting node.
type Link = (usize, usize);

#[derive(Clone, Default)]
pub struct PeerNetwork {
    links: watch::Sender<BTreeMap<Link, LinkState>>,
    blocked_transfer_count: Arc<AtomicU64>,
}

impl PeerNetwork {
    pub fn set_link_state(&self, source_index: usize, target_index: usize, state: LinkState) {
        self.links.send_modify(|links| {
            links.insert((source_index, target_index), state);
        });
    }

    /// Blocks both directions between `node_index` and each of `peer_indexes`.
    pub fn partition_node(&self, node_index: usize, peer_indexes: impl IntoIterator<Item = usize>) {
        for peer_index in peer_indexes {
            self.set_link_state(node_index, peer_index, LinkState::Blocked);
            self.set_link_state(peer_index, node_index, LinkState::Blocked);
        }
    }

    pub fn restore_links(&self) {
        self.links.send_modify(BTreeMap::clear);
    }

    /// Returns how often data has been blocked, which shows that a cut had an effect.
    pub fn get_blocked_transfer_count(&self) -> u64 {
        self.blocked_transfer_count.load(Ordering::Relaxed)
    }

    /// Runs the proxy of the node at `ip`. Connections are refused once the handle is dropped.
    pub(crate) async fn start_proxy(&self, ip: Ipv4Addr) -> io::Result<AbortOnDropHandle<()>> {
        let listener = TcpListener::bind((ip, PROXY_PORT)).await?;
        let network = self.clone();
        Ok(AbortOnDropHandle::new(tokio::spawn(async move {
            while let Ok((stream, SocketAddr::V4(source))) = listener.accept().await {
                let link = (get_node_index(*source.ip()), get_node_index(ip));
                tokio::spawn(network.clone().relay_connection(stream, link, ip));
            }
        })))
    }

    async fn relay_connection(
        self,
        mut source: TcpStream,
        link: Link,
        target_ip: Ipv4Addr,
    ) -> io::Result<()> {
        let passes_requests = |state| state != LinkState::Blocked;
        let passes_responses = |state| state == LinkState::Connected;
        self.wait_for_link(link, passes_requests).await;
        let mut target = TcpStream::connect((target_ip, PEER_PORT)).await?;
        source.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let (source_reader, source_writer) = source.split();
        let (target_reader, target_writer) = target.split();
        // Both directions run to their end, so blocked data can arrive after its sender has died.
        let (request_result, response_result) = tokio::join!(
            self.relay_bytes(source_reader, target_writer, link, passes_requests),
            self.relay_bytes(target_reader, source_writer, link, passes_responses),
        );
        request_result.and(response_result)
    }

    async fn relay_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        link: Link,
        is_passing: fn(LinkState) -> bool,
    ) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
            self.wait_for_link(link, is_passing).await;
            if byte_count == 0 {
                return writer.shutdown().await;
            }
            writer.write_all(&buffer[..byte_count]).await?;
        }
    }

    async fn wait_for_link(&self, link: Link, is_passing: fn(LinkState) -> bool) {
        let is_open = |links: &BTreeMap<Link, LinkState>| {
            links.get(&link).is_none_or(|state| is_passing(*state))
        };
        if !is_open(&self.links.borrow()) {
            self.blocked_transfer_count.fetch_add(1, Ordering::Relaxed);
            let _ = self.links.subscribe().wait_for(is_open).await;
        }
    }
}
