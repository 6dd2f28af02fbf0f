//! Follows the cluster's `BackupPolicy`, and advances the horizon that all deletions of earlier states obey.

mod clock;
mod options;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_format::{BackupPolicy, FormatError, StoredFormat};
use flotilla_runtime::Runtime;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_shard::archive::{ArchiveBinding, Archiver};
use flotilla_store::{PutCondition, PutOutcome, Store, StoreBackends, StoreUrl};
use parking_lot::Mutex;

use self::clock::ExpiryClock;
pub use self::options::{BackupOptions, open_backup};
use crate::Node;

/// Running nodes follow a change of the policy within this time.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The horizon advances by at least this part of the retention, and by a quarter of a snapshot period.
const HORIZON_DIVISOR: u32 = 256;

/// Returns the clients of the archive at a URL, with this process's credentials.
pub type ArchiveConnector = Arc<dyn Fn(&StoreUrl) -> Result<StoreBackends, String> + Send + Sync>;

/// What the incarnations of a process know of the policy.
pub struct Backup {
    /// The latest that the store has had.
    policy: Mutex<BackupPolicy>,
    main_name: String,
    /// See `OriginTime::copy_time`.
    copy_time: u64,
    connect_archive: ArchiveConnector,
    /// The policy's URL at the start, and that by which this node reaches the same archive.
    own_archive_url: Option<(String, StoreUrl)>,
    clock: Mutex<ExpiryClock>,
    /// Whether this node has logs to expire, which may remain from an earlier retention.
    pub(crate) has_log_histories: AtomicBool,
}

pub(crate) struct ActiveArchive {
    url: String,
    /// It has all tasks of `archiver`.
    runtime: Runtime,
    /// `None` if this process cannot connect to `url`.
    archiver: Option<Arc<Archiver>>,
}

impl Backup {
    pub(crate) fn get_policy(&self) -> BackupPolicy {
        self.policy.lock().clone()
    }

    /// Returns the URL by which this node reaches the archive that the policy has at `url`.
    fn resolve_url(&self, url: &str) -> Result<StoreUrl, String> {
        match &self.own_archive_url {
            Some((stored_url, own_url)) if stored_url == url => Ok(own_url.clone()),
            _ => url.parse::<StoreUrl>().map_err(|error| error.to_string()),
        }
    }
}

impl Node {
    pub(crate) async fn follow_backup_policy(self: Arc<Self>) {
        loop {
            self.refresh_backup_policy().await;
            self.apply_backup_policy();
            self.runtime.sleep(self.config.snapshot_period.min(MAX_POLL_INTERVAL)).await;
        }
    }

    /// Also stores a later horizon if one is due, or the last known policy if the object is damaged or outdated.
    async fn refresh_backup_policy(&self) {
        let (store, key, known) =
            (&self.context.checkpoint_store, BackupPolicy::KEY, self.backup.get_policy());
        let object = store.get(key, None).await;
        let policy = match object.as_ref().map(|object| BackupPolicy::decode(&object.bytes)) {
            Some(Ok(stored)) if stored.version >= known.version => {
                self.backup.policy.lock().clone_from(&stored);
                let Some(horizon_ms) = self.find_due_horizon_ms(&stored) else { return };
                BackupPolicy { version: stored.version + 1, horizon_ms, ..stored }
            }
            None | Some(Ok(_) | Err(FormatError::Corrupt(_))) => {
                // A bucket that was emptied or put back does not have this node.
                self.context.confirm_node_record().await;
                tracing::error!("replacing object {key}, which is missing, corrupt or outdated");
                known
            }
            Some(Err(error)) => return tracing::error!(%error, "cannot read object {key}"),
        };
        let condition =
            object.map_or(PutCondition::Absent, |object| PutCondition::Matches(object.version));
        if let PutOutcome::Stored(_) = store.put_if(key, policy.encode(), condition).await {
            *self.backup.policy.lock() = policy;
        }
    }

    fn find_due_horizon_ms(&self, policy: &BackupPolicy) -> Option<u64> {
        if !policy.has_history()
            && policy.archive_url.is_none()
            && !self.backup.has_log_histories.load(Relaxed)
        {
            return None;
        }
        let now = match is_mutated(Mutation::ExpireByOwnClock) {
            true => self.runtime.get_unix_time(),
            false => self.backup.clock.lock().read_time(&self.context.store),
        };
        let retention = policy.get_retention();
        let horizon = now.saturating_sub(retention + self.config.expiry_grace_period);
        let min_step = (retention / HORIZON_DIVISOR).max(self.config.snapshot_period / 4);
        (horizon >= Duration::from_millis(policy.horizon_ms) + min_step)
            .then_some(horizon.as_millis() as u64)
    }

    /// Passes the last known policy to the shards and the log, and starts or stops the archiver.
    pub(crate) fn apply_backup_policy(&self) {
        let policy = self.backup.get_policy();
        if policy.retention_ms != self.context.get_backup_policy().retention_ms {
            let retention = humantime::format_duration(policy.get_retention());
            tracing::info!(%retention, "the cluster's --history-retention has changed");
        }
        self.context.set_backup_policy(policy.clone());
        self.context.copy_time.store(self.backup.copy_time, Relaxed);
        let mut archive = self.archive.lock();
        if let Some(previous) =
            archive.take_if(|archive| Some(&archive.url) != policy.archive_url.as_ref())
        {
            tracing::warn!(url = previous.url, "this archive is no longer the cluster's");
            previous.runtime.cancel();
            self.context.log.set_has_archive(false);
        }
        if let Some(url) = policy.archive_url.filter(|_| archive.is_none()) {
            *archive = Some(self.start_archive(url));
        }
    }

    fn start_archive(&self, url: String) -> ActiveArchive {
        let runtime = self.runtime.create_child();
        let start_archiver = |own_url: StoreUrl| {
            let backends = (self.backup.connect_archive)(&own_url)?;
            let own_url = own_url.to_string();
            tracing::info!(url = own_url, "copying all changes to the cluster's archive");
            let (context, shards) = (self.context.clone(), self.shards.clone());
            let store = Store::new(runtime.clone(), &backends);
            Ok(Archiver::start(
                context,
                shards,
                store,
                self.config.segment_period,
                &self.config.peer_address,
                ArchiveBinding {
                    main_name: self.backup.main_name.clone(),
                    copy_time: self.backup.copy_time,
                    other_url: (own_url != url).then(|| url.clone()),
                },
            ))
        };
        let archiver = (self.backup.resolve_url(&url).and_then(start_archiver))
            .inspect_err(|error| tracing::error!(url, error, "cannot use the cluster's archive"));
        ActiveArchive { url, runtime, archiver: archiver.ok() }
    }

    /// Returns `None` if the cluster has no archive, and the Unix time if this node cannot connect to it.
    pub(crate) fn get_archive_lag(&self) -> Option<Duration> {
        let archiver = self.archive.lock().as_ref()?.archiver.clone();
        Some(archiver.map_or_else(|| self.runtime.get_unix_time(), |archiver| archiver.get_lag()))
    }
}
