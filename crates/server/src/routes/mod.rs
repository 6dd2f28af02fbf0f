//! The routes of the client port, which `docs/openapi.yaml` describes.

mod admin;
mod audit;
mod cors;
mod early_refusal;
mod extract;
mod history;
mod hrana;
mod monitoring;
mod stateless;
mod sync;
mod transfer;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use flotilla_engine::{SESSION_SEGMENT, SessionState};
use flotilla_node::ErrorCode;
use tower::ServiceExt;

pub use self::early_refusal::{create_refusal, refuse_early};
use self::hrana::find_stream_endpoint;
use crate::error::ApiError;
use crate::state::ServerState;

pub fn build_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .merge(hrana::build_routes())
        .merge(admin::build_routes())
        .merge(history::build_routes())
        .merge(monitoring::build_routes())
        .merge(sync::build_routes())
        .merge(transfer::build_routes())
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
}

/// Returns the routes of a process whose next incarnation waits for the store. Those for SQL refuse each request, in
/// the form that its client needs.
pub fn build_fenced_routes() -> Router<Arc<ServerState>> {
    let refuse = async |State(state): State<Arc<ServerState>>| state.check_incarnation();
    monitoring::build_routes().merge(hrana::build_routes()).fallback(refuse)
}

/// Returns whether a POST to `uri` is a pipeline or a cursor.
pub fn is_stream_uri(uri: &Uri) -> bool {
    let has_endpoint = |uri: &Uri| find_stream_endpoint(uri.path()).is_some();
    has_endpoint(uri) || split_session_url(uri).is_some_and(|(uri, _)| has_endpoint(&uri))
}

/// Pipelines and cursors bypass `router`, whose layers allocate about ten times for a request.
pub async fn route_request(
    state: &Arc<ServerState>,
    router: &Router,
    mut request: Request,
) -> Response {
    // The connection's previous request may have been for another database.
    flotilla_runtime::set_work_subject(None);
    normalize_path(request.uri_mut());
    if let Some((uri, session)) = split_session_url(request.uri()) {
        *request.uri_mut() = uri;
        request.extensions_mut().insert(session);
    }
    if request.method() == Method::POST
        && let Some(endpoint) = find_stream_endpoint(request.uri().path())
    {
        return hrana::handle_stream_request(state, endpoint, request).await;
    }
    let audit_entry = match audit::AuditEntry::begin(&state.config, &request) {
        Ok(entry) => entry,
        Err(error) => return error.into_response(),
    };
    let Ok(response) = router.clone().oneshot(request).await;
    if let Some(mut entry) = audit_entry {
        entry.status = Some(response.status().as_u16());
    }
    response
}

/// Removes empty path segments, which clients produce when they append `/v3/pipeline` to a URL that
/// ends in a slash.
fn normalize_path(uri: &mut Uri) {
    if uri.path().contains("//") {
        let segments: Vec<&str> = uri.path().split('/').filter(|text| !text.is_empty()).collect();
        let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
        let mut parts = uri.clone().into_parts();
        parts.path_and_query = format!("/{}{query}", segments.join("/")).parse().ok();
        if let Ok(normalized_uri) = Uri::from_parts(parts) {
            *uri = normalized_uri;
        }
    }
}

/// Returns the state in `/db/NAME/session/STATE/ROUTE`, and the URI without it.
fn split_session_url(uri: &Uri) -> Option<(Uri, SessionState)> {
    let (name, rest) = uri.path_and_query()?.as_str().strip_prefix("/db/")?.split_once('/')?;
    let (state, route) = rest.strip_prefix(SESSION_SEGMENT)?.strip_prefix('/')?.split_once('/')?;
    let route = Some(route).filter(|route| route.starts_with("v2/") || route.starts_with("v3/"))?;
    Some((format!("/db/{name}/{route}").parse().ok()?, state.parse().ok()?))
}

/// Scripts of other origins may read the error, which can be about the URL of a SQL route.
async fn refuse_path(method: Method, uri: Uri) -> Response {
    const UNSUPPORTED: &str = "Flotilla syncs replicas over HTTP, not over gRPC. A client tries gRPC after an error \
                               of /info, so check the database's URL, its token and its restrictions";
    if method == Method::OPTIONS {
        return cors::answer_preflight().await.into_response();
    }
    let path = uri.path();
    let segments: Vec<&str> = path.split('/').skip(1).take(4).collect();
    let error = match segments[..] {
        // A client that resolves `v2/pipeline` against `/db/NAME` replaces the name.
        ["db", "v1", "execute" | "batch"] | ["db", "v2" | "v3", "pipeline" | "cursor"] => {
            let message = format!(
                "the path {path} has no database name: the client's URL must end in a slash, as in \
                 /db/NAME/"
            );
            ApiError::new(ErrorCode::DatabaseNotSelected, message)
        }
        ["db", _, route, ..] | [route, ..] => match route {
            // gRPC has its error in headers, and code 12 is UNIMPLEMENTED.
            "wal_log.ReplicationLog" | "proxy.Proxy" => {
                let content_type = ("content-type", "application/grpc-web+proto");
                return [content_type, ("grpc-status", "12"), ("grpc-message", UNSUPPORTED)]
                    .into_response();
            }
            _ => report_missing_route(path),
        },
        [] => report_missing_route(path),
    };
    (cors::RESPONSE_HEADERS, error).into_response()
}

fn report_missing_route(path: &str) -> ApiError {
    ApiError::new(ErrorCode::RouteNotFound, format!("no route has the path {path:.200}"))
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("the path {:.200} does not accept the method {method}", uri.path());
    ApiError::new(ErrorCode::MethodNotAllowed, message)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use serde_json::Value;

    use super::*;

    /// The process tests check the methods and the tokens of each documented path.
    #[test]
    fn openapi_file_has_the_paths_of_the_router() {
        let text = include_str!("../../../../docs/openapi.yaml");
        let document: Value = serde_saphyr::from_str(text).unwrap();
        let paths = document["paths"].as_object().unwrap();
        let documented_paths: BTreeSet<&str> = paths.keys().map(String::as_str).collect();

        // Axum shows a router's paths only in its debug output.
        let debug_text = format!("{:?}", build_routes());
        let (routes_text, _) = debug_text.split_once("fallback_router").unwrap();
        let routed_paths = routes_text.split('"').filter(|text| text.starts_with('/')).collect();
        assert_eq!(documented_paths, routed_paths);
    }

    #[test]
    fn normalized_path_keeps_its_host() {
        let mut uri = "http://a.example.com//v1/execute?b".parse().unwrap();
        normalize_path(&mut uri);
        assert_eq!(uri, "http://a.example.com/v1/execute?b");
    }

    #[test]
    fn only_pipelines_and_cursors_bypass_the_router() {
        let is_bypassed = |path: &str| is_stream_uri(&path.parse().unwrap());
        let session_url = SessionState::default().format_url("/db/app/");
        for prefix in ["/", "/db/app/", "/db/v2/", &session_url] {
            for route in ["v2/pipeline", "v3/pipeline", "v3/cursor"] {
                assert!(is_bypassed(&format!("{prefix}{route}")), "{prefix}{route}");
            }
        }
        for path in [
            "/db/v2/pipeline",
            "/db/a/b/v2/pipeline",
            "/db/app/session/?/v2/pipeline",
            "/a/v2/pipeline",
            "/v2/pipeline/",
            "/v2/cursor",
        ] {
            assert!(!is_bypassed(path), "{path}");
        }
    }

    #[test]
    fn normalize_path_removes_empty_segments() {
        for (text, expected) in [
            ("//v3/pipeline", "/v3/pipeline"),
            ("/db/app//v3/cursor?a=//b", "/db/app/v3/cursor?a=//b"),
            ("/db/app/", "/db/app/"),
        ] {
            let mut uri = text.parse().unwrap();
            normalize_path(&mut uri);
            assert_eq!(uri.to_string(), expected);
        }
    }
}
