//! The temporary files of transfers, in a directory that may also hold other files.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};

use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use rusqlite::Connection;
use tempfile::NamedTempFile;

use crate::TransferError;
use crate::checksums::Checksums;

/// Starts the names of the files that a killed process may leave in its directory.
pub const TEMPORARY_FILE_PREFIX: &str = "flotilla-transfer-";

/// The VFS gets only a path, in which SQLite has resolved symbolic links. So the key is the random file name.
static CHECKSUMS: Mutex<BTreeMap<OsString, Weak<Checksums>>> = Mutex::new(BTreeMap::new());

/// Makes `directory` the location of SQLite's own temporary files. Call it at start, before any other
/// thread uses SQLite.
pub fn set_temporary_directory(directory: &Path) -> Result<(), TransferError> {
    // This pragma sets a variable of the process.
    let connection = Connection::open_in_memory()?;
    Ok(connection.pragma_update(None, "temp_store_directory", directory.to_string_lossy())?)
}

/// Call it in a blocking job of `runtime`, as each method of the file.
pub(super) fn create_temporary_file(
    runtime: &Runtime,
    directory: &Path,
) -> Result<TemporaryFile, TransferError> {
    let file = NamedTempFile::with_prefix_in(TEMPORARY_FILE_PREFIX, directory)?;
    let (checksums, mut files) = (Arc::default(), CHECKSUMS.lock());
    files.retain(|_, checksums| checksums.strong_count() > 0);
    files.extend(file.path().file_name().map(|name| (name.into(), Arc::downgrade(&checksums))));
    Ok(TemporaryFile { file: Some(file), checksums, runtime: runtime.clone() })
}

/// Returns `None` unless `path` is that of a `TemporaryFile`.
pub(crate) fn find_checksums(path: &Path) -> Option<Arc<Checksums>> {
    CHECKSUMS.lock().get(path.file_name()?)?.upgrade()
}

/// A read returns what was written, or fails. That includes those of the sandbox's connections.
pub(super) struct TemporaryFile {
    /// `None` only during the drop.
    file: Option<NamedTempFile>,
    checksums: Arc<Checksums>,
    runtime: Runtime,
}

impl Drop for TemporaryFile {
    /// Any task may drop it, and the deletion blocks on a stalled disk.
    fn drop(&mut self) {
        let file = self.file.take();
        self.runtime.spawn_blocking(move || drop(file));
    }
}

impl TemporaryFile {
    fn get_file(&self) -> &NamedTempFile {
        self.file.as_ref().expect("the file is not dropped")
    }

    pub fn get_path(&self) -> &Path {
        self.get_file().path()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.checksums.get_size_bytes()
    }

    /// Returns fewer than `length` bytes only at the end of the file.
    pub fn read_bytes(&self, length: usize, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length.min(self.get_size_bytes().saturating_sub(offset) as usize)];
        self.checksums.read_bytes(self.get_file().as_file(), &mut bytes, offset)?;
        Ok(bytes)
    }

    pub fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.checksums.write_bytes(self.get_file().as_file(), bytes, offset)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::integrity::check_integrity;
    use crate::{Supervisor, restore_dump};

    #[test]
    fn damage_is_not_attributed_to_the_input() {
        let runtime = Runtime::new(flotilla_system::SystemPlatform::new().unwrap());
        let (directory, supervisor) = (tempfile::tempdir().unwrap(), Supervisor::default());
        let file = create_temporary_file(&runtime, directory.path()).unwrap();
        restore_dump(&b"CREATE TABLE t (a);"[..], file.get_path(), &supervisor).unwrap();
        file.get_file().as_file().write_all_at(&[1], 5000).unwrap();
        let error = check_integrity(file.get_path(), &supervisor).unwrap_err();
        assert!(matches!(error, TransferError::Io(_)), "{error}");
    }
}
