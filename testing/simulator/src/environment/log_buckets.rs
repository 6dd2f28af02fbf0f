//! The log buckets of a run. They share the main bucket's object map, profile and interceptor.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_store::{
    ConnectionCheck, LogBucketSettings, StoreBackend, StoreBackends, StoreConnector, StoreUrl,
};

use super::Store;
use crate::executor::ProcessId;

/// Machines and log buckets are in the zone of their number modulo this.
pub const ZONE_COUNT: usize = 3;
/// The archive is a further bucket, which no fault destroys.
pub const ARCHIVE_BUCKET: usize = 900;
/// The machine with this index has `COPY_BUCKET` as its main bucket.
pub const COPY_MACHINE: usize = 99;
pub const COPY_BUCKET: usize = 902;
pub const MAIN_NAME: &str = "s3://main";
/// The node on a copy of this name does not state that it has a copy when it opens its archive.
pub const UNDECLARED_COPY_NAME: &str = "s3://undeclared-copy";

/// The options of the node on `COPY_MACHINE`.
#[derive(Clone, Debug, Default)]
pub struct CopyOptions {
    pub main_name: &'static str,
    pub log_bucket_numbers: Vec<usize>,
    pub allows_adoption: bool,
}

#[derive(Default)]
pub struct LogBucketStates {
    pub copy_options: CopyOptions,
    /// The buckets that a node names when its process starts. `None` in a run that never has any.
    pub configured_numbers: Option<Vec<usize>>,
    /// Whether a node names `ARCHIVE_BUCKET` when its process starts.
    pub has_archive: bool,
    pub(super) restart_counts: BTreeMap<usize, u64>,
}

pub fn format_zone_name(number: usize) -> String {
    format!("zone-{}", number % ZONE_COUNT)
}

pub fn format_archive_url(bucket: usize) -> StoreUrl {
    format!("s3://{bucket}").parse().expect("it is valid")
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
        if let Some(endpoint) = &url.endpoint {
            return Err(format!("no store has the endpoint {endpoint}"));
        }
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

    /// Returns options that replace the cluster's.
    pub fn create_backup_options(
        self: &Arc<Self>,
        machine: usize,
        process: ProcessId,
        retention: std::time::Duration,
    ) -> flotilla_node::BackupOptions {
        let (store, has_archive) = (self.clone(), self.log_buckets.lock().has_archive);
        flotilla_node::BackupOptions {
            retention: Some(retention),
            default_retention: retention,
            allows_shorter_retention: true,
            archive_url: has_archive.then(|| format_archive_url(ARCHIVE_BUCKET)),
            allows_other_archive: true,
            is_copy: machine == COPY_MACHINE && self.get_main_name(machine) != UNDECLARED_COPY_NAME,
            allows_archive_adoption: self.allows_adoption(machine),
            main_name: self.get_main_name(machine).to_owned(),
            connect_archive: Arc::new(move |url| {
                let bucket = url.bucket.parse().expect("`format_archive_url` has made it");
                Ok(store.connect_other_bucket(machine, process, bucket))
            }),
        }
    }

    /// Returns `None` in a run without log buckets.
    pub fn create_log_bucket_settings(
        self: &Arc<Self>,
        machine: usize,
        process: ProcessId,
    ) -> Option<LogBucketSettings> {
        let (main_name, states) = (self.get_main_name(machine), self.log_buckets.lock());
        let numbers = match machine {
            COPY_MACHINE => states.copy_options.log_bucket_numbers.clone(),
            _ => states.configured_numbers.clone()?,
        };
        let create_url = |number: usize| {
            format!("s3://{number}?zone={}", format_zone_name(number)).parse().expect("it is valid")
        };
        Some(LogBucketSettings {
            connector: Arc::new(Connector { store: self.clone(), machine, process }),
            main_name: main_name.to_owned(),
            urls: numbers.into_iter().map(create_url).collect(),
            zone: Some(format_zone_name(machine)),
        })
    }

    fn get_main_name(&self, machine: usize) -> &'static str {
        if machine == COPY_MACHINE {
            self.log_buckets.lock().copy_options.main_name
        } else {
            MAIN_NAME
        }
    }

    pub fn allows_adoption(&self, machine: usize) -> bool {
        machine == COPY_MACHINE && self.log_buckets.lock().copy_options.allows_adoption
    }

    /// Returns the objects of the main bucket at once.
    pub fn copy_main_bucket(&self) -> Vec<(String, Bytes)> {
        let keys = self.list_objects("").into_iter().map(|entry| entry.key);
        let read = |key: String| Some((key.clone(), self.get_object(&key)?.bytes));
        keys.filter(|key| !key.starts_with('~')).filter_map(read).collect()
    }

    /// Overwrites `objects` in `bucket` at once, and leaves its others.
    pub fn write_objects(&self, bucket: Option<usize>, objects: &[(String, Bytes)]) {
        for (key, bytes) in objects {
            self.replace_object(&format_bucket_key(bucket, key), Some(bytes.clone()));
        }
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
