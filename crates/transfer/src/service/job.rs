//! The resources and limits of one transfer.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, NodeError, Operation, Reply, Request};
use flotilla_runtime::{Pool, Runtime};
use flotilla_sqlite::MemoryBudget;
use tokio::sync::{OwnedSemaphorePermit, watch};

use super::admission::TransferKind;
use super::directory::{TemporaryFile, create_temporary_file};
use super::{RequestExecutor, TransferConfig, Transfers};
use crate::{Supervisor, TransferError};

const MAX_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(200);
const ACCESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DISK_CHECK_INTERVAL_MS: u64 = 20;

pub(super) struct Job {
    /// The task group of this transfer alone.
    pub runtime: Runtime,
    pub config: Arc<TransferConfig>,
    /// For the requests that must outlive a cancellation.
    pub process_runtime: Runtime,
    executor: Arc<dyn RequestExecutor>,
    credential: Credential,
    /// Precedes the wait for permits.
    arrival_time: Duration,
    start_time: Duration,
    heap_budget: Arc<MemoryBudget>,
    /// The error with which the owner has stopped the transfer.
    refusal: watch::Sender<Option<NodeError>>,
    /// Held until the last task and thread of the transfer has ended.
    _permits: Vec<OwnedSemaphorePermit>,
    _job_counter: Arc<()>,
}

/// The caller's reference to a job, without which the job is cancelled.
pub(super) struct JobGuard {
    pub job: Arc<Job>,
    pub cancellation: CancellationGuard,
}

pub(super) struct CancellationGuard(Runtime);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

impl Transfers {
    pub(super) async fn start_job(
        &self,
        executor: Arc<dyn RequestExecutor>,
        credential: Credential,
        kind: TransferKind<'_>,
    ) -> Result<JobGuard, TransferError> {
        let arrival_time = self.runtime.get_monotonic_time();
        let permits = self.admission.acquire_permits(&self.runtime, kind).await?;
        let job = Arc::new(Job {
            runtime: self.runtime.create_child(),
            config: self.config.clone(),
            process_runtime: self.runtime.clone(),
            executor,
            credential,
            arrival_time,
            start_time: self.runtime.get_monotonic_time(),
            heap_budget: self.heap_budget.clone(),
            refusal: watch::Sender::default(),
            _permits: permits,
            _job_counter: self.job_counter.clone(),
        });
        Ok(JobGuard { cancellation: CancellationGuard(job.runtime.clone()), job })
    }
}

impl JobGuard {
    /// Runs `task` off the threads that serve clients.
    pub async fn run_in_background<T, F>(&self, task: impl FnOnce(Arc<Job>) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        self.job.runtime.run_on(Pool::Background, task(self.job.clone())).await
    }
}

impl Job {
    pub fn send_request(
        &self,
        database: &DatabaseName,
        operation: Operation,
        body: Bytes,
    ) -> impl Future<Output = Result<Reply, NodeError>> + use<> {
        self.executor.clone().execute_request(Request {
            database: database.clone(),
            credential: self.credential.clone(),
            idempotency_key: None,
            operation,
            body,
        })
    }

    /// Sends a request that has no visible effect, so that an unknown outcome is only a failure.
    pub async fn send_repeatable_request(
        &self,
        database: &DatabaseName,
        operation: Operation,
        body: Bytes,
    ) -> Result<Reply, NodeError> {
        loop {
            self.check_deadline()?;
            match self.send_request(database, operation.clone(), body.clone()).await {
                Err(error) if error.is_outcome_unknown() => {
                    let cause = format!("the transfer lost contact with the owner of {database}");
                    return Err(NodeError::new(ErrorCode::TransferLost, cause));
                }
                // Transfers through other nodes occupy the owner. The limit on a tenant's is final.
                Err(error)
                    if error.code == ErrorCode::TooManyTransfers
                        && matches!(self.credential, Credential::Admin) =>
                {
                    self.runtime.sleep_with_jitter(RETRY_DELAY).await;
                    if self.runtime.is_cancelled() {
                        return Err(error);
                    }
                }
                result => return result,
            }
        }
    }

    /// Repeats `attempt` while it fails because its database moved to another node.
    pub async fn retry_lost_transfer<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, NodeError>
    where
        F: Future<Output = Result<T, NodeError>>,
    {
        for _ in 1..MAX_ATTEMPT_COUNT {
            match attempt().await {
                Err(error) if error.code == ErrorCode::TransferLost => {
                    tracing::info!(%error, "restarting a transfer");
                    self.runtime.sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
        attempt().await
    }

    /// Stops the export of `database` once its owner refuses it. A dump computes on a local copy, and a slow client reads
    /// from buffers, so neither sends a request that the owner could refuse.
    pub fn supervise_export(self: &Arc<Self>, database: DatabaseName) {
        use ErrorCode::{AuthInvalid, Blocked, DatabaseNotFound, TransferCancelled, Unauthorized};
        // It must not keep the permits of a job that has ended.
        let (job, runtime, arrival_time) =
            (Arc::downgrade(self), self.runtime.clone(), self.arrival_time);
        self.runtime.spawn(Pool::Background, async move {
            loop {
                runtime.sleep(ACCESS_CHECK_INTERVAL).await;
                let operation =
                    Operation::CheckExport { elapsed_time: runtime.get_elapsed_time(arrival_time) };
                let send_request =
                    |job: Arc<Self>| job.send_request(&database, operation, Bytes::new());
                let Some(request) = job.upgrade().map(send_request) else { return };
                if let Err(error) = request.await
                    && matches!(
                        error.code,
                        AuthInvalid | Blocked | DatabaseNotFound | TransferCancelled | Unauthorized
                    )
                {
                    job.upgrade().inspect(|job| drop(job.refusal.send_replace(Some(error))));
                    return;
                }
            }
        });
    }

    /// Returns the owner's refusal in place of the `error` that it has caused.
    pub fn explain_error(&self, error: NodeError) -> NodeError {
        self.refusal.borrow().clone().unwrap_or(error)
    }

    fn check_deadline(&self) -> Result<(), TransferError> {
        if self.refusal.borrow().is_some() {
            return Err(TransferError::Cancelled);
        }
        if self.runtime.get_elapsed_time(self.start_time) > self.config.timeout {
            return Err(TransferError::Timeout(self.config.timeout));
        }
        Ok(())
    }

    /// Waits for `future`, which depends on the client.
    pub async fn wait_for_client<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> Result<T, TransferError> {
        self.check_deadline()?;
        let timeout = self.config.idle_timeout;
        let mut refusal = self.refusal.subscribe();
        tokio::select! {
            biased;
            output = self.runtime.run_with_timeout(timeout, future) => output.ok_or(TransferError::Idle(timeout)),
            _ = refusal.wait_for(Option::is_some) => Err(TransferError::Cancelled),
        }
    }

    /// Is `wait_for_client` for a blocking job.
    pub fn block_on_client<T: Send>(
        &self,
        future: impl Future<Output = T> + Send,
    ) -> Result<T, TransferError> {
        self.runtime.block_on(self.wait_for_client(future)).ok_or(TransferError::Cancelled)?
    }

    /// Runs `call` in a blocking job, which keeps the transfer's permits. On a stalled disk, a task would block one of
    /// the few threads that also upload commits and claim shards.
    pub async fn access_disk<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce(&Self) -> Result<T, TransferError> + Send + 'static,
    ) -> Result<T, TransferError> {
        let job = self.clone();
        self.runtime.run_blocking(move || call(&job)).await
    }

    pub async fn create_file(
        self: &Arc<Self>,
        size_bytes: u64,
    ) -> Result<TemporaryFile, TransferError> {
        self.access_disk(move |job| {
            job.check_free_space(size_bytes)?;
            create_temporary_file(&job.process_runtime, &job.config.directory)
        })
        .await
    }

    /// Returns an error unless `additional_bytes` fit in the directory for temporary files.
    pub fn check_free_space(&self, additional_bytes: u64) -> Result<(), TransferError> {
        let volume = rustix::fs::statvfs(&self.config.directory).map_err(std::io::Error::from)?;
        let free_bytes = volume.f_bavail.saturating_mul(volume.f_frsize);
        if free_bytes.saturating_sub(additional_bytes) < self.config.min_free_bytes {
            return Err(TransferError::DiskFull);
        }
        Ok(())
    }

    /// Returns the supervisor of a blocking job that works on `path`, which may grow to `max_bytes`.
    pub fn create_supervisor(self: &Arc<Self>, path: PathBuf, max_bytes: u64) -> Supervisor {
        let job = self.clone();
        let next_check_ms = AtomicU64::new(0);
        let check = move || {
            job.runtime.yield_blocking();
            let elapsed_ms = job.runtime.get_elapsed_time(job.start_time).as_millis() as u64;
            if elapsed_ms < next_check_ms.load(Ordering::Relaxed) {
                return Ok(());
            }
            next_check_ms.store(elapsed_ms + DISK_CHECK_INTERVAL_MS, Ordering::Relaxed);
            if job.runtime.is_cancelled() {
                return Err(TransferError::Cancelled);
            }
            job.check_deadline()?;
            job.check_free_space(0)?;
            check_size(path.metadata()?.len(), max_bytes)
        };
        Supervisor::new(check).with_heap_budget(&self.heap_budget)
    }
}

pub(super) fn check_size(size_bytes: u64, max_bytes: u64) -> Result<(), TransferError> {
    if size_bytes > max_bytes {
        return Err(TransferError::TooLarge(format!(
            "the database exceeds its size limit; max_size_bytes is {max_bytes}"
        )));
    }
    Ok(())
}
