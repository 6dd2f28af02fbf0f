//! Serves any HTTP/1.1 request, through hyper.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use axum::extract::Request;
use axum::http::Version;
use axum::http::header::CONNECTION;
use axum::response::Response;
use bytes::Bytes;
use futures::FutureExt;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};

use super::http::HttpService;
use super::overhead::{is_authenticated, set_authenticated};
use super::socket::{ClientSocket, Phase, SocketStatus};
use crate::limits::CHUNK_BYTES;

/// Twice the longest token. A larger head stays in the `OverheadPool` for its whole request.
const MAX_SMALL_HEAD_BYTES: usize = 16 << 10;

impl<H: Fn(Request) -> F, F: Future<Output = Response>> HttpService<'_, H> {
    /// Returns `socket` once it is between two requests, or `None` once it is closed or upgraded.
    pub async fn serve_with_hyper<S>(
        &self,
        socket: ClientSocket<S>,
        status: &Arc<SocketStatus>,
    ) -> io::Result<Option<ClientSocket<S>>>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        // The body of each response has a clone, which hyper drops once it has buffered the last byte.
        let response_guard = &Arc::new(());
        // Hyper can be pending between its last response and the close, so such a connection stays with it.
        let may_close = &AtomicBool::new(false);
        let has_large_head = &AtomicBool::new(false);
        status.read_bytes.store(0, Relaxed);
        let service = service_fn(|request: Request<Incoming>| {
            set_authenticated(false);
            // The parsed head would lack its whitespace.
            let head_bytes = status.read_bytes.load(Relaxed);
            has_large_head.fetch_or(head_bytes > MAX_SMALL_HEAD_BYTES, Relaxed);
            let mut options = request.headers().get_all(CONNECTION).iter();
            let is_persistent = request.version() == Version::HTTP_11
                && options.all(|option| option.as_bytes().eq_ignore_ascii_case(b"keep-alive"));
            status.set_phase(Phase::Serving);
            status.has_unread_body.store(!request.body().is_end_stream(), Relaxed);
            let request = request
                .map(|body| axum::body::Body::new(TrackedBody { body, status: status.clone() }));
            async move {
                let response = (self.handle_request)(request).await;
                let (response, guard) =
                    (self.finish_response(response, status).await, response_guard.clone());
                may_close
                    .store(!is_persistent || response.headers().contains_key(CONNECTION), Relaxed);
                let keep_guard = move |error| (error, &guard).0;
                Ok::<_, Infallible>(response.map(|body| body.map_err(keep_guard)))
            }
        });
        let mut connection = http1::Builder::new()
            // `ClientSocket` has the timeouts.
            .header_read_timeout(None)
            .max_buf_size(CHUNK_BYTES)
            .serve_connection(TokioIo::new(socket), service)
            .with_upgrades();
        let wait_until_idle = poll_fn(|context| match connection.poll_unpin(context) {
            Poll::Ready(result) => Poll::Ready(Some(result)),
            Poll::Pending if may_close.load(Relaxed) => Poll::Pending,
            Poll::Pending if status.is_idle() && Arc::strong_count(response_guard) == 1 => {
                Poll::Ready(None)
            }
            Poll::Pending => Poll::Pending,
        });
        let is_counted_elsewhere =
            || is_authenticated() && status.is_serving() && !has_large_head.load(Relaxed);
        let wait_until_idle = Box::pin(self.close_idle.run_until_cancelled(wait_until_idle));
        let result =
            match self.overhead_pool.run_connection(wait_until_idle, is_counted_elsewhere).await? {
                Some(Some(result)) => result,
                Some(None) => {
                    let parts =
                        connection.into_parts().expect("an upgrade completes the connection");
                    let mut socket = parts.io.into_inner();
                    // Some clients end a body with a line break, which begins no request.
                    if parts.read_buf != "\r\n" {
                        socket.unread_input(parts.read_buf);
                    }
                    return Ok(Some(socket));
                }
                None => {
                    Pin::new(&mut connection).graceful_shutdown();
                    connection.await
                }
            };
        result.map(|()| None).map_err(io::Error::other)
    }
}

/// A request body that clears `SocketStatus::has_unread_body` at its end.
struct TrackedBody {
    body: Incoming,
    status: Arc<SocketStatus>,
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
            self.status.has_unread_body.store(false, Relaxed);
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
