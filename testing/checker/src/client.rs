use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;

pub(crate) const OUTCOME_UNKNOWN_CODE: &str = "OUTCOME_UNKNOWN";

/// The workload's access to a cluster and to time.
#[async_trait]
pub trait Client: Send + Sync {
    /// Sends `request` once. Must return eventually.
    async fn send_request(&self, request: Request) -> Response;

    async fn sleep(&self, duration: Duration);

    /// Returns the time since the start of the run. It appears in messages, and no check uses it.
    fn get_elapsed_time(&self) -> Duration;
}

#[derive(Clone, Debug)]
pub struct Request {
    /// A random number with which the client picks a node.
    pub node_selector: usize,
    pub database: String,
    /// `None` for the admin token.
    pub token: Option<String>,
    pub action: Action,
}

#[derive(Clone, Debug)]
pub enum Action {
    Create,
    Delete,
    /// The response is `{"token": TOKEN}`, with the right to write.
    IssueToken,
    RevokeTokens,
    Pipeline {
        body: Bytes,
        idempotency_key: Option<String>,
    },
}

#[derive(Clone, Debug)]
pub enum Response {
    /// Status 200. The body matters only for a pipeline and a token.
    Success(Bytes),
    /// The request has had no effect. `status` is 0 if it was never sent.
    Refused { status: u16, code: String, message: String },
    /// The request may have taken effect, or may do so later.
    Unknown { message: String },
}

impl Response {
    pub fn from_error(status: u16, code: &str, message: &str) -> Self {
        if code == OUTCOME_UNKNOWN_CODE {
            Self::Unknown { message: format!("{code}: {message}") }
        } else {
            Self::Refused { status, code: code.to_owned(), message: message.to_owned() }
        }
    }

    pub fn from_http(status: u16, body: Bytes) -> Self {
        if status == 200 {
            return Self::Success(body);
        }
        let error: Value = serde_json::from_slice(&body).unwrap_or_default();
        let text = String::from_utf8_lossy(&body);
        let code = error["code"].as_str().unwrap_or_default();
        Self::from_error(status, code, error["message"].as_str().unwrap_or(&text))
    }

    pub fn from_connect_error(message: &str) -> Self {
        Self::from_error(0, "NOT_SENT", message)
    }
}
