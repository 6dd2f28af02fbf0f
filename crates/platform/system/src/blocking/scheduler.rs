//! Assigns jobs to threads, in order of submission, while a slot is free.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

use super::Job;
use super::time_slices::TimeSlices;
use super::worker::{Worker, start_worker};

const MAX_THREAD_COUNT: usize = 4096;
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);
const SUPERVISOR_PERIOD: Duration = Duration::from_millis(1);
/// A job that neither ends, blocks nor yields for this long loses its slot.
const SLOT_TIMEOUT: Duration = Duration::from_millis(2);
/// Such a job is demoted after this long. It is elapsed time, which includes waits for a core.
const DEMOTION_TIMEOUT: Duration = Duration::from_millis(50);
/// From this many jobs a second on, a job may wait for a busy thread instead of waking an idle one. A
/// wake-up costs a third as much CPU time as a typical job: see `journal/commit-path.md`.
const MIN_BUSY_JOB_RATE: f64 = 5000.0;
const RATE_WINDOW: Duration = Duration::from_millis(20);
/// A job that started less than this long ago is expected to end soon.
const TYPICAL_JOB_TIME: Duration = Duration::from_micros(300);
const DEFERRED_JOBS_PER_THREAD: usize = 2;

pub struct Scheduler {
    state: Mutex<State>,
    supervisor_signal: Condvar,
    slot_count: usize,
    pub time_slices: TimeSlices,
    pub timer_runtime: Handle,
}

#[derive(Default)]
struct State {
    /// Bounded by the callers' limits on concurrent requests.
    queued_jobs: VecDeque<Job>,
    /// A stack: the most recently used thread has warm caches, and surplus threads time out.
    idle_workers: Vec<Arc<Worker>>,
    /// The short jobs that are not blocked, with the time at which each started or resumed.
    running_jobs: Vec<(Arc<Worker>, Instant)>,
    thread_count: usize,
    starting_thread_count: usize,
    /// Whether the supervisor will wake within `SUPERVISOR_PERIOD` without a signal.
    is_supervisor_polling: bool,
    /// The jobs submitted in the current `RATE_WINDOW`.
    submitted_count: u32,
    /// Whether the last window reached `MIN_BUSY_JOB_RATE`. The supervisor then polls.
    is_busy: bool,
    is_stopped: bool,
}

impl State {
    /// Returns whether the queued jobs can follow running ones that are about to end.
    fn can_defer_wake_up(&self) -> bool {
        let recent_jobs = self.running_jobs.iter().filter(|job| job.1.elapsed() < TYPICAL_JOB_TIME);
        self.is_busy && self.queued_jobs.len() <= DEFERRED_JOBS_PER_THREAD * recent_jobs.count()
    }

    fn remove_running_job(&mut self, worker: &Arc<Worker>) {
        self.running_jobs.retain(|(other, _)| !Arc::ptr_eq(other, worker));
    }
}

impl Scheduler {
    pub fn new(core_count: usize, timer_runtime: Handle) -> Self {
        Self {
            state: Mutex::default(),
            supervisor_signal: Condvar::new(),
            slot_count: core_count.max(2),
            time_slices: TimeSlices::new((core_count / 2).max(1)),
            timer_runtime,
        }
    }

    pub fn submit_job(&self, job: Job) {
        let mut state = self.state.lock();
        state.queued_jobs.push_back(job);
        state.submitted_count += 1;
        self.dispatch_jobs(state);
    }

    /// Leaves `job` to the next dispatch.
    pub fn queue_job(&self, job: Job) {
        self.state.lock().queued_jobs.push_back(job);
    }

    /// Called when the job of `worker` blocks or is demoted.
    pub fn release_slot(&self, worker: &Arc<Worker>) {
        let mut state = self.state.lock();
        state.remove_running_job(worker);
        self.dispatch_jobs(state);
    }

    /// Takes a slot even if none is free, because a job that resumes may hold a write lock.
    pub fn resume_job(&self, worker: &Arc<Worker>) {
        self.state.lock().running_jobs.push((worker.clone(), Instant::now()));
    }

    /// Waits for the next job of `worker`. Returns `None` if its thread must exit.
    pub fn wait_for_job(&self, worker: &Arc<Worker>, is_new_thread: bool) -> Option<Job> {
        let mut state = self.state.lock();
        state.starting_thread_count -= usize::from(is_new_thread);
        state.remove_running_job(worker);
        if worker.is_demoted() || state.is_stopped {
            state.thread_count -= 1;
            self.dispatch_jobs(state);
            return None;
        }
        if self.count_free_slots(&state) > 0
            && let Some(job) = state.queued_jobs.pop_front()
        {
            state.running_jobs.push((worker.clone(), Instant::now()));
            self.dispatch_jobs(state);
            return Some(job);
        }
        state.idle_workers.push(worker.clone());
        self.dispatch_jobs(state);
        loop {
            if let Some(job) = worker.wait_for_assignment(IDLE_THREAD_TIMEOUT) {
                return Some(job);
            }
            let mut state = self.state.lock();
            let index = state.idle_workers.iter().position(|other| Arc::ptr_eq(other, worker));
            // Without an index, a job was assigned just after the timeout.
            if let Some(index) = index
                && (state.idle_workers.len() > self.slot_count || state.is_stopped)
            {
                state.idle_workers.remove(index);
                state.thread_count -= 1;
                return None;
            }
        }
    }

    pub fn stop(&self) {
        self.state.lock().is_stopped = true;
        self.supervisor_signal.notify_one();
    }

    /// Starts threads, and dispatches jobs when slots time out. Only the supervisor starts threads,
    /// since they would inherit the low priority of a background task or a long job.
    pub fn run_supervisor(self: &Arc<Self>) {
        let mut window_start_time = Instant::now();
        loop {
            self.dispatch_jobs(self.state.lock());
            let mut state = self.state.lock();
            if state.is_stopped {
                return;
            }
            state.running_jobs.retain(|(worker, start_time)| {
                let is_overdue = start_time.elapsed() > DEMOTION_TIMEOUT;
                if is_overdue {
                    worker.demote();
                }
                !is_overdue
            });
            metrics::gauge!("flotilla_sql_threads").set(state.thread_count as f64);
            if self.is_thread_needed(&state) {
                state.thread_count += 1;
                state.starting_thread_count += 1;
                drop(state);
                self.start_thread();
                continue;
            }
            let window = window_start_time.elapsed();
            if window >= RATE_WINDOW {
                let job_count = std::mem::take(&mut state.submitted_count);
                state.is_busy = f64::from(job_count) >= MIN_BUSY_JOB_RATE * window.as_secs_f64();
                window_start_time += window;
            }
            state.is_supervisor_polling = state.is_busy || !state.queued_jobs.is_empty();
            let period =
                if state.is_supervisor_polling { SUPERVISOR_PERIOD } else { DEMOTION_TIMEOUT };
            self.supervisor_signal.wait_for(&mut state, period);
        }
    }

    fn start_thread(self: &Arc<Self>) {
        if let Err(error) = start_worker(self.clone()) {
            tracing::warn!(%error, "cannot start a SQL thread");
            std::thread::sleep(Duration::from_millis(100));
            let mut state = self.state.lock();
            state.thread_count -= 1;
            state.starting_thread_count -= 1;
        }
    }

    /// Assigns queued jobs to idle threads. The system calls that wake them are made without the lock.
    fn dispatch_jobs<'a>(&'a self, mut state: MutexGuard<'a, State>) {
        while !state.queued_jobs.is_empty()
            && !state.can_defer_wake_up()
            && self.count_free_slots(&state) > 0
            && let Some(worker) = state.idle_workers.pop()
            && let Some(job) = state.queued_jobs.pop_front()
        {
            state.running_jobs.push((worker.clone(), Instant::now()));
            let is_last_job = state.queued_jobs.is_empty();
            let needs_supervisor = is_last_job && self.is_thread_needed(&state);
            drop(state);
            worker.assign_job(job);
            if needs_supervisor {
                self.supervisor_signal.notify_one();
            }
            if is_last_job {
                return;
            }
            state = self.state.lock();
        }
        let needs_polling = !state.queued_jobs.is_empty() && !state.is_supervisor_polling;
        if needs_polling || self.is_thread_needed(&state) {
            drop(state);
            self.supervisor_signal.notify_one();
        }
    }

    fn count_free_slots(&self, state: &State) -> usize {
        let now = Instant::now();
        let holders = state.running_jobs.iter().filter(|(_, start)| now - *start < SLOT_TIMEOUT);
        self.slot_count.saturating_sub(holders.count())
    }

    /// Keeps a spare thread, so that a job rarely waits for one to start.
    fn is_thread_needed(&self, state: &State) -> bool {
        let available_count = state.idle_workers.len() + state.starting_thread_count;
        state.thread_count < MAX_THREAD_COUNT
            && available_count <= state.queued_jobs.len()
            && available_count <= self.count_free_slots(state)
    }
}
