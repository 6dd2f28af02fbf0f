//! Opens outgoing connections.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures::future::select_all;
use rustls::pki_types::ServerName;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

use crate::connection::{ConnectionKind, Stream, prepare_socket};
use crate::key::{SERVER_NAME, is_version_mismatch, require_version};
use crate::{PeerKey, TransportError};

/// Attempts overlap: a later one succeeds soon after a partition heals, while an earlier one gives
/// a busy peer time to answer.
const ATTEMPT_PERIOD: Duration = Duration::from_millis(500);
const ATTEMPT_COUNT: u32 = 4;

pub struct Dialer {
    pub key: PeerKey,
    /// The source of outgoing connections, unless it is the unspecified address.
    pub local_ip: IpAddr,
}

impl Dialer {
    pub async fn connect(
        &self,
        address: &str,
        kind: ConnectionKind,
    ) -> Result<Stream, TransportError> {
        let attempts = (0..ATTEMPT_COUNT).map(|attempt_index| {
            Box::pin(async move {
                if attempt_index > 0 {
                    sleep(ATTEMPT_PERIOD * attempt_index).await;
                }
                self.open_stream(address, kind).await
            })
        });
        let result = match timeout(ATTEMPT_PERIOD * ATTEMPT_COUNT, select_all(attempts)).await {
            Ok((result, ..)) => result,
            Err(_) => Err(ErrorKind::TimedOut.into()),
        };
        result.map_err(|error| match error.kind() {
            _ if is_version_mismatch(&error) => TransportError::VersionMismatch,
            // A process that is exiting, or a proxy in front of a dead one, accepts and then closes.
            ErrorKind::ConnectionRefused
            | ErrorKind::ConnectionReset
            | ErrorKind::BrokenPipe
            | ErrorKind::UnexpectedEof => TransportError::Refused,
            ErrorKind::InvalidData => TransportError::Failed(format!(
                "{address} is not the peer address of a node of this cluster: {error}"
            )),
            _ => TransportError::Failed(format!("cannot connect to {address}: {error}")),
        })
    }

    async fn open_stream(&self, address: &str, kind: ConnectionKind) -> io::Result<Stream> {
        let mut socket = prepare_socket(self.connect_to_host(address).await?)?;
        socket.write_all(&kind.get_preamble()).await?;
        let server_name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
        let stream = self.key.connector.connect(server_name, socket).await?;
        require_version(stream.get_ref().1)?;
        Ok(stream.into())
    }

    async fn connect_to_host(&self, address: &str) -> io::Result<TcpStream> {
        let mut result = Err(io::Error::other("the host name has no address"));
        for target in lookup_host(address).await? {
            result = self.connect_to_ip(target).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn connect_to_ip(&self, target: SocketAddr) -> io::Result<TcpStream> {
        let socket = if target.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if !self.local_ip.is_unspecified() && self.local_ip.is_ipv4() == target.is_ipv4() {
            socket.bind(SocketAddr::new(self.local_ip, 0))?;
        }
        socket.connect(target).await
    }
}
