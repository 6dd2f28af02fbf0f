//! Arithmetic on dates, times and durations. A duration is a number of microseconds.

use jiff::SignedDuration;
use rusqlite::types::{Value, ValueRef};

use super::temporal::{Temporal, add_duration, get_short_text};
use crate::functions::call::{Call, CallResult, Exit};
use crate::functions::{Function, define_function};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

pub(in crate::functions) const FUNCTIONS: &[Function] = &[
    define_function(&[c"django_time_diff", c"django_timestamp_diff"], 2..=2, |call| {
        apply_operator("-", get_operand(call, 0)?, get_operand(call, 1)?)
    }),
    define_function(&[c"django_format_dtdelta"], 3..=3, |call| {
        let operator = get_short_text(call, 0)?.unwrap_or_default().trim();
        apply_operator(operator, get_operand(call, 1)?, get_operand(call, 2)?)
    }),
];

#[derive(Clone, Copy)]
enum Operand {
    Integer(i64),
    Float(f64),
    Temporal(Temporal),
}

impl Operand {
    fn get_float(self) -> Option<f64> {
        match self {
            Self::Integer(integer) => Some(integer as f64),
            Self::Float(float) => Some(float),
            Self::Temporal(_) => None,
        }
    }

    fn get_microseconds(self) -> Option<i64> {
        match self {
            Self::Integer(integer) => Some(integer),
            _ => self.get_float().map(|float| float.round_ties_even() as i64),
        }
    }
}

/// Django gives NULL for an invalid operand, which an UPDATE would store. This fails instead.
fn get_operand(call: &Call, index: usize) -> CallResult<Operand> {
    let operand = match call.get_value(index)? {
        ValueRef::Integer(integer) => Some(Operand::Integer(integer)),
        ValueRef::Real(float) => Some(Operand::Float(float)),
        _ => get_short_text(call, index)?.and_then(Temporal::parse).map(Operand::Temporal),
    };
    operand.ok_or_else(|| Exit::from_message("an operand is not a date, a time or a number"))
}

fn apply_operator(operator: &str, left: Operand, right: Operand) -> CallResult {
    use Operand::{Integer, Temporal};
    let result = match (operator, left, right) {
        ("-", Temporal(left), Temporal(right)) => subtract_temporals(left, right).map(Value::from),
        ("+", Temporal(temporal), duration) | ("+", duration, Temporal(temporal)) => duration
            .get_microseconds()
            .map(|count| shift_temporal(temporal, count, 1))
            .transpose()?,
        ("-", Temporal(temporal), duration) => duration
            .get_microseconds()
            .map(|count| shift_temporal(temporal, count, -1))
            .transpose()?,
        ("+" | "-", _, _) => {
            let combine = if operator == "+" { i64::checked_add } else { i64::checked_sub };
            let operands = left.get_microseconds().zip(right.get_microseconds());
            operands.and_then(|(left, right)| combine(left, right)).map(Value::from)
        }
        ("*", Integer(left), Integer(right)) => left.checked_mul(right).map(Value::from),
        ("*" | "/", _, _) => {
            let combine = |(left, right)| if operator == "*" { left * right } else { left / right };
            let float: Option<f64> = left.get_float().zip(right.get_float()).map(combine);
            float.filter(|float| float.is_finite()).map(Value::from)
        }
        _ => None,
    };
    result.ok_or_else(|| {
        Exit::from_message(format!("the operands of {operator:?} are invalid, or it overflows"))
    })
}

fn subtract_temporals(left: Temporal, right: Temporal) -> Option<i64> {
    let duration = match (left, right) {
        (Temporal::Time(left), Temporal::Time(right)) => left.duration_since(right),
        _ => left.get_datetime()?.duration_since(right.get_datetime()?),
    };
    duration.as_micros().try_into().ok()
}

/// As in Python, a date moves by the duration's whole days, rounded down. A time wraps at midnight.
fn shift_temporal(temporal: Temporal, microseconds: i64, sign: i32) -> CallResult {
    let duration = SignedDuration::from_micros(microseconds) * sign;
    Ok(Value::from(match temporal {
        Temporal::Date(date) => {
            let hour_count = 24 * microseconds.div_euclid(MICROSECONDS_PER_DAY);
            let duration = SignedDuration::from_hours(hour_count) * sign;
            Temporal::Date(add_duration(date.into(), duration)?.date())
        }
        Temporal::DateTime(datetime) => Temporal::DateTime(add_duration(datetime, duration)?),
        Temporal::Time(time) => Temporal::Time(time.wrapping_add(duration)),
    }))
}
