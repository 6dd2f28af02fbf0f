use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use flotilla_runtime::{Platform, Pool, ProcessorTimes};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::processor::{Processor, ProcessorProfile};
use crate::executor::{self, ProcessId, random};

/// The Unix time at which every run starts.
const START_UNIX_TIME_MS: i64 = 1_800_000_000_000;

/// Returns what a correct wall clock shows.
pub fn get_true_unix_time() -> Duration {
    Duration::from_millis(START_UNIX_TIME_MS as u64) + executor::get_time()
}
const COARSE_TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const PRECISE_TIMER_RESOLUTION: Duration = Duration::from_micros(50);
/// The request timeout of nodes without a cache. The extra nanosecond identifies its timers, so that
/// `extend_request_timeout` works on a running node, whose configuration is immutable.
pub const EXTENSIBLE_REQUEST_TIMEOUT: Duration = Duration::new(1, 1);
const EXTENDED_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

/// The operating system of one process.
pub struct SimulatedPlatform {
    pub process: ProcessId,
    wall_clock_error_ms: AtomicI64,
    is_request_timeout_extended: AtomicBool,
    /// Without one, jobs take no time.
    processor: Mutex<Option<Processor>>,
    /// No job starts while this is set.
    blocked_jobs: Mutex<Option<Vec<Job>>>,
}

impl SimulatedPlatform {
    pub fn new(process: ProcessId) -> Self {
        Self {
            process,
            wall_clock_error_ms: AtomicI64::new(0),
            is_request_timeout_extended: AtomicBool::new(false),
            processor: Mutex::default(),
            blocked_jobs: Mutex::default(),
        }
    }

    /// Makes later timers of `EXTENSIBLE_REQUEST_TIMEOUT` last `EXTENDED_REQUEST_TIMEOUT`.
    pub fn extend_request_timeout(&self) {
        self.is_request_timeout_extended.store(true, Ordering::Relaxed);
    }

    pub fn set_processor(&self, profile: ProcessorProfile) {
        self.processor.lock().get_or_insert_with(|| Processor::new(profile)).set_profile(profile);
    }

    pub fn set_jobs_blocked(&self, is_blocked: bool) {
        let jobs = std::mem::replace(&mut *self.blocked_jobs.lock(), is_blocked.then(Vec::new));
        jobs.into_iter().flatten().for_each(|job| self.spawn_blocking(job));
    }

    pub fn set_wall_clock_error(&self, error_ms: i64) {
        self.wall_clock_error_ms.store(error_ms, Ordering::Relaxed);
    }

    fn sleep_inexactly(&self, duration: Duration, resolution: Duration) -> BoxFuture<'static, ()> {
        let lateness = random::generate_duration(Duration::ZERO..resolution);
        Box::pin(self.process.sleep(duration.saturating_add(lateness)))
    }
}

impl Platform for SimulatedPlatform {
    fn spawn(&self, _pool: Pool, task: BoxFuture<'static, ()>) {
        self.process.spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        if let Some(jobs) = &mut *self.blocked_jobs.lock() {
            return jobs.push(job);
        }
        let (process, delay) =
            (self.process, self.processor.lock().as_mut().map(Processor::enqueue_job));
        match delay {
            None => executor::spawn_job(process, job),
            Some(delay) => process.spawn(async move {
                process.sleep(delay).await;
                executor::spawn_job(process, job);
            }),
        }
    }

    fn read_processor_times(&self) -> Option<ProcessorTimes> {
        self.processor.lock().as_mut().map(Processor::read_times)
    }

    fn block_on(&self, future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
        executor::block_on(future);
    }

    fn yield_blocking(&self) {
        executor::yield_job();
    }

    fn get_monotonic_time(&self) -> Duration {
        self.process.read_clock()
    }

    fn get_unix_time(&self) -> Duration {
        let origin_ms = START_UNIX_TIME_MS + self.wall_clock_error_ms.load(Ordering::Relaxed);
        Duration::from_millis(origin_ms as u64) + executor::get_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let is_extended = duration == EXTENSIBLE_REQUEST_TIMEOUT
            && self.is_request_timeout_extended.load(Ordering::Relaxed);
        let duration = if is_extended { EXTENDED_REQUEST_TIMEOUT } else { duration };
        self.sleep_inexactly(duration, COARSE_TIMER_RESOLUTION)
    }

    fn sleep_precisely(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_inexactly(duration, PRECISE_TIMER_RESOLUTION)
    }

    fn generate_random_u64(&self) -> u64 {
        random::generate_u64()
    }
}
