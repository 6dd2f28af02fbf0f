//! The queues, streams and memory account of one volume.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use flotilla_runtime::Runtime;
use flotilla_sqlite::MemoryAccount;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::activity::Activity;
use crate::admission::{DatabaseUsage, NodeResources, Permit, Queue};
use crate::connection_pool::PoolKey;
use crate::retained_connections::DatabaseCache;
use crate::stream_table::StreamTable;
use crate::suspension::MAX_SUSPENDED_REQUESTS;
use crate::{EngineConfig, ErrorCode, SqlError, Volume, VolumeError};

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
    _permit: Permit,
    /// Later by the time that `exempt_execution` has exempted.
    pub acquisition_time: Duration,
}

impl WriteLock {
    /// Exempts a request from the limit on holding a contended lock, for up to the time by which its database's
    /// statement timeout exceeds the node's. A migration could otherwise not end beside any other writer.
    pub fn exempt_execution(
        &mut self,
        volume: &dyn Volume,
        config: &EngineConfig,
        deadline: Duration,
        now: Duration,
    ) {
        let timeout = volume.get_statement_timeout(config.statement_timeout);
        let execution_time = (now + timeout).saturating_sub(deadline);
        self.acquisition_time +=
            execution_time.min(timeout.saturating_sub(config.statement_timeout));
    }
}

pub(crate) struct Database {
    /// Cancelled when the volume is closed.
    pub runtime: Runtime,
    pub pool_key: PoolKey,
    pub cache: Arc<Mutex<DatabaseCache>>,
    /// The last commit that may have changed the schema or its statistics. ANALYZE keeps the schema cookie.
    pub last_schema_change_id: AtomicU64,
    pub account: Arc<MemoryAccount>,
    pub activity: Activity,
    pub cancellation_signal: Notify,
    pub streams: Mutex<StreamTable>,
    pub creation_time: Duration,
    pub usage: DatabaseUsage,
    pub request_count: Counter,
    pub transaction_count: Counter,
    /// Those that have begun during a drain.
    pub late_transaction_count: Counter,
    /// Its one permit is the write lock.
    pub writer_queue: Arc<Queue>,
    pub reader_queue: Arc<Queue>,
    /// For open transactions, which must not wait behind new requests.
    pub transaction_queue: Arc<Queue>,
    pub decoder_queue: Arc<Queue>,
    /// For the requests that a cache miss has suspended.
    pub fetch_queue: Arc<Queue>,
    pub stream_permits: Arc<Semaphore>,
}

impl Database {
    pub fn new(
        runtime: Runtime,
        pool_key: PoolKey,
        account: Arc<MemoryAccount>,
        resources: &Arc<NodeResources>,
        config: &EngineConfig,
    ) -> Self {
        let create_queue = |permit_count| Queue::new(&runtime, resources, permit_count);
        Self {
            writer_queue: create_queue(1),
            reader_queue: create_queue(config.max_readers_per_database),
            transaction_queue: create_queue(config.max_readers_per_database),
            decoder_queue: create_queue(1),
            fetch_queue: create_queue(MAX_SUSPENDED_REQUESTS),
            stream_permits: Arc::new(Semaphore::new(config.max_streams_per_database)),
            creation_time: runtime.get_monotonic_time(),
            usage: DatabaseUsage::default(),
            runtime,
            pool_key,
            cache: Arc::default(),
            last_schema_change_id: AtomicU64::new(0),
            account,
            activity: Activity::default(),
            cancellation_signal: Notify::new(),
            streams: Mutex::default(),
            request_count: Counter::default(),
            transaction_count: Counter::default(),
            late_transaction_count: Counter::default(),
        }
    }

    pub async fn acquire_write_lock(
        &self,
        volume: &dyn Volume,
        may_be_shed: bool,
        deadline: Duration,
    ) -> Result<WriteLock, SqlError> {
        let queue = &self.writer_queue;
        let permit = self.acquire_permit(queue, may_be_shed, deadline, "the write lock").await?;
        self.create_write_lock(permit, volume, deadline).await
    }

    /// Waits for write capacity with the `permit` of `writer_queue`, so that only the first of the database's writers does.
    pub async fn create_write_lock(
        &self,
        permit: Permit,
        volume: &dyn Volume,
        deadline: Duration,
    ) -> Result<WriteLock, SqlError> {
        if !self.wait_until(deadline, "write capacity", volume.wait_for_write_capacity()).await? {
            let message = "checkpoints are behind, and too many writes are waiting; retry later";
            return Err(SqlError::refuse(ErrorCode::Overloaded, message));
        }
        Ok(WriteLock { _permit: permit, acquisition_time: self.runtime.get_monotonic_time() })
    }

    pub async fn acquire_permit(
        &self,
        queue: &Arc<Queue>,
        may_be_shed: bool,
        deadline: Duration,
        resource_name: &str,
    ) -> Result<Permit, SqlError> {
        self.wait_until(deadline, resource_name, queue.acquire_permit(may_be_shed)).await?
    }

    pub async fn wait_until<T>(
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
            SqlError::refuse(ErrorCode::QueueTimeout, message)
        })
    }
}
