//! Kept-alive HTTP/1 connections to one address.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{HOST, HeaderValue};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

type Connection = SendRequest<Full<Bytes>>;

pub enum SendError {
    /// No connection could be opened, so the server has not seen the request.
    NotSent(anyhow::Error),
    Broken(anyhow::Error),
}

pub struct ConnectionPool {
    address: SocketAddr,
    host: HeaderValue,
    /// Used in rotation, so that the server closes none as idle.
    idle_connections: Mutex<VecDeque<Connection>>,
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
            self.idle_connections.lock().push_back(connection);
        }
        Ok(())
    }

    pub fn close_idle_connections(&self) {
        self.idle_connections.lock().clear();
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
            let idle_connection = self.idle_connections.lock().pop_front();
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
            self.idle_connections.lock().push_back(connection);
            return Ok(Response::from_parts(head, body));
        }
    }
}
