use std::io;
use std::time::Duration;

use flotilla_node::{ErrorCode, NodeError};
use rusqlite::ErrorCode as SqliteCode;

use crate::sandbox::{BASE_HEAP_BYTES, SHARED_HEAP_BYTES};

/// A failed import, export or fork.
#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// The input is damaged, incomplete or not allowed.
    #[error("{0}")]
    Invalid(String),
    /// The file is intact, but the conversion of its values violates a constraint.
    #[error(
        "a column holds values of another type, whose conversion fails: {0}; correct those rows in the source"
    )]
    Unconvertible(String),
    #[error("{0}")]
    TooLarge(String),
    #[error("the transfer exceeded its timeout of {} s", .0.as_secs())]
    Timeout(Duration),
    #[error("the client transferred no bytes for {} s", .0.as_secs())]
    Idle(Duration),
    #[error("the transfer was cancelled")]
    Cancelled,
    #[error("the node has too many concurrent transfers; retry later")]
    Busy,
    #[error("the volume for temporary files has too little free space")]
    DiskFull,
    #[error("reading or writing a file failed: {0}")]
    Io(io::Error),
}

impl TransferError {
    /// Prefixes the message of an error in the input with `context`.
    pub(crate) fn add_context(self, context: &str) -> Self {
        match self {
            Self::Invalid(message) => Self::Invalid(format!("{context}: {message}")),
            Self::TooLarge(message) => Self::TooLarge(format!("{context}: {message}")),
            other => other,
        }
    }
}

impl From<io::Error> for TransferError {
    /// Unwraps a `TransferError` that has passed through `Read` or `Write`.
    fn from(error: io::Error) -> Self {
        match error.downcast::<Self>() {
            Ok(error) => error,
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Self::DiskFull,
            Err(error) => Self::Io(error),
        }
    }
}

impl From<TransferError> for io::Error {
    fn from(error: TransferError) -> Self {
        Self::other(error)
    }
}

impl From<rusqlite::Error> for TransferError {
    fn from(error: rusqlite::Error) -> Self {
        // The text of `SqlInputError` includes the whole statement, which may have many megabytes.
        let full_message = match &error {
            rusqlite::Error::SqlInputError { msg, .. } => msg,
            other => &other.to_string(),
        };
        let message: String = full_message.chars().take(300).collect();
        match error.sqlite_error_code() {
            Some(SqliteCode::DiskFull) => Self::DiskFull,
            Some(SqliteCode::TooBig) => Self::TooLarge(message),
            Some(SqliteCode::OutOfMemory) => Self::TooLarge(format!(
                "{message}: a row, a statement or the schema is too deeply nested, or needs more than \
                 {BASE_HEAP_BYTES} bytes plus what other transfers leave of {SHARED_HEAP_BYTES}"
            )),
            Some(SqliteCode::SystemIoFailure | SqliteCode::CannotOpen) => {
                Self::Io(io::Error::other(message))
            }
            _ => Self::Invalid(message),
        }
    }
}

impl From<TransferError> for NodeError {
    fn from(error: TransferError) -> Self {
        let code = match error {
            TransferError::Invalid(_) | TransferError::Unconvertible(_) => {
                ErrorCode::TransferInvalid
            }
            TransferError::TooLarge(_) => ErrorCode::TransferTooLarge,
            TransferError::Timeout(_) | TransferError::Idle(_) => ErrorCode::TransferTimeout,
            TransferError::Busy => ErrorCode::TooManyTransfers,
            TransferError::Cancelled => ErrorCode::TransferCancelled,
            TransferError::DiskFull => ErrorCode::DiskFull,
            TransferError::Io(_) => ErrorCode::TransferFailed,
        };
        Self::new(code, error.to_string())
    }
}
