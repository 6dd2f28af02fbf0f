//! Reads and writes the common case of HTTP/1.1: a small pipeline or cursor that arrives without a pause.
//!
//! Hyper keeps two buffers and a state machine for each connection, which are in no cache when the next request arrives.
//! Here an idle connection has no buffer, and a request borrows the one that its thread has freed last
//! (`journal/request-path-structure.md`).

use std::future::poll_fn;
use std::io::{self, Write};
use std::pin::pin;
use std::time::{Duration, SystemTime};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri, header};
use axum::response::Response;
use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::socket::ClientSocket;
use crate::routes::is_stream_uri;

/// The largest size that the allocator caches for each thread.
const BUFFER_BYTES: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 32;
const TYPICAL_HEAD_BYTES: usize = 256;
/// Networks and clients split requests. A body that takes longer is left to hyper, whose handler limits its time and memory.
const BODY_TIMEOUT: Duration = Duration::from_millis(10);

pub struct RequestHead {
    request: Request<()>,
    head_length: usize,
    body_length: usize,
}

/// Returns the bytes that have arrived, or none at the end of the connection.
pub async fn read_input(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    poll_fn(|context| {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        pin!(socket.read_buf(&mut buffer)).poll(context).map_ok(|_| buffer.into())
    })
    .await
}

/// Returns `None` unless `input` has the whole head of a small pipeline or cursor whose headers leave the connection
/// as it is, and nothing of a further request.
pub fn parse_head(input: &Bytes) -> Option<RequestHead> {
    let mut raw_headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut raw_headers);
    let httparse::Status::Complete(head_length) = head.parse(input).ok()? else { return None };
    let uri = Uri::from_maybe_shared(input.slice_ref(head.path?.as_bytes())).ok()?;
    if head.method != Some("POST") || head.version != Some(1) || !is_stream_uri(&uri) {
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
    let allowed_lengths = input.len() - head_length..=BUFFER_BYTES;
    let body_length = body_length.filter(|length| allowed_lengths.contains(length))?;
    let mut request = Request::new(());
    *request.method_mut() = Method::POST;
    *request.uri_mut() = uri;
    *request.headers_mut() = headers;
    Some(RequestHead { request, head_length, body_length })
}

/// Completes the request that `input` begins. Returns all bytes that it has read if the body does not arrive in time.
pub async fn read_request(
    socket: &mut (impl AsyncRead + Unpin),
    head: RequestHead,
    input: Bytes,
) -> Result<Request<Bytes>, Bytes> {
    let RequestHead { request, head_length, body_length } = head;
    if input.len() == head_length + body_length {
        return Ok(request.map(|()| input.slice(head_length..)));
    }
    let mut body = Vec::with_capacity(body_length).limit(body_length);
    body.put_slice(&input[head_length..]);
    let read_body = async {
        while body.has_remaining_mut()
            && socket.read_buf(&mut body).await.is_ok_and(|count| count > 0)
        {}
    };
    // Boxed, so that the timer does not enlarge the task of each connection.
    drop(Box::pin(tokio::time::timeout(BODY_TIMEOUT, read_body)).await);
    match body.has_remaining_mut() {
        true => Err([&input[..head_length], body.get_ref()].concat().into()),
        false => Ok(request.map(|()| body.into_inner().into())),
    }
}

/// Only for the response to a pipeline or a cursor, which is a stream or has at most one frame.
pub async fn write_response<S: AsyncRead + AsyncWrite + Unpin>(
    socket: &mut ClientSocket<S>,
    response: Response,
) -> io::Result<()> {
    let head = encode_head(&response);
    let mut body = response.into_body();
    if body.size_hint().exact().is_none() {
        return Box::pin(write_chunks(socket, head, body)).await;
    }
    let frame = body.frame().now_or_never().expect("a response of known length is in memory");
    let bytes = frame.and_then(|frame| frame.ok()?.into_data().ok()).unwrap_or_default();
    write_bytes(socket, &head, bytes).await
}

fn encode_head(response: &Response) -> Vec<u8> {
    let mut head = Vec::with_capacity(TYPICAL_HEAD_BYTES);
    let status = response.status();
    for part in
        ["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default(), "\r\n"]
    {
        head.extend_from_slice(part.as_bytes());
    }
    for (name, value) in response.headers() {
        for part in [name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"] {
            head.extend_from_slice(part);
        }
    }
    let date = httpdate::HttpDate::from(SystemTime::now());
    match response.body().size_hint().exact() {
        Some(length) => write!(head, "content-length: {length}\r\ndate: {date}\r\n\r\n"),
        None => write!(head, "transfer-encoding: chunked\r\ndate: {date}\r\n\r\n"),
    }
    .expect("a vector grows");
    head
}

async fn write_chunks<S: AsyncRead + AsyncWrite + Unpin>(
    socket: &mut ClientSocket<S>,
    head: Vec<u8>,
    mut body: Body,
) -> io::Result<()> {
    write_bytes(socket, &head, Bytes::new()).await?;
    loop {
        let frame = tokio::select! {
            biased;
            frame = body.frame() => frame.transpose().map_err(io::Error::other)?,
            () = socket.wait_for_disconnection() => return Err(io::ErrorKind::ConnectionAborted.into()),
        };
        let Some(frame) = frame else {
            return write_bytes(socket, b"0\r\n\r\n", Bytes::new()).await;
        };
        // An empty chunk would end the body.
        if let Some(bytes) = frame.into_data().ok().filter(|bytes| !bytes.is_empty()) {
            let prefix = format!("{:X}\r\n", bytes.len());
            write_bytes(socket, prefix.as_bytes(), bytes.chain(&b"\r\n"[..])).await?;
        }
    }
}

async fn write_bytes(
    socket: &mut (impl AsyncWrite + Unpin),
    prefix: &[u8],
    bytes: impl Buf,
) -> io::Result<()> {
    socket.write_all_buf(&mut Buf::chain(prefix, bytes)).await?;
    socket.flush().await
}
