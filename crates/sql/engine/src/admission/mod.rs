//! Decides whether and when a request runs (journal/admission.md, journal/overload.md).
//!
//! A database has one writer and a few readers in the platform's queue of jobs, so databases are served in
//! turn. Its other requests wait in its own `Queue`s, which shed an overload of the database. An overload of
//! the node's processor or page fetches is refused at arrival, by `NodeResources`.

mod growth;
mod policy;
mod queue;
mod resource_policy;
mod resources;

use std::time::Duration;

use flotilla_sqlite::Reservation;

pub(crate) use self::queue::{Permit, Queue};
use self::resource_policy::ResourceKind;
use self::resources::ResourceWait;
pub(crate) use self::resources::{DatabaseUsage, NodeResources};
pub use self::resources::{NODE_OVERLOAD_MESSAGE, Saturation};
use crate::database::{CounterGuard, Database};
use crate::job::Job;
use crate::refusal::may_have_baton;
use crate::stream::{Stream, Transaction};
use crate::{Access, Engine, ErrorCode, SqlError, VolumeError, VolumeId};

/// A database that fetches pages counts as cold for this long after its first request.
const WARM_UP_TIME: Duration = Duration::from_secs(6);

/// What a request holds from its admission to its end.
#[derive(Default)]
pub(crate) struct Admission {
    _request_guard: Option<CounterGuard>,
    pub thread_permit: Option<Permit>,
}

/// A job's wait for a page from the store.
pub struct PageWait {
    _wait: ResourceWait,
}

impl Engine {
    /// Returns `None` if the volume is closed.
    pub fn begin_page_wait(&self, id: VolumeId) -> Option<PageWait> {
        let database = self.databases.read().get(&id).cloned()?;
        for queue in [&database.writer_queue, &database.reader_queue, &database.fetch_queue] {
            queue.set_warm_up_end_time(database.creation_time + WARM_UP_TIME);
        }
        Some(self.count_page_wait(&database))
    }

    /// Like `begin_page_wait`, for the request `body` before its execution. It fails if too many wait for pages.
    pub fn begin_load_wait(&self, id: VolumeId, body: &[u8]) -> Result<PageWait, SqlError> {
        let database = self.get_database(id);
        if !may_have_baton(body) {
            self.resources.check_miss(&database.usage)?;
        }
        Ok(self.count_page_wait(&database))
    }

    fn count_page_wait(&self, database: &Database) -> PageWait {
        database.usage.add_count(ResourceKind::Pages, 1.0, self.runtime.get_monotonic_time());
        PageWait { _wait: self.resources.begin_wait(ResourceKind::Pages, &database.usage) }
    }

    /// Call it when a request's job is submitted, and drop the result when that starts.
    pub(crate) fn begin_processor_wait(&self, database: &Database) -> ResourceWait {
        self.resources.begin_wait(ResourceKind::Processor, &database.usage)
    }

    /// A quick form of `Saturation::is_refusing`.
    pub fn is_overloaded(&self) -> bool {
        self.resources.is_overloaded()
    }

    /// Returns whether `execute` would refuse `body` for the node's overload. That counts as a refusal.
    pub fn refuses_request(&self, id: VolumeId, body: &[u8]) -> bool {
        let databases = self.databases.read();
        databases.get(&id).is_some_and(|database| self.check_overload(database, body).is_err())
    }

    pub fn get_saturation(&self) -> Saturation {
        self.resources.get_saturation()
    }

    /// Announces the requests that have waited for a new shard. Queues may then grow for longer.
    pub fn expect_burst(&self) {
        self.resources.expect_burst();
    }

    /// Refuses the first request of a stream before it is decoded. Whether it reads or writes is still
    /// unknown, but on an overloaded node both queues wait for the same processor.
    pub(crate) fn check_overload(&self, database: &Database, body: &[u8]) -> Result<(), SqlError> {
        if !self.resources.is_overloaded() || may_have_baton(body) {
            return Ok(());
        }
        self.resources.check_arrival(&database.usage)?;
        database.writer_queue.check_arrival()?;
        database.reader_queue.check_arrival()
    }

    /// Waits until `job` may run. An open transaction and the close of a stream are not refused for load:
    /// they free resources, and the limit on streams bounds their requests. Nor is the ROLLBACK of an aborted
    /// transaction, whose error would replace that of a COMMIT, and which clients do not repeat.
    pub(crate) async fn admit_request(
        &self,
        database: &Database,
        job: &Job,
        stream: &mut Stream,
        reservation: &mut Reservation,
        deadline: Duration,
    ) -> Result<Admission, SqlError> {
        let is_new_work = match stream.transaction {
            _ if job.plan.is_stream_close => false,
            Transaction::None => true,
            Transaction::Open { .. } => false,
            Transaction::Aborted(_) => !job.plan.is_rollback(),
        };
        let is_write = job.plan.contains_write(&stream.stored_sql);
        if is_write && job.access == Access::ReadOnly && stream.is_autocommit() {
            let message = "the token is read-only, and the request contains a write";
            return Err(SqlError::refuse(ErrorCode::Forbidden, message));
        }
        let mut admission = Admission::default();
        if is_new_work {
            self.resources.check_arrival(&database.usage)?;
            admission._request_guard = Some(database.request_count.increment());
            let max_count = self.config.max_requests_per_database;
            if database.request_count.get_value() > max_count {
                let message = format!("the database already has {max_count} requests in progress");
                return Err(SqlError::refuse(ErrorCode::TooManyRequests, message));
            }
            reservation.resize(job.plan.size_bytes)?;
            if !is_write && job.plan.has_statement {
                job.volume.prepare_read();
            }
        }
        database.usage.add_count(ResourceKind::Processor, 1.0, self.runtime.get_monotonic_time());
        if stream.write_lock.is_some() {
            return Ok(admission);
        }
        // The statements of an aborted transaction fail without waiting.
        let is_aborted = matches!(stream.transaction, Transaction::Aborted(_))
            && !job.plan.starts_with_rollback();
        if is_write && job.access == Access::ReadWrite && !is_aborted {
            if job.begins_write_transaction(stream) {
                job.volume.confirm_ownership().await;
            }
            let write_lock = database.acquire_write_lock(&*job.volume, is_new_work, deadline);
            stream.write_lock = Some(write_lock.await?);
        } else {
            let queue =
                if is_new_work { &database.reader_queue } else { &database.transaction_queue };
            let permit = database.acquire_permit(queue, is_new_work, deadline, "a thread");
            admission.thread_permit = Some(permit.await?);
        }
        if !job.continues_transaction() && job.volume.is_stopping() {
            stream.write_lock = None;
            return Err(VolumeError::Closed.into());
        }
        Ok(admission)
    }

    pub(crate) fn export_admission_gauges(&self) {
        let (saturation, backlog) =
            (self.get_saturation(), self.resources.get_backlog(self.runtime.get_monotonic_time()));
        for (resource, wait) in
            [("processor", saturation.processor_wait), ("pages", saturation.page_wait)]
        {
            metrics::gauge!("flotilla_admission_wait_seconds", "resource" => resource).set(wait);
        }
        metrics::gauge!("flotilla_admission_overloaded").set(u8::from(backlog.is_overloaded));
        metrics::gauge!("flotilla_admission_delayed_queues").set(backlog.queue_count as f64);
        metrics::gauge!("flotilla_admission_delayed_requests").set(backlog.request_count as f64);
        metrics::gauge!("flotilla_scheduling_delay_seconds")
            .set(self.runtime.get_scheduling_delay());
    }
}
