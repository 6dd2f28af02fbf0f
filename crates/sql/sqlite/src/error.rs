use rusqlite::ffi;

use crate::{MemoryLimitError, VolumeError};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// `code` is a primary or an extended result code.
    #[error("{message}")]
    Sqlite { code: i32, message: String },
    /// The statement had no effect, and can run again after `Connection::set_writable`.
    #[error("the statement requires the write lock")]
    WriteLockRequired,
    #[error("the statement was interrupted at its deadline")]
    Timeout,
    #[error(transparent)]
    MemoryLimit(#[from] MemoryLimitError),
    /// The connection is unusable after this error, except through `reset_after_deferred_read`.
    #[error(transparent)]
    Volume(#[from] VolumeError),
}

impl Error {
    pub(crate) fn new(code: i32, message: impl Into<String>) -> Self {
        Self::Sqlite { code, message: message.into() }
    }

    /// Returns the corresponding primary result code.
    pub(crate) fn get_code(&self) -> i32 {
        match self {
            Self::Sqlite { code, .. } => code & 0xff,
            Self::WriteLockRequired => ffi::SQLITE_BUSY,
            Self::Timeout => ffi::SQLITE_INTERRUPT,
            Self::MemoryLimit(_) => ffi::SQLITE_NOMEM,
            Self::Volume(_) => ffi::SQLITE_IOERR,
        }
    }

    pub fn get_code_name(&self) -> &'static str {
        match self.get_code() {
            ffi::SQLITE_ERROR => "SQLITE_ERROR",
            ffi::SQLITE_ABORT => "SQLITE_ABORT",
            ffi::SQLITE_BUSY => "SQLITE_BUSY",
            ffi::SQLITE_LOCKED => "SQLITE_LOCKED",
            ffi::SQLITE_NOMEM => "SQLITE_NOMEM",
            ffi::SQLITE_READONLY => "SQLITE_READONLY",
            ffi::SQLITE_INTERRUPT => "SQLITE_INTERRUPT",
            ffi::SQLITE_IOERR => "SQLITE_IOERR",
            ffi::SQLITE_CORRUPT => "SQLITE_CORRUPT",
            ffi::SQLITE_FULL => "SQLITE_FULL",
            ffi::SQLITE_CANTOPEN => "SQLITE_CANTOPEN",
            ffi::SQLITE_SCHEMA => "SQLITE_SCHEMA",
            ffi::SQLITE_TOOBIG => "SQLITE_TOOBIG",
            ffi::SQLITE_CONSTRAINT => "SQLITE_CONSTRAINT",
            ffi::SQLITE_MISMATCH => "SQLITE_MISMATCH",
            ffi::SQLITE_AUTH => "SQLITE_AUTH",
            ffi::SQLITE_RANGE => "SQLITE_RANGE",
            ffi::SQLITE_NOTADB => "SQLITE_NOTADB",
            _ => "SQLITE_UNKNOWN",
        }
    }

    /// Returns whether a constraint failed. `ON CONFLICT ROLLBACK` then ends the transaction.
    pub fn is_constraint_violation(&self) -> bool {
        self.get_code() == ffi::SQLITE_CONSTRAINT
    }

    /// Returns the name of the extended code of a constraint violation.
    pub fn get_constraint_name(&self) -> Option<&'static str> {
        let Self::Sqlite { code, .. } = self else { return None };
        Some(match *code {
            ffi::SQLITE_CONSTRAINT_CHECK => "SQLITE_CONSTRAINT_CHECK",
            ffi::SQLITE_CONSTRAINT_DATATYPE => "SQLITE_CONSTRAINT_DATATYPE",
            ffi::SQLITE_CONSTRAINT_FOREIGNKEY => "SQLITE_CONSTRAINT_FOREIGNKEY",
            ffi::SQLITE_CONSTRAINT_NOTNULL => "SQLITE_CONSTRAINT_NOTNULL",
            ffi::SQLITE_CONSTRAINT_PRIMARYKEY => "SQLITE_CONSTRAINT_PRIMARYKEY",
            ffi::SQLITE_CONSTRAINT_ROWID => "SQLITE_CONSTRAINT_ROWID",
            ffi::SQLITE_CONSTRAINT_TRIGGER => "SQLITE_CONSTRAINT_TRIGGER",
            ffi::SQLITE_CONSTRAINT_UNIQUE => "SQLITE_CONSTRAINT_UNIQUE",
            _ => return None,
        })
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        let code =
            error.sqlite_error().map_or(ffi::SQLITE_ERROR, |error| error.extended_code.get());
        Self::new(code, error.to_string())
    }
}
