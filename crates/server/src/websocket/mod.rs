//! Hrana over WebSocket, in JSON, translated into the pipelines that the node executes.
//!
//! One task per socket runs three parts concurrently: `session` reads and dispatches messages, each
//! `stream` executes its requests in order, and `outbox` writes the responses.

mod cursor;
mod drain;
pub(crate) mod frames;
pub(crate) mod messages;
mod outbox;
pub(crate) mod pipeline;
mod revocation;
mod session;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::pin::pin;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::SEC_WEBSOCKET_PROTOCOL;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use flotilla_format::DatabaseName;
use flotilla_runtime::CancellationToken;
use futures::StreamExt;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::watch;
use tungstenite::handshake::server::create_response_with_body;
use tungstenite::protocol::frame::coding::{CloseCode, Control, OpCode};

use crate::clients::SocketClient;
use crate::connection::is_authenticated;
use crate::error::ApiError;
use crate::limits::LINGER_TIMEOUT;
use crate::selection::select_database;
use crate::state::ServerState;
use drain::wait_until_closable;
use frames::{CloseReason, FrameReader, write_frame};
use session::Session;

/// In order of preference. Each version is a superset of the one below it, so all are served alike.
const SUBPROTOCOLS: [&str; 3] = ["hrana3", "hrana2", "hrana1"];
const READ_BUFFER_BYTES: usize = 16 << 10;

struct SocketContext {
    state: Arc<ServerState>,
    database: DatabaseName,
    /// Cancelled when the client no longer awaits responses. Queued requests are then discarded, so that
    /// they do not run after those of its next socket.
    abandonment: CancellationToken,
    client: SocketClient,
    /// The number of pongs that have arrived.
    pong_count: watch::Sender<u64>,
    /// The streams that wait for their next request inside a transaction.
    idle_transaction_count: watch::Sender<usize>,
}

pub async fn upgrade_connection(
    State(state): State<Arc<ServerState>>,
    mut request: Request,
) -> Result<Response, ApiError> {
    state.check_incarnation()?;
    let mut response = create_response_with_body(&request, Body::empty).map_err(|error| {
        ApiError::from_invalid_request(format!(
            "this path serves Hrana over WebSocket; for HTTP, POST to v2/pipeline below it ({error})"
        ))
    })?;
    let subprotocol = select_subprotocol(request.headers())?;
    let client = SocketClient::from_headers(request.headers());
    if let Some(subprotocol) = subprotocol {
        response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, subprotocol);
    }
    let database =
        select_database(request.uri(), request.headers(), state.config.domain.as_deref())?;
    let upgrade = hyper::upgrade::on(&mut request);
    state.clone().spawn_connection(async move {
        let context = SocketContext {
            state: state.clone(),
            database,
            abandonment: CancellationToken::new(),
            client,
            pong_count: watch::Sender::new(0),
            idle_transaction_count: watch::Sender::new(0),
        };
        let serving = pin!(serve_socket(Arc::new(context), upgrade));
        if let Err(error) =
            state.overhead_pool.run_connection(serving, is_authenticated).await.flatten()
        {
            tracing::debug!(%error, "a WebSocket connection failed");
        }
    });
    Ok(response)
}

/// A client that offers no subprotocol speaks version 1.
fn select_subprotocol(headers: &HeaderMap) -> Result<Option<HeaderValue>, ApiError> {
    let values = headers.get_all(SEC_WEBSOCKET_PROTOCOL).iter();
    let offers: Vec<&str> =
        values.flat_map(|value| value.to_str().unwrap_or("").split(',')).map(str::trim).collect();
    match SUBPROTOCOLS.into_iter().find(|name| offers.contains(name)) {
        None if !offers.is_empty() => Err(ApiError::from_invalid_request(format!(
            "no offered subprotocol is supported: expected one of {SUBPROTOCOLS:?}"
        ))),
        name => Ok(name.map(HeaderValue::from_static)),
    }
}

async fn serve_socket(context: Arc<SocketContext>, upgrade: OnUpgrade) -> io::Result<()> {
    let (input, output) = tokio::io::split(TokioIo::new(upgrade.await.map_err(io::Error::other)?));
    let mut reader = FrameReader::new(BufReader::with_capacity(READ_BUFFER_BYTES, input));
    let mut output = BufWriter::new(output);
    let (outbox, outbox_receiver) = outbox::create_outbox();
    let (stream_sender, stream_receiver) = futures::channel::mpsc::unbounded();
    let stop_reading = CancellationToken::new();
    let ServerState { config, close_idle, .. } = &*context.state;
    let drain = wait_until_closable(outbox.is_busy.subscribe(), &config.drain_request, close_idle);

    let read_messages = async {
        let messages =
            Session::new(context.clone(), outbox, stream_sender).read_messages(&mut reader);
        let result = tokio::select! {
            biased;
            result = stop_reading.run_until_cancelled(messages) => result,
            () = drain => None,
        };
        match result {
            Some(Err(close_reason)) => {
                context.abandonment.cancel();
                close_reason
            }
            None => CloseReason::new(CloseCode::Away, "the node is stopping"),
        }
    };
    let run_streams = stream_receiver
        .for_each_concurrent(None, |(stream, commands)| stream.run_commands(commands));
    let write_responses = async {
        let has_transaction = || *context.idle_transaction_count.borrow() > 0;
        outbox_receiver.write_frames(&mut output, has_transaction).await.inspect_err(|_| {
            context.abandonment.cancel();
            stop_reading.cancel();
        })
    };
    // In this order, a stream sees all requests that have arrived before it starts on the first.
    let (close_reason, (), write_result) =
        tokio::join!(biased; read_messages, run_streams, write_responses);
    write_result?;

    write_frame(&mut output, OpCode::Control(Control::Close), &[&close_reason.encode_payload()])
        .await?;
    output.shutdown().await?;
    let mut sink = tokio::io::sink();
    tokio::time::timeout(LINGER_TIMEOUT, tokio::io::copy_buf(&mut reader.input, &mut sink))
        .await??;
    Ok(())
}
