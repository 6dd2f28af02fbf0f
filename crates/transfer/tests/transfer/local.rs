use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

use flotilla_transfer::LocalInput;
use rusqlite::Connection;
use tempfile::TempDir;

use crate::sample::*;

/// Returns a database whose writer has committed 100 rows, and has spilled an open transaction.
fn open_database(journal_mode: &str) -> (TempDir, PathBuf, Connection) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("app.db");
    let connection = Connection::open(&path).unwrap();
    let sql = format!(
        "PRAGMA journal_mode = {journal_mode}; PRAGMA cache_size = 2; CREATE TABLE t(a, b);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100)
         INSERT INTO t SELECT 1, randomblob(2000) FROM n;
         BEGIN; UPDATE t SET a = 2;"
    );
    connection.execute_batch(&sql).unwrap();
    (directory, path, connection)
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn committed_state_is_recovered_without_changing_any_file() {
    for journal_mode in ["wal", "delete"] {
        let (directory, path, _writer) = open_database(journal_mode);
        let link_path = directory.path().join("link.db");
        std::os::unix::fs::symlink(&path, &link_path).unwrap();
        let initial_files = read_files(directory.path());
        let mut bytes = Vec::new();
        LocalInput::open(&link_path).unwrap().read_to_end(&mut bytes).unwrap();
        assert_eq!(query_rows(save_file(&bytes).path(), "SELECT sum(a) FROM t"), ["Integer(100)"]);
        assert!(bytes != initial_files[&path], "{journal_mode}: nothing needed recovery");
        assert!(read_files(directory.path()) == initial_files, "{journal_mode}: a file changed");
    }
}

#[test]
fn wal_with_a_damaged_header_is_refused() {
    let (directory, path, _writer) = open_database("wal");
    let wal_path = directory.path().join("app.db-wal");
    let mut wal = fs::read(&wal_path).unwrap();
    wal[17] ^= 1;
    fs::write(wal_path, wal).unwrap();
    let message = LocalInput::open(&path).err().unwrap().to_string();
    assert!(message.contains("the -wal file is damaged"), "{message}");
}

#[test]
fn file_that_is_written_while_it_is_read_is_refused() {
    let file = create_database("CREATE TABLE t(a)");
    let mut input = LocalInput::open(file.path()).unwrap();
    input.read_exact(&mut [0; 4096]).unwrap();
    Connection::open(file.path()).unwrap().execute_batch("CREATE TABLE u(a)").unwrap();
    let message = input.read_exact(&mut [0; 4096]).unwrap_err().to_string();
    assert!(message.contains("written while it was read"), "{message}");
}
