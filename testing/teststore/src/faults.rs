//! Fault rules, and their evaluation when a request arrives.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::counters::RequestKind;
use crate::key_class::{KeyClass, strip_bucket};
use crate::link::{Direction, LinkQueue};
use crate::rate_limit::RateLimiter;

const MAX_FAULT_COUNT: usize = 1_000;
const MAX_DELAY_MS: u64 = 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultEffect {
    /// Does not apply or answer the request. Removing the fault closes the connection.
    Hang,
    /// Closes the connection at once, without applying the request.
    Refuse,
    /// Applies the request, then closes the connection without a response.
    LoseResponse,
    /// Applies the request, then answers 500.
    FailAfterApplying,
    /// Answers 500, and applies the request `delay_ms` later.
    ApplyLate { delay_ms: u64 },
    /// Answers a conditional PUT with 409, without applying it.
    Conflict,
    /// Answers 500 without applying the request.
    InternalError,
    /// Answers 503 without applying the request.
    SlowDown,
    /// Adds `delay_ms` to the latency.
    Delay { delay_ms: u64 },
    /// Limits the total bandwidth of all matching requests.
    Throttle { bytes_per_second: u64 },
    /// Passes the requests of `caller` through a link with this rate in each direction, as their
    /// bytes arrive. It takes no other filter.
    Link { bytes_per_second: u64 },
    /// Answers 503 to the requests above this rate. Each key of a bulk deletion is a request.
    RateLimit { requests_per_second: u32 },
    /// Like `RateLimit`, for each key by itself.
    KeyRateLimit { requests_per_second: u32 },
    /// Reports an error for this share of a bulk deletion's keys, and deletes the others.
    FailKeys { percent: u32 },
    /// Suspends the request until the fault is removed, then applies it, even if the caller has
    /// disconnected.
    Hold,
    /// Applies a conditional PUT unconditionally.
    IgnoreConditions,
    /// Lists keys in pseudo-random order, at most `page_size` per page.
    ShuffleListing { page_size: usize },
}

/// An effect and the requests that it applies to. A request must pass every filter that is set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub effect: FaultEffect,
    /// An access key id.
    pub caller: Option<String>,
    pub kind: Option<RequestKind>,
    pub class: Option<KeyClass>,
    /// A prefix of the key, without the bucket.
    pub key_prefix: Option<String>,
    pub probability: Option<f64>,
    /// The number of matching requests that are unaffected at first.
    #[serde(default)]
    pub skip_count: u64,
    /// The maximum number of affected requests.
    pub max_count: Option<u64>,
}

impl Fault {
    /// Returns a fault that affects every request to which `effect` is applicable.
    pub fn new(effect: FaultEffect) -> Self {
        Self {
            effect,
            caller: None,
            kind: None,
            class: None,
            key_prefix: None,
            probability: None,
            skip_count: 0,
            max_count: None,
        }
    }

    pub fn with_caller(self, access_key_id: impl Into<String>) -> Self {
        Self { caller: Some(access_key_id.into()), ..self }
    }

    pub fn with_kind(self, kind: RequestKind) -> Self {
        Self { kind: Some(kind), ..self }
    }

    pub fn with_class(self, class: KeyClass) -> Self {
        Self { class: Some(class), ..self }
    }

    pub fn with_key_prefix(self, key_prefix: impl Into<String>) -> Self {
        Self { key_prefix: Some(key_prefix.into()), ..self }
    }

    pub fn with_probability(self, probability: f64) -> Self {
        Self { probability: Some(probability), ..self }
    }

    pub fn with_skip_count(self, skip_count: u64) -> Self {
        Self { skip_count, ..self }
    }

    pub fn with_max_count(self, max_count: u64) -> Self {
        Self { max_count: Some(max_count), ..self }
    }

    fn validate(&self) -> anyhow::Result<()> {
        let probability = self.probability.unwrap_or(1.0);
        ensure!(
            (0.0..=1.0).contains(&probability),
            "probability {probability} must be between 0 and 1"
        );
        match self.effect {
            FaultEffect::ApplyLate { delay_ms } | FaultEffect::Delay { delay_ms } => {
                ensure!(delay_ms <= MAX_DELAY_MS, "delay_ms {delay_ms} exceeds {MAX_DELAY_MS}");
            }
            FaultEffect::Throttle { bytes_per_second } => {
                ensure!(bytes_per_second > 0, "bytes_per_second must be positive");
            }
            FaultEffect::Link { bytes_per_second } => {
                ensure!(bytes_per_second > 0, "bytes_per_second must be positive");
                let link = Self { caller: self.caller.clone(), ..Self::new(self.effect) };
                ensure!(*self == link, "a link takes no filter other than caller");
            }
            FaultEffect::RateLimit { requests_per_second }
            | FaultEffect::KeyRateLimit { requests_per_second } => {
                ensure!(requests_per_second > 0, "requests_per_second must be positive");
            }
            FaultEffect::FailKeys { percent } => {
                ensure!(percent <= 100, "percent {percent} exceeds 100");
            }
            FaultEffect::ShuffleListing { page_size } => {
                ensure!(page_size > 0, "page_size must be positive");
            }
            _ => {}
        }
        Ok(())
    }

    fn matches_request(&self, request: &RequestSummary) -> bool {
        let is_applicable = match self.effect {
            FaultEffect::Conflict | FaultEffect::IgnoreConditions => request.is_conditional_put,
            FaultEffect::ShuffleListing { .. } => request.kind == RequestKind::List,
            FaultEffect::FailKeys { .. } => request.kind == RequestKind::Delete,
            _ => true,
        };
        is_applicable
            && self.caller.as_deref().is_none_or(|caller| caller == request.caller)
            && self.kind.is_none_or(|kind| kind == request.kind)
            && request.paths.iter().any(|path| self.matches_path(path))
    }

    fn matches_path(&self, path: &str) -> bool {
        self.class.is_none_or(|class| class == KeyClass::from_path(path))
            && self
                .key_prefix
                .as_deref()
                .is_none_or(|prefix| strip_bucket(path).starts_with(prefix))
    }
}

/// The properties of a request that faults filter on.
pub(crate) struct RequestSummary<'a> {
    pub caller: &'a str,
    pub kind: RequestKind,
    /// `BUCKET/KEY` of each object, or `BUCKET/PREFIX` of a listing.
    pub paths: &'a [String],
    pub is_conditional_put: bool,
}

/// A fault that affects one request.
pub(crate) struct TriggeredFault {
    pub id: FaultId,
    pub effect: FaultEffect,
    /// Cancelled when the fault is removed.
    pub removal: CancellationToken,
}

struct InstalledFault {
    id: FaultId,
    fault: Fault,
    match_count: u64,
    trigger_count: u64,
    /// For `Throttle`: the end of the last reserved transfer.
    busy_until: Instant,
    /// For `Link`, by `Direction`.
    link_queues: [LinkQueue; 2],
    rate_limiter: RateLimiter,
    installation_time: Instant,
    removal: DropGuard,
}

impl InstalledFault {
    /// Charges `request` to the fault's rate limit, if it has one.
    fn is_within_rate_limit(&mut self, request: &RequestSummary) -> bool {
        let paths = request.paths;
        match self.fault.effect {
            FaultEffect::RateLimit { requests_per_second } => {
                self.rate_limiter.try_acquire("", paths.len(), requests_per_second)
            }
            FaultEffect::KeyRateLimit { requests_per_second } => {
                paths.iter().all(|path| self.rate_limiter.try_acquire(path, 1, requests_per_second))
            }
            _ => false,
        }
    }
}

#[derive(Default)]
pub(crate) struct FaultTable {
    faults: Mutex<Vec<InstalledFault>>,
}

impl FaultTable {
    pub fn add_fault(&self, id: FaultId, fault: Fault) -> anyhow::Result<()> {
        fault.validate()?;
        let mut faults = self.faults.lock();
        ensure!(
            faults.len() < MAX_FAULT_COUNT,
            "at most {MAX_FAULT_COUNT} faults can be installed"
        );
        ensure!(faults.iter().all(|installed| installed.id != id), "fault {} exists", id.0);
        faults.push(InstalledFault {
            id,
            fault,
            match_count: 0,
            trigger_count: 0,
            busy_until: Instant::now(),
            link_queues: Default::default(),
            rate_limiter: RateLimiter::default(),
            installation_time: Instant::now(),
            removal: CancellationToken::new().drop_guard(),
        });
        Ok(())
    }

    pub fn remove_fault(&self, id: FaultId) {
        self.faults.lock().retain(|installed| installed.id != id);
    }

    pub fn clear_faults(&self) {
        self.faults.lock().clear();
    }

    pub fn get_trigger_count(&self, id: FaultId) -> anyhow::Result<u64> {
        let faults = self.faults.lock();
        let installed = faults.iter().find(|installed| installed.id == id);
        Ok(installed.with_context(|| format!("fault {} does not exist", id.0))?.trigger_count)
    }

    /// Returns the faults that affect `request`, in installation order.
    pub fn trigger_faults(&self, request: &RequestSummary) -> Vec<TriggeredFault> {
        let mut triggered = Vec::new();
        for installed in self.faults.lock().iter_mut() {
            if !installed.fault.matches_request(request) || installed.is_within_rate_limit(request)
            {
                continue;
            }
            let fault = &installed.fault;
            installed.match_count += 1;
            if installed.match_count > fault.skip_count
                && fault.max_count.is_none_or(|max_count| installed.trigger_count < max_count)
                && fault.probability.is_none_or(rand::random_bool)
            {
                installed.trigger_count += 1;
                let removal = installed.removal.token().clone();
                triggered.push(TriggeredFault { id: installed.id, effect: fault.effect, removal });
            }
        }
        triggered
    }

    /// Queues bytes on the link of `caller`, if it has one, and returns the time until they have passed.
    pub fn enqueue_on_link(
        &self,
        caller: &str,
        direction: Direction,
        byte_count: usize,
    ) -> Option<Duration> {
        let mut faults = self.faults.lock();
        let links = faults.iter_mut().filter_map(|installed| {
            let FaultEffect::Link { bytes_per_second } = installed.fault.effect else {
                return None;
            };
            let is_match = installed.fault.caller.as_deref().is_none_or(|name| name == caller);
            is_match.then_some((bytes_per_second, installed))
        });
        let (bytes_per_second, installed) =
            links.min_by_key(|(bytes_per_second, _)| *bytes_per_second)?;
        let now = installed.installation_time.elapsed();
        Some(installed.link_queues[direction as usize].enqueue(now, byte_count, bytes_per_second))
    }

    /// Queues a transfer of `duration` on the throttle `id`, and returns the time of its end.
    pub fn reserve_transfer(&self, id: FaultId, duration: Duration) -> Instant {
        let now = Instant::now();
        let mut faults = self.faults.lock();
        faults.iter_mut().find(|installed| installed.id == id).map_or(now, |installed| {
            installed.busy_until = installed.busy_until.max(now) + duration;
            installed.busy_until
        })
    }
}
