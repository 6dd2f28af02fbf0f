//! `generate_series(start, stop, step)`: see <https://sqlite.org/series.html>.

use super::call::{Call, CallResult};
use super::table::{Output, Rows, TableFunction};

pub(super) const FUNCTION: TableFunction = TableFunction {
    name: "generate_series",
    declaration: c"CREATE TABLE x(value, start HIDDEN, stop HIDDEN, step HIDDEN)",
    min_argument_count: 1,
    default_arguments: &[DEFAULT_STOP, 1],
    estimated_row_count: 1000,
    estimated_cost: 1000.0,
    open: open_series,
};

const DEFAULT_STOP: i64 = u32::MAX as i64;

struct Series {
    value: i64,
    /// `None` after an overflow.
    next_value: Option<i64>,
    stop: i64,
    step: i64,
}

fn open_series(call: &Call) -> CallResult<Box<dyn Rows>> {
    let get_argument = |index, default| match index < call.get_argument_count() {
        true => call.cast_to_integer(index),
        false => Ok(default),
    };
    let (start, stop, step) =
        (get_argument(0, 0)?, get_argument(1, DEFAULT_STOP)?, get_argument(2, 1)?);
    let step = if step == 0 { 1 } else { step };
    Ok(Box::new(Series { value: start, next_value: Some(start), stop, step }))
}

impl Rows for Series {
    fn step(&mut self) -> CallResult<bool> {
        let Some(value) = self.next_value else { return Ok(false) };
        (self.value, self.next_value) = (value, value.checked_add(self.step));
        Ok(if self.step > 0 { value <= self.stop } else { value >= self.stop })
    }

    fn get_output(&self) -> Output {
        Output::Integer(self.value)
    }
}
