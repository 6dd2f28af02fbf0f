//! SQLite connections to files and SQL that are not trusted.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use flotilla_sqlite::{MAX_VALUE_BYTES, register_functions, run_with_memory_limit};
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags};

use crate::TransferError;
use crate::quota::get_vfs_name;

/// Is called about every 100 µs of computation. It may suspend the job, and an error ends the job.
pub type Supervisor = Arc<dyn Fn() -> Result<(), TransferError> + Send + Sync>;

const INSTRUCTIONS_PER_SUPERVISOR_CALL: i32 = 2000;
/// Holds the indexes of a typical 1 GB database, which the integrity check probes at random.
const CACHE_KIB: i32 = 64 << 10;
const MAX_HEAP_BYTES: usize = 256 << 20;

/// Returns a supervisor for the command line, where the user's own input needs no limits.
pub fn create_unlimited_supervisor() -> Supervisor {
    Arc::new(|| Ok(()))
}

/// Is `run_supervised` with a limit on SQLite's heap. `job` must not read large values: rusqlite
/// panics if the allocation of one fails.
pub(crate) fn run_in_sandbox<T>(
    path: &Path,
    access: OpenFlags,
    supervisor: &Supervisor,
    job: impl FnOnce(&mut Connection) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    run_with_memory_limit(MAX_HEAP_BYTES, || run_supervised(path, access, supervisor, job))
}

/// Runs `job` on a connection to the private temporary file `path`, under `supervisor`.
pub(crate) fn run_supervised<T>(
    path: &Path,
    access: OpenFlags,
    supervisor: &Supervisor,
    job: impl FnOnce(&mut Connection) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    let flags = access | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let mut connection = Connection::open_with_flags_and_vfs(path, flags, get_vfs_name())?;
    // ATTACH and VACUUM INTO are the statements that name files, and both need an attached database.
    connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES as i32)?;
    register_functions(&connection)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, false)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;

    let interruption = Arc::new(OnceLock::new());
    let handler = {
        let (supervisor, interruption) = (supervisor.clone(), interruption.clone());
        move || supervisor().map_err(|error| interruption.set(error)).is_err()
    };
    connection.progress_handler(INSTRUCTIONS_PER_SUPERVISOR_CALL, Some(handler))?;

    let result = configure_connection(&connection).and_then(|()| job(&mut connection));
    drop(connection);
    match Arc::into_inner(interruption).and_then(OnceLock::into_inner) {
        Some(error) => Err(error),
        None => result,
    }
}

fn configure_connection(connection: &Connection) -> Result<(), TransferError> {
    connection.pragma_update(None, "cell_size_check", true)?;
    connection.pragma_update(None, "locking_mode", "exclusive")?;
    connection.pragma_update(None, "temp_store", "file")?;
    connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
    Ok(())
}

/// Returns an error unless `PRAGMA integrity_check` passes on the SQLite file `path`.
pub(crate) fn check_integrity(path: &Path, supervisor: &Supervisor) -> Result<(), TransferError> {
    // A read-only connection does not evaluate CHECK constraints, which may call unknown functions.
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
        let report: String =
            connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        match report.lines().last() {
            Some("ok") => Ok(()),
            problem => Err(TransferError::Invalid(problem.unwrap_or_default().to_owned())),
        }
    })
    .map_err(|error| error.add_context("the database fails PRAGMA integrity_check"))
}
