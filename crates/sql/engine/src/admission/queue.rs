//! A semaphore that serves its waiters in order, and refuses those that its `SheddingPolicy` selects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::policy::{SheddingPolicy, TARGET_DELAY};
use super::resources::NodeResources;
use crate::{ErrorCode, SqlError};

/// The waiters of `reacquire_permit` have lower ids.
const FIRST_ARRIVAL_ID: u64 = 1 << 63;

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
    /// This queue's part of `NodeBacklog::request_count`.
    counted_length: usize,
}

impl State {
    fn refuses_arrival(&mut self, resources: &NodeResources, now: Duration) -> bool {
        let length = self.waiters.len();
        let is_refused =
            self.policy.decide_refusal(self.policy.estimate_delay(length), length, now);
        resources.record_queue_refusals(is_refused.into());
        is_refused
    }

    fn shed_waiters(&mut self, resources: &NodeResources, now: Duration) {
        let (mut next_id, initial_length) = (0, self.waiters.len());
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
        resources.record_queue_refusals(initial_length - self.waiters.len());
    }
}

/// The requests of one database that wait for the same resource.
pub(crate) struct Queue {
    runtime: Runtime,
    resources: Arc<NodeResources>,
    state: Mutex<State>,
}

/// Passes to the next waiter when it is dropped.
pub(crate) struct Permit(Option<Arc<Queue>>);

/// Removes a waiter whose future is dropped.
struct WaiterGuard<'a>(&'a Queue, u64);

impl Queue {
    pub fn new(
        runtime: &Runtime,
        resources: &Arc<NodeResources>,
        permit_count: usize,
    ) -> Arc<Self> {
        let state = Mutex::new(State { free_permit_count: permit_count, ..State::default() });
        Arc::new(Self { runtime: runtime.clone(), resources: resources.clone(), state })
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiters.is_empty()
    }

    pub async fn acquire_permit(self: &Arc<Self>, may_be_shed: bool) -> Result<Permit, SqlError> {
        self.wait_for_permit(may_be_shed, FIRST_ARRIVAL_ID).await
    }

    /// For a request that has given up its permit to wait for a page. It precedes all that have had none yet.
    pub async fn reacquire_permit(self: &Arc<Self>) -> Result<Permit, SqlError> {
        self.wait_for_permit(false, 0).await
    }

    async fn wait_for_permit(
        self: &Arc<Self>,
        may_be_shed: bool,
        id_offset: u64,
    ) -> Result<Permit, SqlError> {
        let (receiver, _guard) = {
            let mut state = self.state.lock();
            if state.free_permit_count > 0 {
                state.free_permit_count -= 1;
                return Ok(Permit(Some(self.clone())));
            }
            let (sender, receiver) = oneshot::channel();
            let (id, arrival_time) =
                (id_offset + state.next_waiter_id, self.runtime.get_monotonic_time());
            if may_be_shed && state.refuses_arrival(&self.resources, arrival_time) {
                drop(state);
                return Err(self.refuse_request());
            }
            state.next_waiter_id += 1;
            state.waiters.insert(id, Waiter { sender, arrival_time, may_be_shed });
            state.shed_waiters(&self.resources, arrival_time);
            (receiver, WaiterGuard(self, id))
        };
        receiver.await.map_err(|_| self.refuse_request())
    }

    /// Fails if `acquire_permit` would refuse a request at once.
    pub fn check_arrival(&self) -> Result<(), SqlError> {
        let mut state = self.state.lock();
        let now = self.runtime.get_monotonic_time();
        let is_refused = state.refuses_arrival(&self.resources, now);
        drop(state);
        if is_refused { Err(self.refuse_request()) } else { Ok(()) }
    }

    fn refuse_request(&self) -> SqlError {
        let message = format!(
            "the database gets more requests than it can run, and they wait for over \
             {TARGET_DELAY:?}; retry later"
        );
        SqlError::refuse(ErrorCode::Overloaded, message)
    }

    pub fn set_warm_up_end_time(&self, time: Duration) {
        self.state.lock().policy.warm_up_end_time = time;
    }

    /// Removes the waiter whose turn it is. Without one, the caller's permit becomes free.
    fn take_successor(&self) -> Option<Waiter> {
        let state = &mut *self.state.lock();
        if state.waiters.is_empty() {
            state.free_permit_count += 1;
            return None;
        }
        let now = self.runtime.get_monotonic_time();
        state.shed_waiters(&self.resources, now);
        let (id, waiter) = state.waiters.pop_first()?;
        // Its short wait says nothing about the delay of the others.
        if id < FIRST_ARRIVAL_ID {
            return Some(waiter);
        }
        let (delay, length) = (now.saturating_sub(waiter.arrival_time), state.waiters.len());
        if state.policy.record_departure(delay, length, self.resources.get_backlog(now), now) {
            metrics::counter!("flotilla_overloads_total").increment(1);
            state.shed_waiters(&self.resources, now);
        }
        let delayed_length = if state.policy.is_delayed() { length } else { 0 };
        self.resources.replace_length(&mut state.counted_length, delayed_length);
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

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        let Self(queue, id) = *self;
        let state = &mut *queue.state.lock();
        if state.waiters.remove(&id).is_some() {
            let length = state.counted_length.min(state.waiters.len());
            queue.resources.replace_length(&mut state.counted_length, length);
            if state.waiters.is_empty() {
                state.policy.end_delay();
            }
        }
    }
}
