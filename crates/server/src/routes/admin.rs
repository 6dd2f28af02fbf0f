//! The admin API, in which a database is called a namespace, as in sqld.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytesize::ByteSize;
use flotilla_format::DatabaseName;
use flotilla_node::{DatabaseInfo, Operation, Reply};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::extract::{Admin, NamePath};
use crate::auth::Access;
use crate::body::read_json_body;
use crate::error::ApiError;
use crate::state::ServerState;

type SharedState = State<Arc<ServerState>>;
type NamespaceResult = Result<Json<Namespace>, ApiError>;

pub fn build_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .route("/v1/namespaces", get(list_databases))
        .route("/v1/namespaces/{name}", get(describe_database).delete(delete_database))
        .route("/v1/namespaces/{name}/create", post(create_database))
        .route("/v1/namespaces/{name}/config", post(configure_database))
        .route("/v1/namespaces/{name}/tokens", post(create_token))
        .route("/v1/namespaces/{name}/tokens/revoke", post(revoke_tokens))
        .route("/v1/status", get(get_cluster_status))
        .route("/v1/drain", post(request_drain))
}

/// The JSON form of a `DatabaseInfo`.
#[derive(Serialize)]
pub struct Namespace {
    name: DatabaseName,
    id: String,
    owner: String,
    created_at_ms: u64,
    last_commit_at_ms: u64,
    size_bytes: u64,
    max_size_bytes: u64,
    commit_count: u64,
    written_bytes: u64,
}

impl From<DatabaseInfo> for Namespace {
    fn from(info: DatabaseInfo) -> Self {
        Self {
            name: info.name,
            id: info.id.to_string(),
            owner: info.owner,
            created_at_ms: info.created_at_ms,
            last_commit_at_ms: info.last_commit_at_ms,
            size_bytes: info.size_bytes,
            max_size_bytes: info.max_size_bytes,
            commit_count: info.commit_count,
            written_bytes: info.written_bytes,
        }
    }
}

/// Unknown fields are refused: to ignore sqld's `dump_url` or `block_writes` would mislead.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DatabaseSettings {
    #[serde(alias = "max_db_size")]
    max_size_bytes: Option<ByteSize>,
}

impl DatabaseSettings {
    async fn read_max_size(body: Body) -> Result<Option<u64>, ApiError> {
        Ok(read_json_body::<Self>(body).await?.max_size_bytes.map(|size| size.as_u64()))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenSettings {
    access: Access,
    expires_in_seconds: Option<NonZeroU32>,
}

async fn fetch_info(
    state: &ServerState,
    database: DatabaseName,
    operation: Operation,
) -> Result<DatabaseInfo, ApiError> {
    match state.execute_as_admin(database, operation).await? {
        Reply::Info(info) => Ok(info),
        _ => Err(ApiError::from_unexpected_reply()),
    }
}

async fn list_databases(_: Admin, State(state): SharedState) -> Result<Response, ApiError> {
    #[derive(Serialize)]
    struct NamespaceList {
        namespaces: Vec<Namespace>,
    }

    let databases = state.node.list_databases().await?;
    // The list of a large cluster has about 100 MB of JSON.
    let serialize = move || {
        let namespaces = databases.into_iter().map(Namespace::from).collect();
        Json(NamespaceList { namespaces }).into_response()
    };
    Ok(state.runtime.run_blocking(serialize).await)
}

async fn create_database(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    body: Body,
) -> NamespaceResult {
    let max_size_bytes = DatabaseSettings::read_max_size(body).await?;
    Ok(Json(fetch_info(&state, database, Operation::Create { max_size_bytes }).await?.into()))
}

async fn describe_database(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
) -> NamespaceResult {
    Ok(Json(fetch_info(&state, database, Operation::Describe).await?.into()))
}

async fn configure_database(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    body: Body,
) -> NamespaceResult {
    let max_size_bytes = DatabaseSettings::read_max_size(body).await?;
    let operation = Operation::Configure { max_size_bytes, revokes_tokens: false };
    Ok(Json(fetch_info(&state, database, operation).await?.into()))
}

async fn delete_database(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
) -> Result<Json<Value>, ApiError> {
    state.execute_as_admin(database, Operation::Delete).await?;
    Ok(Json(json!({})))
}

async fn create_token(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let settings: TokenSettings = read_json_body(body).await?;
    let lifetime = settings.expires_in_seconds.map(|count| Duration::from_secs(count.get().into()));
    let info = fetch_info(&state, database, Operation::Describe).await?;
    let unix_time = state.runtime.get_unix_time();
    let token = state.config.authenticator.issue_token(&info, settings.access, unix_time, lifetime);
    Ok(Json(json!({ "token": token })))
}

async fn revoke_tokens(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
) -> NamespaceResult {
    let operation = Operation::Configure { max_size_bytes: None, revokes_tokens: true };
    Ok(Json(fetch_info(&state, database, operation).await?.into()))
}

async fn get_cluster_status(_: Admin, State(state): SharedState) -> Json<Value> {
    let status = state.node.get_status();
    // Incarnations are hexadecimal text, as in logs and keys. JavaScript would round a 64-bit number.
    let members = status.members.iter().map(|member| {
        json!({
            "incarnation": member.incarnation.to_string(),
            "peer_address": member.peer_address,
            "shard_count": member.shard_count,
        })
    });
    Json(json!({
        "incarnation": status.incarnation.to_string(),
        "shard_count": status.shard_count,
        "members": members.collect::<Vec<_>>(),
    }))
}

async fn request_drain(_: Admin, State(state): SharedState) -> Json<Value> {
    state.config.drain_request.cancel();
    Json(json!({}))
}
