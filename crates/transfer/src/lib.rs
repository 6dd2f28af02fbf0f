//! Moves databases in and out as SQLite files and SQL dumps.
//!
//! `Transfers` runs imports, exports and forks on a node. The rest works on local files, and the
//! command line uses it too.

mod checksums;
mod completeness;
mod dump;
mod error;
mod full_text;
mod header;
mod integrity;
mod local;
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
pub use header::create_empty_file;
pub use local::LocalInput;
pub use sandbox::Supervisor;
pub use service::{
    Export, ExportFormat, ImportOptions, RequestExecutor, TEMPORARY_FILE_PREFIX, TransferConfig,
    Transfers, set_temporary_directory,
};
pub use vector::{VectorScan, export_vector_indexes};
