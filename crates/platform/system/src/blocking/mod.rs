//! The threads that run SQL.
//!
//! A job starts as a *short job*, which needs one of about a *slot* per core (`scheduler`). After
//! 2 ms of computation it becomes a *long job*: its thread gets a low priority, and runs only during
//! time slices (`time_slices`). A job that is blocked holds neither a slot nor a time slice.

mod scheduler;
mod time_slices;
mod worker;

use std::io;
use std::sync::Arc;

use tokio::runtime::Handle;

use scheduler::Scheduler;
pub use worker::{block_on, yield_job};

type Job = Box<dyn FnOnce() + Send>;

pub struct BlockingPool(Arc<Scheduler>);

impl BlockingPool {
    /// Jobs create their timers in `timer_runtime`.
    pub fn start(core_count: usize, timer_runtime: Handle) -> io::Result<Self> {
        let scheduler = Arc::new(Scheduler::new(core_count, timer_runtime));
        let supervised = scheduler.clone();
        std::thread::Builder::new()
            .name("sql-supervisor".into())
            .spawn(move || supervised.run_supervisor())?;
        Ok(Self(scheduler))
    }

    /// A job that another job submits may wait until that one ends or blocks. It then usually runs on
    /// the same thread, which saves a wake-up.
    pub fn submit_job(&self, job: Job) {
        match worker::is_pool_thread() {
            true => self.0.queue_job(job),
            false => self.0.submit_job(job),
        }
    }
}

impl Drop for BlockingPool {
    fn drop(&mut self) {
        self.0.stop();
    }
}
