use std::pin::Pin;
use std::time::Duration;

use futures::future::BoxFuture;

use crate::CancellationToken;

/// Totals since an arbitrary origin.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessorTimes {
    /// By this process.
    pub used: Duration,
    /// Of all processors on which it may run.
    pub idle: Duration,
    /// In which those have run any process, and in which their host has kept them from it.
    pub busy: Duration,
    pub stolen: Duration,
    /// How many of those it may use at once.
    pub core_count: usize,
}

/// A set of threads. Each pool also has its own connections to the object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Client and peer requests. A task must not compute for more than about 100 µs at a time.
    Foreground,
    /// Log uploads, read confirmation, heartbeats and pings, which no other work may delay.
    Log,
    /// Checkpoints, large transfers and replay, which other threads preempt. A task may compute
    /// for milliseconds and may write to the cache file.
    Background,
}

/// How a blocking job is told to give up its thread.
#[derive(Clone)]
pub struct JobInterruption {
    pub token: CancellationToken,
    /// If set, the platform cancels `token` when too many jobs of this class are long or blocked.
    pub eviction_class: Option<EvictionClass>,
}

/// Each class has its own limit, so that a burst of restartable jobs aborts no transaction.
#[derive(Clone, Copy, PartialEq)]
pub enum EvictionClass {
    /// An evicted job runs again.
    Restartable,
    /// An evicted job fails, and loses its transaction or temporary objects.
    Stateful,
}

/// The services of the operating system that a node depends on.
pub trait Platform: Send + Sync + 'static {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>);

    /// Runs `job` on a thread that may block. A blocked job does not delay any other job, up to a
    /// limit on the number of threads.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);

    /// Like `spawn_blocking`, but other jobs overtake `job` while the processor is saturated.
    fn spawn_blocking_with_low_priority(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    /// Blocks the calling job of `spawn_blocking` until `future` completes, or the job is interrupted.
    fn block_on(&self, future: Pin<&mut (dyn Future<Output = ()> + Send)>);

    /// A preemption point, which a job of `spawn_blocking` calls about every 100 µs of computation.
    /// A job that has run for long may be suspended here, so that short jobs always find a free core.
    fn yield_blocking(&self);

    /// Applies to the calling job until the next call. A platform without a limit on threads may ignore it.
    fn set_job_interruption(&self, _interruption: Option<JobInterruption>) {}

    /// Returns whether the token of the calling job's `JobInterruption` is cancelled. `block_on` and
    /// `yield_blocking` then return without waiting.
    fn is_job_interrupted(&self) -> bool {
        false
    }

    /// Records that the calling job has waited for `duration`, through no work of its own.
    fn add_job_waiting_time(&self, _duration: Duration) {}

    /// Returns the sum of those durations, and of the times for which `yield_blocking` has suspended the calling job.
    fn get_job_waiting_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the processor time that the calling thread has used.
    fn get_thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns `None` if the platform does not measure them.
    fn read_processor_times(&self) -> Option<ProcessorTimes> {
        None
    }

    /// Returns the mean time for which the latest foreground tasks and blocking jobs waited for a thread.
    /// It is under a millisecond unless the processor is saturated or taken by other processes.
    fn get_scheduling_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the time since an arbitrary origin, including time in which the machine was suspended.
    fn get_monotonic_time(&self) -> Duration;

    fn get_unix_time(&self) -> Duration;

    /// Sleeps for `duration`, with a resolution of a millisecond.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Sleeps for `duration`, with a resolution of microseconds, at the cost of system calls.
    fn sleep_precisely(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Returns a cryptographically secure random number, except in the simulator.
    fn generate_random_u64(&self) -> u64;
}
