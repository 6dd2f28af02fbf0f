//! Decides whether and when a request runs (journal/tenant-isolation.md).

use std::time::Duration;

use flotilla_sqlite::Reservation;
use tokio::sync::OwnedSemaphorePermit;

use crate::database::{CounterGuard, Database};
use crate::delay_monitor::DelayMonitor;
use crate::job::Job;
use crate::stream::{Stream, Transaction};
use crate::{Access, Engine, SqlError};

/// The wait for a core above which the node may be overloaded, and how long a burst may cause it.
const TARGET_DISPATCH_DELAY: Duration = Duration::from_millis(20);
const MAX_DISPATCH_BURST_DURATION: Duration = Duration::from_secs(2);
/// Above this delay, one request per database is still too much.
const SEVERE_DISPATCH_DELAY: Duration = Duration::from_millis(250);
/// The queue that a database keeps while it gets more requests than it can run.
const OVERLOADED_QUEUE_LENGTH: usize = 256;

/// What a request holds from its admission to its end.
pub(crate) struct Admission {
    _request_guard: Option<CounterGuard>,
    _thread_permit: Option<OwnedSemaphorePermit>,
}

pub(crate) fn create_dispatch_monitor() -> DelayMonitor {
    DelayMonitor::new(TARGET_DISPATCH_DELAY, MAX_DISPATCH_BURST_DURATION)
}

impl Engine {
    /// Waits until `job` may run. An open transaction is not refused for load: it frees resources by ending,
    /// and the limit on streams bounds its requests.
    pub(crate) async fn admit(
        &self,
        database: &Database,
        job: &Job,
        stream: &mut Stream,
        reservation: &mut Reservation,
        arrival_time: Duration,
    ) -> Result<Admission, SqlError> {
        let is_new_work = !stream.has_open_transaction();
        let is_write = job.plan.contains_write(&stream.stored_sql);
        if is_write && job.access == Access::ReadOnly && stream.is_autocommit() {
            let message = "the token is read-only, and the request contains a write";
            return Err(SqlError::refuse(403, "FORBIDDEN", message));
        }
        let mut request_guard = None;
        if is_new_work {
            self.check_load(database, arrival_time)?;
            reservation.resize(job.plan.size_bytes)?;
            request_guard = Some(database.request_count.increment());
        }
        let deadline = arrival_time + self.config.queue_timeout;
        // The statements of an aborted transaction fail without waiting.
        let is_aborted = matches!(stream.transaction, Transaction::Aborted(_));
        if is_write && job.access == Access::ReadWrite && !is_aborted && stream.write_lock.is_none()
        {
            stream.write_lock = Some(database.acquire_write_lock(&*job.volume, deadline).await?);
        }
        let mut thread_permit = None;
        if stream.write_lock.is_none() {
            let permits =
                if is_new_work { &database.reader_permits } else { &database.transaction_permits };
            thread_permit = Some(database.acquire_permit(permits, deadline, "a thread").await?);
        }
        if is_new_work {
            let now = database.runtime.get_monotonic_time();
            database.queue_monitor.record_delay(now.saturating_sub(arrival_time), now);
        }
        Ok(Admission { _request_guard: request_guard, _thread_permit: thread_permit })
    }

    /// Under overload every database gets the same short queue, so the busiest lose the excess.
    fn check_load(&self, database: &Database, now: Duration) -> Result<(), SqlError> {
        let request_count = database.request_count.get_value();
        let max_count = self.config.max_requests_per_database;
        if request_count >= max_count {
            let message = format!("the database already has {max_count} requests in progress");
            return Err(SqlError::refuse(429, "TOO_MANY_REQUESTS", message));
        }
        let dispatch_delay = self.dispatch_monitor.get_overload_delay(now);
        if dispatch_delay.is_some_and(|delay| request_count > 0 || delay > SEVERE_DISPATCH_DELAY) {
            return Err(SqlError::refuse(429, "OVERLOADED", "the node is overloaded; retry later"));
        }
        if request_count >= OVERLOADED_QUEUE_LENGTH
            && database.queue_monitor.get_overload_delay(now).is_some()
        {
            let message = "the database gets more requests than it can run; retry later";
            return Err(SqlError::refuse(429, "OVERLOADED", message));
        }
        Ok(())
    }
}
