use serde::{Deserialize, Serialize};

/// Why a request failed as a whole. Except after `OutcomeUnknown`, it has had no effect. `docs/api.md` has the
/// causes, and the server chooses the HTTP status.
///
/// Nodes exchange the index of the variant, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "SCREAMING_SNAKE_CASE")]
pub enum ErrorCode {
    AuthExpired,
    AuthInvalid,
    AuthMissing,
    BadRequest,
    BatonInvalid,
    CursorNotOpen,
    DatabaseExists,
    DatabaseNotFound,
    DatabaseNotSelected,
    DatabaseTooLarge,
    DiskFull,
    Forbidden,
    IdempotencyKeyReused,
    IdempotencyLimit,
    InternalError,
    MethodNotAllowed,
    NameInvalid,
    NotReady,
    OutcomeUnknown,
    OutOfMemory,
    Overloaded,
    QueueTimeout,
    ReplicaInvalid,
    RequestTimeout,
    RequestTooLarge,
    ResponseTooLarge,
    RouteNotFound,
    StorageError,
    StreamExpired,
    TooManyRequests,
    TooManyStreams,
    TooManyTransfers,
    TransferCancelled,
    TransferFailed,
    TransferInvalid,
    TransferLost,
    TransferTimeout,
    TransferTooLarge,
    Unauthorized,
    Unavailable,
    Unsupported,
    Blocked,
    RateLimited,
    SqliteConstraint,
    UnsafeRequest,
    TimestampOutOfRange,
}

impl ErrorCode {
    /// Returns the code as clients see it, such as `OUTCOME_UNKNOWN`.
    pub fn get_name(self) -> &'static str {
        self.into()
    }
}
