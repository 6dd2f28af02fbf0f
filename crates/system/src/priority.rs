//! Scheduling priorities. On Linux a nice value belongs to one thread, is inherited by the threads
//! that it starts, and cannot be decreased without privileges.

use std::cell::Cell;
use std::time::Instant;

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// A third of the normal weight: takeover replays here, and must advance on a saturated machine.
pub const BACKGROUND_NICE_INCREMENT: i32 = 5;
/// A ninth of the normal weight. A lower one would prolong waits for a mutex that such a job holds.
pub const LONG_JOB_NICE_INCREMENT: i32 = 10;

pub fn lower_priority(thread_id: Pid, nice_increment: i32) {
    let result = getpriority_process(Some(thread_id))
        .and_then(|nice| setpriority_process(Some(thread_id), nice + nice_increment));
    if let Err(error) = result {
        tracing::warn!(%error, "cannot lower the priority of a thread");
    }
}

/// Lets a thread that waits for this core run. A low priority alone does not: the kernel lets the
/// running thread finish its time slice of about 3 ms, even while other cores are idle.
pub fn yield_core() {
    thread_local! {
        static NEXT_YIELD_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    }
    let start_time = Instant::now();
    if NEXT_YIELD_TIME.get().is_none_or(|next_time| start_time >= next_time) {
        std::thread::yield_now();
        // A yield forfeits the time slice, so yielding every time starves on a saturated machine.
        let end_time = Instant::now();
        NEXT_YIELD_TIME.set(Some(end_time + (end_time - start_time) / 4));
    }
}
