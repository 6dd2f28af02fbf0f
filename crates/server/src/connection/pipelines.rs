//! Reads and writes the common case of HTTP/1.1: a small pipeline that arrives in one piece.
//!
//! Hyper keeps two buffers and a state machine for each connection, which are in no cache when the next request arrives.
//! Here an idle connection has no buffer, and a request borrows the one that its thread has freed last
//! (`journal/request-path-structure.md`).

use std::future::poll_fn;
use std::io::{self, Write};
use std::pin::pin;
use std::time::SystemTime;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri, header};
use axum::response::Response;
use bytes::{Buf, Bytes};
use futures::FutureExt;
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::routes::is_pipeline_path;

/// The largest size that the allocator caches for each thread.
const BUFFER_BYTES: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 32;
const TYPICAL_HEAD_BYTES: usize = 256;

/// Returns the bytes that have arrived, or none at the end of the connection.
pub async fn read_input(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    poll_fn(|context| {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        pin!(socket.read_buf(&mut buffer)).poll(context).map_ok(|_| buffer.into())
    })
    .await
}

/// Returns `None` unless `input` is exactly one pipeline whose headers leave the connection as it is.
pub fn parse_request(input: &Bytes) -> Option<Request> {
    let mut raw_headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut raw_headers);
    let httparse::Status::Complete(head_length) = head.parse(input).ok()? else { return None };
    let uri = Uri::from_maybe_shared(input.slice_ref(head.path?.as_bytes())).ok()?;
    if head.method != Some("POST") || head.version != Some(1) || !is_pipeline_path(uri.path()) {
        return None;
    }
    let mut headers = HeaderMap::with_capacity(head.headers.len());
    let mut body_length = None;
    for httparse::Header { name, value } in head.headers.iter() {
        let name = HeaderName::from_bytes(name.as_bytes()).ok()?;
        match name {
            header::CONTENT_LENGTH
                if body_length.is_none() && value.iter().all(u8::is_ascii_digit) =>
            {
                body_length = Some(str::from_utf8(value).ok()?.parse().ok()?);
            }
            header::CONNECTION if value.eq_ignore_ascii_case(b"keep-alive") => {}
            header::CONTENT_LENGTH
            | header::CONNECTION
            | header::TRANSFER_ENCODING
            | header::EXPECT
            | header::UPGRADE => return None,
            name => drop(
                headers.append(name, HeaderValue::from_maybe_shared(input.slice_ref(value)).ok()?),
            ),
        }
    }
    if body_length != Some(input.len() - head_length) {
        return None;
    }
    let mut request = Request::new(Body::from(input.slice(head_length..)));
    *request.method_mut() = Method::POST;
    *request.uri_mut() = uri;
    *request.headers_mut() = headers;
    Some(request)
}

/// Only for the response to a pipeline, which has at most one frame.
pub fn encode_response(response: Response) -> impl Buf {
    let (parts, mut body) = response.into_parts();
    let frame = body.frame().now_or_never().expect("a pipeline's response is in memory");
    let body = frame.and_then(|frame| frame.ok()?.into_data().ok()).unwrap_or_default();
    let mut head = Vec::with_capacity(TYPICAL_HEAD_BYTES);
    let reason = parts.status.canonical_reason().unwrap_or_default();
    for part in ["HTTP/1.1 ", parts.status.as_str(), " ", reason, "\r\n"] {
        head.extend_from_slice(part.as_bytes());
    }
    for (name, value) in &parts.headers {
        for part in [name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"] {
            head.extend_from_slice(part);
        }
    }
    let date = httpdate::HttpDate::from(SystemTime::now());
    write!(head, "content-length: {}\r\ndate: {date}\r\n\r\n", body.len()).expect("a vector grows");
    Buf::chain(io::Cursor::new(head), body)
}

pub async fn write_response(
    socket: &mut (impl AsyncWrite + Unpin),
    mut response: impl Buf,
) -> io::Result<()> {
    socket.write_all_buf(&mut response).await?;
    socket.flush().await
}
