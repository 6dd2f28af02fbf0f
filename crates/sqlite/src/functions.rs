//! SQL functions that the bundled SQLite lacks, or whose built-in versions use global state.

use std::ffi::{CStr, c_int, c_void};
use std::{ptr, slice};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use regex::bytes::{Regex, RegexBuilder};
use rusqlite::ffi;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;

use crate::meter::Charge;
use crate::{MAX_VALUE_BYTES, scope};

/// The limits on a compiled regular expression, and separately on its lazy DFA. Each is charged in full, so
/// the larger applies only to patterns that need it.
const REGEX_SIZE_LIMITS: [usize; 2] = [128 << 10, 4 << 20];

type Arguments = *mut *mut ffi::sqlite3_value;
type Callback = unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, Arguments);

/// A NaN result becomes NULL.
enum MathFunction {
    Constant(f64),
    /// Returns an integer argument unchanged.
    Rounding(fn(f64) -> f64),
    Unary(fn(f64) -> f64),
    Binary(fn(f64, f64) -> f64),
}

/// SQLite has these only with a compiler flag, which `cargo install` would not pass.
static MATH_FUNCTIONS: &[(&CStr, MathFunction)] = {
    use MathFunction::{Binary, Constant, Rounding, Unary};
    &[
        (c"acos", Unary(f64::acos)),
        (c"acosh", Unary(f64::acosh)),
        (c"asin", Unary(f64::asin)),
        (c"asinh", Unary(f64::asinh)),
        (c"atan", Unary(f64::atan)),
        (c"atan2", Binary(f64::atan2)),
        (c"atanh", Unary(f64::atanh)),
        (c"ceil", Rounding(f64::ceil)),
        (c"ceiling", Rounding(f64::ceil)),
        (c"cos", Unary(f64::cos)),
        (c"cosh", Unary(f64::cosh)),
        (c"degrees", Unary(f64::to_degrees)),
        (c"exp", Unary(f64::exp)),
        (c"floor", Rounding(f64::floor)),
        (c"ln", Unary(|x| require_positive(x).ln())),
        (c"log", Unary(|x| require_positive(x).log10())),
        (c"log", Binary(compute_logarithm)),
        (c"log10", Unary(|x| require_positive(x).log10())),
        (c"log2", Unary(|x| require_positive(x).log2())),
        (c"mod", Binary(|x, y| x % y)),
        (c"pi", Constant(std::f64::consts::PI)),
        (c"pow", Binary(f64::powf)),
        (c"power", Binary(f64::powf)),
        (c"radians", Unary(f64::to_radians)),
        (c"sin", Unary(f64::sin)),
        (c"sinh", Unary(f64::sinh)),
        (c"sqrt", Unary(f64::sqrt)),
        (c"tan", Unary(f64::tan)),
        (c"tanh", Unary(f64::tanh)),
        (c"trunc", Rounding(f64::trunc)),
    ]
};

fn require_positive(x: f64) -> f64 {
    if x > 0.0 { x } else { f64::NAN }
}

fn compute_logarithm(base: f64, x: f64) -> f64 {
    if base == 1.0 { f64::NAN } else { require_positive(x).ln() / require_positive(base).ln() }
}

/// Adds the math functions and `regexp`, which a schema may use, to any connection.
pub fn register_functions(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    for (name, function) in MATH_FUNCTIONS {
        let argument_count = match function {
            MathFunction::Constant(_) => 0,
            MathFunction::Rounding(_) | MathFunction::Unary(_) => 1,
            MathFunction::Binary(_) => 2,
        };
        let function = Some(function);
        register_function(connection, name, argument_count, call_math_function, function)?;
    }
    let flags = FunctionFlags::SQLITE_UTF8
        | FunctionFlags::SQLITE_DETERMINISTIC
        | FunctionFlags::SQLITE_INNOCUOUS;
    connection.create_scalar_function(c"regexp", 2, flags, match_regex)
}

/// Replaces the functions that read SQLite's process-wide random generator or the connection's counters.
pub(crate) fn register_context_functions(
    connection: &rusqlite::Connection,
) -> rusqlite::Result<()> {
    register_function(connection, c"random", 0, generate_random_integer, None)?;
    register_function(connection, c"randomblob", 1, generate_random_blob, None)?;
    register_function(connection, c"changes", 0, get_change_count::<false>, None)?;
    register_function(connection, c"total_changes", 0, get_change_count::<true>, None)
}

fn register_function(
    connection: &rusqlite::Connection,
    name: &CStr,
    argument_count: c_int,
    callback: Callback,
    math_function: Option<&'static MathFunction>,
) -> rusqlite::Result<()> {
    let determinism = if math_function.is_some() { ffi::SQLITE_DETERMINISTIC } else { 0 };
    let user_data = math_function.map_or(ptr::null(), ptr::from_ref).cast_mut().cast::<c_void>();
    // SAFETY: The handle is open, and `user_data` is static.
    let code = unsafe {
        ffi::sqlite3_create_function_v2(
            connection.handle(),
            name.as_ptr(),
            argument_count,
            ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS | determinism,
            user_data,
            Some(callback),
            None,
            None,
            None,
        )
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

unsafe extern "C" fn call_math_function(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    arguments: Arguments,
) {
    // SAFETY: The user data is a `MathFunction`, whose variant determines the number of arguments.
    unsafe {
        let get_type = |index| ffi::sqlite3_value_numeric_type(*arguments.add(index));
        let get_number = |index| {
            matches!(get_type(index), ffi::SQLITE_INTEGER | ffi::SQLITE_FLOAT)
                .then(|| ffi::sqlite3_value_double(*arguments.add(index)))
        };
        let result = match &*ffi::sqlite3_user_data(call).cast::<MathFunction>() {
            MathFunction::Constant(value) => Some(*value),
            MathFunction::Rounding(_) if get_type(0) == ffi::SQLITE_INTEGER => {
                return ffi::sqlite3_result_int64(call, ffi::sqlite3_value_int64(*arguments));
            }
            MathFunction::Rounding(function) | MathFunction::Unary(function) => {
                get_number(0).map(function)
            }
            MathFunction::Binary(function) => {
                get_number(0).zip(get_number(1)).map(|(x, y)| function(x, y))
            }
        };
        ffi::sqlite3_result_double(call, result.unwrap_or(f64::NAN));
    }
}

fn generate_random_u64() -> u64 {
    scope::with_context(|context| context.runtime.generate_random_u64())
        .expect("statements run in their connection's scope")
}

unsafe extern "C" fn generate_random_integer(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    _: Arguments,
) {
    // Like SQLite's version, it never returns the one value on which `abs` overflows.
    let integer = (generate_random_u64() as i64).max(-i64::MAX);
    // SAFETY: SQLite passes a valid context.
    unsafe { ffi::sqlite3_result_int64(call, integer) };
}

unsafe extern "C" fn generate_random_blob(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    arguments: Arguments,
) {
    // SAFETY: There is one argument. The block has `size` bytes, which are initialized before the
    // borrow, and SQLite takes its ownership.
    unsafe {
        let size = ffi::sqlite3_value_int64(*arguments).max(1) as u64;
        if size > MAX_VALUE_BYTES as u64 {
            return ffi::sqlite3_result_error_toobig(call);
        }
        let block = ffi::sqlite3_malloc64(size);
        if block.is_null() {
            return ffi::sqlite3_result_error_nomem(call);
        }
        block.write_bytes(0, size as usize);
        let mut seed = [0; 32];
        for chunk in seed.as_chunks_mut().0 {
            *chunk = generate_random_u64().to_le_bytes();
        }
        StdRng::from_seed(seed).fill_bytes(slice::from_raw_parts_mut(block.cast(), size as usize));
        ffi::sqlite3_result_blob64(call, block, size, Some(ffi::sqlite3_free));
    }
}

unsafe extern "C" fn get_change_count<const IS_TOTAL: bool>(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    _: Arguments,
) {
    let counters = scope::with_context(|context| context.change_counters.get()).unwrap_or_default();
    // SAFETY: SQLite passes a valid context, whose connection is open.
    unsafe {
        let handle = ffi::sqlite3_context_db_handle(call);
        let (change_count, total_change_count) = counters.translate(
            ffi::sqlite3_changes64(handle) as u64,
            ffi::sqlite3_total_changes64(handle) as u64,
        );
        let count = if IS_TOTAL { total_change_count } else { change_count };
        ffi::sqlite3_result_int64(call, count as i64);
    }
}

/// Evaluates `text REGEXP pattern`, which SQLite calls as `regexp(pattern, text)`.
fn match_regex(call: &mut rusqlite::functions::Context) -> rusqlite::Result<Option<bool>> {
    if call.get_raw(0) == ValueRef::Null {
        return Ok(None);
    }
    let compiled = call.get_or_create_aux(0, compile_regex)?;
    Ok(match call.get_raw(1) {
        ValueRef::Null => None,
        ValueRef::Integer(integer) => Some(compiled.0.is_match(integer.to_string().as_bytes())),
        ValueRef::Real(float) => Some(compiled.0.is_match(format!("{float:?}").as_bytes())),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Some(compiled.0.is_match(bytes)),
    })
}

fn compile_regex(
    pattern: ValueRef,
) -> Result<(Regex, Option<Charge>), Box<dyn std::error::Error + Send + Sync>> {
    let pattern = pattern.as_str().map_err(|_| "the REGEXP pattern must be text")?;
    if pattern.len() > crate::connection::MAX_PATTERN_BYTES {
        return Err("REGEXP pattern too complex".into());
    }
    let mut charge = scope::get_meter().map(Charge::new);
    let mut build = |size_limit| {
        charge.as_mut().map_or(Ok(()), |charge| charge.grow(2 * size_limit)).map(|()| {
            RegexBuilder::new(pattern).size_limit(size_limit).dfa_size_limit(size_limit).build()
        })
    };
    let regex = match build(REGEX_SIZE_LIMITS[0])? {
        Err(regex::Error::CompiledTooBig(_)) => build(REGEX_SIZE_LIMITS[1])?,
        result => result,
    };
    Ok((regex?, charge))
}
