//! Fetches the pages of a write while it waits for the write lock, by running it on a state that is
//! discarded. Under the lock, the writes of a cold database would miss one page per store round trip.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_budget::fixed::DRY_RUN_BYTES;
use flotilla_runtime::Runtime;
use flotilla_sqlite::{MemoryLimits, Session};

use super::Execution;
use crate::Engine;
use crate::database::Database;
use crate::job::Job;
use crate::plan::Plan;
use crate::stream::Stream;

/// Only this many writes at the front of a queue have a dry run. The pages of later ones would be evicted before their
/// turn, and a long queue would never shrink.
pub(crate) const MAX_DRY_RUNS_PER_DATABASE: usize = 32;
/// Each holds a thread and a connection.
pub(crate) const MAX_DRY_RUNS: usize = 128;
/// Of all dry runs, each of which counts as a database. One that needs more is a scan, which reads ahead.
pub(crate) const DRY_RUN_MEMORY_LIMITS: MemoryLimits = MemoryLimits {
    max_bytes_per_database: 16 << 20,
    base_bytes_per_database: DRY_RUN_BYTES / MAX_DRY_RUNS,
    base_pool_bytes: DRY_RUN_BYTES,
    burst_pool_bytes: 64 << 20,
    burst_reserve_bytes: 0,
};

struct CancelOnDrop(Runtime);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

impl Engine {
    /// Starts a dry run of `job`, which has `body`, once the database has a cache miss. Drop the future when
    /// the job is admitted or refused, which stops the dry run.
    pub(crate) async fn start_dry_run_on_miss(
        self: &Arc<Self>,
        database: &Database,
        job: &Job,
        body: Bytes,
        session: Session,
    ) -> Infallible {
        let miss = database.miss_signal.notified();
        let has_miss = database.page_wait_count.get_value() > 0;
        // It lasts until both the dry run and the wait of the job have ended. It precedes the wait for a miss, since
        // later jobs could otherwise take all permits, and hold them until their turn.
        let database_permit = Arc::new(database.dry_run_permits.clone().acquire_owned().await);
        if !has_miss {
            miss.await;
        }
        let permits = (database_permit.clone(), self.dry_run_permits.clone().acquire_owned().await);
        // A `Database` of its own keeps its memory, its violations of limits, its transaction and its
        // statements from counting as those of the real one.
        let runtime = CancelOnDrop(database.runtime.create_child());
        let database = self.create_database(runtime.0.clone(), &self.dry_run_budget);
        if let Ok(plan) = Plan::decode(job.options.endpoint, &body) {
            let (volume, options) = (job.volume.clone(), job.options.clone());
            let job = Job { volume, plan, options, first_outcome_sender: None.into(), ..*job };
            let engine = self.clone();
            self.runtime.spawn_blocking(Box::new(move || {
                if !database.runtime.is_cancelled() {
                    run_and_discard(&engine, &database, &job, session);
                    drop(engine.pool.remove_database(&database));
                }
                drop(permits);
            }));
        }
        std::future::pending().await
    }
}

fn run_and_discard(engine: &Engine, database: &Database, job: &Job, session: Session) {
    let (stream, now) = (Stream::new(database, session), database.runtime.get_monotonic_time());
    let mut execution = Execution {
        replay_snapshot: Some(job.volume.get_latest_snapshot()),
        ..Execution::new(engine, database, job, stream, now)
    };
    metrics::counter!("flotilla_sql_dry_runs_total").increment(1);
    // Dropping the connection discards what it has committed. The real run reports any error.
    drop(execution.run_requests(&job.plan.pipeline.requests));
}
