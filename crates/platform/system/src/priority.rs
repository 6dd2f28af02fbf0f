//! Scheduling classes of threads.
//!
//! All threads have the same nice value. Each of them takes mutexes that requests and the log need, and on a
//! saturated machine a thread with a low weight would hold one while it waits for a core.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use rustix::process::getpriority_process;

/// Also the least time between two yields. At every preemption point, they took a fifth of a long statement's time.
const INTERACTIVE_TIME_SLICE: Duration = Duration::from_micros(300);

#[derive(Clone, Copy)]
pub enum SchedulingClass {
    /// Linux 6.12 and later let a woken thread preempt one that has a longer time slice. Otherwise it may
    /// wait for milliseconds behind a `Batch` thread, even while other cores are idle.
    Interactive,
    /// Has a long time slice, and preempts no thread when it wakes.
    Batch,
}

/// Applies to the calling thread.
pub fn set_scheduling_class(class: SchedulingClass) {
    let (policy, slice) = match class {
        SchedulingClass::Interactive => (libc::SCHED_OTHER, INTERACTIVE_TIME_SLICE),
        SchedulingClass::Batch => (libc::SCHED_BATCH, Duration::from_millis(3)),
    };
    let result = getpriority_process(None)
        .map_err(io::Error::from)
        .and_then(|nice| set_scheduling_attributes(policy, nice, slice));
    if let Err(error) = result {
        tracing::warn!(%error, policy, ?slice, "cannot set the scheduling class of a thread");
    }
}

#[expect(unsafe_code, reason = "neither std nor rustix wraps sched_setattr")]
fn set_scheduling_attributes(policy: i32, nice: i32, slice: Duration) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, whose `size` field is its size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Lets a thread that waits for this core run. The kernel may otherwise let the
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
        let interval = ((end_time - start_time) / 4).max(INTERACTIVE_TIME_SLICE);
        NEXT_YIELD_TIME.set(Some(end_time + interval));
    }
}
