//! Logs each admin request that changes or exports something.

use axum::extract::{Query, Request};
use axum::http::{Method, Uri};
use flotilla_node::ErrorCode;

use crate::auth::get_bearer_token;
use crate::error::ApiError;
use crate::selection::select_database;
use crate::state::ServerConfig;

#[derive(serde::Deserialize)]
struct Parameters {
    replace: Option<bool>,
}

/// Logs when it is dropped, since a request may take effect even if its client has left.
pub(super) struct AuditEntry {
    method: Method,
    uri: Uri,
    token_name: &'static str,
    /// Of a dump or a pull, whose path may not name it.
    database: Option<String>,
    /// The parameter that makes an import a restore.
    replace: Option<bool>,
    /// `None` until there is a response.
    pub status: Option<u16>,
}

impl AuditEntry {
    /// Returns `None` if `request` needs no entry, and an error if the log cannot take its entry.
    pub fn begin(config: &ServerConfig, request: &Request) -> Result<Option<Self>, ApiError> {
        let (method, uri, headers) = (request.method(), request.uri(), request.headers());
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
        let token = get_bearer_token(headers);
        let Some(index) = config.authenticator.find_admin_token(token) else { return Ok(None) };
        // A drain ends the node, so it cannot fill the log.
        if !is_drain && !(config.has_audit_capacity)() {
            let message = "the node's audit log is full, because its standard error is not read";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let token_name = if index == 0 { "primary" } else { "secondary" };
        // The process may end between the request's effect and its response.
        let request = format!("{method} {}", uri.path());
        let database = (!is_admin_route)
            .then(|| select_database(uri, headers, config.domain.as_deref()))
            .and_then(|name| Some(name.ok()?.to_string()));
        let replace = Query::<Parameters>::try_from_uri(uri).ok().and_then(|query| query.replace);
        tracing::info!(target: "audit", request, token_name, database, replace, "received");
        let (method, uri) = (method.clone(), uri.clone());
        Ok(Some(Self { method, uri, token_name, database, replace, status: None }))
    }
}

/// Returns whether `path` is that of a dump or a pull, each of which can return a whole database.
fn is_tenant_export(path: &str) -> bool {
    let route = path.split('/').nth(if path.starts_with("/db/") { 3 } else { 1 });
    matches!(route, Some("dump" | "export" | "pull-updates" | "sync"))
}

impl Drop for AuditEntry {
    fn drop(&mut self) {
        let Self { method, uri, token_name, database, replace, status } = &*self;
        tracing::info!(target: "audit", %method, path = uri.path(), token_name, status, database, replace, "admin request");
    }
}
