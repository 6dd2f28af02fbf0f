//! The two protocols by which clients keep a local replica. Neither client verifies a page or a length.

mod libsql;
mod turso;

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::{Buf, Bytes};
use flotilla_format::DatabaseName;
use flotilla_node::{
    Credential, ErrorCode, PAGE_ENTRY_BYTES, PullOperation, PullReply, PullSummary,
    REPLICA_PAGE_SIZE, ReplicaPosition, Reply, Request,
};
use flotilla_transfer::{EntryStream, convert_to_wal_mode, create_empty_file};
use futures::{StreamExt, TryStreamExt, stream};

use super::cors;
use crate::auth::get_bearer_token;
use crate::error::ApiError;
use crate::selection::select_database;
use crate::state::ServerState;

/// It is beyond every database, so the trailer changes none, even if a later frame commits it.
const TRAILER_PAGE_NUMBER: u32 = 1 << 30;

pub fn build_routes() -> Router<Arc<ServerState>> {
    ["", "/db/{name}"].into_iter().fold(Router::new(), |router, prefix| {
        let frames = format!("{prefix}/sync/{{generation}}/{{start}}/{{end}}");
        let pull_updates = async |replica: Result<Replica, ApiError>, body| {
            (cors::RESPONSE_HEADERS, async { turso::pull_updates(replica?, body).await }.await)
        };
        router
            .route(
                &format!("{prefix}/pull-updates"),
                post(pull_updates).options(cors::answer_preflight),
            )
            .route(&format!("{prefix}/info"), get(libsql::get_generation))
            .route(&format!("{prefix}/export/{{generation}}"), get(libsql::export_file))
            .route(&frames, get(libsql::pull_frames).post(libsql::refuse_push))
    })
}

/// An authenticated sender.
struct Replica {
    state: Arc<ServerState>,
    database: DatabaseName,
    credential: Credential,
}

impl FromRequestParts<Arc<ServerState>> for Replica {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ServerState>,
    ) -> Result<Self, ApiError> {
        let database = select_database(&parts.uri, &parts.headers, state.config.domain.as_deref())?;
        let credential = state.authenticate(get_bearer_token(&parts.headers), &database)?;
        Ok(Self { state: state.clone(), database, credential })
    }
}

enum Entries {
    Complete(Bytes),
    Streamed(EntryStream),
}

enum Pull {
    Pages(PullSummary, Entries),
    Generation(u32),
}

/// How a protocol sends pages.
struct Encoding {
    content_type: &'static str,
    prefix: Vec<u8>,
    /// What `write_page_header` appends.
    page_header_bytes: usize,
    /// Takes the page number, and the database's page count if the page is the last one.
    write_page_header: fn(&mut Vec<u8>, u32, Option<u32>),
}

impl Replica {
    async fn send_operation(&self, operation: PullOperation) -> Result<PullReply, ApiError> {
        let request =
            Request::new(self.database.clone(), self.credential.clone(), operation.into());
        match self.state.execute_as_client(request).await {
            Ok(Reply::Pull(reply)) => Ok(reply),
            Ok(_) => Err(ApiError::from_unexpected_reply()),
            Err(error) => Err(convert_unknown_outcome(error)),
        }
    }

    async fn begin_pull(
        &self,
        position: ReplicaPosition,
        max_wait_ms: u32,
    ) -> Result<Pull, ApiError> {
        let (mut reply, mut stream) =
            (self.send_operation(PullOperation::Begin { position, max_wait_ms }).await?, None);
        if let PullReply::NeedsTransfer = reply {
            let Self { state, database, credential } = self;
            let pull = state.config.transfers.begin_pull(
                state.node.clone(),
                credential.clone(),
                database.clone(),
                position,
            );
            (reply, stream) = pull.await?;
        }
        match (reply, stream) {
            (PullReply::Generation(generation) | PullReply::EndOfPull { generation }, _) => {
                Ok(Pull::Generation(generation))
            }
            (PullReply::Entries(summary, entries), _) => {
                Ok(Pull::Pages(summary, Entries::Complete(entries)))
            }
            (PullReply::Transfer(summary, _), Some(stream)) => {
                Ok(Pull::Pages(summary, Entries::Streamed(stream)))
            }
            _ => Err(ApiError::from_unexpected_reply()),
        }
    }

    async fn send_pages(
        &self,
        summary: PullSummary,
        entries: Entries,
        encoding: Encoding,
    ) -> Result<Response, ApiError> {
        let Encoding { content_type, mut prefix, page_header_bytes, write_page_header } = encoding;
        let page_bytes = page_header_bytes + REPLICA_PAGE_SIZE as usize;
        // A client commits after the last page that arrives. The length shows it a broken response, through any proxy.
        let trailer_count = usize::from(summary.has_trailer);
        let length = prefix.len() + (summary.entry_count as usize + trailer_count) * page_bytes;
        let mut remaining_count = summary.entry_count;
        let mut encode_entries = move |entries: Bytes| {
            let mut output = std::mem::take(&mut prefix);
            output.reserve_exact((entries.len() / PAGE_ENTRY_BYTES + trailer_count) * page_bytes);
            for mut entry in entries.chunks_exact(PAGE_ENTRY_BYTES) {
                let page_number = entry.get_u32();
                remaining_count -= 1;
                write_page_header(
                    &mut output,
                    page_number,
                    (remaining_count == 0).then_some(summary.page_count.max(1)),
                );
                let start = output.len();
                match summary.page_count {
                    0 => output.extend(create_empty_file(REPLICA_PAGE_SIZE)),
                    _ => output.extend_from_slice(entry),
                }
                if page_number == 1 {
                    convert_to_wal_mode(&mut output[start..]);
                }
            }
            if summary.has_trailer && remaining_count == 0 {
                write_page_header(&mut output, TRAILER_PAGE_NUMBER, None);
                output.resize(output.len() + REPLICA_PAGE_SIZE as usize, 0);
            }
            Bytes::from(output)
        };
        let body = match entries {
            Entries::Complete(entries) => {
                let hold_bytes = |bytes| {
                    let bytes = self.state.budget.hold_response(&self.database, bytes);
                    bytes.map_err(convert_unknown_outcome)
                };
                // They may wait for a thread.
                let entries = hold_bytes(entries)?;
                let body = self.state.process_bytes(entries.len(), move || encode_entries(entries));
                Body::from(hold_bytes(body.await)?)
            }
            Entries::Streamed(mut chunks) => {
                // An error before the first chunk can still be a response that names it.
                let first_chunk = chunks.try_next().await?;
                Body::from_stream(
                    stream::iter(first_chunk).map(Ok).chain(chunks).map_ok(encode_entries),
                )
            }
        };
        Ok(([(header::CONTENT_TYPE, content_type)], [(header::CONTENT_LENGTH, length)], body)
            .into_response())
    }
}

/// A pull has no effect.
fn convert_unknown_outcome(error: ApiError) -> ApiError {
    match error.0.is_outcome_unknown() {
        true => ApiError::new(
            ErrorCode::Unavailable,
            format!("the pull has failed; retry it: {}", error.0.message),
        ),
        false => error,
    }
}
