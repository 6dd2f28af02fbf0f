//! A browser silently resends a POST whose connection ends before the response. So its write is first redirected to
//! a URL with a new idempotency key: a repetition of the first request runs nothing, and one of the second gets the
//! stored response (journal/browser-idempotency-key.md).

use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use flotilla_runtime::Runtime;

const KEY_PREFIX: &str = "idempotency_key=";

pub fn find_query_key(uri: &Uri) -> Option<&str> {
    uri.query()?.split('&').find_map(|parameter| parameter.strip_prefix(KEY_PREFIX))
}

/// The location is relative, so it is right behind any proxy, and the browser keeps its `Authorization`.
pub fn redirect_to_new_key(runtime: &Runtime, query: Option<&str>) -> Response {
    let [high, low] = [(); 2].map(|()| runtime.generate_random_u64());
    let query = query.map(|query| format!("{query}&")).unwrap_or_default();
    let location = format!("?{query}{KEY_PREFIX}{high:016x}{low:016x}");
    (StatusCode::TEMPORARY_REDIRECT, [(header::LOCATION, location)]).into_response()
}
