//! Keeps connections to one endpoint, each of which carries one request at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use http::{Method, Request, Response};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tower::BoxError;

use super::connection::{Connection, Connector, RequestBody};
use super::errors::{describe_connection_error, describe_transport_error};
use crate::StoreError;

/// S3 closes connections that are idle for 5 s or more, which would fail the next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The time in which a close arrives after its response.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_IDLE_COUNT: usize = 256;

#[derive(Default)]
struct PoolState {
    /// With the end of their last requests. The newest is used first, so that those of a past burst expire.
    idle: VecDeque<(Connection, Instant)>,
    waiters: VecDeque<oneshot::Sender<Connection>>,
}

pub(super) struct ConnectionPool {
    connector: Connector,
    state: Mutex<PoolState>,
}

impl ConnectionPool {
    pub fn new(connector: Connector) -> Arc<Self> {
        Arc::new(Self { connector, state: Mutex::default() })
    }

    /// Dropping the future closes its connection.
    pub async fn send_request(
        self: &Arc<Self>,
        request: Request<RequestBody>,
    ) -> Result<Response<Bytes>, StoreError> {
        let mut connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => Box::pin(self.wait_for_connection())
                .await
                .map_err(|error| describe_connection_error(&*error))?,
        };
        let is_put = request.method() == Method::PUT;
        let response = connection.send_request(request).await.map_err(|error| {
            StoreError::Unanswered(describe_transport_error("the connection broke", &error))
        })?;
        if is_put && response.status().is_client_error() {
            self.release_after_delay(connection);
        } else if connection.is_usable() {
            self.release_connection(connection);
        } else if response.status().as_u16() < 500 {
            // S3 closes a connection after 100 requests. Unless it is replaced in advance, one request in 100 of a
            // busy client finds none.
            drop(self.start_connection());
        }
        Ok(response)
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        let now = Instant::now();
        loop {
            let mut state = self.state.lock();
            let expired_count = state.idle.partition_point(|(_, time)| *time + IDLE_TIMEOUT <= now);
            let expired_connections: Vec<_> = state.idle.drain(..expired_count).collect();
            let newest = state.idle.pop_back();
            drop((state, expired_connections));
            let (mut connection, _) = newest?;
            if connection.is_usable() {
                return Some(connection);
            }
        }
    }

    /// Opens a connection, but takes any other that becomes free first.
    async fn wait_for_connection(self: &Arc<Self>) -> Result<Connection, BoxError> {
        metrics::counter!("flotilla_store_connection_waits_total").increment(1);
        let (sender, released_connection) = oneshot::channel();
        {
            let waiters = &mut self.state.lock().waiters;
            while waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            waiters.push_back(sender);
        }
        match select(released_connection, self.start_connection()).await {
            Either::Left((connection, _)) => Ok(connection?),
            Either::Right((connection, _)) => connection?,
        }
    }

    /// The connection joins the pool if the receiver is dropped.
    fn start_connection(self: &Arc<Self>) -> oneshot::Receiver<Result<Connection, BoxError>> {
        let (pool, (mut sender, receiver)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            let result = pool.connector.open_connection(sender.closed()).await;
            if let Err(Ok(connection)) = sender.send(result) {
                pool.release_connection(connection);
            }
        });
        receiver
    }

    /// MinIO closes the connection of a PUT that it has rejected, without announcing that. The read that settles the
    /// rejection would cross the close each time.
    fn release_after_delay(self: &Arc<Self>, mut connection: Connection) {
        let pool = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(CLOSE_TIMEOUT).await;
            if connection.is_usable() {
                pool.release_connection(connection);
            }
        });
    }

    fn release_connection(&self, mut connection: Connection) {
        let mut state = self.state.lock();
        while let Some(waiter) = state.waiters.pop_front() {
            match waiter.send(connection) {
                Ok(()) => return,
                Err(unsent_connection) => connection = unsent_connection,
            }
        }
        if state.idle.len() < MAX_IDLE_COUNT {
            state.idle.push_back((connection, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests;
