//! Serves HTTP/1.1 on one connection.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderValue, Request, StatusCode, header};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tower::ServiceExt;

use super::socket::{ClientSocket, Phase};
use crate::error::Refusal;
use crate::limits::{CHUNK_BYTES, IDLE_TIMEOUT, SOCKET_TIMEOUT};
use crate::routes::normalize_path;
use crate::state::ServerState;

pub async fn serve_connection(
    state: &ServerState,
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

async fn serve_http<S>(state: &ServerState, router: &Router, stream: S) -> io::Result<()>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let phase = Arc::new(Mutex::new(Phase::Idle));
    let socket = TokioIo::new(ClientSocket::new(stream, phase.clone()));
    // Child tokens have their own locks, so connections do not contend when they poll them.
    let stop_accepting = state.stop_accepting.child_token();
    let close_idle = state.close_idle.child_token();
    let service = service_fn(|mut request: Request<Incoming>| {
        *phase.lock() = Phase::Serving;
        normalize_path(request.uri_mut());
        async {
            let Ok(mut response) = router.clone().oneshot(request).await;
            if response.status() != StatusCode::SWITCHING_PROTOCOLS {
                let is_success = response.status().is_success()
                    && response.extensions().get::<Refusal>().is_none();
                *phase.lock() = if is_success { Phase::Idle } else { Phase::Refused };
                if stop_accepting.is_cancelled() {
                    let close = HeaderValue::from_static("close");
                    response.headers_mut().insert(header::CONNECTION, close);
                }
            }
            Ok::<_, Infallible>(response)
        }
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(CHUNK_BYTES)
            .serve_connection(socket, service)
            .with_upgrades()
    );
    let result = match close_idle.run_until_cancelled(connection.as_mut()).await {
        Some(result) => result,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    result.map_err(io::Error::other)
}
