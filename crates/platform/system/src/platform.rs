use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::{Platform, Pool};
use futures::future::BoxFuture;
use rustix::thread::gettid;
use rustix::time::ClockId;
use tokio::io::AsyncReadExt;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::blocking::{self, BlockingPool};
use crate::clock::{read_clock, start_timer};
use crate::priority::{BACKGROUND_NICE_INCREMENT, set_priority};

/// A tokio runtime for each `Pool`, and the threads that run SQL.
pub struct SystemPlatform {
    foreground: TaskPool,
    log: TaskPool,
    background: TaskPool,
    blocking: BlockingPool,
}

impl SystemPlatform {
    /// Starts threads for the cores that this process may use.
    pub fn new() -> io::Result<Arc<Self>> {
        Self::with_core_count(std::thread::available_parallelism()?.get())
    }

    pub fn with_core_count(core_count: usize) -> io::Result<Arc<Self>> {
        let background_thread_count = (core_count / 2).clamp(2, 16);
        // A further log thread adds wake-ups to every batch: see journal/commit-path.md.
        let log_thread_count = 1 + core_count / 32;
        // Under overload these threads also refuse the excess: see journal/interference.md.
        let foreground_thread_count = (core_count * 3 / 4).clamp(2, 12);
        let foreground = TaskPool::start("foreground", foreground_thread_count, 0)?;
        Ok(Arc::new(Self {
            log: TaskPool::start("log", log_thread_count, 0)?,
            background: TaskPool::start(
                "background",
                background_thread_count,
                BACKGROUND_NICE_INCREMENT,
            )?,
            blocking: BlockingPool::start(core_count, foreground.handle.clone())?,
            foreground,
        }))
    }

    /// Runs `future` on the calling thread. Its sockets, timers and tasks use `Pool::Foreground`.
    pub fn run_main<T>(&self, future: impl Future<Output = T>) -> T {
        self.foreground.handle.block_on(future)
    }

    /// Calls `create` in the caller's tokio runtime, so that a timer does not depend on the load of
    /// another pool. A thread without a runtime uses `Pool::Foreground`.
    fn create_timer<T>(&self, create: impl FnOnce() -> T) -> T {
        let _context = Handle::try_current().is_err().then(|| self.foreground.handle.enter());
        create()
    }
}

impl Platform for SystemPlatform {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        let task_pool = match pool {
            Pool::Foreground => &self.foreground,
            Pool::Log => &self.log,
            Pool::Background => &self.background,
        };
        task_pool.handle.spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.blocking.submit_job(job);
    }

    fn block_on(&self, future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
        blocking::block_on(future);
    }

    fn yield_blocking(&self) {
        blocking::yield_job();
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
        match self.create_timer(|| start_timer(duration)) {
            Ok(mut timer) => Box::pin(async move { drop(timer.read_u64().await) }),
            // The process is out of file descriptors, which must not stop the log.
            Err(_) => self.sleep(duration),
        }
    }

    fn generate_random_u64(&self) -> u64 {
        rand::random()
    }
}

/// A tokio runtime that may be dropped on any thread, including its own.
struct TaskPool {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl TaskPool {
    fn start(name: &str, thread_count: usize, nice_increment: i32) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(thread_count)
            // Wake-ups from other pools continue requests that have begun, so they precede new ones.
            .global_queue_interval(1)
            .on_thread_start(move || set_priority(gettid(), nice_increment))
            .enable_all()
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for TaskPool {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
