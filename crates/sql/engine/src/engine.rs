use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::{Pool, Runtime};
use flotilla_sqlite::{MemoryBudget, Reservation};
use foldhash::fast::FixedState;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use crate::ErrorCode;
use crate::admission::NodeResources;
use crate::baton::{
    ABORT_PREFIX, Baton, ROLLBACK_PREFIX, decode_transaction_baton, generate_stream_id,
};
use crate::connection_pool::ConnectionPool;
use crate::cursors::CursorTable;
use crate::database::Database;
use crate::expiry::{ExpiryGuard, run_expiry};
use crate::health::Health;
use crate::interruption::{AdmittedJob, ThreadPermits};
use crate::job::Job;
use crate::plan::Plan;
use crate::refusal::{continues_transaction, ends_with_transaction_baton};
use crate::stream::{Stream, Transaction};
use crate::{
    Access, Committer, Endpoint, EngineConfig, SessionState, SqlError, SqlOutcome, SqlRequest,
    Volume, VolumeId, execution,
};

/// A larger body is decoded in a blocking job.
const MAX_INLINE_BODY_BYTES: usize = 32 * 1024;

/// The connections, streams and write locks of all databases of one node incarnation.
pub struct Engine {
    pub(crate) runtime: Runtime,
    pub(crate) config: EngineConfig,
    pub(crate) pool: ConnectionPool,
    pub(crate) budget: Arc<MemoryBudget>,
    pub(crate) health: Health,
    pub(crate) cursors: CursorTable,
    /// No tenant chooses a key, and the simulator needs a deterministic order.
    pub(crate) databases: RwLock<HashMap<VolumeId, Arc<Database>, FixedState>>,
    pub(crate) volumes_with_streams: Mutex<BTreeSet<VolumeId>>,
    next_pool_key: AtomicU64,
    pub(crate) is_draining: AtomicBool,
    pub(crate) resources: Arc<NodeResources>,
    pub(crate) thread_permits: ThreadPermits,
    pub(crate) unread_pushes: execution::UnreadPushes,
}

impl Engine {
    /// Starts an engine whose work ends when `runtime` is cancelled.
    pub fn start(runtime: Runtime, config: EngineConfig) -> Arc<Self> {
        let budget = MemoryBudget::with_scratch_space(config.memory, config.scratch_space.clone());
        let engine = Arc::new(Self {
            runtime: runtime.clone(),
            pool: ConnectionPool::new(budget.clone(), &config),
            budget,
            health: Health::default(),
            thread_permits: ThreadPermits::new(&config),
            config,
            cursors: CursorTable::default(),
            databases: RwLock::default(),
            volumes_with_streams: Mutex::default(),
            next_pool_key: AtomicU64::new(0),
            is_draining: AtomicBool::new(false),
            resources: NodeResources::new(runtime.clone()),
            unread_pushes: Default::default(),
        });
        runtime.spawn(Pool::Background, run_expiry(runtime.clone(), Arc::downgrade(&engine)));
        engine
    }

    /// Executes `request`. The caller polls the future to completion, unless the runtime is cancelled.
    /// If the baton is inside a transaction, `on_continuation` is called before any statement runs.
    pub async fn execute(
        self: &Arc<Self>,
        volume: Arc<dyn Volume>,
        request: SqlRequest,
        committer: Committer,
        on_continuation: impl FnOnce(),
    ) -> Result<SqlOutcome, SqlError> {
        let SqlRequest { options, access, body, abandonment } = request;
        let volume_id = volume.get_id();
        let database = self.get_database(volume_id);
        let _expiry_guard = ExpiryGuard { engine: self, volume_id, database: database.clone() };
        let arrival_time = self.runtime.get_monotonic_time();
        let (plan, mut reservation) =
            self.decode(&database, options.endpoint, body, arrival_time).await?;
        let mut baton = match &plan.pipeline.baton {
            Some(text) => Some(accept_baton(text, &database, volume_id, access)?),
            None => replace_lost_baton(options.session, &database),
        };
        if baton.is_some_and(|baton| baton.has_transaction) {
            on_continuation();
        }
        if let Some(cursor) = baton.and_then(|baton| database.streams.lock().find_cursor(&baton)) {
            let wait = Box::pin(abandonment.run_until_cancelled(cursor.wait_for_stream()));
            wait.await.ok_or_else(SqlError::for_abandonment)?;
        }
        let stream = match &mut baton {
            Some(baton) => {
                let mut streams = database.streams.lock();
                let orphaned_stream = streams.remove_orphaned_state(baton, access, &plan);
                // An error would replace that of the lost request, which may have been a COMMIT.
                if baton.has_transaction
                    && streams.is_baton_used(baton, access)
                    && plan.is_rollback()
                {
                    baton.stream_id = generate_stream_id(&self.runtime);
                }
                let stream = streams.take(baton, access, &database, arrival_time);
                drop((streams, orphaned_stream));
                stream
            }
            None => Ok(Stream::new(&database, options.session.create_session())),
        };
        let has_lost_stream = !stream
            .as_ref()
            .is_ok_and(|stream| !matches!(stream.transaction, Transaction::Aborted(_)));
        let (first_outcome_sender, admission) = Default::default();
        let job = Job {
            volume,
            plan,
            options,
            access,
            baton,
            has_lost_stream,
            first_outcome_sender,
            admission,
        };
        let mut stream = match stream {
            Ok(stream) => stream,
            Err(error) => return job.reject(self, &database, &error),
        };
        drop(stream.release_restorable_memory(&database));
        if job.plan.is_stream_close && stream.connection.is_none() {
            // It makes no call into SQLite, so it needs no thread and joins no queue.
            return execution::run_to_end(self, &database, &job, stream, committer);
        }
        let deadline = arrival_time + self.config.queue_timeout;
        let admission =
            self.admit_request(&database, &job, &mut stream, &mut reservation, deadline);
        // A transaction that began for a caller that has left would block writers until its timeout.
        let admission = abandonment.run_until_cancelled(admission).await;
        *job.admission.lock() = match admission.unwrap_or_else(|| Err(SqlError::for_abandonment()))
        {
            Ok(admission) => admission,
            Err(error) => return job.refuse(self, &database, Some(stream), error),
        };
        if job.options.allows_streaming {
            let (sender, first_outcome) = oneshot::channel();
            *job.first_outcome_sender.lock() = Some(sender);
            let request = AdmittedJob::new(database, job, reservation);
            let run = Box::pin(self.run_job(request, stream, committer, &abandonment, deadline));
            // A job that has streamed may end before this task runs.
            let mut first_outcome = first_outcome.fuse();
            return tokio::select! {
                biased;
                Ok(outcome) = &mut first_outcome => Ok(outcome),
                result = run => first_outcome.now_or_never().and_then(Result::ok).map_or(result, Ok),
            };
        }
        let request = AdmittedJob::new(database, job, reservation);
        self.run_job(request, stream, committer, &abandonment, deadline).await
    }

    /// Aborts the volume's statements and transactions and drops its connections, without blocking.
    pub fn close_volume(&self, id: VolumeId) {
        self.cursors.close_volume(id);
        let Some(database) = self.databases.write().remove(&id) else { return };
        database.runtime.cancel();
        let streams = std::mem::take(&mut *database.streams.lock());
        let connections = self.pool.remove_database(&database);
        self.runtime.spawn(Pool::Background, async move { drop((streams, connections)) });
    }

    /// Returns a guard that excludes the volume's writers, or `None` after `timeout` or once the volume is closed. It is
    /// for a commit that no connection makes, which must change the file's change counter and its schema cookie.
    pub async fn lock_writes(
        &self,
        id: VolumeId,
        timeout: Duration,
    ) -> Option<impl Send + Sync + use<>> {
        let (database, deadline) =
            (self.get_database(id), self.runtime.get_monotonic_time() + timeout);
        let permit = database
            .acquire_permit(&database.writer_queue, false, deadline, "the write lock")
            .await;
        Some((permit.ok()?, database))
    }

    /// Rolls back the transaction that `baton` would continue, if any.
    pub fn abort_transaction(&self, id: VolumeId, baton: &str) {
        let database = self.databases.read().get(&id).cloned();
        if let Some((database, baton)) = database.zip(decode_transaction_baton(baton)) {
            let stream = database.streams.lock().remove_state(&baton);
            drop(stream);
        }
    }

    /// Returns whether a stream of the volume is inside a transaction, between or during requests.
    pub fn has_open_transaction(&self, id: VolumeId) -> bool {
        let databases = self.databases.read();
        databases.get(&id).is_some_and(|database| database.transaction_count.get_value() > 0)
    }

    /// Returns the memory of connections, requests, uncommitted pages and large responses.
    pub fn get_memory_bytes(&self) -> usize {
        self.budget.get_used_bytes()
    }

    /// Returns the number of databases for which the engine holds any state.
    pub fn get_database_count(&self) -> usize {
        self.databases.read().len()
    }

    pub(crate) fn get_database(&self, id: VolumeId) -> Arc<Database> {
        if let Some(database) = self.databases.read().get(&id) {
            return database.clone();
        }
        let create_database = || Arc::new(self.create_database());
        self.databases.write().entry(id).or_insert_with(create_database).clone()
    }

    fn create_database(&self) -> Database {
        let (runtime, budget) = (self.runtime.create_child(), &self.budget);
        let pool_key = self.next_pool_key.fetch_add(1, Relaxed);
        Database::new(runtime, pool_key, budget.create_account(), &self.resources, &self.config)
    }

    async fn decode(
        &self,
        database: &Database,
        endpoint: Endpoint,
        body: Bytes,
        arrival_time: Duration,
    ) -> Result<(Plan, Reservation), SqlError> {
        self.check_overload(database, &body)?;
        let mut reservation = database.account.create_queue_reservation();
        if body.len() <= MAX_INLINE_BODY_BYTES {
            return Ok((Plan::decode(endpoint, &body)?, reservation));
        }
        reservation.resize(body.len())?;
        let deadline = arrival_time + self.config.queue_timeout;
        // A search of the whole body would block this thread, and the baton is its first or its last field.
        let may_be_shed = !continues_transaction(&body[..MAX_INLINE_BODY_BYTES])
            && !ends_with_transaction_baton(&body[body.len() - MAX_INLINE_BODY_BYTES..]);
        let _permit = database
            .acquire_permit(&database.decoder_queue, may_be_shed, deadline, "a thread")
            .await?;
        let decode_body = move || {
            reservation.resize(Plan::estimate_decoding_bytes(&body))?;
            let plan = Plan::decode(endpoint, &body)?;
            reservation.shrink(plan.size_bytes);
            Ok((plan, reservation))
        };
        self.runtime.run_blocking(decode_body).await
    }
}

/// Returns the baton of an unknown stream, if `state` has more than a new stream can restore. `StreamTable::take`
/// reports that as lost.
fn replace_lost_baton(state: SessionState, database: &Database) -> Option<Baton> {
    let SessionState { has_transaction, has_temporary_objects, .. } = state;
    (has_transaction || has_temporary_objects).then(|| Baton {
        stream_id: generate_stream_id(&database.runtime),
        nonce: Default::default(),
        has_transaction,
        has_temporary_objects,
        session: state.create_session(),
    })
}

/// Decodes a baton. For one with `ABORT_PREFIX`, it rolls back the stream and returns the baton of an
/// unknown stream, whose transaction `StreamTable::take` reports as lost. With `ROLLBACK_PREFIX`, that stream
/// has no transaction.
fn accept_baton(
    text: &str,
    database: &Database,
    volume_id: VolumeId,
    access: Access,
) -> Result<Baton, SqlError> {
    let aborted_text = text.strip_prefix([ABORT_PREFIX, ROLLBACK_PREFIX]);
    let baton = Baton::decode(aborted_text.unwrap_or(text), volume_id.database_id, access);
    let baton = baton.ok_or_else(|| {
        let message = "the baton was not issued for this database and access level";
        SqlError::refuse(ErrorCode::BatonInvalid, message)
    })?;
    if aborted_text.is_none() {
        return Ok(baton);
    }
    let stream = database.streams.lock().close(&baton.stream_id);
    drop(stream);
    let has_transaction = baton.has_transaction && !text.starts_with(ROLLBACK_PREFIX);
    Ok(Baton { stream_id: generate_stream_id(&database.runtime), has_transaction, ..baton })
}
