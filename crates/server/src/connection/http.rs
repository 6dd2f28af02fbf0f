//! Serves HTTP/1.1 on one connection. Hyper takes it over for each request that is not a small pipeline or cursor.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::Response;
use flotilla_runtime::CancellationToken;
use futures::TryFutureExt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;

use super::overhead::{OverheadPool, add_input_bytes, get_input_bytes, record_input};
use super::small_requests::{parse_head, read_input, read_request, write_response};
use super::socket::{ClientSocket, Phase, SocketStatus};
use crate::limits::SOCKET_TIMEOUT;
use crate::routes::{create_refusal, refuse_early, route_request};
use crate::state::ServerState;

/// A client sends less in its handshake. TLS may still buffer what it has read beyond that.
const MAX_HANDSHAKE_BYTES: usize = 8 << 10;

pub async fn serve_connection(
    state: &Arc<ServerState>,
    router: &Router,
    stream: TcpStream,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let stream = InspectReader::new(stream, record_input);
    let service = HttpService {
        handle_request: |request| route_request(state, router, request),
        is_fenced: &|| state.node.is_stopped() && !state.is_between_incarnations,
        stop_accepting: &state.stop_accepting,
        close_idle: &state.close_idle,
        overhead_pool: &state.overhead_pool,
        state: (!state.is_between_incarnations).then_some(state),
    };
    let Some(acceptor) = &state.config.tls_acceptor else {
        return service.serve_stream(stream, 0).await;
    };
    // Boxed, so that the TLS state does not enlarge the tasks of plain connections.
    Box::pin(async {
        let handshake = acceptor.accept(stream).map_ok(|stream| (stream, get_input_bytes()));
        let handshake = state.overhead_pool.run_connection(handshake, || false);
        let (stream, input_bytes) = tokio::time::timeout(SOCKET_TIMEOUT, handshake).await???;
        service.serve_stream(stream, input_bytes.saturating_sub(MAX_HANDSHAKE_BYTES)).await
    })
    .await
}

/// Returns `None` if the client disconnects first.
async fn wait_for_response<S: AsyncRead + Unpin>(
    socket: &mut ClientSocket<S>,
    response: Pin<&mut impl Future<Output = Response>>,
) -> Option<Response> {
    tokio::select! {
        biased;
        response = response => Some(response),
        () = socket.wait_for_disconnection() => None,
    }
}

pub(super) struct HttpService<'a, H> {
    pub handle_request: H,
    pub is_fenced: &'a (dyn Fn() -> bool + Sync),
    pub stop_accepting: &'a CancellationToken,
    pub close_idle: &'a CancellationToken,
    pub overhead_pool: &'a OverheadPool,
    /// If set, it may refuse a small request instead of `handle_request`.
    pub state: Option<&'a ServerState>,
}

impl<H: Fn(Request) -> F, F: Future<Output = Response>> HttpService<'_, H> {
    pub async fn serve_stream<S>(&self, stream: S, mut buffered_bytes: usize) -> io::Result<()>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let status = Arc::new(SocketStatus::default());
        let mut socket = ClientSocket::new(stream, status.clone());
        // It lasts for all requests, since the token's lock is shared by the whole node.
        let mut close_idle = pin!(self.close_idle.wait_until_cancelled());
        loop {
            let input = {
                // TLS can buffer input that yields no plaintext.
                let input = pin!(async {
                    add_input_bytes(std::mem::take(&mut buffered_bytes));
                    read_input(&mut socket).await
                });
                let has_no_input = || get_input_bytes() == 0;
                tokio::select! {
                    biased;
                    input = self.overhead_pool.run_connection(input, has_no_input) => input??,
                    () = &mut close_idle => break,
                }
            };
            if input.is_empty() {
                break;
            }
            let request = match parse_head(&input) {
                Some(head) => {
                    status.set_phase(Phase::Serving);
                    read_request(&mut socket, head, input).await
                }
                None => Err(input),
            };
            let request = match request {
                Ok(request) => request,
                Err(input) => {
                    socket.unread_input(input);
                    match Box::pin(self.serve_with_hyper(socket, &status)).await? {
                        Some(idle_socket) => socket = idle_socket,
                        None => return Ok(()),
                    }
                    continue;
                }
            };
            let response = match self.state.filter(|state| refuse_early(state, &request)) {
                Some(state) => {
                    drop(request);
                    wait_for_response(&mut socket, pin!(create_refusal(state))).await
                }
                None => {
                    let response = pin!((self.handle_request)(request.map(Body::from)));
                    wait_for_response(&mut socket, response).await
                }
            };
            let Some(response) = response else { return Ok(()) };
            let response = self.finish_response(response, &status).await;
            let is_last = response.headers().contains_key(header::CONNECTION);
            write_response(&mut socket, response).await?;
            if is_last {
                break;
            }
        }
        socket.shutdown().await
    }

    /// Decides whether the connection continues after `response`.
    pub async fn finish_response(&self, mut response: Response, status: &SocketStatus) -> Response {
        // A client may react to a fenced node's error with a new connection, which only the next incarnation may accept.
        if (self.is_fenced)() {
            self.close_idle.wait_until_cancelled().await;
        }
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            // The next request cannot be found behind an unread body, so the connection must end.
            let has_unread_body = status.has_unread_body.load(Relaxed);
            *status.cursor_expiry.lock() = response.extensions_mut().remove();
            status.set_phase(match response.body().size_hint().exact().is_none() {
                _ if has_unread_body => Phase::Refused,
                true => Phase::Streaming,
                false => Phase::Idle,
            });
            if has_unread_body || self.stop_accepting.is_cancelled() {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
        }
        response
    }
}
