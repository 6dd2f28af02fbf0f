use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::{JobInterruption, Platform, Pool, ProcessorTimes};
use futures::future::BoxFuture;
use rustix::time::ClockId;
use tokio::runtime::{Builder, Handle};

use crate::clock::{PreciseTimer, read_clock};
use crate::foreground::{self, ForegroundPool, JobPriority};
use crate::priority::{SchedulingClass, set_scheduling_class};
use crate::processor::read_processor_times;
use crate::thread_cache::{disable_thread_cache, enable_thread_cache};
use crate::tokio_runtime::TokioRuntime;

/// The threads of each `Pool`. Those of `Pool::Foreground` also run the blocking jobs.
pub struct SystemPlatform {
    foreground: ForegroundPool,
    log: TokioRuntime,
    background: TokioRuntime,
    core_count: usize,
}

impl SystemPlatform {
    /// Starts threads for the cores that this process may use, by its affinity and its cgroup's quota.
    pub fn new() -> io::Result<Arc<Self>> {
        Self::with_core_count(std::thread::available_parallelism()?.get())
    }

    pub fn with_core_count(core_count: usize) -> io::Result<Arc<Self>> {
        let background_thread_count = (core_count / 2).clamp(2, 16);
        // A further log thread adds wake-ups to every batch: see journal/commit-path.md.
        let log_thread_count = 1 + core_count / 64;
        Ok(Arc::new(Self {
            foreground: ForegroundPool::start(core_count)?,
            log: start_pool("log", log_thread_count, SchedulingClass::Interactive)?,
            background: start_pool("background", background_thread_count, SchedulingClass::Batch)?,
            core_count,
        }))
    }

    /// Runs `future` on the calling thread. Its sockets, timers and tasks use `Pool::Foreground`.
    pub fn run_main<T>(&self, future: impl Future<Output = T>) -> T {
        self.foreground.get_handle().block_on(future)
    }

    /// Calls `create` in the caller's tokio runtime, so that a timer does not depend on the load of
    /// another pool. A thread without a runtime uses `Pool::Foreground`.
    fn create_timer<T>(&self, create: impl FnOnce() -> T) -> T {
        let _context = Handle::try_current().is_err().then(|| self.foreground.get_handle().enter());
        create()
    }
}

impl Platform for SystemPlatform {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        match pool {
            Pool::Foreground => self.foreground.spawn_task(task),
            Pool::Log => drop(self.log.handle.spawn(task)),
            Pool::Background => drop(self.background.handle.spawn(task)),
        }
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.foreground.submit_job(job, JobPriority::Normal);
    }

    fn spawn_blocking_with_low_priority(&self, job: Box<dyn FnOnce() + Send>) {
        self.foreground.submit_job(job, JobPriority::Low);
    }

    fn block_on(&self, future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
        foreground::block_on(future);
    }

    fn yield_blocking(&self) {
        foreground::yield_job();
    }

    fn set_job_interruption(&self, interruption: Option<JobInterruption>) {
        foreground::set_job_interruption(interruption);
    }

    fn is_job_interrupted(&self) -> bool {
        foreground::is_job_interrupted()
    }

    fn add_job_waiting_time(&self, duration: Duration) {
        foreground::add_job_waiting_time(duration);
    }

    fn get_job_waiting_time(&self) -> Duration {
        foreground::get_job_waiting_time()
    }

    fn get_thread_cpu_time(&self) -> Duration {
        read_clock(ClockId::ThreadCPUTime)
    }

    fn read_processor_times(&self) -> Option<ProcessorTimes> {
        read_processor_times(self.core_count)
    }

    fn get_scheduling_delay(&self) -> Duration {
        self.foreground.get_scheduling_delay()
    }

    fn get_monotonic_time(&self) -> Duration {
        read_clock(ClockId::Boottime)
    }

    fn get_unix_time(&self) -> Duration {
        read_clock(ClockId::Realtime)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.create_timer(|| tokio::time::sleep(duration)))
    }

    fn sleep_precisely(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match self.create_timer(|| PreciseTimer::start(duration)) {
            Ok(timer) => Box::pin(timer.wait_for_expiry()),
            // The process is out of file descriptors, which must not stop the log.
            Err(_) => self.sleep(duration),
        }
    }

    fn generate_random_u64(&self) -> u64 {
        rand::random()
    }
}

fn start_pool(name: &str, thread_count: usize, class: SchedulingClass) -> io::Result<TokioRuntime> {
    TokioRuntime::build(
        Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(thread_count)
            // Wake-ups from other pools continue work that has begun, so they precede new work.
            .global_queue_interval(1)
            .on_thread_start(move || {
                set_scheduling_class(class);
                enable_thread_cache();
            })
            .on_thread_stop(disable_thread_cache),
    )
}
