//! Reports where an acknowledged commit has spent its time on its owner.

use std::ops::Range;
use std::time::Duration;

use flotilla_format::Lsn;
use tracing::Level;

use super::Execution;

/// `bench/commit_phases.py` reads these events.
const TARGET: &str = "commit_phases";

impl Execution {
    /// `execution` is the time in the engine, with the waits for a core, the write lock and pages.
    pub(super) fn record_commit_phases(
        &self,
        lsn: Lsn,
        body_bytes: usize,
        execution: Range<Duration>,
    ) {
        let executor = &self.executor;
        let now = executor.runtime.get_monotonic_time();
        executor.execution_times.record(execution.end.saturating_sub(execution.start));
        executor.durability_times.record(now.saturating_sub(execution.end));
        if tracing::enabled!(target: TARGET, Level::TRACE)
            && let Some((send_time, durable_time)) = executor.context.log.find_upload_times(lsn)
        {
            // The log can send the record before the engine has returned.
            let end_time = execution.end.min(send_time);
            let count_us = |start: Duration, end: Duration| end.saturating_sub(start).as_micros();
            let waits = self.page_waits.get_times();
            let owner_time = end_time.saturating_sub(self.arrival_time);
            let database = self.shard.find_database(&self.request.database);
            let layers = database.iter().flat_map(|(view, _)| view.version.layers.iter());
            tracing::trace!(
                target: TARGET,
                body_bytes,
                database = %self.request.database,
                stored_bytes = layers.map(|layer| u64::from(layer.reference.length)).sum::<u64>(),
                pages_us = waits.page_time.as_micros(),
                lock_us = waits.lock_time.as_micros(),
                execution_us = count_us(waits.page_time + waits.lock_time, owner_time),
                batch_us = count_us(end_time, send_time),
                store_us = count_us(send_time, durable_time),
                release_us = count_us(durable_time, now),
                round_trips = %waits.causes.join(","),
            );
        }
    }
}
