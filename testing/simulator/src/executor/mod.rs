//! A single-threaded executor with virtual time, whose every choice derives from one seed.
//!
//! Its state is thread-local, so each thread runs one simulation at a time. Every task belongs to a
//! process, which has its own clock and can be paused or killed between any two steps. A step is
//! one poll of one task.

mod clock;
mod job;
mod process;
pub mod random;
mod scheduler;
mod timer;

use std::cell::RefCell;
use std::hash::{Hash, Hasher};
use std::time::Duration;

pub use job::{block_on, spawn_job, yield_job};
pub use process::ProcessId;
pub use scheduler::{run_to_completion, set_preemption_probability};
pub use timer::{run_with_timeout, sleep, wait_until};

use scheduler::Scheduler;

thread_local! {
    static SCHEDULER: RefCell<Option<Scheduler>> = const { RefCell::new(None) };
}

/// Calls `action`, which must not poll, wake or drop a task.
fn with_scheduler<T>(action: impl FnOnce(&mut Scheduler) -> T) -> T {
    try_with_scheduler(action).expect("no simulation is running on this thread")
}

fn try_with_scheduler<T>(action: impl FnOnce(&mut Scheduler) -> T) -> Option<T> {
    SCHEDULER.with_borrow_mut(|scheduler| scheduler.as_mut().map(action))
}

/// Returns the true time since the start of the run, which no clock fault affects.
pub fn get_time() -> Duration {
    with_scheduler(|scheduler| scheduler.time)
}

/// Returns the true time and the name of the running process, for log lines.
pub fn get_log_prefix() -> Option<String> {
    try_with_scheduler(|scheduler| {
        let name = &scheduler.processes[scheduler.current_process.0].name;
        format!("{:11.6} {name:<12}", scheduler.time.as_secs_f64())
    })
}

/// Adds `event` to the hash that identifies the run's trace.
pub fn record_event(event: impl Hash) {
    with_scheduler(|scheduler| {
        scheduler.trace.write_u128(scheduler.time.as_nanos());
        event.hash(&mut scheduler.trace);
    });
}

/// Runs `task` outside all nodes, where faults do not affect it.
pub fn spawn(task: impl Future<Output = ()> + 'static) {
    ProcessId::ENVIRONMENT.spawn(task);
}

/// Like `spawn`, and returns the output of `task`, which continues if that future is dropped.
pub fn start_task<T: 'static, F: Future<Output = T> + 'static>(
    task: F,
) -> impl Future<Output = T> + use<T, F> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    spawn(async move { drop(sender.send(task.await)) });
    async move { receiver.await.expect("a task of the environment is dropped only with the run") }
}
