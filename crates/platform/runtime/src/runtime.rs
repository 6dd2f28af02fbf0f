use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{FutureExt, pending};
use tokio::sync::oneshot;

use crate::timeout::Timeout;
use crate::work_subject::{TaskWithSubject, get_work_subject, inherit_subject};
use crate::{CancellationToken, JobInterruption, Platform, Pool, UntilCancelled, prefetch_on_poll};

/// A platform, and a group of tasks that are cancelled together when an incarnation ends.
#[derive(Clone)]
pub struct Runtime {
    platform: Arc<dyn Platform>,
    cancellation: CancellationToken,
}

impl Deref for Runtime {
    type Target = dyn Platform;

    fn deref(&self) -> &Self::Target {
        &*self.platform
    }
}

impl Runtime {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self { platform, cancellation: CancellationToken::new() }
    }

    /// Returns a task group that is cancelled with this one, and can also be cancelled alone.
    pub fn create_child(&self) -> Self {
        Self { platform: self.platform.clone(), cancellation: self.cancellation.create_child() }
    }

    pub fn cancel(&self) {
        self.cancellation.cancel();
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    /// Returns whether the task group is cancelled, or the calling job is interrupted.
    pub fn must_stop_job(&self) -> bool {
        self.is_cancelled() || self.is_job_interrupted()
    }

    /// Calls `function` in a job of `run_blocking`. Returns `None` if `interruption` has taken effect at any
    /// point, because `function` may then have skipped any part of its work.
    pub fn run_interruptible<T>(
        &self,
        interruption: JobInterruption,
        function: impl FnOnce() -> T,
    ) -> Option<T> {
        self.set_job_interruption(Some(interruption));
        let output = function();
        let is_interrupted = self.is_job_interrupted();
        self.set_job_interruption(None);
        (!is_interrupted).then_some(output)
    }

    pub async fn wait_until_cancelled(&self) {
        self.cancellation.wait_until_cancelled().await;
    }

    /// Returns the output of `future`, or `None` if the task group is cancelled first.
    pub fn run_until_cancelled<F: Future>(&self, future: F) -> UntilCancelled<F> {
        self.cancellation.run_until_cancelled(future)
    }

    /// Runs `task` until it completes or the task group is cancelled.
    pub fn spawn(&self, pool: Pool, task: impl Future<Output = ()> + Send + 'static) {
        // That pool's work is for all databases, whichever has started it.
        let subject = get_work_subject().filter(|_| pool != Pool::Log);
        let task = TaskWithSubject { subject, future: self.run_until_cancelled(task).map(drop) };
        self.platform.spawn(pool, Box::pin(prefetch_on_poll(task)));
    }

    /// Starts `task` at once and returns its output. The task continues if the returned future is
    /// dropped. That future never completes after cancellation, which ends its own task as well.
    pub fn run_on<T, F>(&self, pool: Pool, task: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn(pool, task.map(move |output| drop(sender.send(output))));
        receive_output(receiver)
    }

    /// Like `run_on`, but dropping the returned future cancels `task`.
    pub async fn run_until_dropped<T: Send + 'static>(
        &self,
        pool: Pool,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        struct CancelOnDrop(Runtime);

        impl Drop for CancelOnDrop {
            fn drop(&mut self) {
                self.0.cancel();
            }
        }

        let child = CancelOnDrop(self.create_child());
        child.0.run_on(pool, task).await
    }

    /// Runs `job` on a thread that may block, and returns its output.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.platform.spawn_blocking(inherit_subject(move || drop(sender.send(job()))));
        receive_output(receiver).await
    }

    /// Like `run_blocking`, for a job that nothing awaits.
    pub fn spawn_blocking(&self, job: impl FnOnce() + Send + 'static) {
        self.platform.spawn_blocking(inherit_subject(job));
    }

    /// Like `run_blocking`, but other jobs overtake `job` while the processor is saturated.
    pub async fn run_blocking_with_low_priority<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.platform
            .spawn_blocking_with_low_priority(inherit_subject(move || drop(sender.send(job()))));
        receive_output(receiver).await
    }

    /// Blocks a job of `run_blocking` on `future`. Returns `None` if `must_stop_job` becomes true first.
    pub fn block_on<T: Send>(&self, future: impl Future<Output = T> + Send) -> Option<T> {
        let mut output = None;
        self.platform.block_on(pin!(async { output = self.run_until_cancelled(future).await }));
        output
    }

    /// Returns the output of `future`, or `None` if `timeout` passes first.
    pub fn run_with_timeout<F: Future>(
        &self,
        timeout: Duration,
        future: F,
    ) -> impl Future<Output = Option<F::Output>> {
        Timeout { future, start_timer: move || self.sleep(timeout), timer: None }
    }

    pub fn get_elapsed_time(&self, start_time: Duration) -> Duration {
        self.get_monotonic_time().saturating_sub(start_time)
    }

    /// Sleeps for 0.5 to 1.5 times `mean`, so that nodes do not act in lockstep.
    pub async fn sleep_with_jitter(&self, mean: Duration) {
        let thousandths = 500 + (self.generate_random_u64() % 1000) as u32;
        self.sleep(mean * thousandths / 1000).await;
    }
}

async fn receive_output<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(output) => output,
        Err(_) => pending().await,
    }
}
