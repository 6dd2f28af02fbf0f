//! A timer with microsecond resolution. Tokio's rounds every deadline up to a millisecond.

use std::io;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;

/// A timerfd in the runtime's own epoll set. A shared timer thread would double the lag, because
/// each expiry would wake two threads. `Receiver` is tokio's safe wrapper of a readable descriptor.
pub struct Timer(Receiver);

impl Timer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self(Receiver::from_owned_fd_unchecked(descriptor)?))
    }

    /// Never returns before `deadline`.
    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        // A caller that is behind its schedule must not starve the requests that it has started.
        tokio::task::coop::consume_budget().await;
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Ok(());
            }
            // Arming resets the expiry count, so the readiness is cleared without a read.
            let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
            let it_value = remaining.try_into().map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)?;
            self.0.readable().await?;
        }
    }
}
