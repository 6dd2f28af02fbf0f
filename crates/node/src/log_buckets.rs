//! Checks a starting node's log buckets against the cluster's, and records a change.
//!
//! No commit depends on these checks, since each node record names the buckets of its own log. They keep a wrong
//! command line from lowering the cluster's redundancy unnoticed.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::{IDENTITY_KEY, LOG_BUCKETS_KEY};
use flotilla_format::{LogBucketEntry, LogBucketId, LogBucketRegistry, StoredFormat};
use flotilla_log::seal_all_logs;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{
    LogBucket, LogBucketSettings, LogBuckets, ObjectError, PutCondition, Store, StoreBackends,
    StoreUrl, SwapOutcome, Versioned, check_store, read_registry,
};
use futures::StreamExt;
use futures::future::{Either, select, try_join_all};
use futures::stream::FuturesUnordered;

use crate::StartError;
use crate::bootstrap::{HEARTBEAT_OBSERVATION_TIME, find_running_node};

/// How long a start waits for a quorum of the log buckets.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(30);
/// A bucket that is silent for this time may be replaced while nodes run.
const DEAD_BUCKET_TIMEOUT: Duration = Duration::from_secs(3);
const REGISTRY_POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
enum AllowedChanges {
    Any,
    /// Those against which `find_objection` has nothing.
    Plausible,
    /// Another node has made a later change, which this one must not undo.
    None,
}

/// Makes `settings.urls` the cluster's log buckets, and waits until a quorum of them answers. With
/// `allows_any_change`, they may differ from the recorded ones in any way.
pub async fn open_log_buckets(
    runtime: &Runtime,
    backends: &StoreBackends,
    settings: LogBucketSettings,
    allows_any_change: bool,
) -> Result<Arc<LogBuckets>, StartError> {
    let (store, process_runtime) = (Store::new(runtime.clone(), backends), runtime.clone());
    let opening = async move {
        let mut allowed =
            if allows_any_change { AllowedChanges::Any } else { AllowedChanges::Plausible };
        let entries = loop {
            match try_register(&store, &settings, allowed).await? {
                Some(entries) => break entries,
                None => allowed = AllowedChanges::None,
            }
        };
        let buckets =
            LogBuckets::connect(process_runtime, settings, &entries).map_err(StartError)?;
        wait_for_quorum(&store, buckets.list_current_buckets()).await?;
        buckets.start_monitors();
        Ok(buckets)
    };
    runtime.run_until_dropped(Pool::Background, opening).await
}

/// Seals all logs without the buckets `names`, which `store` must have as abandoned, and retires those. Call it on
/// `Pool::Background`.
pub async fn abandon_log_buckets(store: &Store, names: &[String]) -> Result<(), StartError> {
    if let Some(key) = find_running_node(store, |_| true).await {
        return Err(StartError(format!(
            "a node is running (it writes {key}): stop all nodes first"
        )));
    }
    seal_all_logs(store).await?;
    while let Some(Versioned { mut value, version }) = read_registry(store).await? {
        let is_named = |entry: &LogBucketEntry| names.contains(&entry.get_name());
        value.retired.extend(value.current.extract_if(.., |entry| is_named(entry)));
        let ids = value.retired.iter().filter(|entry| is_named(entry)).map(|entry| entry.id);
        let new_ids: Vec<_> = ids.filter(|id| !value.abandoned_ids.contains(id)).collect();
        if new_ids.is_empty() {
            break;
        }
        value.abandoned_ids.extend(new_ids);
        value.version += 1;
        store.swap_value(LOG_BUCKETS_KEY, Some(&version), value).await?;
    }
    Ok(())
}

/// Returns the current buckets, or `None` if another node has changed the registry meanwhile.
async fn try_register(
    store: &Store,
    settings: &LogBucketSettings,
    allowed: AllowedChanges,
) -> Result<Option<Vec<LogBucketEntry>>, StartError> {
    let stored = read_registry(store).await?;
    let old = stored.as_ref().map(|stored| stored.value.clone()).unwrap_or_default();
    let names: Vec<_> = settings.urls.iter().map(StoreUrl::get_name).collect();
    let (mut current, dropped): (Vec<_>, Vec<_>) =
        old.current.iter().cloned().partition(|entry| names.contains(&entry.get_name()));
    let mut added = settings.urls.clone();
    added.retain(|url| current.iter().all(|entry| entry.get_name() != url.get_name()));
    if added.is_empty() && dropped.is_empty() {
        return Ok(Some(current));
    }
    let objection = match allowed {
        AllowedChanges::Any => None,
        AllowedChanges::Plausible => {
            find_objection(store, settings, &old, &added, &dropped).await?
        }
        AllowedChanges::None => Some("another node has changed them during this start"),
    };
    if let Some(cause) = objection {
        if read_registry(store).await?.map(|stored| stored.value).unwrap_or_default() != old {
            return Ok(None);
        }
        let old_names: Vec<_> = old.current.iter().map(LogBucketEntry::get_name).collect();
        return Err(StartError(format!(
            "the cluster's log stores are {old_names:?}, but --log-store names {names:?}, and {cause}: \
             name the same ones, or pass --change-log-stores if the change is intended"
        )));
    }
    let mut retired = [old.retired, dropped].concat();
    let additions =
        try_join_all(added.iter().map(|url| add_bucket(store, settings, url, &retired)));
    // A bucket may fail for good after another node has added it.
    let registry_change = async {
        while read_registry(store)
            .await
            .is_ok_and(|new| new.map_or(0, |new| new.value.version) == old.version)
        {
            store.get_runtime().sleep(REGISTRY_POLL_INTERVAL).await;
        }
    };
    let entries = match select(additions, pin!(registry_change)).await {
        Either::Left((entries, _)) => entries?,
        Either::Right(_) => return Ok(None),
    };
    for entry in entries {
        retired.retain(|other| other.get_name() != entry.get_name());
        if let Some(other) = current.iter().chain(&retired).find(|other| other.id == entry.id) {
            let (name, other_name) = (entry.get_name(), other.get_name());
            return Err(StartError(format!(
                "the log store {name} has the identity of {other_name}, so it is an alias or a copy of it"
            )));
        }
        current.push(entry);
    }
    let new = LogBucketRegistry {
        version: old.version + 1,
        current,
        retired,
        abandoned_ids: old.abandoned_ids,
    };
    let version = stored.as_ref().map(|stored| &stored.version);
    let SwapOutcome::Stored(new) = store.swap_value(LOG_BUCKETS_KEY, version, new).await? else {
        return Ok(None);
    };
    tracing::info!(?names, "changed the cluster's log stores");
    Ok(Some(new.value.current))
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

async fn wait_for_quorum(store: &Store, buckets: Vec<Arc<LogBucket>>) -> Result<(), StartError> {
    let mut checks: FuturesUnordered<_> =
        buckets.iter().map(|bucket| bucket.wait_for_identity(store, QUORUM_TIMEOUT)).collect();
    let (mut success_count, mut errors) = (0, Vec::new());
    while success_count <= buckets.len() / 2
        && let Some(result) = checks.next().await
    {
        success_count += usize::from(result.is_ok());
        errors.extend(result.err());
        if 2 * errors.len() >= buckets.len() {
            return Err(StartError(format!(
                "no quorum of the log stores works: {}",
                errors.join("; ")
            )));
        }
    }
    Ok(())
}
