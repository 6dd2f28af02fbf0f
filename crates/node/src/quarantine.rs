//! Keeps a database or a shard that has made one node abort from doing that to each of the others
//! (`journal/quarantine.md`). Only a node's own report counts, so no other failure causes a quarantine.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{
    AbortReport, AbortReports, AbortSubject, DatabaseName, ShardId, StoredFormat,
};
use flotilla_runtime::{WorkSubject, set_work_subject};
use flotilla_store::{PutCondition, PutOutcome, Store, StoredObject, TrafficClass};
use futures::future::join_all;
use parking_lot::RwLock;

use crate::errors::report_unavailability;
use crate::protocol::PeerRequest;
use crate::{Credential, Node, NodeError, Operation, Request};

const PROGRAM_VERSION: &str = env!("CARGO_PKG_VERSION");
/// The node that has aborted restarts within this time. The subject may be innocent, as after a race.
const FIRST_DURATION_MS: u64 = 60_000;
/// Each further report within `REPORT_RETENTION_MS` multiplies the duration by this.
const DURATION_FACTOR: u64 = 10;
const REPORT_RETENTION_MS: u64 = 86_400_000;
const MAX_REPORT_COUNT: usize = 1024;
/// A claim does not wait longer for the reports.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Stores that this process is about to abort while it works for `subject`. It repeats nothing that is stored.
pub async fn report_abort(store: Store, subject: WorkSubject, unix_time: Duration) {
    let subject = match subject {
        WorkSubject::Database(name) => {
            let name = String::from_utf8_lossy(&name).trim_end_matches('\0').parse();
            AbortSubject::Database(name.expect("each subject is made from a valid name"))
        }
        WorkSubject::Shard(id) => AbortSubject::Shard(ShardId(id)),
    };
    let unix_time_ms = unix_time.as_millis() as u64;
    let report = AbortReport { subject, unix_time_ms, program_version: PROGRAM_VERSION.to_owned() };
    let mut object = store.get(AbortReports::KEY, None).await;
    loop {
        let mut reports = decode_reports(object.as_ref(), unix_time_ms);
        if reports.contains(&report) {
            return;
        }
        reports.drain(..reports.len().saturating_sub(MAX_REPORT_COUNT - 1));
        reports.push(report.clone());
        let condition =
            object.map_or(PutCondition::Absent, |old| PutCondition::Matches(old.version));
        match store.put_if(AbortReports::KEY, AbortReports(reports).encode(), condition).await {
            PutOutcome::Stored(_) => return,
            PutOutcome::Superseded(current) => object = current,
        }
    }
}

/// Omits the expired reports. A damaged object has none, and the next report replaces it.
fn decode_reports(object: Option<&StoredObject>, now_ms: u64) -> Vec<AbortReport> {
    let reports = object.and_then(|object| AbortReports::decode(&object.bytes).ok());
    let mut reports = reports.unwrap_or_default().0;
    reports.retain(|report| now_ms.saturating_sub(report.unix_time_ms) < REPORT_RETENTION_MS);
    reports
}

/// Returns the Unix time at which each quarantine ends. Another release may have the fix.
fn compute_end_times(reports: Vec<AbortReport>, now_ms: u64) -> BTreeMap<AbortSubject, u64> {
    let (mut durations, mut end_times) = (BTreeMap::<_, u64>::new(), BTreeMap::new());
    for report in reports.into_iter().filter(|report| report.program_version == PROGRAM_VERSION) {
        let duration_ms = durations
            .entry(report.subject.clone())
            .and_modify(|duration_ms| {
                *duration_ms = REPORT_RETENTION_MS.min(*duration_ms * DURATION_FACTOR)
            })
            .or_insert(FIRST_DURATION_MS);
        end_times.insert(report.subject, report.unix_time_ms.saturating_add(*duration_ms));
    }
    end_times.retain(|_, end_time_ms| *end_time_ms > now_ms);
    end_times
}

/// What this node has last read of the reports.
pub(crate) struct Quarantines {
    store: Store,
    end_times: RwLock<BTreeMap<AbortSubject, u64>>,
    /// Also true after a read has timed out. While it is false, requests take no lock and nothing is refreshed.
    may_have_entries: AtomicBool,
    invalidation_count: AtomicU64,
    /// The `invalidation_count` at the start of the last read. It is locked during a read.
    read_count: tokio::sync::Mutex<u64>,
}

impl Quarantines {
    pub fn new(store: &Store) -> Self {
        Self {
            store: store.with_class(TrafficClass::Recovery),
            end_times: RwLock::default(),
            may_have_entries: AtomicBool::new(false),
            invalidation_count: AtomicU64::new(1),
            read_count: Default::default(),
        }
    }

    /// Call it when a node may have aborted.
    pub fn invalidate(&self) {
        self.invalidation_count.fetch_add(1, Relaxed);
    }

    /// Waits for a read that has begun after the last `invalidate`. Concurrent callers share it.
    pub async fn wait_until_current(&self) {
        let required_count = self.invalidation_count.load(Relaxed);
        let mut read_count = self.read_count.lock().await;
        if *read_count < required_count {
            let count = self.invalidation_count.load(Relaxed);
            let read = self.store.get_runtime().run_with_timeout(READ_TIMEOUT, self.read_reports());
            self.may_have_entries.fetch_or(read.await.is_none(), Relaxed);
            *read_count = count;
        }
    }

    /// Ends the quarantines that have expired, or whose reports an operator has deleted.
    pub async fn refresh_entries(&self) {
        if self.may_have_entries.load(Relaxed) {
            self.invalidate();
        }
        self.wait_until_current().await;
    }

    async fn read_reports(&self) {
        let object = self.store.get(AbortReports::KEY, None).await;
        let now_ms = self.store.get_runtime().get_unix_time().as_millis() as u64;
        let end_times = compute_end_times(decode_reports(object.as_ref(), now_ms), now_ms);
        let mut current = self.end_times.write();
        for subject in end_times.keys().filter(|subject| !current.contains_key(subject)) {
            tracing::error!(%subject, "quarantined, because a node has aborted while it worked on it");
        }
        self.may_have_entries.store(!end_times.is_empty(), Relaxed);
        *current = end_times;
    }

    fn check_subject(
        &self,
        create_subject: impl FnOnce() -> AbortSubject,
    ) -> Result<(), NodeError> {
        let Some(subject) = self.may_have_entries.load(Relaxed).then(create_subject) else {
            return Ok(());
        };
        let Some(end_time_ms) = self.end_times.read().get(&subject).copied() else { return Ok(()) };
        let remaining_time = Duration::from_millis(end_time_ms)
            .saturating_sub(self.store.get_runtime().get_unix_time());
        Err(report_unavailability(&format!(
            "{subject} is quarantined for {} s, because a node has aborted while it worked on it",
            remaining_time.as_secs() + 1
        )))
    }

    /// Fails if the shard is quarantined. Otherwise the calling task works for it from now on.
    pub fn enter_shard(&self, id: ShardId) -> Result<(), NodeError> {
        self.check_subject(|| AbortSubject::Shard(id))?;
        set_work_subject(Some(WorkSubject::Shard(id.0)));
        Ok(())
    }

    /// The same for a database.
    fn enter_database(&self, name: &DatabaseName) -> Result<(), NodeError> {
        self.check_subject(|| AbortSubject::Database(name.clone()))?;
        set_work_subject(Some(WorkSubject::from_database_name(name.as_str())));
        Ok(())
    }

    /// The same for the database of `request`. An operator can still inspect, block, revoke and delete it.
    pub fn enter_request(&self, request: &Request) -> Result<(), NodeError> {
        use Operation::*;
        let is_exempt = matches!(request.credential, Credential::Admin)
            && matches!(
                request.operation,
                Describe
                    | DescribeWithUsage
                    | Configure { .. }
                    | WriteSnapshot
                    | Delete
                    | Cancel { .. }
                    | AbortTransaction { .. }
                    | CloseCursor(_)
                    | EndTransfer { .. }
            );
        self.enter_database(&request.database).or_else(|error| is_exempt.then_some(()).ok_or(error))
    }
}

impl Node {
    /// Has all peers read the reports. A client may repeat its request at one of them before that notices a failure.
    pub async fn announce_abort(&self) {
        let peers = self.cluster.get_peers();
        let request = PeerRequest::ReadAbortReports;
        join_all(peers.iter().map(|peer| self.cluster.call::<()>(peer, &request, Bytes::new())))
            .await;
    }

    /// Fails if the database is quarantined. Otherwise a fatal error of the calling task is blamed on it, so call it
    /// only for a client with a valid token.
    pub fn enter_database(&self, name: &DatabaseName) -> Result<(), NodeError> {
        self.quarantines.enter_database(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(shard: u32, unix_time_ms: u64, version: &str) -> AbortReport {
        let subject = AbortSubject::Shard(ShardId(shard));
        AbortReport { subject, unix_time_ms, program_version: version.to_owned() }
    }

    #[test]
    fn duration_grows_with_the_reports_of_one_subject_and_release() {
        let get_minutes = |report_count| {
            let mut reports = vec![create_report(1, 0, PROGRAM_VERSION); report_count];
            reports.extend([create_report(1, 0, "0.0.0"), create_report(2, 0, PROGRAM_VERSION)]);
            let end_times = compute_end_times(reports, 0);
            end_times.get(&AbortSubject::Shard(ShardId(1))).map_or(0, |time_ms| time_ms / 60_000)
        };
        assert_eq!([0, 1, 2, 3, 4, 5, 99].map(get_minutes), [0, 1, 10, 100, 1000, 1440, 1440]);
    }

    #[test]
    fn quarantine_ends_after_its_duration() {
        let count_entries =
            |now_ms| compute_end_times(vec![create_report(1, 500, PROGRAM_VERSION)], now_ms).len();
        assert_eq!([60_499, 60_500].map(count_entries), [1, 0]);
    }
}
