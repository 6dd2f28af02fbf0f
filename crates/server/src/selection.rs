//! Finds the database that a Hrana request addresses.

use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Uri};
use flotilla_format::DatabaseName;
use flotilla_node::ErrorCode;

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
    if let Some(name) = get_only_header(headers, "x-namespace")? {
        return Ok(String::from_utf8_lossy(name.as_bytes()).parse()?);
    }
    let host = find_host(uri, headers)?;
    if let Some(label) = host.zip(domain).and_then(|(host, domain)| find_host_label(host, domain)) {
        return Ok(label.to_ascii_lowercase().parse()?);
    }
    let host_form = domain.map(|domain| format!(", the host NAME.{domain}")).unwrap_or_default();
    let message = format!(
        "the request selects no database: use the path prefix /db/NAME/{host_form} or the header \
         x-namespace"
    );
    Err(ApiError::new(ErrorCode::DatabaseNotSelected, message))
}

/// Returns the host and port that the client has addressed. An absolute target overrides `Host` (RFC 9112, 3.2.2).
pub fn find_host<'a>(uri: &'a Uri, headers: &'a HeaderMap) -> Result<Option<&'a str>, ApiError> {
    let host = get_only_header(headers, "host")?.and_then(|host| host.to_str().ok());
    Ok(uri.authority().map(Authority::as_str).or(host))
}

/// A proxy may have checked another value of a repeated header than the node would use.
fn get_only_header<'a>(
    headers: &'a HeaderMap,
    name: &str,
) -> Result<Option<&'a HeaderValue>, ApiError> {
    let mut values = headers.get_all(name).into_iter();
    match (values.next(), values.next()) {
        (value, None) => Ok(value),
        _ => Err(ApiError::from_invalid_request(format!(
            "the request has more than one header {name}"
        ))),
    }
}

fn find_host_label<'a>(host: &'a str, domain: &str) -> Option<&'a str> {
    let (host, port) = host.split_once(':').unwrap_or((host, ""));
    port.bytes().all(|byte| byte.is_ascii_digit()).then_some(())?;
    let (label, parent) = host.trim_end_matches('.').split_once('.')?;
    parent.eq_ignore_ascii_case(domain.trim_matches('.')).then_some(label)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_name(path: &str, headers: &[(&'static str, &str)]) -> Result<String, String> {
        let headers =
            headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        select_database(&path.parse().unwrap(), &headers.collect(), Some("db.example.com"))
            .map(|name| name.to_string())
            .map_err(|error| error.0.code.get_name().to_owned())
    }

    #[test]
    fn path_precedes_header_and_header_precedes_host() {
        let headers = [("host", "C.DB.example.com.:8080"), ("x-namespace", "b")];
        assert_eq!(select_name("/db/a/v2/pipeline", &headers).unwrap(), "a");
        assert_eq!(select_name("/db/a", &headers).unwrap(), "a");
        assert_eq!(select_name("/v2/pipeline", &headers).unwrap(), "b");
        assert_eq!(select_name("/v2/pipeline", &headers[..1]).unwrap(), "c");
    }

    #[test]
    fn other_hosts_select_nothing() {
        for host in ["127.0.0.1:80", "[::1]:80", "db.example.com", "a.b.db.example.com", "a.com"] {
            assert_eq!(select_name("/", &[("host", host)]).unwrap_err(), "DATABASE_NOT_SELECTED");
        }
    }

    #[test]
    fn invalid_name_does_not_select_by_the_next_method() {
        for path in ["/db/A/v2", "/db/../v2", "/db/a%2Fb/v2"] {
            assert_eq!(select_name(path, &[("x-namespace", "b")]).unwrap_err(), "NAME_INVALID");
        }
    }

    #[test]
    fn absolute_target_precedes_the_host_header() {
        let headers = [("host", "b.db.example.com")];
        assert_eq!(select_name("http://a.db.example.com:80/v2/pipeline", &headers).unwrap(), "a");
        assert_eq!(select_name("http://a.com/", &headers).unwrap_err(), "DATABASE_NOT_SELECTED");
    }

    #[test]
    fn text_after_a_colon_must_be_a_port() {
        let target = "http://a.db.example.com:x@b.db.example.com/";
        assert_eq!(select_name(target, &[]).unwrap_err(), "DATABASE_NOT_SELECTED");
        let headers = [("host", "a.db.example.com:80, b.db.example.com")];
        assert_eq!(select_name("/", &headers).unwrap_err(), "DATABASE_NOT_SELECTED");
    }

    #[test]
    fn repeated_selecting_header_is_refused() {
        for headers in [
            [("host", "a.db.example.com"), ("host", "b.db.example.com")],
            [("x-namespace", "a"), ("x-namespace", "b")],
        ] {
            assert_eq!(select_name("/v2/pipeline", &headers).unwrap_err(), "BAD_REQUEST");
        }
    }
}
