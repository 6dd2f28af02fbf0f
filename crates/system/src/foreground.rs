//! The executor of `Pool::Foreground`: one thread polls the sockets and runs the tasks, and further
//! threads help only while tasks queue up.
//!
//! Tokio's work-stealing scheduler wakes another thread for almost every task. At moderate load those
//! wake-ups, and the cold caches behind them, cost more than the tasks: see `journal/commit-path.md`.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::thread;

use async_task::Runnable;
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle};

/// A further thread is woken when each running one has this many tasks waiting, which is about 200 µs.
const QUEUED_TASKS_PER_THREAD: usize = 8;

#[derive(Default)]
struct State {
    tasks: VecDeque<Runnable>,
    /// Set while the main thread waits for a task.
    main_waker: Option<Waker>,
    running_helper_count: usize,
    is_stopped: bool,
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    helper_signal: Condvar,
}

pub struct ForegroundPool {
    /// The runtime of the pool's sockets and timers, which the main thread drives.
    pub handle: Handle,
    queue: Arc<Queue>,
}

impl ForegroundPool {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let pool = Self { handle: runtime.handle().clone(), queue: Arc::default() };
        let queue = pool.queue.clone();
        thread::Builder::new().name("foreground".into()).spawn(move || {
            runtime.block_on(queue.run_main_thread());
            runtime.shutdown_background();
        })?;
        for _ in 1..thread_count {
            let (queue, handle) = (pool.queue.clone(), pool.handle.clone());
            let builder = thread::Builder::new().name("foreground-help".into());
            builder.spawn(move || queue.run_helper_thread(&handle))?;
        }
        Ok(pool)
    }

    pub fn spawn(&self, future: BoxFuture<'static, ()>) {
        let queue = self.queue.clone();
        let (runnable, task) = async_task::spawn(future, move |runnable| queue.push_task(runnable));
        task.detach();
        runnable.schedule();
    }
}

impl Drop for ForegroundPool {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.is_stopped = true;
        let (tasks, main_waker) = (std::mem::take(&mut state.tasks), state.main_waker.take());
        // Dropping a task may wake others, which takes the lock.
        drop(state);
        drop(tasks);
        main_waker.into_iter().for_each(Waker::wake);
        self.queue.helper_signal.notify_all();
    }
}

impl Queue {
    fn push_task(&self, runnable: Runnable) {
        let mut state = self.state.lock();
        if state.is_stopped {
            return drop(state);
        }
        state.tasks.push_back(runnable);
        let main_waker = state.main_waker.take();
        let is_backlogged =
            state.tasks.len() > QUEUED_TASKS_PER_THREAD * (state.running_helper_count + 1);
        // The helper counts from now on, so that the next tasks do not wake all the others.
        if is_backlogged && self.helper_signal.notify_one() {
            state.running_helper_count += 1;
        }
        drop(state);
        main_waker.into_iter().for_each(Waker::wake);
    }

    async fn run_main_thread(&self) {
        while let Some(runnable) = poll_fn(|context| self.poll_task(context.waker())).await {
            runnable.run();
            // This polls the sockets, and gives the next task its own cooperative budget.
            tokio::task::yield_now().await;
        }
    }

    fn poll_task(&self, waker: &Waker) -> Poll<Option<Runnable>> {
        let mut state = self.state.lock();
        if state.tasks.is_empty() && !state.is_stopped {
            state.main_waker = Some(waker.clone());
            return Poll::Pending;
        }
        Poll::Ready(state.tasks.pop_front())
    }

    fn run_helper_thread(&self, handle: &Handle) {
        let mut state = self.state.lock();
        while !state.is_stopped {
            self.helper_signal.wait(&mut state);
            while let Some(runnable) = state.tasks.pop_front() {
                drop(state);
                handle.block_on(async { runnable.run() });
                state = self.state.lock();
            }
            state.running_helper_count = state.running_helper_count.saturating_sub(1);
        }
    }
}
