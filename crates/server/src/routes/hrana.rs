//! Hrana over HTTP. The bodies are parsed on the database's owner, and here only after an error.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request as HttpRequest, State};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use bytes::Bytes;
use flotilla_engine::{
    BatonLoss, ClientTraits, Endpoint, SessionState, SqlOptions, build_aborting_response,
    find_transaction_baton, is_migration_end, is_stream_close, may_commit_changes,
};
use flotilla_format::DatabaseName;
use flotilla_node::{ErrorCode, Operation, REDIRECT_KEY_PREFIX, Request};

use super::cors;
use super::stateless::StatelessEndpoint::{self, Batch, Execute};
use super::stateless::decode_response;
use crate::auth::get_bearer_token;
use crate::body::SqlBody;
use crate::clients::public_url::infer_origin;
use crate::clients::{Sender, django, go, resend, serverless};
use crate::cursor::CursorReader;
use crate::error::ApiError;
use crate::exporter::Interface;
use crate::limits::MAX_IDEMPOTENCY_KEY_BYTES;
use crate::selection::select_database;
use crate::state::{ServerConfig, ServerState};
use crate::websocket::upgrade_connection;

pub(super) const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
const OWNER_HEADER: HeaderName = HeaderName::from_static("flotilla-owner");

pub fn build_routes() -> Router<Arc<ServerState>> {
    let router = Router::new().route("/db/{name}", get(upgrade_connection));
    ["", "/db/{name}"].into_iter().fold(router, |router, prefix| {
        router
            .route(&format!("{prefix}/"), get(upgrade_connection))
            .route(&format!("{prefix}/v1"), route_probe())
            .route(&format!("{prefix}/v2"), route_probe())
            .route(&format!("{prefix}/v3"), route_probe())
            .route(&format!("{prefix}/v1/execute"), route_sql(SqlRoute::Stateless(Execute)))
            .route(&format!("{prefix}/v1/batch"), route_sql(SqlRoute::Stateless(Batch)))
            .route(
                &format!("{prefix}/v2/pipeline"),
                route_sql(SqlRoute::Stream(Endpoint::Pipeline)),
            )
            .route(
                &format!("{prefix}/v3/pipeline"),
                route_sql(SqlRoute::Stream(Endpoint::Pipeline)),
            )
            .route(&format!("{prefix}/v3/cursor"), route_sql(SqlRoute::Stream(Endpoint::Cursor)))
    })
}

#[derive(Clone, Copy)]
enum SqlRoute {
    Stream(Endpoint),
    Stateless(StatelessEndpoint),
}

fn route_probe() -> MethodRouter<Arc<ServerState>> {
    get(async || cors::RESPONSE_HEADERS).options(cors::answer_preflight)
}

fn route_sql(route: SqlRoute) -> MethodRouter<Arc<ServerState>> {
    let handler = move |State(state): State<Arc<ServerState>>, request: HttpRequest| async move {
        handle_request(&state, route, request).await
    };
    post(handler).options(cors::answer_preflight)
}

/// Returns the endpoint of a pipeline's or a cursor's path.
pub fn find_stream_endpoint(path: &str) -> Option<Endpoint> {
    let (prefix, endpoint) = match path.rsplit_once("/v")? {
        (prefix, "2/pipeline" | "3/pipeline") => (prefix, Endpoint::Pipeline),
        (prefix, "3/cursor") => (prefix, Endpoint::Cursor),
        _ => return None,
    };
    let is_name = |name: &str| !name.is_empty() && !name.contains('/');
    (prefix.is_empty() || prefix.strip_prefix("/db/").is_some_and(is_name)).then_some(endpoint)
}

pub fn handle_stream_request(
    state: &Arc<ServerState>,
    endpoint: Endpoint,
    request: HttpRequest,
) -> impl Future<Output = Response> {
    handle_request(state, SqlRoute::Stream(endpoint), request)
}

impl SqlRoute {
    fn get_endpoint(self) -> Endpoint {
        match self {
            Self::Stream(endpoint) => endpoint,
            Self::Stateless(_) => Endpoint::Pipeline,
        }
    }
}

/// What the response to a failed request needs from its URL and headers.
struct RequestHead {
    database: DatabaseName,
    /// Whether the client has chosen an idempotency key, with which it may repeat a failed request.
    has_key: bool,
    is_redirected: bool,
    is_go_client: bool,
    /// The state in the request's URL, and the URL of its database.
    session: Option<(SessionState, String)>,
}

impl RequestHead {
    fn from_parts(state: &ServerState, parts: &Parts) -> Result<Self, ApiError> {
        let database = select_database(&parts.uri, &parts.headers, state.config.domain.as_deref())?;
        let session = parts.extensions.get::<SessionState>();
        let key = get_idempotency_key(parts);
        let is_redirected = matches!(key, Ok(Some(key)) if key.starts_with(REDIRECT_KEY_PREFIX));
        Ok(Self {
            has_key: !is_redirected && !matches!(key, Ok(None)),
            is_redirected,
            is_go_client: Sender::from_headers(&parts.headers) == Sender::Go,
            session: session
                .and_then(|session| Some((*session, find_database_url(state, parts, &database)?))),
            database,
        })
    }
}

fn find_database_url(
    state: &ServerState,
    parts: &Parts,
    database: &DatabaseName,
) -> Option<String> {
    let ServerConfig { public_url, tls_acceptor, .. } = &*state.config;
    let url = public_url.clone().or_else(|| infer_origin(parts, tls_acceptor.is_some()))?;
    Some(format!("{url}/db/{database}/"))
}

fn get_idempotency_key(parts: &Parts) -> Result<Option<&str>, ApiError> {
    let header = parts.headers.get(IDEMPOTENCY_KEY_HEADER).map(HeaderValue::to_str);
    match header.or_else(|| resend::find_query_key(&parts.uri).map(Ok)) {
        None => Ok(None),
        Some(Ok(key)) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => Ok(Some(key)),
        Some(_) => Err(ApiError::from_invalid_request(format!(
            "the header Idempotency-Key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} ASCII characters"
        ))),
    }
}

async fn handle_request(
    state: &Arc<ServerState>,
    route: SqlRoute,
    request: HttpRequest,
) -> Response {
    let start_time = Instant::now();
    let (parts, body) = request.into_parts();
    let has_origin = parts.headers.contains_key(header::ORIGIN);
    let mut body = SqlBody::new(body);
    let head = RequestHead::from_parts(state, &parts);
    let result = match &head {
        Ok(head) => execute_request(state, route, &head.database, parts, &mut body).await,
        Err(error) => Err(error.clone()),
    };
    let interface = match route.get_endpoint() {
        Endpoint::Cursor => Interface::Cursor,
        Endpoint::Pipeline => Interface::Pipeline,
    };
    state.metrics.record_request(interface, start_time.elapsed(), result.as_ref().err());
    let is_overloaded =
        result.as_ref().is_err_and(|error| error.get_status() == StatusCode::TOO_MANY_REQUESTS);
    let result = result.map_err(|error| match &head {
        Ok(head) if head.is_redirected => resend::allow_for_earlier_attempt(error),
        _ => error,
    });
    let response = match (result, route) {
        (Ok(response), _) => response,
        // Boxed, so that the error path does not enlarge the future of every request.
        (Err(error), SqlRoute::Stream(endpoint)) => {
            let error = match is_migration_end(endpoint, &Box::pin(body.recover_bytes()).await) {
                true => allow_for_committed_migration(error),
                false => error,
            };
            match Box::pin(abort_transaction(state, head.ok(), endpoint, body, &error)).await {
                Some(response) => (get_content_type(endpoint), response).into_response(),
                None => error.into_response(),
            }
        }
        (Err(error), SqlRoute::Stateless(_)) => {
            // A delayed refusal must not hold its database's buffers.
            drop(body);
            error.into_response()
        }
    };
    match is_overloaded {
        true => Box::pin(state.delay_refusal()).await,
        false => state.refusal_queue.record_response(Instant::now),
    }
    if has_origin { (cors::RESPONSE_HEADERS, response).into_response() } else { response }
}

fn allow_for_committed_migration(ApiError(error): ApiError) -> ApiError {
    let note =
        "If migrate() reports this error, treat it as OUTCOME_UNKNOWN: it may have committed";
    ApiError::new(error.code, format!("{}. {note}", error.message))
}

fn get_content_type(endpoint: Endpoint) -> [(HeaderName, HeaderValue); 1] {
    let content_type = match endpoint {
        Endpoint::Cursor => "application/x-ndjson",
        Endpoint::Pipeline => "application/json",
    };
    [(header::CONTENT_TYPE, HeaderValue::from_static(content_type))]
}

/// Only callers that the owner has accepted learn its address.
fn get_owner_header(
    state: &ServerState,
    database: &DatabaseName,
) -> Option<[(HeaderName, HeaderValue); 1]> {
    let url = HeaderValue::from_maybe_shared(state.node.find_owner_url(database)?).ok()?;
    Some([(OWNER_HEADER, url)])
}

async fn execute_request(
    state: &Arc<ServerState>,
    route: SqlRoute,
    database: &DatabaseName,
    parts: Parts,
    body: &mut SqlBody,
) -> Result<Response, ApiError> {
    state.check_incarnation()?;
    let credential = state.authenticate(get_bearer_token(&parts.headers), database)?;
    let idempotency_key = get_idempotency_key(&parts)?.map(str::to_owned);
    let (endpoint, sender) = (route.get_endpoint(), Sender::from_headers(&parts.headers));
    let mut omits_step_conditions = false;
    let refusal = state.wait_until_refused(database, &credential);
    let body = match (body.read_all(&state.budget, database, refusal).await, route) {
        (Err(error), SqlRoute::Stream(Endpoint::Pipeline))
            if error.0.code == ErrorCode::TooManyRequests =>
        {
            Box::pin(read_stream_close(body)).await.ok_or(error)?
        }
        (Ok(bytes), SqlRoute::Stateless(endpoint)) => {
            if sender == Sender::Urllib {
                django::check_request(&bytes)?;
                omits_step_conditions = django::is_repeated_statement(&bytes);
            }
            let pipeline =
                state.process_bytes(bytes.len(), move || endpoint.encode_pipeline(&bytes));
            body.replace_bytes(Box::pin(pipeline).await?)
        }
        (result, _) => result?,
    };
    if idempotency_key.is_none() && resend::may_resend(&parts.headers, sender) {
        let bytes = body.clone();
        if Box::pin(state.process_bytes(bytes.len(), move || may_commit_changes(endpoint, &bytes)))
            .await
        {
            let redirect =
                resend::redirect_to_new_key(state, database.clone(), credential, parts.uri.query());
            return Box::pin(redirect).await;
        }
    }
    let session = parts.extensions.get::<SessionState>().copied();
    let client =
        ClientTraits { omits_step_conditions, ..sender.get_traits(&body, session.is_some()) };
    let database_url = (client.baton_loss != BatonLoss::Never)
        .then(|| find_database_url(state, &parts, database))
        .flatten();
    // Without chunks, a client could take the end of a broken connection for the end of the rows.
    let allows_streaming = endpoint == Endpoint::Cursor && parts.version == Version::HTTP_11;
    // The headers share the connection's read buffer, which can be reused once they are dropped.
    drop(parts);
    let options = SqlOptions {
        endpoint,
        client,
        session: session.unwrap_or_default(),
        database_url,
        allows_streaming,
    };
    let operation = Operation::Sql(options);
    let request = Request {
        database: database.clone(),
        credential: credential.clone(),
        idempotency_key,
        operation,
        body,
    };
    let (mut response, next_position) = state.execute_sql(request).await?;
    let headers = (get_content_type(endpoint), get_owner_header(state, database));
    if let Some(position) = next_position {
        let reader = CursorReader::new(state.clone(), database.clone(), position);
        return Ok((headers, reader.into_response(response, credential)).into_response());
    }
    if let SqlRoute::Stream(_) = route {
        return Ok((headers, response).into_response());
    }
    if sender == Sender::Urllib {
        response = Box::pin(add_blob_values(state, database, response)).await?;
    }
    let response = state.process_bytes(response.len(), move || decode_response(&response));
    Ok((headers, Box::pin(response).await).into_response())
}

async fn add_blob_values(
    state: &ServerState,
    database: &DatabaseName,
    response: Bytes,
) -> Result<Bytes, ApiError> {
    let body = response.clone();
    match state.process_bytes(body.len(), move || django::add_blob_values(&body)).await {
        Some(extended_response) => state.budget.hold_response(database, extended_response.into()),
        None => Ok(response),
    }
}

/// Returns a body for which no buffer is free, if it only closes a stream. The requests that hold the
/// buffers may be waiting for that stream's write lock. The limit on connections bounds these bodies.
async fn read_stream_close(body: &mut SqlBody) -> Option<Bytes> {
    Some(body.recover_bytes().await).filter(|bytes| is_stream_close(Endpoint::Pipeline, bytes))
}

/// Ends the transaction that the request continues, if any. Returns the body that reports `error` with
/// status 200, if the client needs that.
async fn abort_transaction(
    state: &ServerState,
    head: Option<RequestHead>,
    endpoint: Endpoint,
    mut body: SqlBody,
    ApiError(error): &ApiError,
) -> Option<Vec<u8>> {
    let (bytes, error) = (body.recover_bytes().await, error.clone());
    let byte_count = bytes.len();
    let find_baton = {
        let bytes = bytes.clone();
        move || find_transaction_baton(&bytes)
    };
    let baton = state.process_bytes(byte_count, find_baton).await;
    let is_aborted = match head.as_ref().zip(baton) {
        Some((head, baton)) => state.abort_transaction(head.database.clone(), baton).await,
        None => false,
    };
    if let Some(RequestHead { session: Some((session, url)), .. }) = &head
        && let Some(response) = serverless::build_rollback_response(&bytes, *session, url)
    {
        return Some(response);
    }
    let session = head.as_ref().and_then(|head| Some(head.session.as_ref()?.0)).unwrap_or_default();
    let has_key = head.as_ref().is_some_and(|head| head.has_key);
    let go_url = head.filter(|head| head.is_go_client).and_then(|head| Some(head.session?.1));
    let build = move || {
        let response = match go_url {
            // Status 200 is final for a request with a key.
            _ if has_key => None,
            Some(url) => go::build_session_response(&bytes, session, &url, &error),
            None => serverless::build_session_response(endpoint, &bytes, session, &error),
        };
        response.or_else(|| {
            let code = error.code.get_name();
            build_aborting_response(endpoint, &bytes, has_key, is_aborted, code, &error.message)
        })
    };
    state.process_bytes(byte_count, build).await
}
