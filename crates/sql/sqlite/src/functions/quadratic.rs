//! Bounds the built-in functions whose time is the product of two argument lengths. SQLite cannot interrupt
//! a function, so one call of `instr` could run for hours (journal/tenant-isolation.md).
//!
//! A replacement cannot call the function that it hides, so it evaluates it on a second connection.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_uint};
use std::ptr;

use rusqlite::ffi;
use rusqlite::limits::Limit;

use super::{Arguments, register_function, return_error};
use crate::statement::RawStatement;
use crate::{Error, MAX_VALUE_BYTES, scope};

/// Marks a text result as JSON, so that an enclosing JSON function does not quote it.
const JSON_SUBTYPE: c_uint = b'J' as c_uint;
/// The product of lengths above which a call is preceded by a check of the deadline.
const SLOW_CALL_PRODUCT: u64 = 1 << 16;

struct Function {
    name: &'static CStr,
    argument_count: c_int,
    /// The limit on the product of the first two arguments' lengths, a few seconds in the worst case.
    max_product: u64,
}

impl Function {
    const fn new(name: &'static CStr, argument_count: c_int, max_product: u64) -> Self {
        Self { name, argument_count, max_product }
    }

    fn returns_json(&self) -> bool {
        self.name == c"json_patch"
    }
}

static FUNCTIONS: [Function; 8] = [
    Function::new(c"instr", 2, 1 << 36),
    Function::new(c"replace", 3, 1 << 36),
    Function::new(c"trim", 2, 1 << 30),
    Function::new(c"ltrim", 2, 1 << 30),
    Function::new(c"rtrim", 2, 1 << 30),
    Function::new(c"unhex", 2, 1 << 30),
    Function::new(c"json_patch", 2, 1 << 36),
    Function::new(c"jsonb_patch", 2, 1 << 36),
];

/// The second connection, which is opened at the first call.
#[derive(Default)]
pub(crate) struct Builtins {
    // The statements drop before their connection.
    statements: BTreeMap<&'static CStr, RawStatement>,
    connection: Option<rusqlite::Connection>,
}

impl Builtins {
    /// Returns a statement that calls `function` on its parameters.
    fn get_statement(&mut self, function: &Function) -> Result<*mut ffi::sqlite3_stmt, Error> {
        if let Some(statement) = self.statements.get(function.name) {
            return Ok(statement.0);
        }
        let connection = match &self.connection {
            Some(connection) => connection,
            None => self.connection.insert(rusqlite::Connection::open_in_memory()?),
        };
        connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES as i32)?;
        let parameters = vec!["?"; function.argument_count as usize].join(",");
        let sql = format!("SELECT {}({parameters})\0", function.name.to_string_lossy());
        let mut statement = ptr::null_mut();
        // SAFETY: The handle is open, and `sql` ends with NUL.
        let code = unsafe {
            ffi::sqlite3_prepare_v2(
                connection.handle(),
                sql.as_ptr().cast(),
                -1,
                &mut statement,
                ptr::null_mut(),
            )
        };
        if code != ffi::SQLITE_OK {
            return Err(Error::new(code, ffi::code_to_str(code)));
        }
        self.statements.insert(function.name, RawStatement(statement));
        Ok(statement)
    }
}

pub(super) fn register(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    FUNCTIONS.iter().try_for_each(|function| {
        let subtype_flag = if function.returns_json() { ffi::SQLITE_RESULT_SUBTYPE } else { 0 };
        let flags = ffi::SQLITE_DETERMINISTIC | subtype_flag;
        register_function(
            connection,
            function.name,
            function.argument_count,
            flags,
            call_function,
            function,
        )
    })
}

unsafe extern "C" fn call_function(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    arguments: Arguments,
) {
    // SAFETY: The user data is a `Function`, which has at least two arguments.
    unsafe {
        let function = &*ffi::sqlite3_user_data(call).cast::<Function>();
        let get_length = |value| match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_TEXT | ffi::SQLITE_BLOB => ffi::sqlite3_value_bytes(value) as u64,
            _ => 1,
        };
        let product = get_length(*arguments) * get_length(*arguments.add(1));
        let result = scope::with_context(|context| {
            if product > function.max_product {
                let (name, limit) = (function.name.to_string_lossy(), function.max_product);
                let message =
                    format!("the product of the argument lengths of {name}() exceeds {limit}");
                return Err(Error::new(ffi::SQLITE_TOOBIG, message));
            }
            if product > SLOW_CALL_PRODUCT && !context.check_progress() {
                return Err(Error::Timeout);
            }
            let statement = context.builtins.borrow_mut().get_statement(function)?;
            evaluate_statement(statement, function, call, arguments)
        });
        if let Err(error) = result.expect("statements run in their connection's scope") {
            return_error(call, &error);
        }
    }
}

/// # Safety
/// `statement` is that of `function`, and `call` and `arguments` are those of a running call of it.
unsafe fn evaluate_statement(
    statement: *mut ffi::sqlite3_stmt,
    function: &Function,
    call: *mut ffi::sqlite3_context,
    arguments: Arguments,
) -> Result<(), Error> {
    // SAFETY: SQLite copies the arguments and the result. The message is valid until the reset.
    unsafe {
        let code = (0..function.argument_count)
            .map(|index| {
                ffi::sqlite3_bind_value(statement, index + 1, *arguments.add(index as usize))
            })
            .find(|&code| code != ffi::SQLITE_OK)
            .unwrap_or_else(|| ffi::sqlite3_step(statement));
        let result = if code == ffi::SQLITE_ROW {
            ffi::sqlite3_result_value(call, ffi::sqlite3_column_value(statement, 0));
            if function.returns_json() {
                ffi::sqlite3_result_subtype(call, JSON_SUBTYPE);
            }
            Ok(())
        } else {
            let message = CStr::from_ptr(ffi::sqlite3_errmsg(ffi::sqlite3_db_handle(statement)));
            Err(Error::new(code, message.to_string_lossy()))
        };
        ffi::sqlite3_reset(statement);
        ffi::sqlite3_clear_bindings(statement);
        result
    }
}
