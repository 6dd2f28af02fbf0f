//! The log buckets that a process can reach. `flotilla-log` forms quorums of them.

mod bucket;
mod diagnosis;
mod identity;
mod read_state;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_format::keys::LOG_BUCKETS_KEY;
use flotilla_format::{LogBucketEntry, LogBucketId, LogBucketRegistry};
use flotilla_runtime::{Pool, Runtime};
use parking_lot::Mutex;

pub use self::bucket::{LogBucket, LogBucketState};
pub use self::diagnosis::LogBucketFailure;
pub use self::identity::ConnectionCheck;
pub use self::read_state::ReadState;
use crate::{ObjectError, Store, StoreBackend, StoreUrl, Versioned};

/// Creates backends, each with connections of its own.
pub trait StoreConnector: Send + Sync {
    fn connect(
        &self,
        url: &StoreUrl,
        check: Option<ConnectionCheck>,
    ) -> Result<Arc<dyn StoreBackend>, String>;
}

/// What a process knows about log buckets from its operator.
#[derive(Clone)]
pub struct LogBucketSettings {
    pub connector: Arc<dyn StoreConnector>,
    /// The name of the main bucket.
    pub main_name: String,
    /// Each replaces the recorded URL with the same name, since processes may use different endpoints.
    pub urls: Vec<StoreUrl>,
    /// Reads go to a bucket of this zone first.
    pub zone: Option<String>,
}

impl LogBucketSettings {
    fn resolve_url(&self, entry: &LogBucketEntry) -> Result<StoreUrl, String> {
        let recorded_url = entry.url.parse::<StoreUrl>().map_err(|error| error.to_string())?;
        let name = recorded_url.get_name();
        Ok(self.urls.iter().find(|url| url.get_name() == name).cloned().unwrap_or(recorded_url))
    }
}

/// What a node record's reference to a log bucket resolves to.
#[derive(Clone)]
pub enum LogBucketRef {
    Connected(Arc<LogBucket>),
    Abandoned,
    /// The registry lacks it, its URL is unusable, or it is excluded.
    Unknown,
}

pub struct LogBuckets {
    runtime: Runtime,
    settings: LogBucketSettings,
    /// Those of this process's own logs. None means the main bucket.
    current_ids: Vec<LogBucketId>,
    buckets: Mutex<BTreeMap<LogBucketId, LogBucketRef>>,
    read_only_ids: Mutex<BTreeSet<LogBucketId>>,
}

impl LogBuckets {
    /// Sends no request. `runtime` must outlive all incarnations.
    pub fn connect(
        runtime: Runtime,
        settings: LogBucketSettings,
        current: &[LogBucketEntry],
    ) -> Result<Arc<Self>, String> {
        let current_ids = current.iter().map(|entry| entry.id).collect();
        let (buckets, read_only_ids) = Default::default();
        let buckets = Self { runtime, settings, current_ids, buckets, read_only_ids };
        current.iter().try_for_each(|entry| buckets.add_bucket(entry))?;
        Ok(Arc::new(buckets))
    }

    fn add_bucket(&self, entry: &LogBucketEntry) -> Result<(), String> {
        if self.buckets.lock().contains_key(&entry.id) {
            return Ok(());
        }
        let url = self.settings.resolve_url(entry)?;
        let bucket = LogBucket::connect(&self.runtime, &*self.settings.connector, entry.id, url)?;
        self.buckets.lock().entry(entry.id).or_insert(LogBucketRef::Connected(Arc::new(bucket)));
        Ok(())
    }

    pub fn get_current_ids(&self) -> &[LogBucketId] {
        &self.current_ids
    }

    pub fn list_current_buckets(&self) -> Vec<Arc<LogBucket>> {
        let find_bucket = |id: &LogBucketId| match self.get_bucket(*id) {
            LogBucketRef::Connected(bucket) => Some(bucket),
            _ => None,
        };
        self.current_ids.iter().filter_map(find_bucket).collect()
    }

    pub fn get_settings(&self) -> &LogBucketSettings {
        &self.settings
    }

    /// Returns whether the bucket is known to belong to this main bucket. Only current ones show that at a start.
    pub fn allows_deletion(&self, id: LogBucketId) -> bool {
        !self.current_ids.is_empty() && !self.read_only_ids.lock().contains(&id)
    }

    pub fn get_zone(&self) -> Option<&String> {
        self.settings.zone.as_ref()
    }

    pub fn get_bucket(&self, id: LogBucketId) -> LogBucketRef {
        self.buckets.lock().get(&id).cloned().unwrap_or(LogBucketRef::Unknown)
    }

    /// Makes the bucket `LogBucketRef::Unknown`.
    pub fn exclude_bucket(&self, id: LogBucketId) {
        self.buckets.lock().insert(id, LogBucketRef::Unknown);
    }

    /// Connects to those of `ids` that are not current. `store` is the main bucket.
    pub async fn discover_buckets(&self, store: &Store, ids: &[LogBucketId]) {
        if ids.iter().all(|id| self.buckets.lock().contains_key(id)) {
            return;
        }
        let result = read_registry(store).await.map_err(|error| error.to_string());
        let result = result.and_then(|registry| {
            let LogBucketRegistry { current, retired, abandoned_ids, read_only_ids, .. } =
                registry.map(|registry| registry.value).unwrap_or_default();
            self.read_only_ids.lock().extend(read_only_ids);
            for id in abandoned_ids {
                self.buckets.lock().entry(id).or_insert(LogBucketRef::Abandoned);
            }
            let mut entries = current.iter().chain(&retired).filter(|e| ids.contains(&e.id));
            entries.try_for_each(|entry| self.add_bucket(entry))
        });
        if let Err(error) = result {
            tracing::error!(error, ?ids, "cannot connect to the log buckets of an incarnation");
        }
    }

    pub fn start_monitors(&self) {
        for bucket in self.list_current_buckets() {
            self.runtime.spawn(Pool::Log, bucket.monitor_state());
        }
    }
}

/// Returns `None` if the cluster has never had a log bucket.
pub async fn read_registry(
    store: &Store,
) -> Result<Option<Versioned<LogBucketRegistry>>, ObjectError> {
    let mut registry = match store.read_value::<LogBucketRegistry>(LOG_BUCKETS_KEY).await {
        Err(ObjectError::Missing(_)) => return Ok(None),
        result => result?,
    };
    // Release 0.5.0 could add an abandoned bucket again, which then has acknowledged commits.
    let LogBucketRegistry { current, abandoned_ids, .. } = &mut registry.value;
    abandoned_ids.retain(|id| current.iter().all(|entry| entry.id != *id));
    Ok(Some(registry))
}
