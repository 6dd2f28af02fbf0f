//! SQLite connections on snapshots of pages, confined to one database and one memory account.
//!
//! Linking this crate replaces the process's SQLite with that of `build/`, and installs its allocator before
//! `main`. Plain `rusqlite` connections keep working, unmetered.

#[allow(unsafe_code)]
mod allocator;
mod authorizer;
mod cancellation;
mod column_comparison;
#[allow(unsafe_code)]
mod connection;
#[allow(unsafe_code)]
mod context;
#[allow(unsafe_code)]
mod deferred_keys;
mod dropped_parents;
mod error;
#[allow(unsafe_code)]
mod extension;
mod functions;
#[allow(unsafe_code)]
mod handle;
pub mod lexer;
#[allow(unsafe_code)]
mod like_guard;
mod memory;
mod meter;
mod page_file;
mod page_map;
#[allow(unsafe_code)]
mod prefetch;
mod python_pattern;
mod read_set;
#[allow(unsafe_code)]
mod regexp;
mod regexp_cost;
#[allow(unsafe_code)]
mod relocation;
mod renames;
#[allow(unsafe_code)]
mod reuse;
mod schema;
mod schema_change;
#[allow(unsafe_code)]
mod schema_queries;
#[allow(unsafe_code)]
mod scope;
mod scratch;
mod session;
mod snapshot;
mod spilled_pages;
#[allow(unsafe_code)]
mod statement;
mod temporary_file;
#[allow(unsafe_code)]
mod transaction_state;
#[allow(unsafe_code)]
mod vfs;

pub use cancellation::CancellationFlag;
pub use column_comparison::ColumnComparison;
pub use connection::{Connection, Preparation};
pub use deferred_keys::TableViolations;
pub use error::Error;
pub use handle::{MAX_SQL_BYTES, MAX_VALUE_BYTES, confine_connection};
pub use memory::{MemoryAccount, MemoryBudget, MemoryLimitError, MemoryLimits, Reservation};
pub use regexp::register_functions;
pub use reuse::Reuse;
pub use rusqlite::types::{Value, ValueRef};
pub use schema::{Schema, SchemaDigest, read_schema_cookie};
pub use schema_change::CREATE_SEQUENCE_TABLE;
pub use scope::run_with_memory_limit;
pub use scratch::{ScratchCharge, ScratchDisk, ScratchError, ScratchFile, ScratchSpace};
pub use session::{Session, get_default_setting, get_setting_mask};
pub use snapshot::{Page, PageChanges, Snapshot, VolumeError};
pub use spilled_pages::SpilledPages;
pub use statement::{Statement, read_column};
pub use transaction_state::TransactionState;
