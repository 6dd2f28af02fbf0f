//! Refuses the common request of an overloaded node before any handler runs (journal/overload.md).
//!
//! At four times its capacity, a node refuses three requests for each that it runs. So each microsecond of a refusal
//! costs it 2% of its goodput.

use std::sync::LazyLock;

use axum::http::{HeaderValue, Request, StatusCode, header};
use axum::response::Response;
use bytes::Bytes;
use flotilla_engine::NODE_OVERLOAD_MESSAGE;
use flotilla_node::ErrorCode;

use super::hrana::{IDEMPOTENCY_KEY_HEADER, find_stream_endpoint};
use crate::auth::get_bearer_token;
use crate::error::encode_error_body;
use crate::selection::select_database;
use crate::state::ServerState;

static RESPONSE_BODY: LazyLock<Bytes> =
    LazyLock::new(|| encode_error_body(ErrorCode::Overloaded.get_name(), NODE_OVERLOAD_MESSAGE));

/// Returns whether `request` is refused. It then gets `create_refusal`, as it would from its handler. That excludes a
/// request with a session URL, a key or an origin, and the engine excludes one with a baton.
pub fn refuse_early(state: &ServerState, request: &Request<Bytes>) -> bool {
    let (uri, headers) = (request.uri(), request.headers());
    let is_eligible = state.node.is_overloaded()
        && uri.query().is_none()
        && find_stream_endpoint(uri.path()).is_some()
        && !headers.contains_key(header::ORIGIN)
        && !headers.contains_key(IDEMPOTENCY_KEY_HEADER);
    is_eligible
        && select_database(uri, headers, state.config.domain.as_deref()).is_ok_and(|database| {
            state.authenticate(get_bearer_token(headers), &database).is_ok_and(|credential| {
                state.node.refuse_excess_request(&database, &credential, request.body())
            })
        })
}

pub async fn create_refusal(state: &ServerState) -> Response {
    state.metrics.record_early_refusal();
    state.delay_refusal().await;
    let mut response = Response::new(RESPONSE_BODY.clone().into());
    *response.status_mut() = StatusCode::TOO_MANY_REQUESTS;
    let content_type = HeaderValue::from_static("application/json");
    response.headers_mut().insert(header::CONTENT_TYPE, content_type);
    response
}
