use bytes::Bytes;
use flotilla_hrana::ResponseWriter;
use flotilla_runtime::CancellationToken;
use flotilla_sqlite::MemoryLimitError;
use serde::{Deserialize, Serialize};

use crate::{CursorPosition, ErrorCode, SessionState, VolumeError};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Endpoint {
    /// `v2/pipeline` and `v3/pipeline`. The response is one JSON object.
    #[default]
    Pipeline,
    /// `v3/cursor`. The response is newline-delimited JSON.
    Cursor,
}

impl Endpoint {
    pub fn create_writer(self) -> ResponseWriter {
        match self {
            Self::Pipeline => ResponseWriter::for_pipeline(),
            Self::Cursor => ResponseWriter::for_cursor(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

/// When a client continues without its baton and does not tell its application. Such a client keeps `base_url`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatonLoss {
    #[default]
    Never,
    /// It closes its stream with each statement outside a transaction.
    AtClose,
    /// Its pool closes the stream between calls, unless the application has reserved the connection.
    BetweenCalls,
    /// It drops its baton after a network error or an HTTP error.
    AfterError,
}

/// What the entry node knows about the sender. A trait can cause an error or a `base_url`, and never gives a
/// statement another meaning.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClientTraits {
    pub baton_loss: BatonLoss,
    /// It ends each batch with a conditional ROLLBACK that its application cannot see. A batch without one is a
    /// part of a script from which it has removed the transaction statements.
    pub rewrites_scripts: bool,
    /// It sends large integers as floats.
    pub rounds_integers: bool,
    /// Its application sees no error of a script, so one that follows a failed COMMIT cannot be refused.
    pub hides_script_errors: bool,
    /// Its application expects a failed step to end the batch, whose steps have no conditions.
    pub omits_step_conditions: bool,
}

/// The parts of a request beside its body.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SqlOptions {
    pub endpoint: Endpoint,
    pub client: ClientTraits,
    /// The state in the request's URL.
    pub session: SessionState,
    /// The URL at which the client reaches the database, with a final slash, if it needs one and the node knows it.
    pub database_url: Option<String>,
    /// Whether the caller of a cursor follows `SqlOutcome::next_position`.
    pub allows_streaming: bool,
}

impl From<Endpoint> for SqlOptions {
    fn from(endpoint: Endpoint) -> Self {
        Self { endpoint, ..Self::default() }
    }
}

pub struct SqlRequest {
    pub options: SqlOptions,
    pub access: Access,
    /// The HTTP request body.
    pub body: Bytes,
    /// Cancelled once nobody waits for the response. The request then leaves its queue, or is interrupted.
    pub abandonment: CancellationToken,
}

/// The proof of its ownership that a node needs before it sends a response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Confirmation {
    /// The response shows no state of the database, or its own commit is the proof.
    #[default]
    None,
    /// One from just before the request. The response shows only its transaction's own writes, and a snapshot
    /// that was confirmed when it was taken. It holds the write lock meanwhile (journal/interactive-transactions.md).
    Recent,
    /// The same without the write lock. It is `Fresh` for a token, which a successor may have revoked.
    FreshForToken,
    /// A store request that was sent after the request arrived.
    Fresh,
}

/// What the output gate awaits before a response may leave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReleaseCondition {
    /// The highest transaction id that the response can show, which must be durable.
    pub transaction_id: u64,
    pub confirmation: Confirmation,
}

impl ReleaseCondition {
    /// Adds the condition of another part of the response.
    pub fn require(&mut self, transaction_id: u64, confirmation: Confirmation) {
        self.transaction_id = self.transaction_id.max(transaction_id);
        self.confirmation = self.confirmation.max(confirmation);
    }
}

/// What a request has done to streams. After any but `None`, another attempt would get another response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEffect {
    None,
    /// It has left state in a new stream.
    Opened,
    /// It has consumed a baton.
    Continued,
}

#[derive(Clone)]
pub struct SqlOutcome {
    /// A body with status 200, or an error that can depend on what the statements have read.
    pub response: Result<Bytes, SqlError>,
    /// Set if `response` is only the start of the body, whose rest `Engine::fetch_chunk` returns.
    pub next_position: Option<CursorPosition>,
    pub condition: ReleaseCondition,
    pub stream_effect: StreamEffect,
    /// Whether another attempt at the request could commit, even if this one has not.
    pub may_write: bool,
}

/// A failure of a whole request. Nothing was published.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SqlError {
    /// The request is malformed or passes a limit.
    #[error("{message}")]
    Refused { code: ErrorCode, message: String },
    #[error(transparent)]
    Volume(#[from] VolumeError),
}

impl SqlError {
    pub(crate) fn for_abandonment() -> Self {
        Self::refuse(ErrorCode::QueueTimeout, "the caller has stopped waiting")
    }

    pub(crate) fn refuse(code: ErrorCode, message: impl Into<String>) -> Self {
        metrics::counter!("flotilla_sql_refused_total", "code" => code.get_name()).increment(1);
        // A decoder's message may quote input of any length.
        Self::Refused {
            code,
            message: flotilla_hrana::Error::new(code.get_name(), message).message,
        }
    }
}

impl From<MemoryLimitError> for SqlError {
    fn from(error: MemoryLimitError) -> Self {
        Self::refuse(ErrorCode::OutOfMemory, error.to_string())
    }
}
