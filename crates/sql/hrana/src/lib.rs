//! The JSON encoding of Hrana over HTTP, libSQL's client protocol, in versions 2 and 3.

mod bounded_errors;
mod error_code;
mod request;
mod response;
mod surrogates;
mod value;

pub use bounded_errors::{BoundedErrors, parse_json};
pub use error_code::ErrorCode;
pub use request::{
    BatchStep, Condition, NamedArgument, Pipeline, SqlSource, Statement, StreamRequest,
};
pub use response::{Column, Error, ResponseWriter, StatementSummary, encode_columns};
pub use value::{Value, ValueRef};
