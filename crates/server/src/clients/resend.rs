//! Some HTTP stacks silently resend a POST whose connection ends before the response. So their write is first
//! redirected to a URL with a new idempotency key: a repetition of the first request runs nothing, and one of the
//! second gets the stored response (journal/browser-idempotency-key.md).

use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, Operation, Reply, Request};

use super::Sender;
use crate::error::ApiError;
use crate::state::ServerState;

const KEY_PREFIX: &str = "idempotency_key=";
/// Go resends only over HTTP/2, after a proxy's `REFUSED_STREAM`, and names the protocol in its `User-Agent`.
const GO_HTTP_1_AGENT: &[u8] = b"Go-http-client/1.1";
const RESENDING_AGENT_PREFIXES: [&[u8]; 3] = [b"Go-http-client/2", b"Deno/", b"Bun/"];

/// Returns whether the request is from a stack that resends. Each of them follows a redirect.
pub fn may_resend(headers: &HeaderMap, sender: Sender) -> bool {
    let agent = headers.get(header::USER_AGENT).map(|value| value.as_bytes()).unwrap_or_default();
    headers.contains_key(header::ORIGIN)
        || RESENDING_AGENT_PREFIXES.iter().any(|prefix| agent.starts_with(prefix))
        || sender == Sender::Go && agent != GO_HTTP_1_AGENT
}

pub fn find_query_key(uri: &Uri) -> Option<&str> {
    uri.query()?.split('&').find_map(|parameter| parameter.strip_prefix(KEY_PREFIX))
}

/// The location is relative, so it is right behind any proxy, and the client keeps its `Authorization`.
pub async fn redirect_to_new_key(
    state: &ServerState,
    database: DatabaseName,
    credential: Credential,
    query: Option<&str>,
) -> Result<Response, ApiError> {
    let request = Request::new(database, credential, Operation::CreateRedirectKey);
    let Reply::Body(key) = state.execute_as_client(request).await? else {
        return Err(ApiError::from_unexpected_reply());
    };
    let query = query.map(|query| format!("{query}&")).unwrap_or_default();
    let location = format!("?{query}{KEY_PREFIX}{}", key.escape_ascii());
    Ok((StatusCode::TEMPORARY_REDIRECT, [(header::LOCATION, location)]).into_response())
}

/// Converts the `error` of a redirected request, if it can precede the search for an earlier attempt's response, or
/// if the owner does not log it to keep a delayed attempt from running. The token and the database were valid at the
/// redirect, so a lasting refusal of either keeps its code from the next request on.
pub fn allow_for_earlier_attempt(error: ApiError) -> ApiError {
    use ErrorCode::*;
    match error.0.code {
        code @ (AuthExpired | AuthInvalid | Unauthorized | NotReady | RequestTimeout
        | TooManyRequests | Unavailable | IdempotencyLimit | OutOfMemory | Overloaded
        | QueueTimeout | DatabaseNotFound) => {
            let message = format!(
                "the request failed with {}, but its client may have sent it before; it may or may not have taken effect",
                code.get_name()
            );
            ApiError::new(OutcomeUnknown, message)
        }
        _ => error,
    }
}
