//! Blocking jobs. Each runs as a coroutine, so that it can wait in the middle of a SQLite call.

use std::cell::{Cell, RefCell};
use std::pin::{Pin, pin};
use std::ptr::NonNull;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use super::scheduler::draw_preemption;
use super::{ProcessId, sleep};

const STACK_BYTES: usize = 2 << 20;
/// The computation time between two preemption points.
const YIELD_INTERVAL: Duration = Duration::from_micros(100);
/// A preemption point is this many times as likely to be preempted as the step of a task.
const YIELD_PREEMPTION_FACTOR: f64 = 20.0;

/// The waker of the job's task, or `None` if its process was killed.
type Resumption = Option<Waker>;

struct RunningJob {
    yielder: NonNull<Yielder<Resumption, ()>>,
    waker: Resumption,
}

thread_local! {
    /// Set only while the thread executes on that job's stack.
    static RUNNING_JOB: Cell<Option<RunningJob>> = const { Cell::new(None) };
    static FREE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

struct Job(Option<Coroutine<Resumption, (), ()>>);

impl Future for Job {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let coroutine = self.0.as_mut().expect("only the destructor takes the coroutine");
        match coroutine.resume(Some(context.waker().clone())) {
            CoroutineResult::Yield(()) => Poll::Pending,
            CoroutineResult::Return(()) => Poll::Ready(()),
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let Some(mut coroutine) = self.0.take() else { return };
        // SQLite's frames cannot be unwound, so a started job runs to its end, without waiting.
        if coroutine.started() && !coroutine.done() {
            coroutine.resume(None);
        }
        if coroutine.done() {
            FREE_STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
        }
    }
}

/// Clears `RUNNING_JOB` when a job returns or panics.
struct RunningJobGuard;

impl Drop for RunningJobGuard {
    fn drop(&mut self) {
        RUNNING_JOB.set(None);
    }
}

pub fn spawn_job(process: ProcessId, job: Box<dyn FnOnce() + Send>) {
    let stack = FREE_STACKS
        .with_borrow_mut(Vec::pop)
        .unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("cannot map a coroutine stack"));
    let coroutine = Coroutine::with_stack(stack, move |yielder, waker| {
        RUNNING_JOB.set(Some(RunningJob { yielder: yielder.into(), waker }));
        let _guard = RunningJobGuard;
        job();
    });
    process.spawn(Job(Some(coroutine)));
}

/// Suspends the calling job until `future` completes or the job's process is killed.
pub fn block_on(mut future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
    let mut job = RUNNING_JOB.take().expect("block_on was called outside a blocking job");
    while let Some(waker) = &job.waker
        && future.as_mut().poll(&mut Context::from_waker(waker)).is_pending()
    {
        // SAFETY: `RUNNING_JOB` was set, so this code runs inside the closure that received the
        // yielder, and that closure has not returned.
        #[expect(unsafe_code, reason = "SQLite's callbacks cannot pass the yielder down")]
        let yielder = unsafe { job.yielder.as_ref() };
        job.waker = yielder.suspend(());
    }
    RUNNING_JOB.set(Some(job));
}

/// Lets other tasks run before the calling job continues. As in production, it does nothing outside a job.
pub fn yield_job() {
    if let Some(job) = RUNNING_JOB.take() {
        RUNNING_JOB.set(Some(job));
        let duration = draw_preemption(YIELD_PREEMPTION_FACTOR).unwrap_or(YIELD_INTERVAL);
        block_on(pin!(sleep(duration)));
    }
}
