//! Connects a command of the bucket to the cluster's log buckets.

use std::time::Duration;

use anyhow::{Error, Result, ensure};
use flotilla_format::LogBucketEntry;
use flotilla_store::{LogBucketSettings, LogBuckets, Store, read_registry};

/// A bucket that is silent for this time is left out, since `Store` would ask it forever.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns `store` with the log buckets that work, and a description of each current one that does not.
pub async fn open_log_stores(
    store: Store,
    settings: LogBucketSettings,
) -> Result<(Store, Vec<String>)> {
    let registry = read_registry(&store).await?.map(|stored| stored.value).unwrap_or_default();
    let entries = [&registry.current[..], &registry.retired].concat();
    let names: Vec<_> = entries.iter().map(LogBucketEntry::get_name).collect();
    let abandoned_names = settings.abandoned_names.clone();
    for name in settings.urls.iter().map(|url| url.get_name()).chain(abandoned_names.clone()) {
        ensure!(names.contains(&name), "{name} is none of the cluster's log stores, {names:?}");
    }
    let runtime = store.get_runtime().clone();
    let all_settings = LogBucketSettings { abandoned_names: Vec::new(), ..settings.clone() };
    let all_buckets =
        LogBuckets::connect(runtime.clone(), all_settings, &entries).map_err(Error::msg)?;
    let checks = all_buckets.list_current_buckets().into_iter().map(async |bucket| {
        (
            bucket.get_id(),
            bucket.url.get_name(),
            bucket.wait_for_identity(&store, RESPONSE_TIMEOUT).await,
        )
    });
    let buckets = LogBuckets::connect(runtime, settings, &registry.current).map_err(Error::msg)?;
    let (mut errors, mut working_count, mut abandoned_count) = (Vec::new(), 0, 0);
    for (id, name, result) in futures::future::join_all(checks).await {
        let is_current = buckets.get_current_ids().contains(&id);
        match (result, abandoned_names.contains(&name)) {
            (Ok(()), true) => {
                anyhow::bail!("the log store {name} still works, so it cannot be abandoned")
            }
            (Ok(()), false) => working_count += usize::from(is_current),
            (Err(_), true) => abandoned_count += usize::from(is_current),
            (Err(error), false) => {
                buckets.exclude_bucket(id);
                errors.extend(is_current.then_some(error));
            }
        }
    }
    let bucket_count = registry.current.len();
    ensure!(
        working_count >= (bucket_count / 2 + 1).min(bucket_count - abandoned_count),
        "no quorum of the log stores works; --log-store sets their endpoints, and `flotilla repair \
         --abandon-log-store` gives one up: {}",
        errors.join("; ")
    );
    Ok((store.with_log_buckets(Some(buckets)), errors))
}
