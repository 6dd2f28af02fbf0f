//! Executes Hrana requests on SQLite databases whose pages a `Volume` supplies.
//!
//! `Engine::execute` decodes a request into a `Plan`, takes its `Stream`, waits for the `Database`'s
//! write lock or for a thread, and runs one `Execution` in a blocking job.

mod activity;
mod admission;
mod baton;
mod config;
mod connection_pool;
mod cursor_spool;
mod cursors;
mod database;
mod drain;
mod engine;
mod execution;
mod expiry;
mod health;
mod interruption;
mod job;
mod migration_end;
mod plan;
mod push_progress;
mod refusal;
mod request;
mod retained_connections;
mod session_url;
mod sql;
mod stored_sql;
mod stream;
mod stream_table;
mod suspension;
mod volume;
mod work;

pub use activity::{DatabaseActivity, MAX_REPORTED_DATABASE_COUNT, StatementActivity};
pub use admission::{NODE_OVERLOAD_MESSAGE, PageWait, Saturation};
pub use baton::PLACEHOLDER_BATON;
pub use config::EngineConfig;
pub use cursor_spool::CursorSpool;
pub use cursors::{CursorChunk, CursorPosition};
pub use engine::Engine;
pub use flotilla_hrana::ErrorCode;
pub use flotilla_sqlite::{
    MemoryAccount, MemoryLimits, Page, PageChanges, ScratchDisk, ScratchFile, ScratchSpace,
    Snapshot, SpilledPages, VolumeError,
};
pub use migration_end::is_migration_end;
pub use plan::{is_stream_close, is_transaction_rollback};
pub use refusal::{
    BatonSummary, BodySummary, build_aborting_response, continues_transaction,
    find_transaction_baton, may_commit_changes, starts_with_commit, write_errors,
};
pub use request::{
    Access, BatonLoss, ClientTraits, Confirmation, Endpoint, ReleaseCondition, SqlError,
    SqlOptions, SqlOutcome, SqlRequest, StreamEffect,
};
pub use session_url::{SESSION_SEGMENT, SessionState};
pub use sql::prepares_later_statements;
pub use suspension::MAX_COUNTED_FETCH_TIME;
pub use volume::{Committer, PageFetch, Volume, VolumeId};
pub use work::Work;
