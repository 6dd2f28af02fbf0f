//! Hrana over HTTP. The bodies are parsed on the database's owner, not here.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request as HttpRequest, State};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::Bytes;
use flotilla_node::{Operation, Request};

use crate::auth::get_bearer_token;
use crate::body::read_sql_body;
use crate::error::ApiError;
use crate::exporter::Interface;
use crate::limits::MAX_IDEMPOTENCY_KEY_BYTES;
use crate::selection::select_database;
use crate::state::ServerState;
use crate::websocket::upgrade_connection;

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
    let start_time = Instant::now();
    let result = execute_request(&state, Operation::Pipeline, request).await;
    state.metrics.record_request(Interface::Pipeline, start_time.elapsed(), result.as_ref().err());
    build_response("application/json", result)
}

async fn handle_cursor(State(state): State<Arc<ServerState>>, request: HttpRequest) -> Response {
    let start_time = Instant::now();
    let result = execute_request(&state, Operation::Cursor, request).await;
    state.metrics.record_request(Interface::Cursor, start_time.elapsed(), result.as_ref().err());
    build_response("application/x-ndjson", result)
}

async fn execute_request(
    state: &ServerState,
    operation: Operation,
    request: HttpRequest,
) -> Result<Bytes, ApiError> {
    let (parts, body) = request.into_parts();
    let database = select_database(&parts.uri, &parts.headers, state.config.domain.as_deref())?;
    let credential = state.authenticate(get_bearer_token(&parts.headers), &database)?;
    let idempotency_key = get_idempotency_key(&parts.headers)?;
    // The headers share the connection's read buffer, which can be reused once they are dropped.
    drop(parts);
    let body = read_sql_body(&state.budget, &database, body).await?;
    state.execute_sql(Request { database, credential, idempotency_key, operation, body }).await
}

fn get_idempotency_key(headers: &HeaderMap) -> Result<Option<String>, ApiError> {
    match headers.get("idempotency-key").map(HeaderValue::to_str) {
        None => Ok(None),
        Some(Ok(key)) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
            Ok(Some(key.to_owned()))
        }
        Some(_) => Err(ApiError::from_invalid_request(format!(
            "the header Idempotency-Key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} ASCII characters"
        ))),
    }
}

fn build_response(content_type: &'static str, result: Result<Bytes, ApiError>) -> Response {
    let headers = [(header::CONTENT_TYPE, HeaderValue::from_static(content_type))];
    result.map(|body| (headers, body)).into_response()
}
