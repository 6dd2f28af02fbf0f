//! Scheduling priorities. On Linux a nice value belongs to one thread, is inherited by the threads
//! that it starts, and cannot be decreased without privileges.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use rustix::process::{Pid, getpriority_process};

/// A third of the normal weight: takeover replays here, and must advance on a saturated machine.
pub const BACKGROUND_NICE_INCREMENT: i32 = 5;
/// A ninth of the normal weight. A lower one would prolong waits for a mutex that such a job holds.
pub const LONG_JOB_NICE_INCREMENT: i32 = 10;

/// Linux 6.12 and later let a woken thread preempt one that has a longer time slice. Otherwise it may
/// wait for milliseconds behind a low-priority thread, even while other cores are idle.
const SHORT_SLICE: Duration = Duration::from_micros(300);
const LONG_SLICE: Duration = Duration::from_millis(3);

/// Makes the thread latency-sensitive if `nice_increment` is 0, and lowers its priority otherwise.
pub fn set_priority(thread_id: Pid, nice_increment: i32) {
    let slice = if nice_increment == 0 { SHORT_SLICE } else { LONG_SLICE };
    let result = getpriority_process(Some(thread_id))
        .map_err(io::Error::from)
        .and_then(|nice| set_scheduling_attributes(thread_id, nice + nice_increment, slice));
    if let Err(error) = result {
        tracing::warn!(%error, "cannot set the priority of a thread");
    }
}

#[expect(unsafe_code, reason = "neither std nor rustix wraps sched_setattr")]
fn set_scheduling_attributes(thread_id: Pid, nice: i32, slice: Duration) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    let thread_id = thread_id.as_raw_nonzero().get();
    // SAFETY: the kernel only reads `attributes`, whose `size` field is its size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, thread_id, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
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
