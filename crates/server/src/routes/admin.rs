//! The admin API.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytesize::ByteSize;
use flotilla_format::DatabaseName;
use flotilla_node::{
    ClusterActivity, Credential, DatabaseInfo, ErrorCode, ListQuery, Operation, Reply, Request,
    RestrictionChanges,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::extract::{Admin, Disabled, NamePath, NoOptions, Options, ReadOnlyAdmin};
use crate::auth::{Access, get_bearer_token};
use crate::error::ApiError;
use crate::responses::{
    CreatedNamespace, IssuedToken, Namespace, NamespaceList, Status, TenantUsage,
};
use crate::state::ServerState;

type SharedState = State<Arc<ServerState>>;
type NamespaceResult = Result<Json<Namespace>, ApiError>;

pub fn build_routes() -> Router<Arc<ServerState>> {
    Router::new()
        .route("/v1/namespaces", get(list_databases))
        .route("/v1/namespaces/{name}", get(describe_database).delete(delete_database))
        .route("/v1/namespaces/{name}/usage", get(get_usage))
        .route("/v1/namespaces/{name}/create", post(create_database))
        .route("/v1/namespaces/{name}/config", post(configure_database))
        .route("/v1/namespaces/{name}/tokens", post(create_token))
        .route("/v1/namespaces/{name}/tokens/revoke", post(revoke_tokens))
        .route("/v1/namespaces/{name}/cancel", post(cancel_statements))
        .route("/v1/top", get(measure_activity))
        .route("/v1/status", get(get_cluster_status))
        .route("/v1/drain", post(request_drain))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct DatabaseSettings<Token = Disabled> {
    #[serde(alias = "max_db_size")]
    max_size_bytes: Option<ByteSize>,
    block_reads: Option<bool>,
    block_writes: Option<bool>,
    delete_protection: Option<bool>,
    max_requests_per_second: Option<u32>,
    statement_timeout_ms: Option<u32>,
    token: Token,
    allow_attach: Disabled,
    block_reason: Disabled,
    bottomless_db_id: Disabled,
    dump_url: Disabled,
    durability_mode: Disabled,
    heartbeat_url: Disabled,
    jwt_key: Disabled,
    max_row_size: Disabled,
    shared_schema: Disabled,
    shared_schema_name: Disabled,
    txn_timeout_s: Disabled,
}

impl<Token> DatabaseSettings<Token> {
    fn get_restrictions(&self) -> RestrictionChanges {
        RestrictionChanges {
            block_reads: self.block_reads,
            block_writes: self.block_writes,
            delete_protection: self.delete_protection,
            max_requests_per_second: self.max_requests_per_second,
            statement_timeout_ms: self.statement_timeout_ms,
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct DeletionSettings {
    keep_backup: Disabled,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenSettings {
    access: Access,
    expires_in_seconds: Option<NonZeroU32>,
}

impl TokenSettings {
    fn issue_token(&self, state: &ServerState, database: &DatabaseInfo) -> String {
        let lifetime = self.expires_in_seconds.map(|count| Duration::from_secs(count.get().into()));
        state.config.authenticator.issue_token(
            database,
            self.access,
            state.runtime.get_unix_time(),
            lifetime,
        )
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Cancellation {
    statement_id: Option<u64>,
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

async fn list_databases(
    _: ReadOnlyAdmin,
    State(state): SharedState,
    Options { query, .. }: Options<NoOptions, ListQuery>,
) -> Result<Response, ApiError> {
    let page = state.node.list_databases(query).await?;
    // Without a limit, the list of a large cluster has about 100 MB of JSON.
    let serialize = move || Json(NamespaceList::from(page)).into_response();
    Ok(state.runtime.run_blocking(serialize).await)
}

async fn create_database(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    Options { body, .. }: Options<DatabaseSettings<Option<TokenSettings>>>,
) -> Result<Json<CreatedNamespace>, ApiError> {
    let max_size_bytes = body.max_size_bytes.map(|size| size.as_u64());
    let operation =
        Operation::CreateRestricted { max_size_bytes, restrictions: body.get_restrictions() };
    let info = fetch_info(&state, database, operation).await?;
    let token = body.token.map(|settings| settings.issue_token(&state, &info));
    Ok(Json(CreatedNamespace { namespace: info.into(), token }))
}

async fn describe_database(
    _: ReadOnlyAdmin,
    State(state): SharedState,
    NamePath(database): NamePath,
    _: Options,
) -> NamespaceResult {
    Ok(Json(fetch_info(&state, database, Operation::DescribeWithUsage).await?.into()))
}

async fn get_usage(
    State(state): SharedState,
    NamePath(database): NamePath,
    request: axum::extract::Request,
) -> Result<Json<TenantUsage>, ApiError> {
    let token = get_bearer_token(request.headers());
    let credential = match state.config.authenticator.is_read_only_admin(token) {
        true => Credential::Admin,
        false => state.authenticate(token, &database)?,
    };
    <Options>::from_request(request, &()).await?;
    match state
        .execute_as_client(Request::new(database, credential, Operation::DescribeWithUsage))
        .await?
    {
        Reply::Info(info) => Ok(Json(info.into())),
        _ => Err(ApiError::from_unexpected_reply()),
    }
}

async fn configure_database(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    Options { body, .. }: Options<DatabaseSettings>,
) -> NamespaceResult {
    let max_size_bytes = body.max_size_bytes.map(|size| size.as_u64());
    let restrictions = body.get_restrictions();
    tracing::info!(target: "audit", %database, max_size_bytes, ?restrictions, "new settings");
    let operation = Operation::Configure { max_size_bytes, restrictions, revokes_tokens: false };
    Ok(Json(fetch_info(&state, database, operation).await?.into()))
}

async fn delete_database(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    _: Options<DeletionSettings>,
) -> Result<Json<Value>, ApiError> {
    state.execute_as_admin(database, Operation::Delete).await?;
    Ok(Json(json!({})))
}

async fn create_token(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    Options { body: settings, .. }: Options<TokenSettings>,
) -> Result<Json<IssuedToken>, ApiError> {
    let info = fetch_info(&state, database, Operation::Describe).await?;
    Ok(Json(IssuedToken { token: settings.issue_token(&state, &info) }))
}

async fn revoke_tokens(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    _: Options,
) -> NamespaceResult {
    let restrictions = RestrictionChanges::default();
    let operation =
        Operation::Configure { max_size_bytes: None, restrictions, revokes_tokens: true };
    let mut info = fetch_info(&state, database.clone(), operation.clone()).await?;
    let complete_revocation = async {
        // An earlier token of an issuer whose clock is ahead has an `iat` within this time.
        if let Some(skew) = state.config.authenticator.get_max_issuer_skew() {
            state.runtime.sleep(skew).await;
            info = fetch_info(&state, database.clone(), operation).await?;
        }
        // `repair` can give up any record that is only in a log.
        fetch_info(&state, database, Operation::WriteSnapshot).await
    };
    complete_revocation.await.map_err(|ApiError(error)| {
        let message = format!(
            "the tokens are revoked, but not finally, so repeat the request: {}",
            error.message
        );
        ApiError::new(ErrorCode::OutcomeUnknown, message)
    })?;
    Ok(Json(info.into()))
}

async fn cancel_statements(
    _: Admin,
    State(state): SharedState,
    NamePath(database): NamePath,
    Options { body: Cancellation { statement_id }, .. }: Options<Cancellation>,
) -> Result<Json<Value>, ApiError> {
    match state.execute_as_admin(database, Operation::Cancel { statement_id }).await? {
        Reply::Count(count) => Ok(Json(json!({"cancelled_count": count}))),
        _ => Err(ApiError::from_unexpected_reply()),
    }
}

async fn measure_activity(
    _: Admin,
    State(state): SharedState,
    _: Options,
) -> Json<ClusterActivity> {
    Json(state.node.measure_cluster_activity().await)
}

async fn get_cluster_status(
    _: ReadOnlyAdmin,
    State(state): SharedState,
    _: Options,
) -> Json<Status> {
    let status = state.node.get_status();
    let health = state.node.check_members(&status.members).await;
    Json(Status { public_url: state.config.public_url.clone(), ..Status::new(status, health) })
}

async fn request_drain(
    _: Admin,
    State(state): SharedState,
    headers: HeaderMap,
    _: Options,
) -> Json<Value> {
    state.config.drain_request.cancel();
    if headers.get("prefer").is_none_or(|value| value != "wait") {
        return Json(json!({}));
    }
    state.stop_accepting.wait_until_cancelled().await;
    let status = state.node.get_status();
    let own = status.members.iter().find(|member| member.incarnation == status.incarnation);
    // The last node has no receiver, so its view still names it as the owner of the shards that it has released.
    let remaining_shard_count = match status.members.len() {
        1 => state.node.count_open_shards(),
        _ => own.map_or(0, |own| own.shard_count as usize),
    };
    match remaining_shard_count {
        0 => Json(json!({})),
        count => Json(json!({"remaining_shard_count": count})),
    }
}
