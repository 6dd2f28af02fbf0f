//! The temporary files of transfers, in a directory that may also hold other files.

use std::fs;
use std::path::Path;

use rusqlite::Connection;
use tempfile::NamedTempFile;

use crate::TransferError;

const FILE_PREFIX: &str = "flotilla-transfer-";

/// Deletes the files that an earlier process left in `directory`, and makes it the location of
/// SQLite's own temporary files. Call it at start, before any other thread uses SQLite.
pub fn prepare_directory(directory: &Path) -> Result<(), TransferError> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(FILE_PREFIX)
            && entry.file_type()?.is_file()
        {
            fs::remove_file(entry.path())?;
        }
    }
    // This pragma sets a variable of the process.
    let connection = Connection::open_in_memory()?;
    Ok(connection.pragma_update(None, "temp_store_directory", directory.to_string_lossy())?)
}

pub(super) fn create_temporary_file(directory: &Path) -> Result<NamedTempFile, TransferError> {
    Ok(NamedTempFile::with_prefix_in(FILE_PREFIX, directory)?)
}
