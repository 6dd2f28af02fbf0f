//! The queues, streams and memory account of one volume.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_runtime::Runtime;
use flotilla_sqlite::MemoryAccount;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::admission::{Queue, RateState};
use crate::connection_pool::PoolKey;
use crate::dispatch::WaitingWriters;
use crate::stream_table::StreamTable;
use crate::{EngineConfig, SqlError, Volume, VolumeError};

/// The number of live `CounterGuard`s.
#[derive(Default)]
pub(crate) struct Counter(Arc<AtomicUsize>);

pub(crate) struct CounterGuard(Arc<AtomicUsize>);

impl Counter {
    pub fn get_value(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn increment(&self) -> CounterGuard {
        self.0.fetch_add(1, Relaxed);
        CounterGuard(self.0.clone())
    }
}

impl Drop for CounterGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

pub(crate) struct WriteLock {
    _permit: OwnedSemaphorePermit,
    pub acquisition_time: Duration,
}

pub(crate) struct Database {
    /// Cancelled when the volume is closed.
    pub runtime: Runtime,
    pub pool_key: PoolKey,
    pub account: Arc<MemoryAccount>,
    pub streams: Mutex<StreamTable>,
    pub request_count: Counter,
    pub transaction_count: Counter,
    pub waiting_writer_count: Counter,
    pub waiting_upgrade_count: Counter,
    pub waiting_writers: Mutex<WaitingWriters>,
    pub writer_queue: Queue,
    pub reader_queue: Queue,
    pub rate_state: RateState,
    // Tokio's semaphores are first in, first out.
    write_lock: Arc<Semaphore>,
    pub reader_permits: Arc<Semaphore>,
    /// For open transactions, which must not wait behind new requests.
    pub transaction_permits: Arc<Semaphore>,
    pub decoder_permits: Arc<Semaphore>,
    pub stream_permits: Arc<Semaphore>,
}

impl Database {
    pub fn new(
        runtime: Runtime,
        pool_key: PoolKey,
        account: Arc<MemoryAccount>,
        config: &EngineConfig,
    ) -> Self {
        let create_semaphore = |permit_count| Arc::new(Semaphore::new(permit_count));
        Self {
            runtime,
            pool_key,
            account,
            streams: Mutex::default(),
            request_count: Counter::default(),
            transaction_count: Counter::default(),
            waiting_writer_count: Counter::default(),
            waiting_upgrade_count: Counter::default(),
            waiting_writers: Mutex::default(),
            writer_queue: Queue::default(),
            reader_queue: Queue::default(),
            rate_state: RateState::default(),
            write_lock: create_semaphore(1),
            reader_permits: create_semaphore(config.max_readers_per_database),
            transaction_permits: create_semaphore(config.max_readers_per_database),
            decoder_permits: create_semaphore(1),
            stream_permits: create_semaphore(config.max_streams_per_database),
        }
    }

    pub async fn wait_for_write_capacity(
        &self,
        volume: &dyn Volume,
        deadline: Duration,
    ) -> Result<(), SqlError> {
        if !self.wait_until(deadline, "write capacity", volume.wait_for_write_capacity()).await? {
            let message = "checkpoints are behind, and too many writes are waiting; retry later";
            return Err(SqlError::refuse(429, "OVERLOADED", message));
        }
        Ok(())
    }

    pub async fn acquire_write_lock(&self, deadline: Duration) -> Result<WriteLock, SqlError> {
        let _waiting_writer = self.waiting_writer_count.increment();
        let permit = self.acquire_permit(&self.write_lock, deadline, "the write lock").await?;
        Ok(WriteLock { _permit: permit, acquisition_time: self.runtime.get_monotonic_time() })
    }

    pub async fn acquire_permit(
        &self,
        semaphore: &Arc<Semaphore>,
        deadline: Duration,
        resource_name: &str,
    ) -> Result<OwnedSemaphorePermit, SqlError> {
        let permit = self.wait_until(deadline, resource_name, semaphore.clone().acquire_owned());
        Ok(permit.await?.expect("the semaphore is never closed"))
    }

    async fn wait_until<T>(
        &self,
        deadline: Duration,
        resource_name: &str,
        future: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        let mut future = pin!(future);
        // Most requests do not wait, and need no timer.
        if let Some(output) = futures::future::poll_immediate(future.as_mut()).await {
            return Ok(output);
        }
        let timeout = deadline.saturating_sub(self.runtime.get_monotonic_time());
        let output =
            self.runtime.run_until_cancelled(self.runtime.run_with_timeout(timeout, future));
        output.await.ok_or(VolumeError::Closed)?.ok_or_else(|| {
            let message = format!("the request timed out while it waited for {resource_name}");
            SqlError::refuse(503, "QUEUE_TIMEOUT", message)
        })
    }
}
