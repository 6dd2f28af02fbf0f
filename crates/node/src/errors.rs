use flotilla_format::DatabaseName;
use flotilla_shard::ShardError;

use crate::{ErrorCode, NodeError};

/// Why an owner did not execute a request. In both cases the attempt has had no effect.
pub(crate) enum Failure {
    /// The node has stopped serving the shard, and the request goes to the next owner.
    Moved,
    Refused(NodeError),
}

impl From<NodeError> for Failure {
    fn from(error: NodeError) -> Self {
        Self::Refused(error)
    }
}

impl Failure {
    /// For a failure after which an earlier attempt may have had an effect.
    pub fn into_unknown_outcome(self) -> Self {
        match self {
            Self::Refused(error) if !error.is_outcome_unknown() => {
                report_unknown_outcome(&error.message).into()
            }
            failure => failure,
        }
    }

    pub fn from_shard_error(error: ShardError, name: &DatabaseName) -> Self {
        let (code, message) = match error {
            ShardError::Stopped => return Self::Moved,
            ShardError::Overloaded { .. } => (ErrorCode::Overloaded, error.to_string()),
            ShardError::ReceiptLimit { .. } => (ErrorCode::IdempotencyLimit, error.to_string()),
            ShardError::NotFound => {
                (ErrorCode::DatabaseNotFound, format!("database {name} does not exist"))
            }
            ShardError::AlreadyExists => {
                (ErrorCode::DatabaseExists, format!("database {name} already exists"))
            }
            ShardError::Protected => {
                (ErrorCode::Blocked, format!("database {name} has delete_protection set"))
            }
            ShardError::Unauthorized => {
                let message =
                    "the token is revoked, or was issued for an earlier database of this name";
                (ErrorCode::Unauthorized, message.to_owned())
            }
        };
        NodeError::new(code, message).into()
    }
}

pub(crate) fn report_unknown_outcome(cause: &str) -> NodeError {
    let message = format!("{cause}; the request may or may not have taken effect");
    NodeError::new(ErrorCode::OutcomeUnknown, message)
}

pub(crate) fn report_unavailability(cause: &str) -> NodeError {
    NodeError::new(ErrorCode::Unavailable, format!("{cause}; the request has had no effect"))
}

pub(crate) fn report_storage_failure(cause: impl ToString) -> NodeError {
    NodeError::new(ErrorCode::StorageError, cause.to_string())
}

pub(crate) fn report_bad_request(message: impl Into<String>) -> NodeError {
    NodeError::new(ErrorCode::BadRequest, message)
}
