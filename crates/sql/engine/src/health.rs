//! Shows whether the node can run SQL at all.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_runtime::{Pool, is_memory_exhausted};
use tokio::sync::Mutex;

use crate::Engine;

/// A database that holds this little is the last to be refused.
const PROBE_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Health {
    has_success: AtomicBool,
    /// Held until a probe's job has run, so that blocked probes take only one thread.
    probe_lock: Arc<Mutex<()>>,
}

impl Health {
    pub fn record_success(&self) {
        // A store for each job would pass the cache line between the cores.
        if !self.has_success.load(Relaxed) {
            self.has_success.store(true, Relaxed);
        }
    }
}

impl Engine {
    /// Returns whether the job of any request has ended since the last call, and could get memory. Its result does
    /// not matter: after a node's shards have moved, all jobs in its queue fail.
    pub fn take_success(&self) -> bool {
        self.health.has_success.swap(false, Relaxed) && !is_memory_exhausted()
    }

    /// Takes the path of a request: a foreground task, a job, the engine's locks, and memory.
    pub async fn run_probe(self: &Arc<Self>) -> bool {
        let (engine, guard) = (self.clone(), self.health.probe_lock.clone().lock_owned().await);
        let job = move || {
            let _guard = guard;
            engine.get_database_count();
            engine.pool.get_connection_count();
            engine.budget.create_account().create_reservation().resize(PROBE_BYTES).is_ok()
        };
        let runtime = self.runtime.clone();
        self.runtime.run_on(Pool::Foreground, async move { runtime.run_blocking(job).await }).await
    }
}
