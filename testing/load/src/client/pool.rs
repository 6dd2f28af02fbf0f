//! Kept-alive HTTP/1 connections to one address.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{HOST, HeaderValue};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

/// Below the idle timeouts of the node and of the test store.
const MAX_IDLE_TIME: Duration = Duration::from_secs(5);

type Connection = SendRequest<Full<Bytes>>;

pub enum SendError {
    /// No connection could be opened, so the server has not seen the request.
    NotSent(anyhow::Error),
    Broken(anyhow::Error),
}

pub struct ConnectionPool {
    address: SocketAddr,
    host: HeaderValue,
    /// With the time of the last use, in ascending order.
    idle_connections: Mutex<VecDeque<(Instant, Connection)>>,
    request_permits: Semaphore,
}

impl ConnectionPool {
    pub fn new(address: SocketAddr, max_connection_count: usize) -> Self {
        Self {
            address,
            host: address.to_string().try_into().expect("an address is a valid header value"),
            idle_connections: Mutex::default(),
            request_permits: Semaphore::new(max_connection_count),
        }
    }

    pub async fn open_connections(&self, count: usize) -> anyhow::Result<()> {
        for _ in 0..count.min(self.request_permits.available_permits()) {
            let connection = self.connect().await?;
            self.add_idle_connection(connection);
        }
        Ok(())
    }

    pub fn close_idle_connections(&self) {
        self.idle_connections.lock().clear();
    }

    fn add_idle_connection(&self, connection: Connection) {
        self.idle_connections.lock().push_back((Instant::now(), connection));
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        // Each timeout closes a connection. In TIME_WAIT, those would use up the ephemeral ports.
        stream.set_zero_linger()?;
        let (connection, driver) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(connection)
    }

    /// Dropping the future closes its connection.
    pub async fn send_request(
        &self,
        mut request: Request<Full<Bytes>>,
    ) -> Result<Response<Bytes>, SendError> {
        request.headers_mut().insert(HOST, self.host.clone());
        let _permit = self.request_permits.acquire().await;
        loop {
            let idle_connection =
                take_idle_connection(&mut self.idle_connections.lock(), Instant::now());
            let is_reused = idle_connection.is_some();
            let mut connection = match idle_connection {
                Some(connection) => connection,
                None => self.connect().await.map_err(SendError::NotSent)?,
            };
            // If the connection is closed, `try_send_request` returns the request.
            let _ = connection.ready().await;
            let response = match connection.try_send_request(request).await {
                Ok(response) => response,
                Err(mut error) => match error.take_message() {
                    Some(unsent_request) if is_reused => {
                        request = unsent_request;
                        continue;
                    }
                    Some(_) => return Err(SendError::NotSent(error.into_error().into())),
                    None => return Err(SendError::Broken(error.into_error().into())),
                },
            };
            let (head, body) = response.into_parts();
            let body = body.collect().await;
            let body = body.map_err(|error| SendError::Broken(error.into()))?.to_bytes();
            self.add_idle_connection(connection);
            return Ok(Response::from_parts(head, body));
        }
    }
}

/// Takes the most recently used connection, whose buffers are still in the processor's caches.
/// One that has been idle for `MAX_IDLE_TIME` comes first, so that the server does not close it.
fn take_idle_connection<T>(connections: &mut VecDeque<(Instant, T)>, now: Instant) -> Option<T> {
    let is_expiring = now >= connections.front()?.0 + MAX_IDLE_TIME;
    let entry = if is_expiring { connections.pop_front() } else { connections.pop_back() };
    entry.map(|(_, connection)| connection)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newest_connection_is_taken_unless_the_oldest_is_expiring() {
        let start_time = Instant::now();
        let create_entry = |index| (start_time + Duration::from_secs(index), index);
        let mut connections = (0..3).map(create_entry).collect();
        let now = start_time + MAX_IDLE_TIME;
        let order: Vec<_> =
            std::iter::from_fn(|| take_idle_connection(&mut connections, now)).collect();
        assert_eq!(order, [0, 2, 1]);
    }
}
