//! What the execution of a request has cost, for its database's usage.

use std::cell::Cell;
use std::time::Duration;

use flotilla_runtime::Runtime;

use crate::Volume;

/// The thread's clock takes a system call, and two for each job took 3 µs. So a job that ends within this
/// time counts its elapsed time, and a longer one may count too little by as much (journal/usage.md).
const CPU_CLOCK_PERIOD: Duration = Duration::from_micros(500);

thread_local! {
    /// The monotonic time at which this thread's CPU time was last read, and that reading.
    static CPU_CLOCK_READING: Cell<Option<(Duration, Duration)>> = const { Cell::new(None) };
}

/// One part of a request's work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The counts include failed statements, and those that were rolled back.
    pub read_row_count: u64,
    pub written_row_count: u64,
    pub cpu_time: Duration,
    /// Whether a response with status 200 has an error.
    pub has_error: bool,
    pub has_timeout: bool,
    pub has_memory_failure: bool,
}

impl Work {
    pub(crate) fn record_error(&mut self, code: &str) {
        self.has_error = true;
        self.has_timeout |= code == "STATEMENT_TIMEOUT";
        self.has_memory_failure |= matches!(code, "SQLITE_NOMEM" | "OUT_OF_MEMORY");
    }
}

/// Reports the calling thread's CPU time when it is dropped.
pub(crate) struct CpuTimer<'a> {
    runtime: &'a Runtime,
    volume: &'a dyn Volume,
    start_time: Duration,
    /// An upper bound.
    start_cpu_time: Duration,
}

impl<'a> CpuTimer<'a> {
    pub fn start(runtime: &'a Runtime, volume: &'a dyn Volume) -> Self {
        let start_time = runtime.get_monotonic_time();
        let (time, cpu_time) = (CPU_CLOCK_READING.get())
            .filter(|(time, _)| (*time..*time + CPU_CLOCK_PERIOD).contains(&start_time))
            .unwrap_or_else(|| (start_time, runtime.get_thread_cpu_time()));
        CPU_CLOCK_READING.set(Some((time, cpu_time)));
        Self { runtime, volume, start_time, start_cpu_time: cpu_time + (start_time - time) }
    }
}

impl Drop for CpuTimer<'_> {
    fn drop(&mut self) {
        let cpu_time = match self.runtime.get_elapsed_time(self.start_time) {
            elapsed_time if elapsed_time < CPU_CLOCK_PERIOD => elapsed_time,
            _ => self.runtime.get_thread_cpu_time().saturating_sub(self.start_cpu_time),
        };
        self.volume.record_work(Work { cpu_time, ..Work::default() });
    }
}
