//! What the execution of a request has cost, for its database's usage.

use std::time::Duration;

use flotilla_runtime::Runtime;

use crate::Volume;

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
}

impl<'a> CpuTimer<'a> {
    pub fn start(runtime: &'a Runtime, volume: &'a dyn Volume) -> Self {
        Self { runtime, volume, start_time: runtime.get_thread_cpu_time() }
    }
}

impl Drop for CpuTimer<'_> {
    fn drop(&mut self) {
        let cpu_time = self.runtime.get_thread_cpu_time().saturating_sub(self.start_time);
        self.volume.record_work(Work { cpu_time, ..Work::default() });
    }
}
