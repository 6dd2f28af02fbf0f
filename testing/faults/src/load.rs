use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use flotilla_checker::{Outcome, Workload};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::ClusterClient;

const MAX_CONCURRENT_OPERATIONS: usize = 400;

/// Starts operations at a fixed rate, whether or not earlier ones have completed.
pub(crate) struct Load {
    stop_token: CancellationToken,
    task: AbortOnDropHandle<()>,
}

impl Load {
    pub fn start(
        workload: Arc<Workload>,
        client: Arc<ClusterClient>,
        operations_per_second: u32,
        success_count: Arc<AtomicU64>,
    ) -> Self {
        let stop_token = CancellationToken::new();
        let token = stop_token.clone();
        let task = tokio::spawn(async move {
            let mut interval =
                tokio::time::interval(Duration::from_secs(1) / operations_per_second);
            interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
            let mut operations = JoinSet::new();
            while token.run_until_cancelled(interval.tick()).await.is_some() {
                while let Some(result) = operations.try_join_next() {
                    result.expect("an operation panicked");
                }
                if operations.len() < MAX_CONCURRENT_OPERATIONS {
                    let (workload, client) = (workload.clone(), client.clone());
                    let success_count = success_count.clone();
                    operations.spawn(async move {
                        if workload.run_operation(&*client).await == Outcome::Succeeded {
                            success_count.fetch_add(1, Ordering::Relaxed);
                        }
                    });
                }
            }
            operations.join_all().await;
        });
        Self { stop_token, task: AbortOnDropHandle::new(task) }
    }

    /// Waits for the operations in progress.
    pub async fn stop(self) -> Result<()> {
        self.stop_token.cancel();
        Ok(self.task.await?)
    }
}
