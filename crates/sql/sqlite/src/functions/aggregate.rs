//! Statistical and bitwise aggregates, with the names of standard SQL and MySQL. They skip NULL.

use std::ffi::CStr;

use rusqlite::types::Value;

use super::call::{Call, CallResult};

pub(super) struct Aggregate {
    pub name: &'static CStr,
    pub add_row: fn(&mut Accumulator, &Call) -> CallResult<()>,
    pub get_result: fn(&Accumulator) -> Value,
}

/// SQLite allocates it as zero bytes, and does not drop it.
#[derive(Clone, Copy, Default)]
pub(super) struct Accumulator {
    count: u64,
    bits: i64,
    mean: f64,
    squared_deviation_sum: f64,
}

pub(super) static AGGREGATES: [Aggregate; 7] = [
    define_statistic(c"var_pop", |state| state.compute_variance(0).into()),
    define_statistic(c"var_samp", |state| state.compute_variance(1).into()),
    define_statistic(c"stddev_pop", |state| state.compute_variance(0).map(f64::sqrt).into()),
    define_statistic(c"stddev_samp", |state| state.compute_variance(1).map(f64::sqrt).into()),
    define_bitwise(c"bit_and", |state, call| state.add_bits(call, |left, right| left & right)),
    define_bitwise(c"bit_or", |state, call| state.add_bits(call, |left, right| left | right)),
    define_bitwise(c"bit_xor", |state, call| state.add_bits(call, |left, right| left ^ right)),
];

const fn define_statistic(name: &'static CStr, get_result: fn(&Accumulator) -> Value) -> Aggregate {
    Aggregate { name, add_row: Accumulator::add_sample, get_result }
}

const fn define_bitwise(
    name: &'static CStr,
    add_row: fn(&mut Accumulator, &Call) -> CallResult<()>,
) -> Aggregate {
    Aggregate { name, add_row, get_result: |state| (state.count > 0).then_some(state.bits).into() }
}

impl Accumulator {
    /// Welford's method, which stays accurate for a large mean.
    fn add_sample(&mut self, call: &Call) -> CallResult<()> {
        let sample = call.cast_to_float(0)?;
        self.count += 1;
        let deviation = sample - self.mean;
        self.mean += deviation / self.count as f64;
        self.squared_deviation_sum += deviation * (sample - self.mean);
        Ok(())
    }

    fn compute_variance(&self, excluded_count: u64) -> Option<f64> {
        (self.count > excluded_count)
            .then(|| self.squared_deviation_sum / (self.count - excluded_count) as f64)
    }

    fn add_bits(&mut self, call: &Call, combine: fn(i64, i64) -> i64) -> CallResult<()> {
        let bits = call.cast_to_integer(0)?;
        self.bits = if self.count == 0 { bits } else { combine(self.bits, bits) };
        self.count += 1;
        Ok(())
    }
}
