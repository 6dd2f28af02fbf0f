//! A semaphore that serves its waiters in order, and refuses those that its `SheddingPolicy` selects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::policy::{INTERVAL, NodeBacklog, SheddingPolicy, TARGET_DELAY};
use crate::{ErrorCode, SqlError};

/// The node's threads are saturated if work waits this long for one.
const SATURATED_SCHEDULING_DELAY: Duration = Duration::from_millis(5);

/// The shared form of `NodeBacklog`. A queue updates its part at each departure, so one that is blocked does
/// not add to it, and cannot cause the refusal of other databases' requests.
#[derive(Default)]
pub(crate) struct BacklogCounters {
    queue_count: AtomicUsize,
    request_count: AtomicUsize,
    overload_end_time_ms: AtomicU64,
}

impl BacklogCounters {
    pub fn get_backlog(&self, runtime: &Runtime) -> NodeBacklog {
        let (queue_count, request_count) = (&self.queue_count, &self.request_count);
        NodeBacklog {
            queue_count: queue_count.load(Relaxed),
            request_count: request_count.load(Relaxed),
            is_overloaded: runtime.get_monotonic_time()
                < Duration::from_millis(self.overload_end_time_ms.load(Relaxed)),
        }
    }

    fn record_refusal(&self, runtime: &Runtime) {
        if runtime.get_scheduling_delay() > SATURATED_SCHEDULING_DELAY {
            let end_time = runtime.get_monotonic_time() + INTERVAL;
            self.overload_end_time_ms.store(end_time.as_millis() as u64, Relaxed);
        }
    }

    fn replace_length(&self, length: &mut usize, new_length: usize) {
        if *length != new_length {
            let count_change = usize::from(new_length > 0).wrapping_sub(usize::from(*length > 0));
            self.queue_count.fetch_add(count_change, Relaxed);
            self.request_count.fetch_add(new_length.wrapping_sub(*length), Relaxed);
            *length = new_length;
        }
    }
}

struct Waiter {
    /// Dropping it refuses the request.
    sender: oneshot::Sender<Permit>,
    arrival_time: Duration,
    may_be_shed: bool,
}

#[derive(Default)]
struct State {
    free_permit_count: usize,
    waiters: BTreeMap<u64, Waiter>,
    next_waiter_id: u64,
    policy: SheddingPolicy,
    /// This queue's part of `BacklogCounters::request_count`.
    counted_length: usize,
    /// The clock of `waiters` and `policy` stands still while there is a `ClockPause`.
    pause_count: usize,
    pause_start_time: Duration,
    total_pause_time: Duration,
}

impl State {
    fn refuses_arrival(&mut self, now: Duration) -> bool {
        let length = self.waiters.len();
        self.policy.decide_refusal(self.policy.estimate_delay(length), length, now)
    }

    fn shed_waiters(&mut self, now: Duration) {
        let mut next_id = 0;
        while self.policy.is_shedding(now)
            && let Some((&id, waiter)) =
                self.waiters.range(next_id..).find(|(_, waiter)| waiter.may_be_shed)
            && self.policy.decide_refusal(
                now.saturating_sub(waiter.arrival_time),
                self.waiters.len() - 1,
                now,
            )
        {
            self.waiters.remove(&id);
            next_id = id;
        }
    }
}

/// The requests of one database that wait for the same resource.
pub(crate) struct Queue {
    runtime: Runtime,
    backlog: Arc<BacklogCounters>,
    state: Mutex<State>,
}

/// Passes to the next waiter when it is dropped.
pub(crate) struct Permit(Option<Arc<Queue>>);

/// Keeps the time until it is dropped out of a queue's delay.
pub(crate) struct ClockPause(Arc<Queue>);

/// Removes a waiter whose future is dropped.
struct WaiterGuard<'a>(&'a Queue, u64);

impl Queue {
    pub fn new(
        runtime: &Runtime,
        backlog: &Arc<BacklogCounters>,
        permit_count: usize,
    ) -> Arc<Self> {
        let state = Mutex::new(State { free_permit_count: permit_count, ..State::default() });
        Arc::new(Self { runtime: runtime.clone(), backlog: backlog.clone(), state })
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiters.is_empty()
    }

    pub async fn acquire_permit(self: &Arc<Self>, may_be_shed: bool) -> Result<Permit, SqlError> {
        let (receiver, _guard) = {
            let mut state = self.state.lock();
            if state.free_permit_count > 0 {
                state.free_permit_count -= 1;
                return Ok(Permit(Some(self.clone())));
            }
            let (sender, receiver) = oneshot::channel();
            let (id, arrival_time) = (state.next_waiter_id, self.read_clock(&state));
            if may_be_shed && state.refuses_arrival(arrival_time) {
                drop(state);
                return Err(self.refuse_request());
            }
            state.next_waiter_id += 1;
            state.waiters.insert(id, Waiter { sender, arrival_time, may_be_shed });
            state.shed_waiters(arrival_time);
            (receiver, WaiterGuard(self, id))
        };
        receiver.await.map_err(|_| self.refuse_request())
    }

    /// Fails if `acquire_permit` would refuse a request at once.
    pub fn check_arrival(&self) -> Result<(), SqlError> {
        let mut state = self.state.lock();
        let now = self.read_clock(&state);
        let is_refused = state.refuses_arrival(now);
        drop(state);
        if is_refused { Err(self.refuse_request()) } else { Ok(()) }
    }

    fn refuse_request(&self) -> SqlError {
        self.backlog.record_refusal(&self.runtime);
        let message = format!(
            "the database gets more requests than it can run, and they wait for over \
             {TARGET_DELAY:?}; retry later"
        );
        SqlError::refuse(ErrorCode::Overloaded, message)
    }

    pub fn pause_clock(self: &Arc<Self>) -> ClockPause {
        let mut state = self.state.lock();
        if state.pause_count == 0 {
            state.pause_start_time = self.runtime.get_monotonic_time();
        }
        state.pause_count += 1;
        ClockPause(self.clone())
    }

    fn read_clock(&self, state: &State) -> Duration {
        let time = match state.pause_count {
            0 => self.runtime.get_monotonic_time(),
            _ => state.pause_start_time,
        };
        time.saturating_sub(state.total_pause_time)
    }

    /// Removes the waiter whose turn it is. Without one, the caller's permit becomes free.
    fn take_successor(&self) -> Option<Waiter> {
        let state = &mut *self.state.lock();
        if state.waiters.is_empty() {
            state.free_permit_count += 1;
            return None;
        }
        let now = self.read_clock(state);
        state.shed_waiters(now);
        let (_, waiter) = state.waiters.pop_first()?;
        let (delay, length) = (now.saturating_sub(waiter.arrival_time), state.waiters.len());
        if state.policy.record_departure(
            delay,
            length,
            self.backlog.get_backlog(&self.runtime),
            now,
        ) {
            metrics::counter!("flotilla_overloads_total").increment(1);
            state.shed_waiters(now);
        }
        let delayed_length = if state.policy.is_delayed() { length } else { 0 };
        self.backlog.replace_length(&mut state.counted_length, delayed_length);
        Some(waiter)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(queue) = self.0.take() else { return };
        while let Some(waiter) = queue.take_successor()
            && let Err(mut permit) = waiter.sender.send(Permit(Some(queue.clone())))
        {
            // The waiter has just left. Its permit must not be released a second time.
            permit.0 = None;
        }
    }
}

impl Drop for ClockPause {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.pause_count -= 1;
        if state.pause_count == 0 {
            state.total_pause_time += self.0.runtime.get_elapsed_time(state.pause_start_time);
        }
    }
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        let Self(queue, id) = *self;
        let state = &mut *queue.state.lock();
        if state.waiters.remove(&id).is_some() {
            let length = state.counted_length.min(state.waiters.len());
            queue.backlog.replace_length(&mut state.counted_length, length);
            if state.waiters.is_empty() {
                state.policy.end_delay();
            }
        }
    }
}
