//! Decides which threads have slots, which one waits for I/O, and when a further one is woken.
//!
//! A thread takes the shared lock only when it takes or frees a slot, or polls for I/O.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::task::{Poll, Waker};
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use flotilla_runtime::EvictionClass;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::ClockId;
use tokio::runtime::Builder;

use super::driver::{drive_until, wake_own_poll};
use super::eviction::EvictableJobs;
use super::job_limit::read_job_limit;
use super::run_queue::Work;
use super::slot::{Activity, Slot};
use super::slots::{PopState, Slots};
use super::time_slices::TimeSlices;
use super::worker::{get_thread_id, start_worker};
use crate::clock::read_clock;
use crate::tokio_runtime::TokioRuntime;

/// A wake-up costs more than most tasks, so running threads get this long to finish the queues and to return
/// to the I/O driver before a further thread is woken. Busy threads also poll for I/O at this interval.
const WAKE_UP_INTERVAL: Duration = Duration::from_micros(500);
/// A longer queue for each running thread, as after a large batch, wakes a further thread at once.
const MAX_BACKLOG_PER_THREAD: usize = 8;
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
/// The value of `Summary::last_poll_time_ns` while a thread polls.
const POLL_IN_PROGRESS: u64 = u64::MAX;

thread_local! {
    /// The slot that the thread has had last. It may have lost it.
    static SLOT_INDEX: Cell<usize> = const { Cell::new(usize::MAX) };
}

pub struct Scheduler {
    slots: Slots,
    state: CachePadded<Mutex<State>>,
    summary: CachePadded<Summary>,
    supervisor_signal: Condvar,
    pub time_slices: TimeSlices,
    restartable_jobs: EvictableJobs,
    stateful_jobs: EvictableJobs,
    /// It has no threads of its own, and runs on the thread in `State::poller`.
    pub driver: TokioRuntime,
}

struct State {
    /// The jobs that run without a slot or a time slice, because they have passed `SLOT_TIMEOUT`, have resumed
    /// without a free slot or have been evicted, with the time of that.
    surplus_jobs: Vec<(ThreadId, Duration)>,
    /// A stack: the most recently used thread has warm caches, and surplus threads time out.
    idle_threads: Vec<Thread>,
    poller: Option<ThreadId>,
    /// Ends the wait of `poller`.
    poller_waker: Option<Waker>,
    /// Whether a thread has been started or unparked, and has not yet looked at the queues.
    is_wake_up_pending: bool,
    /// No thread is started before this time, because an attempt has failed.
    thread_retry_time: Duration,
    /// The threads in `serve_queues`.
    thread_count: usize,
    /// The threads that may run jobs. Each keeps its permit for as long as it has a slot or a job.
    job_permit_count: usize,
    max_job_count: usize,
    is_supervisor_idle: bool,
}

/// Written under the lock of `State`, and read without it.
#[derive(Default)]
struct Summary {
    active_slot_count: AtomicUsize,
    /// The slot that was taken last. It gets the work that belongs to no other.
    default_slot_index: AtomicUsize,
    last_poll_time_ns: AtomicU64,
    last_wake_up_time_ns: AtomicU64,
    has_too_many_surplus_jobs: AtomicBool,
    is_stopped: AtomicBool,
}

/// What a thread keeps while it serves the queues.
#[derive(Default)]
struct ThreadState {
    pop_state: PopState,
    has_job_permit: bool,
    /// Prevents two polls for I/O without any work between them.
    has_polled: bool,
}

enum Step {
    Run(Work),
    PollDriver,
    LeaveSlot,
}

fn get_time() -> Duration {
    read_clock(ClockId::Monotonic)
}

impl State {
    /// Returns whether a further job would leave a thread for tasks and I/O. Jobs can block for long,
    /// and the system can refuse a new thread.
    fn has_spare_thread(&self) -> bool {
        self.job_permit_count + 1 < self.thread_count
    }

    fn allows_jobs(&self) -> bool {
        self.job_permit_count < self.max_job_count
            && self.has_spare_thread()
            && self.surplus_jobs.len() < MAX_SURPLUS_JOB_COUNT
    }

    fn acquire_job_permit(&mut self, thread: &mut ThreadState) {
        thread.has_job_permit = self.allows_jobs();
        self.job_permit_count += usize::from(thread.has_job_permit);
    }
}

impl Scheduler {
    pub fn new(core_count: usize) -> io::Result<Self> {
        let state = State {
            surplus_jobs: Vec::new(),
            idle_threads: Vec::new(),
            poller: None,
            poller_waker: None,
            is_wake_up_pending: false,
            thread_retry_time: Duration::ZERO,
            thread_count: 0,
            job_permit_count: 0,
            max_job_count: read_job_limit(),
            is_supervisor_idle: false,
        };
        Ok(Self {
            slots: Slots::new(core_count.max(2)),
            restartable_jobs: EvictableJobs::new(state.max_job_count / 4),
            stateful_jobs: EvictableJobs::new(state.max_job_count / 2),
            state: Mutex::new(state).into(),
            summary: Default::default(),
            supervisor_signal: Condvar::new(),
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

    pub fn get_scheduling_delay(&self) -> Duration {
        self.slots.get_mean_delay()
    }

    pub fn submit_work(self: &Arc<Self>, work: Work) {
        let (work, default_index) = match self.lock_own_slot() {
            Some((index, mut activity)) => (activity.defer_work(work), index),
            None => (Some(work), self.summary.default_slot_index.load(Relaxed)),
        };
        let Some(work) = work else { return };
        let now = get_time();
        self.slots.push_work(work, default_index, now);
        if !wake_own_poll() {
            self.check_wake_up(now);
        }
    }

    pub fn record_eviction(&self, thread_id: ThreadId) {
        let mut state = self.state.lock();
        self.set_surplus_job(&mut state, thread_id, Some(get_time()));
        self.wake_supervisor(&mut state);
    }

    /// Called by a job that blocks or has become long. One that `is_interrupted` runs on to its end instead.
    pub fn release_slot(self: &Arc<Self>, is_interrupted: bool) {
        let now = get_time();
        let mut state = self.state.lock();
        if !is_interrupted {
            self.set_surplus_job(&mut state, get_thread_id(), None);
        }
        self.free_own_slot(&mut state, now);
        self.wake_thread_if_needed(state, now);
    }

    /// The job continues even if no slot is free, because it may hold a write lock.
    pub fn resume_job(&self) {
        let now = get_time();
        let mut state = self.state.lock();
        if !self.take_slot(&mut state, true, now) {
            self.set_surplus_job(&mut state, get_thread_id(), Some(now));
        }
    }

    /// Called by a job that keeps its slot, so that the queues and the sockets do not wait for its end.
    pub fn check_backlog(self: &Arc<Self>) {
        let now = get_time();
        if let Some((index, mut activity)) = self.lock_own_slot()
            && let Some(work) = activity.next_work.take()
        {
            self.slots.push_work(work, index, now);
        }
        self.check_wake_up(now);
    }

    /// Calls `run_work` for the calling thread's share of the queues, until the thread must exit.
    pub fn serve_queues(self: &Arc<Self>, mut run_work: impl FnMut(Work)) {
        let mut thread = ThreadState::default();
        let mut state = self.state.lock();
        state.is_wake_up_pending = false;
        state.thread_count += 1;
        metrics::gauge!("flotilla_sql_threads").set(state.thread_count as f64);
        while !self.summary.is_stopped.load(Relaxed) {
            let now = get_time();
            if self.slots.has_work(state.allows_jobs()) && self.take_slot(&mut state, false, now) {
                state.acquire_job_permit(&mut thread);
                self.wake_thread_if_needed(state, now);
                self.serve_slot(&mut thread, &mut run_work);
                state = self.state.lock();
                state.job_permit_count -= usize::from(thread.has_job_permit);
                self.set_surplus_job(&mut state, get_thread_id(), None);
                self.free_own_slot(&mut state, get_time());
            } else if state.poller.is_none() && self.has_free_slot() {
                self.poll_driver(&mut state, true);
            } else if !self.wait_for_wake_up(&mut state) {
                break;
            }
        }
        state.thread_count -= 1;
        metrics::gauge!("flotilla_sql_threads").set(state.thread_count as f64);
    }

    /// Returns once the calling thread finds no work, or has lost its slot.
    fn serve_slot(self: &Arc<Self>, thread: &mut ThreadState, run_work: &mut impl FnMut(Work)) {
        loop {
            // Tokio gives each poll of this future a budget, so that a task whose socket is always ready yields.
            let run_steps = std::future::poll_fn(|context| match self.begin_step(thread) {
                Step::Run(work) => {
                    run_work(work);
                    context.waker().wake_by_ref();
                    Poll::Pending
                }
                step => Poll::Ready(step),
            });
            let Step::PollDriver = self.driver.handle.block_on(run_steps) else { return };
            let mut state = self.state.lock();
            if state.poller.is_none() {
                self.poll_driver(&mut state, false);
            }
        }
    }

    fn begin_step(self: &Arc<Self>, thread: &mut ThreadState) -> Step {
        if !thread.has_job_permit {
            self.state.lock().acquire_job_permit(thread);
        }
        let (summary, now) = (&self.summary, get_time());
        let Some((index, mut activity)) = self.lock_own_slot() else { return Step::LeaveSlot };
        if summary.is_stopped.load(Relaxed) {
            return Step::LeaveSlot;
        }
        let allows_jobs = thread.has_job_permit && !summary.has_too_many_surplus_jobs.load(Relaxed);
        let poll_time = Some(summary.last_poll_time_ns.load(Relaxed))
            .filter(|time| *time != POLL_IN_PROGRESS)
            .map(Duration::from_nanos);
        let next_work = self.slots.finish_work(index, &mut activity, allows_jobs, poll_time, now);
        (activity.is_job, activity.has_passed_lock) = (false, false);
        thread.has_polled = next_work.is_none()
            && !thread.has_polled
            && poll_time.is_some_and(|time| now >= time + WAKE_UP_INTERVAL);
        if thread.has_polled {
            return Step::PollDriver;
        }
        let pop_work = || self.slots.pop_work(index, &mut thread.pop_state, allows_jobs, now);
        let Some(work) = next_work.or_else(pop_work) else { return Step::LeaveSlot };
        (activity.is_job, activity.start_time) = (work.is_job(), now);
        drop(activity);
        work.set_last_slot(index);
        self.check_wake_up(now);
        Step::Run(work)
    }

    pub fn stop(&self) {
        let mut state = self.state.lock();
        self.summary.is_stopped.store(true, Relaxed);
        state.idle_threads.drain(..).for_each(|thread| thread.unpark());
        let waker = state.poller_waker.take();
        drop(state);
        // Dropping work can submit more.
        self.slots.all.iter().for_each(|slot| drop(slot.queue.update(std::mem::take)));
        waker.into_iter().for_each(Waker::wake);
        self.supervisor_signal.notify_one();
    }

    /// Replaces threads that are in one long operation, wait for a mutex, or have been preempted.
    ///
    /// Panics if blocked tasks keep all slots. The node would serve nothing, and yet keep its shards, because
    /// `Pool::Log` answers its peers' pings.
    pub fn run_supervisor(self: &Arc<Self>) {
        let (mut previous_start_time, mut stalled_period_count) = (Duration::ZERO, 0);
        loop {
            let (now, mut last_start_time) = (get_time(), Duration::ZERO);
            let mut state = self.state.lock();
            for (index, slot) in self.slots.all.iter().enumerate() {
                let mut activity = slot.activity.lock();
                last_start_time = last_start_time.max(activity.start_time);
                if let Some(owner) = activity.owner
                    && activity.is_job
                    && now >= activity.start_time + SLOT_TIMEOUT
                {
                    self.set_surplus_job(&mut state, owner, Some(now));
                    self.free_slot(&mut state, index, &mut activity, now);
                }
            }
            state.surplus_jobs.retain(|(_, time)| now < *time + SURPLUS_JOB_TIMEOUT);
            self.publish_surplus_jobs(&state);
            self.wake_thread_if_needed(state, now);
            let mut state = self.state.lock();
            if self.summary.is_stopped.load(Relaxed) {
                return;
            }
            let is_stalled = !self.has_free_slot() && last_start_time == previous_start_time;
            previous_start_time = last_start_time;
            stalled_period_count = if is_stalled { stalled_period_count + 1 } else { 0 };
            assert!(
                stalled_period_count < MAX_STALLED_PERIOD_COUNT,
                "all {} foreground threads have been blocked in tasks for {:?}",
                self.slots.all.len(),
                now.saturating_sub(last_start_time)
            );
            state.is_supervisor_idle = self.summary.active_slot_count.load(SeqCst) == 0
                && state.surplus_jobs.is_empty()
                && state.poller_waker.is_some()
                && state.has_spare_thread()
                && now >= last_start_time + SUPERVISOR_IDLE_TIMEOUT;
            let period = match state.poller_waker.is_some() && !self.slots.has_work(true) {
                true => RELAXED_SUPERVISOR_PERIOD,
                false => SUPERVISOR_PERIOD,
            };
            match state.is_supervisor_idle {
                true => self.supervisor_signal.wait(&mut state),
                false => drop(self.supervisor_signal.wait_for(&mut state, period)),
            }
        }
    }

    fn wake_supervisor(&self, state: &mut State) {
        if std::mem::take(&mut state.is_supervisor_idle) {
            self.supervisor_signal.notify_one();
        }
    }

    /// Counts the job of `thread_id` as surplus from `start_time`, or no longer.
    fn set_surplus_job(
        &self,
        state: &mut State,
        thread_id: ThreadId,
        start_time: Option<Duration>,
    ) {
        state.surplus_jobs.retain(|(id, _)| *id != thread_id);
        state.surplus_jobs.extend(start_time.map(|time| (thread_id, time)));
        self.publish_surplus_jobs(state);
    }

    fn publish_surplus_jobs(&self, state: &State) {
        let has_too_many = state.surplus_jobs.len() >= MAX_SURPLUS_JOB_COUNT;
        self.summary.has_too_many_surplus_jobs.store(has_too_many, Relaxed);
    }

    fn has_free_slot(&self) -> bool {
        self.summary.active_slot_count.load(SeqCst) < self.slots.all.len()
    }

    fn lock_own_slot(&self) -> Option<(usize, MutexGuard<'_, Activity>)> {
        let index = SLOT_INDEX.get();
        let activity = self.slots.all.get(index)?.activity.lock();
        (activity.owner == Some(get_thread_id())).then_some((index, activity))
    }

    /// Returns false if no slot is free. It prefers that which has the work of no other, and then the thread's last.
    fn take_slot(&self, state: &mut State, is_job: bool, now: Duration) -> bool {
        let (slots, default_index) = (&self.slots.all, &self.summary.default_slot_index);
        let preferred_indexes = [default_index.load(Relaxed), SLOT_INDEX.get()];
        let mut indexes = preferred_indexes.into_iter().chain(0..slots.len());
        let is_free = |slot: &Slot| !slot.is_active.load(Relaxed);
        let Some(index) = indexes.find(|index| slots.get(*index).is_some_and(is_free)) else {
            return false;
        };
        let owner = Some(get_thread_id());
        *slots[index].activity.lock() =
            Activity { owner, start_time: now, is_job, ..Default::default() };
        slots[index].is_active.store(true, Relaxed);
        self.summary.active_slot_count.fetch_add(1, SeqCst);
        default_index.store(index, Relaxed);
        SLOT_INDEX.set(index);
        self.wake_supervisor(state);
        true
    }

    fn free_own_slot(&self, state: &mut State, now: Duration) {
        if let Some((index, mut activity)) = self.lock_own_slot() {
            self.free_slot(state, index, &mut activity, now);
        }
    }

    fn free_slot(&self, _: &mut State, index: usize, activity: &mut Activity, now: Duration) {
        activity.owner = None;
        self.slots.update_lock_chain(activity, false);
        self.slots.all[index].is_active.store(false, Relaxed);
        self.summary.active_slot_count.fetch_sub(1, SeqCst);
        activity
            .next_work
            .take()
            .into_iter()
            .for_each(|work| self.slots.push_work(work, index, now));
    }

    /// Runs the I/O driver and its timers. If `is_blocking`, it returns only once there is work.
    fn poll_driver(&self, state: &mut MutexGuard<State>, is_blocking: bool) {
        state.poller = Some(get_thread_id());
        self.summary.last_poll_time_ns.store(POLL_IN_PROGRESS, Relaxed);
        let wait_for_work = std::future::poll_fn(|context| {
            let mut state = self.state.lock();
            if self.slots.has_work(state.allows_jobs()) || self.summary.is_stopped.load(Relaxed) {
                return Poll::Ready(());
            }
            state.poller_waker = Some(context.waker().clone());
            Poll::Pending
        });
        MutexGuard::unlocked(state, || match is_blocking {
            true => drive_until(&self.driver, wait_for_work),
            false => drive_until(&self.driver, tokio::task::yield_now()),
        });
        (state.poller, state.poller_waker) = (None, None);
        let now_ns = get_time().as_nanos() as u64;
        self.summary.last_poll_time_ns.store(now_ns, Relaxed);
        if is_blocking {
            self.summary.last_wake_up_time_ns.store(now_ns, Relaxed);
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
            if Instant::now() >= deadline && state.idle_threads.len() > self.slots.all.len() {
                state.idle_threads.remove(index);
                return false;
            }
        }
    }

    fn is_wake_up_due(&self, now: Duration) -> bool {
        let active_count = self.summary.active_slot_count.load(SeqCst);
        let last_time = Duration::from_nanos(self.summary.last_wake_up_time_ns.load(Relaxed));
        active_count < self.slots.all.len()
            && (now >= last_time + WAKE_UP_INTERVAL
                || self.slots.count_queued_work() >= MAX_BACKLOG_PER_THREAD * active_count)
    }

    fn check_wake_up(self: &Arc<Self>, now: Duration) {
        if self.is_wake_up_due(now) {
            self.wake_thread_if_needed(self.state.lock(), now);
        }
    }

    /// Wakes a thread if the queues or the I/O driver are unattended. Its system call is made without the lock.
    fn wake_thread_if_needed(self: &Arc<Self>, mut state: MutexGuard<State>, now: Duration) {
        if self.summary.is_stopped.load(Relaxed) {
            return;
        }
        let allows_thread_start = !state.is_wake_up_pending && now >= state.thread_retry_time;
        if !state.has_spare_thread() && allows_thread_start {
            return self.start_thread(state, now);
        }
        if !self.is_wake_up_due(now) {
            return;
        }
        if state.poller.is_some() {
            // Without a waker, the poller is about to look at the queues.
            if self.slots.has_work(state.allows_jobs())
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
        self.summary.last_wake_up_time_ns.store(now.as_nanos() as u64, Relaxed);
        if let Some(thread) = state.idle_threads.pop() {
            state.is_wake_up_pending = true;
            drop(state);
            thread.unpark();
        } else if allows_thread_start {
            self.start_thread(state, now);
        }
    }

    fn start_thread(self: &Arc<Self>, mut state: MutexGuard<State>, now: Duration) {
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
