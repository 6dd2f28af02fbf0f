//! Keeps the rows of an expensive table-valued function, which a correlated subquery calls for each outer row.

use rusqlite::ffi;

use super::call::{CallResult, Exit};
use super::table::{Output, Rows};

/// Further rows would take memory that the function's own sort moves to scratch space.
const MAX_ROW_COUNT: usize = 4096;

pub(super) struct RecordedRows<R> {
    /// `None` after its last row.
    source: Option<R>,
    /// Copies of the first rows.
    outputs: Vec<Output>,
    /// The number of the current row, from 1.
    row_number: usize,
}

impl<R> RecordedRows<R> {
    pub fn new(source: R) -> Self {
        Self { source: Some(source), outputs: Vec::new(), row_number: 0 }
    }
}

impl<R: Rows> Rows for RecordedRows<R> {
    fn step(&mut self) -> CallResult<bool> {
        self.row_number += 1;
        if self.row_number <= self.outputs.len() {
            return Ok(true);
        }
        let Some(mut source) = self.source.take() else { return Ok(false) };
        if !source.step()? {
            return Ok(false);
        }
        if self.outputs.len() < MAX_ROW_COUNT {
            self.outputs.push(copy_output(source.get_output())?);
        }
        self.source = Some(source);
        Ok(true)
    }

    fn get_output(&self) -> Output {
        let read_source = || self.source.as_ref().expect("there is a current row").get_output();
        self.outputs.get(self.row_number - 1).copied().unwrap_or_else(read_source)
    }

    fn rewind(&mut self) -> bool {
        self.row_number = 0;
        self.outputs.len() < MAX_ROW_COUNT
    }
}

fn copy_output(output: Output) -> CallResult<Output> {
    let Output::Raw(value) = output else { return Ok(output) };
    // SAFETY: The value is valid until the next step.
    let copy = unsafe { ffi::sqlite3_value_dup(value) };
    if copy.is_null() { Err(Exit::from_code(ffi::SQLITE_NOMEM)) } else { Ok(Output::Raw(copy)) }
}

impl<R> Drop for RecordedRows<R> {
    fn drop(&mut self) {
        for output in &self.outputs {
            if let Output::Raw(value) = *output {
                // SAFETY: The value is our copy.
                unsafe { ffi::sqlite3_value_free(value) };
            }
        }
    }
}
