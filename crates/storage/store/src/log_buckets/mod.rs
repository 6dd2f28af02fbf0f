//! The log buckets that a process can reach. `flotilla-log` forms quorums of them.

mod bucket;
mod identity;

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_format::keys::LOG_BUCKETS_KEY;
use flotilla_format::{LogBucketEntry, LogBucketId, LogBucketRegistry};
use flotilla_runtime::{Pool, Runtime};
use parking_lot::Mutex;

pub use self::bucket::{LogBucket, LogBucketState};
pub use self::identity::ConnectionCheck;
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
    /// Each replaces the recorded URL with the same name, since processes may use different endpoints.
    pub urls: Vec<StoreUrl>,
    /// Reads go to a bucket of this zone first.
    pub zone: Option<String>,
    /// The names of the buckets whose objects the operator has given up. A seal does without them.
    pub abandoned_names: Vec<String>,
}

impl LogBucketSettings {
    /// Returns `None` for an abandoned bucket.
    fn resolve_url(&self, entry: &LogBucketEntry) -> Result<Option<StoreUrl>, String> {
        let recorded_url = entry.url.parse::<StoreUrl>().map_err(|error| error.to_string())?;
        let name = recorded_url.get_name();
        let url = self.urls.iter().find(|url| url.get_name() == name).cloned();
        Ok((!self.abandoned_names.contains(&name)).then(|| url.unwrap_or(recorded_url)))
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
}

impl LogBuckets {
    /// Sends no request. `runtime` must outlive all incarnations.
    pub fn connect(
        runtime: Runtime,
        settings: LogBucketSettings,
        current: &[LogBucketEntry],
    ) -> Result<Arc<Self>, String> {
        let current_ids = current.iter().map(|entry| entry.id).collect();
        let buckets = Self { runtime, settings, current_ids, buckets: Mutex::default() };
        current.iter().try_for_each(|entry| buckets.add_bucket(entry))?;
        Ok(Arc::new(buckets))
    }

    fn add_bucket(&self, entry: &LogBucketEntry) -> Result<(), String> {
        if self.buckets.lock().contains_key(&entry.id) {
            return Ok(());
        }
        let connect =
            |url| LogBucket::connect(&self.runtime, &*self.settings.connector, entry.id, url);
        let bucket = match self.settings.resolve_url(entry)? {
            Some(url) => LogBucketRef::Connected(Arc::new(connect(url)?)),
            None => LogBucketRef::Abandoned,
        };
        self.buckets.lock().entry(entry.id).or_insert(bucket);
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
            let LogBucketRegistry { current, retired, abandoned_ids, .. } =
                registry.map(|registry| registry.value).unwrap_or_default();
            self.buckets
                .lock()
                .extend(abandoned_ids.into_iter().map(|id| (id, LogBucketRef::Abandoned)));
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
    match store.read_value(LOG_BUCKETS_KEY).await {
        Err(ObjectError::Missing(_)) => Ok(None),
        result => result.map(Some),
    }
}
