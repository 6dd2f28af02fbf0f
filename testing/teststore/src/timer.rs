//! A timer with sub-millisecond resolution. Tokio's rounds every deadline up to a millisecond.
//!
//! A dedicated thread wakes the sleeping tasks. Waking an idle core takes up to several hundred
//! microseconds on a virtual machine, so each task is woken early by the measured wake-up latency
//! and yields for the remainder.

use std::collections::BTreeMap;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

static SLEEPERS: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>> = Mutex::new(BTreeMap::new());
static EARLIEST_DEADLINE_CHANGED: Condvar = Condvar::new();
static THREAD_START: Once = Once::new();

/// A running estimate of the 75th percentile of the wake-up latency.
static LEAD_TIME_US: AtomicU64 = AtomicU64::new(0);
/// Bounds the CPU time of one sleep.
const MAX_LEAD_TIME_US: u64 = 500;

/// Waits until `deadline`, and never returns before it.
pub async fn sleep_until(deadline: Instant) {
    sleep_until_approximately(deadline).await;
    while Instant::now() < deadline {
        tokio::task::yield_now().await;
    }
}

/// May return up to `MAX_LEAD_TIME_US` before `deadline`.
pub(crate) async fn sleep_until_approximately(deadline: Instant) {
    let lead_time_us = LEAD_TIME_US.load(Ordering::Relaxed);
    let wake_at = deadline - Duration::from_micros(lead_time_us);
    if wake_at <= Instant::now() {
        return;
    }
    wait_for_timer_thread(wake_at).await;
    // The steps balance when one wake-up in four is late.
    let step_us = if Instant::now() > deadline { 3 } else { -1 };
    LEAD_TIME_US.update(Ordering::Relaxed, Ordering::Relaxed, |lead_time_us| {
        lead_time_us.saturating_add_signed(step_us).min(MAX_LEAD_TIME_US)
    });
}

async fn wait_for_timer_thread(deadline: Instant) {
    THREAD_START.call_once(|| {
        let builder = std::thread::Builder::new().name("timer".to_owned());
        builder.spawn(wake_sleepers).expect("cannot start the timer thread");
    });
    let (sender, receiver) = oneshot::channel();
    let is_earliest = {
        let mut sleepers = SLEEPERS.lock();
        sleepers.entry(deadline).or_default().push(sender);
        sleepers.keys().next() == Some(&deadline)
    };
    if is_earliest {
        EARLIEST_DEADLINE_CHANGED.notify_one();
    }
    receiver.await.expect("the timer thread must not exit");
}

fn wake_sleepers() {
    // By default Linux may postpone each wake-up by 50 µs. A failure only reduces accuracy.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN));

    let mut sleepers = SLEEPERS.lock();
    loop {
        match sleepers.first_entry() {
            None => EARLIEST_DEADLINE_CHANGED.wait(&mut sleepers),
            Some(entry) if *entry.key() > Instant::now() => {
                let deadline = *entry.key();
                EARLIEST_DEADLINE_CHANGED.wait_until(&mut sleepers, deadline);
            }
            Some(entry) => {
                let senders = entry.remove();
                MutexGuard::unlocked(&mut sleepers, || {
                    for sender in senders {
                        let _ = sender.send(());
                    }
                });
            }
        }
    }
}
