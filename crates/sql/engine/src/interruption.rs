//! Bounds the threads of slow requests, and stops requests that nobody awaits (journal/bugs/slow-request-threads.md).
//!
//! A request publishes its commits only at its end. So an interrupted run is discarded as a whole, and a request
//! that began without a connection can run again.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::{CancellationToken, EvictionClass, JobInterruption};
use flotilla_sqlite::Reservation;
use futures::future::pending;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::database::Database;
use crate::execution::{self, DiscardedRun, RunOptions};
use crate::job::Job;
use crate::stream::{Stream, Transaction};
use crate::suspension::Suspensions;
use crate::{Committer, Engine, EngineConfig, ErrorCode, SqlError, SqlOutcome, Volume};

/// Stands for the statement of an evicted request.
const STATEMENT_TEXT: &str = "(a slow request waits for a thread)";

/// The node's limit on the requests that the platform may not evict.
pub(crate) struct ThreadPermits {
    restarted_requests: Semaphore,
}

impl ThreadPermits {
    pub fn new(config: &EngineConfig) -> Self {
        Self { restarted_requests: Semaphore::new(config.max_restarted_requests) }
    }
}

/// A request that its database has admitted. It is dropped by the blocking job that ends it, which then runs the
/// next one of the database.
pub(crate) struct AdmittedJob {
    pub database: Arc<Database>,
    pub job: Job,
    pub suspensions: Suspensions,
    _reservation: Reservation,
}

impl AdmittedJob {
    pub fn new(database: Arc<Database>, job: Job, _reservation: Reservation) -> Self {
        Self { database, job, suspensions: Suspensions::default(), _reservation }
    }
}

impl Engine {
    /// Runs `request` on a thread, and again after each suspension and after an eviction.
    pub(crate) async fn run_job(
        self: &Arc<Self>,
        mut request: AdmittedJob,
        mut stream: Stream,
        mut committer: Committer,
        abandonment: &CancellationToken,
        mut deadline: Duration,
    ) -> Result<SqlOutcome, SqlError> {
        let (database, volume) = (request.database.clone(), request.job.volume.clone());
        // A first run needs no permit, since a short request would wait for those of slow ones.
        let (mut permits, mut is_cancelled) = (None, false);
        let mut eviction_class = Some(match stream.connection {
            None => EvictionClass::Restartable,
            Some(_) => EvictionClass::Stateful,
        });
        loop {
            let mut _permit = None;
            if let Some(permits) = permits {
                let acquisition = acquire_permit(&database, permits, abandonment, deadline);
                // Boxed, so that it does not enlarge the future of each request.
                let wait = database.wait_as_statement(&*volume, STATEMENT_TEXT, acquisition);
                match Box::pin(wait).await {
                    Some(Ok(permit)) => _permit = Some(permit),
                    Some(Err(error)) => {
                        return request.job.refuse(self, &database, Some(stream), error);
                    }
                    // Its statements fail at once, so it needs no permit.
                    None => is_cancelled = true,
                }
            }
            let token = CancellationToken::new();
            let supervision = self.interrupt_abandoned_job(&stream, &*volume, abandonment, &token);
            let processor_wait = self.begin_processor_wait(&database);
            // On a saturated node, a light database would otherwise wait for a job of every busy one.
            let has_low_priority = !stream.has_open_transaction() && processor_wait.is_busy;
            let (engine, interruption) =
                (self.clone(), JobInterruption { token: token.clone(), eviction_class });
            let options = RunOptions {
                interruption,
                is_cancelled,
                used_time: request.suspensions.get_used_time(),
                deferral_time: request
                    .suspensions
                    .get_deferral_time()
                    .filter(|_| permits.is_none()),
            };
            let run = move || {
                drop(processor_wait);
                let AdmittedJob { database, job, .. } = &request;
                let result = execution::run(&engine, database, job, stream, committer, options);
                engine.health.record_success();
                result.map_err(|discarded| (Box::new(request), discarded))
            };
            let run = async {
                match has_low_priority {
                    true => self.runtime.run_blocking_with_low_priority(run).await,
                    false => self.runtime.run_blocking(run).await,
                }
            };
            let result = tokio::select! {
                biased;
                result = run => result,
                never = supervision => match never {},
            };
            let (initial_stream, work, deferred_fetch);
            (request, DiscardedRun { stream: initial_stream, committer, work, deferred_fetch }) =
                match result {
                    Ok(result) => return result,
                    Err((request, discarded)) => (*request, *discarded),
                };
            stream = match (initial_stream, deferred_fetch) {
                (Some(mut initial_stream), Some((fetch, run_time))) => {
                    request.suspensions.record_discarded_run(run_time);
                    let suspension = self.suspend_request(
                        &mut request,
                        &mut initial_stream,
                        fetch,
                        abandonment,
                        deadline,
                    );
                    is_cancelled = match Box::pin(suspension).await {
                        Ok(is_cancelled) => is_cancelled,
                        Err(error) => {
                            return request.job.refuse(
                                self,
                                &database,
                                Some(initial_stream),
                                error,
                            );
                        }
                    };
                    stream = initial_stream;
                    continue;
                }
                (Some(stream), None)
                    if eviction_class == Some(EvictionClass::Restartable)
                        && !abandonment.is_cancelled() =>
                {
                    stream
                }
                (stream, _) => {
                    // Only here: a second run counts the same rows.
                    request.job.volume.record_work(work);
                    metrics::counter!("flotilla_sql_interruptions_total").increment(1);
                    let message = "the request was stopped without effect: its caller had stopped \
                                   waiting, its transaction had timed out, or the node had no thread for it";
                    let error = SqlError::refuse(ErrorCode::QueueTimeout, message);
                    return request.job.refuse(self, &database, stream, error);
                }
            };
            metrics::counter!("flotilla_sql_evictions_total").increment(1);
            (eviction_class, permits) = (None, Some(&self.thread_permits.restarted_requests));
            deadline = self.runtime.get_monotonic_time() + self.config.queue_timeout;
        }
    }

    /// Cancels `token` after `abandonment`, or after the timeout of the transaction of `stream`. The statement
    /// timeout is no bound, because it leaves out the wait for a core.
    pub(crate) fn interrupt_abandoned_job<'a>(
        &'a self,
        stream: &Stream,
        volume: &'a dyn Volume,
        abandonment: &'a CancellationToken,
        token: &'a CancellationToken,
    ) -> impl Future<Output = Infallible> + use<'a> {
        let transaction_deadline = match stream.transaction {
            Transaction::Open { start_time, .. } => {
                Some(start_time + self.config.transaction_timeout)
            }
            _ => None,
        };
        // A client may send a write and leave, or repeat it later and expect its receipt.
        let has_effects = stream.write_lock.is_some() || stream.connection.is_some();
        async move {
            let transaction_timeout = async {
                let Some(deadline) = transaction_deadline else { return pending().await };
                self.runtime.sleep(deadline.saturating_sub(self.runtime.get_monotonic_time())).await
            };
            abandonment.run_until_cancelled(transaction_timeout).await;
            if has_effects {
                let timeout = volume.get_statement_timeout(self.config.statement_timeout);
                self.runtime.sleep(timeout).await;
                // The repetition would start from nothing, and be interrupted at the same point.
                while transaction_deadline.is_none() && volume.check_for_repetition() {
                    self.runtime.sleep(timeout).await;
                }
            }
            token.cancel();
            pending().await
        }
    }
}

async fn acquire_permit<'a>(
    database: &Database,
    permits: &'a Semaphore,
    abandonment: &CancellationToken,
    deadline: Duration,
) -> Result<SemaphorePermit<'a>, SqlError> {
    let acquisition = database.wait_until(deadline, "a thread", permits.acquire());
    let permit = abandonment.run_until_cancelled(acquisition).await;
    Ok(permit.unwrap_or_else(|| Err(SqlError::for_abandonment()))?.expect("nothing closes it"))
}
