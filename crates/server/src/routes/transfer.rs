//! Import, export and fork.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use flotilla_format::DatabaseName;
use flotilla_transfer::{ExportFormat, ImportOptions};
use futures::{StreamExt, TryStreamExt};
use serde::Deserialize;

use super::extract::{Admin, NamePath, QueryOptions};
use crate::auth::get_bearer_token;
use crate::error::ApiError;
use crate::responses::Namespace;
use crate::state::ServerState;

pub fn build_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .route("/v1/namespaces/{name}/import", post(import_database))
        .route("/v1/namespaces/{name}/export", get(export_database))
        .route("/v1/namespaces/{name}/fork/{target}", post(fork_database))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportOptions {
    #[serde(default)]
    format: ExportFormat,
}

/// Has no fields: to ignore sqld's `timestamp` would fork another state than the requested one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ForkOptions {}

async fn import_database(
    _: Admin,
    State(state): State<Arc<ServerState>>,
    NamePath(database): NamePath,
    QueryOptions(options): QueryOptions<ImportOptions>,
    body: Body,
) -> Result<Json<Namespace>, ApiError> {
    let input = body.into_data_stream().map_err(io::Error::other).boxed();
    let import =
        state.config.transfers.import_database(state.node.clone(), database, options, input);
    Ok(Json(import.await?.into()))
}

async fn export_database(
    State(state): State<Arc<ServerState>>,
    NamePath(database): NamePath,
    headers: HeaderMap,
    QueryOptions(ExportOptions { format }): QueryOptions<ExportOptions>,
) -> Result<Response, ApiError> {
    let credential = state.authenticate(get_bearer_token(&headers), &database)?;
    let (content_type, file_name) = match format {
        ExportFormat::Sqlite => ("application/vnd.sqlite3", format!("{database}.db")),
        ExportFormat::Sql => ("application/sql", format!("{database}.sql")),
    };
    let transfers = &state.config.transfers;
    let export =
        transfers.export_database(state.node.clone(), credential, database, format).await?;
    let headers = [
        (header::CONTENT_TYPE, content_type.to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{file_name}\"")),
    ];
    let length = AppendHeaders(export.size_bytes.map(|size| (header::CONTENT_LENGTH, size)));
    // An error in the stream closes the connection before the declared length or the last chunk.
    Ok((headers, length, Body::from_stream(export.chunks)).into_response())
}

async fn fork_database(
    _: Admin,
    State(state): State<Arc<ServerState>>,
    NamePath((source, target)): NamePath<(DatabaseName, DatabaseName)>,
    _: QueryOptions<ForkOptions>,
) -> Result<Json<Namespace>, ApiError> {
    let fork = state.config.transfers.fork_database(state.node.clone(), source, target);
    Ok(Json(fork.await?.into()))
}
