//! Prepares `--cache-dir`. No content of that directory prevents a start or delays it, and files of
//! other programs are left alone.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Result, bail};
use flotilla_pages::has_disk_index;
use flotilla_transfer::TEMPORARY_FILE_PREFIX;
use rustix::fs::{Mode, OFlags};
use rustix::process::geteuid;

const CACHE_FILE_NAME: &str = "flotilla-pages.cache";
/// An earlier release locked this file instead of the directory.
const OBSOLETE_LOCK_FILE_NAME: &str = "flotilla-cache.lock";
/// Smaller files are freed at once, so that a multitude of them cannot exhaust the descriptors.
const MIN_DEFERRED_FILE_BYTES: u64 = 1 << 20;

/// Keeps other nodes out of the directory until it is dropped or the process ends.
pub struct DirectoryLock {
    _directory: File,
}

/// Locks `directory` and removes the files of earlier processes. Returns the cache file that a node with the same
/// `max_bytes` has saved, or else an empty one.
pub fn open_cache_file(directory: &Path, max_bytes: u64) -> Result<(File, DirectoryLock)> {
    fs::create_dir_all(directory)?;
    let directory_file = File::open(directory)?;
    match directory_file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another node is using it"),
        result => result?,
    }
    let saved_file = open_saved_file(directory, max_bytes);
    let removed_files = remove_own_files(directory, saved_file.is_some())?;
    let cache_file = saved_file.map_or_else(|| create_cache_file(directory), Ok)?;
    // The kernel frees a file's blocks when its last descriptor closes, which can take 30 s.
    std::thread::Builder::new().name("cache-removal".to_owned()).spawn(|| drop(removed_files))?;
    Ok((cache_file, DirectoryLock { _directory: directory_file }))
}

/// Tenants' pages must not be written to a file that another user or another name can reach.
fn open_saved_file(directory: &Path, max_bytes: u64) -> Option<File> {
    let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file =
        File::from(rustix::fs::open(directory.join(CACHE_FILE_NAME), flags, Mode::empty()).ok()?);
    let metadata = file.metadata().ok()?;
    let is_private = metadata.uid() == geteuid().as_raw()
        && metadata.mode() & 0o077 == 0
        && metadata.nlink() == 1;
    (metadata.is_file() && is_private && has_disk_index(&file, max_bytes)).then_some(file)
}

fn is_own_name(name: &OsStr) -> bool {
    name == CACHE_FILE_NAME
        || name == OBSOLETE_LOCK_FILE_NAME
        || name.as_encoded_bytes().starts_with(TEMPORARY_FILE_PREFIX.as_bytes())
}

/// Returns descriptors of the large files among those that it has removed.
fn remove_own_files(directory: &Path, keeps_cache_file: bool) -> io::Result<Vec<OwnedFd>> {
    let mut descriptors = Vec::new();
    for entry in fs::read_dir(directory)?.map_while(Result::ok) {
        if !is_own_name(&entry.file_name())
            || keeps_cache_file && entry.file_name() == CACHE_FILE_NAME
        {
            continue;
        }
        let path = entry.path();
        if entry.metadata().is_ok_and(|metadata| metadata.len() >= MIN_DEFERRED_FILE_BYTES) {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            descriptors.extend(rustix::fs::open(&path, flags, Mode::empty()));
        }
        if let Err(error) = fs::remove_file(&path) {
            tracing::warn!(path = %path.display(), %error, "cannot remove an entry of --cache-dir");
        }
    }
    Ok(descriptors)
}

fn create_cache_file(directory: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true);
    match options.clone().create_new(true).mode(0o600).open(directory.join(CACHE_FILE_NAME)) {
        // Not the default, because a process with a large unnamed file is slow to exit.
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            tempfile::tempfile_in(directory)
        }
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            tracing::warn!(%error, "cannot create the cache file; pages are cached in memory only");
            options.open("/dev/full")
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::{FileExt, symlink};

    use rustix::fs::{CWD, mkfifoat};

    use super::*;

    #[test]
    fn any_entry_with_an_own_name_yields_an_empty_cache_file() {
        let creators: [fn(&Path) -> io::Result<()>; 7] = [
            |path| fs::write(path, ""),
            |path| fs::write(path, "text"),
            |path| File::create(path)?.set_len(1 << 30),
            |path| fs::create_dir_all(path.join("nested")),
            |path| symlink("notes.txt", path),
            |path| symlink("missing", path),
            |path| Ok(mkfifoat(CWD, path, Mode::empty())?),
        ];
        for name in [CACHE_FILE_NAME, OBSOLETE_LOCK_FILE_NAME, "flotilla-transfer-a"] {
            for (index, create_entry) in creators.iter().enumerate() {
                let directory = tempfile::tempdir().unwrap();
                let (path, notes_path) =
                    (directory.path().join(name), directory.path().join("notes.txt"));
                fs::write(&notes_path, "notes").unwrap();
                create_entry(&path).unwrap();
                for _start in 0..2 {
                    let (cache_file, _lock) = open_cache_file(directory.path(), 1 << 30).unwrap();
                    assert_eq!(cache_file.metadata().unwrap().len(), 0, "{name}, entry {index}");
                    let mut bytes = [0; 4];
                    cache_file.write_all_at(b"page", 0).unwrap();
                    cache_file.read_exact_at(&mut bytes, 0).unwrap();
                    assert_eq!(&bytes, b"page");
                }
                assert_eq!(fs::read(notes_path).unwrap(), b"notes");
                let is_kept = path.symlink_metadata().is_ok();
                assert_eq!(is_kept, name == CACHE_FILE_NAME || path.join("nested").exists());
            }
        }
    }

    #[test]
    fn old_cache_file_is_replaced_and_not_truncated() {
        let directory = tempfile::tempdir().unwrap();
        let old_file = open_cache_file(directory.path(), 1 << 30).unwrap().0;
        old_file.set_len(8 << 30).unwrap();
        assert_eq!(
            open_cache_file(directory.path(), 1 << 30).unwrap().0.metadata().unwrap().len(),
            0
        );
        assert_eq!(old_file.metadata().unwrap().len(), 8 << 30);
    }

    #[test]
    fn refuses_a_directory_in_use() {
        let directory = tempfile::tempdir().unwrap();
        let (mut cache_file, _lock) = open_cache_file(directory.path(), 1 << 30).unwrap();
        cache_file.write_all(b"page").unwrap();

        let error = open_cache_file(directory.path(), 1 << 30).err().unwrap();
        assert_eq!(error.to_string(), "another node is using it");
        assert_eq!(fs::read(directory.path().join(CACHE_FILE_NAME)).unwrap(), b"page");
    }
}
