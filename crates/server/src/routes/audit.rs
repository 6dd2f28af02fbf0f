//! Logs each admin request that changes or exports something.

use axum::extract::Request;
use axum::http::{Method, Uri};
use flotilla_node::ErrorCode;

use crate::auth::get_bearer_token;
use crate::error::ApiError;
use crate::state::ServerConfig;

/// Logs when it is dropped, since a request may take effect even if its client has left.
pub(super) struct AuditEntry {
    method: Method,
    uri: Uri,
    token_name: &'static str,
    /// `None` until there is a response.
    pub status: Option<u16>,
}

impl AuditEntry {
    /// Returns `None` if `request` needs no entry, and an error if the log cannot take its entry.
    pub fn begin(config: &ServerConfig, request: &Request) -> Result<Option<Self>, ApiError> {
        let (method, uri) = (request.method(), request.uri());
        let is_drain = method == Method::POST && uri.path() == "/v1/drain";
        let is_admin_route = uri.path().starts_with("/v1/namespaces/") || is_drain;
        let is_change = is_admin_route && !method.is_safe();
        let is_export = match is_admin_route {
            true => uri.path().ends_with("/export"),
            false => is_tenant_export(uri.path()),
        };
        if !is_change && !is_export {
            return Ok(None);
        }
        let token = get_bearer_token(request.headers());
        let Some(index) = config.authenticator.find_admin_token(token) else { return Ok(None) };
        // A drain ends the node, so it cannot fill the log.
        if !is_drain && !(config.has_audit_capacity)() {
            let message = "the node's audit log is full, because its standard error is not read";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let token_name = if index == 0 { "primary" } else { "secondary" };
        // The process may end between the request's effect and its response.
        let request = format!("{method} {}", uri.path());
        tracing::info!(target: "audit", request, token_name, "received");
        Ok(Some(Self { method: method.clone(), uri: uri.clone(), token_name, status: None }))
    }
}

/// Returns whether `path` is that of a dump or a pull, each of which can return a whole database.
fn is_tenant_export(path: &str) -> bool {
    let route = path.split('/').nth(if path.starts_with("/db/") { 3 } else { 1 });
    matches!(route, Some("dump" | "export" | "pull-updates" | "sync"))
}

impl Drop for AuditEntry {
    fn drop(&mut self) {
        let Self { method, uri, token_name, status } = &*self;
        tracing::info!(target: "audit", %method, path = uri.path(), token_name, status, "admin request");
    }
}
