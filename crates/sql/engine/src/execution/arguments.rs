//! Binds a request's arguments to a statement's parameters.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use flotilla_hrana::{Error, NamedArgument, Statement as StatementRequest, Value};
use flotilla_sqlite::{Statement, ValueRef};

use super::continuity::create_refusal;
use super::failure::Failure;

/// The magnitudes of the 64-bit integers that a float may have rounded.
const ROUNDED_INTEGERS: RangeInclusive<f64> = (1u64 << 53) as f64..=(1u64 << 63) as f64;

/// Refuses an argument that may be an integer without its last digits.
pub(super) fn check_float_arguments(request: &StatementRequest) -> Result<(), Error> {
    let named_values = request.named_arguments.iter().map(|argument| &argument.value);
    for value in request.arguments.iter().chain(named_values) {
        if let Value::Float(float) = value
            && ROUNDED_INTEGERS.contains(&float.abs())
        {
            return Err(create_refusal(format!(
                "the argument {float:e} may have lost digits, because this client sends large integers as floats; \
                 pass it as text with CAST(? AS INTEGER) or CAST(? AS REAL), or use the package flotilla_db"
            )));
        }
    }
    Ok(())
}

/// A named argument matches with or without its prefix character, and overrides a positional one.
pub(super) fn bind_arguments<'a>(
    statement: &mut Statement<'a>,
    arguments: &'a [Value],
    named_arguments: &'a [NamedArgument],
) -> Result<(), Failure> {
    let create_error = |message| Failure::from(Error::new("ARGS_INVALID", message));
    let parameter_count = statement.get_parameter_count();
    let argument_count = arguments.len().max(named_arguments.len());
    if argument_count > parameter_count {
        return Err(create_error(format!(
            "the statement has {parameter_count} parameters, but got {argument_count} arguments"
        )));
    }
    // Each value, and whether a parameter has used it.
    let mut values_by_name: BTreeMap<_, _> = named_arguments
        .iter()
        .map(|argument| (&*argument.name, (&argument.value, false)))
        .collect();
    for index in 0..parameter_count {
        let mut value = arguments.get(index);
        if !values_by_name.is_empty()
            && let Some(name) = statement.get_parameter_name(index)
        {
            let key = if values_by_name.contains_key(&*name) { &name } else { &name[1..] };
            if let Some((named_value, is_used)) = values_by_name.get_mut(key) {
                (value, *is_used) = (Some(*named_value), true);
            }
        }
        match value {
            Some(value) => statement.bind(index, convert_value(value))?,
            None if statement.is_explain() => {}
            None => {
                let name = statement.get_parameter_name(index);
                let name = name.unwrap_or_else(|| format!("?{}", index + 1).into());
                return Err(create_error(format!("parameter {name} has no argument")));
            }
        }
    }
    match values_by_name.iter().find(|(_, (_, is_used))| !is_used) {
        Some((name, _)) => {
            Err(create_error(format!("the statement has no parameter named {name}")))
        }
        None => Ok(()),
    }
}

fn convert_value(value: &Value) -> ValueRef<'_> {
    match value {
        Value::Null => ValueRef::Null,
        Value::Integer(integer) => ValueRef::Integer(*integer),
        Value::Float(float) => ValueRef::Real(*float),
        Value::Text(text) => ValueRef::Text(text.as_bytes()),
        Value::Blob(blob) => ValueRef::Blob(blob),
    }
}
