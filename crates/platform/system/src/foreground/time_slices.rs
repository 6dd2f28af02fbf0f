//! Shares a few cores among long jobs.

use std::collections::BTreeMap;
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub const TIME_SLICE: Duration = Duration::from_millis(4);
/// A permit that is not renewed for this long is reassigned: its holder may be in one long
/// operation, or may wait for a mutex that a suspended job holds.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(100);
/// A job queues as if it had arrived later by the CPU time that it has used, up to this limit. So
/// an import overtakes endless queries, and those are delayed but never starved.
const MAX_QUEUE_PENALTY: Duration = Duration::from_millis(500);

pub struct TimeSlices {
    permit_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The threads that may run, with the start of each one's time slice.
    holders: Vec<(ThreadId, Instant)>,
    waiters: BTreeMap<(Instant, u64), Thread>,
    next_waiter_id: u64,
}

impl TimeSlices {
    pub fn new(permit_count: usize) -> Self {
        Self { permit_count, state: Mutex::default() }
    }

    /// Ends the calling thread's time slice, if it has one, and waits for its next one, or until `is_interrupted`.
    pub fn acquire_permit(&self, used_cpu_time: Duration, is_interrupted: impl Fn() -> bool) {
        let mut state = self.state.lock();
        state.remove_current_thread();
        let key = (Instant::now() + used_cpu_time.min(MAX_QUEUE_PENALTY), state.next_waiter_id);
        state.next_waiter_id += 1;
        state.waiters.insert(key, thread::current());
        loop {
            self.grant_permits(&mut state);
            if !state.waiters.contains_key(&key) {
                return;
            }
            if is_interrupted() {
                state.waiters.remove(&key);
                return;
            }
            drop(state);
            thread::park_timeout(PERMIT_TIMEOUT);
            state = self.state.lock();
        }
    }

    pub fn release_permit(&self) {
        let mut state = self.state.lock();
        state.remove_current_thread();
        self.grant_permits(&mut state);
    }

    fn grant_permits(&self, state: &mut State) {
        let now = Instant::now();
        state.holders.retain(|(_, start_time)| now - *start_time < PERMIT_TIMEOUT);
        while state.holders.len() < self.permit_count
            && let Some((_, waiter)) = state.waiters.pop_first()
        {
            state.holders.push((waiter.id(), now));
            waiter.unpark();
        }
    }
}

impl State {
    fn remove_current_thread(&mut self) {
        let current_id = thread::current().id();
        self.holders.retain(|(id, _)| *id != current_id);
    }
}
