//! The log buckets of a run. They share the main bucket's object map, profile and interceptor.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_store::{
    ConnectionCheck, LogBucketSettings, StoreBackend, StoreBackends, StoreConnector, StoreUrl,
};

use super::Store;
use crate::executor::ProcessId;

/// Machines and log buckets are in the zone of their number modulo this.
pub const ZONE_COUNT: usize = 3;
/// The archive is a further bucket, which no fault destroys.
pub const ARCHIVE_BUCKET: usize = 900;

#[derive(Default)]
pub struct LogBucketStates {
    /// The buckets that a node names when its process starts. `None` in a run that never has any.
    pub configured_numbers: Option<Vec<usize>>,
    /// Whether a node names `ARCHIVE_BUCKET` when its process starts.
    pub has_archive: bool,
    pub(super) restart_counts: BTreeMap<usize, u64>,
}

pub fn format_zone_name(number: usize) -> String {
    format!("zone-{}", number % ZONE_COUNT)
}

/// Returns the key of an object of `bucket` in the shared object map.
pub fn format_bucket_key(bucket: Option<usize>, key: &str) -> String {
    bucket.map_or_else(|| key.to_owned(), |number| format!("~{number}/{key}"))
}

struct Connector {
    store: Arc<Store>,
    machine: usize,
    process: ProcessId,
}

impl StoreConnector for Connector {
    fn connect(
        &self,
        url: &StoreUrl,
        check: Option<ConnectionCheck>,
    ) -> Result<Arc<dyn StoreBackend>, String> {
        let number =
            url.bucket.parse().map_err(|_| format!("no bucket is named {}", url.bucket))?;
        Ok(self.store.connect_bucket(self.machine, self.process, Some(number), check))
    }
}

impl Store {
    pub fn connect_other_bucket(
        self: &Arc<Self>,
        machine: usize,
        process: ProcessId,
        bucket: usize,
    ) -> StoreBackends {
        let client = self.connect_bucket(machine, process, Some(bucket), None);
        StoreBackends { log: client.clone(), background: client }
    }

    pub fn connect_archive(
        self: &Arc<Self>,
        machine: usize,
        process: ProcessId,
    ) -> Option<StoreBackends> {
        let has_archive = self.log_buckets.lock().has_archive;
        has_archive.then(|| self.connect_other_bucket(machine, process, ARCHIVE_BUCKET))
    }

    /// Returns `None` in a run without log buckets.
    pub fn create_log_bucket_settings(
        self: &Arc<Self>,
        machine: usize,
        process: ProcessId,
    ) -> Option<LogBucketSettings> {
        let numbers = self.log_buckets.lock().configured_numbers.clone()?;
        let create_url = |number: usize| {
            format!("s3://{number}?zone={}", format_zone_name(number)).parse().expect("it is valid")
        };
        Some(LogBucketSettings {
            connector: Arc::new(Connector { store: self.clone(), machine, process }),
            urls: numbers.into_iter().map(create_url).collect(),
            zone: Some(format_zone_name(machine)),
            abandoned_names: Vec::new(),
        })
    }

    /// Deletes all objects of a log bucket. Its connections survive, which the manual excludes.
    pub fn empty_log_bucket(&self, number: usize) {
        for entry in self.list_objects(&format_bucket_key(Some(number), "")) {
            self.replace_object(&entry.key, None);
        }
    }

    /// Closes all connections to a log bucket, which fails the requests in flight.
    pub fn restart_log_bucket(&self, number: usize) {
        *self.log_buckets.lock().restart_counts.entry(number).or_default() += 1;
    }

    pub(super) fn get_restart_count(&self, bucket: Option<usize>) -> u64 {
        let find_count = |number| self.log_buckets.lock().restart_counts.get(&number).copied();
        bucket.and_then(find_count).unwrap_or(0)
    }
}
