use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Json, Response};
use flotilla_format::InvalidNameError;
use flotilla_node::NodeError;
use serde::Serialize;

/// An invalid setting, found at start.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SetupError(pub(crate) String);

/// A failed request. Unless its code is `OUTCOME_UNKNOWN`, it has had no effect.
#[derive(Clone, Debug)]
pub struct ApiError(pub NodeError);

impl ApiError {
    pub fn new(status: u16, code: &str, message: impl Into<String>) -> Self {
        Self(NodeError::new(status, code, message))
    }

    pub fn from_invalid_request(message: impl Into<String>) -> Self {
        Self::new(400, "BAD_REQUEST", message)
    }

    pub fn from_unexpected_reply() -> Self {
        Self::new(500, "OUTCOME_UNKNOWN", "the owner's reply does not match the operation")
    }
}

impl From<NodeError> for ApiError {
    fn from(error: NodeError) -> Self {
        Self(error)
    }
}

impl From<InvalidNameError> for ApiError {
    fn from(error: InvalidNameError) -> Self {
        Self::new(400, "NAME_INVALID", error.to_string())
    }
}

#[derive(Serialize)]
struct ErrorBody<'a> {
    error: &'a str,
    message: &'a str,
    code: &'a str,
}

impl IntoResponse for ApiError {
    /// Hrana clients read `message` and `code`, and only if the content type has no charset. Tools
    /// written for sqld's admin API read `error`.
    fn into_response(self) -> Response {
        let NodeError { status, code, message } = self.0;
        let status = StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let body = Json(ErrorBody { error: &message, message: &message, code: &code });
        let mut response = (status, body).into_response();
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Bearer");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}
