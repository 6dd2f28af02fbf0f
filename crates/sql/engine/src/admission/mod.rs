//! Decides whether and when a request runs (journal/tenant-isolation.md).

mod node_monitor;
mod queue;

use std::time::Duration;

use flotilla_sqlite::Reservation;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

pub(crate) use self::node_monitor::{NodeMonitor, RateState};
pub(crate) use self::queue::Queue;
use crate::database::{Counter, CounterGuard, Database};
use crate::job::Job;
use crate::stream::{Stream, Transaction};
use crate::{Access, Engine, SqlError, VolumeId};

/// The largest body that `Engine::check_overload` searches for a baton.
const MAX_SEARCHED_BODY_BYTES: usize = 32 * 1024;

/// What a request holds from its admission to its end.
pub(crate) struct Admission {
    pub needs_write_lock: bool,
    _request_guards: Option<[CounterGuard; 2]>,
    _thread_permit: Option<OwnedSemaphorePermit>,
}

impl Engine {
    /// Returns whether the node refuses its excess requests at present.
    pub fn is_overloaded(&self) -> bool {
        self.monitor.is_shedding(self.runtime.get_monotonic_time())
    }

    /// Refuses an excess request before anything is spent on decoding it. Call it if `is_overloaded`.
    /// A request with a baton passes, because it may belong to an open transaction.
    pub fn check_overload(&self, id: VolumeId, body: &[u8]) -> Result<(), SqlError> {
        let now = self.runtime.get_monotonic_time();
        let database = self.databases.read().get(&id).cloned();
        let request_count = database.as_ref().map_or(0, |found| found.request_count.get_value());
        let is_excess = self.monitor.get_load_multiple(request_count) >= 1
            || database
                .is_some_and(|found| !self.monitor.try_count_requests(&found.rate_state, 0, now));
        if !is_excess || body.len() > MAX_SEARCHED_BODY_BYTES || contains_baton(body) {
            return Ok(());
        }
        self.monitor.record_arrival(now);
        Err(report_overload())
    }

    /// Waits until `job` lacks at most the write lock. An open transaction and the close of a stream are
    /// not refused for load: they free resources, and the limit on streams bounds their requests.
    pub(crate) async fn admit(
        &self,
        database: &Database,
        job: &Job,
        stream: &mut Stream,
        reservation: &mut Reservation,
        deadline: Duration,
    ) -> Result<Admission, SqlError> {
        let is_new_work = !stream.has_open_transaction() && !job.plan.is_stream_close;
        let is_write = job.plan.contains_write(&stream.stored_sql);
        if is_write && job.access == Access::ReadOnly && stream.is_autocommit() {
            let message = "the token is read-only, and the request contains a write";
            return Err(SqlError::refuse(403, "FORBIDDEN", message));
        }
        let mut request_guards = None;
        if is_new_work {
            self.check_load(database, self.runtime.get_monotonic_time())?;
            reservation.resize(job.plan.size_bytes)?;
            request_guards = Some(
                [&database.request_count, &self.monitor.request_count].map(Counter::increment),
            );
            if !is_write && job.plan.has_statement {
                job.volume.prepare_read();
            }
        }
        // The statements of an aborted transaction fail without waiting.
        let is_aborted = matches!(stream.transaction, Transaction::Aborted(_));
        let needs_write_lock = is_write
            && job.access == Access::ReadWrite
            && !is_aborted
            && stream.write_lock.is_none();
        let mut thread_permit = None;
        if needs_write_lock {
            database.wait_for_write_capacity(&*job.volume, deadline).await?;
        } else if stream.write_lock.is_none() {
            let acquire = |permits| database.acquire_permit(permits, deadline, "a thread");
            thread_permit = Some(match is_new_work {
                true => {
                    let acquisition = acquire(&database.reader_permits);
                    database.reader_queue.wait(&database.runtime, &*job.volume, acquisition).await?
                }
                false => acquire(&database.transaction_permits).await?,
            });
        }
        Ok(Admission {
            needs_write_lock,
            _request_guards: request_guards,
            _thread_permit: thread_permit,
        })
    }

    fn check_load(&self, database: &Database, now: Duration) -> Result<(), SqlError> {
        let request_count = database.request_count.get_value();
        let max_count = self.config.max_requests_per_database;
        if request_count >= max_count {
            let message = format!("the database already has {max_count} requests in progress");
            return Err(SqlError::refuse(429, "TOO_MANY_REQUESTS", message));
        }
        if self.monitor.record_arrival(now) {
            metrics::counter!("flotilla_overloads_total").increment(1);
            self.refuse_long_queues(now);
        }
        // The higher limit is for the requests that `check_overload` has not examined.
        if self.monitor.is_shedding(now)
            && (self.monitor.get_load_multiple(request_count) >= 2
                || !self.monitor.try_count_requests(&database.rate_state, 1, now))
        {
            return Err(report_overload());
        }
        Ok(())
    }

    /// A database advances by one write per turn, so its backlog would outlast the overload.
    fn refuse_long_queues(&self, now: Duration) {
        for database in self.databases.read().values() {
            database.writer_queue.refuse_backlog(now);
            database.reader_queue.refuse_backlog(now);
        }
    }
}

/// A transaction that began for a caller that has left would block writers until its timeout.
pub(crate) async fn wait_unless_abandoned<T>(
    abandonment: &CancellationToken,
    wait: impl Future<Output = Result<T, SqlError>>,
) -> Result<T, SqlError> {
    let result = abandonment.run_until_cancelled(wait).await;
    result.unwrap_or_else(|| {
        Err(SqlError::refuse(503, "QUEUE_TIMEOUT", "the caller has stopped waiting"))
    })
}

fn report_overload() -> SqlError {
    SqlError::refuse(429, "OVERLOADED", "the node is overloaded; retry later")
}

/// Returns whether the JSON text has a key `baton` with a string value, at any depth.
pub(crate) fn contains_baton(body: &[u8]) -> bool {
    const KEY: &[u8] = br#""baton""#;
    memchr::memmem::find_iter(body, KEY).any(|index| {
        let remainder = body[index + KEY.len()..].trim_ascii_start();
        remainder
            .strip_prefix(b":")
            .is_some_and(|value| value.trim_ascii_start().starts_with(b"\""))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_string_value_is_a_baton() {
        assert!(contains_baton(br#"{"baton":"a","requests":[]}"#));
        assert!(contains_baton(b"{\"requests\":[\"baton\"],\"baton\" :\n \"a\"}"));
        assert!(!contains_baton(br#"{"baton":null,"requests":["\"baton\":\"a\""]}"#));
        assert!(!contains_baton(br#"{"baton""#));
    }
}
