//! Checks a starting node's log buckets against the cluster's, and records a change.
//!
//! Each node record names the buckets of its own log, so a change affects no commit. The checks keep a wrong command
//! line from lowering the cluster's redundancy unnoticed, and a copy of the main bucket from writing to the original's.

mod abandonment;
mod binding;
mod retirement;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::{IDENTITY_KEY, LOG_BUCKETS_KEY};
use flotilla_format::{LogBucketEntry, LogBucketId, LogBucketRegistry, StoredFormat};
use flotilla_log::{list_unsealed_logs, seal_copied_log};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{
    LogBucketSettings, LogBuckets, ObjectError, PutCondition, Store, StoreBackends, StoreUrl,
    SwapOutcome, check_store, read_registry,
};
use futures::future::{Either, select, try_join_all};

pub use self::abandonment::abandon_log_buckets;
pub use self::binding::check_log_bucket_binding;
use self::binding::{Binding, BucketQuorum, describe_foreign_buckets};
use crate::StartError;
use crate::bootstrap::{HEARTBEAT_OBSERVATION_TIME, find_running_node};
use crate::generation::StoredGeneration;

/// A bucket that is silent for this time may be replaced while nodes run.
const DEAD_BUCKET_TIMEOUT: Duration = Duration::from_secs(3);
const REGISTRY_POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What the operator allows a starting node to do.
#[derive(Clone, Copy)]
pub struct LogBucketOptions {
    /// The log buckets may differ from the recorded ones in any way.
    pub allows_any_change: bool,
    /// The recorded log buckets may belong to another main bucket, whose nodes are stopped.
    pub allows_adoption: bool,
    /// The main bucket is a copy, so no owner of its logs writes to it.
    pub is_copy: bool,
    /// The Unix time at which the process got these options. It undoes no later change.
    pub start_time: Duration,
}

/// Makes `settings.urls` the cluster's log buckets, and waits until a quorum of them answers.
pub async fn open_log_buckets(
    runtime: &Runtime,
    backends: &StoreBackends,
    settings: LogBucketSettings,
    options: LogBucketOptions,
) -> Result<Arc<LogBuckets>, StartError> {
    let (store, process_runtime) = (Store::new(runtime.clone(), backends), runtime.clone());
    let opening = async move {
        let mut first_ids = None;
        let entries = loop {
            if let Some(entries) = try_register(&store, &settings, options, &mut first_ids).await? {
                break entries;
            }
        };
        let buckets =
            LogBuckets::connect(process_runtime, settings, &entries).map_err(StartError)?;
        if !entries.is_empty() {
            bind_buckets(&BucketQuorum::from_current(&store, buckets.clone())).await?;
        }
        buckets.start_monitors();
        Ok(buckets)
    };
    runtime.run_until_dropped(Pool::Background, opening).await
}

/// Returns once a quorum has a generation of this main bucket.
async fn bind_buckets(quorum: &BucketQuorum) -> Result<(), StartError> {
    quorum.wait_for_quorum().await?;
    loop {
        let generations = quorum.read_generations().await?;
        if let Some(evidence) = quorum.find_other_owner(&generations) {
            return Err(describe_foreign_buckets(&evidence));
        }
        if quorum.advance_generation(generations).await? {
            return Ok(());
        }
    }
}

async fn read_registry_version(store: &Store) -> Result<u64, ObjectError> {
    Ok(read_registry(store).await?.map_or(0, |registry| registry.value.version))
}

/// Returns the current buckets, or `None` if another node has changed the registry meanwhile. `first_ids` are those
/// that the first attempt has found.
async fn try_register(
    store: &Store,
    settings: &LogBucketSettings,
    options: LogBucketOptions,
    first_ids: &mut Option<Vec<LogBucketId>>,
) -> Result<Option<Vec<LogBucketEntry>>, StartError> {
    let stored = read_registry(store).await?;
    let old = stored.as_ref().map(|stored| stored.value.clone()).unwrap_or_default();
    let now = store.get_runtime().get_unix_time();
    let ids: Vec<_> = old.current.iter().map(|entry| entry.id).collect();
    // A time in the future is that of a wrong clock.
    let is_superseded = *first_ids.get_or_insert_with(|| ids.clone()) != ids
        || (options.start_time..now).contains(&Duration::from_millis(old.change_time_ms));
    // A bucket may fail for good after another node has replaced it.
    let registry_change = async {
        loop {
            store.get_runtime().sleep(REGISTRY_POLL_INTERVAL).await;
            if read_registry_version(store).await.ok() != Some(old.version) {
                return;
            }
        }
    };
    let planning = pin!(plan_registry(store, settings, options, is_superseded, &old));
    let new = match select(planning, pin!(registry_change)).await {
        Either::Left((result, _)) if read_registry_version(store).await? == old.version => result?,
        _ => return Ok(None),
    };
    let Some(new) = new else { return Ok(Some(old.current.clone())) };
    let version = stored.as_ref().map(|stored| &stored.version);
    let SwapOutcome::Stored(new) = store.swap_value(LOG_BUCKETS_KEY, version, new).await? else {
        return Ok(None);
    };
    let names: Vec<_> = new.value.current.iter().map(LogBucketEntry::get_name).collect();
    if new.value.current.iter().map(|entry| entry.id).ne(ids) {
        tracing::info!(?names, "changed the cluster's log stores");
    }
    Ok(Some(new.value.current))
}

/// Returns the successor of `old`, or `None` if it stays. With `is_superseded`, it is later than `options`.
async fn plan_registry(
    store: &Store,
    settings: &LogBucketSettings,
    options: LogBucketOptions,
    is_superseded: bool,
    old: &LogBucketRegistry,
) -> Result<Option<LogBucketRegistry>, StartError> {
    let names: Vec<_> = settings.urls.iter().map(StoreUrl::get_name).collect();
    let (mut current, dropped): (Vec<_>, Vec<_>) =
        old.current.iter().cloned().partition(|entry| names.contains(&entry.get_name()));
    let mut added = settings.urls.clone();
    added.retain(|url| current.iter().all(|entry| entry.get_name() != url.get_name()));
    if added.is_empty() && dropped.is_empty() {
        check_old_buckets(store, settings, options, old, &current).await?;
        update_urls(store, settings, &mut current).await;
        let is_changed = current != old.current;
        return Ok(is_changed.then(|| LogBucketRegistry {
            version: old.version + 1,
            current,
            ..old.clone()
        }));
    }
    let old_names: Vec<_> = old.current.iter().map(LogBucketEntry::get_name).collect();
    let difference =
        format!("the cluster's log stores are {old_names:?}, but --log-store names {names:?}");
    if is_superseded {
        return Err(StartError(format!(
            "{difference}, and another node has changed them during this start: name the same ones"
        )));
    }
    if !is_mutated(Mutation::AddAbandonedBucket) {
        check_added_names(old, &added)?;
    }
    if !options.allows_any_change
        && let Some(cause) = find_objection(store, settings, old, &added, &dropped).await?
    {
        return Err(StartError(format!(
            "{difference}, and {cause}: name the same ones, or pass --change-log-stores if the change is intended"
        )));
    }
    let owns_old_buckets = check_old_buckets(store, settings, options, old, &current).await?;
    update_urls(store, settings, &mut current).await;
    let mut retired = [&old.retired[..], &dropped].concat();
    let additions = added.iter().map(|url| add_bucket(store, settings, url, &retired));
    for entry in try_join_all(additions).await? {
        retired.retain(|other| other.get_name() != entry.get_name());
        if let Some(other) = current.iter().chain(&retired).find(|other| other.id == entry.id) {
            let (name, other_name) = (entry.get_name(), other.get_name());
            return Err(StartError(format!(
                "the log store {name} has the identity of {other_name}, so it is an alias or a copy of it"
            )));
        }
        current.push(entry);
    }
    Ok(Some(LogBucketRegistry {
        version: old.version + 1,
        abandoned_ids: old.abandoned_ids.clone(),
        read_only_ids: match owns_old_buckets {
            true => old.read_only_ids.clone(),
            false => retired.iter().map(|entry| entry.id).collect(),
        },
        change_time_ms: store.get_runtime().get_unix_time().as_millis() as u64,
        current,
        retired,
    }))
}

/// Takes each URL of `settings` that works. Commands use the recorded one, and so do nodes once the bucket is retired.
async fn update_urls(store: &Store, settings: &LogBucketSettings, entries: &mut [LogBucketEntry]) {
    for entry in entries {
        let url = settings.urls.iter().find(|url| url.get_name() == entry.get_name());
        if let Some(url) = url.map(ToString::to_string).filter(|url| *url != entry.url)
            && settings.diagnose_bucket(store.get_runtime(), entry, Duration::ZERO).await.is_ok()
        {
            entry.url = url;
        }
    }
}

/// Logs were sealed without an abandoned or a read-only bucket, so it lacks their seals.
fn check_added_names(old: &LogBucketRegistry, added: &[StoreUrl]) -> Result<(), StartError> {
    for entry in &old.retired {
        let name = entry.get_name();
        let cause = match entry.id {
            _ if added.iter().all(|url| url.get_name() != name) => continue,
            id if old.abandoned_ids.contains(&id) => "it has been abandoned",
            id if old.read_only_ids.contains(&id) => "it may belong to another main bucket",
            _ => continue,
        };
        return Err(StartError(format!(
            "cannot add the log store {name}: {cause}, so use a new bucket or prefix"
        )));
    }
    Ok(())
}

/// Returns whether the buckets of `old` belong to this main bucket. If they belong to another, it fails unless `kept`
/// is empty, and then seals their logs without a write to them.
async fn check_old_buckets(
    store: &Store,
    settings: &LogBucketSettings,
    options: LogBucketOptions,
    old: &LogBucketRegistry,
    kept: &[LogBucketEntry],
) -> Result<bool, StartError> {
    if old.current.is_empty() && old.retired.is_empty() {
        return Ok(true);
    }
    // Before the binding is read, since a node of this main bucket binds the buckets before it starts a log.
    let unsealed_logs = list_unsealed_logs(store).await;
    let mut entries = old.current.clone();
    if entries.is_empty() {
        let ids = unsealed_logs.values().next().cloned().unwrap_or_default();
        let is_needed = |id| ids.contains(id) && !old.abandoned_ids.contains(id);
        entries.extend(old.retired.iter().filter(|entry| is_needed(&entry.id)).cloned());
    }
    if entries.is_empty() {
        return Ok(false);
    }
    let quorum = BucketQuorum::connect(store, settings, &entries)?;
    // A single bucket has no blobs, so it has nothing once its logs are sealed.
    let is_needed = entries.len() > 1 || !kept.is_empty() || !unsealed_logs.is_empty();
    let result = match is_needed {
        true => quorum.wait_for_quorum().await,
        false => quorum.wait_for_identities(DEAD_BUCKET_TIMEOUT).await,
    };
    match result {
        Ok(()) => {}
        Err(_) if !is_needed => return Ok(false),
        Err(error) if kept.len() == entries.len() => return Err(error),
        Err(error) => {
            return Err(StartError(format!(
                "the previous log stores have commits, but {error}. If their endpoints have changed, first start a \
                 node with them at the new ones. If they are gone for good, see `flotilla repair --help`"
            )));
        }
    }
    let binding = quorum.inspect_binding().await?;
    match &binding {
        Binding::Own if kept.len() == entries.len() => return Ok(true),
        // This may be a copy with the name of an original that has not run since. Seals do that no harm.
        Binding::Own if kept.is_empty() && find_running_node(store, |_| true).await.is_none() => {
            return Ok(false);
        }
        Binding::Missing if !kept.is_empty() => {}
        Binding::Own => {}
        Binding::Foreign(_) if options.allows_adoption && !kept.is_empty() => {
            if quorum.is_in_use().await? {
                return Err(StartError(
                    "--adopt-log-stores needs the nodes of the original to be stopped, but they use the log stores".to_owned(),
                ));
            }
            let generations = quorum.read_generations().await?;
            if generations.main.value.is_some() && generations.is_main_outdated() {
                return Err(StartError(
                    "--adopt-log-stores needs a copy from after the original's last stop, but the original has run since, \
                     so --store lacks later commits. Copy it again, or give those up with new log stores and --change-log-stores"
                        .to_owned(),
                ));
            }
        }
        Binding::Foreign(evidence) if !kept.is_empty() => {
            return Err(describe_foreign_buckets(evidence));
        }
        Binding::Foreign(_) | Binding::Missing => {
            // With another name for the same bucket, its running nodes would not be fenced.
            if let Binding::Foreign(evidence) = &binding
                && find_running_node(store, |_| true).await.is_some()
            {
                return Err(describe_foreign_buckets(evidence));
            }
            let is_proven_copy = matches!(binding, Binding::Foreign(_))
                && StoredGeneration::read_object(store).await.value.is_some();
            if !is_proven_copy && !options.is_copy && !unsealed_logs.is_empty() {
                return Err(StartError(
                    "cannot change all log stores: some nodes have not left, and without an intact object `generation` \
                     they would not be fenced. First start a node with the previous log stores. If --store is a copy, \
                     pass --store-is-copy"
                        .to_owned(),
                ));
            }
            tracing::warn!(
                "the previous log stores may belong to another main bucket, and are only read"
            );
            for target in unsealed_logs.into_keys() {
                seal_copied_log(&quorum.store, target).await?;
            }
            return Ok(false);
        }
    }
    // Afterwards, a copy from before this start is outdated in the dropped buckets too.
    loop {
        let generations = quorum.read_generations().await?;
        // A node that has left the buckets of an original advances the generation of its copy after the registry.
        if read_registry_version(store).await? != old.version {
            return Ok(false);
        }
        if let Some(evidence) = quorum.find_other_owner(&generations)
            && !matches!(binding, Binding::Foreign(_))
        {
            return Err(describe_foreign_buckets(&evidence));
        }
        if quorum.advance_generation(generations).await? {
            return Ok(true);
        }
    }
}

/// Returns why the change is more likely a mistake than intended.
async fn find_objection(
    store: &Store,
    settings: &LogBucketSettings,
    old: &LogBucketRegistry,
    added: &[StoreUrl],
    dropped: &[LogBucketEntry],
) -> Result<Option<&'static str>, StartError> {
    if added.iter().any(|url| old.retired.iter().any(|entry| entry.get_name() == url.get_name())) {
        return Ok(Some("one of them has been retired"));
    }
    if dropped.len() > usize::from(settings.urls.len() > 1) {
        return Ok(Some("that drops more than one replaced bucket"));
    }
    let runtime = store.get_runtime();
    let buckets = LogBuckets::connect(runtime.clone(), settings.clone(), dropped);
    if let [bucket] = &buckets.map_err(StartError)?.list_current_buckets()[..]
        && bucket.wait_for_identity(store, DEAD_BUCKET_TIMEOUT).await.is_err()
    {
        return Ok(None);
    }
    // The node that has just recorded the other buckets may have no heartbeat yet.
    if !old.current.is_empty() {
        runtime.sleep(HEARTBEAT_OBSERVATION_TIME).await;
    }
    Ok(find_running_node(store, |_| true).await.map(|_| "other nodes are running"))
}

/// Checks the bucket, and gives it an identity unless it has one or is `retired`.
async fn add_bucket(
    main_store: &Store,
    settings: &LogBucketSettings,
    url: &StoreUrl,
    retired: &[LogBucketEntry],
) -> Result<LogBucketEntry, StartError> {
    let name = url.get_name();
    let convert_error = |cause| StartError(format!("cannot add the log store {name}: {cause}"));
    let backend = settings.connector.connect(url, None).map_err(convert_error)?;
    let runtime = main_store.get_runtime();
    let store =
        Store::new(runtime.clone(), &StoreBackends { log: backend.clone(), background: backend });
    check_store(&store).await.map_err(convert_error)?;
    let recorded_id = retired.iter().find(|entry| entry.get_name() == name).map(|entry| entry.id);
    if recorded_id.is_none()
        && let Some(generation) = StoredGeneration::read_object(&store).await.value
    {
        let owner = generation.main_name;
        return Err(convert_error(format!(
            "a cluster in {owner} has used it under this or another name, so use a new bucket or prefix"
        )));
    }
    let id = loop {
        match store.read_value::<LogBucketId>(IDENTITY_KEY).await {
            Ok(stored) if recorded_id.is_none_or(|id| id == stored.value) => break stored.value,
            Ok(_) | Err(ObjectError::Missing(_)) if recorded_id.is_some() => {
                return Err(convert_error("it has lost its objects, so use a new name".to_owned()));
            }
            Ok(_) | Err(ObjectError::Missing(_)) => {}
            Err(error) => return Err(convert_error(error.to_string())),
        }
        // Each attempt has a new id, because a repeat could give an emptied bucket its identity back.
        let bytes = LogBucketId(runtime.generate_random_u64()).encode();
        if store.try_put_if(IDENTITY_KEY, bytes, PutCondition::Absent).await.is_err() {
            runtime.sleep_with_jitter(RETRY_DELAY).await;
        }
    };
    Ok(LogBucketEntry { id, url: url.to_string() })
}
