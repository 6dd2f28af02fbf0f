//! One thread of the pool, and the calls that its job makes.

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use flotilla_runtime::{
    JobInterruption, MemoryPressure, get_memory_pressure, is_memory_exhausted,
    release_thread_memory,
};
use futures::FutureExt;
use rustix::time::ClockId;
use tokio::task::coop::unconstrained;

use super::run_queue::Work;
use super::scheduler::Scheduler;
use super::time_slices::TIME_SLICE;
use crate::clock::read_clock;
use crate::priority::{SchedulingClass, set_scheduling_class, yield_core};
use crate::thread_cache::{disable_thread_cache, enable_thread_cache};

/// SQLite recurses over expressions, compound queries and triggers. Unused stack is not resident.
const STACK_BYTES: usize = 16 << 20;
const SHORT_JOB_CPU_TIME: Duration = Duration::from_millis(2);

thread_local! {
    static WORKER: OnceCell<Worker> = const { OnceCell::new() };
    static THREAD_WAKER: Waker = Arc::new(ThreadWaker(thread::current())).into();
    static THREAD_ID: ThreadId = thread::current().id();
}

pub fn get_thread_id() -> ThreadId {
    THREAD_ID.with(|id| *id)
}

pub fn start_worker(scheduler: Arc<Scheduler>) -> io::Result<()> {
    if is_memory_exhausted() {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    let builder = thread::Builder::new().name("foreground".into()).stack_size(STACK_BYTES);
    builder.spawn(|| {
        let worker = Worker { scheduler, job: Cell::new(None), interruption: RefCell::new(None) };
        WORKER.with(|cell| cell.get_or_init(|| worker).run());
    })?;
    Ok(())
}

/// Blocks the calling thread until `future` completes or its job is interrupted. The job frees its core
/// meanwhile.
pub fn block_on(future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
    match WORKER.with(|cell| cell.get()?.interruption.borrow().clone()) {
        Some(JobInterruption { token, .. }) => {
            park_until_ready(pin!(token.run_until_cancelled(future)))
        }
        None => park_until_ready(future),
    }
}

fn park_until_ready(mut future: Pin<&mut (impl Future + ?Sized)>) {
    THREAD_WAKER.with(|waker| {
        let mut is_pending = || future.as_mut().poll(&mut Context::from_waker(waker)).is_pending();
        if is_pending() {
            call_in_job(Worker::suspend_job);
            // A wake-up may have been consumed by a lock, so poll before each park.
            while is_pending() {
                thread::park();
            }
            call_in_job(Worker::resume_job);
        }
    });
}

/// Calls `wait`, which blocks for a bounded time. A calling job frees its core meanwhile.
pub fn suspend_job_during<T>(wait: impl FnOnce() -> T) -> T {
    call_in_job(Worker::suspend_job);
    let result = wait();
    call_in_job(Worker::resume_job);
    result
}

/// Outside the pool, as in a background task, this only yields the core.
pub fn yield_job() {
    match WORKER.with(|cell| cell.get().is_some()) {
        true => call_in_job(Worker::yield_job),
        false => yield_core(),
    }
}

pub fn add_job_waiting_time(duration: Duration) {
    call_in_job(|_, job| JobState { waiting_time: job.waiting_time + duration, ..job });
}

pub fn get_job_waiting_time() -> Duration {
    WORKER.with(|cell| cell.get()?.job.get()).unwrap_or_default().waiting_time
}

pub fn set_job_interruption(interruption: Option<JobInterruption>) {
    WORKER.with(|cell| {
        let Some((worker, job)) = cell.get().and_then(|worker| Some((worker, worker.job.get()?)))
        else {
            return;
        };
        let previous = worker.interruption.replace(interruption);
        if job.is_recorded_as_evictable
            && let Some(class) = previous.and_then(|previous| previous.eviction_class)
        {
            worker.scheduler.get_evictable_jobs(class).remove_current_job();
            worker.job.set(Some(JobState { is_recorded_as_evictable: false, ..job }));
        }
    });
}

pub fn is_job_interrupted() -> bool {
    WORKER.with(|cell| cell.get().is_some_and(Worker::is_interrupted))
}

/// No other thread can free what the allocator keeps for this one, which is several MB after a large statement.
fn release_memory() {
    disable_thread_cache();
    release_thread_memory();
    enable_thread_cache();
}

fn release_memory_under_pressure() {
    if get_memory_pressure() > MemoryPressure::Normal {
        release_memory();
    }
}

fn call_in_job(function: impl FnOnce(&Worker, JobState) -> JobState) {
    WORKER.with(|cell| {
        if let Some(worker) = cell.get() {
            worker.job.set(worker.job.get().map(|job| function(worker, job)));
        }
    });
}

#[derive(Clone, Copy, Default)]
struct JobState {
    /// The thread's CPU time at the job's first yield. Most jobs never yield, and skip the system call.
    initial_cpu_time: Option<Duration>,
    is_long: bool,
    /// Whether it has been long or has blocked.
    is_slow: bool,
    /// At the last yield since the job has become long.
    used_cpu_time: Duration,
    is_recorded_as_evictable: bool,
    /// The total wait for time slices.
    waiting_time: Duration,
    /// Set while the job has a time slice.
    slice_deadline: Option<Instant>,
}

struct Worker {
    scheduler: Arc<Scheduler>,
    /// `None` outside a job.
    job: Cell<Option<JobState>>,
    interruption: RefCell<Option<JobInterruption>>,
}

impl Worker {
    fn run(&self) {
        let handle = &self.scheduler.driver.handle;
        let _context = handle.enter();
        set_scheduling_class(SchedulingClass::Interactive);
        enable_thread_cache();
        self.scheduler.serve_queues(|work| match work {
            Work::Task(runnable) => drop(runnable.run()),
            // A job polls futures in a loop, in which nothing would renew the budget of a task.
            Work::Job(job, _) => drop(unconstrained(async { self.run_job(job) }).now_or_never()),
        });
        disable_thread_cache();
    }

    fn run_job(&self, job: Box<dyn FnOnce() + Send>) {
        self.job.set(Some(JobState::default()));
        #[cfg(debug_assertions)]
        flotilla_runtime::inject_fault(format_args!("job-{}", std::process::id()));
        job();
        set_job_interruption(None);
        let job = self.job.take().filter(|job| job.is_slow);
        job.inspect(|_| metrics::gauge!("flotilla_sql_slow_jobs").decrement(1));
        if let Some(job) = job.filter(|job| job.is_long) {
            self.end_time_slice(job);
            // A burst of such jobs leaves hundreds of idle threads, which no later pressure would reach.
            release_memory();
            set_scheduling_class(SchedulingClass::Interactive);
        }
    }

    fn is_interrupted(&self) -> bool {
        self.interruption
            .borrow()
            .as_ref()
            .is_some_and(|interruption| interruption.token.is_cancelled())
    }

    /// Called by a job that is about to wait without a slot.
    fn record_if_evictable(&self, mut job: JobState) -> JobState {
        if !std::mem::replace(&mut job.is_slow, true) {
            metrics::gauge!("flotilla_sql_slow_jobs").increment(1);
        }
        if let Some(JobInterruption { token, eviction_class: Some(class) }) =
            &*self.interruption.borrow()
        {
            let on_eviction = |thread_id| self.scheduler.record_eviction(thread_id);
            self.scheduler.get_evictable_jobs(*class).record_job(
                token,
                job.used_cpu_time,
                on_eviction,
            );
            job.is_recorded_as_evictable = true;
        }
        job
    }

    fn suspend_job(&self, job: JobState) -> JobState {
        let job = self.record_if_evictable(job);
        release_memory_under_pressure();
        // Hundreds of jobs can be blocked, and each has a thread.
        disable_thread_cache();
        self.scheduler.release_slot(self.is_interrupted());
        self.end_time_slice(job)
    }

    /// A long job waits for a time slice at its next yield instead.
    fn resume_job(&self, job: JobState) -> JobState {
        enable_thread_cache();
        if !job.is_long {
            self.scheduler.resume_job();
        }
        job
    }

    fn yield_job(&self, mut job: JobState) -> JobState {
        if job.slice_deadline.is_some_and(|deadline| Instant::now() < deadline) {
            yield_core();
            return job;
        }
        let cpu_time = read_clock(ClockId::ThreadCPUTime);
        let used_cpu_time = cpu_time.saturating_sub(*job.initial_cpu_time.get_or_insert(cpu_time));
        if used_cpu_time < SHORT_JOB_CPU_TIME {
            self.scheduler.check_backlog();
            return job;
        }
        job = self.record_if_evictable(JobState { used_cpu_time, ..job });
        if !std::mem::replace(&mut job.is_long, true) {
            self.scheduler.release_slot(self.is_interrupted());
            set_scheduling_class(SchedulingClass::Batch);
            metrics::counter!("flotilla_sql_long_jobs_total").increment(1);
        }
        release_memory_under_pressure();
        let start_time = Instant::now();
        self.scheduler.time_slices.acquire_permit(used_cpu_time, || self.is_interrupted());
        job.waiting_time += start_time.elapsed();
        JobState { slice_deadline: Some(Instant::now() + TIME_SLICE), ..job }
    }

    fn end_time_slice(&self, job: JobState) -> JobState {
        if job.slice_deadline.is_some() {
            self.scheduler.time_slices.release_permit();
        }
        JobState { slice_deadline: None, ..job }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
