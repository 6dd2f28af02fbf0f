//! The interface of `build/extension.c`, and the hooks through which SQLite calls us.

use std::ffi::{c_char, c_int, c_void};
use std::slice;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rusqlite::ffi;

use crate::functions::hooks::{add_builtin_functions, find_module, is_vector_type};
use crate::relocation::PendingRelocation;
use crate::{Error, Reuse, scope};

/// Our fields of a SQLite connection.
#[repr(C)]
pub(crate) struct State {
    /// The work that remains until the next call of the progress handler.
    pub work_budget: i64,
    /// The size of the largest value that an opcode may process. Each opcode is charged that much work.
    pub value_work: i64,
    pub read_row_count: i64,
    pub replaced_row_count: i64,
    pub rollback_count: i64,
    /// Nonzero until `PRAGMA foreign_keys` is assigned.
    pub has_default_foreign_keys: c_int,
    /// Nonzero if a schema change of this transaction has ignored foreign keys.
    pub has_skipped_foreign_keys: c_int,
    /// Nonzero if SQLite's count of deferred violations was not zero at that change, or at any time since.
    pub has_counted_violations: c_int,
    /// Nonzero if `PRAGMA foreign_keys = IMMEDIATE` has kept violations in this transaction.
    pub has_kept_violations: c_int,
    /// Nonzero while `PRAGMA foreign_key_check` checks only deferred keys, and returns each violation's identity.
    pub is_recounting_violations: c_int,
    /// Nonzero if that check omits a key whose parent table does not exist, or has no matching unique index.
    pub omits_unresolved_keys: c_int,
    /// Makes `PRAGMA foreign_key_check` return the rows of `flotillaIdentifyViolation`.
    pub identifies_violations: c_int,
    /// Nonzero after `PRAGMA foreign_keys = OFF` in this transaction. Its schema changes then behave as by default.
    pub has_disabled_keys_in_transaction: c_int,
    /// 1 or -1 if foreign keys were on or off before this transaction's first `SUSPEND` or `RESUME`, and otherwise 0.
    pub initial_foreign_keys: c_int,
    /// Nonzero if the statements of this transaction are compiled without foreign key actions.
    pub omits_foreign_key_actions: c_int,
    /// Unless null, `PRAGMA foreign_key_check` checks only the keys that reference this table.
    pub checked_parent: *const c_char,
}

#[repr(C)]
struct Hooks {
    fill_random: unsafe extern "C" fn(*mut c_void, c_int) -> c_int,
    get_data_version: extern "C" fn(c_int) -> c_int,
    record_work: extern "C" fn(c_int) -> c_int,
    begin_compilation: extern "C" fn(),
    record_virtual_table_use: extern "C" fn(),
    record_statistics_load: extern "C" fn(),
    report_excessive_depth: extern "C" fn(c_int),
    add_builtin_functions: unsafe extern "C" fn(),
    find_module:
        unsafe extern "C" fn(*const c_char, *mut *const c_void) -> *const ffi::sqlite3_module,
    is_vector_type: unsafe extern "C" fn(*const c_char) -> c_int,
}

unsafe extern "C" {
    #[link_name = "flotillaHooks"]
    static mut HOOKS: Hooks;

    pub(crate) fn flotilla_get_state(handle: *mut ffi::sqlite3) -> *mut State;
    /// Returns nonzero if the running statement must stop.
    pub(crate) fn flotilla_charge_work(handle: *mut ffi::sqlite3, work: i64) -> c_int;
    pub(crate) fn flotilla_is_correlated_constraint(
        plan: *mut ffi::sqlite3_index_info,
        index: c_int,
    ) -> c_int;
    pub(crate) fn flotilla_prefetch_statement(statement: *mut ffi::sqlite3_stmt);
    pub(crate) fn flotilla_clear_interrupt(handle: *mut ffi::sqlite3);
    pub(crate) fn flotilla_end_implicit_transaction(handle: *mut ffi::sqlite3);
    pub(crate) fn flotilla_end_read_transaction(handle: *mut ffi::sqlite3);
    pub(crate) fn flotilla_is_idle(handle: *mut ffi::sqlite3) -> c_int;
    pub(crate) fn flotilla_count_written_virtual_tables(handle: *mut ffi::sqlite3) -> c_int;
    pub(crate) fn flotilla_get_savepoint_count(handle: *mut ffi::sqlite3) -> c_int;
    pub(crate) fn flotilla_is_nested_call(statement: *mut ffi::sqlite3_stmt) -> c_int;
    pub(crate) fn flotilla_set_change_counts(handle: *mut ffi::sqlite3, count: i64, total: i64);
    pub(crate) fn flotilla_replace_query_only(
        handle: *mut ffi::sqlite3,
        is_query_only: c_int,
    ) -> c_int;
    pub(crate) fn flotilla_invalidate_violation_count(handle: *mut ffi::sqlite3);
    pub(crate) fn flotilla_record_foreign_key_assignment(
        handle: *mut ffi::sqlite3,
        value: *const c_char,
    );
    pub(crate) fn flotilla_is_outermost_savepoint(
        handle: *mut ffi::sqlite3,
        name: *const c_char,
    ) -> c_int;
    pub(crate) fn flotilla_mark_like_as_constant(handle: *mut ffi::sqlite3);
    pub(crate) fn flotilla_is_like_case_sensitive(handle: *mut ffi::sqlite3) -> c_int;
    pub(crate) fn flotilla_has_violations(handle: *mut ffi::sqlite3) -> c_int;
    pub(crate) fn flotilla_set_violation_count(handle: *mut ffi::sqlite3, count: i64);
    pub(crate) fn flotilla_get_connection_pragmas(handle: *mut ffi::sqlite3) -> u64;
    pub(crate) fn flotilla_set_connection_pragmas(handle: *mut ffi::sqlite3, bits: u32);
    pub(crate) fn flotilla_restore_builtin_like(handle: *mut ffi::sqlite3);
    pub(crate) fn flotilla_compute_fingerprint(handle: *mut ffi::sqlite3) -> u64;
    pub(crate) fn flotilla_has_added_collations(handle: *mut ffi::sqlite3) -> c_int;
    pub(crate) fn flotilla_has_temporary_database(handle: *mut ffi::sqlite3) -> c_int;
}

/// # Safety
/// No other thread exists.
pub(crate) unsafe fn install_hooks() {
    let hooks = Hooks {
        fill_random,
        get_data_version,
        record_work,
        begin_compilation,
        record_virtual_table_use,
        record_statistics_load,
        report_excessive_depth,
        add_builtin_functions,
        find_module,
        is_vector_type,
    };
    // SAFETY: Nothing reads the variable concurrently.
    unsafe { HOOKS = hooks };
}

/// Returns 0 outside a `Connection`, where SQLite then uses its own generator.
unsafe extern "C" fn fill_random(buffer: *mut c_void, size: c_int) -> c_int {
    let is_filled = scope::with_context(|context| {
        // SAFETY: `buffer` has `size` bytes, which are initialized before the borrow.
        let buffer = unsafe {
            buffer.write_bytes(0, size as usize);
            slice::from_raw_parts_mut(buffer.cast::<u8>(), size as usize)
        };
        let fill_from_runtime = |bytes: &mut [u8]| {
            for chunk in bytes.chunks_mut(size_of::<u64>()) {
                let random_bytes = context.runtime.borrow().generate_random_u64().to_le_bytes();
                chunk.copy_from_slice(&random_bytes[..chunk.len()]);
            }
        };
        let mut seed = [0; 32];
        if buffer.len() <= seed.len() {
            fill_from_runtime(buffer);
        } else {
            fill_from_runtime(&mut seed);
            StdRng::from_seed(seed).fill_bytes(buffer);
        }
    });
    is_filled.is_some().into()
}

/// Returns 0 if the running statement must stop.
extern "C" fn record_work(work: c_int) -> c_int {
    scope::with_context(|context| context.record_work(work as usize)).unwrap_or(true).into()
}

extern "C" fn begin_compilation() {
    scope::with_context(|context| context.pending_relocation.take().map(PendingRelocation::apply));
}

extern "C" fn record_virtual_table_use() {
    scope::with_context(|context| {
        context.restrict_reuse(Reuse::SameDatabase);
        // `dbstat` and the pragmas show page numbers and counts, which the read set ignores.
        context.file.borrow_mut().read_set = None;
    });
}

extern "C" fn record_statistics_load() {
    scope::with_context(|context| context.file.borrow_mut().record_statistics_load());
}

extern "C" fn report_excessive_depth(max_depth: c_int) {
    let message = format!(
        "the statement is nested too deeply: with its subqueries and views, an expression has over \
         {max_depth} levels"
    );
    scope::with_context(|context| context.set_cause(Error::new(ffi::SQLITE_NOMEM, message)));
}

/// Returns the answer to `PRAGMA data_version`. Outside a `Connection` it is `connection_version`.
extern "C" fn get_data_version(connection_version: c_int) -> c_int {
    let version = scope::with_context(|context| {
        let version = context.file.borrow().read_data_version();
        version.map_err(|error| context.set_cause(error.into())).ok()
    });
    version.flatten().map_or(connection_version, |version| version as c_int)
}
