//! The one step of the failure rule that is no store request: the execution of SQL.

use std::sync::Arc;
use std::time::Duration;

use flotilla_store::{MIN_PROBE_BYTES, Method, Progress};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::control::HEARTBEAT_INTERVAL;
use crate::health::HealthMonitor;
use crate::probe::{Objects, Step};

/// As with a download, a hand-over works without it, but ends no request's wait.
pub(crate) const SQL: Step = (Method::Get, Objects::Sql);
/// A check that has lasted this long fails `/health` even if no peer does better.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// What the failure rule needs of the SQL engine.
pub trait SqlHealth: Send + Sync {
    /// Returns whether any request has had a thread and memory since the last call.
    fn take_success(&self) -> bool;

    /// Returns whether a request would get a thread and memory. It waits for as long as that request would.
    fn run_probe(&self) -> BoxFuture<'_, bool>;
}

pub(crate) struct SqlProgress {
    engine: Arc<dyn SqlHealth>,
    /// The number of observed successes, and the time of the last.
    successes: Mutex<(u64, Duration)>,
}

impl SqlProgress {
    pub fn new(engine: Arc<dyn SqlHealth>) -> Self {
        Self { engine, successes: Mutex::default() }
    }
}

impl HealthMonitor {
    /// Any request counts, so a node with a long queue is never probed, and an idle one is once a second.
    pub fn get_sql_progress(&self) -> Progress {
        let (success_count, success_time) = &mut *self.sql.successes.lock();
        if self.sql.engine.take_success() {
            (*success_count, *success_time) =
                (*success_count + 1, self.runtime.get_monotonic_time());
        }
        let is_overdue = self.runtime.get_elapsed_time(*success_time) >= HEARTBEAT_INTERVAL;
        Progress {
            overdue_size: is_overdue.then_some(MIN_PROBE_BYTES),
            success_count: *success_count,
        }
    }

    pub async fn probe_sql(&self) -> bool {
        let is_success = self.sql.engine.run_probe().await;
        if is_success {
            self.sql.successes.lock().1 = self.runtime.get_monotonic_time();
        }
        is_success
    }

    pub fn is_sql_stalled(&self) -> bool {
        self.get_stall_time(SQL) >= STALL_TIMEOUT
    }
}
