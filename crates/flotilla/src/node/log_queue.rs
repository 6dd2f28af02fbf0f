//! Passes log lines to the only thread that writes to standard error, whose reader may stall.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tracing::Metadata;
use tracing_subscriber::fmt::MakeWriter;

/// Above this size, lines other than audit entries are dropped.
const MAX_DIAGNOSTIC_BYTES: usize = 4 << 20;
/// Above this size, the client port refuses the requests that would add an audit entry.
const MAX_AUDIT_BYTES: usize = 16 << 20;
/// A write to a pipe also blocks between two large reads.
const LINE_TIMEOUT: Duration = Duration::from_secs(5);
const PANIC_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

pub static LOG_QUEUE: LogQueue = LogQueue::new();

pub struct LogQueue {
    state: Mutex<State>,
    push_signal: Condvar,
    write_signal: Condvar,
}

struct State {
    lines: VecDeque<Vec<u8>>,
    /// Includes the line that is being written.
    size_bytes: usize,
    /// The lines that were dropped since the last report.
    dropped_count: u64,
}

impl LogQueue {
    const fn new() -> Self {
        let state = State { lines: VecDeque::new(), size_bytes: 0, dropped_count: 0 };
        Self { state: Mutex::new(state), push_signal: Condvar::new(), write_signal: Condvar::new() }
    }

    /// Returns whether a request that adds an audit entry may start.
    pub fn has_audit_capacity(&self) -> bool {
        self.state.lock().size_bytes < MAX_AUDIT_BYTES
    }

    pub fn push_line(&self, line: Vec<u8>, may_be_dropped: bool) {
        let mut state = self.state.lock();
        if may_be_dropped && state.size_bytes >= MAX_DIAGNOSTIC_BYTES {
            state.dropped_count += 1;
            drop(state);
            return metrics::counter!("flotilla_dropped_log_lines_total").increment(1);
        }
        state.size_bytes += line.len();
        state.lines.push_back(line);
        self.push_signal.notify_one();
    }

    /// Waits until the lines that are queued now are written, or until one takes `LINE_TIMEOUT`. Call it before the process ends.
    pub fn flush_lines(&self) {
        let mut state = self.state.lock();
        for _ in 0..=state.lines.len() {
            if state.size_bytes == 0
                || self.write_signal.wait_for(&mut state, LINE_TIMEOUT).timed_out()
            {
                return;
            }
        }
    }

    /// Like `flush_lines`, but for `PANIC_FLUSH_TIMEOUT` in all, since a node that has panicked must not go on.
    pub fn flush_lines_after_panic(&self) {
        let mut state = self.state.lock();
        self.write_signal.wait_while_for(
            &mut state,
            |state| state.size_bytes > 0,
            PANIC_FLUSH_TIMEOUT,
        );
    }

    /// Waits for a line, and writes it with one call, so that it does not mix with another process's.
    pub fn write_next_line(&self, output: &mut impl Write) {
        let mut state = self.state.lock();
        self.push_signal.wait_while(&mut state, |state| state.lines.is_empty());
        let line = state.lines.pop_front().unwrap_or_default();
        drop(state);
        // The node serves even if the reader has gone.
        drop(output.write_all(&line));
        let mut state = self.state.lock();
        state.size_bytes -= line.len();
        self.write_signal.notify_all();
        if state.size_bytes == 0 {
            let line_count = std::mem::take(&mut state.dropped_count);
            drop(state);
            if line_count > 0 {
                tracing::warn!(line_count, "dropped log lines while standard error was not read");
            }
        }
    }
}

/// The subscriber passes each line to one call of `write`.
pub struct LineWriter {
    queue: &'static LogQueue,
    may_be_dropped: bool,
}

impl Write for LineWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.queue.push_line(line.to_vec(), self.may_be_dropped);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl MakeWriter<'_> for &'static LogQueue {
    type Writer = LineWriter;

    fn make_writer(&self) -> LineWriter {
        LineWriter { queue: self, may_be_dropped: true }
    }

    fn make_writer_for(&self, metadata: &Metadata) -> LineWriter {
        LineWriter { queue: self, may_be_dropped: metadata.target() != "audit" }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_diagnostic_lines_and_keeps_audit_entries() {
        static QUEUE: LogQueue = LogQueue::new();
        let subscriber = tracing_subscriber::fmt().with_writer(&QUEUE).finish();
        let _guard = tracing::subscriber::set_default(subscriber);
        let padding = "x".repeat(1 << 20);
        (0..10).for_each(|_| tracing::info!(padding, "diagnostic"));
        for _ in 0..12 {
            assert!(QUEUE.has_audit_capacity());
            tracing::info!(target: "audit", padding, "admin request");
        }
        assert!(!QUEUE.has_audit_capacity());

        let mut output = Vec::new();
        while QUEUE.state.lock().size_bytes > 0 {
            QUEUE.write_next_line(&mut output);
        }
        let output = String::from_utf8(output).unwrap();
        let counts = ["diagnostic", "admin request", "dropped log lines"];
        assert_eq!(counts.map(|text| output.matches(text).count()), [4, 12, 1]);
        assert!(QUEUE.has_audit_capacity());
    }
}
