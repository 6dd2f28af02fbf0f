//! What the current thread is doing, for the report of a fatal signal.

use std::cell::Cell;
use std::fmt;

/// Runs in a signal handler, so it must neither allocate nor lock.
pub type WorkFormatter = fn(&mut dyn fmt::Write) -> fmt::Result;

thread_local! {
    static FORMATTER: Cell<Option<WorkFormatter>> = const { Cell::new(None) };
}

pub fn set_current_work(formatter: Option<WorkFormatter>) {
    FORMATTER.set(formatter);
}

pub fn format_current_work(output: &mut dyn fmt::Write) -> fmt::Result {
    FORMATTER.get().map_or(Ok(()), |formatter| formatter(output))
}
