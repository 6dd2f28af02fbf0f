//! A timer with sub-millisecond resolution. Tokio's rounds every deadline up to a millisecond.

use std::collections::BTreeMap;
use std::sync::Once;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

static SLEEPERS: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>> = Mutex::new(BTreeMap::new());
static EARLIEST_DEADLINE_CHANGED: Condvar = Condvar::new();
static THREAD_START: Once = Once::new();

/// Waits until `deadline`, and never returns before it.
pub async fn sleep_until(deadline: Instant) {
    if deadline <= Instant::now() {
        return;
    }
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
