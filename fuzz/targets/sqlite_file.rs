//! SQLite files: the header, the WAL header, and the dump of a damaged file. The input is a list of
//! changes to a valid file.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/transfer/src/header.rs"]
mod header;

use std::fs;
use std::sync::LazyLock;

use flotilla_transfer::{LocalInput, Supervisor, TransferError, write_dump};

static VALID_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let sql = "PRAGMA page_size = 512; CREATE TABLE t (a, b UNIQUE); CREATE VIEW v AS SELECT 1; \
               INSERT INTO t VALUES (1.5, 'x'), (zeroblob(600), 2)";
    rusqlite::Connection::open(file.path()).unwrap().execute_batch(sql).unwrap();
    fs::read(file.path()).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let ((changes, wal), mut bytes) = (input, VALID_FILE.clone());
    for (offset, byte) in changes {
        bytes[usize::from(offset) % VALID_FILE.len()] = byte;
    }
    if let Ok(Some(header)) = header::FileHeader::parse(&bytes)
        && let Ok(page_count) = header.get_page_count(bytes.len() as u64)
    {
        assert!(page_count as usize * header.page_size as usize <= bytes.len());
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    fs::write(&path, bytes).unwrap();
    drop(write_dump(&path, &mut std::io::sink(), &Supervisor::default()));
    fs::write(directory.path().join("file-wal"), wal).unwrap();
    drop(LocalInput::open(&path));
});
