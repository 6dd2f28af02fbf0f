//! Scheduling priorities. On Linux a nice value belongs to one thread, is inherited by the threads
//! that it starts, and cannot be decreased without privileges.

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
