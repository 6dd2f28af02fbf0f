//! Decides in which slot's queue work waits, and what the owner of a slot runs next.
//!
//! A task returns to the slot in which it last ran, if that is active, and a job follows its task. A thread takes work
//! from another slot when it has none, or when that work has waited much longer than its own.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use crossbeam_utils::CachePadded;

use super::run_queue::{Work, WorkClass};
use super::slot::{Activity, SharedQueue, Slot};

/// A request's job follows its task on the same thread, unless the queue or the sockets have waited for this long.
/// Its data is then still in that core's caches. The task always follows the job, since tasks precede jobs anyway.
const MAX_BYPASSED_DELAY: Duration = Duration::from_millis(2);
/// A lock chain is the successive holders of one database's lock, which run on one thread. If each waited in
/// the queue, the lock would be held by no running work, and a busy database would refuse requests beside idle
/// cores. So one slot in this many may run a chain regardless of `MAX_BYPASSED_DELAY`.
const SLOTS_PER_LOCK_CHAIN: usize = 4;
/// A thread compares its queue with the others after this many of its own entries.
const ENTRIES_PER_COMPARISON: u32 = 8;
/// It takes an entry that has waited half as long again as its own, and this much longer.
const MIN_STOLEN_DELAY: Duration = Duration::from_micros(300);
/// The mean delay follows about this many of the latest waits, which each thread adds in groups.
const DELAY_SAMPLE_COUNT: u32 = 256;
const DELAY_GROUP_SIZE: u32 = 16;

pub struct Slots {
    pub all: Box<[Slot]>,
    lock_chain_count: CachePadded<AtomicUsize>,
    mean_delay_ns: CachePadded<AtomicU64>,
}

/// What one thread remembers between its calls of `Slots::pop_work`.
#[derive(Default)]
pub struct PopState {
    entries_until_comparison: u32,
    delay_sum: Duration,
    delay_count: u32,
}

impl Slots {
    pub fn new(slot_count: usize) -> Self {
        Self {
            all: (0..slot_count).map(|_| Slot::default()).collect(),
            lock_chain_count: Default::default(),
            mean_delay_ns: Default::default(),
        }
    }

    fn get_queues(&self) -> impl Iterator<Item = &SharedQueue> {
        self.all.iter().map(|slot| &*slot.queue)
    }

    pub fn has_work(&self, allows_jobs: bool) -> bool {
        self.get_queues().any(|queue| queue.has_work(allows_jobs))
    }

    pub fn count_queued_work(&self) -> usize {
        self.get_queues().map(SharedQueue::get_length).sum()
    }

    pub fn get_mean_delay(&self) -> Duration {
        Duration::from_nanos(self.mean_delay_ns.load(Relaxed))
    }

    /// `default_index` applies unless `work` is a task whose last slot is active.
    pub fn push_work(&self, work: Work, default_index: usize, now: Duration) {
        let is_active = |index: &usize| self.all[*index].is_active.load(Relaxed);
        let index = work.get_last_slot().filter(is_active).unwrap_or(default_index);
        self.all[index].queue.update(|queue| queue.push_work(work, now));
    }

    /// Ends the work of slot `index`. Returns its `next_work` if that may bypass the queue, and queues it otherwise.
    /// `poll_time` is the last poll for I/O, unless a thread waits for I/O.
    pub fn finish_work(
        &self,
        index: usize,
        activity: &mut Activity,
        allows_jobs: bool,
        poll_time: Option<Duration>,
        now: Duration,
    ) -> Option<Work> {
        let next_work = activity.next_work.take();
        self.update_lock_chain(activity, next_work.is_some() && activity.continues_lock_chain());
        let (work, queue) = (next_work?, &self.all[index].queue);
        let queue_times = WorkClass::ALL.map(|class| queue.get_oldest_time(class));
        let mut wait_times = queue_times.into_iter().chain([poll_time]).flatten();
        if !work.is_job()
            || allows_jobs
                && (activity.is_in_lock_chain
                    || wait_times.all(|time| now < time + MAX_BYPASSED_DELAY))
        {
            return Some(work);
        }
        self.update_lock_chain(activity, false);
        self.push_work(work, index, now);
        None
    }

    /// Does not begin a chain if too many slots are in one.
    pub fn update_lock_chain(&self, activity: &mut Activity, is_in_lock_chain: bool) {
        let max_count = self.all.len() / SLOTS_PER_LOCK_CHAIN;
        if is_in_lock_chain && !activity.is_in_lock_chain {
            let increment = |count| (count < max_count).then_some(count + 1);
            activity.is_in_lock_chain =
                self.lock_chain_count.fetch_update(Relaxed, Relaxed, increment).is_ok();
        } else if !is_in_lock_chain && std::mem::take(&mut activity.is_in_lock_chain) {
            self.lock_chain_count.fetch_sub(1, Relaxed);
        }
    }

    /// Returns the next work of the owner of slot `index`.
    pub fn pop_work(
        &self,
        index: usize,
        state: &mut PopState,
        allows_jobs: bool,
        now: Duration,
    ) -> Option<Work> {
        let own_queue = &self.all[index].queue;
        let has_own_work = own_queue.has_work(allows_jobs);
        let mut entry = None;
        if !has_own_work || state.entries_until_comparison == 0 {
            entry = self.steal_work(own_queue, allows_jobs, now);
            state.entries_until_comparison = entry.as_ref().map_or(ENTRIES_PER_COMPARISON, |_| 0);
        } else {
            state.entries_until_comparison -= 1;
        }
        let (work, push_time) = match entry {
            None if has_own_work => own_queue.update(|queue| queue.pop_work(allows_jobs, now)),
            entry => entry,
        }?;
        self.record_delay(state, now.saturating_sub(push_time));
        Some(work)
    }

    fn steal_work(
        &self,
        own_queue: &SharedQueue,
        allows_jobs: bool,
        now: Duration,
    ) -> Option<(Work, Duration)> {
        // The longest wait in `own_queue`, among the classes up to the current one.
        let mut own_delay = None;
        for class in WorkClass::list_allowed(allows_jobs) {
            let get_delay =
                |queue: &SharedQueue| Some(now.saturating_sub(queue.get_oldest_time(class)?));
            own_delay = own_delay.max(get_delay(own_queue));
            let delays = self.get_queues().filter_map(|queue| Some((get_delay(queue)?, queue)));
            let Some((delay, queue)) = delays.max_by_key(|(delay, _)| *delay) else { continue };
            if !own_queue.has_work(allows_jobs) {
                return queue.update(|queue| queue.pop_work(allows_jobs, now));
            }
            if delay > own_delay.unwrap_or_default() * 3 / 2 + MIN_STOLEN_DELAY {
                return queue.update(|queue| queue.pop_class(class));
            }
        }
        None
    }

    fn record_delay(&self, state: &mut PopState, delay: Duration) {
        state.delay_sum += delay;
        state.delay_count += 1;
        if state.delay_count == DELAY_GROUP_SIZE {
            let kept_sum = self.get_mean_delay() * (DELAY_SAMPLE_COUNT - DELAY_GROUP_SIZE);
            let mean_delay = (kept_sum + state.delay_sum) / DELAY_SAMPLE_COUNT;
            self.mean_delay_ns.store(mean_delay.as_nanos() as u64, Relaxed);
            (state.delay_sum, state.delay_count) = (Duration::ZERO, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::foreground::run_queue::tests::{create_job, create_task};

    const START_TIME: Duration = Duration::from_secs(1);

    /// Runs a job that wakes `task_count` tasks, and whose first task submits a job, while the queue's oldest
    /// entry has waited for `delay`. Returns how many of these two steps bypass the queue.
    fn count_bypasses(task_count: usize, delay: Duration, other_chain_count: usize) -> usize {
        let (slots, now) = (Slots::new(2 * SLOTS_PER_LOCK_CHAIN), START_TIME + delay);
        slots.push_work(create_task(), 0, START_TIME);
        (0..other_chain_count)
            .for_each(|_| slots.update_lock_chain(&mut Activity::default(), true));
        let mut activity = Activity { is_job: true, ..Default::default() };
        let queued_count =
            (0..task_count).filter_map(|_| activity.defer_work(create_task())).count();
        assert_eq!(queued_count, task_count - 1);
        assert!(slots.finish_work(0, &mut activity, true, None, now).is_some());
        activity.is_job = false;
        assert!(activity.defer_work(create_job()).is_none());
        1 + usize::from(slots.finish_work(0, &mut activity, true, None, now).is_some())
    }

    #[test]
    fn job_bypasses_only_a_queue_with_a_short_delay() {
        assert_eq!(count_bypasses(1, MAX_BYPASSED_DELAY / 2, 0), 2);
        assert_eq!(count_bypasses(1, MAX_BYPASSED_DELAY, 0), 1);
    }

    #[test]
    fn limited_number_of_lock_chains_bypass_a_queue_with_a_long_delay() {
        assert_eq!(count_bypasses(2, MAX_BYPASSED_DELAY, 1), 2);
        assert_eq!(count_bypasses(2, MAX_BYPASSED_DELAY, 2), 1);
        assert_eq!(count_bypasses(2, MAX_BYPASSED_DELAY / 2, 2), 2);
    }

    #[test]
    fn task_returns_to_its_last_slot_only_while_that_is_active() {
        let slots = Slots::new(2);
        for is_active in [false, true] {
            slots.all[1].is_active.store(is_active, Relaxed);
            let task = create_task();
            task.set_last_slot(1);
            slots.push_work(task, 0, START_TIME);
            assert_eq!(slots.all[usize::from(is_active)].queue.get_length(), 1);
        }
    }

    #[test]
    fn work_is_stolen_by_a_thread_without_any_or_with_much_newer_work() {
        let is_stolen = |own_work: Option<(Work, u64)>, delay_ms| {
            let slots = Slots::new(2);
            let work = own_work.into_iter().map(|(work, delay_ms)| (work, 0, delay_ms));
            for (work, index, delay_ms) in work.chain([(create_task(), 1, delay_ms)]) {
                slots.push_work(work, index, START_TIME - Duration::from_millis(delay_ms));
            }
            assert!(slots.pop_work(0, &mut PopState::default(), true, START_TIME).is_some());
            slots.all[1].queue.get_length() == 0
        };
        assert!(is_stolen(None, 0));
        assert!(!is_stolen(Some((create_task(), 10)), 14));
        assert!(is_stolen(Some((create_task(), 10)), 16));
        // Tasks precede jobs in all slots.
        assert!(is_stolen(Some((create_job(), 100)), 1));
    }

    #[test]
    fn mean_delay_approaches_the_wait() {
        let (slots, delay, mut state) =
            (Slots::new(2), Duration::from_millis(10), PopState::default());
        (0..2000).for_each(|_| slots.push_work(create_task(), 0, START_TIME));
        while slots.pop_work(0, &mut state, true, START_TIME + delay).is_some() {}
        assert!((delay.mul_f64(0.99)..=delay).contains(&slots.get_mean_delay()));
    }
}
