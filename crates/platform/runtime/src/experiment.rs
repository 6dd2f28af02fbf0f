//! Switches that change inside one process, so that all of them meet the same host.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

#[repr(align(128))]
pub struct Padded(pub AtomicU64);

pub static SWITCHES: Padded = Padded(AtomicU64::new(0));
pub static REQUEST_COUNT: Padded = Padded(AtomicU64::new(0));

thread_local! {
    pub static JOB_KEY: Cell<Option<usize>> = const { Cell::new(None) };
}

#[inline]
pub fn is_on(letter: char) -> bool {
    SWITCHES.0.load(Relaxed) >> (letter as u8 - b'a') & 1 != 0
}
