//! Decides which threads work, which one waits for I/O, and when a further one is woken.

use std::io;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use flotilla_runtime::EvictionClass;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Builder;

use super::eviction::EvictableJobs;
use super::job_limit::read_job_limit;
use super::run_queue::{RunQueue, Work};
use super::time_slices::TimeSlices;
use super::worker::{get_thread_id, start_worker};
use crate::tokio_runtime::TokioRuntime;

/// A wake-up costs more than most tasks, so running threads get this long to finish the queue and to return
/// to the I/O driver before a further thread is woken. Busy threads also poll for I/O at this interval.
const WAKE_UP_INTERVAL: Duration = Duration::from_micros(500);
/// A longer queue for each running thread, as after a large batch, wakes a further thread at once.
const MAX_BACKLOG_PER_THREAD: usize = 8;
/// A request's job follows its task on the same thread, unless the queue or the sockets have waited for this long.
/// Its data is then still in that core's caches. The task always follows the job, since tasks precede jobs anyway.
const MAX_BYPASSED_DELAY: Duration = Duration::from_millis(2);
/// A lock chain is the successive holders of one database's lock, which run on one thread. If each waited in
/// the queue, the lock would be held by no running work, and a busy database would refuse requests beside idle
/// cores. So one slot in this many may run a chain regardless of `MAX_BYPASSED_DELAY`.
const SLOTS_PER_LOCK_CHAIN: usize = 4;
/// A job that neither ends, blocks nor yields for this long loses its slot.
const SLOT_TIMEOUT: Duration = Duration::from_millis(2);
/// No job starts beside this many surplus jobs. On a saturated machine they mostly wait for a core, and each
/// replacement would add a thread and lengthen that wait.
const MAX_SURPLUS_JOB_COUNT: usize = 32;
/// A surplus job is no longer counted after this time, since it may be blocked in the kernel.
const SURPLUS_JOB_TIMEOUT: Duration = Duration::from_millis(250);
/// It applies while no thread waits for I/O.
const SUPERVISOR_PERIOD: Duration = Duration::from_millis(1);
/// Otherwise the pool has no backlog, and the supervisor's wake-ups would take 3% of a lightly loaded node's time.
const RELAXED_SUPERVISOR_PERIOD: Duration = Duration::from_millis(5);
/// The supervisor stops its timer once no work has started for this long.
const SUPERVISOR_IDLE_TIMEOUT: Duration = Duration::from_millis(4);
/// At least 10 s. Periods are counted, so that a pause of the whole process adds only one.
const MAX_STALLED_PERIOD_COUNT: u32 = 10_000;
const THREAD_START_RETRY_DELAY: Duration = Duration::from_secs(1);
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Scheduler {
    state: Mutex<State>,
    supervisor_signal: Condvar,
    slot_count: usize,
    pub time_slices: TimeSlices,
    restartable_jobs: EvictableJobs,
    stateful_jobs: EvictableJobs,
    /// It has no threads of its own, and runs on the thread in `State::poller`.
    pub driver: TokioRuntime,
}

struct Slot {
    thread_id: ThreadId,
    /// When the job started or resumed. `None` for a task.
    job_start_time: Option<Instant>,
    /// What the thread runs next, if `State::finish_work` lets it bypass the queue.
    next_work: Option<Work>,
    /// Whether the job has woken a second task. `next_work` is then the next holder of its database's lock.
    has_passed_lock: bool,
    is_in_lock_chain: bool,
}

struct State {
    queue: RunQueue,
    slots: Vec<Slot>,
    /// The jobs that run without a slot or a time slice, because they have passed `SLOT_TIMEOUT` or have been
    /// evicted, with the time of that.
    surplus_jobs: Vec<(ThreadId, Instant)>,
    /// A stack: the most recently used thread has warm caches, and surplus threads time out.
    idle_threads: Vec<Thread>,
    poller: Option<ThreadId>,
    /// Ends the wait of `poller`.
    poller_waker: Option<Waker>,
    last_poll_time: Instant,
    last_wake_up_time: Instant,
    last_start_time: Instant,
    /// Whether a thread has been started or unparked, and has not yet looked at the queue.
    is_wake_up_pending: bool,
    /// No thread is started before this time, because an attempt has failed.
    thread_retry_time: Instant,
    /// The threads in `serve_queue`.
    thread_count: usize,
    job_count: usize,
    max_job_count: usize,
    is_supervisor_idle: bool,
    is_stopped: bool,
}

impl State {
    fn has_work(&self) -> bool {
        self.queue.has_work(self.allows_jobs())
    }

    /// Returns whether a further job would leave a thread for tasks and I/O. Jobs can block for long,
    /// and the system can refuse a new thread.
    fn has_spare_thread(&self) -> bool {
        self.job_count + 1 < self.thread_count
    }

    fn allows_jobs(&self) -> bool {
        self.job_count < self.max_job_count
            && self.has_spare_thread()
            && self.surplus_jobs.len() < MAX_SURPLUS_JOB_COUNT
    }

    fn remove_surplus_job(&mut self, thread_id: ThreadId) {
        self.surplus_jobs.retain(|(id, _)| *id != thread_id);
    }

    fn allows_thread_start(&self, now: Instant) -> bool {
        !self.is_wake_up_pending && !self.is_stopped && now >= self.thread_retry_time
    }

    fn find_slot(&self, thread_id: ThreadId) -> Option<usize> {
        self.slots.iter().position(|slot| slot.thread_id == thread_id)
    }

    /// Returns the slot's `next_work`.
    fn remove_slot(&mut self, thread_id: ThreadId) -> Option<Work> {
        self.slots.swap_remove(self.find_slot(thread_id)?).next_work
    }

    /// Makes `work` the calling thread's `next_work`, if it continues a request. Returns the work that must be
    /// queued.
    fn defer_work(&mut self, work: Work) -> Option<Work> {
        let Some(index) = self.find_slot(get_thread_id()) else { return Some(work) };
        let allows_jobs = self.allows_jobs();
        let slot = &mut self.slots[index];
        let is_continuation = match work {
            Work::Task(_) => slot.job_start_time.is_some(),
            Work::Job(..) => slot.job_start_time.is_none() && allows_jobs,
        };
        if is_continuation && slot.next_work.is_none() {
            return slot.next_work.replace(work);
        }
        slot.has_passed_lock |= is_continuation && slot.job_start_time.is_some();
        Some(work)
    }

    /// Frees the calling thread's slot. Returns its `next_work` if that may bypass the queue, and whether it
    /// does so as one of `max_chain_count` lock chains.
    fn finish_work(&mut self, max_chain_count: usize, now: Instant) -> Option<(Work, bool)> {
        let slot = self.slots.swap_remove(self.find_slot(get_thread_id())?);
        let work = slot.next_work?;
        let continues_chain = match slot.job_start_time {
            Some(_) => slot.has_passed_lock,
            None => slot.is_in_lock_chain,
        };
        let is_in_lock_chain = continues_chain
            && self.slots.iter().filter(|slot| slot.is_in_lock_chain).count() < max_chain_count;
        let poll_time = self.poller.is_none().then_some(self.last_poll_time);
        let mut wait_times = self.queue.get_oldest_time().into_iter().chain(poll_time);
        if matches!(work, Work::Task(_))
            || self.allows_jobs()
                && (is_in_lock_chain || wait_times.all(|time| now < time + MAX_BYPASSED_DELAY))
        {
            return Some((work, is_in_lock_chain));
        }
        self.queue.push_work(work, now);
        None
    }

    fn push_work(&mut self, work: Option<Work>, now: Instant) {
        work.into_iter().for_each(|work| self.queue.push_work(work, now));
    }
}

impl Scheduler {
    pub fn new(core_count: usize) -> io::Result<Self> {
        let now = Instant::now();
        let state = State {
            queue: RunQueue::default(),
            slots: Vec::new(),
            surplus_jobs: Vec::new(),
            idle_threads: Vec::new(),
            poller: None,
            poller_waker: None,
            last_poll_time: now,
            last_wake_up_time: now,
            last_start_time: now,
            is_wake_up_pending: false,
            thread_retry_time: now,
            thread_count: 0,
            job_count: 0,
            max_job_count: read_job_limit(),
            is_supervisor_idle: false,
            is_stopped: false,
        };
        Ok(Self {
            restartable_jobs: EvictableJobs::new(state.max_job_count / 4),
            stateful_jobs: EvictableJobs::new(state.max_job_count / 2),
            state: Mutex::new(state),
            supervisor_signal: Condvar::new(),
            slot_count: core_count.max(2),
            time_slices: TimeSlices::new((core_count / 2).max(1)),
            driver: TokioRuntime::build(&mut Builder::new_current_thread())?,
        })
    }

    pub fn get_evictable_jobs(&self, class: EvictionClass) -> &EvictableJobs {
        match class {
            EvictionClass::Restartable => &self.restartable_jobs,
            EvictionClass::Stateful => &self.stateful_jobs,
        }
    }

    pub fn submit_work(self: &Arc<Self>, work: Work) {
        let now = Instant::now();
        let mut state = self.state.lock();
        let Some(work) = state.defer_work(work) else { return };
        state.queue.push_work(work, now);
        if state.poller != Some(get_thread_id()) {
            self.wake_thread_if_needed(state, now);
        } else if let Some(waker) = state.poller_waker.take() {
            drop(state);
            waker.wake();
        }
    }

    pub fn record_eviction(&self, thread_id: ThreadId) {
        let mut state = self.state.lock();
        state.remove_surplus_job(thread_id);
        state.surplus_jobs.push((thread_id, Instant::now()));
        if std::mem::take(&mut state.is_supervisor_idle) {
            self.supervisor_signal.notify_one();
        }
    }

    /// Called by a job that blocks or has become long. One that `is_interrupted` runs on to its end instead.
    pub fn release_slot(self: &Arc<Self>, is_interrupted: bool) {
        let now = Instant::now();
        let mut state = self.state.lock();
        if !is_interrupted {
            state.remove_surplus_job(get_thread_id());
        }
        let next_work = state.remove_slot(get_thread_id());
        state.push_work(next_work, now);
        self.wake_thread_if_needed(state, now);
    }

    /// Takes a slot even if none is free, because a job that resumes may hold a write lock.
    pub fn resume_job(&self) {
        let now = Instant::now();
        let mut state = self.state.lock();
        self.add_slot(&mut state, true, false, now);
    }

    /// Called by a job that keeps its slot, so that the queue and the sockets do not wait for its end.
    pub fn check_backlog(self: &Arc<Self>) {
        let now = Instant::now();
        let mut state = self.state.lock();
        let index = state.find_slot(get_thread_id());
        let next_work = index.and_then(|index| state.slots[index].next_work.take());
        state.push_work(next_work, now);
        self.wake_thread_if_needed(state, now);
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        self.state.lock().queue.mean_delay
    }

    /// Calls `run_work` for the calling thread's share of the queue, until the thread must exit.
    pub fn serve_queue(self: &Arc<Self>, mut run_work: impl FnMut(Work)) {
        let mut state = self.state.lock();
        state.is_wake_up_pending = false;
        state.thread_count += 1;
        metrics::gauge!("flotilla_sql_threads").set(state.thread_count as f64);
        let mut has_polled = false;
        while !state.is_stopped {
            let now = Instant::now();
            let next_work = state.finish_work(self.slot_count / SLOTS_PER_LOCK_CHAIN, now);
            let has_free_slot = state.slots.len() < self.slot_count;
            let allows_jobs = state.allows_jobs();
            let is_poll_due = !has_polled && now >= state.last_poll_time + WAKE_UP_INTERVAL;
            has_polled = next_work.is_none()
                && has_free_slot
                && state.poller.is_none()
                && (is_poll_due || !state.has_work());
            if has_polled {
                self.poll_driver(&mut state);
            } else if let Some((work, is_in_lock_chain)) = next_work.or_else(|| {
                Some((has_free_slot.then(|| state.queue.pop_work(allows_jobs, now))??, false))
            }) {
                let is_job = matches!(work, Work::Job(..));
                state.job_count += usize::from(is_job);
                self.add_slot(&mut state, is_job, is_in_lock_chain, now);
                self.wake_thread_if_needed(state, now);
                run_work(work);
                state = self.state.lock();
                state.job_count -= usize::from(is_job);
                state.remove_surplus_job(get_thread_id());
            } else if !self.wait_for_wake_up(&mut state) {
                break;
            }
        }
        let next_work = state.remove_slot(get_thread_id());
        state.thread_count -= 1;
        metrics::gauge!("flotilla_sql_threads").set(state.thread_count as f64);
        // Dropping `next_work` can submit work.
        drop(state);
        drop(next_work);
    }

    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        state.idle_threads.drain(..).for_each(|thread| thread.unpark());
        let (waker, queue) = (state.poller_waker.take(), std::mem::take(&mut state.queue));
        drop(state);
        drop(queue);
        waker.into_iter().for_each(Waker::wake);
        self.supervisor_signal.notify_one();
    }

    /// Replaces threads that are in one long operation, wait for a mutex, or have been preempted.
    ///
    /// Panics if blocked tasks keep all slots. The node would serve nothing, and yet keep its shards, because
    /// `Pool::Log` answers its peers' pings.
    pub fn run_supervisor(self: &Arc<Self>) {
        let (mut previous_start_time, mut stalled_period_count) = (Instant::now(), 0);
        loop {
            let now = Instant::now();
            let mut state = self.state.lock();
            let is_overdue =
                |slot: &Slot| slot.job_start_time.is_some_and(|time| now >= time + SLOT_TIMEOUT);
            while let Some(index) = state.slots.iter().position(is_overdue) {
                let Slot { thread_id, next_work, .. } = state.slots.swap_remove(index);
                state.surplus_jobs.push((thread_id, now));
                state.push_work(next_work, now);
            }
            state.surplus_jobs.retain(|(_, time)| now < *time + SURPLUS_JOB_TIMEOUT);
            self.wake_thread_if_needed(state, now);
            let mut state = self.state.lock();
            if state.is_stopped {
                return;
            }
            let is_stalled = state.slots.len() >= self.slot_count
                && state.last_start_time == previous_start_time;
            previous_start_time = state.last_start_time;
            stalled_period_count = if is_stalled { stalled_period_count + 1 } else { 0 };
            assert!(
                stalled_period_count < MAX_STALLED_PERIOD_COUNT,
                "all {} foreground threads have been blocked in tasks for {:?}",
                self.slot_count,
                previous_start_time.elapsed()
            );
            state.is_supervisor_idle = state.slots.is_empty()
                && state.surplus_jobs.is_empty()
                && state.poller_waker.is_some()
                && state.has_spare_thread()
                && now >= state.last_start_time + SUPERVISOR_IDLE_TIMEOUT;
            let period = match state.poller_waker.is_some() && state.queue.get_length() == 0 {
                true => RELAXED_SUPERVISOR_PERIOD,
                false => SUPERVISOR_PERIOD,
            };
            match state.is_supervisor_idle {
                true => self.supervisor_signal.wait(&mut state),
                false => drop(self.supervisor_signal.wait_for(&mut state, period)),
            }
        }
    }

    fn add_slot(&self, state: &mut State, is_job: bool, is_in_lock_chain: bool, now: Instant) {
        state.slots.push(Slot {
            thread_id: get_thread_id(),
            job_start_time: is_job.then_some(now),
            next_work: None,
            has_passed_lock: false,
            is_in_lock_chain,
        });
        state.last_start_time = now;
        if std::mem::take(&mut state.is_supervisor_idle) {
            self.supervisor_signal.notify_one();
        }
    }

    /// Runs the I/O driver and its timers. Blocks until there is work, if there is none.
    fn poll_driver(&self, state: &mut MutexGuard<State>) {
        let is_blocking = !state.has_work();
        state.poller = Some(get_thread_id());
        let wait_for_work = std::future::poll_fn(|context| {
            let mut state = self.state.lock();
            if state.has_work() || state.is_stopped {
                return Poll::Ready(());
            }
            state.poller_waker = Some(context.waker().clone());
            Poll::Pending
        });
        MutexGuard::unlocked(state, || match is_blocking {
            true => self.driver.drive_until(wait_for_work),
            false => self.driver.drive_until(tokio::task::yield_now()),
        });
        (state.poller, state.poller_waker, state.last_poll_time) = (None, None, Instant::now());
        if is_blocking {
            state.last_wake_up_time = state.last_poll_time;
        }
    }

    /// Returns false if the calling thread is surplus, and must exit.
    fn wait_for_wake_up(&self, state: &mut MutexGuard<State>) -> bool {
        let (thread_id, deadline) = (get_thread_id(), Instant::now() + IDLE_THREAD_TIMEOUT);
        state.idle_threads.push(thread::current());
        loop {
            MutexGuard::unlocked(state, || thread::park_timeout(IDLE_THREAD_TIMEOUT));
            let index = state.idle_threads.iter().rposition(|thread| thread.id() == thread_id);
            let Some(index) = index else {
                state.is_wake_up_pending = false;
                return true;
            };
            if Instant::now() >= deadline && state.idle_threads.len() > self.slot_count {
                state.idle_threads.remove(index);
                return false;
            }
        }
    }

    /// Wakes a thread if the queue or the I/O driver is unattended. Its system call is made without the lock.
    fn wake_thread_if_needed(self: &Arc<Self>, mut state: MutexGuard<State>, now: Instant) {
        if !state.has_spare_thread() && state.allows_thread_start(now) {
            return self.start_thread(state, now);
        }
        let is_due = state.queue.get_length() >= MAX_BACKLOG_PER_THREAD * state.slots.len()
            || now >= state.last_wake_up_time + WAKE_UP_INTERVAL;
        if !is_due || state.slots.len() >= self.slot_count || state.is_stopped {
            return;
        }
        if state.poller.is_some() {
            // Without a waker, the poller is about to look at the queue.
            if state.has_work()
                && let Some(waker) = state.poller_waker.take()
            {
                drop(state);
                waker.wake();
            }
            return;
        }
        if state.is_wake_up_pending {
            return;
        }
        state.last_wake_up_time = now;
        if let Some(thread) = state.idle_threads.pop() {
            state.is_wake_up_pending = true;
            drop(state);
            thread.unpark();
        } else if state.allows_thread_start(now) {
            self.start_thread(state, now);
        }
    }

    fn start_thread(self: &Arc<Self>, mut state: MutexGuard<State>, now: Instant) {
        state.is_wake_up_pending = true;
        let thread_count = state.thread_count;
        drop(state);
        if let Err(error) = start_worker(self.clone()) {
            tracing::warn!(%error, thread_count, "cannot start a foreground thread");
            let mut state = self.state.lock();
            state.thread_retry_time = now + THREAD_START_RETRY_DELAY;
            state.is_wake_up_pending = false;
            self.wake_thread_if_needed(state, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_task() -> Work {
        Work::Task(async_task::spawn(async {}, drop).0)
    }

    /// Runs a job that wakes `task_count` tasks, and whose first task submits a job, while the queue's oldest
    /// entry has waited for `delay`. Returns how many of these two steps bypass the queue.
    fn count_bypasses(task_count: usize, delay: Duration, other_chain_count: usize) -> usize {
        const MAX_CHAIN_COUNT: usize = 2;
        let scheduler = Scheduler::new(8).unwrap();
        let state = &mut *scheduler.state.lock();
        state.thread_count = 8;
        let (start_time, end_time) = (state.last_poll_time, state.last_poll_time + delay);
        state.queue.push_work(create_task(), start_time);
        for index in 0..other_chain_count {
            scheduler.add_slot(state, true, true, start_time);
            state.slots[index].thread_id = thread::spawn(get_thread_id).join().unwrap();
        }
        scheduler.add_slot(state, true, false, end_time);
        let queued_count = (0..task_count).filter_map(|_| state.defer_work(create_task())).count();
        assert_eq!(queued_count, task_count - 1);
        let (_, is_in_lock_chain) = state.finish_work(MAX_CHAIN_COUNT, end_time).unwrap();
        scheduler.add_slot(state, false, is_in_lock_chain, end_time);
        assert!(
            state
                .defer_work(Work::Job(Box::new(|| ()), crate::foreground::JobPriority::Normal))
                .is_none()
        );
        1 + usize::from(state.finish_work(MAX_CHAIN_COUNT, end_time).is_some())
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
}
