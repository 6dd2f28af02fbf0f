//! SQLite's math functions.

use std::ffi::{CStr, c_int};

use rusqlite::ffi;

use super::{Arguments, register_function};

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

pub(super) fn register(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    MATH_FUNCTIONS.iter().try_for_each(|(name, function)| {
        let argument_count = match function {
            MathFunction::Constant(_) => 0,
            MathFunction::Rounding(_) | MathFunction::Unary(_) => 1,
            MathFunction::Binary(_) => 2,
        };
        let flags = ffi::SQLITE_DETERMINISTIC;
        register_function(connection, name, argument_count, flags, call_math_function, function)
    })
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
