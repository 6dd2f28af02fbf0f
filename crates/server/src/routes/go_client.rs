//! The batches in which `libsql-client-go` sends a text of several statements (journal/bugs/hidden-rollback-in-scripts.md).
//!
//! They end in a ROLLBACK that the application cannot see, or the client ignores their errors. Other programs may
//! send the same bodies on purpose, so only the header identifies them.

use axum::http::HeaderMap;

pub fn is_go_client(headers: &HeaderMap) -> bool {
    let version = headers.get("x-libsql-client-version");
    version.is_some_and(|value| value.as_bytes().starts_with(b"libsql-remote-go-"))
}

/// Returns whether `body` is a batch. The first request of a stream has no baton.
pub fn is_script(body: &[u8]) -> bool {
    let fields = match body.strip_prefix(br#"{"baton":""#) {
        Some(rest) => {
            memchr::memchr(b'"', rest).and_then(|length| rest[length..].strip_prefix(b"\","))
        }
        None => body.strip_prefix(b"{"),
    };
    fields.is_some_and(|fields| fields.starts_with(br#""requests":[{"type":"batch","#))
        && body.ends_with(b"}")
}

/// Sets `Pipeline::aborts_on_step_error` in a `body` for which `is_script` is true.
pub fn mark_script(body: &[u8]) -> Vec<u8> {
    [&body[..body.len() - 1], br#","aborts_on_step_error":true}"#].concat()
}
