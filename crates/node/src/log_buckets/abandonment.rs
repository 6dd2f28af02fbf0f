//! Gives up log buckets that are gone for good.

use std::time::Duration;

use flotilla_format::keys::LOG_BUCKETS_KEY;
use flotilla_format::{LogBucketEntry, LogBucketRegistry};
use flotilla_log::seal_all_logs;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{
    LogBucketFailure, LogBucketSettings, Store, SwapOutcome, Versioned, read_registry,
};
use futures::future::try_join_all;

use super::DEAD_BUCKET_TIMEOUT;
use super::binding::{Binding, BucketQuorum, describe_foreign_buckets};
use crate::StartError;
use crate::bootstrap::find_running_node;
use crate::generation::StoredGeneration;

/// A store that restarts is silent for less.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// Retires the buckets `names` for good, and seals all logs without them. Call it on `Pool::Background`.
pub async fn abandon_log_buckets(
    store: &Store,
    settings: &LogBucketSettings,
    names: &[String],
) -> Result<(), StartError> {
    let stored = read_registry(store).await?;
    let Some(Versioned { value: old, version }) = stored else {
        return Err(StartError("the cluster has no log stores".to_owned()));
    };
    let entries = [&old.current[..], &old.retired].concat();
    let known_names: Vec<_> = entries.iter().map(LogBucketEntry::get_name).collect();
    if let Some(name) = names.iter().find(|name| !known_names.contains(name)) {
        return Err(StartError(format!(
            "{name} is none of the cluster's log stores, {known_names:?}"
        )));
    }
    let (dropped, current): (Vec<_>, Vec<_>) =
        old.current.iter().cloned().partition(|entry| names.contains(&entry.get_name()));
    // A copy that gives up all buckets of its original needs no access to them.
    let generation = StoredGeneration::read_object(store).await.value;
    let is_copy = current.is_empty()
        && generation.is_some_and(|g| !g.main_name.is_empty() && g.main_name != settings.main_name);
    let mut abandoned = entries.clone();
    abandoned.retain(|entry| {
        (is_copy || names.contains(&entry.get_name())) && !old.abandoned_ids.contains(&entry.id)
    });
    if !is_copy {
        try_join_all(abandoned.iter().map(|entry| require_loss(store, settings, entry))).await?;
    }
    let quorum = BucketQuorum::connect(store, settings, &current)?;
    quorum.wait_for_identities(DEAD_BUCKET_TIMEOUT).await?;
    if !current.is_empty()
        && let Binding::Foreign(evidence) = quorum.inspect_binding().await?
    {
        return Err(describe_foreign_buckets(&evidence));
    }
    if let Some(key) = find_running_node(store, |_| true).await {
        return Err(StartError(format!(
            "a node is running (it writes {key}): stop all nodes first"
        )));
    }
    // Before the seals, so that no interruption lets a node use a bucket that lacks them.
    let new = LogBucketRegistry {
        version: old.version + 1,
        current,
        retired: [old.retired, dropped].concat(),
        abandoned_ids: abandoned.iter().map(|entry| entry.id).chain(old.abandoned_ids).collect(),
        ..old
    };
    if let SwapOutcome::Superseded(_) =
        store.swap_value(LOG_BUCKETS_KEY, Some(&version), new).await?
    {
        return Err(StartError(
            "a node has just changed the log stores: stop all nodes first".to_owned(),
        ));
    }
    Ok(seal_all_logs(&quorum.store).await?)
}

async fn require_loss(
    store: &Store,
    settings: &LogBucketSettings,
    entry: &LogBucketEntry,
) -> Result<(), StartError> {
    match settings.diagnose_bucket(store.get_runtime(), entry, SILENCE_TIMEOUT).await {
        Err(LogBucketFailure::Lost(_) | LogBucketFailure::Silent(_)) => Ok(()),
        Err(_) if is_mutated(Mutation::AbandonRefusingBucket) => Ok(()),
        Err(LogBucketFailure::Inconclusive(cause)) => Err(StartError(format!(
            "a log store answers with an error that shows no loss, so it cannot be abandoned: {cause}. If its objects \
             are gone, delete its bucket or stop its server"
        ))),
        Ok(()) => Err(StartError(format!(
            "the log store {} still works, so it cannot be abandoned",
            entry.get_name()
        ))),
    }
}
