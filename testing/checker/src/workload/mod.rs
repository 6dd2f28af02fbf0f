//! Produces the requests, interprets the responses, and records both.

mod config;
mod interactive;
mod keyed;
mod lifecycle;
mod pipeline;
mod revocation;
mod schema;
mod session;
mod single_request;

use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub use config::WorkloadConfig;
use session::Session;

use crate::{Client, History, OperationKind, Outcome, Report, check_history};

/// The number of databases that setup and read-back work on at once.
const DATABASE_CONCURRENCY: usize = 16;

pub fn get_database_name(database: usize) -> String {
    format!("checked-{database}")
}

/// Call `create_databases`, then `run_operation` from any number of tasks, then `read_back` and
/// `check`. An operation whose future is dropped counts as having an unknown outcome.
pub struct Workload {
    config: WorkloadConfig,
    history: Mutex<History>,
    next_sequence: AtomicU64,
    next_write_id: AtomicU64,
    seed_source: Mutex<Xoshiro256PlusPlus>,
}

impl Workload {
    pub fn new(config: WorkloadConfig) -> Self {
        assert!(
            config.deletable_database_count < config.database_count,
            "deletable_database_count {} must be less than database_count {}",
            config.deletable_database_count,
            config.database_count
        );
        Self {
            seed_source: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(config.seed)),
            config,
            history: Mutex::default(),
            next_sequence: AtomicU64::new(0),
            next_write_id: AtomicU64::new(1),
        }
    }

    pub fn get_config(&self) -> &WorkloadConfig {
        &self.config
    }

    /// Creates every database with its schema, retrying after failures.
    pub async fn create_databases(&self, client: &dyn Client) -> Result<(), String> {
        stream::iter((0..self.config.database_count).map(Ok))
            .try_for_each_concurrent(DATABASE_CONCURRENCY, |database| {
                self.start_session(client, database).create_with_retries()
            })
            .await
    }

    /// Runs one random operation of the mix on a random database.
    pub async fn run_operation(&self, client: &dyn Client) -> Outcome {
        let WorkloadConfig { database_count, deletable_database_count, .. } = self.config;
        let permanent_count = database_count - deletable_database_count;
        let (kind, database) = {
            let random = &mut *self.seed_source.lock();
            let choice = self.config.mix.choose_weighted(random, |(_, weight)| *weight);
            let kind = choice.expect("WorkloadConfig::mix must have a positive weight").0;
            let fraction: f64 = random.random();
            let pick_skewed = |count: usize| (fraction * fraction * count as f64) as usize;
            match kind {
                OperationKind::Delete if deletable_database_count == 0 => (OperationKind::Read, 0),
                OperationKind::Delete => {
                    (kind, random.random_range(permanent_count..database_count))
                }
                // A deletion also deletes the idempotency keys and the tokens of the database.
                OperationKind::IdempotentWrite
                | OperationKind::ConditionalWrite
                | OperationKind::IdempotentCommit
                | OperationKind::Revocation => (kind, pick_skewed(permanent_count)),
                _ => (kind, pick_skewed(database_count)),
            }
        };
        self.run_operation_on(client, kind, database).await
    }

    /// Runs one operation of `kind` on the database with the index `database`.
    pub async fn run_operation_on(
        &self,
        client: &dyn Client,
        kind: OperationKind,
        database: usize,
    ) -> Outcome {
        use OperationKind as Kind;
        let mut session = self.start_session(client, database);
        match kind {
            Kind::Read => session.run_read().await,
            Kind::Write | Kind::LargeWrite | Kind::MultiCommit => {
                session.run_autocommits(kind).await
            }
            Kind::Batch | Kind::FailingBatch => session.run_batch(kind).await,
            Kind::IdempotentWrite => session.run_idempotent_write().await,
            Kind::ConditionalWrite => session.run_conditional_write().await,
            Kind::IdempotentCommit => session.run_idempotent_commit().await,
            Kind::Revocation => session.run_revocation().await,
            Kind::Vacuum => session.run_vacuum().await,
            Kind::Interactive | Kind::InteractiveRollback | Kind::InteractiveRead => {
                session.run_interactive(kind).await
            }
            Kind::Create => session.run_create().await,
            Kind::Delete => session.run_recreation().await,
            Kind::Initialize => session.run_initialize().await,
            Kind::ReadBack => session.run_read_back().await,
        }
    }

    /// Reads every entry and payload of every database, and runs `PRAGMA integrity_check`.
    pub async fn read_back(&self, client: &dyn Client) {
        stream::iter(0..self.config.database_count)
            .for_each_concurrent(DATABASE_CONCURRENCY, |database| {
                self.start_session(client, database).read_back_with_retries()
            })
            .await;
    }

    /// Call this once no further request of any node can reach the store.
    pub fn record_store_outage_start(&self) {
        let mut history = self.history.lock();
        if history.store_outages.last().is_none_or(|outage| outage.end != u64::MAX) {
            history.store_outages.push(self.allocate_sequence()..u64::MAX);
        }
    }

    /// Call this before any node can reach the store again.
    pub fn record_store_outage_end(&self) {
        if let Some(outage) = self.history.lock().store_outages.last_mut() {
            outage.end = outage.end.min(self.allocate_sequence());
        }
    }

    pub fn check(&self) -> Report {
        self.inspect_history(check_history)
    }

    /// Operations are blocked while `inspect` runs.
    pub fn inspect_history<T>(&self, inspect: impl FnOnce(&History) -> T) -> T {
        inspect(&self.history.lock())
    }

    fn start_session<'a>(&'a self, client: &'a dyn Client, database: usize) -> Session<'a> {
        let random = Xoshiro256PlusPlus::from_rng(&mut *self.seed_source.lock());
        Session { workload: self, client, database, token: None, random }
    }

    fn allocate_sequence(&self) -> u64 {
        self.next_sequence.fetch_add(1, Ordering::SeqCst)
    }
}
