//! The temporary files of transfers, in a directory that may also hold other files.

use std::path::Path;

use rusqlite::Connection;
use tempfile::NamedTempFile;

use crate::TransferError;

/// Starts the names of the files that a killed process may leave in its directory.
pub const TEMPORARY_FILE_PREFIX: &str = "flotilla-transfer-";

/// Makes `directory` the location of SQLite's own temporary files. Call it at start, before any other
/// thread uses SQLite.
pub fn set_temporary_directory(directory: &Path) -> Result<(), TransferError> {
    // This pragma sets a variable of the process.
    let connection = Connection::open_in_memory()?;
    Ok(connection.pragma_update(None, "temp_store_directory", directory.to_string_lossy())?)
}

pub(super) fn create_temporary_file(directory: &Path) -> Result<NamedTempFile, TransferError> {
    Ok(NamedTempFile::with_prefix_in(TEMPORARY_FILE_PREFIX, directory)?)
}
