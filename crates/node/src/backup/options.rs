//! Compares a starting node's `--history-retention` and `--archive` with the cluster's, and stores a permitted change.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::StoredFormat;
use flotilla_format::archive::TIMELINE_KEY;
use flotilla_format::{BackupPolicy, FormatError};
use flotilla_log::list_incarnations;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_runtime::{Pool, Runtime};
use flotilla_shard::archive::{ArchiveBinding, BindingError};
use flotilla_store::{
    ObjectError, PutCondition, PutOutcome, Store, StoreBackends, StoreUrl, decode_object,
};
use humantime::format_duration;

use super::clock::ExpiryClock;
use super::{ArchiveConnector, Backup, MAX_POLL_INTERVAL};
use crate::StartError;
use crate::origin::read_copy_time;

/// A node starts also while its archive is down, and then repeats the check before its first write to it.
const ARCHIVE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(30);
/// Until all running nodes keep their logs.
const HISTORY_START_DELAY: Duration = MAX_POLL_INTERVAL.saturating_mul(3);

#[derive(Clone)]
pub struct BackupOptions {
    /// `None` takes the cluster's.
    pub retention: Option<Duration>,
    /// That of a new cluster without `retention`.
    pub default_retention: Duration,
    pub allows_shorter_retention: bool,
    pub archive_url: Option<StoreUrl>,
    pub allows_other_archive: bool,
    /// The archive may belong to another main bucket, whose nodes are stopped.
    pub allows_archive_adoption: bool,
    /// The operator has stated that the main bucket is a copy.
    pub is_copy: bool,
    /// The name of the main bucket.
    pub main_name: String,
    pub connect_archive: ArchiveConnector,
}

/// Call it before the node's first incarnation.
pub async fn open_backup(
    runtime: &Runtime,
    backends: &StoreBackends,
    options: BackupOptions,
) -> Result<Arc<Backup>, StartError> {
    let store = Store::new(runtime.clone(), backends);
    let opening = async move { options.store_policy(&store).await };
    let backup = runtime.run_until_dropped(Pool::Background, opening).await?;
    let policy = backup.get_policy();
    let retention = format_duration(policy.get_retention());
    match policy.retention_ms {
        Some(_) => tracing::info!(%retention, "the cluster has this --history-retention"),
        None => tracing::warn!(
            "the cluster has no stored --history-retention, and keeps {retention}: start any node with one"
        ),
    }
    Ok(Arc::new(backup))
}

impl BackupOptions {
    /// Has no archive, and changes nothing.
    pub fn new(default_retention: Duration) -> Self {
        Self {
            retention: None,
            default_retention,
            allows_shorter_retention: false,
            archive_url: None,
            allows_other_archive: false,
            allows_archive_adoption: false,
            is_copy: false,
            main_name: String::new(),
            connect_archive: Arc::new(|_| Err("this process has no client for it".to_owned())),
        }
    }

    async fn store_policy(self, store: &Store) -> Result<Backup, StartError> {
        let (key, mut clock) = (BackupPolicy::KEY, ExpiryClock::default());
        let copy_time = read_copy_time(store).await;
        loop {
            let object = store.get(key, None).await;
            let stored = match object.as_ref().map(|object| decode_object(key, &object.bytes)) {
                Some(Err(error @ ObjectError::Unreadable(_, FormatError::Corrupt(_))))
                    if !self.allows_shorter_retention =>
                {
                    return Err(StartError(format!(
                        "{error}; replace it with --change-history-retention and the cluster's --history-retention"
                    )));
                }
                None | Some(Err(ObjectError::Unreadable(_, FormatError::Corrupt(_)))) => {
                    self.create_first_policy(store).await?
                }
                Some(result) => result?,
            };
            let now_ms = clock.read_time(store).as_millis() as u64;
            let mut policy = self.apply_to_policy(&stored, now_ms)?;
            let own_archive_url = self.check_archive(store, &policy, copy_time).await?;
            if stored.version == 0 || policy != stored {
                policy.version += 1;
                let condition = object
                    .map_or(PutCondition::Absent, |object| PutCondition::Matches(object.version));
                let outcome = store.put_if(key, policy.encode(), condition).await;
                if let PutOutcome::Superseded(_) = outcome {
                    continue;
                }
            }
            if policy.start_time_ms != stored.start_time_ms {
                store.get_runtime().sleep(HISTORY_START_DELAY).await;
            }
            let (policy, connect_archive) = (policy.into(), self.connect_archive);
            return Ok(Backup {
                policy,
                main_name: self.main_name,
                copy_time,
                connect_archive,
                own_archive_url,
                clock: clock.into(),
                has_log_histories: false.into(),
            });
        }
    }

    /// A cluster that has had nodes is that of an earlier release, or has lost the object.
    async fn create_first_policy(&self, store: &Store) -> Result<BackupPolicy, StartError> {
        let is_new = list_incarnations(store).await.is_empty();
        if self.archive_url.is_none()
            && !self.allows_other_archive
            && store.get(TIMELINE_KEY, None).await.is_some()
        {
            return Err(StartError(
                "the cluster has had an archive: pass its --archive, or --change-archive to do without one"
                    .to_owned(),
            ));
        }
        let retention_ms = is_new.then_some(self.default_retention.as_millis() as u64);
        Ok(BackupPolicy { retention_ms, ..BackupPolicy::default() })
    }

    fn apply_to_policy(
        &self,
        stored: &BackupPolicy,
        now_ms: u64,
    ) -> Result<BackupPolicy, StartError> {
        let is_free = stored.version == 0 || is_mutated(Mutation::AdoptAnyBackupOptions);
        let mut policy = stored.clone();
        if let Some(retention) = self.retention {
            if retention.as_millis() < stored.retention_ms.unwrap_or(0).into()
                && !(is_free || self.allows_shorter_retention)
            {
                return Err(StartError(format!(
                    "--history-retention {} is shorter than the cluster's {}: omit it, or add \
                     --change-history-retention to delete the older history of all databases",
                    format_duration(retention),
                    format_duration(stored.get_retention())
                )));
            }
            policy.retention_ms = Some(retention.as_millis() as u64);
        }
        if stored.version > 0 && !stored.has_history() && policy.has_history() {
            policy.start_time_ms = now_ms + HISTORY_START_DELAY.as_millis() as u64;
        }
        let own_name = self.archive_url.as_ref().map(StoreUrl::get_name);
        let stored_name = (stored.archive_url.as_deref())
            .map(|url| url.parse().map_or_else(|_| url.to_owned(), |url: StoreUrl| url.get_name()));
        if is_free || self.allows_other_archive {
            policy.archive_url = self.archive_url.as_ref().map(StoreUrl::to_string);
        } else if own_name != stored_name {
            let describe = |name: Option<String>| {
                name.map_or("no --archive".to_owned(), |name| format!("--archive {name}"))
            };
            return Err(StartError(format!(
                "this node has {}, but the cluster has {}: correct the option, or add --change-archive to \
                 change it for all nodes",
                describe(own_name),
                describe(stored_name)
            )));
        }
        Ok(policy)
    }

    /// Returns `Backup::own_archive_url`.
    async fn check_archive(
        &self,
        store: &Store,
        policy: &BackupPolicy,
        copy_time: u64,
    ) -> Result<Option<(String, StoreUrl)>, StartError> {
        let Some((own_url, stored_url)) = self.archive_url.clone().zip(policy.archive_url.clone())
        else {
            return Ok(None);
        };
        let runtime = store.get_runtime();
        let convert_error = |cause| StartError(format!("cannot use --archive: {cause}"));
        let backends = (self.connect_archive)(&own_url).map_err(convert_error)?;
        let archive = Store::new(runtime.clone(), &backends);
        let other_url = Some(stored_url.clone()).filter(|url| *url != own_url.to_string());
        let binding = ArchiveBinding { main_name: self.main_name.clone(), copy_time, other_url };
        let check = async {
            match self.is_copy {
                true => binding.check_archive_of_copy(store, &archive).await,
                false => binding.check_archive(store, &archive).await,
            }
        };
        // The check before the first write knows neither option.
        let is_required = self.is_copy || self.allows_archive_adoption;
        let timeout = if is_required { ADOPTION_TIMEOUT } else { ARCHIVE_CHECK_TIMEOUT };
        let mut result = runtime.run_with_timeout(timeout, check).await;
        if self.allows_archive_adoption
            && matches!(result, Some(Err(BindingError::OtherMainBucket(_))))
        {
            let adoption =
                runtime.run_with_timeout(ADOPTION_TIMEOUT, binding.adopt_archive(store, &archive));
            let cause = || format!("its adoption has not finished within {ADOPTION_TIMEOUT:?}");
            result = Some(adoption.await.ok_or_else(|| convert_error(cause()))?);
        }
        match result {
            Some(result) => result.map_err(|error| convert_error(error.to_string()))?,
            None if is_required => {
                return Err(convert_error(format!(
                    "it has not answered within {timeout:?}, and --store-is-copy, --adopt-archive and \
                     --adopt-log-stores need its answer"
                )));
            }
            None => tracing::warn!(
                "--archive does not answer, or refuses these credentials; the node starts without it and retries"
            ),
        }
        Ok(Some((stored_url, own_url)))
    }
}
