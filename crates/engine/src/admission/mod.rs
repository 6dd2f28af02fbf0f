//! Decides whether and when a request runs (journal/tenant-isolation.md).

mod node_monitor;
mod queue;

use std::time::Duration;

use flotilla_sqlite::Reservation;
use tokio::sync::OwnedSemaphorePermit;

use self::node_monitor::NodeLoad;
pub(crate) use self::node_monitor::NodeMonitor;
pub(crate) use self::queue::Queue;
use crate::database::{CounterGuard, Database};
use crate::job::Job;
use crate::stream::{Stream, Transaction};
use crate::{Access, Engine, SqlError};

/// What a request holds from its admission to its end.
pub(crate) struct Admission {
    _request_guard: Option<CounterGuard>,
    _thread_permit: Option<OwnedSemaphorePermit>,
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
            if !is_write && job.plan.has_statement {
                job.volume.prepare_read();
            }
        }
        let deadline = arrival_time + self.config.queue_timeout;
        // The statements of an aborted transaction fail without waiting.
        let is_aborted = matches!(stream.transaction, Transaction::Aborted(_));
        if is_write && job.access == Access::ReadWrite && !is_aborted && stream.write_lock.is_none()
        {
            let acquisition = database.acquire_write_lock(&*job.volume, deadline);
            stream.write_lock = Some(match is_new_work {
                true => database.writer_queue.wait(&database.runtime, acquisition).await?,
                false => acquisition.await?,
            });
        }
        let mut thread_permit = None;
        if stream.write_lock.is_none() {
            let acquire = |permits| database.acquire_permit(permits, deadline, "a thread");
            thread_permit = Some(match is_new_work {
                true => {
                    database
                        .reader_queue
                        .wait(&database.runtime, acquire(&database.reader_permits))
                        .await?
                }
                false => acquire(&database.transaction_permits).await?,
            });
        }
        Ok(Admission { _request_guard: request_guard, _thread_permit: thread_permit })
    }

    /// An overloaded node runs one request per database, so the busiest databases lose the excess.
    fn check_load(&self, database: &Database, now: Duration) -> Result<(), SqlError> {
        let request_count = database.request_count.get_value();
        let max_count = self.config.max_requests_per_database;
        if request_count >= max_count {
            let message = format!("the database already has {max_count} requests in progress");
            return Err(SqlError::refuse(429, "TOO_MANY_REQUESTS", message));
        }
        let load = self.monitor.get_load(now);
        if load == NodeLoad::Severe || (load == NodeLoad::Overloaded && request_count > 0) {
            return Err(SqlError::refuse(429, "OVERLOADED", "the node is overloaded; retry later"));
        }
        Ok(())
    }
}
