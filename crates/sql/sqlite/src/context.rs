//! The state that a connection shares with SQLite's callbacks.

use std::cell::{Cell, RefCell};
use std::ptr;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Runtime;
use rusqlite::ffi;

use crate::authorizer::Authorizer;
use crate::extension::State;
use crate::meter::Meter;
use crate::page_file::PageFile;
use crate::relocation::PendingRelocation;
use crate::{CancellationFlag, Error, MemoryAccount, Reuse, VolumeError, scope};

/// SQLite's default charge for an opcode keeps the checks within milliseconds for smaller values.
const MIN_LARGE_VALUE_BYTES: usize = 16 * 1024;
/// About 2,000 opcodes.
const INITIAL_WORK_BUDGET: i64 = 128 * 1024;
const WORK_PER_CALLBACK: usize = 256;
const CALLBACK_WORK_PER_PROGRESS_CHECK: usize = 256 * 1024;

pub(crate) struct Context {
    pub runtime: RefCell<Runtime>,
    pub meter: Arc<Meter>,
    pub file: RefCell<PageFile>,
    pub authorizer: RefCell<Authorizer>,
    /// Null until it is open.
    pub handle: Cell<*mut ffi::sqlite3>,
    /// Part of the SQLite handle. Null until that is open.
    pub state: Cell<*mut State>,
    pub pending_relocation: Cell<Option<PendingRelocation>>,
    reuse: Cell<Reuse>,
    /// Set by each event that alone would narrow `reuse` to `Reuse::Never`.
    pub has_invalidated_schema: Cell<bool>,
    /// The monotonic time at which statements are interrupted, if their job never waits for a core.
    pub deadline: Cell<Duration>,
    /// Another thread sets it to make a finite deadline pass at once.
    pub cancellation: Arc<CancellationFlag>,
    /// The statement that is inside `sqlite3_step`, or null.
    pub running_statement: Cell<*mut ffi::sqlite3_stmt>,
    /// Whether the current call has committed. It must then succeed, however late.
    pub has_call_committed: Cell<bool>,
    /// The work of allocations and file accesses since they last caused a call of `check_progress`.
    callback_work: Cell<usize>,
    is_stopping: Cell<bool>,
    /// Why a callback failed during the current call, which a result code cannot express.
    cause: Cell<Option<Error>>,
    /// Permanent, because SQLite ignores some read errors, as in `PRAGMA integrity_check`.
    volume_error: RefCell<Option<VolumeError>>,
}

impl Context {
    pub fn new(runtime: Runtime, account: &Arc<MemoryAccount>, page_size: u32) -> Self {
        let meter = Meter::new(account);
        Self {
            runtime: RefCell::new(runtime),
            file: RefCell::new(PageFile::new(page_size, meter.clone())),
            meter,
            authorizer: RefCell::default(),
            handle: Cell::new(ptr::null_mut()),
            state: Cell::new(ptr::null_mut()),
            pending_relocation: Cell::new(None),
            reuse: Cell::new(Reuse::EqualSchema),
            has_invalidated_schema: Cell::new(false),
            deadline: Cell::new(Duration::MAX),
            cancellation: Arc::default(),
            running_statement: Cell::new(ptr::null_mut()),
            has_call_committed: Cell::new(false),
            callback_work: Cell::new(0),
            is_stopping: Cell::new(false),
            cause: Cell::new(None),
            volume_error: RefCell::new(None),
        }
    }

    pub fn get_reuse(&self) -> Reuse {
        if self.volume_error.borrow().is_some() { Reuse::Never } else { self.reuse.get() }
    }

    pub fn restrict_reuse(&self, limit: Reuse) {
        self.reuse.update(|reuse| reuse.min(limit));
        self.has_invalidated_schema.update(|is_set| is_set || limit == Reuse::Never);
    }

    pub fn set_cause(&self, cause: Error) {
        // SQLite undoes a step that cannot read a page, but may keep a part of a schema that it cannot read.
        let is_deferred_step = matches!(cause, Error::Volume(VolumeError::Deferred))
            && !self.running_statement.get().is_null();
        // SQLite ignores the failure of some callbacks, so the result code may not show it.
        if !is_deferred_step {
            self.restrict_reuse(Reuse::from_result_code(cause.get_code()));
        }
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

    pub fn clear_deferred_error(&self) {
        self.volume_error.borrow_mut().take_if(|error| matches!(error, VolumeError::Deferred));
    }

    /// Starts the count of a request, so that a short one makes no progress check.
    pub fn reset_work(&self) {
        self.callback_work.set(0);
        self.is_stopping.set(false);
        self.with_state(|state| (state.work_budget, state.value_work) = (INITIAL_WORK_BUDGET, 0));
    }

    /// Makes progress checks more frequent, since each opcode may now process a value of `size_bytes`.
    pub fn record_value_size(&self, size_bytes: usize) {
        if size_bytes >= MIN_LARGE_VALUE_BYTES {
            self.with_state(|state| state.value_work = state.value_work.max(size_bytes as i64 / 8));
        }
    }

    /// Returns whether the allocation may succeed. SQLite unwinds from a failed one wherever it is, which
    /// stops the parser, the planner and every other loop that allocates.
    pub fn record_allocation(&self, size_bytes: usize) -> bool {
        self.record_value_size(size_bytes);
        self.record_work(size_bytes)
    }

    /// Records an allocation or a file access, and returns whether the current call may continue.
    pub fn record_work(&self, size_bytes: usize) -> bool {
        let work = self.callback_work.get() + WORK_PER_CALLBACK + size_bytes;
        let is_check_due = work >= CALLBACK_WORK_PER_PROGRESS_CHECK;
        self.callback_work.set(if is_check_due { 0 } else { work });
        if !is_check_due || self.check_progress() {
            return true;
        }
        // An interrupt at the next opcode leaves the transaction of a query open, which a failed callback does
        // not. So a callback fails only if no opcode has followed the previous check.
        self.with_state(|state| state.work_budget = -1);
        !self.is_stopping.replace(true)
    }

    /// Like `record_work`, but fails only if the job must stop, which discards the connection.
    pub fn record_rollback_work(&self, size_bytes: usize) -> Result<(), VolumeError> {
        self.record_work(size_bytes);
        self.check_volume()
            .or_else(|error| matches!(error, VolumeError::Deferred).then_some(()).ok_or(error))
    }

    /// Does nothing while the handle opens.
    pub fn with_state<T: Default>(&self, function: impl FnOnce(&mut State) -> T) -> T {
        // SAFETY: The handle outlives every use of the context in a scope, and SQLite does not run during
        // `function`.
        unsafe { self.state.get().as_mut() }.map(function).unwrap_or_default()
    }

    /// Call it after a read of pages, whose wait for the store does not count as work.
    pub fn interrupt_after_deadline(&self) {
        if self.has_deadline_passed() {
            self.with_state(|state| state.work_budget = -1);
        }
    }

    fn has_deadline_passed(&self) -> bool {
        let runtime = self.runtime.borrow();
        runtime.get_monotonic_time()
            >= self.deadline.get().saturating_add(runtime.get_job_waiting_time())
            || self.cancellation.is_cancelled() && self.deadline.get() != Duration::MAX
    }

    /// A preemption point. Returns whether the current call may continue.
    pub fn check_progress(&self) -> bool {
        let runtime = self.runtime.borrow();
        scope::leave(|| runtime.yield_blocking());
        if self.has_call_committed.get() {
            return true;
        }
        if runtime.must_stop_job() {
            self.set_cause(VolumeError::Closed.into());
            return false;
        }
        if self.has_deadline_passed() {
            self.set_cause(Error::Timeout);
            return false;
        }
        true
    }
}
