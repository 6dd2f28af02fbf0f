//! Accepts client connections for one incarnation, and closes them when it ends.

mod general;
mod http;
mod overhead;
mod small_requests;
mod socket;
#[cfg(test)]
mod tests;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use flotilla_node::Node;
use flotilla_runtime::{Pool, Runtime, is_memory_exhausted};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::sleep;

pub use overhead::{OverheadPool, is_authenticated, set_authenticated};
pub use tls::load_tls_acceptor;

use crate::budget::MemoryBudget;
use crate::exporter::RequestMetrics;
use crate::refusals::RefusalQueue;
use crate::routes::{build_fenced_routes, build_routes};
use crate::state::{ServerConfig, ServerState};

/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Waiting SQL jobs run between batches of new connections. Otherwise clients that time out and reconnect
/// would take the whole processor of an overloaded node (journal/admission.md).
const ACCEPT_BATCH_SIZE: u64 = 4;
/// Health checks must also be accepted while no thread is free for a job.
const MAX_ACCEPT_PAUSE: Duration = Duration::from_millis(2);

/// Call it on the foreground pool, whose threads then poll the listener.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// The client port of one incarnation. Call its methods on the foreground pool.
pub struct Server {
    state: Arc<ServerState>,
    accept_task: Option<JoinHandle<()>>,
}

impl Server {
    /// The port closes when the server and the caller have both dropped `listener`. For a `node` that has stopped,
    /// it refuses all requests but those for monitoring.
    pub fn start(
        runtime: &Runtime,
        config: Arc<ServerConfig>,
        node: Arc<Node>,
        listener: Arc<TcpListener>,
    ) -> Self {
        let state = Arc::new(ServerState {
            config,
            is_between_incarnations: node.is_stopped(),
            node,
            runtime: runtime.create_child(),
            budget: Arc::default(),
            socket_state_budget: Arc::new(MemoryBudget::for_socket_state()),
            overhead_pool: OverheadPool::default(),
            refusal_queue: RefusalQueue::new(
                available_parallelism().map_or(1, usize::from),
                Instant::now(),
            ),
            metrics: RequestMetrics::register(),
            stop_accepting: Default::default(),
            close_idle: Default::default(),
            connection_tasks: Default::default(),
        });
        let accept_task = Some(tokio::spawn(accept_connections(state.clone(), listener)));
        Self { state, accept_task }
    }

    pub async fn stop_accepting(&mut self) {
        self.state.stop_accepting.cancel();
        if let Some(task) = self.accept_task.take() {
            task.await.expect("the accept loop does not panic");
        }
    }

    /// Stops accepting, and returns once every connection is closed. A connection closes after its
    /// next response, which announces that. It is closed after `idle_timeout` if it is idle, and
    /// after `request_timeout` in any case.
    pub async fn stop(mut self, idle_timeout: Duration, request_timeout: Duration) {
        self.stop_accepting().await;
        let state = self.state;
        state.connection_tasks.close();
        drop(tokio::time::timeout(idle_timeout, state.connection_tasks.wait()).await);
        state.close_idle.cancel();
        drop(tokio::time::timeout(request_timeout, state.connection_tasks.wait()).await);
        state.runtime.cancel();
        state.connection_tasks.wait().await;
    }
}

async fn accept_connections(state: Arc<ServerState>, listener: Arc<TcpListener>) {
    let routes = if state.is_between_incarnations { build_fenced_routes() } else { build_routes() };
    let router = routes.with_state(state.clone());
    for accepted_count in 1_u64.. {
        // Connections in the backlog come first, since closing the listener would reset them.
        let stream = tokio::select! {
            biased;
            stream = accept_connection(&state, &listener) => stream,
            () = state.stop_accepting.wait_until_cancelled() => return,
        };
        let (task_state, router) = (state.clone(), router.clone());
        state.spawn_connection(async move {
            if let Err(error) = http::serve_connection(&task_state, &router, stream).await {
                tracing::debug!(%error, "a client connection failed");
            }
        });
        if accepted_count.is_multiple_of(ACCEPT_BATCH_SIZE)
            && !state.config.max_refusal_delay.is_zero()
        {
            let earlier_jobs = state.runtime.run_blocking(|| ());
            state.runtime.run_with_timeout(MAX_ACCEPT_PAUSE, earlier_jobs).await;
        }
    }
}

async fn accept_connection(state: &ServerState, listener: &TcpListener) -> TcpStream {
    loop {
        if state.connection_tasks.len() < state.config.max_connection_count
            && !is_memory_exhausted()
        {
            match listener.accept().await {
                Ok((stream, _)) => return stream,
                Err(error) => tracing::warn!(%error, "cannot accept a client connection"),
            }
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}

impl ServerState {
    /// Runs `task` as a connection, which `Server::stop` waits for or cancels.
    pub fn spawn_connection(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(Pool::Foreground, self.connection_tasks.track_future(task));
    }
}
