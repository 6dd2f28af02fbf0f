//! Health, metrics and version.

use std::sync::Arc;

use axum::Router;
use axum::extract::{RawQuery, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use flotilla_node::ErrorCode;
use metrics::gauge;

use super::extract::ReadOnlyAdmin;
use crate::error::ApiError;
use crate::state::ServerState;

pub fn build_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .route("/health", get(check_health))
        // Tools for sqld append the path to a database's URL.
        .route("/db/{name}/health", get(check_health))
        .route("/db/{name}/version", get(get_version))
        .route("/metrics", get(render_metrics))
        .route("/version", get(get_version))
}

fn is_ready(state: &ServerState) -> bool {
    !state.config.drain_request.is_cancelled() && state.node.is_ready()
}

async fn check_health(
    State(state): State<Arc<ServerState>>,
    RawQuery(query): RawQuery,
) -> Result<&'static str, ApiError> {
    // `flotilla_db` waits for a node that is "draining", which an isolated one cannot finish.
    let message = if state.is_between_incarnations {
        "the node was fenced, and waits for the store"
    } else if state.node.is_isolated() {
        "the node reaches neither the store nor its peers"
    } else if state.node.is_sql_stalled() {
        "the node can run no SQL: it lacks a thread or memory"
    } else if !is_ready(&state) {
        "the node is joining or draining"
    } else if query.as_deref() == Some("strict") && !state.node.is_preferred() {
        "the node does not reach the store or its peers, can load no shard, or has a slower processor or network than they do"
    } else {
        return Ok("ok\n");
    };
    Err(ApiError::new(ErrorCode::NotReady, message))
}

async fn render_metrics(
    admin: Result<ReadOnlyAdmin, ApiError>,
    State(state): State<Arc<ServerState>>,
) -> Result<impl IntoResponse, ApiError> {
    if state.config.has_private_metrics {
        admin?;
    }
    gauge!("flotilla_ready").set(u8::from(is_ready(&state) && !state.node.is_isolated()));
    gauge!("flotilla_client_connections").set(state.connection_tasks.len() as f64);
    gauge!("flotilla_client_buffer_bytes").set(state.budget.get_used_bytes() as f64);
    gauge!("flotilla_websocket_state_bytes").set(state.socket_state_budget.get_used_bytes() as f64);
    gauge!("flotilla_transfer_memory_bytes").set(state.config.transfers.get_heap_bytes() as f64);
    gauge!("flotilla_transfer_jobs").set(state.config.transfers.get_job_count() as f64);
    let text = state.config.exporter.render_metrics(&state.runtime).await;
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text))
}

async fn get_version() -> &'static str {
    concat!("flotilla ", env!("CARGO_PKG_VERSION"), "\n")
}
