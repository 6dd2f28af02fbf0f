//! A network link with a rate and a first-in, first-out queue. The current time is a parameter.

use std::time::Duration;

/// The most bytes that one transfer has in the queue, like a TCP connection's window. Concurrent
/// transfers therefore share the rate equally, and the queueing delay grows with their number.
pub const WINDOW_BYTES: usize = 64 << 10;
/// The size of the headers of a request or a response.
pub const HEADER_BYTES: usize = 500;

/// One direction of a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQueue {
    busy_until: Duration,
}

impl LinkQueue {
    /// Queues `byte_count` bytes at the time `now`, and returns the time until they have passed.
    pub fn enqueue(&mut self, now: Duration, byte_count: usize, bytes_per_second: u64) -> Duration {
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        self.busy_until = self.busy_until.max(now) + transfer_time;
        self.busy_until - now
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Upload,
    Download,
}

/// Returns the sizes of the parts in which `byte_count` bytes enter the queue, one after another.
pub fn split_into_windows(byte_count: usize) -> impl Iterator<Item = usize> {
    (0..byte_count).step_by(WINDOW_BYTES).map(move |start| WINDOW_BYTES.min(byte_count - start))
}
