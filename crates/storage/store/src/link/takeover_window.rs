//! Limits the replays and page fetches of a takeover that are in flight, so that they fill the link without a queue in
//! which the log's responses would wait. `journal/takeover-time.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use super::pacer::BURST_RATE;
use crate::Latencies;

/// Enough for 1 GB/s.
const MAX_BYTES: f64 = (16 << 20) as f64;
/// The window ends after this time without a replay, unless it is full.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// About what one connection has in a link's queue. A larger download would count as in flight without delaying the
/// log, so the window would grow, and then admit a queue of small ones.
const MAX_PART_BYTES: u64 = 64 << 10;
/// No object is larger.
const MAX_OBJECT_BYTES: u64 = u32::MAX as u64;

/// Returns the range and the expected size of each part of a download. Without `range`, `size` is an estimate, and the
/// last part has the rest of the object.
pub(crate) fn split_download(
    range: Option<Range<u64>>,
    size: u64,
) -> impl Iterator<Item = (Option<Range<u64>>, u64)> {
    let part_count = size.div_ceil(MAX_PART_BYTES);
    let Range { start, end } = range.clone().unwrap_or(0..MAX_OBJECT_BYTES);
    (0..part_count).map(move |index| {
        let [first, last] = [index, index + 1].map(|index| start + size * index / part_count);
        let part = first..if index + 1 < part_count { last } else { end };
        (if part_count > 1 { Some(part) } else { range.clone() }, last - first)
    })
}

#[derive(Default)]
pub(super) struct TakeoverWindow {
    byte_count: f64,
    /// See `Pacer::get_burst_rate`, at the window's start.
    min_rate: f64,
    /// The window settles where the log's median latency is this, its 90th percentile from before any standing queue.
    target_latency: Duration,
    expiry_time: Duration,
}

impl TakeoverWindow {
    /// Starts a window, or extends the current one.
    pub fn record_replay(&mut self, log: Latencies, min_rate: f64, now: Duration) {
        if !self.is_active(now) {
            (self.byte_count, self.target_latency, self.min_rate) = (0.0, log.p90, min_rate);
        }
        self.expiry_time = now + IDLE_TIMEOUT;
    }

    pub fn is_active(&self, now: Duration) -> bool {
        now < self.expiry_time
    }

    /// Returns the limit in bytes. It carries `min_rate` at any latency, so a delay that has another cause than
    /// these downloads cannot starve them.
    pub fn get_limit(&self, log: Latencies) -> u64 {
        let min_bytes = self.min_rate * self.target_latency.max(log.recent).as_secs_f64();
        // A clock that stands still measures latencies of 0, and a limit of 0 would admit no download.
        self.byte_count.max(min_bytes).clamp(1.0, MAX_BYTES) as u64
    }

    /// Returns how long a download of `size` bytes may count as in flight.
    pub fn get_timeout(&self, size: u64, log: Latencies) -> Duration {
        2 * self.target_latency.max(log.recent) + Duration::from_secs_f64(size as f64 / BURST_RATE)
    }

    /// Call it when a download of `size` bytes ends while others wait. In one round trip, the window then changes by
    /// the ratio of the target to the log's latency.
    pub fn record_full_download(&mut self, size: u64, log: Latencies, now: Duration) {
        let min_bytes = self.min_rate * self.target_latency.as_secs_f64();
        let ratio = self.target_latency.div_duration_f64(log.recent).min(2.0);
        let byte_count = self.byte_count.max(min_bytes) + size as f64 * (ratio - 1.0);
        (self.byte_count, self.expiry_time) = (byte_count.min(MAX_BYTES), now + IDLE_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Latencies = Latencies {
        p25: Duration::from_millis(9),
        p90: Duration::from_millis(12),
        recent: Duration::from_millis(10),
    };

    /// Downloads for 0.5 s on a link of `link_rate`, while something else adds `other_delay` to each round trip.
    /// Returns the rate in MB/s and the latency in ms of the last round trip.
    fn settle_window(
        window: &mut TakeoverWindow,
        link_rate: f64,
        other_delay: Duration,
    ) -> [u64; 2] {
        let (mut log, mut now, mut limit) = (USUAL, Duration::ZERO, 0);
        window.record_replay(log, BURST_RATE, now);
        while now < Duration::from_millis(500) {
            limit = window.get_limit(log);
            let transfer_time = Duration::from_secs_f64(limit as f64 / link_rate);
            log.recent = transfer_time.max(USUAL.recent) + other_delay;
            // A standing queue raises the percentiles too.
            (log.p90, now) = (log.recent, now + log.recent);
            window.record_full_download(limit, log, now);
        }
        [
            (limit as f64 / log.recent.as_secs_f64() / 1e6).round() as u64,
            (log.recent.as_secs_f64() * 1e3).round() as u64,
        ]
    }

    #[test]
    fn window_fills_a_link_of_any_rate_with_a_short_queue() {
        for megabytes in [40, 60, 1000] {
            let result = settle_window(
                &mut TakeoverWindow::default(),
                megabytes as f64 * 1e6,
                Duration::ZERO,
            );
            assert_eq!(result, [megabytes, 12]);
        }
    }

    #[test]
    fn delay_with_another_cause_leaves_the_minimum_rate() {
        let result = settle_window(&mut TakeoverWindow::default(), 1e9, Duration::from_millis(90));
        assert_eq!(result, [32, 100]);
    }

    #[test]
    fn busy_node_has_a_higher_minimum_rate() {
        let mut window = TakeoverWindow::default();
        window.record_replay(USUAL, 100e6, Duration::ZERO);
        assert_eq!(settle_window(&mut window, 1e9, Duration::from_millis(90)), [100, 100]);
    }

    #[test]
    fn parts_cover_the_range_or_the_whole_object() {
        let list_parts = |range, size| Vec::from_iter(split_download(range, size));
        assert_eq!(list_parts(None, 65_536), [(None, 65_536)]);
        assert_eq!(list_parts(Some(5..9), 4), [(Some(5..9), 4)]);
        assert_eq!(
            list_parts(Some(10..100_011), 100_001),
            [(Some(10..50_010), 50_000), (Some(50_010..100_011), 50_001)]
        );
        assert_eq!(
            list_parts(None, 100_000),
            [(Some(0..50_000), 50_000), (Some(50_000..MAX_OBJECT_BYTES), 50_000)]
        );
    }

    #[test]
    fn window_admits_a_download_at_a_latency_of_zero() {
        let mut window = TakeoverWindow::default();
        window.record_replay(Latencies::default(), BURST_RATE, Duration::ZERO);
        assert!(window.get_limit(Latencies::default()) > 0);
    }

    #[test]
    fn window_starts_anew_after_an_idle_time() {
        let mut window = TakeoverWindow::default();
        window.record_replay(USUAL, BURST_RATE, Duration::ZERO);
        let initial_limit = window.get_limit(USUAL);
        settle_window(&mut window, 1e9, Duration::ZERO);
        assert!(window.is_active(IDLE_TIMEOUT) && !window.is_active(2 * IDLE_TIMEOUT));
        window.record_replay(USUAL, BURST_RATE, 2 * IDLE_TIMEOUT);
        assert_eq!(window.get_limit(USUAL), initial_limit);
    }
}
