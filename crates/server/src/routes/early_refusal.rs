//! Refuses the common request of an overloaded node before any handler runs (journal/overload.md).
//!
//! At four times its capacity, a node refuses three requests for each that it runs. So each microsecond of a refusal
//! costs it about 2% of its goodput.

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

/// Returns whether the handler would answer a refusal of `request` with status 429 and no further header, unless it has a
/// baton. A session URL has no endpoint yet, and a request with a key may have committed before.
fn has_plain_refusal(request: &Request<Bytes>) -> bool {
    let (uri, headers) = (request.uri(), request.headers());
    uri.query().is_none()
        && find_stream_endpoint(uri.path()).is_some()
        && !headers.contains_key(header::ORIGIN)
        && !headers.contains_key(IDEMPOTENCY_KEY_HEADER)
}

/// Returns whether `request` is refused. It then gets `create_refusal`.
pub fn refuse_early(state: &ServerState, request: &Request<Bytes>) -> bool {
    let (uri, headers) = (request.uri(), request.headers());
    state.node.is_overloaded()
        && has_plain_refusal(request)
        && select_database(uri, headers, state.config.domain.as_deref()).is_ok_and(|database| {
            state.authenticate(get_bearer_token(headers), &database).is_ok_and(|credential| {
                state.node.refuse_excess_request(&database, &credential, request.body())
            })
        })
}

pub async fn create_refusal(state: &ServerState) -> Response {
    state.metrics.record_early_refusal();
    state.delay_refusal().await;
    build_response()
}

fn build_response() -> Response {
    let mut response = Response::new(RESPONSE_BODY.clone().into());
    *response.status_mut() = StatusCode::TOO_MANY_REQUESTS;
    let content_type = HeaderValue::from_static("application/json");
    response.headers_mut().insert(header::CONTENT_TYPE, content_type);
    response
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;
    use http_body_util::BodyExt;

    use super::*;
    use crate::error::ApiError;

    #[test]
    fn request_with_a_session_a_key_or_an_origin_is_left_to_its_handler() {
        for (path, header_name, expected) in [
            ("/db/app/v2/pipeline", "user-agent", true),
            ("/v3/cursor", "x-namespace", true),
            ("/db/app/v2/pipeline", "idempotency-key", false),
            ("/db/app/v2/pipeline", "origin", false),
            ("/db/app/v2/pipeline?idempotency_key=a", "user-agent", false),
            ("/db/app/session/t/v3/pipeline", "user-agent", false),
        ] {
            let request = Request::post(path).header(header_name, "a").body(Bytes::new()).unwrap();
            assert_eq!(has_plain_refusal(&request), expected, "{path} with {header_name}");
        }
    }

    #[tokio::test]
    async fn response_equals_that_of_the_handler() {
        let describe = async |response: Response| {
            let (parts, body) = response.into_parts();
            (parts.status, parts.headers, body.collect().await.unwrap().to_bytes())
        };
        let expected = ApiError::new(ErrorCode::Overloaded, NODE_OVERLOAD_MESSAGE).into_response();
        assert_eq!(describe(build_response()).await, describe(expected).await);
    }
}
