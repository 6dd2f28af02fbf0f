//! Decides when a transfer may run. Transfers wait in the order of their arrival.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::DatabaseName;
use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::TransferConfig;
use super::regions::CONCURRENT_REGION_COUNT;
use crate::TransferError;

#[derive(Clone, Copy)]
pub(super) enum TransferKind<'a> {
    /// Its client decides how long it runs, as for an export.
    Import,
    AdminExport,
    /// An export with a token of this database.
    TokenStream(&'a DatabaseName),
    /// Depends on no client, so it does not wait for those that do.
    Fork,
    /// Of a replica. It holds one region, a quarter of what the others do.
    Pull,
}

/// The transfers of one kind.
#[derive(Clone)]
struct Queue {
    /// One permit for each transfer that runs or waits.
    admission: Arc<Semaphore>,
    /// A transfer runs once it has a permit of each.
    gates: Vec<Arc<Semaphore>>,
    timeout: Duration,
}

pub(super) struct Admission {
    imports: Queue,
    admin_exports: Queue,
    token_streams: Queue,
    forks: Queue,
    pulls: Queue,
    /// The exports of a database's tokens pass its own queue first, so they take one slot of `token_streams`.
    database_queues: Mutex<BTreeMap<DatabaseName, Queue>>,
    queue_length: usize,
}

impl Admission {
    pub fn new(config: &TransferConfig) -> Self {
        let create_gate = |count| Arc::new(Semaphore::new(count));
        let queue_length = config.max_running_count + config.max_waiting_count;
        let create_queue =
            |gates, timeout| Queue { admission: create_gate(queue_length), gates, timeout };
        let streams = create_gate(config.max_running_count);
        // Exports leave a slot to the imports that may read them. Each kind has at most half of the slots, so its
        // own pipelines never wait, and tenants with slow downloads cannot block the admin.
        let half_count = config.max_running_count.div_ceil(2);
        let exports = create_gate((config.max_running_count - 1).max(half_count + 1));
        let create_export_gates =
            || vec![create_gate(half_count), exports.clone(), streams.clone()];
        let imports = create_queue(vec![streams.clone()], config.timeout);
        let admin_exports =
            Queue { admission: imports.admission.clone(), gates: create_export_gates(), ..imports };
        Self {
            imports,
            admin_exports,
            token_streams: create_queue(create_export_gates(), config.idle_timeout),
            forks: create_queue(vec![create_gate(config.max_running_count)], config.timeout),
            pulls: create_queue(
                vec![create_gate(config.max_running_count * CONCURRENT_REGION_COUNT)],
                config.idle_timeout,
            ),
            database_queues: Mutex::default(),
            queue_length,
        }
    }

    /// Returns the permits that the transfer holds while it runs.
    pub async fn acquire_permits(
        &self,
        runtime: &Runtime,
        kind: TransferKind<'_>,
    ) -> Result<Vec<OwnedSemaphorePermit>, TransferError> {
        let queue = match kind {
            TransferKind::Import => &self.imports,
            TransferKind::AdminExport => &self.admin_exports,
            TransferKind::TokenStream(_) => &self.token_streams,
            TransferKind::Fork => &self.forks,
            TransferKind::Pull => &self.pulls,
        };
        let database_queue = match kind {
            TransferKind::TokenStream(database) => Some(self.get_database_queue(database)),
            _ => None,
        };
        let acquisition = async {
            let mut permits = Vec::new();
            for queue in database_queue.iter().chain([queue]) {
                permits.push(queue.admission.clone().try_acquire_owned().ok()?);
                for gate in &queue.gates {
                    permits.push(gate.clone().acquire_owned().await.ok()?);
                }
            }
            Some(permits)
        };
        let permits = runtime.run_with_timeout(queue.timeout, acquisition).await;
        permits.flatten().ok_or(TransferError::Busy)
    }

    fn get_database_queue(&self, database: &DatabaseName) -> Queue {
        let mut queues = self.database_queues.lock();
        // Each permit and each waiting transfer has a reference.
        queues.retain(|_, queue| Arc::strong_count(&queue.admission) > 1);
        let create_queue = || Queue {
            admission: Arc::new(Semaphore::new(self.queue_length)),
            gates: vec![Arc::new(Semaphore::new(1))],
            timeout: self.token_streams.timeout,
        };
        queues.entry(database.clone()).or_insert_with(create_queue).clone()
    }
}
