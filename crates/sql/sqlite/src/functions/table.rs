//! The virtual table module of a table-valued function that has three parameters and one output column.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::slice;

use rusqlite::ffi;

use super::call::{Call, CallResult, Exit};
use crate::extension::flotilla_is_correlated_constraint;

const PARAMETER_COUNT: usize = 3;

pub(super) struct TableFunction {
    pub name: &'static str,
    /// Has the output column, then a hidden column for each parameter.
    pub declaration: &'static CStr,
    pub min_argument_count: usize,
    /// The values of the hidden columns after the first `min_argument_count`, if they have no argument.
    pub default_arguments: &'static [i64],
    pub estimated_row_count: i64,
    /// The cost of one call, in rows read, if its arguments depend on no other table.
    pub estimated_cost: f64,
    pub open: fn(&Call) -> CallResult<Box<dyn Rows>>,
}

pub(super) trait Rows {
    /// Moves to the next row, and returns false after the last.
    fn step(&mut self) -> CallResult<bool>;
    fn get_output(&self) -> Output;

    /// Returns true if the next step yields the first row again. After false, the rows are unusable.
    fn rewind(&mut self) -> bool {
        false
    }
}

#[derive(Clone, Copy)]
pub(super) enum Output {
    Integer(i64),
    /// Valid until the next step.
    Raw(*mut ffi::sqlite3_value),
}

#[repr(C)]
struct Table {
    base: ffi::sqlite3_vtab,
    handle: *mut ffi::sqlite3,
    function: &'static TableFunction,
}

#[repr(C)]
struct Cursor {
    base: ffi::sqlite3_vtab_cursor,
    /// `None` after an error.
    rows: Option<Box<dyn Rows>>,
    has_row: bool,
    /// The connection's total when `rows` were opened. A trigger's change raises it.
    change_count: i64,
    /// The number of the current row, from 1.
    row_number: i64,
    /// Copies, or null.
    arguments: [*mut ffi::sqlite3_value; PARAMETER_COUNT],
}

impl Cursor {
    fn reset(&mut self) {
        (self.rows, self.has_row) = (None, false);
        for argument in std::mem::take(&mut self.arguments) {
            // SAFETY: The value is our copy, or null.
            unsafe { ffi::sqlite3_value_free(argument) };
        }
    }

    fn step(&mut self) -> CallResult<()> {
        self.has_row = false;
        if let Some(mut rows) = self.rows.take() {
            self.has_row = rows.step()?;
            (self.rows, self.row_number) = (Some(rows), self.row_number + 1);
        }
        Ok(())
    }

    fn get_output(&self) -> Option<Output> {
        self.rows.as_ref().filter(|_| self.has_row).map(|rows| rows.get_output())
    }

    /// Moves to the first row of `call`. It reuses the rows of an equal previous call, if the function keeps them.
    fn start_scan(&mut self, function: &TableFunction, call: &Call) -> CallResult<()> {
        // SAFETY: The handle is open during the call.
        let change_count = unsafe { ffi::sqlite3_total_changes64(call.handle) };
        let is_unchanged = std::mem::replace(&mut self.change_count, change_count) == change_count;
        if !(is_unchanged
            && self.rows.as_mut().is_some_and(|rows| rows.rewind())
            && self.has_arguments(call)?)
        {
            self.reset();
            for index in 0..call.get_argument_count() {
                // SAFETY: The argument is valid during the call.
                self.arguments[index] =
                    unsafe { ffi::sqlite3_value_dup(call.get_raw_argument(index)) };
                if self.arguments[index].is_null() {
                    return Err(Exit::from_code(ffi::SQLITE_NOMEM));
                }
            }
            self.rows = Some((function.open)(call)?);
        }
        self.row_number = 0;
        self.step()
    }

    fn has_arguments(&mut self, call: &Call) -> CallResult<bool> {
        let count = self.arguments.iter().filter(|argument| !argument.is_null()).count();
        // SAFETY: The first `count` values are our copies.
        let previous =
            unsafe { Call::new(call.handle, count as c_int, self.arguments.as_mut_ptr()) };
        (0..count).try_fold(count == call.get_argument_count(), |is_equal, index| {
            Ok(is_equal && previous.get_value(index)? == call.get_value(index)?)
        })
    }
}

pub(super) static MODULE: ffi::sqlite3_module = ffi::sqlite3_module {
    xConnect: Some(connect_table),
    xBestIndex: Some(plan_scan),
    xDisconnect: Some(disconnect_table),
    xOpen: Some(open_cursor),
    xClose: Some(close_cursor),
    xFilter: Some(start_scan),
    xNext: Some(step_cursor),
    xEof: Some(is_cursor_at_end),
    xColumn: Some(read_column),
    xRowid: Some(read_rowid),
    // SAFETY: The other fields are an integer and optional functions.
    ..unsafe { std::mem::zeroed() }
};

/// Returns the result code of a callback, and stores its error message in `table`.
unsafe fn report_result(table: *mut ffi::sqlite3_vtab, result: CallResult<()>) -> c_int {
    let Err(Exit::Error(error)) = result else { return ffi::SQLITE_OK };
    let message = CString::new(error.to_string()).unwrap_or_default();
    // SAFETY: `table` is valid. SQLite frees the message.
    unsafe {
        ffi::sqlite3_free((*table).zErrMsg.cast());
        (*table).zErrMsg = ffi::sqlite3_mprintf(c"%s".as_ptr(), message.as_ptr());
    }
    error.get_code()
}

unsafe extern "C" fn connect_table(
    handle: *mut ffi::sqlite3,
    function: *mut c_void,
    _argument_count: c_int,
    _arguments: *const *const c_char,
    output: *mut *mut ffi::sqlite3_vtab,
    _error: *mut *mut c_char,
) -> c_int {
    // SAFETY: `function` is a static `TableFunction`. All fields of `base` may be zero.
    unsafe {
        let function = &*function.cast::<TableFunction>();
        let code = ffi::sqlite3_declare_vtab(handle, function.declaration.as_ptr());
        if code == ffi::SQLITE_OK {
            ffi::sqlite3_vtab_config(handle, ffi::SQLITE_VTAB_INNOCUOUS);
            let table = Table { base: std::mem::zeroed(), handle, function };
            output.write(Box::into_raw(Box::new(table)).cast());
        }
        code
    }
}

unsafe extern "C" fn disconnect_table(table: *mut ffi::sqlite3_vtab) -> c_int {
    // SAFETY: `connect_table` gave up this box.
    drop(unsafe { Box::from_raw(table.cast::<Table>()) });
    ffi::SQLITE_OK
}

/// Passes the equality constraints on the hidden columns to `start_scan`, as the arguments.
unsafe extern "C" fn plan_scan(
    table: *mut ffi::sqlite3_vtab,
    info: *mut ffi::sqlite3_index_info,
) -> c_int {
    // SAFETY: The table is ours. Both arrays have `nConstraint` elements.
    let (function, constraints, usages) = unsafe {
        let (plan, count) = (&*info, (*info).nConstraint as usize);
        let constraints = slice::from_raw_parts(plan.aConstraint, count);
        let usages = slice::from_raw_parts_mut(plan.aConstraintUsage, count);
        ((*table.cast::<Table>()).function, constraints, usages)
    };
    let (mut argument_count, mut is_correlated) = (0, false);
    for column in 1..=PARAMETER_COUNT {
        let is_argument = |constraint: &ffi::sqlite3_index_constraint| {
            constraint.iColumn == column as c_int
                && c_int::from(constraint.op) == ffi::SQLITE_INDEX_CONSTRAINT_EQ
        };
        if !constraints.iter().any(is_argument) {
            continue;
        }
        let is_usable = |constraint| is_argument(constraint) && constraint.usable != 0;
        let Some(index) = constraints.iter().position(is_usable) else {
            return ffi::SQLITE_CONSTRAINT;
        };
        argument_count += 1;
        if argument_count != column {
            argument_count = 0;
            break;
        }
        (usages[index].argvIndex, usages[index].omit) = (column as c_int, 1);
        // SAFETY: `index` is below `nConstraint`.
        is_correlated |= unsafe { flotilla_is_correlated_constraint(info, index as c_int) } != 0;
    }
    if argument_count < function.min_argument_count {
        let message = format!("an argument of {}() is missing", function.name);
        // SAFETY: The table is valid.
        return unsafe { report_result(table, Err(Exit::from_message(message))) };
    }
    // SAFETY: SQLite passes a valid pointer.
    let plan = unsafe { &mut *info };
    plan.estimatedRows = function.estimated_row_count;
    // A correlated call is repeated in any order of the loops, and a high cost would hide that of the other loops.
    plan.estimatedCost = match is_correlated {
        true => function.estimated_row_count as f64,
        false => function.estimated_cost,
    };
    ffi::SQLITE_OK
}

unsafe extern "C" fn open_cursor(
    table: *mut ffi::sqlite3_vtab,
    output: *mut *mut ffi::sqlite3_vtab_cursor,
) -> c_int {
    let base = ffi::sqlite3_vtab_cursor { pVtab: table };
    let cursor = Cursor {
        base,
        rows: None,
        has_row: false,
        change_count: 0,
        row_number: 0,
        arguments: Default::default(),
    };
    // SAFETY: `output` is writable.
    unsafe { output.write(Box::into_raw(Box::new(cursor)).cast()) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn close_cursor(cursor: *mut ffi::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: `open_cursor` gave up this box.
    unsafe { Box::from_raw(cursor.cast::<Cursor>()) }.reset();
    ffi::SQLITE_OK
}

unsafe extern "C" fn start_scan(
    cursor: *mut ffi::sqlite3_vtab_cursor,
    _plan_number: c_int,
    _plan_text: *const c_char,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) -> c_int {
    // SAFETY: The cursor and its table are ours, and the rest are SQLite's arguments.
    unsafe {
        let cursor = &mut *cursor.cast::<Cursor>();
        let table = cursor.base.pVtab;
        let Table { handle, function, .. } = *table.cast::<Table>();
        let call = Call::new(handle, argument_count, arguments);
        report_result(table, cursor.start_scan(function, &call))
    }
}

unsafe extern "C" fn step_cursor(cursor: *mut ffi::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: The cursor is ours.
    unsafe { report_result((*cursor).pVtab, (*cursor.cast::<Cursor>()).step()) }
}

unsafe extern "C" fn is_cursor_at_end(cursor: *mut ffi::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: The cursor is ours.
    (!unsafe { &*cursor.cast::<Cursor>() }.has_row).into()
}

unsafe extern "C" fn read_column(
    cursor: *mut ffi::sqlite3_vtab_cursor,
    context: *mut ffi::sqlite3_context,
    column: c_int,
) -> c_int {
    // SAFETY: The cursor is ours, and SQLite copies the value.
    unsafe {
        let cursor = &*cursor.cast::<Cursor>();
        let output = match column {
            0 => cursor.get_output(),
            _ if cursor.arguments[column as usize - 1].is_null() => {
                let function = (*cursor.base.pVtab.cast::<Table>()).function;
                let index = (column as usize - 1).checked_sub(function.min_argument_count);
                index.map(|index| Output::Integer(function.default_arguments[index]))
            }
            _ => Some(Output::Raw(cursor.arguments[column as usize - 1])),
        };
        match output {
            Some(Output::Integer(integer)) => ffi::sqlite3_result_int64(context, integer),
            Some(Output::Raw(value)) if !value.is_null() => {
                ffi::sqlite3_result_value(context, value)
            }
            _ => {}
        }
    }
    ffi::SQLITE_OK
}

/// The rowid equals an integer output, since LangChain joins on it. A RIGHT JOIN needs a unique one for other outputs too.
unsafe extern "C" fn read_rowid(cursor: *mut ffi::sqlite3_vtab_cursor, output: *mut i64) -> c_int {
    // SAFETY: The cursor is ours, and `output` is writable.
    unsafe {
        let cursor = &*cursor.cast::<Cursor>();
        output.write(match cursor.get_output() {
            Some(Output::Integer(integer)) => integer,
            Some(Output::Raw(value)) if ffi::sqlite3_value_type(value) == ffi::SQLITE_INTEGER => {
                ffi::sqlite3_value_int64(value)
            }
            _ => i64::MIN + cursor.row_number,
        });
    }
    ffi::SQLITE_OK
}
