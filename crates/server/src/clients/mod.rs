//! Recognizes the clients that can lose a write without an error. A client's identity can cause a refusal, a
//! `base_url` or another form of an error, and never gives a request another meaning (journal/session-url.md).

pub mod django;
pub mod go;
pub mod public_url;
pub mod resend;
pub mod serverless;

use axum::http::HeaderMap;
use axum::http::header::{SEC_WEBSOCKET_PROTOCOL, USER_AGENT};
use flotilla_engine::{BatonLoss, ClientTraits};
use flotilla_node::ErrorCode;

use crate::error::ApiError;

const VERSION_HEADER: &str = "x-libsql-client-version";
/// The crate in the newest release of Python's `libsql`, whose replicas send only the crate's version.
const LAST_PYTHON_CRATE_VERSION: [u32; 3] = [0, 9, 22];

/// What the headers of a request show of its sender.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sender {
    /// `libsql-client-go`.
    Go,
    /// Python's `libsql` without a replica.
    RemotePythonLibsql,
    /// Python's `libsql`, or a version of the Rust crate that it wraps.
    PythonLibsql,
    /// The crate `libsql`, and its other wrappers.
    RustLibsql,
    /// Python's standard library, as in `django-libsql-backend` and `turso-serverless`.
    Urllib,
    /// Our own clients, which keep their baton or report its loss.
    Flotilla,
    Unknown,
}

impl Sender {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let get_text = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
        match (get_text(VERSION_HEADER), get_text(USER_AGENT.as_str())) {
            (Some(version), _) if version.starts_with("libsql-remote-go-") => Self::Go,
            (Some(version), _) if version.contains("libsql-python-rpc") => Self::RemotePythonLibsql,
            (Some(version), _) if may_be_python_libsql(version) => Self::PythonLibsql,
            (Some(version), _) if version.starts_with("libsql-remote-") => Self::RustLibsql,
            (_, Some(agent)) if agent.starts_with("Python-urllib/") => Self::Urllib,
            (_, Some(agent)) if agent.starts_with("flotilla") => Self::Flotilla,
            _ => Self::Unknown,
        }
    }

    /// `has_session_url` tells whether the client has followed a `base_url` with a state.
    pub fn get_traits(self, body: &[u8], has_session_url: bool) -> ClientTraits {
        let baton_loss = match self {
            Self::Go => BatonLoss::BetweenCalls,
            Self::RemotePythonLibsql | Self::PythonLibsql | Self::RustLibsql => BatonLoss::AtClose,
            _ if has_session_url => BatonLoss::AfterError,
            Self::Urllib | Self::Unknown if serverless::is_serverless_body(body) => {
                BatonLoss::AfterError
            }
            _ => BatonLoss::Never,
        };
        ClientTraits {
            baton_loss,
            rewrites_scripts: self == Self::Go,
            hides_script_errors: self == Self::RemotePythonLibsql,
            omits_step_conditions: false,
            rounds_integers: matches!(self, Self::RemotePythonLibsql | Self::PythonLibsql),
        }
    }
}

fn may_be_python_libsql(version: &str) -> bool {
    let parse_crate_version = || -> Option<Vec<u32>> {
        let numbers = version.strip_prefix("libsql-remote-")?.split(['.', '-']).take(3);
        numbers.map(|number| number.parse().ok()).collect()
    };
    version.contains("libsql-python-rpc")
        || parse_crate_version().is_some_and(|numbers| *numbers <= LAST_PYTHON_CRATE_VERSION[..])
}

/// What the handshake of a WebSocket shows of its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SocketClient {
    /// `libsql-client-go`.
    Go,
    /// `@libsql/client`, which sends `close_stream` behind a statement without waiting for its result.
    JavaScript,
    /// `libsql-client`, which `django-libsql-backend` uses for WebSocket.
    Python,
    Unknown,
}

impl SocketClient {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let get_text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let offers = get_text(SEC_WEBSOCKET_PROTOCOL).unwrap_or_default().replace(' ', "");
        let agent = get_text(USER_AGENT).unwrap_or_default();
        match &*offers {
            "hrana1" if agent.starts_with("Go-http-client/") => Self::Go,
            "hrana2" if agent.starts_with("Python/") => Self::Python,
            "hrana2,hrana1" => Self::JavaScript,
            _ => Self::Unknown,
        }
    }

    /// Returns the error of `hello` for a client that cannot use a WebSocket safely.
    pub fn check_safety(self) -> Result<(), ApiError> {
        let message = "libsql-client-go runs a write again if its WebSocket breaks; use an http:// or https:// URL";
        match self {
            Self::Go => Err(ApiError::new(ErrorCode::UnsafeRequest, message)),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_of_each_python_release_is_recognized() {
        for (version, is_python) in [
            ("libsql-remote-libsql-python-rpc-0.1.11", true),
            ("libsql-remote-0.9.22", true),
            ("libsql-remote-0.9.9", true),
            ("libsql-remote-0.9.30", false),
            ("libsql-remote-0.10.0-pre.1", false),
            ("libsql-remote-", false),
        ] {
            assert_eq!(may_be_python_libsql(version), is_python, "{version}");
        }
    }
}
