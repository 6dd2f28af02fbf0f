//! Connects a command of the bucket to the cluster's log buckets.

use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use flotilla_format::LogBucketEntry;
use flotilla_node::{abandon_log_buckets, describe_newer_object, find_newer_object};
use flotilla_store::{LogBucketFailure, LogBucketSettings, LogBuckets, Store, read_registry};
use futures::future::join_all;

use super::READ_TIMEOUT;
use crate::commands::exit::Failure;

/// Gives up the log buckets `names`, if there are any.
pub async fn abandon_log_stores(
    store: &Store,
    settings: &LogBucketSettings,
    names: &[String],
) -> Result<()> {
    if !names.is_empty() {
        let abandonment = abandon_log_buckets(store, settings, names);
        let result = store.get_runtime().run_with_timeout(READ_TIMEOUT, abandonment).await;
        result.with_context(|| format!("the store's requests failed for {READ_TIMEOUT:?}"))??;
        eprintln!(
            "Gave up {}. Any database may lack its last commits from before that loss.",
            names.join(" and ")
        );
    }
    Ok(())
}

/// Returns `store` with the log buckets that work, and a description of each current one that does not. The others
/// are left out, since `Store` would ask them forever.
pub async fn open_log_stores(
    store: Store,
    settings: LogBucketSettings,
) -> Result<(Store, Vec<String>)> {
    if let Some(key) = find_newer_object(&store).await {
        return Err(Error::new(Failure::BucketDamaged(1)).context(describe_newer_object(&key)));
    }
    let registry = read_registry(&store).await?.map(|stored| stored.value).unwrap_or_default();
    let mut entries = [&registry.current[..], &registry.retired].concat();
    let names: Vec<_> = entries.iter().map(LogBucketEntry::get_name).collect();
    for name in settings.urls.iter().map(|url| url.get_name()) {
        ensure!(names.contains(&name), "{name} is none of the cluster's log stores, {names:?}");
    }
    entries.retain(|entry| !registry.abandoned_ids.contains(&entry.id));
    let runtime = store.get_runtime().clone();
    let checks = entries.iter().map(|e| settings.diagnose_bucket(&runtime, e, Duration::ZERO));
    let results = join_all(checks).await;
    let buckets = LogBuckets::connect(runtime, settings, &registry.current).map_err(Error::msg)?;
    let mut failures = Vec::new();
    for (entry, result) in entries.iter().zip(results) {
        if let Err(failure) = result {
            buckets.exclude_bucket(entry.id);
            failures.extend(registry.current.contains(entry).then_some(failure));
        }
    }
    let errors: Vec<_> = failures.iter().map(ToString::to_string).collect();
    if !errors.is_empty() && 2 * errors.len() >= registry.current.len() {
        let advice = match failures.iter().any(|f| matches!(f, LogBucketFailure::Inconclusive(_))) {
            true => "",
            false => {
                ", and `flotilla repair --abandon-log-store` gives up one that is gone for good"
            }
        };
        let errors = errors.join("; ");
        bail!(
            "no quorum of the log stores works; --log-store sets their endpoints{advice}: {errors}"
        );
    }
    Ok((store.with_log_buckets(Some(buckets)), errors))
}
