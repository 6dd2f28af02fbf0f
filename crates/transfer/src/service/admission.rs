//! Decides when a transfer may run. Transfers wait in the order of their arrival.

use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::TransferConfig;
use super::regions::CONCURRENT_REGION_COUNT;
use crate::TransferError;

#[derive(Clone, Copy)]
pub(super) enum TransferKind {
    /// Its client decides how long it runs, as for an export.
    Import,
    AdminExport,
    /// An export with a database's token.
    TokenStream,
    /// Depends on no client, so it does not wait for those that do.
    Fork,
    /// Of a replica. It holds one region, a quarter of what the others do.
    Pull,
}

/// The transfers of one kind.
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
}

impl Admission {
    pub fn new(config: &TransferConfig) -> Self {
        let create_gate = |count| Arc::new(Semaphore::new(count));
        let create_queue = |gates, timeout| Queue {
            admission: create_gate(config.max_running_count + config.max_waiting_count),
            gates,
            timeout,
        };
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
        }
    }

    /// Returns the permits that the transfer holds while it runs.
    pub async fn acquire_permits(
        &self,
        runtime: &Runtime,
        kind: TransferKind,
    ) -> Result<Vec<OwnedSemaphorePermit>, TransferError> {
        let queue = match kind {
            TransferKind::Import => &self.imports,
            TransferKind::AdminExport => &self.admin_exports,
            TransferKind::TokenStream => &self.token_streams,
            TransferKind::Fork => &self.forks,
            TransferKind::Pull => &self.pulls,
        };
        let acquisition = async {
            let mut permits = vec![queue.admission.clone().try_acquire_owned().ok()?];
            for gate in &queue.gates {
                permits.push(gate.clone().acquire_owned().await.ok()?);
            }
            Some(permits)
        };
        let permits = runtime.run_with_timeout(queue.timeout, acquisition).await;
        permits.flatten().ok_or(TransferError::Busy)
    }
}
