//! Fetches the rest of a cursor's response from the database's owner (journal/streaming-cursors.md).

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::response::IntoResponse;
use bytes::Bytes;
use flotilla_engine::{CursorPosition, Endpoint, write_errors};
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, NodeError, Operation, Request};
use flotilla_runtime::{CancellationToken, Pool};
use futures::{StreamExt, stream};

use crate::error::ApiError;
use crate::state::ServerState;

/// Closes its cursor when it is dropped.
pub struct CursorReader {
    state: Arc<ServerState>,
    database: DatabaseName,
    position: CursorPosition,
}

/// An extension of a cursor's response. Until the token is cancelled, its client may pause for `MAX_CURSOR_PAUSE`.
#[derive(Clone)]
pub struct CursorExpiry(pub CancellationToken);

impl CursorReader {
    pub fn new(state: Arc<ServerState>, database: DatabaseName, position: CursorPosition) -> Self {
        Self { state, database, position }
    }

    /// Returns the next chunk, which may end inside a line, and the reader unless that is the last.
    async fn read_chunk(
        mut self,
        credential: &Credential,
    ) -> Result<(Bytes, Option<Self>), ApiError> {
        loop {
            let operation = Operation::FetchChunk(self.position);
            let request = Request::new(self.database.clone(), credential.clone(), operation);
            let (lines, position) = self.state.execute_sql(request).await?;
            let Some(position) = position else { return Ok((lines, None)) };
            self.position = position;
            if !lines.is_empty() {
                return Ok((lines, Some(self)));
            }
        }
    }

    /// Extends `chunks` until they end with a whole line, and returns the reader unless that is the last. After a
    /// failure, the last line is an entry of the type `error`.
    pub async fn complete_lines(
        mut self,
        chunks: &mut Vec<Bytes>,
        credential: &Credential,
    ) -> Option<Self> {
        while !chunks.last().is_some_and(|chunk| chunk.ends_with(b"\n")) {
            match self.read_chunk(credential).await {
                Ok((chunk, reader)) => {
                    chunks.push(chunk);
                    self = reader?;
                }
                Err(error) => {
                    // Only the first chunk can have whole lines before the incomplete one.
                    chunks.truncate(1);
                    chunks.iter_mut().for_each(|chunk| {
                        chunk.truncate(memchr::memrchr(b'\n', chunk).map_or(0, |index| index + 1));
                    });
                    chunks.push(encode_error_entry(error));
                    return None;
                }
            }
        }
        Some(self)
    }

    /// Returns an HTTP response that starts with `first_chunk`. A failure inside a line breaks its connection.
    pub fn into_response(self, first_chunk: Bytes, credential: Credential) -> impl IntoResponse {
        let expiry = self.state.node.watch_cursor_expiry(self.position).map(CursorExpiry);
        let initial_state = (Some(self), first_chunk.ends_with(b"\n"));
        let later_chunks = stream::try_unfold(initial_state, move |(reader, is_at_line_start)| {
            let credential = credential.clone();
            async move {
                let Some(reader) = reader else { return Ok(None) };
                let (chunk, reader) = match reader.read_chunk(&credential).await {
                    Err(error) if is_at_line_start => (encode_error_entry(error), None),
                    result => result.map_err(|error| error.0)?,
                };
                let is_at_line_start = chunk.ends_with(b"\n");
                Ok::<_, NodeError>(Some((chunk, (reader, is_at_line_start))))
            }
        });
        let chunks = stream::iter([Ok(first_chunk)]).chain(later_chunks);
        (expiry.map(Extension), Body::from_stream(chunks))
    }
}

impl Drop for CursorReader {
    fn drop(&mut self) {
        self.state.close_cursor(self.database.clone(), self.position);
    }
}

impl ServerState {
    /// Does not wait. After a failure, the owner's timeout closes the cursor.
    pub fn close_cursor(self: &Arc<Self>, database: DatabaseName, position: CursorPosition) {
        let (state, operation) = (self.clone(), Operation::CloseCursor(position));
        let close = async move { drop(state.execute_as_admin(database, operation).await) };
        self.runtime.spawn(Pool::Foreground, close);
    }
}

fn encode_error_entry(ApiError(error): ApiError) -> Bytes {
    // A cursor that streams commits nothing.
    let code = if error.is_outcome_unknown() { ErrorCode::StreamExpired } else { error.code };
    let message = format!("the result is incomplete: {}", error.message);
    write_errors(Endpoint::Cursor, 1, code.get_name(), &message).take_lines(0).into()
}
