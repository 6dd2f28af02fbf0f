//! Fetches the pages of a write while it waits for the write lock, by running it on a state that is
//! discarded. Under the lock, the writes of a cold database would miss one page per store round trip.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_runtime::Pool;
use flotilla_sqlite::Session;

use super::Execution;
use crate::Engine;
use crate::database::Database;
use crate::job::Job;
use crate::plan::Plan;
use crate::stream::Stream;

/// Each holds a thread and a connection.
pub(crate) const MAX_DRY_RUNS_PER_DATABASE: usize = 32;
pub(crate) const MAX_DRY_RUNS: usize = 128;

impl Engine {
    /// Starts a dry run of `job`, which has `body`, once the database has a cache miss. Drop the future when
    /// the job is admitted.
    pub(crate) async fn start_dry_run_on_miss(
        self: &Arc<Self>,
        database: &Arc<Database>,
        job: &Job,
        body: Bytes,
        session: Session,
    ) -> Infallible {
        let miss = database.miss_signal.notified();
        if database.page_wait_count.get_value() == 0 {
            miss.await;
        }
        let database_permit = database.dry_run_permits.clone().acquire_owned().await;
        let permits = (database_permit, self.dry_run_permits.clone().acquire_owned().await);
        if let Ok(plan) = Plan::decode(job.endpoint, &body) {
            let job = Job { volume: job.volume.clone(), plan, ..*job };
            let (engine, database) = (self.clone(), database.clone());
            self.runtime.spawn(Pool::Foreground, async move {
                let runtime = engine.runtime.clone();
                runtime
                    .run_blocking(move || run_and_discard(&engine, &database, &job, session))
                    .await;
                drop(permits);
            });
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
