//! Logs each admin request that changes or exports something.

use axum::extract::Request;
use axum::http::{Method, Uri};

use crate::auth::{Authenticator, get_bearer_token};

/// Logs when it is dropped, since a request may take effect even if its client has left.
pub(super) struct AuditEntry {
    method: Method,
    uri: Uri,
    token_name: &'static str,
    /// `None` until there is a response.
    pub status: Option<u16>,
}

impl AuditEntry {
    pub fn begin(authenticator: &Authenticator, request: &Request) -> Option<Self> {
        let (method, uri) = (request.method(), request.uri());
        let is_admin_route = uri.path().starts_with("/v1/namespaces/") || uri.path() == "/v1/drain";
        if !is_admin_route || method.is_safe() && !uri.path().ends_with("/export") {
            return None;
        }
        let index = authenticator.find_admin_token(get_bearer_token(request.headers()))?;
        let token_name = if index == 0 { "primary" } else { "secondary" };
        Some(Self { method: method.clone(), uri: uri.clone(), token_name, status: None })
    }
}

impl Drop for AuditEntry {
    fn drop(&mut self) {
        let Self { method, uri, token_name, status } = &*self;
        tracing::info!(target: "audit", %method, path = uri.path(), token_name, status, "admin request");
    }
}
