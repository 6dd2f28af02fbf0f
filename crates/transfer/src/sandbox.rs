//! SQLite connections to files and SQL that are not trusted.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use flotilla_sqlite::{
    MemoryAccount, MemoryBudget, MemoryLimits, confine_connection, run_with_memory_limit,
};
use parking_lot::Mutex;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags};

use crate::TransferError;
use crate::service::find_checksums;
use crate::vfs::get_vfs_name;

const MAX_WARNING_COUNT: usize = 100;
const INSTRUCTIONS_PER_SUPERVISOR_CALL: i32 = 2000;
/// Fits in `BASE_HEAP_BYTES`. The integrity check probes indexes at random, so it gains from a large one.
const READ_CACHE_KIB: i32 = 26 << 10;
/// Smaller, because the sorter takes as much again.
pub(crate) const WRITE_CACHE_KIB: i32 = 12 << 10;
/// The part of SQLite's heap that each job gets whatever the others use.
pub(crate) const BASE_HEAP_BYTES: usize = 32 << 20;
/// The part that the jobs share. It holds the copies that restoring the largest value needs.
pub(crate) const SHARED_HEAP_BYTES: usize = 192 << 20;

/// Returns the heap of `job_count` concurrent jobs.
pub(crate) fn create_heap_budget(job_count: usize) -> Arc<MemoryBudget> {
    MemoryBudget::new(MemoryLimits {
        max_bytes_per_database: BASE_HEAP_BYTES + SHARED_HEAP_BYTES,
        base_bytes_per_database: BASE_HEAP_BYTES,
        // The pool keeps a headroom free, which must not come out of the last job's part.
        base_pool_bytes: (job_count + 1) * BASE_HEAP_BYTES,
        burst_pool_bytes: SHARED_HEAP_BYTES,
        burst_reserve_bytes: 0,
    })
}

/// The limits and the warnings of a job that runs SQLite.
#[derive(Clone)]
pub struct Supervisor {
    check: Arc<dyn Fn() -> Result<(), TransferError> + Send + Sync>,
    heap: Arc<MemoryAccount>,
    warnings: Arc<Mutex<BTreeSet<String>>>,
}

impl Supervisor {
    /// `check` is called about every 100 µs of computation. It may suspend the job, and its error ends
    /// the job.
    pub fn new(check: impl Fn() -> Result<(), TransferError> + Send + Sync + 'static) -> Self {
        Self {
            check: Arc::new(check),
            heap: create_heap_budget(1).create_account(),
            warnings: Arc::default(),
        }
    }

    pub(crate) fn with_heap_budget(self, budget: &Arc<MemoryBudget>) -> Self {
        Self { heap: budget.create_account(), ..self }
    }

    /// Records something that the job's user should know. Those past `MAX_WARNING_COUNT` are omitted.
    pub(crate) fn add_warning(&self, warning: String) {
        let mut warnings = self.warnings.lock();
        if warnings.len() < MAX_WARNING_COUNT {
            warnings.insert(warning);
        }
    }

    pub(crate) fn take_warnings(&self) -> Vec<String> {
        std::mem::take(&mut *self.warnings.lock()).into_iter().collect()
    }

    pub(crate) fn check_job(&self) -> Result<(), TransferError> {
        (self.check)()
    }
}

/// For the command line, where the user's own input needs no limit on time or disk.
impl Default for Supervisor {
    fn default() -> Self {
        Self::new(|| Ok(()))
    }
}

/// Runs `job` on a connection to the private temporary file `path`, within the limits of `supervisor`
/// and of the stack. `job` reads texts and blobs only through `RawStatement`.
pub(crate) fn run_in_sandbox<T>(
    path: &Path,
    access: OpenFlags,
    supervisor: &Supervisor,
    job: impl FnOnce(&mut Connection) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    run_with_memory_limit(&supervisor.heap, || run_on_connection(path, access, supervisor, job))
}

fn run_on_connection<T>(
    path: &Path,
    access: OpenFlags,
    supervisor: &Supervisor,
    job: impl FnOnce(&mut Connection) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    let flags = access | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let mut connection = Connection::open_with_flags_and_vfs(path, flags, get_vfs_name())?;
    // ATTACH and VACUUM INTO are the statements that name files, and both need an attached database.
    connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    confine_connection(&connection)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;

    let interruption = Arc::new(OnceLock::new());
    let handler = {
        let (supervisor, interruption) = (supervisor.clone(), interruption.clone());
        move || supervisor.check_job().map_err(|error| interruption.set(error)).is_err()
    };
    connection.progress_handler(INSTRUCTIONS_PER_SUPERVISOR_CALL, Some(handler))?;

    let result = configure_connection(&connection).and_then(|()| job(&mut connection));
    drop(connection);
    // An integrity check reports a failed read as a defect of the database.
    find_checksums(path).map_or(Ok(()), |checksums| checksums.check_earlier_reads())?;
    match Arc::into_inner(interruption).and_then(OnceLock::into_inner) {
        Some(error) => Err(error),
        None => result,
    }
}

fn configure_connection(connection: &Connection) -> Result<(), TransferError> {
    connection.pragma_update(None, "cell_size_check", true)?;
    connection.pragma_update(None, "locking_mode", "exclusive")?;
    connection.pragma_update(None, "temp_store", "file")?;
    let cache_kib = if connection.is_readonly("main")? { READ_CACHE_KIB } else { WRITE_CACHE_KIB };
    connection.pragma_update(None, "cache_size", -cache_kib)?;
    Ok(())
}
