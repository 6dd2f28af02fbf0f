//! The thread that runs the I/O driver. It wakes no other thread for the work that it submits, but ends its own wait.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::task::Waker;

use crate::tokio_runtime::TokioRuntime;

thread_local! {
    static IS_POLLING: Cell<bool> = const { Cell::new(false) };
    static WAKER: RefCell<Option<Waker>> = const { RefCell::new(None) };
}

pub fn drive_until(driver: &TokioRuntime, future: impl Future<Output = ()>) {
    let mut future = pin!(future);
    IS_POLLING.set(true);
    driver.drive_until(std::future::poll_fn(|context| {
        WAKER.set(Some(context.waker().clone()));
        future.as_mut().poll(context)
    }));
    IS_POLLING.set(false);
    WAKER.set(None);
}

/// Returns whether the calling thread is in `drive_until`, whose future is then polled again.
pub fn wake_own_poll() -> bool {
    let is_polling = IS_POLLING.get();
    if is_polling && let Some(waker) = WAKER.take() {
        waker.wake();
    }
    is_polling
}
