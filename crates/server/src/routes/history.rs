//! Restore in place, and undelete.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use flotilla_format::{DatabaseId, DatabaseName};
use flotilla_node::Timestamp;
use serde::Deserialize;

use super::extract::{Admin, NamePath, Options};
use crate::error::ApiError;
use crate::responses::Namespace;
use crate::state::ServerState;

pub fn build_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .route("/v1/namespaces/{name}/restore", post(restore_database))
        .route("/v1/namespaces/{name}/undelete", post(undelete_database))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreOptions {
    timestamp: Option<Timestamp>,
    source: Option<DatabaseName>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UndeleteOptions {
    id: Option<String>,
}

async fn restore_database(
    _: Admin,
    State(state): State<Arc<ServerState>>,
    NamePath(database): NamePath,
    Options { body: RestoreOptions { timestamp, source }, .. }: Options<RestoreOptions>,
) -> Result<Json<Namespace>, ApiError> {
    let source = source.unwrap_or_else(|| database.clone());
    if source == database && timestamp.is_none() {
        return Err(ApiError::from_invalid_request(
            "a restore needs a timestamp, another database as its source, or both",
        ));
    }
    let time = timestamp.map(|time| time.to_string());
    tracing::info!(target: "audit", %database, %source, timestamp = time, "restore");
    let restore =
        state.config.transfers.restore_database(state.node.clone(), database, source, timestamp);
    Ok(Json(restore.await?.into()))
}

async fn undelete_database(
    _: Admin,
    State(state): State<Arc<ServerState>>,
    NamePath(database): NamePath,
    Options { body, .. }: Options<UndeleteOptions>,
) -> Result<Json<Namespace>, ApiError> {
    let id = body.id.map(|text| text.parse::<DatabaseId>()).transpose();
    let id = id.map_err(|_| {
        ApiError::from_invalid_request("the id is invalid: expected 32 hexadecimal digits")
    })?;
    Ok(Json(
        state.config.transfers.undelete_database(state.node.clone(), database, id).await?.into(),
    ))
}
