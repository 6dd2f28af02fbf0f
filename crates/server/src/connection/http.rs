//! Serves HTTP/1.1 on one connection.

use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use axum::Router;
use axum::http::{HeaderValue, Request, StatusCode, header};
use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::pipelines;
use super::socket::{ClientSocket, Phase};
use crate::limits::{CHUNK_BYTES, SOCKET_TIMEOUT};
use crate::routes::route_request;
use crate::state::ServerState;

pub async fn serve_connection(
    state: &Arc<ServerState>,
    router: &Router,
    stream: TcpStream,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let Some(acceptor) = &state.config.tls_acceptor else {
        return serve_http(state, router, stream).await;
    };
    // Boxed, so that the TLS state does not enlarge the tasks of plain connections.
    Box::pin(async {
        let stream = tokio::time::timeout(SOCKET_TIMEOUT, acceptor.accept(stream)).await??;
        serve_http(state, router, stream).await
    })
    .await
}

async fn serve_http<S>(state: &Arc<ServerState>, router: &Router, stream: S) -> io::Result<()>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let phase = Arc::new(Mutex::new(Phase::Idle));
    let mut socket = ClientSocket::new(stream, phase.clone());
    while flotilla_runtime::experiment::is_on('h') && socket.unread_input.is_empty() {
        let input = state.close_idle.run_until_cancelled(pipelines::read_input(&mut socket)).await;
        let Some(input) = input.transpose()?.filter(|input| !input.is_empty()) else {
            return socket.shutdown().await;
        };
        if flotilla_runtime::experiment::is_on('r') {
            tokio::task::yield_now().await;
        }
        let mut next_byte = None;
        let response = {
            let Some(request) = pipelines::parse_request(&input) else {
                socket.unread_input = input;
                break;
            };
            drop(input);
            *phase.lock() = Phase::Serving;
            let response = pin!(route_request(state, router, request));
            pipelines::run_until_disconnected(&mut socket, &mut next_byte, response).await
        };
        let Some(mut response) = response else { return Ok(()) };
        if state.node.is_stopped() {
            state.close_idle.wait_until_cancelled().await;
        }
        *phase.lock() = Phase::Idle;
        let is_last = state.stop_accepting.is_cancelled();
        if is_last {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        pipelines::write_response(&mut socket, pipelines::encode_response(response)).await?;
        if is_last {
            return socket.shutdown().await;
        }
        socket.unread_input = next_byte.into_iter().collect();
    }
    Box::pin(flotilla_runtime::prefetch_on_poll(serve_with_hyper(state, router, socket, phase))).await
}

async fn serve_with_hyper<S>(state: &Arc<ServerState>, router: &Router, socket: ClientSocket<S>, phase: Arc<Mutex<Phase>>) -> io::Result<()>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let socket = TokioIo::new(socket);
    let has_unread_body = Arc::new(AtomicBool::new(false));
    let service = service_fn(|request: Request<Incoming>| {
        *phase.lock() = Phase::Serving;
        has_unread_body.store(!request.body().is_end_stream(), Relaxed);
        let request = request.map(|body| {
            axum::body::Body::new(TrackedBody { body, is_unread: has_unread_body.clone() })
        });
        flotilla_runtime::prefetch_on_poll(async {
            let mut response = route_request(state, router, request).await;
            // A client may react to a fenced node's error with a new connection, which only the next incarnation may accept.
            if state.node.is_stopped() {
                state.close_idle.wait_until_cancelled().await;
            }
            if response.status() != StatusCode::SWITCHING_PROTOCOLS {
                // The next request cannot be found behind an unread body, so the connection must end.
                let has_unread_body = has_unread_body.load(Relaxed);
                *phase.lock() = match response.body().size_hint().exact().is_none() {
                    _ if has_unread_body => Phase::Refused,
                    true => Phase::Streaming,
                    false => Phase::Idle,
                };
                if has_unread_body || state.stop_accepting.is_cancelled() {
                    let close = HeaderValue::from_static("close");
                    response.headers_mut().insert(header::CONNECTION, close);
                }
            }
            Ok::<_, Infallible>(response)
        })
    });
    let mut connection = pin!(
        http1::Builder::new()
            // `ClientSocket` has the timeouts.
            .header_read_timeout(None)
            .max_buf_size(CHUNK_BYTES)
            .serve_connection(socket, service)
            .with_upgrades()
    );
    let result = match state.close_idle.run_until_cancelled(connection.as_mut()).await {
        Some(result) => result,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    result.map_err(io::Error::other)
}

/// A request body that clears `is_unread` at its end.
struct TrackedBody {
    body: Incoming,
    is_unread: Arc<AtomicBool>,
}

impl Body for TrackedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let is_trailers = matches!(&frame, Some(Ok(frame)) if frame.is_trailers());
        if frame.is_none() || is_trailers || self.body.is_end_stream() {
            self.is_unread.store(false, Relaxed);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
