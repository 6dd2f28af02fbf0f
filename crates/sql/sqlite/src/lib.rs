//! SQLite connections on snapshots of pages, confined to one database and one memory account.
//!
//! Linking this crate installs its allocator in SQLite before `main`. Plain `rusqlite` connections of
//! the same process keep working, unmetered.

#[allow(unsafe_code)]
mod allocator;
mod authorizer;
#[allow(unsafe_code)]
mod connection;
mod context;
mod error;
#[allow(unsafe_code)]
mod functions;
#[allow(unsafe_code)]
mod handle;
pub mod lexer;
mod memory;
mod meter;
mod page_file;
#[allow(unsafe_code)]
mod scope;
mod session;
mod snapshot;
#[allow(unsafe_code)]
mod statement;
mod temporary_file;
#[allow(unsafe_code)]
mod vfs;

pub use connection::{Connection, Preparation};
pub use error::Error;
pub use functions::register_functions;
pub use handle::{MAX_SQL_BYTES, MAX_VALUE_BYTES};
pub use memory::{MemoryAccount, MemoryBudget, MemoryLimitError, MemoryLimits, Reservation};
pub use rusqlite::types::{Value, ValueRef};
pub use scope::run_with_memory_limit;
pub use session::Session;
pub use snapshot::{Page, PageChanges, Snapshot, VolumeError};
pub use statement::{Statement, read_column};
