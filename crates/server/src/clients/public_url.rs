//! The origin of a `base_url`. A client sends its token there, so a wrong guess behind a TLS proxy would send it in
//! clear text.

use std::net::IpAddr;

use axum::http::Version;
use axum::http::request::Parts;
use axum::http::uri::Authority;

use crate::selection::find_host;

/// A proxy may have changed the scheme, the host or the path.
const PROXY_HEADERS: [&str; 6] =
    ["forwarded", "via", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];

/// Returns the origin that the client has used, if the request shows no proxy, and if a token that is sent
/// there is encrypted or stays on the client's machine.
pub fn infer_origin(request: &Parts, has_tls: bool) -> Option<String> {
    let is_proxied = request.version != Version::HTTP_11
        || PROXY_HEADERS.iter().any(|name| request.headers.contains_key(*name));
    let authority = Authority::try_from(find_host(&request.uri, &request.headers).ok()??).ok()?;
    let host = authority.host().trim_matches(['[', ']']);
    let is_loopback = host.eq_ignore_ascii_case("localhost")
        || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
    let scheme = if has_tls { "https" } else { "http" };
    (!is_proxied && (has_tls || is_loopback)).then(|| format!("{scheme}://{authority}"))
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    #[test]
    fn origin_is_inferred_only_where_no_token_can_cross_a_network_in_clear_text() {
        let create_request = |host| Request::builder().header("host", host);
        for (request, has_tls, expected) in [
            (create_request("127.0.0.1:8080"), false, Some("http://127.0.0.1:8080")),
            (create_request("[::1]:8080"), false, Some("http://[::1]:8080")),
            (create_request("LOCALHOST"), false, Some("http://LOCALHOST")),
            (create_request("db.example.com"), true, Some("https://db.example.com")),
            (create_request("db.example.com"), false, None),
            (create_request("localhost.example.com"), false, None),
            (create_request("10.0.0.1:8080"), false, None),
            (create_request("a/b"), true, None),
            (create_request("127.0.0.1").header("x-forwarded-proto", "https"), false, None),
            (create_request("127.0.0.1").version(Version::HTTP_10), false, None),
            (create_request("10.0.0.1").header("via", "1.1 proxy"), true, None),
        ] {
            let (parts, ()) = request.body(()).unwrap().into_parts();
            assert_eq!(infer_origin(&parts, has_tls).as_deref(), expected, "{parts:?}");
        }
    }
}
