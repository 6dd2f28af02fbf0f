//! The SQL functions of libSQL, Turso and Django that SQLite lacks (journal/libsql-functions.md).
//!
//! They are part of SQLite's process-wide table of built-in functions, so a connection has no state for them.

mod aggregate;
#[allow(unsafe_code)]
mod call;
mod django;
mod encoding;
mod hash;
#[allow(unsafe_code)]
pub(crate) mod hooks;
#[allow(unsafe_code)]
mod query;
#[allow(unsafe_code)]
mod recorded_rows;
mod series;
#[allow(unsafe_code)]
mod table;
mod text;
mod uuid;
mod vector;

use std::ffi::CStr;
use std::ops::RangeInclusive;

use call::{Call, CallResult};

struct Function {
    names: &'static [&'static CStr],
    argument_counts: RangeInclusive<usize>,
    is_deterministic: bool,
    evaluate: fn(&Call) -> CallResult,
}

/// The end of `Function::argument_counts` for any number of arguments.
const VARIADIC: usize = usize::MAX;

const fn define_function(
    names: &'static [&'static CStr],
    argument_counts: RangeInclusive<usize>,
    evaluate: fn(&Call) -> CallResult,
) -> Function {
    Function { names, argument_counts, is_deterministic: true, evaluate }
}

static FUNCTIONS: [&[Function]; 8] = [
    django::FUNCTIONS,
    django::arithmetic::FUNCTIONS,
    django::calendar::FUNCTIONS,
    encoding::FUNCTIONS,
    hash::FUNCTIONS,
    text::FUNCTIONS,
    uuid::FUNCTIONS,
    vector::FUNCTIONS,
];
static TABLE_FUNCTIONS: [table::TableFunction; 2] = [series::FUNCTION, vector::SEARCH_FUNCTION];
