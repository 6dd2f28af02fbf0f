//! Clocks and the precise timer.

use std::cell::RefCell;
use std::io;
use std::thread::ThreadId;
use std::time::Duration;

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;

pub fn read_clock(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

thread_local! {
    /// Unused timers, which are registered with this thread's tokio runtime. A new one takes four more
    /// system calls, and the log needs one for each batch.
    static IDLE_TIMERS: RefCell<Vec<Receiver>> = const { RefCell::new(Vec::new()) };
}

/// A timer of the current tokio runtime. Tokio's own timers round up to a millisecond, twice.
pub struct PreciseTimer {
    descriptor: Option<Receiver>,
    thread_id: ThreadId,
}

impl PreciseTimer {
    pub fn start(duration: Duration) -> io::Result<Self> {
        let descriptor =
            IDLE_TIMERS.with_borrow_mut(Vec::pop).map_or_else(create_descriptor, Ok)?;
        // A zero value would disarm the timer. Setting it also discards an unread expiry.
        let it_value =
            duration.max(Duration::from_nanos(1)).try_into().map_err(io::Error::other)?;
        let schedule = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&descriptor, TimerfdTimerFlags::empty(), &schedule)?;
        Ok(Self { descriptor: Some(descriptor), thread_id: std::thread::current().id() })
    }

    pub async fn wait_for_expiry(mut self) {
        if let Some(descriptor) = &mut self.descriptor {
            drop(descriptor.read_u64().await);
        }
    }
}

impl Drop for PreciseTimer {
    fn drop(&mut self) {
        // Another thread may belong to another runtime.
        if self.thread_id == std::thread::current().id() {
            let _ =
                IDLE_TIMERS.try_with(|timers| timers.borrow_mut().extend(self.descriptor.take()));
        }
    }
}

fn create_descriptor() -> io::Result<Receiver> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    // A timer is read like a pipe, and `AsyncFd` has no safe constructor.
    Receiver::from_owned_fd_unchecked(timerfd_create(TimerfdClockId::Monotonic, flags)?)
}
