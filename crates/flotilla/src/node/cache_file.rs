//! Opens the one file that a node keeps in `--cache-dir`. Other files there are left alone.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use rustix::fs::OFlags;

const CACHE_FILE_NAME: &str = "flotilla-pages.cache";
const MARKER_FILE_NAME: &str = "flotilla-cache.lock";
/// Shows that a node created the cache file.
const MARKER_TEXT: &str = "flotilla-pages.cache is a cache, which a node truncates at start.\n";

/// Keeps other nodes out of the directory until it is dropped or the process ends.
pub struct DirectoryLock {
    _marker_file: File,
}

/// Locks `directory` and returns its empty cache file.
pub fn open_cache_file(directory: &Path) -> Result<(File, DirectoryLock)> {
    fs::create_dir_all(directory)?;
    let mut marker_file = open_private_file(&directory.join(MARKER_FILE_NAME))?;
    match marker_file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another node is using it"),
        result => result?,
    }
    let mut marker = Vec::new();
    (&marker_file).take(1024).read_to_end(&mut marker)?;
    let cache_path = directory.join(CACHE_FILE_NAME);
    if marker.is_empty() {
        let is_absent = cache_path.symlink_metadata().is_err();
        ensure!(is_absent, "it has a file {CACHE_FILE_NAME} that no node created");
        marker_file.write_all(MARKER_TEXT.as_bytes())?;
        // After a power loss, a cache file without its marker would prevent the next start.
        marker_file.sync_all()?;
        File::open(directory)?.sync_all()?;
    } else {
        let is_own = marker == MARKER_TEXT.as_bytes();
        ensure!(is_own, "it has a file {MARKER_FILE_NAME} that no node created");
    }
    let cache_file = open_private_file(&cache_path)?;
    cache_file.set_len(0)?;
    Ok((cache_file, DirectoryLock { _marker_file: marker_file }))
}

fn open_private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(0o600);
    options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed()).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncates_only_its_own_file() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("notes.txt"), "text").unwrap();
        open_cache_file(directory.path()).unwrap().0.write_all(b"page").unwrap();

        let (cache_file, _lock) = open_cache_file(directory.path()).unwrap();
        assert_eq!(cache_file.metadata().unwrap().len(), 0);
        assert_eq!(fs::read(directory.path().join("notes.txt")).unwrap(), b"text");
    }

    #[test]
    fn refuses_a_directory_in_use() {
        let directory = tempfile::tempdir().unwrap();
        let (mut cache_file, _lock) = open_cache_file(directory.path()).unwrap();
        cache_file.write_all(b"page").unwrap();

        let error = open_cache_file(directory.path()).err().unwrap();
        assert_eq!(error.to_string(), "another node is using it");
        assert_eq!(cache_file.metadata().unwrap().len(), 4);
    }

    #[test]
    fn refuses_foreign_files_with_its_own_names() {
        for name in [CACHE_FILE_NAME, MARKER_FILE_NAME] {
            let directory = tempfile::tempdir().unwrap();
            fs::write(directory.path().join(name), "text").unwrap();
            for _attempt in 0..2 {
                let error = open_cache_file(directory.path()).err().unwrap();
                assert!(error.to_string().contains(name), "{error}");
            }
            assert_eq!(fs::read(directory.path().join(name)).unwrap(), b"text");
        }
    }
}
