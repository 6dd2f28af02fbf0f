//! Clocks and the precise timer.

use std::io;
use std::time::Duration;

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;

pub fn read_clock(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

/// Returns a descriptor, registered with the current tokio runtime, that yields 8 bytes after
/// `duration`. Tokio's own timers round up to a millisecond, twice.
pub fn start_timer(duration: Duration) -> io::Result<Receiver> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // A zero value would disarm the timer.
    let it_value = duration.max(Duration::from_nanos(1)).try_into().map_err(io::Error::other)?;
    let schedule = Itimerspec { it_interval: Timespec::default(), it_value };
    timerfd_settime(&timer, TimerfdTimerFlags::empty(), &schedule)?;
    // A timer is read like a pipe, and `AsyncFd` has no safe constructor.
    Receiver::from_owned_fd_unchecked(timer)
}
