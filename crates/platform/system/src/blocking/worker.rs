//! One thread of the pool, and the calls that its job makes.

use std::cell::{Cell, OnceCell};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use rustix::time::ClockId;

use super::Job;
use super::scheduler::Scheduler;
use super::time_slices::TIME_SLICE;
use crate::clock::read_clock;
use crate::priority::{LONG_JOB_NICE_INCREMENT, set_priority, yield_core};

/// SQLite recurses over expressions, compound queries and triggers. Unused stack is not resident.
const STACK_BYTES: usize = 16 << 20;
const SHORT_JOB_CPU_TIME: Duration = Duration::from_millis(2);

thread_local! {
    static JOB_CONTEXT: OnceCell<JobContext> = const { OnceCell::new() };
    static THREAD_WAKER: Waker = Arc::new(ThreadWaker(thread::current())).into();
}

/// The part of a thread that the scheduler sees.
pub struct Worker {
    thread: Thread,
    thread_id: Pid,
    assigned_job: Mutex<Option<Job>>,
    is_demoted: AtomicBool,
}

impl Worker {
    pub fn assign_job(&self, job: Job) {
        *self.assigned_job.lock() = Some(job);
        self.thread.unpark();
    }

    pub fn wait_for_assignment(&self, timeout: Duration) -> Option<Job> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(job) = self.assigned_job.lock().take() {
                return Some(job);
            }
            thread::park_timeout(deadline.checked_duration_since(Instant::now())?);
        }
    }

    /// Lowers the thread's priority. That is irreversible, so the thread exits after its job.
    pub fn demote(&self) {
        if !self.is_demoted.swap(true, Ordering::Relaxed) {
            set_priority(self.thread_id, LONG_JOB_NICE_INCREMENT);
            metrics::counter!("flotilla_sql_long_jobs_total").increment(1);
        }
    }

    pub fn is_demoted(&self) -> bool {
        self.is_demoted.load(Ordering::Relaxed)
    }
}

pub fn start_worker(scheduler: Arc<Scheduler>) -> io::Result<()> {
    let builder = thread::Builder::new().name("sql".into()).stack_size(STACK_BYTES);
    builder.spawn(|| {
        JOB_CONTEXT.with(|cell| cell.get_or_init(|| JobContext::new(scheduler)).run_jobs());
    })?;
    Ok(())
}

/// Blocks the calling thread until `future` completes. Its job frees its core meanwhile.
pub fn block_on(mut future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
    THREAD_WAKER.with(|waker| {
        let mut is_pending = || future.as_mut().poll(&mut Context::from_waker(waker)).is_pending();
        if is_pending() {
            call_in_job(JobContext::suspend_job);
            // A wake-up may have been consumed by a lock, so poll before each park.
            while is_pending() {
                thread::park();
            }
            call_in_job(JobContext::resume_job);
        }
    });
}

/// Outside the pool, as in a background task, this only yields the core.
pub fn yield_job() {
    JOB_CONTEXT.with(|cell| cell.get().map_or_else(yield_core, JobContext::yield_job));
}

pub fn is_pool_thread() -> bool {
    JOB_CONTEXT.with(|cell| cell.get().is_some())
}

fn call_in_job(function: fn(&JobContext)) {
    JOB_CONTEXT.with(|cell| cell.get().map(function));
}

struct JobContext {
    scheduler: Arc<Scheduler>,
    worker: Arc<Worker>,
    /// The thread's CPU time at the job's first yield. Most jobs never yield, and skip the system call.
    initial_cpu_time: Cell<Option<Duration>>,
    /// Set while the job has a time slice.
    slice_deadline: Cell<Option<Instant>>,
}

impl JobContext {
    fn new(scheduler: Arc<Scheduler>) -> Self {
        let worker = Arc::new(Worker {
            thread: thread::current(),
            thread_id: gettid(),
            assigned_job: Mutex::new(None),
            is_demoted: AtomicBool::new(false),
        });
        Self {
            scheduler,
            worker,
            initial_cpu_time: Cell::new(None),
            slice_deadline: Cell::new(None),
        }
    }

    fn run_jobs(&self) {
        let _timer_context = self.scheduler.timer_runtime.enter();
        set_priority(self.worker.thread_id, 0);
        let mut is_new_thread = true;
        while let Some(job) = self.scheduler.wait_for_job(&self.worker, is_new_thread) {
            is_new_thread = false;
            self.initial_cpu_time.set(None);
            job();
            self.end_time_slice();
        }
    }

    fn suspend_job(&self) {
        self.end_time_slice();
        self.scheduler.release_slot(&self.worker);
    }

    /// A long job waits for a time slice at its next yield instead.
    fn resume_job(&self) {
        if !self.worker.is_demoted() {
            self.scheduler.resume_job(&self.worker);
        }
    }

    fn yield_job(&self) {
        if self.slice_deadline.get().is_some_and(|deadline| Instant::now() < deadline) {
            return yield_core();
        }
        let cpu_time = read_clock(ClockId::ThreadCPUTime);
        let initial_cpu_time = self.initial_cpu_time.get().unwrap_or(cpu_time);
        self.initial_cpu_time.set(Some(initial_cpu_time));
        let used_cpu_time = cpu_time.saturating_sub(initial_cpu_time);
        if !self.worker.is_demoted() {
            if used_cpu_time < SHORT_JOB_CPU_TIME {
                return;
            }
            self.scheduler.release_slot(&self.worker);
            self.worker.demote();
        }
        self.scheduler.time_slices.acquire_permit(used_cpu_time);
        self.slice_deadline.set(Some(Instant::now() + TIME_SLICE));
    }

    fn end_time_slice(&self) {
        if self.slice_deadline.take().is_some() {
            self.scheduler.time_slices.release_permit();
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
