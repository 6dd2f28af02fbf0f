//! Hrana over HTTP. The bodies are parsed on the database's owner, and here only after an error.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request as HttpRequest, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::Bytes;
use flotilla_engine::{Endpoint, build_aborting_response, is_stream_close};
use flotilla_node::{NodeError, Operation, Request};

use crate::auth::get_bearer_token;
use crate::body::SqlBody;
use crate::error::ApiError;
use crate::exporter::Interface;
use crate::limits::MAX_IDEMPOTENCY_KEY_BYTES;
use crate::selection::select_database;
use crate::state::ServerState;
use crate::websocket::upgrade_connection;

const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

pub fn build_routes() -> Router<Arc<ServerState>> {
    let router = Router::new().route("/db/{name}", get(upgrade_connection));
    ["", "/db/{name}"].into_iter().fold(router, |router, prefix| {
        router
            .route(&format!("{prefix}/"), get(upgrade_connection))
            .route(&format!("{prefix}/v2"), get(confirm_version))
            .route(&format!("{prefix}/v3"), get(confirm_version))
            .route(&format!("{prefix}/v2/pipeline"), post(handle_pipeline))
            .route(&format!("{prefix}/v3/pipeline"), post(handle_pipeline))
            .route(&format!("{prefix}/v3/cursor"), post(handle_cursor))
    })
}

async fn confirm_version() {}

async fn handle_pipeline(State(state): State<Arc<ServerState>>, request: HttpRequest) -> Response {
    handle_request(&state, Endpoint::Pipeline, request).await
}

async fn handle_cursor(State(state): State<Arc<ServerState>>, request: HttpRequest) -> Response {
    handle_request(&state, Endpoint::Cursor, request).await
}

async fn handle_request(state: &ServerState, endpoint: Endpoint, request: HttpRequest) -> Response {
    let (interface, operation, content_type) = match endpoint {
        Endpoint::Pipeline => (Interface::Pipeline, Operation::Pipeline, "application/json"),
        Endpoint::Cursor => (Interface::Cursor, Operation::Cursor, "application/x-ndjson"),
    };
    let start_time = Instant::now();
    let (parts, body) = request.into_parts();
    let has_key = parts.headers.contains_key(IDEMPOTENCY_KEY_HEADER);
    let mut body = SqlBody::new(body);
    let result = execute_request(state, operation, parts, &mut body).await;
    state.metrics.record_request(interface, start_time.elapsed(), result.as_ref().err());
    let headers = [(header::CONTENT_TYPE, HeaderValue::from_static(content_type))];
    let error = match result {
        Ok(response) => return (headers, response).into_response(),
        Err(error) => error,
    };
    // Boxed, so that the error path does not enlarge the future of every request.
    match Box::pin(abort_transaction(state, endpoint, body, has_key, &error)).await {
        Some(response) => (headers, response).into_response(),
        None => error.into_response(),
    }
}

async fn execute_request(
    state: &ServerState,
    operation: Operation,
    parts: Parts,
    body: &mut SqlBody,
) -> Result<Bytes, ApiError> {
    let database = select_database(&parts.uri, &parts.headers, state.config.domain.as_deref())?;
    let credential = state.authenticate(get_bearer_token(&parts.headers), &database)?;
    let idempotency_key = get_idempotency_key(&parts.headers)?;
    // The headers share the connection's read buffer, which can be reused once they are dropped.
    drop(parts);
    let body = match body.read_all(&state.budget, &database).await {
        Err(error) if error.0.status == 429 && matches!(operation, Operation::Pipeline) => {
            Box::pin(read_stream_close(body)).await.ok_or(error)?
        }
        result => result?,
    };
    state.execute_sql(Request { database, credential, idempotency_key, operation, body }).await
}

/// Returns a body for which no buffer is free, if it only closes a stream. The requests that hold the
/// buffers may be waiting for that stream's write lock. The limit on connections bounds these bodies.
async fn read_stream_close(body: &mut SqlBody) -> Option<Bytes> {
    Some(body.recover_bytes().await).filter(|bytes| is_stream_close(Endpoint::Pipeline, bytes))
}

/// Returns the body that reports `error` with status 200, if the request continues a transaction.
async fn abort_transaction(
    state: &ServerState,
    endpoint: Endpoint,
    mut body: SqlBody,
    has_key: bool,
    ApiError(error): &ApiError,
) -> Option<Vec<u8>> {
    let (bytes, NodeError { code, message, .. }) = (body.recover_bytes().await, error.clone());
    let byte_count = bytes.len();
    let build = move || build_aborting_response(endpoint, &bytes, has_key, &code, &message);
    state.process_bytes(byte_count, build).await
}

fn get_idempotency_key(headers: &HeaderMap) -> Result<Option<String>, ApiError> {
    match headers.get(IDEMPOTENCY_KEY_HEADER).map(HeaderValue::to_str) {
        None => Ok(None),
        Some(Ok(key)) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
            Ok(Some(key.to_owned()))
        }
        Some(_) => Err(ApiError::from_invalid_request(format!(
            "the header Idempotency-Key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} ASCII characters"
        ))),
    }
}
