//! The state that a connection shares with SQLite's callbacks.

use std::cell::{Cell, RefCell};
use std::ptr;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Runtime;
use rusqlite::ffi;

use crate::authorizer::Authorizer;
use crate::functions::Builtins;
use crate::meter::Meter;
use crate::page_file::PageFile;
use crate::session::ChangeCounters;
use crate::{Error, MemoryAccount, VolumeError, scope};

pub(crate) struct Context {
    pub runtime: Runtime,
    pub meter: Arc<Meter>,
    pub file: RefCell<PageFile>,
    pub authorizer: RefCell<Authorizer>,
    pub builtins: RefCell<Builtins>,
    pub change_counters: Cell<ChangeCounters>,
    /// The monotonic time at which statements are interrupted.
    pub deadline: Cell<Duration>,
    /// The statement that is inside `sqlite3_step`, or null.
    pub running_statement: Cell<*mut ffi::sqlite3_stmt>,
    /// Why a callback failed during the current call, which a result code cannot express.
    cause: Cell<Option<Error>>,
    /// Permanent, because SQLite ignores some read errors, as in `PRAGMA integrity_check`.
    volume_error: RefCell<Option<VolumeError>>,
}

impl Context {
    pub fn new(runtime: Runtime, account: &Arc<MemoryAccount>, page_size: u32) -> Self {
        let meter = Meter::new(account);
        Self {
            runtime,
            file: RefCell::new(PageFile::new(page_size, meter.clone())),
            meter,
            authorizer: RefCell::default(),
            builtins: RefCell::default(),
            change_counters: Cell::default(),
            deadline: Cell::new(Duration::MAX),
            running_statement: Cell::new(ptr::null_mut()),
            cause: Cell::new(None),
            volume_error: RefCell::new(None),
        }
    }

    pub fn set_cause(&self, cause: Error) {
        if let Error::Volume(error) = &cause {
            self.volume_error.borrow_mut().get_or_insert_with(|| error.clone());
        }
        self.cause.set(Some(cause));
    }

    pub fn take_cause(&self) -> Option<Error> {
        self.cause.take()
    }

    pub fn check_volume(&self) -> Result<(), VolumeError> {
        self.volume_error.borrow().clone().map_or(Ok(()), Err)
    }

    /// A preemption point. Returns whether the current call may continue.
    pub fn check_progress(&self) -> bool {
        scope::leave(|| self.runtime.yield_blocking());
        if self.runtime.is_cancelled() {
            self.set_cause(VolumeError::Closed.into());
            return false;
        }
        if self.runtime.get_monotonic_time() >= self.deadline.get() {
            self.set_cause(Error::Timeout);
            return false;
        }
        true
    }
}
