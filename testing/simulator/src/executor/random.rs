//! The run's only source of randomness.

use std::ops::Range;
use std::time::Duration;

use super::with_scheduler;

pub fn get_seed() -> u64 {
    with_scheduler(|scheduler| scheduler.seed)
}

pub fn generate_u64() -> u64 {
    with_scheduler(|scheduler| scheduler.rng.u64(..))
}

pub fn generate_integer(range: Range<usize>) -> usize {
    with_scheduler(|scheduler| scheduler.rng.u64(range.start as u64..range.end as u64)) as usize
}

/// Returns true with `probability`.
pub fn generate_bool(probability: f64) -> bool {
    probability > 0.0 && with_scheduler(|scheduler| scheduler.rng.f64()) < probability
}

/// Returns a duration that is uniformly distributed in `range`.
pub fn generate_duration(range: Range<Duration>) -> Duration {
    let nanoseconds = range.start.as_nanos() as u64..=range.end.as_nanos() as u64;
    Duration::from_nanos(with_scheduler(|scheduler| scheduler.rng.u64(nanoseconds)))
}

/// Returns a duration in `range_ms` such that each doubling of the start is equally likely.
pub fn generate_log_uniform_duration(range_ms: Range<u64>) -> Duration {
    let doubling_count = (range_ms.end / range_ms.start).ilog2().max(1) as usize;
    let doubling = generate_integer(0..doubling_count);
    let start_ms = range_ms.start << doubling;
    let end_ms = if doubling + 1 == doubling_count { range_ms.end } else { 2 * start_ms };
    generate_duration(Duration::from_millis(start_ms)..Duration::from_millis(end_ms))
}

pub fn choose_item<T: Clone>(items: &[T]) -> T {
    items[generate_integer(0..items.len())].clone()
}

pub fn shuffle_items<T>(items: &mut [T]) {
    with_scheduler(|scheduler| scheduler.rng.shuffle(items));
}
