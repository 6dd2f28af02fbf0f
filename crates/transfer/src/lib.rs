//! Moves databases in and out as SQLite files and SQL dumps.
//!
//! `Transfers` runs imports, exports and forks on a node. The rest works on local files, and the
//! command line uses it too.

mod checksums;
mod column_types;
mod completeness;
mod dump;
mod error;
mod full_text;
mod header;
mod integrity;
mod local;
mod modules;
mod quota;
mod repair;
mod sandbox;
mod service;
mod statement;
mod vector;
mod vfs;

pub use completeness::{DumpCheck, FileCheck};
pub use dump::{Splitter, Statement, read_text, restore_dump, write_dump};
pub use error::TransferError;
pub use header::{convert_to_wal_mode, create_empty_file};
pub use local::LocalInput;
pub use modules::{LIST_VIRTUAL_TABLES, describe_missing_module};
pub use sandbox::Supervisor;
pub use service::{
    EntryStream, Export, ExportFormat, ImportOptions, ImportResult, RequestExecutor,
    TEMPORARY_FILE_PREFIX, TransferConfig, Transfers, set_temporary_directory,
};
pub use vector::{VectorScan, export_vector_indexes};
