//! Start-up and the HTTP server.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::TryFutureExt;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::args::TestStoreArgs;
use crate::cluster::{Cluster, MEMBER_ROUTE};
use crate::control::{
    CONTROL_ROUTE, ControlClient, RELAY_ROUTE, handle_command, handle_relayed_command,
};
use crate::latency::Latency;
use crate::link::{Direction, HEADER_BYTES};
use crate::pipeline::{Pipeline, Responder};
use crate::s3::{MAX_OBJECT_SIZE, Response, S3Error, S3Request};
use crate::storage::Storage;

/// Like S3, the store closes idle connections.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// S3 is reported to close a connection after this many requests.
const MAX_REQUESTS_PER_CONNECTION: u32 = 100;
const LISTEN_BACKLOG: u32 = 4_096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Prints `listening on http://ADDRESS` to standard output, then serves until SIGINT or SIGTERM.
pub async fn run(args: TestStoreArgs) -> anyhow::Result<()> {
    // Each concurrent request needs a connection.
    flotilla_system::reserve_descriptors();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let store = TestStore::start(args).await?;
    println!("listening on {}", store.get_endpoint());
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// A store that runs on the current Tokio runtime until it is dropped.
pub struct TestStore {
    address: SocketAddr,
    _shutdown: DropGuard,
}

impl TestStore {
    pub async fn start(args: TestStoreArgs) -> anyhow::Result<Self> {
        let listener = bind_listener(args.listen)
            .with_context(|| format!("cannot listen on {}", args.listen))?;
        Self::start_with_listener(args, listener)
    }

    /// Ignores `args.listen`.
    pub fn start_with_listener(args: TestStoreArgs, listener: TcpListener) -> anyhow::Result<Self> {
        let address = listener.local_addr()?;
        let pipeline = Arc::new(create_pipeline(args)?);
        let shutdown = CancellationToken::new();
        let server = Server { pipeline, shutdown: shutdown.clone() };
        server.spawn_task(server.clone().accept_connections(listener));
        Ok(Self { address, _shutdown: shutdown.drop_guard() })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the value for `AWS_ENDPOINT_URL`.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn create_control_client(&self) -> ControlClient {
        ControlClient::new(&self.get_endpoint())
    }
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn create_pipeline(args: TestStoreArgs) -> anyhow::Result<Pipeline> {
    let mut latency = Latency::from(args.latency);
    latency.stall_probability = args.stall_probability.unwrap_or(latency.stall_probability);
    latency.validate()?;
    let member_index = args.member_index.unwrap_or(0);
    let member_count = args.members.len().max(1);
    ensure!(
        member_index < member_count,
        "--member-index {member_index} must be less than the member count {member_count}"
    );
    ensure!(
        member_count == 1 || args.data_dir.is_none(),
        "--data-dir cannot be combined with several --members"
    );
    for member in &args.members {
        let authority = member.parse::<hyper::http::uri::Authority>().ok();
        ensure!(
            authority.is_some_and(|authority| authority.port().is_some()),
            "member {member:?} is not HOST:PORT"
        );
    }
    let storage = Storage::open(args.data_dir.as_deref())?;
    Ok(Pipeline {
        cluster: Cluster::new(storage, args.members, member_index),
        uploads: Default::default(),
        latency: Mutex::new(latency),
        faults: Default::default(),
        recorder: Default::default(),
        has_control_routes: !args.no_control,
    })
}

#[derive(Clone)]
struct Server {
    pipeline: Arc<Pipeline>,
    shutdown: CancellationToken,
}

impl Server {
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.shutdown.child_token().run_until_cancelled_owned(task));
    }

    async fn accept_connections(self, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => self.spawn_task(self.clone().serve_connection(stream)),
                Err(error) => {
                    eprintln!("cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(self, stream: TcpStream) {
        let _ = stream.set_nodelay(true);
        let request_count = AtomicU32::new(0);
        let service = service_fn(|request| {
            let is_last = request_count.fetch_add(1, Relaxed) + 1 >= MAX_REQUESTS_PER_CONNECTION;
            // hyper drops this future when the caller disconnects, so a separate task does the work.
            let (responder, response) = oneshot::channel();
            self.spawn_task(handle_request(
                self.pipeline.clone(),
                request,
                Instant::now(),
                responder,
            ));
            response.map_ok(move |mut response| {
                if is_last {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                response.map(Full::new)
            })
        });
        // Connection errors are expected: callers cancel requests, and faults close connections.
        let _ = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(stream), service)
            .await;
    }
}

async fn handle_request(
    pipeline: Arc<Pipeline>,
    request: Request<Incoming>,
    arrived_at: Instant,
    responder: Responder,
) {
    let (head, body) = request.into_parts();
    let (body, link_delay) = match read_body(&pipeline, S3Request::parse_caller(&head), body).await
    {
        Ok(result) => result,
        Err(error) => return drop(responder.send(error.to_response())),
    };
    let result = match head.uri.path() {
        CONTROL_ROUTE | RELAY_ROUTE | MEMBER_ROUTE if !pipeline.has_control_routes => {
            Err(anyhow::anyhow!("the store runs with --no-control"))
        }
        CONTROL_ROUTE => handle_command(&pipeline, &body).await,
        RELAY_ROUTE => handle_relayed_command(&pipeline, &body).await,
        MEMBER_ROUTE => pipeline.cluster.handle_member_request(&body).await,
        _ => {
            return match S3Request::parse(&head, body) {
                Ok(request) => {
                    pipeline.process_request(request, arrived_at + link_delay, responder).await
                }
                Err(error) => drop(responder.send(error.to_response())),
            };
        }
    };
    let _ =
        responder.send(result.map_or_else(encode_command_error, |body| Response::new(body.into())));
}

/// Copies the body into an exact allocation, because a slice of hyper's read buffer would keep the
/// whole buffer allocated for the lifetime of the object. Also returns the time spent on the
/// caller's link.
async fn read_body(
    pipeline: &Pipeline,
    caller: &str,
    mut body: Incoming,
) -> Result<(Bytes, Duration), S3Error> {
    let mut link_delay = Duration::ZERO;
    // The headers share a window with the first frame.
    let mut header_bytes = HEADER_BYTES;
    let declared_size = body.size_hint().lower();
    if declared_size > MAX_OBJECT_SIZE as u64 {
        return Err(S3Error::EntityTooLarge);
    }
    let mut content = Vec::with_capacity(declared_size as usize);
    while let Some(frame) = body.frame().await {
        let frame =
            frame.map_err(|error| S3Error::InvalidArgument(format!("incomplete body: {error}")))?;
        let data = frame.into_data().unwrap_or_default();
        if content.len() + data.len() > MAX_OBJECT_SIZE {
            return Err(S3Error::EntityTooLarge);
        }
        content.extend_from_slice(&data);
        let byte_count = std::mem::take(&mut header_bytes) + data.len();
        link_delay += pipeline.transfer_on_link(caller, Direction::Upload, byte_count).await;
    }
    link_delay += pipeline.transfer_on_link(caller, Direction::Upload, header_bytes).await;
    Ok((content.into(), link_delay))
}

fn encode_command_error(error: anyhow::Error) -> Response {
    let mut response = Response::new(format!("{error:#}").into());
    *response.status_mut() = StatusCode::BAD_REQUEST;
    response
}
