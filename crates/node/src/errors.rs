use flotilla_format::DatabaseName;
use flotilla_shard::ShardError;

use crate::NodeError;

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
            Self::Refused(error) if error.code != "OUTCOME_UNKNOWN" => {
                report_unknown_outcome(&error.message).into()
            }
            failure => failure,
        }
    }

    pub fn from_shard_error(error: ShardError, name: &DatabaseName) -> Self {
        let (status, code, cause) = match error {
            ShardError::Stopped => return Self::Moved,
            ShardError::Overloaded { .. } => {
                return NodeError::new(429, "OVERLOADED", error.to_string()).into();
            }
            ShardError::ReceiptLimit { .. } => {
                return NodeError::new(429, "IDEMPOTENCY_LIMIT", error.to_string()).into();
            }
            ShardError::NotFound => (404, "DATABASE_NOT_FOUND", "does not exist"),
            ShardError::AlreadyExists => (400, "DATABASE_EXISTS", "already exists"),
            ShardError::Unauthorized => {
                let message =
                    "the token is revoked, or was issued for an earlier database of this name";
                return NodeError::new(401, "UNAUTHORIZED", message).into();
            }
        };
        NodeError::new(status, code, format!("database {name} {cause}")).into()
    }
}

pub(crate) fn report_unknown_outcome(cause: &str) -> NodeError {
    let message = format!("{cause}; the request may or may not have taken effect");
    NodeError::new(504, "OUTCOME_UNKNOWN", message)
}

pub(crate) fn report_unavailability(cause: &str) -> NodeError {
    NodeError::new(503, "UNAVAILABLE", format!("{cause}; the request has had no effect"))
}

pub(crate) fn report_storage_failure(cause: impl ToString) -> NodeError {
    NodeError::new(500, "STORAGE_ERROR", cause.to_string())
}

pub(crate) fn report_bad_request(message: impl Into<String>) -> NodeError {
    NodeError::new(400, "BAD_REQUEST", message)
}
