use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{Either, select};
use slotmap::{SlotMap, new_key_type};

use super::clock::Clock;
use super::{ProcessId, get_time, try_with_scheduler, with_scheduler};

const CONDITION_POLL_INTERVAL: Duration = Duration::from_millis(10);

new_key_type! { pub struct TimerKey; }

struct Timer {
    process: ProcessId,
    /// The reading of the process's clock at which the timer expires.
    deadline: Duration,
    /// The same moment in true time. `None` while the clock is stopped.
    expiry_time: Option<Duration>,
    has_expired: bool,
    waker: Option<Waker>,
}

#[derive(Default)]
pub struct Timers {
    timers: SlotMap<TimerKey, Timer>,
    /// Also holds entries of dropped and rescheduled timers, which are skipped.
    queue: BinaryHeap<Reverse<(Duration, TimerKey)>>,
}

impl Timers {
    pub fn create_sleep(&mut self, process: ProcessId, clock: &Clock, deadline: Duration) -> Sleep {
        let expiry_time = clock.get_time_of_reading(deadline);
        let timer = Timer { process, deadline, expiry_time, has_expired: false, waker: None };
        if self.queue.len() > 2 * self.timers.len() + 64 {
            // Most timeouts are dropped long before they expire.
            self.queue.retain(|Reverse((_, key))| self.timers.contains_key(*key));
        }
        let key = self.timers.insert(timer);
        self.queue.extend(expiry_time.map(|time| Reverse((time, key))));
        Sleep(key)
    }

    /// Recomputes the expiry times of `process` after its clock was adjusted.
    pub fn reschedule_timers(&mut self, process: ProcessId, clock: &Clock) {
        for (key, timer) in &mut self.timers {
            if timer.process == process && !timer.has_expired {
                timer.expiry_time = clock.get_time_of_reading(timer.deadline);
                self.queue.extend(timer.expiry_time.map(|time| Reverse((time, key))));
            }
        }
    }

    /// Expires the earliest timer that is due by `limit`. Returns its time and its waker.
    pub fn expire_next_timer(&mut self, limit: Duration) -> Option<(Duration, Option<Waker>)> {
        loop {
            let &Reverse((time, key)) = self.queue.peek().filter(|entry| entry.0.0 <= limit)?;
            self.queue.pop();
            if let Some(timer) = self.timers.get_mut(key)
                && timer.expiry_time == Some(time)
            {
                timer.has_expired = true;
                return Some((time, timer.waker.take()));
            }
        }
    }
}

pub struct Sleep(TimerKey);

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut waker = Some(context.waker().clone());
        with_scheduler(|scheduler| {
            let timer = &mut scheduler.timers.timers[self.0];
            // The swap drops the previous waker outside the scheduler's borrow.
            std::mem::swap(&mut timer.waker, &mut waker);
            if timer.has_expired { Poll::Ready(()) } else { Poll::Pending }
        })
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        try_with_scheduler(|scheduler| scheduler.timers.timers.remove(self.0));
    }
}

/// Sleeps for `duration` of true time.
pub fn sleep(duration: Duration) -> Sleep {
    ProcessId::ENVIRONMENT.sleep(duration)
}

/// Returns the output of `future`, or `None` if `timeout` of true time passes first.
pub async fn run_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    match select(pin!(future), sleep(timeout)).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}

/// Returns whether `condition` became true within `timeout`.
pub async fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = get_time() + timeout;
    while !condition() {
        if get_time() >= deadline {
            return false;
        }
        sleep(CONDITION_POLL_INTERVAL).await;
    }
    true
}
