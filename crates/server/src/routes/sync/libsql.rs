//! libSQL's HTTP sync, in which a replica appends frames to its WAL.

use axum::Json;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::BufMut;
use flotilla_node::{
    ErrorCode, FramePosition, NodeError, PullOperation, PullReply, ReplicaPosition,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Encoding, Pull, Replica};
use crate::error::ApiError;

const CONTENT_TYPE: &str = "application/octet-stream";
/// The salts and the checksum of a WAL frame, which the client computes itself.
const IGNORED_HEADER_BYTES: usize = 16;

/// The client accepts frames beyond the end of its range.
#[derive(Deserialize)]
pub(super) struct FrameRange {
    generation: u32,
    start: std::num::NonZeroU32,
    end: u32,
}

pub(super) async fn get_generation(replica: Replica) -> Result<Json<Value>, ApiError> {
    match replica.send_operation(PullOperation::OpenGeneration).await? {
        PullReply::Generation(generation) => Ok(Json(json!({"current_generation": generation}))),
        _ => Err(ApiError::from_unexpected_reply()),
    }
}

/// Sends the newest state, for any generation. The first frames of each one bring any later state up to date.
pub(super) async fn export_file(replica: Replica) -> Result<Response, ApiError> {
    let Pull::Pages(summary, entries) =
        replica.begin_pull(ReplicaPosition::Revision(None), 0).await?
    else {
        return Err(ApiError::from_unexpected_reply());
    };
    let encoding = Encoding {
        content_type: CONTENT_TYPE,
        prefix: Vec::new(),
        page_header_bytes: 0,
        write_page_header: |_, _, _| {},
    };
    replica.send_pages(summary, entries, encoding).await
}

/// The client pulls after each write, and reports an error of that pull as the write's.
pub(super) async fn pull_frames(
    replica: Result<Replica, ApiError>,
    range: Result<Path<FrameRange>, PathRejection>,
) -> Result<Response, ApiError> {
    async { send_frames(replica?, range).await }.await.map_err(|error| {
        let NodeError { code, message, .. } = &error.0;
        // The client repeats a request with status 503 for 6 s.
        let is_overload = error.get_status() == StatusCode::TOO_MANY_REQUESTS
            && *code != ErrorCode::RateLimited;
        ApiError::new(
            if is_overload { ErrorCode::Unavailable } else { *code },
            format!("{message}. If a write reports this error, treat it as OUTCOME_UNKNOWN: it may have committed"),
        )
    })
}

async fn send_frames(
    replica: Replica,
    range: Result<Path<FrameRange>, PathRejection>,
) -> Result<Response, ApiError> {
    let Path(FrameRange { generation, start, end }) =
        range.map_err(|rejection| ApiError::from_invalid_request(rejection.body_text()))?;
    if start.get().checked_add(1) == Some(end) {
        let message =
            "this client reads only one frame of each response; use libSQL 0.9.16 or later";
        return Err(ApiError::new(ErrorCode::Unsupported, message));
    }
    let position = FramePosition { generation, frame_count: start.get() - 1 };
    let (summary, entries) = match replica.begin_pull(ReplicaPosition::Frames(position), 0).await? {
        Pull::Pages(summary, entries) => (summary, entries),
        // The protocol's answer if there is no frame.
        Pull::Generation(generation) => {
            return Ok(
                (StatusCode::BAD_REQUEST, Json(json!({"generation": generation}))).into_response()
            );
        }
    };
    let encoding = Encoding {
        content_type: CONTENT_TYPE,
        prefix: Vec::new(),
        page_header_bytes: 2 * size_of::<u32>() + IGNORED_HEADER_BYTES,
        write_page_header: |output, page_number, page_count| {
            output.put_u32(page_number);
            output.put_u32(page_count.unwrap_or(0));
            output.put_bytes(0, IGNORED_HEADER_BYTES);
        },
    };
    replica.send_pages(summary, entries, encoding).await
}

pub(super) async fn refuse_push(_: Replica) -> ApiError {
    let message = "Flotilla accepts no pushed pages: open the replica without the option `offline`, so that it sends \
                   its writes as SQL. If it has local writes, or has crashed in a sync, delete its files";
    ApiError::new(ErrorCode::Forbidden, message)
}
