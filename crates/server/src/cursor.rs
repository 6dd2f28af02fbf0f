//! Fetches the rest of a cursor's response from the database's owner (journal/streaming-cursors.md).

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use flotilla_engine::{CursorPosition, Endpoint, write_errors};
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, Operation, Request};
use flotilla_runtime::Pool;
use futures::{StreamExt, stream};

use crate::error::ApiError;
use crate::state::ServerState;

/// Closes its cursor when it is dropped.
pub struct CursorReader {
    state: Arc<ServerState>,
    database: DatabaseName,
    position: CursorPosition,
}

impl CursorReader {
    pub fn new(state: Arc<ServerState>, database: DatabaseName, position: CursorPosition) -> Self {
        Self { state, database, position }
    }

    /// Returns the next lines, and the reader unless they are the last. After a failure, the last line is an entry
    /// of the type `error`.
    pub async fn read_lines(mut self, credential: &Credential) -> (Bytes, Option<Self>) {
        loop {
            let operation = Operation::FetchChunk(self.position);
            let request = Request::new(self.database.clone(), credential.clone(), operation);
            match self.state.execute_sql(request).await {
                Ok((lines, Some(position))) => {
                    self.position = position;
                    if !lines.is_empty() {
                        return (lines, Some(self));
                    }
                }
                Ok((lines, None)) => return (lines, None),
                Err(error) => return (encode_error_entry(error), None),
            }
        }
    }

    /// Returns the body of an HTTP response that starts with `first_lines`.
    pub fn into_body(self, first_lines: Bytes, credential: Credential) -> Body {
        let later_lines = stream::unfold(Some(self), move |reader| {
            let credential = credential.clone();
            async move { Some(reader?.read_lines(&credential).await) }
        });
        Body::from_stream(stream::iter([first_lines]).chain(later_lines).map(Ok::<_, Infallible>))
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
