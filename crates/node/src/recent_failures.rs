//! The databases whose requests have lately exceeded their time or their memory.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_engine::Work;
use flotilla_format::DatabaseName;
use metrics::counter;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A database's counts are dropped after this time without a failure.
const RETENTION: Duration = Duration::from_secs(60);
const MAX_DATABASE_COUNT: usize = 1024;

/// The fields are those of the admin API.
#[derive(Clone, Serialize, Deserialize)]
pub struct DatabaseFailures {
    pub name: DatabaseName,
    pub timeout_count: u64,
    pub memory_failure_count: u64,
}

/// Each database with the monotonic time of its last failure.
pub(crate) struct RecentFailures(Mutex<BTreeMap<DatabaseName, (DatabaseFailures, Duration)>>);

impl RecentFailures {
    pub fn new() -> Self {
        count_failures(Work::default());
        Self(Mutex::default())
    }

    pub fn record_failure(&self, name: &DatabaseName, work: Work, now: Duration) {
        count_failures(work);
        let mut databases = self.0.lock();
        if databases.len() < MAX_DATABASE_COUNT || databases.contains_key(name) {
            let empty =
                DatabaseFailures { name: name.clone(), timeout_count: 0, memory_failure_count: 0 };
            let (failures, time) = databases.entry(name.clone()).or_insert((empty, now));
            failures.timeout_count += u64::from(work.has_timeout);
            failures.memory_failure_count += u64::from(work.has_memory_failure);
            *time = now;
        }
    }

    pub fn remove_expired(&self, now: Duration) {
        self.0.lock().retain(|_, (_, time)| now < *time + RETENTION);
    }

    pub fn list_databases(&self) -> Vec<DatabaseFailures> {
        self.0.lock().values().map(|(failures, _)| failures.clone()).collect()
    }
}

fn count_failures(work: Work) {
    counter!("flotilla_sql_timeouts_total").increment(work.has_timeout.into());
    counter!("flotilla_sql_memory_failures_total").increment(work.has_memory_failure.into());
}
