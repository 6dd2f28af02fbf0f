use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Json, Response};
use bytes::Bytes;
use flotilla_format::InvalidNameError;
use flotilla_node::{ErrorCode, NodeError};
use serde::Serialize;

/// An invalid setting, found at start.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SetupError(pub(crate) String);

/// A failed request. Unless its code is `OUTCOME_UNKNOWN`, it has had no effect.
#[derive(Clone, Debug)]
pub struct ApiError(pub NodeError);

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self(NodeError::new(code, message))
    }

    pub fn get_status(&self) -> StatusCode {
        use ErrorCode::*;
        match self.0.code {
            BadRequest | BatonInvalid | CursorNotOpen | DatabaseExists | DatabaseNotSelected
            | NameInvalid | SqliteConstraint | StreamExpired | TimestampOutOfRange
            | TransferInvalid | UnsafeRequest | Unsupported => StatusCode::BAD_REQUEST,
            AuthExpired | AuthInvalid | AuthMissing | Unauthorized => StatusCode::UNAUTHORIZED,
            Blocked | Forbidden => StatusCode::FORBIDDEN,
            DatabaseNotFound | RouteNotFound => StatusCode::NOT_FOUND,
            MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            RequestTimeout | TransferTimeout => StatusCode::REQUEST_TIMEOUT,
            DatabaseTooLarge | RequestTooLarge | ResponseTooLarge | TransferTooLarge => {
                StatusCode::PAYLOAD_TOO_LARGE
            }
            ReplicaInvalid => StatusCode::CONFLICT,
            IdempotencyKeyReused => StatusCode::UNPROCESSABLE_ENTITY,
            IdempotencyLimit | OutOfMemory | Overloaded | RateLimited | TooManyRequests
            | TooManyStreams | TooManyTransfers => StatusCode::TOO_MANY_REQUESTS,
            InternalError | StorageError | TransferFailed => StatusCode::INTERNAL_SERVER_ERROR,
            NotReady | QueueTimeout | TransferCancelled | TransferLost | Unavailable => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        }
    }

    pub fn from_invalid_request(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::BadRequest, message)
    }

    pub fn from_unexpected_reply() -> Self {
        Self::new(ErrorCode::OutcomeUnknown, "the owner's reply does not match the operation")
    }
}

impl From<NodeError> for ApiError {
    fn from(error: NodeError) -> Self {
        Self(error)
    }
}

impl From<InvalidNameError> for ApiError {
    fn from(error: InvalidNameError) -> Self {
        Self::new(ErrorCode::NameInvalid, error.to_string())
    }
}

#[derive(Serialize)]
struct ErrorBody<'a> {
    error: &'a str,
    message: &'a str,
    code: &'a str,
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        build_error_response(self.get_status(), self.0.code.get_name(), &self.0.message)
    }
}

pub fn encode_error_body(code: &str, message: &str) -> Bytes {
    let body = serde_json::to_vec(&ErrorBody { error: message, message, code });
    body.expect("strings can be serialized").into()
}

/// Hrana clients read `message` and `code`, and only if the content type has no charset. Tools written
/// for sqld's admin API read `error`.
pub fn build_error_response(status: StatusCode, code: &str, message: &str) -> Response {
    let mut response = (status, Json(ErrorBody { error: message, message, code })).into_response();
    if status == StatusCode::UNAUTHORIZED {
        let challenge = HeaderValue::from_static("Bearer");
        response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The engine's tests check only the codes of these refusals, which are slow to cause on a process.
    #[test]
    fn refusals_have_their_documented_status() {
        use ErrorCode::*;
        let manual = include_str!("../../../docs/api.md");
        for code in [
            BadRequest,
            BatonInvalid,
            Forbidden,
            IdempotencyLimit,
            OutOfMemory,
            Overloaded,
            QueueTimeout,
            ResponseTooLarge,
            TooManyRequests,
            TooManyStreams,
        ] {
            let status = ApiError::new(code, "refused").into_response().status().as_u16();
            let (prefix, name) = (format!("| {status} |"), format!("`{}`", code.get_name()));
            assert!(
                manual.lines().any(|line| line.starts_with(&prefix) && line.contains(&name)),
                "docs/api.md does not list {name} under status {status}"
            );
        }
    }
}
