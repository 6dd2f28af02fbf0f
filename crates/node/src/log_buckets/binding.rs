//! Finds out whether log buckets belong to this main bucket, before a process writes to them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::{LOG_PREFIX, format_fence_key, format_node_key, parse_key_id};
use flotilla_format::{IncarnationId, LogBucketEntry, NodeRecord, NodeStatus};
use flotilla_log::{list_incarnations, list_unsealed_logs};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{LogBucket, LogBucketSettings, LogBuckets, OUTAGE_TIMEOUT, Store};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::RETRY_DELAY;
use crate::StartError;
use crate::generation::Generations;

/// Running nodes advance the generation at least twice in this time.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);
/// A store that restarts refuses connections for a while, as a wrong endpoint does.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) enum Binding {
    Own,
    /// No node has recorded a generation in them, and nothing shows that they belong to another main bucket.
    Missing,
    /// The argument is the evidence.
    Foreign(String),
}

/// Log buckets, and how many of them must answer.
pub(super) struct BucketQuorum {
    /// The main bucket, which reaches the logs in `buckets`.
    pub store: Store,
    main_name: String,
    buckets: Vec<Arc<LogBucket>>,
    quorum_size: usize,
}

impl BucketQuorum {
    /// The quorum is a majority of `entries`. Sends no request.
    pub fn connect(
        store: &Store,
        settings: &LogBucketSettings,
        entries: &[LogBucketEntry],
    ) -> Result<Self, StartError> {
        let known = LogBuckets::connect(store.get_runtime().clone(), settings.clone(), entries);
        Ok(Self::from_current(store, known.map_err(StartError)?))
    }

    pub fn from_current(store: &Store, known: Arc<LogBuckets>) -> Self {
        let buckets = known.list_current_buckets();
        Self {
            main_name: known.get_settings().main_name.clone(),
            store: store.clone().with_log_buckets(Some(known)),
            quorum_size: buckets.len().min(buckets.len() / 2 + 1),
            buckets,
        }
    }

    pub async fn wait_for_identities(&self, timeout: Duration) -> Result<(), StartError> {
        let checks = self.buckets.iter().map(|b| b.wait_for_identity(&self.store, timeout));
        let (mut checks, mut errors) = (FuturesUnordered::from_iter(checks), Vec::new());
        while self.buckets.len() - checks.len() - errors.len() < self.quorum_size
            && let Some(result) = checks.next().await
        {
            errors.extend(result.err());
            if self.buckets.len() - errors.len() < self.quorum_size {
                return Err(describe_missing_quorum(&errors));
            }
        }
        Ok(())
    }

    pub async fn wait_for_quorum(&self) -> Result<(), StartError> {
        self.run_step(self.wait_for_identities(OUTAGE_TIMEOUT)).await?
    }

    /// Waits for stores that are overloaded or silent, but not for those that refuse this process.
    async fn run_step<T>(&self, step: impl Future<Output = T>) -> Result<T, StartError> {
        let (runtime, mut step) = (self.store.get_runtime(), pin!(step));
        let start_time = runtime.get_monotonic_time();
        loop {
            if let Some(output) = runtime.run_with_timeout(REFUSAL_TIMEOUT, &mut step).await {
                return Ok(output);
            }
            if let Some(error) = self.store.find_misconfiguration() {
                return Err(StartError(format!("{}: {error}", self.main_name)));
            }
            let errors = Vec::from_iter(self.buckets.iter().filter_map(|bucket| {
                let error = bucket.create_store(&self.store).find_misconfiguration()?;
                Some(format!("{}: {error}", bucket.url.get_name()))
            }));
            if self.buckets.len() - errors.len() < self.quorum_size {
                return Err(describe_missing_quorum(&errors));
            }
            if runtime.get_elapsed_time(start_time) > OUTAGE_TIMEOUT {
                return Err(StartError(format!(
                    "the store and a quorum of the log stores have not answered within {OUTAGE_TIMEOUT:?}"
                )));
            }
            tracing::warn!(?errors, "waiting for the store and a quorum of the log stores");
        }
    }

    pub async fn read_generations(&self) -> Result<Generations, StartError> {
        self.run_step(Generations::read_objects(&self.store, &self.buckets, self.quorum_size)).await
    }

    /// Returns false if a node with other buckets has advanced the generation since `generations` were read.
    pub async fn advance_generation(&self, generations: Generations) -> Result<bool, StartError> {
        let Self { store, main_name, buckets, quorum_size } = self;
        let renewal = generations.advance(store, main_name, buckets, *quorum_size);
        Ok(self.run_step(renewal).await?.is_some())
    }

    /// Returns the evidence in `generations` that the buckets belong to another main bucket.
    pub fn find_other_owner(&self, generations: &Generations) -> Option<String> {
        let recorded = generations.recorded.as_ref()?;
        if recorded.main_name != self.main_name && !is_mutated(Mutation::IgnoreMainBucketName) {
            return Some(format!("they belong to {}", recorded.main_name));
        }
        if recorded.copy_time != generations.copy_time {
            return Some(format!(
                "the objects of {} have been rewritten since it has used them",
                self.main_name
            ));
        }
        (generations.is_main_outdated() && !is_mutated(Mutation::IgnoreLaterGeneration))
            .then(|| match generations.main.value {
                Some(_) => format!("a later state of {} has used them", recorded.main_name),
                None => "the object `generation` is missing or damaged, and `copy-guards/` is behind them".to_owned(),
            })
    }

    pub async fn inspect_binding(&self) -> Result<Binding, StartError> {
        let runtime = self.store.get_runtime();
        // A copy of a running cluster falls behind only at the next renewal of the original.
        let may_be_running = !list_unsealed_logs(&self.store).await.is_empty();
        let mut generations = self.read_generations().await?;
        if generations.recorded.is_none() {
            let evidence = self.find_unknown_activity(may_be_running).await?;
            // A node of this main bucket records a generation before it starts a log.
            generations = self.read_generations().await?;
            if generations.recorded.is_none() {
                return Ok(evidence.map_or(Binding::Missing, Binding::Foreign));
            }
        }
        let (start_time, first_value) =
            (runtime.get_monotonic_time(), generations.main.value.clone());
        loop {
            if let Some(evidence) = self.find_other_owner(&generations) {
                return Ok(Binding::Foreign(evidence));
            }
            if !may_be_running
                || generations.main.value != first_value
                || runtime.get_elapsed_time(start_time) >= OBSERVATION_TIME
                || is_mutated(Mutation::SkipGenerationObservation)
            {
                return Ok(Binding::Own);
            }
            runtime.sleep(RETRY_DELAY).await;
            generations = self.read_generations().await?;
        }
    }

    /// Returns whether nodes of any main bucket write to the buckets.
    pub async fn is_in_use(&self) -> Result<bool, StartError> {
        let read_number = async || {
            Ok::<_, StartError>(self.read_generations().await?.recorded.map_or(0, |g| g.number))
        };
        let first_number = read_number().await?;
        self.store.get_runtime().sleep(OBSERVATION_TIME).await;
        // The last renewal may have reached only a bucket that did not answer the first time.
        Ok(self.find_growing_log().await?.is_some() || read_number().await? > first_number + 1)
    }

    /// Returns the keys of the logs in a quorum.
    async fn list_log_keys(&self) -> Result<BTreeSet<String>, StartError> {
        let list = |bucket: &Arc<LogBucket>| {
            let store = bucket.create_store(&self.store);
            async move { store.list(LOG_PREFIX).await }
        };
        let listings = FuturesUnordered::from_iter(self.buckets.iter().map(list));
        let entries = self.run_step(listings.take(self.quorum_size).concat()).await?;
        Ok(entries.into_iter().map(|entry| entry.key).collect())
    }

    /// Returns a slot that shows a running owner. A single one may be the last upload of a killed node.
    async fn find_growing_log(&self) -> Result<Option<String>, StartError> {
        let mut known_keys = self.list_log_keys().await?;
        let mut new_key = None;
        for _ in 0..2 {
            self.store.get_runtime().sleep(OBSERVATION_TIME / 2).await;
            let keys = self.list_log_keys().await?;
            let find_new = || keys.difference(&known_keys).find(|key| parse_key_id(key).is_some());
            let Some(key) = find_new().cloned() else { return Ok(None) };
            new_key = Some(key);
            known_keys.extend(keys);
        }
        Ok(new_key)
    }

    /// Release 0.5.0 records no generation, so only its logs can show that it uses the buckets with another main bucket.
    async fn find_unknown_activity(
        &self,
        may_be_running: bool,
    ) -> Result<Option<String>, StartError> {
        let keys = self.list_log_keys().await?;
        let parse_incarnation =
            |key: &String| parse_key_id(key.rsplit_once('/')?.0).map(IncarnationId);
        let incarnations: BTreeSet<_> = keys.iter().filter_map(parse_incarnation).collect();
        if incarnations.is_empty() && !may_be_running {
            return Ok(None);
        }
        let known_incarnations = list_incarnations(&self.store).await;
        for incarnation in incarnations {
            let is_live = async || {
                let record =
                    self.store.read_value::<NodeRecord>(&format_node_key(incarnation)).await;
                record.is_ok_and(|record| record.value.status == NodeStatus::Live)
            };
            let is_unknown = match known_incarnations.get(&incarnation) {
                None => true,
                Some(true) => false,
                Some(false) => keys.contains(&format_fence_key(incarnation)) && is_live().await,
            };
            if is_unknown {
                return Ok(Some(format!("they have a later state of the log {incarnation}")));
            }
        }
        if !may_be_running {
            return Ok(None);
        }
        Ok(self
            .find_growing_log()
            .await?
            .map(|key| format!("a running node has just written {key}")))
    }
}

/// Fails unless the current log buckets of `store` belong to that main bucket. Call it on `Pool::Background`.
pub async fn check_log_bucket_binding(store: &Store) -> Result<(), StartError> {
    let Some(known) = store.get_log_buckets() else { return Ok(()) };
    let mut quorum = BucketQuorum::from_current(store, known.clone());
    // Some may be excluded.
    quorum.quorum_size = quorum.buckets.len().min(known.get_current_ids().len() / 2 + 1);
    match quorum.inspect_binding().await? {
        Binding::Foreign(evidence) => Err(describe_foreign_buckets(&evidence)),
        Binding::Own | Binding::Missing => Ok(()),
    }
}

fn describe_missing_quorum(errors: &[String]) -> StartError {
    StartError(format!("no quorum of the log stores works: {}", errors.join("; ")))
}

pub(super) fn describe_foreign_buckets(evidence: &str) -> StartError {
    StartError(format!(
        "--store is a copy of a main bucket, and must not write to the original's log stores: {evidence}. Start a node \
         on it with new log stores and --change-log-stores. Only if the original will never run again, keep the log \
         stores and pass --adopt-log-stores"
    ))
}
