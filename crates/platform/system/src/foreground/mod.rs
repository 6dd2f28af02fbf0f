//! The threads that serve requests. They run foreground tasks, SQL jobs and the I/O driver from the same queues,
//! so that a request wakes no further thread between its socket and SQLite (`journal/request-path.md`).
//!
//! A thread works only while it has one of about a *slot* per core (`scheduler`). A job that blocks gives up
//! its slot to another thread. So does a *long job*, after 2 ms of computation, which then runs only during
//! time slices (`time_slices`). Both kinds keep their threads, whose number is limited (`job_limit`, `eviction`).

mod driver;
mod eviction;
mod job_limit;
mod run_queue;
mod scheduler;
mod slot;
mod slots;
mod time_slices;
mod worker;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::runtime::Handle;

pub use run_queue::JobPriority;
use run_queue::{NO_SLOT, Work};
use scheduler::Scheduler;
pub use worker::{
    add_job_waiting_time, block_on, get_job_waiting_time, is_job_interrupted, set_job_interruption,
    suspend_job_during, yield_job,
};

pub struct ForegroundPool(Arc<Scheduler>);

impl ForegroundPool {
    pub fn start(core_count: usize) -> io::Result<Self> {
        let scheduler = Arc::new(Scheduler::new(core_count)?);
        let supervised = scheduler.clone();
        std::thread::Builder::new()
            .name("supervisor".into())
            .spawn(move || supervised.run_supervisor())?;
        Ok(Self(scheduler))
    }

    /// Returns the tokio runtime of the pool's sockets and timers.
    pub fn get_handle(&self) -> &Handle {
        &self.0.driver.handle
    }

    pub fn spawn_task(&self, future: BoxFuture<'static, ()>) {
        let scheduler = self.0.clone();
        let schedule = move |runnable| scheduler.submit_work(Work::Task(runnable));
        let builder = async_task::Builder::new().metadata(AtomicUsize::new(NO_SLOT));
        let (runnable, task) = builder.spawn(|_| future, schedule);
        task.detach();
        runnable.schedule();
    }

    pub fn submit_job(&self, job: Box<dyn FnOnce() + Send>, priority: JobPriority) {
        self.0.submit_work(Work::Job(job, priority));
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        self.0.get_scheduling_delay()
    }
}

impl Drop for ForegroundPool {
    fn drop(&mut self) {
        self.0.stop();
    }
}
