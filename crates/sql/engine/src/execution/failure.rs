use flotilla_hrana::Error;
use flotilla_sqlite::Error as SqliteError;

use crate::{ErrorCode, SqlError};

pub(super) enum Failure {
    /// Fails one statement.
    Statement(Error),
    /// Fails one statement, after which the transaction may need attention.
    Sqlite(SqliteError),
    /// Fails the whole request. Nothing is published.
    Request(SqlError),
}

impl Failure {
    pub fn get_statement_code(&self) -> Option<&'static str> {
        match self {
            Self::Statement(error) => Some(error.code),
            Self::Sqlite(error) => Some(error.get_code_name()),
            Self::Request(_) => None,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Statement(error)
    }
}

impl From<SqliteError> for Failure {
    fn from(error: SqliteError) -> Self {
        match error {
            SqliteError::Volume(error) => Self::Request(error.into()),
            error => Self::Sqlite(error),
        }
    }
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self::Request(error)
    }
}

/// Returns the statement's error as a value, and the request's error as an error.
pub(super) fn separate_failure(result: Result<(), Failure>) -> Result<Option<Error>, SqlError> {
    match result {
        Ok(()) => Ok(None),
        Err(Failure::Statement(error)) => Ok(Some(error)),
        Err(Failure::Sqlite(error)) => {
            let extended_code = error.get_constraint_name();
            Ok(Some(Error {
                extended_code,
                ..Error::new(error.get_code_name(), error.to_string())
            }))
        }
        Err(Failure::Request(error)) => Err(error),
    }
}

/// Converts the failure of one of the engine's own statements, after which the connection is dropped.
pub(super) fn convert_to_request_error(error: SqliteError) -> SqlError {
    match error {
        SqliteError::Volume(error) => error.into(),
        error => {
            let message = format!("the stream's connection failed with {}", error.get_code_name());
            SqlError::refuse(ErrorCode::InternalError, message)
        }
    }
}
