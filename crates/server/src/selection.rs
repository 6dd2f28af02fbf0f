//! Finds the database that a Hrana request addresses.

use axum::http::{HeaderMap, Uri, header};
use flotilla_format::DatabaseName;

use crate::error::ApiError;

/// Selects by the path prefix `/db/NAME`, else by `x-namespace`, else by the host `NAME.domain`.
pub fn select_database(
    uri: &Uri,
    headers: &HeaderMap,
    domain: Option<&str>,
) -> Result<DatabaseName, ApiError> {
    if let Some(path) = uri.path().strip_prefix("/db/") {
        return Ok(path.split_once('/').map_or(path, |(name, _)| name).parse()?);
    }
    if let Some(name) = headers.get("x-namespace") {
        return Ok(String::from_utf8_lossy(name.as_bytes()).parse()?);
    }
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok());
    if let Some(label) = host.zip(domain).and_then(|(host, domain)| find_host_label(host, domain)) {
        return Ok(label.to_ascii_lowercase().try_into()?);
    }
    let host_form = domain.map(|domain| format!(", the host NAME.{domain}")).unwrap_or_default();
    let message = format!(
        "the request selects no database: use the path prefix /db/NAME/{host_form} or the header \
         x-namespace"
    );
    Err(ApiError::new(400, "DATABASE_NOT_SELECTED", message))
}

fn find_host_label<'a>(host: &'a str, domain: &str) -> Option<&'a str> {
    let host = host.rsplit_once(':').map_or(host, |(host, _port)| host);
    let (label, parent) = host.trim_end_matches('.').split_once('.')?;
    parent.eq_ignore_ascii_case(domain.trim_matches('.')).then_some(label)
}
