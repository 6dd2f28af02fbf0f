//! Hrana over HTTP. The bodies are parsed on the database's owner, and here only after an error.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request as HttpRequest, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use bytes::Bytes;
use flotilla_engine::{
    Endpoint, build_aborting_response, build_rollback_response, build_session_response,
    find_transaction_baton, force_aborting_response, is_rollback_of_lost_stream, is_stream_close,
};
use flotilla_format::DatabaseName;
use flotilla_node::{ErrorCode, NodeError, Operation, Request};

use super::stateless::StatelessEndpoint::{self, Batch, Execute};
use super::stateless::decode_response;
use super::{cors, django, go_client};
use crate::auth::get_bearer_token;
use crate::body::SqlBody;
use crate::error::ApiError;
use crate::exporter::Interface;
use crate::limits::MAX_IDEMPOTENCY_KEY_BYTES;
use crate::selection::select_database;
use crate::state::ServerState;
use crate::websocket::upgrade_connection;

const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
const OWNER_HEADER: HeaderName = HeaderName::from_static("flotilla-owner");

pub fn build_routes() -> Router<Arc<ServerState>> {
    let router = Router::new().route("/db/{name}", get(upgrade_connection));
    ["", "/db/{name}"].into_iter().fold(router, |router, prefix| {
        router
            .route(&format!("{prefix}/"), get(upgrade_connection))
            .route(&format!("{prefix}/v1"), route_probe())
            .route(&format!("{prefix}/v2"), route_probe())
            .route(&format!("{prefix}/v3"), route_probe())
            .route(&format!("{prefix}/v1/execute"), route_sql(SqlRoute::Stateless(Execute)))
            .route(&format!("{prefix}/v1/batch"), route_sql(SqlRoute::Stateless(Batch)))
            .route(
                &format!("{prefix}/v2/pipeline"),
                route_sql(SqlRoute::Stream(Endpoint::Pipeline)),
            )
            .route(
                &format!("{prefix}/v3/pipeline"),
                route_sql(SqlRoute::Stream(Endpoint::Pipeline)),
            )
            .route(&format!("{prefix}/v3/cursor"), route_sql(SqlRoute::Stream(Endpoint::Cursor)))
    })
}

#[derive(Clone, Copy)]
enum SqlRoute {
    Stream(Endpoint),
    Stateless(StatelessEndpoint),
}

fn route_probe() -> MethodRouter<Arc<ServerState>> {
    get(async || cors::RESPONSE_HEADERS).options(cors::answer_preflight)
}

fn route_sql(route: SqlRoute) -> MethodRouter<Arc<ServerState>> {
    let handler = move |State(state): State<Arc<ServerState>>, request: HttpRequest| async move {
        handle_request(&state, route, request).await
    };
    post(handler).options(cors::answer_preflight)
}

pub fn is_pipeline_path(path: &str) -> bool {
    let prefix = path.strip_suffix("/v2/pipeline").or_else(|| path.strip_suffix("/v3/pipeline"));
    prefix.is_some_and(|prefix| {
        prefix.is_empty() || prefix.strip_prefix("/db/").is_some_and(|name| !name.contains('/'))
    })
}

pub fn handle_pipeline(
    state: &ServerState,
    request: HttpRequest,
) -> impl Future<Output = Response> {
    handle_request(state, SqlRoute::Stream(Endpoint::Pipeline), request)
}

async fn handle_request(
    state: &ServerState,
    mut route: SqlRoute,
    request: HttpRequest,
) -> Response {
    let (interface, operation, content_type) = match route {
        SqlRoute::Stream(Endpoint::Cursor) => {
            (Interface::Cursor, Operation::Cursor, "application/x-ndjson")
        }
        _ => (Interface::Pipeline, Operation::Pipeline, "application/json"),
    };
    let start_time = Instant::now();
    let (parts, body) = request.into_parts();
    let has_key = parts.headers.contains_key(IDEMPOTENCY_KEY_HEADER);
    let has_origin = parts.headers.contains_key(header::ORIGIN);
    let mut body = SqlBody::new(body);
    let database = select_database(&parts.uri, &parts.headers, state.config.domain.as_deref());
    let result = match database.clone() {
        Ok(database) => {
            execute_request(state, &mut route, operation, database, parts, &mut body, start_time)
                .await
        }
        Err(error) => Err(error),
    };
    state.metrics.record_request(interface, start_time.elapsed(), result.as_ref().err());
    let is_overloaded =
        result.as_ref().is_err_and(|error| error.get_status() == StatusCode::TOO_MANY_REQUESTS);
    let headers = [(header::CONTENT_TYPE, HeaderValue::from_static(content_type))];
    let response = match (result, route) {
        (Ok((database, response)), SqlRoute::Stream(_)) => {
            (headers, get_owner_header(state, &database), response).into_response()
        }
        (Ok((database, response)), SqlRoute::Stateless(endpoint)) => {
            let result =
                state.process_bytes(response.len(), move || decode_response(endpoint, &response));
            (headers, get_owner_header(state, &database), result.await).into_response()
        }
        // Boxed, so that the error path does not enlarge the future of every request.
        (Err(error), SqlRoute::Stream(endpoint)) => {
            match Box::pin(abort_transaction(state, database.ok(), endpoint, body, has_key, &error))
                .await
            {
                Some(response) => (headers, response).into_response(),
                None => error.into_response(),
            }
        }
        (Err(error), SqlRoute::Stateless(_)) => {
            // A delayed refusal must not hold its database's buffers.
            drop(body);
            error.into_response()
        }
    };
    match is_overloaded {
        true => Box::pin(state.delay_refusal()).await,
        false => state.refusal_queue.add_credit(),
    }
    if has_origin { (cors::RESPONSE_HEADERS, response).into_response() } else { response }
}

/// Only callers that the owner has accepted learn its address.
fn get_owner_header(
    state: &ServerState,
    database: &DatabaseName,
) -> Option<[(HeaderName, HeaderValue); 1]> {
    let url = HeaderValue::from_maybe_shared(state.node.find_owner_url(database)?).ok()?;
    Some([(OWNER_HEADER, url)])
}

async fn execute_request(
    state: &ServerState,
    route: &mut SqlRoute,
    operation: Operation,
    database: DatabaseName,
    parts: Parts,
    body: &mut SqlBody,
    start_time: Instant,
) -> Result<(DatabaseName, Bytes), ApiError> {
    let credential = state.authenticate(get_bearer_token(&parts.headers), &database)?;
    let idempotency_key = get_idempotency_key(&parts.headers)?;
    let needs_blob_values =
        matches!(route, SqlRoute::Stateless(_)) && django::needs_blob_values(&parts.headers);
    // A receipt has the hash of the adapted body, which must not depend on the version. No stock client sends a key.
    let adapts_body = idempotency_key.is_none();
    let is_go_client = adapts_body && go_client::is_go_client(&parts.headers);
    // The headers share the connection's read buffer, which can be reused once they are dropped.
    drop(parts);
    let refusal = state.wait_until_refused(&database, &credential);
    let body = match (body.read_all(&state.budget, &database, refusal).await, &mut *route) {
        (Err(error), SqlRoute::Stream(Endpoint::Pipeline))
            if error.0.code == ErrorCode::TooManyRequests =>
        {
            Box::pin(read_stream_close(body)).await.ok_or(error)?
        }
        (Ok(bytes), SqlRoute::Stateless(endpoint)) => {
            if adapts_body {
                *endpoint = endpoint.detect_transaction(&bytes);
            }
            let endpoint = *endpoint;
            let pipeline =
                state.process_bytes(bytes.len(), move || endpoint.encode_pipeline(&bytes));
            body.replace_bytes(Box::pin(pipeline).await?)
        }
        (Ok(bytes), _) if is_go_client && go_client::is_script(&bytes) => {
            let pipeline = state.process_bytes(bytes.len(), move || go_client::mark_script(&bytes));
            body.replace_bytes(Box::pin(pipeline).await)
        }
        (result, _) => result?,
    };
    let rollback_body = is_rollback_of_lost_stream(&body).then(|| body.clone());
    let request =
        Request { database: database.clone(), credential, idempotency_key, operation, body };
    let mut response = match route {
        SqlRoute::Stateless(StatelessEndpoint::Transaction) => {
            Box::pin(django::limit_transaction_time(start_time.into(), state.execute_sql(request)))
                .await?
        }
        _ => state.execute_sql(request).await?,
    };
    if let Some(body) = rollback_body
        && memchr::memmem::find(&response, br#"{"type":"error""#).is_some()
    {
        response = build_rollback_response(&body).into();
    }
    if needs_blob_values {
        response = Box::pin(add_blob_values(state, &database, response)).await?;
    }
    Ok((database, response))
}

async fn add_blob_values(
    state: &ServerState,
    database: &DatabaseName,
    response: Bytes,
) -> Result<Bytes, ApiError> {
    let body = response.clone();
    match state.process_bytes(body.len(), move || django::add_blob_values(&body)).await {
        Some(extended_response) => state.budget.hold_response(database, extended_response.into()),
        None => Ok(response),
    }
}

/// Returns a body for which no buffer is free, if it only closes a stream. The requests that hold the
/// buffers may be waiting for that stream's write lock. The limit on connections bounds these bodies.
async fn read_stream_close(body: &mut SqlBody) -> Option<Bytes> {
    Some(body.recover_bytes().await).filter(|bytes| is_stream_close(Endpoint::Pipeline, bytes))
}

/// Ends the transaction that the request continues, if any. Returns the body that reports `error` with
/// status 200, if the client needs that.
async fn abort_transaction(
    state: &ServerState,
    database: Option<DatabaseName>,
    endpoint: Endpoint,
    mut body: SqlBody,
    has_key: bool,
    ApiError(error): &ApiError,
) -> Option<Vec<u8>> {
    let (bytes, NodeError { code, message }) = (body.recover_bytes().await, error.clone());
    let byte_count = bytes.len();
    let find_baton = {
        let bytes = bytes.clone();
        move || find_transaction_baton(&bytes)
    };
    let baton = state.process_bytes(byte_count, find_baton).await;
    let is_aborted = match database.zip(baton) {
        Some((database, baton)) => state.abort_transaction(database, baton).await,
        None => false,
    };
    if is_rollback_of_lost_stream(&bytes) && code != ErrorCode::BatonInvalid {
        return Some(build_rollback_response(&bytes));
    }
    let build_response = if is_aborted { build_aborting_response } else { force_aborting_response };
    let build = move || {
        // Status 200 is final for a request with a key.
        let response = (!has_key).then(|| build_session_response(endpoint, &bytes, code, &message));
        response
            .flatten()
            .or_else(|| build_response(endpoint, &bytes, has_key, code.get_name(), &message))
    };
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
