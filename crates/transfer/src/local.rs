//! Reads a user's SQLite file or dump for an import, without changing or locking any file.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rusqlite::OpenFlags;
use tempfile::TempDir;

use crate::TransferError;
use crate::header::{FileHeader, HEADER_BYTES};
use crate::sandbox::{Supervisor, run_in_sandbox};

/// The suffixes of the files that hold a database's state. The `-shm` file is only an index.
const SUFFIXES: [&str; 3] = ["", "-wal", "-journal"];
const WAL_HEADER_BYTES: usize = 32;

/// The size and modification time of each non-empty file in `SUFFIXES`.
type FileStates = [Option<(u64, SystemTime)>; 3];

/// The bytes to import. Reading the last of them fails if the database has been written meanwhile.
pub struct LocalInput {
    file: File,
    remaining_bytes: u64,
    /// The user's file and its initial state, if it is read directly.
    original: Option<(PathBuf, FileStates)>,
    _copy_directory: Option<TempDir>,
}

impl LocalInput {
    /// Opens the regular file `path`. If it has a `-wal` or `-journal` file, all are copied to a
    /// temporary directory, where SQLite recovers the last committed state.
    pub fn open(path: &Path) -> Result<Self, TransferError> {
        // SQLite names the other files after the target of a symbolic link.
        let path = path.canonicalize()?;
        let states = read_file_states(&path)?;
        let mut file = File::open(&path)?;
        let header = FileHeader::parse(&read_prefix(&mut file, HEADER_BYTES)?)?;
        file.rewind()?;
        let (original, copy_directory) = match (header, states) {
            (None, _) | (_, [_, None, None]) => (Some((path, states)), None),
            (Some(header), _) => {
                let directory = tempfile::tempdir()?;
                let copy_path = directory.path().join("database");
                copy_files(&path, &copy_path, states)?;
                if states[1].is_some() {
                    check_wal_header(&append_suffix(&copy_path, "-wal"), header)?;
                }
                recover_copy(&copy_path)?;
                file = File::open(copy_path)?;
                (None, Some(directory))
            }
        };
        let remaining_bytes = file.metadata()?.len();
        Ok(Self { file, remaining_bytes, original, _copy_directory: copy_directory })
    }

    pub fn get_remaining_bytes(&self) -> u64 {
        self.remaining_bytes
    }
}

impl Read for LocalInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.by_ref().take(self.remaining_bytes).read(buffer)?;
        self.remaining_bytes -= length as u64;
        if let Some((path, states)) = &self.original
            && (length == 0 || self.remaining_bytes == 0)
        {
            check_unchanged(path, *states)?;
        }
        Ok(length)
    }
}

pub(crate) fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

pub(crate) fn read_prefix(input: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::with_capacity(length);
    input.take(length as u64).read_to_end(&mut prefix)?;
    Ok(prefix)
}

fn read_file_states(path: &Path) -> io::Result<FileStates> {
    let mut states = [None; 3];
    for (state, suffix) in states.iter_mut().zip(SUFFIXES) {
        match fs::metadata(append_suffix(path, suffix)) {
            Ok(metadata) if metadata.len() > 0 => {
                *state = Some((metadata.len(), metadata.modified()?))
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(states)
}

fn check_unchanged(path: &Path, initial_states: FileStates) -> Result<(), TransferError> {
    if read_file_states(path)? == initial_states {
        return Ok(());
    }
    Err(TransferError::Invalid(
        "the file was written while it was read; stop its writer, or import a copy made by \
         sqlite3 FILE \".backup COPY\""
            .into(),
    ))
}

fn copy_files(path: &Path, copy_path: &Path, states: FileStates) -> Result<(), TransferError> {
    let result = SUFFIXES.iter().zip(states).filter(|(_, state)| state.is_some()).try_for_each(
        |(suffix, _)| {
            // `fs::copy` would also copy a read-only permission.
            let mut copy = File::create(append_suffix(copy_path, suffix))?;
            io::copy(&mut File::open(append_suffix(path, suffix))?, &mut copy).map(drop)
        },
    );
    check_unchanged(path, states)?;
    Ok(result?)
}

/// SQLite would silently ignore all commits of a WAL whose header is invalid.
fn check_wal_header(wal_path: &Path, header: FileHeader) -> Result<(), TransferError> {
    let prefix = read_prefix(&mut File::open(wal_path)?, WAL_HEADER_BYTES)?;
    if let (words @ [magic, _, page_size, _, _, _, first_sum, second_sum], _) =
        prefix.as_chunks::<4>()
        && let [0x37, 0x7f, 0x06, variant @ (0x82 | 0x83)] = *magic
        && u32::from_be_bytes(*page_size) == header.page_size
    {
        let decode = if variant == 0x82 { u32::from_le_bytes } else { u32::from_be_bytes };
        let sums = words[..6].chunks(2).fold((0_u32, 0_u32), |(first, second), pair| {
            let first = first.wrapping_add(decode(pair[0])).wrapping_add(second);
            (first, second.wrapping_add(decode(pair[1])).wrapping_add(first))
        });
        if sums == (u32::from_be_bytes(*first_sum), u32::from_be_bytes(*second_sum)) {
            return Ok(());
        }
    }
    Err(TransferError::Invalid(
        "the -wal file is damaged or belongs to another database, so commits may be missing; \
         to import the database without them, move the -wal file away"
            .into(),
    ))
}

/// Rolls back a hot journal and checkpoints the WAL.
fn recover_copy(copy_path: &Path) -> Result<(), TransferError> {
    run_in_sandbox(
        copy_path,
        OpenFlags::SQLITE_OPEN_READ_WRITE,
        &Supervisor::default(),
        |connection| {
            connection.pragma_update(None, "synchronous", "off")?;
            Ok(connection.pragma_update(None, "journal_mode", "delete")?)
        },
    )
    .map_err(|error| error.add_context("recovering the -wal or -journal file failed"))
}
