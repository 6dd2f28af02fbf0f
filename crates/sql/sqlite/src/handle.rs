//! Opens a SQLite handle with its limits, functions and hooks.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{OpenFlags, ffi};

use crate::authorizer::Decision;
use crate::context::Context;
use crate::{Error, Reuse, extension, regexp, scope, vfs};

/// The limit on a string, a blob or a row.
pub const MAX_VALUE_BYTES: usize = 32 << 20;
pub const MAX_SQL_BYTES: usize = 32 << 20;
/// The limit on a LIKE, GLOB or REGEXP pattern.
pub(crate) const MAX_PATTERN_BYTES: usize = 5000;

/// The parser and the planner count steps. Running statements count their work instead.
const COMPILER_STEPS_PER_PROGRESS_CHECK: c_int = 200;

/// Applies what every connection to untrusted SQL needs: the size limits and `regexp`, without threads.
pub fn confine_connection(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES as i32)?;
    connection.set_limit(Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, MAX_PATTERN_BYTES as i32)?;
    connection.set_limit(Limit::SQLITE_LIMIT_WORKER_THREADS, 0)?;
    regexp::register_functions(connection)
}

/// # Safety
/// `context` outlives the connection, and does not move.
pub(crate) unsafe fn open_handle(
    context: &Context,
    page_size: u32,
) -> rusqlite::Result<rusqlite::Connection> {
    // SQLite's process-wide allocations, which this causes, must not be charged to a database.
    vfs::register_vfs();
    scope::enter(context, || open_in_scope(context, page_size))
}

fn open_in_scope(context: &Context, page_size: u32) -> rusqlite::Result<rusqlite::Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let handle = rusqlite::Connection::open_with_flags_and_vfs("main", flags, vfs::VFS_NAME)?;
    // The engine queues writers itself.
    handle.busy_timeout(Duration::ZERO)?;
    confine_connection(&handle)?;
    handle.set_limit(Limit::SQLITE_LIMIT_SQL_LENGTH, MAX_SQL_BYTES as i32)?;
    // A page cache miss costs a copy from the node's cache, so a small cache suffices.
    handle.execute_batch(&format!(
        "PRAGMA page_size = {page_size}; PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF;
         PRAGMA cache_size = 16; PRAGMA foreign_keys = ON"
    ))?;
    handle.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
    let argument = std::ptr::from_ref(context).cast_mut().cast();
    // SAFETY: The handle is open, and `context` outlives it.
    unsafe {
        let handle = handle.handle();
        context.handle.set(handle);
        context.state.set(extension::flotilla_get_state(handle));
        ffi::sqlite3_set_authorizer(handle, Some(authorize), argument);
        ffi::sqlite3_commit_hook(handle, Some(begin_commit), argument);
        ffi::sqlite3_progress_handler(
            handle,
            COMPILER_STEPS_PER_PROGRESS_CHECK,
            Some(check_progress),
            argument,
        );
    }
    Ok(handle)
}

unsafe extern "C" fn authorize(
    context: *mut c_void,
    action: c_int,
    first_argument: *const c_char,
    second_argument: *const c_char,
    schema_name: *const c_char,
    _trigger_name: *const c_char,
) -> c_int {
    // SAFETY: `open_handle` registered this pointer.
    let context = unsafe { &*context.cast::<Context>() };
    let get_argument = |index: usize| {
        let argument = [first_argument, second_argument, schema_name][index];
        // SAFETY: Each argument is null or a C string.
        (!argument.is_null()).then(|| unsafe { CStr::from_ptr(argument) }.to_bytes())
    };
    let is_nested = !context.running_statement.get().is_null();
    let mut authorizer = context.authorizer.borrow_mut();
    let mut decision = authorizer.authorize(action, get_argument, is_nested);
    if authorizer.has_redefined_like {
        let handle = context.handle.get();
        // SAFETY: The handle is open, and each argument is null or a C string.
        let refusal = unsafe {
            authorizer.like_guard.check_action(
                handle,
                action,
                [first_argument, second_argument, schema_name],
            )
        };
        decision = refusal.map_or(decision, Decision::Deny);
    }
    let has_argument = |index, text: &[u8]| {
        get_argument(index).is_some_and(|argument| argument.eq_ignore_ascii_case(text))
    };
    let assigns_foreign_keys =
        matches!(decision, Decision::ApplySetting) && has_argument(0, b"foreign_keys");
    // SAFETY: The handle is open.
    let is_autocommit = || unsafe { ffi::sqlite3_get_autocommit(context.handle.get()) } != 0;
    // It would outlast the `RESUME` of a later transaction, which ends with that transaction.
    if assigns_foreign_keys && has_argument(1, b"suspend") && is_autocommit() {
        let reason = "PRAGMA foreign_keys = SUSPEND needs a transaction; use OFF outside one";
        decision = Decision::Deny(reason.to_owned());
    }
    match decision {
        Decision::ApplySetting if !context.cancellation.try_begin_commit() => {
            context.set_cause(Error::Timeout);
            ffi::SQLITE_DENY
        }
        Decision::Allow | Decision::ApplySetting => {
            if assigns_foreign_keys {
                // SAFETY: The handle is open, and an assignment has a value.
                unsafe {
                    extension::flotilla_record_foreign_key_assignment(
                        context.handle.get(),
                        second_argument,
                    )
                };
            }
            context.restrict_reuse(match action {
                ffi::SQLITE_PRAGMA => {
                    Reuse::from_pragma(get_argument(0).unwrap_or_default(), get_argument(1))
                }
                _ => Reuse::from_action(action),
            });
            ffi::SQLITE_OK
        }
        Decision::Ignore => ffi::SQLITE_IGNORE,
        Decision::Deny(reason) => {
            context.set_cause(Error::new(ffi::SQLITE_AUTH, format!("not authorized: {reason}")));
            ffi::SQLITE_DENY
        }
    }
}

unsafe extern "C" fn check_progress(context: *mut c_void) -> c_int {
    // SAFETY: `open_handle` registered this pointer.
    let context = unsafe { &*context.cast::<Context>() };
    c_int::from(!context.check_progress())
}

/// Turns the commit of a cancelled statement into a rollback.
unsafe extern "C" fn begin_commit(context: *mut c_void) -> c_int {
    // SAFETY: `open_handle` registered this pointer.
    let context = unsafe { &*context.cast::<Context>() };
    // A query continues after the commit of a statement that it has run, and must stay cancellable.
    // SAFETY: The statement is running or null.
    let is_nested = unsafe { extension::flotilla_is_nested_call(context.running_statement.get()) };
    if is_nested != 0 || context.cancellation.try_begin_commit() {
        return 0;
    }
    context.set_cause(Error::Timeout);
    1
}
