//! Import, export and fork.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, Request, State};
use axum::http::{HeaderMap, Uri, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytesize::ByteSize;
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, Timestamp};
use flotilla_transfer::{ExportFormat, ImportOptions, ImportResult};
use futures::{StreamExt, TryStreamExt};
use serde::Deserialize;

use super::extract::{Admin, NamePath, NoOptions, Options, QueryOptions};
use crate::auth::get_bearer_token;
use crate::error::ApiError;
use crate::responses::{ImportedNamespace, Namespace};
use crate::selection::select_database;
use crate::state::ServerState;

pub fn build_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .route("/v1/namespaces/{name}/import", post(import_database))
        .route("/v1/namespaces/{name}/export", get(export_database))
        .route("/v1/namespaces/{name}/fork/{target}", post(fork_database))
        .route("/dump", get(dump_database))
        .route("/db/{name}/dump", get(dump_database))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportOptions {
    #[serde(default)]
    format: ExportFormat,
    timestamp: Option<Timestamp>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DumpQuery {
    timestamp: Option<Timestamp>,
    /// sqld's option. A dump always preserves the rowids.
    #[serde(rename = "preserve_row_ids")]
    _preserve_row_ids: Option<bool>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ImportQuery {
    max_size_bytes: Option<ByteSize>,
    checkpointed: bool,
    replace: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ForkOptions {
    #[serde(alias = "max_db_size")]
    max_size_bytes: Option<ByteSize>,
    timestamp: Option<Timestamp>,
}

async fn import_database(
    _: Admin,
    State(state): State<Arc<ServerState>>,
    NamePath(database): NamePath,
    QueryOptions(query): QueryOptions<ImportQuery>,
    body: Body,
) -> Result<Json<ImportedNamespace>, ApiError> {
    let max_size_bytes = query.max_size_bytes.map(|size| size.as_u64());
    if query.replace && max_size_bytes.is_some() {
        return Err(ApiError::from_invalid_request(
            "with replace=true the database keeps its size limit, so omit max_size_bytes",
        ));
    }
    let options =
        ImportOptions { max_size_bytes, checkpointed: query.checkpointed, replace: query.replace };
    let input = body.into_data_stream().map_err(io::Error::other).boxed();
    let import =
        state.config.transfers.import_database(state.node.clone(), database, options, input);
    let ImportResult { database, warnings } = import.await?;
    Ok(Json(ImportedNamespace { namespace: database.into(), warnings }))
}

async fn export_database(
    State(state): State<Arc<ServerState>>,
    NamePath(database): NamePath,
    request: Request,
) -> Result<Response, ApiError> {
    let credential = state.authenticate(get_bearer_token(request.headers()), &database)?;
    let options = Options::<NoOptions, ExportOptions>::from_request(request, &()).await?;
    send_export(&state, credential, database, options.query).await
}

/// sqld's route, which selects its database as the SQL routes do.
async fn dump_database(
    State(state): State<Arc<ServerState>>,
    uri: Uri,
    headers: HeaderMap,
    query: Result<QueryOptions<DumpQuery>, ApiError>,
) -> Result<Response, ApiError> {
    let database = select_database(&uri, &headers, state.config.domain.as_deref())?;
    let credential = state.authenticate(get_bearer_token(&headers), &database)?;
    let options = ExportOptions { format: ExportFormat::Sql, timestamp: query?.0.timestamp };
    send_export(&state, credential, database, options).await
}

async fn send_export(
    state: &ServerState,
    credential: Credential,
    database: DatabaseName,
    ExportOptions { format, timestamp }: ExportOptions,
) -> Result<Response, ApiError> {
    let (content_type, file_name) = match format {
        ExportFormat::Sqlite => ("application/vnd.sqlite3", format!("{database}.db")),
        ExportFormat::Sql => ("application/sql", format!("{database}.sql")),
    };
    let transfers = &state.config.transfers;
    let export = transfers
        .export_database(state.node.clone(), credential, database, format, timestamp)
        .await?;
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
    Options { body, .. }: Options<ForkOptions>,
) -> Result<Json<Namespace>, ApiError> {
    let max_size_bytes = body.max_size_bytes.map(|size| size.as_u64());
    let fork = state.config.transfers.fork_database(
        state.node.clone(),
        source,
        target,
        max_size_bytes,
        body.timestamp,
    );
    Ok(Json(fork.await?.into()))
}
