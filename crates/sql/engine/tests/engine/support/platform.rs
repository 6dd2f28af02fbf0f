//! A platform whose clock only the test advances, so that no time limit depends on the machine's speed.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use flotilla_runtime::{JobInterruption, Platform, Pool};
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

pub static TOKIO: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(2).build().unwrap());

thread_local! {
    static INTERRUPTION: RefCell<Option<JobInterruption>> = const { RefCell::new(None) };
}

#[derive(Default)]
pub struct ManualClockPlatform {
    time: watch::Sender<Duration>,
    yield_count: AtomicUsize,
    /// The value of `yield_count` at which the clock advances, and by how much.
    scheduled_advance: RwLock<(usize, Duration)>,
    /// What every job reports as its wait for a core.
    pub waiting_time: RwLock<Duration>,
    /// Blocking jobs do not start while a test holds this lock for writing.
    pub job_lock: Arc<RwLock<()>>,
    pub scheduling_delay: RwLock<Duration>,
    pub low_priority_job_count: AtomicUsize,
    /// The runs of requests that have begun.
    pub run_count: AtomicUsize,
    /// Counted down by evictable jobs, which are evicted from 0 on.
    pub yields_until_eviction: Mutex<Option<usize>>,
    /// Called whenever the statements of a request read the clock.
    pub clock_hook: Mutex<Option<Box<dyn FnMut() + Send>>>,
}

impl ManualClockPlatform {
    pub fn advance_clock(&self, duration: Duration) {
        self.time.send_modify(|time| *time += duration);
    }

    /// Advances the clock by `duration` after `yield_count` further progress checks.
    pub fn schedule_clock_advance(&self, yield_count: usize, duration: Duration) {
        *self.scheduled_advance.write() = (self.get_yield_count() + yield_count, duration);
    }

    pub fn get_yield_count(&self) -> usize {
        self.yield_count.load(Relaxed)
    }
}

impl Platform for ManualClockPlatform {
    fn spawn(&self, _: Pool, task: BoxFuture<'static, ()>) {
        TOKIO.spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let job_lock = self.job_lock.clone();
        TOKIO.spawn_blocking(move || {
            drop(job_lock.read());
            job();
        });
    }

    fn spawn_blocking_with_low_priority(&self, job: Box<dyn FnOnce() + Send>) {
        self.low_priority_job_count.fetch_add(1, Relaxed);
        self.spawn_blocking(job);
    }

    fn block_on(&self, future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
        futures::executor::block_on(future);
    }

    fn yield_blocking(&self) {
        let (scheduled_count, duration) = *self.scheduled_advance.read();
        if self.yield_count.fetch_add(1, Relaxed) + 1 == scheduled_count {
            self.advance_clock(duration);
        }
        if let Some(JobInterruption { token, eviction_class: Some(_) }) =
            INTERRUPTION.with_borrow(Clone::clone)
            && let Some(remaining_count) = &mut *self.yields_until_eviction.lock()
        {
            *remaining_count = remaining_count.saturating_sub(1);
            if *remaining_count == 0 {
                token.cancel();
            }
        }
    }

    fn set_job_interruption(&self, interruption: Option<JobInterruption>) {
        self.run_count.fetch_add(usize::from(interruption.is_some()), Relaxed);
        INTERRUPTION.set(interruption);
    }

    fn is_job_interrupted(&self) -> bool {
        INTERRUPTION.with_borrow(|job| job.as_ref().is_some_and(|job| job.token.is_cancelled()))
    }

    fn get_job_waiting_time(&self) -> Duration {
        *self.waiting_time.read()
    }

    fn get_scheduling_delay(&self) -> Duration {
        *self.scheduling_delay.read()
    }

    fn get_monotonic_time(&self) -> Duration {
        if INTERRUPTION.with_borrow(Option::is_some)
            && let Some(hook) = &mut *self.clock_hook.lock()
        {
            hook();
        }
        *self.time.borrow()
    }

    fn get_unix_time(&self) -> Duration {
        Duration::from_secs(1_800_000_000) + self.get_monotonic_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (mut receiver, deadline) =
            (self.time.subscribe(), self.get_monotonic_time() + duration);
        Box::pin(async move { drop(receiver.wait_for(|time| *time >= deadline).await) })
    }

    fn sleep_precisely(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration)
    }

    fn generate_random_u64(&self) -> u64 {
        rand::random()
    }
}
