//! The waits of all requests for the node's processor and for pages. Admission and placement both read them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use flotilla_runtime::Runtime;
use parking_lot::Mutex;

use super::policy::NodeBacklog;
use super::resource_policy::{ResourceKind, ResourcePolicy, SATURATED_WAIT, Usage};
use crate::{ErrorCode, SqlError};

pub const NODE_OVERLOAD_MESSAGE: &str =
    "the node is overloaded, and refuses its busiest databases; retry later";
/// The time in which a node works off the requests that have waited for a new shard, with a cold cache.
const BURST_TIME: Duration = Duration::from_secs(6);
/// What a refusal adds to its database's `Usage`. It takes time too, and a busy database that gets few turns must still
/// differ from a light one.
const REFUSAL_USAGE: f64 = 0.25;
const KINDS: [ResourceKind; 2] = [ResourceKind::Processor, ResourceKind::Pages];

/// How far the node is from serving its requests at once, in about the last second. A tenant's own locks and slow SQL
/// do not count, and neither does an outage of the store.
#[derive(Clone, Copy, Debug, Default)]
pub struct Saturation {
    /// The mean time from the submission of a request's job to its start.
    pub processor_wait: Duration,
    /// The mean time by which a page fetch exceeds its unloaded time.
    pub page_wait: Duration,
    /// Whether the node refuses requests for one of these. That keeps the waits short, however large the excess is.
    pub is_refusing: bool,
    /// The share of the requests that it refuses.
    pub refused_share: f64,
}

impl Saturation {
    pub fn get_wait(&self) -> Duration {
        self.processor_wait + self.page_wait
    }
}

/// One database's `Usage` of each `ResourceKind`.
#[derive(Default)]
pub(crate) struct DatabaseUsage(Mutex<[Usage; KINDS.len()]>);

impl DatabaseUsage {
    pub fn add_count(&self, kind: ResourceKind, count: f64, now: Duration) {
        self.0.lock()[kind as usize].add_count(count, now);
    }
}

struct Resource {
    policy: Mutex<ResourcePolicy>,
    /// Spares a node that is not overloaded the lock.
    is_overloaded: AtomicBool,
}

pub(crate) struct NodeResources {
    runtime: Runtime,
    resources: [Resource; KINDS.len()],
    /// See `NodeBacklog`. A queue updates its part at each departure, so one that is blocked does not add to it,
    /// and cannot cause the refusal of other databases' requests.
    queue_count: AtomicUsize,
    request_count: AtomicUsize,
    burst_end_time_ms: AtomicU64,
}

/// Counts as a waiter until it is dropped.
pub(crate) struct ResourceWait {
    resources: Arc<NodeResources>,
    kind: ResourceKind,
    start_time: Duration,
    /// Whether the database is among those that use the resource most.
    pub is_busy: bool,
}

impl NodeResources {
    pub fn new(runtime: Runtime) -> Arc<Self> {
        let resources = KINDS.map(|kind| Resource {
            policy: ResourcePolicy::new(kind).into(),
            is_overloaded: false.into(),
        });
        Arc::new(Self {
            runtime,
            resources,
            queue_count: 0.into(),
            request_count: 0.into(),
            burst_end_time_ms: 0.into(),
        })
    }

    fn update_policy<T>(
        &self,
        kind: ResourceKind,
        now: Duration,
        update: impl FnOnce(&mut ResourcePolicy) -> T,
    ) -> T {
        let resource = &self.resources[kind as usize];
        let mut policy = resource.policy.lock();
        policy.advance_time(|| self.get_backlog(now), now);
        let output = update(&mut policy);
        resource.is_overloaded.store(policy.is_overloaded(), Relaxed);
        output
    }

    fn is_resource_overloaded(&self, kind: ResourceKind) -> bool {
        self.resources[kind as usize].is_overloaded.load(Relaxed)
    }

    pub fn is_overloaded(&self) -> bool {
        KINDS.into_iter().any(|kind| self.is_resource_overloaded(kind))
    }

    pub fn begin_wait(self: &Arc<Self>, kind: ResourceKind, usage: &DatabaseUsage) -> ResourceWait {
        let start_time = self.runtime.get_monotonic_time();
        let usage = usage.0.lock()[kind as usize].get_count(start_time);
        let is_busy = self.update_policy(kind, start_time, |policy| policy.begin_wait(usage));
        ResourceWait { resources: self.clone(), kind, start_time, is_busy }
    }

    /// Fails if an overloaded resource has no room for a new request of the database with `usage`.
    pub fn check_arrival(&self, usage: &DatabaseUsage) -> Result<(), SqlError> {
        if !self.is_overloaded() {
            return Ok(());
        }
        self.check_resource(ResourceKind::Processor, usage, 1.0)?;
        // Most requests need no fetch, so only the database's recent ones can predict it.
        self.check_resource(ResourceKind::Pages, usage, 0.0)
    }

    /// Like `check_arrival`, for a request that has turned out to need a fetch.
    pub fn check_miss(&self, usage: &DatabaseUsage) -> Result<(), SqlError> {
        self.check_resource(ResourceKind::Pages, usage, 1.0)
    }

    fn check_resource(
        &self,
        kind: ResourceKind,
        usage: &DatabaseUsage,
        added_count: f64,
    ) -> Result<(), SqlError> {
        if self.is_resource_overloaded(kind) {
            let now = self.runtime.get_monotonic_time();
            let count = usage.0.lock()[kind as usize].get_count(now) + added_count;
            if self.update_policy(kind, now, |policy| policy.decide_refusal(count)) {
                usage.add_count(kind, REFUSAL_USAGE, now);
                return Err(SqlError::refuse(ErrorCode::Overloaded, NODE_OVERLOAD_MESSAGE));
            }
        }
        Ok(())
    }

    pub fn record_queue_refusals(&self, count: usize) {
        if count > 0 && self.runtime.get_scheduling_delay() > SATURATED_WAIT {
            let now = self.runtime.get_monotonic_time();
            self.update_policy(ResourceKind::Processor, now, |policy| {
                policy.record_queue_refusals(count as u32, self.get_backlog(now), now);
            });
        }
    }

    pub fn expect_burst(&self) {
        let end_time = self.runtime.get_monotonic_time() + BURST_TIME;
        self.burst_end_time_ms.store(end_time.as_millis() as u64, Relaxed);
    }

    pub fn get_saturation(&self) -> Saturation {
        let now = self.runtime.get_monotonic_time();
        let [processor, pages] =
            KINDS.map(|kind| self.update_policy(kind, now, |policy| policy.load));
        let refusals_per_s = processor.refusals_per_s + pages.refusals_per_s;
        Saturation {
            processor_wait: Duration::from_secs_f64(processor.excess_wait_s),
            page_wait: Duration::from_secs_f64(pages.excess_wait_s),
            is_refusing: self.is_overloaded(),
            refused_share: refusals_per_s / (refusals_per_s + processor.waits_per_s).max(1.0),
        }
    }

    pub fn get_backlog(&self, now: Duration) -> NodeBacklog {
        NodeBacklog {
            queue_count: self.queue_count.load(Relaxed),
            request_count: self.request_count.load(Relaxed),
            is_overloaded: self.is_overloaded(),
            has_burst: now < Duration::from_millis(self.burst_end_time_ms.load(Relaxed)),
        }
    }

    /// Replaces one queue's part of the backlog, which is `length`.
    pub fn replace_length(&self, length: &mut usize, new_length: usize) {
        if *length != new_length {
            let count_change = usize::from(new_length > 0).wrapping_sub(usize::from(*length > 0));
            self.queue_count.fetch_add(count_change, Relaxed);
            self.request_count.fetch_add(new_length.wrapping_sub(*length), Relaxed);
            *length = new_length;
        }
    }
}

impl Drop for ResourceWait {
    fn drop(&mut self) {
        let now = self.resources.runtime.get_monotonic_time();
        let wait = now.saturating_sub(self.start_time);
        self.resources.update_policy(self.kind, now, |policy| policy.end_wait(wait));
    }
}
