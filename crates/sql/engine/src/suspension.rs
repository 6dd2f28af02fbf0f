//! Lets a request wait for a missing page without the write lock and without a thread (journal/page-waits.md).
//!
//! A run that began without a connection ends at its first miss, and is discarded. The request fetches the page as a
//! task, and runs again. So a miss delays no other request, and a cold database fetches many pages side by side.

use std::time::Duration;

use flotilla_runtime::CancellationToken;

use crate::database::Database;
use crate::interruption::AdmittedJob;
use crate::stream::Stream;
use crate::{Engine, PageFetch, SqlError, VolumeError};

/// The permits of a database's `fetch_queue`. More pages could be evicted before their requests have run.
pub(crate) const MAX_SUSPENDED_REQUESTS: usize = 128;
/// Each run repeats the work of the earlier ones. A request that exceeds either limit is a scan or a large statement,
/// and waits inside SQLite from then on.
const MAX_SUSPENSION_COUNT: usize = 16;
const MAX_DISCARDED_TIME: Duration = Duration::from_millis(10);
/// So does one that has waited this long to run again, since each miss could cost it another whole transaction.
const MAX_REACQUISITION_TIME: Duration = Duration::from_millis(50);
/// The rest of a longer fetch is a stall of the store, and does not count toward the statement timeout.
pub const MAX_COUNTED_FETCH_TIME: Duration = Duration::from_millis(500);
/// Stands for the statement that has missed.
const STATEMENT_TEXT: &str = "(a request waits for a page)";

/// Those of one request.
#[derive(Default)]
pub(crate) struct Suspensions {
    count: usize,
    discarded_time: Duration,
    fetch_time: Duration,
    reacquisition_time: Duration,
}

impl Suspensions {
    /// Returns the time after its start for which the next run may be discarded at a miss.
    pub fn get_deferral_time(&self) -> Option<Duration> {
        MAX_DISCARDED_TIME.checked_sub(self.discarded_time).filter(|_| {
            self.count < MAX_SUSPENSION_COUNT && self.reacquisition_time < MAX_REACQUISITION_TIME
        })
    }

    /// Returns the part of the statement timeout that the request has used.
    pub fn get_used_time(&self) -> Duration {
        self.discarded_time + self.fetch_time
    }

    pub fn record_discarded_run(&mut self, time: Duration) {
        metrics::counter!("flotilla_sql_suspensions_total").increment(1);
        (self.count, self.discarded_time) = (self.count + 1, self.discarded_time + time);
    }
}

impl Engine {
    /// Releases the write lock or the thread permit of `request`, awaits `fetch`, and takes it again. Returns
    /// whether an operator has cancelled the request, which then needs neither.
    pub(crate) async fn suspend_request(
        &self,
        request: &mut AdmittedJob,
        stream: &mut Stream,
        fetch: PageFetch,
        abandonment: &CancellationToken,
        deadline: Duration,
    ) -> Result<bool, SqlError> {
        let AdmittedJob { database, job, suspensions, .. } = request;
        if suspensions.count == 1 && !stream.has_open_transaction() {
            self.resources.check_miss(&database.usage)?;
        }
        let (volume, token) = (&*job.volume, CancellationToken::new());
        let supervision = self.interrupt_abandoned_job(stream, volume, abandonment, &token);
        let had_write_lock = stream.write_lock.take().is_some();
        let had_thread_permit = job.admission.lock().thread_permit.take().is_some();
        let Database { fetch_queue, reader_queue, writer_queue, runtime, .. } = &**database;
        let fetch_permit = async {
            let resource = "the object store";
            match suspensions.count {
                1 => database.acquire_permit(fetch_queue, true, deadline, resource).await,
                _ => {
                    database.wait_until(deadline, resource, fetch_queue.reacquire_permit()).await?
                }
            }
        };
        let fetch_permit = abandonment.run_until_cancelled(fetch_permit).await;
        let fetch_permit = fetch_permit.ok_or_else(SqlError::for_abandonment)??;
        let resumption = async {
            let start_time = runtime.get_monotonic_time();
            let page_wait = self.begin_page_wait(volume.get_id());
            let fetch = runtime.run_until_cancelled(fetch);
            let Some(result) = database.wait_as_statement(&*volume, STATEMENT_TEXT, fetch).await
            else {
                return Ok(true);
            };
            // The holders of the write lock and of the threads may be waiting for this permit.
            drop((page_wait, fetch_permit));
            result.ok_or(VolumeError::Closed)??;
            let fetch_end_time = runtime.get_monotonic_time();
            suspensions.fetch_time +=
                fetch_end_time.saturating_sub(start_time).min(MAX_COUNTED_FETCH_TIME);
            if had_write_lock {
                let permit = writer_queue.reacquire_permit();
                let permit = database.wait_until(deadline, "the write lock", permit).await??;
                stream.write_lock =
                    Some(database.create_write_lock(permit, volume, deadline).await?);
            } else if had_thread_permit {
                let permit = reader_queue.reacquire_permit();
                let permit = database.wait_until(deadline, "a thread", permit).await??;
                job.admission.lock().thread_permit = Some(permit);
            }
            suspensions.reacquisition_time += runtime.get_elapsed_time(fetch_end_time);
            Ok(false)
        };
        tokio::select! {
            biased;
            result = token.run_until_cancelled(resumption) => result.ok_or_else(SqlError::for_abandonment)?,
            never = supervision => match never {},
        }
    }
}
