//! The requests that a node accepts, and their results.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use flotilla_engine::{CursorPosition, SqlOptions};
use flotilla_format::{
    DatabaseId, DatabaseMetadata, DatabaseName, Epoch, Restrictions, Sequence, Usage,
};
use flotilla_runtime::Runtime;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use serde::{Deserialize, Serialize};

use crate::{ErrorCode, PullOperation, PullReply, Timestamp};

pub const DEFAULT_MAX_SIZE_BYTES: u64 = 10 << 30;
pub const MAX_SIZE_BYTES_RANGE: RangeInclusive<u64> = 64 << 10..=100 << 30;

/// What the receiving node has verified about the caller. The owner checks the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Credential {
    Admin,
    /// A token whose signature, expiry and database name are valid.
    Token {
        is_read_only: bool,
        scope: TokenScope,
        /// The Unix time from which the token starts no further statement.
        expiry_time_ms: u64,
    },
}

impl Credential {
    /// Returns whether the credential was issued for `database`, and is not revoked.
    pub(crate) fn is_valid_for(&self, database: &DatabaseMetadata) -> bool {
        let Self::Token { scope, .. } = self else { return true };
        match *scope {
            TokenScope::Exact { database_id, token_generation } => {
                database_id.get_lineage() == database.id.get_lineage()
                    && token_generation == database.settings.token_generation
            }
            TokenScope::IssuedAt { unix_time_ms } => {
                unix_time_ms >= database.settings.tokens_valid_from_ms
            }
        }
    }

    /// Returns whether the credential follows a revocation that `database` lacks, as after a restore of the bucket.
    pub(crate) fn is_newer_than(&self, database: &DatabaseMetadata) -> bool {
        matches!(*self, Self::Token { scope: TokenScope::Exact { database_id, token_generation }, .. }
            if database_id.get_lineage() == database.id.get_lineage() && token_generation > database.settings.token_generation)
    }

    /// Repeats the check of `is_valid_for` after a wait.
    pub(crate) fn is_still_valid_for(&self, database: &DatabaseMetadata) -> bool {
        self.is_valid_for(database) || is_mutated(Mutation::CheckTokenOnce)
    }

    pub(crate) fn is_expired(&self, runtime: &Runtime) -> bool {
        let Self::Token { expiry_time_ms, .. } = *self else { return false };
        runtime.get_unix_time().as_millis() >= u128::from(expiry_time_ms)
    }
}

/// Ties a token to one database, so that it opens no later database of the same name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TokenScope {
    /// Issued by the cluster. Valid while the lineage and the generation equal those of the database.
    Exact { database_id: DatabaseId, token_generation: u64 },
    /// Issued elsewhere. Valid if the database was created, and its tokens were last revoked, before
    /// this time.
    IssuedAt { unix_time_ms: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// The body and the reply are those of the Hrana endpoint that the options name.
    Sql(SqlOptions),
    /// Continues a `PartialBody`, and replies with another one, which may be empty, or with the last `Body`.
    FetchChunk(CursorPosition),
    CloseCursor(CursorPosition),
    /// Keeps the cursor open, if it exists. Fails if `FetchChunk` would refuse the credential.
    RenewCursor(CursorPosition),
    /// Succeeds if the credential may still read the rows of a cursor.
    CheckCursorAccess,
    /// Replies with `Info`.
    Create {
        max_size_bytes: Option<u64>,
    },
    /// Like `Create`, with restrictions that apply from the start.
    CreateRestricted {
        max_size_bytes: Option<u64>,
        restrictions: RestrictionChanges,
    },
    Delete,
    /// Replies with `Info`.
    Describe,
    /// Like `Describe`, with the usage of all earlier requests, which may take a record.
    DescribeWithUsage,
    /// Like `Describe`, once the database's shard has stored a snapshot.
    WriteSnapshot,
    /// Changes the given settings and replies with `Info`.
    Configure {
        max_size_bytes: Option<u64>,
        restrictions: RestrictionChanges,
        revokes_tokens: bool,
    },
    /// Cancels one running statement, or all. Replies with their `Count`.
    Cancel {
        statement_id: Option<u64>,
    },
    /// Pins the current durable state and replies with `Export`. Any valid token may export.
    BeginExport,
    /// Like `BeginExport`, for the state of an export that an earlier owner has begun.
    ResumeExport(ExportedState),
    /// Replies with bytes `region * REGION_BYTES ..` of the pinned SQLite file, up to `REGION_BYTES`.
    ReadExport {
        transfer: TransferId,
        region: u32,
    },
    /// Fails if an export that has run for `elapsed_time` must stop: for its credential, `block_reads` or a `Cancel`.
    CheckExport {
        elapsed_time: Duration,
    },
    /// Replies with `Import`. The database does not exist until `FinishImport`.
    BeginImport {
        page_size: u32,
    },
    /// The body is bytes `region * REGION_BYTES ..` of a SQLite file whose header names a rollback
    /// journal. Only the last region is shorter than `REGION_BYTES`. Regions may come in any order.
    WriteImport {
        transfer: TransferId,
        region: u32,
    },
    /// Creates the database atomically and replies with `Info`.
    FinishImport {
        transfer: TransferId,
        page_count: u32,
        max_size_bytes: Option<u64>,
    },
    /// Frees an export or an unfinished import. An idle one expires by itself.
    EndTransfer {
        transfer: TransferId,
    },
    /// Rolls back the transaction that `baton` would continue, if any.
    AbortTransaction {
        baton: String,
    },
    /// Follows a fork of the database, or a restore of `target` from it. `target_sequence` is in the reply to that.
    RecordCopy {
        target: DatabaseName,
        target_sequence: Sequence,
    },
    /// Replies with a `Body` that has a new idempotency key, which is valid only for the present database of the name.
    CreateRedirectKey,
    History(HistoryOperation),
    Pull(PullOperation),
}

/// The steps of a restore, with those of an export and an import between them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HistoryOperation {
    /// Like `Operation::BeginExport`.
    BeginExport(EarlierState),
    /// Replies with the `Info` of the last deleted database of the name, or of the one with `id`.
    DescribeDeleted { id: Option<DatabaseId> },
    /// Replies with the `Info` of the present database of the name, or else of the last deleted one.
    DescribeLast,
    /// Like `Operation::BeginImport`, for a database that exists.
    BeginRestore { page_size: u32 },
    /// Replaces the pages of database `id` with those of the import, in one commit, and replies with `Info`.
    FinishRestore { transfer: TransferId, page_count: u32, id: DatabaseId },
    /// Like `Operation::FinishImport`, with the settings and tokens of the deleted database `id`.
    FinishUndelete { transfer: TransferId, page_count: u32, id: DatabaseId },
}

impl From<HistoryOperation> for Operation {
    fn from(operation: HistoryOperation) -> Self {
        Self::History(operation)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum EarlierState {
    Time(Timestamp),
    /// The last state of this deleted database.
    Deletion(DatabaseId),
}

/// Lets a later owner find the version of an export, in the history if the database has changed since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExportedState {
    pub epoch: Epoch,
    pub database_id: DatabaseId,
    pub transaction_id: u64,
    /// A Unix time at which the database had that version.
    pub time_ms: u64,
    /// The first record after it, if the time alone does not name it.
    pub end_sequence: Option<Sequence>,
}

/// New values for some fields of `Restrictions`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RestrictionChanges {
    pub block_reads: Option<bool>,
    pub block_writes: Option<bool>,
    pub delete_protection: Option<bool>,
    pub max_requests_per_second: Option<u32>,
    pub statement_timeout_ms: Option<u32>,
}

impl RestrictionChanges {
    pub fn apply_to(&self, old: Restrictions) -> Restrictions {
        Restrictions {
            block_reads: self.block_reads.unwrap_or(old.block_reads),
            block_writes: self.block_writes.unwrap_or(old.block_writes),
            delete_protection: self.delete_protection.unwrap_or(old.delete_protection),
            max_requests_per_second: self
                .max_requests_per_second
                .unwrap_or(old.max_requests_per_second),
            statement_timeout_ms: self.statement_timeout_ms.unwrap_or(old.statement_timeout_ms),
        }
    }
}

/// An import or export in progress on an owner. It is lost, with code `TRANSFER_LOST`, if the
/// database moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferId(pub u64);

/// Starts an idempotency key that a node has chosen. Its client does not know whether it has repeated the request.
pub const REDIRECT_KEY_PREFIX: &str = "redirect-";

#[derive(Clone, Debug)]
pub struct Request {
    pub database: DatabaseName,
    pub credential: Credential,
    /// Makes a repeated `Sql` request return the response of the first, unless it only reads.
    pub idempotency_key: Option<String>,
    pub operation: Operation,
    pub body: Bytes,
}

impl Request {
    /// Returns a request without a body or a key.
    pub fn new(database: DatabaseName, credential: Credential, operation: Operation) -> Self {
        Self { database, credential, idempotency_key: None, operation, body: Bytes::new() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Body(Bytes),
    /// The `lines` of a `CursorChunk`, and the position of the next.
    PartialBody(Bytes, CursorPosition),
    Count(usize),
    Info(DatabaseInfo),
    Export {
        transfer: TransferId,
        page_size: u32,
        page_count: u32,
        state: ExportedState,
    },
    Import {
        transfer: TransferId,
    },
    Pull(PullReply),
}

impl Reply {
    pub(crate) fn from_body(body: Bytes, next_position: Option<CursorPosition>) -> Self {
        match next_position {
            Some(position) => Self::PartialBody(body, position),
            None => Self::Body(body),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseInfo {
    pub name: DatabaseName,
    /// The peer address of the node that serves the database.
    pub owner: String,
    pub id: DatabaseId,
    pub token_generation: u64,
    pub created_at_ms: u64,
    pub last_commit_at_ms: u64,
    pub size_bytes: u64,
    pub max_size_bytes: u64,
    pub restrictions: Restrictions,
    /// The number of requests that have committed changes since creation.
    pub commit_count: u64,
    /// The log bytes of those commits.
    pub written_bytes: u64,
    pub usage: Usage,
    /// `None` if the owner keeps no history.
    pub earliest_restorable_at_ms: Option<u64>,
    pub deleted_at_ms: Option<u64>,
    /// A record of its shard from which on the database has this state. It is 0 in a listing.
    pub shard_sequence: Sequence,
}

/// A failed request. Unless `code` is `OutcomeUnknown`, it has had no effect.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct NodeError {
    pub code: ErrorCode,
    pub message: String,
}

impl NodeError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    pub fn is_outcome_unknown(&self) -> bool {
        self.code == ErrorCode::OutcomeUnknown
    }
}
