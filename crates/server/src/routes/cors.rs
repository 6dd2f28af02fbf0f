//! Lets scripts of any origin use the SQL routes. That grants nothing, since a browser adds no bearer
//! token by itself.

use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::IntoResponse;

pub const RESPONSE_HEADERS: [(HeaderName, HeaderValue); 2] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*")),
    (header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*")),
];

pub async fn answer_preflight() -> impl IntoResponse {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        // The wildcard does not cover `Authorization`.
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, RESPONSE_HEADERS, headers)
}
