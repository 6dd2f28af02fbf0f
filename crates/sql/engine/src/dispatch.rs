//! Starts admitted requests in blocking jobs.
//!
//! A job that ends passes the write lock directly to the job of the next waiting writer. Waking that
//! writer's task first would put two thread wake-ups between any two commits (journal/interference.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_sqlite::Reservation;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::admission::{Admission, wait_unless_abandoned};
use crate::database::{Counter, CounterGuard, Database, WriteLock};
use crate::job::Job;
use crate::stream::Stream;
use crate::{Committer, Engine, SqlError, SqlOutcome, VolumeError, execution};

pub(crate) struct AdmittedRequest {
    pub job: Job,
    pub stream: Stream,
    pub committer: Committer,
    pub admission: Admission,
    pub reservation: Reservation,
}

/// A job's result. The guards count the request as in progress and runnable until its task resumes.
type Completion = (Result<SqlOutcome, SqlError>, [CounterGuard; 2]);

struct PendingJob {
    request: AdmittedRequest,
    sender: oneshot::Sender<Completion>,
}

/// The requests that wait for a database's write lock, in order. Whoever removes one starts or refuses it.
#[derive(Default)]
pub(crate) struct WaitingWriters {
    jobs: BTreeMap<u64, Box<PendingJob>>,
    next_key: u64,
}

impl WaitingWriters {
    fn insert(&mut self, job: Box<PendingJob>) -> u64 {
        self.next_key += 1;
        self.jobs.insert(self.next_key, job);
        self.next_key
    }
}

enum Turn {
    Acquired(WriteLock),
    /// The previous writer has started the job, and it has ended.
    Completed(Completion),
}

impl Engine {
    pub(crate) async fn run_request(
        self: &Arc<Self>,
        database: Arc<Database>,
        request: AdmittedRequest,
        abandonment: &CancellationToken,
        deadline: Duration,
    ) -> Result<SqlOutcome, SqlError> {
        let (sender, mut receiver) = oneshot::channel();
        let job = Box::new(PendingJob { request, sender });
        if job.request.admission.needs_write_lock {
            let may_be_shed = !job.request.stream.has_open_transaction();
            let volume = job.request.job.volume.clone();
            let key = database.waiting_writers.lock().insert(job);
            // The semaphore serves this request if the lock is free, or is released outside a job.
            let turn = async {
                tokio::select! {
                    biased;
                    Ok(completion) = &mut receiver => Ok(Turn::Completed(completion)),
                    lock = database.acquire_write_lock(deadline) => lock.map(Turn::Acquired),
                }
            };
            let turn = wait_unless_abandoned(abandonment, async {
                match may_be_shed {
                    true => database.writer_queue.wait(&database.runtime, &*volume, turn).await,
                    false => turn.await,
                }
            });
            let lock = match turn.await {
                Ok(Turn::Completed((result, _))) => return result,
                Ok(Turn::Acquired(lock)) => Ok(lock),
                Err(error) => Err(error),
            };
            let job = database.waiting_writers.lock().jobs.remove(&key);
            match (job, lock) {
                (Some(job), Ok(lock)) => self.start_job(database, job, Some(lock)),
                (Some(job), Err(error)) => {
                    let AdmittedRequest { job, stream, .. } = job.request;
                    return job.refuse(self, &database, Some(stream), error);
                }
                // The job has started, so it is too late for a refusal.
                (None, lock) => drop(lock),
            }
        } else {
            self.start_job(database, job, None);
        }
        // A platform drops a job only before it runs.
        receiver.await.map_or(Err(VolumeError::Closed.into()), |(result, _)| result)
    }

    fn start_job(
        self: &Arc<Self>,
        database: Arc<Database>,
        mut job: Box<PendingJob>,
        write_lock: Option<WriteLock>,
    ) {
        if let Some(mut write_lock) = write_lock {
            write_lock.acquisition_time = self.runtime.get_monotonic_time();
            job.request.stream.write_lock = Some(write_lock);
        }
        let (engine, runnable_guard) = (self.clone(), self.monitor.runnable_count.increment());
        self.runtime.spawn_blocking(Box::new(move || {
            drop(runnable_guard);
            engine.run_job(database, *job);
        }));
    }

    fn run_job(
        self: &Arc<Self>,
        database: Arc<Database>,
        PendingJob { request, sender }: PendingJob,
    ) {
        let AdmittedRequest { job, stream, committer, admission, reservation } = request;
        let (result, write_lock) = execution::run(self, &database, &job, stream, committer);
        drop((admission, reservation, job));
        // A statement that upgrades to a writer waits only on the semaphore.
        let write_lock = write_lock.filter(|_| database.waiting_upgrade_count.get_value() == 0);
        let successor = write_lock.and_then(|write_lock| {
            let (_, job) = database.waiting_writers.lock().jobs.pop_first()?;
            Some((job, write_lock))
        });
        let counters = [&self.monitor.request_count, &self.monitor.runnable_count];
        drop(sender.send((result, counters.map(Counter::increment))));
        if let Some((job, write_lock)) = successor {
            self.start_job(database, job, Some(write_lock));
        }
    }
}
