//! Spreads bulk transfers evenly over time, without I/O or clocks.
//!
//! The rates follow the work that the node has accepted. No latency and no estimate of the link is an
//! input, so a slow link or store cannot lower them. `journal/pacing.md` has the measurements.

use std::time::Duration;

use crate::TrafficClass::{self, Compaction, Deferrable, Move};

/// The upload rate of an idle node, in bytes per second.
pub const BASE_UPLOAD_RATE: f64 = 1e6;
/// The excess over 1 is for compaction, and lets writes that wait for checkpoints raise the rate.
const DEMAND_FACTOR: f64 = 1.25;
/// At a `Backlog::pressure` of 1, the pace is this multiple of the recent demand. It thus follows a step in the load, or
/// an error of the estimate, before writes wait.
const PRESSURE_FACTOR: f64 = 4.0;
/// The debt of compaction raises the pace up to this multiple of the demand, or else up to this rate. An inherited
/// debt of any size therefore leaves the link to the log.
const MAX_DEBT_FACTOR: f64 = 2.0;
const MAX_DEBT_RATE: f64 = 16e6;
/// A merge reads up to this multiple of what it writes.
const MERGE_INPUT_FACTOR: f64 = 2.5;
/// The classes whose downloads are paced, each by itself.
pub(super) const PACED_DOWNLOADS: [TrafficClass; 3] = [Deferrable, Move, Compaction];
/// The rate of all paced uploads while a client awaits one, at first, and the least rate of the downloads of moves.
pub(super) const BURST_RATE: f64 = 32e6;
/// A log upload can wait behind one chunk, and each chunk costs a timer, a wake-up and a write. So a chunk has the bytes
/// of the longer time at the paced rate, and above `LARGE_CHUNK_BYTES` only those of the shorter one.
const CHUNK_TIMES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(4)];
const LARGE_CHUNK_BYTES: u64 = 64 << 10;
/// Other downloads delay a deferrable one by at most this time, as resumed requests do each other at the usual pace.
const MAX_DEBT_TIME: Duration = Duration::from_millis(500);
/// Resumed requests leave the rest of the pace to the new requests of their shards.
const RESUMPTION_SHARE: f64 = 0.8;

/// An exponentially weighted average in bytes per second.
#[derive(Default)]
pub(super) struct AverageRate<const WINDOW_MS: u32> {
    rate: f64,
    update_time: Duration,
}

impl<const WINDOW_MS: u32> AverageRate<WINDOW_MS> {
    const WINDOW_SECONDS: f64 = WINDOW_MS as f64 / 1e3;

    pub fn get_rate(&self, now: Duration) -> f64 {
        self.rate
            * (-now.saturating_sub(self.update_time).as_secs_f64() / Self::WINDOW_SECONDS).exp()
    }

    pub fn add_bytes(&mut self, byte_count: u64, now: Duration) {
        let rate = self.get_rate(now) + byte_count as f64 / Self::WINDOW_SECONDS;
        *self = Self { rate, update_time: now };
    }
}

/// What segments and snapshots have yet to upload.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The rate that uploads it in time. It covers bytes of no recent commit, such as inherited ones.
    pub min_rate: f64,
    /// From 0 at its usual size to 1 at its limit.
    pub pressure: f64,
    /// Whether writes wait for it, or are about to.
    pub is_awaited: bool,
}

/// What the merges that are due have yet to upload.
#[derive(Clone, Copy, Default)]
pub struct CompactionDemand {
    /// The bytes per second that upload it in time.
    pub rate: f64,
    /// Whether writes wait for it.
    pub is_awaited: bool,
}

#[derive(Default)]
pub(super) struct Pacer {
    /// The bytes that accepted commits will need in segments and snapshots.
    pub demand: AverageRate<4000>,
    /// The same within about the time in which the highest load fills the write budget.
    recent_demand: AverageRate<500>,
    pub backlog: Backlog,
    pub compaction: CompactionDemand,
    /// Until these times, no chunk is sent and no paced download starts.
    pub upload_resume_time: Duration,
    pub download_resume_time: Duration,
    /// Until then, the log has a burst of requests that have waited for their shards.
    pub resumption_end_time: Duration,
    pub awaited_uploads: AverageRate<1000>,
    pub awaited_downloads: AverageRate<1000>,
    pub move_downloads: AverageRate<1000>,
    /// When the transfers so far will have ended at the paced rate.
    upload_end_time: Duration,
    pub download_end_times: [Duration; PACED_DOWNLOADS.len()],
}

pub(super) fn compute_chunk_bytes(rate: f64) -> u64 {
    let [min_bytes, max_bytes] = CHUNK_TIMES.map(|time| (rate * time.as_secs_f64()) as u64);
    LARGE_CHUNK_BYTES.clamp(min_bytes, max_bytes)
}

/// Returns the delay until the bytes may be transferred.
fn reserve_time(end_time: &mut Duration, byte_count: u64, rate: f64, now: Duration) -> Duration {
    // A late wake-up is made up for, by two short chunks at most.
    let start_time = now.saturating_sub(2 * CHUNK_TIMES[0]).max(*end_time);
    *end_time = start_time + Duration::from_secs_f64(byte_count as f64 / rate);
    start_time.saturating_sub(now)
}

impl Pacer {
    pub fn record_demand(&mut self, new_bytes: u64, backlog: Backlog, now: Duration) {
        if now < self.resumption_end_time {
            // Resumed requests would raise their own pace. `Backlog::min_rate` covers their checkpoints.
            (self.demand.update_time, self.recent_demand.update_time) = (now, now);
        } else {
            self.demand.add_bytes(new_bytes, now);
            self.recent_demand.add_bytes(new_bytes, now);
        }
        self.backlog = backlog;
    }

    /// Returns the bytes per second of all paced uploads. The awaited rate grows while it is used, so
    /// that a 10 MB import stays well below the link's rate, and a 1 GB import reaches it.
    pub fn get_upload_rate(&self, has_awaited_upload: bool, now: Duration) -> f64 {
        let awaited_rate = self.get_burst_rate(now).max(4.0 * self.awaited_uploads.get_rate(now));
        let demand = self.demand.get_rate(now);
        let debt_rate =
            (demand + self.compaction.rate).min(MAX_DEBT_RATE.max(MAX_DEBT_FACTOR * demand));
        let pressure_rate =
            PRESSURE_FACTOR * self.backlog.pressure * self.recent_demand.get_rate(now);
        // What a takeover has inherited is uploaded after its burst.
        let catch_up_rate = match now < self.resumption_end_time {
            true => 0.0,
            false => self.backlog.min_rate.max(debt_rate),
        };
        let rate = BASE_UPLOAD_RATE + pressure_rate.max(DEMAND_FACTOR * demand).max(catch_up_rate);
        if has_awaited_upload || self.has_waiting_writes() { rate.max(awaited_rate) } else { rate }
    }

    /// Returns a rate that the link must have. Twice the demand is about what the node uploads anyway.
    pub fn get_burst_rate(&self, now: Duration) -> f64 {
        BURST_RATE.max(2.0 * self.demand.get_rate(now))
    }

    pub fn has_waiting_writes(&self) -> bool {
        self.backlog.is_awaited || self.compaction.is_awaited
    }

    /// Returns the delay until the chunk may be sent.
    pub fn reserve_upload(&mut self, byte_count: u64, rate: f64, now: Duration) -> Duration {
        reserve_time(&mut self.upload_end_time, byte_count, rate, now)
    }

    /// Like `reserve_upload`, for the bytes of a request that has waited for its shard.
    pub fn reserve_resumption(&mut self, byte_count: u64, now: Duration) -> Duration {
        // Beyond `MAX_DEBT_TIME` the pace rises gradually. A fixed limit on the delay would resume the rest at once.
        let debt = self.upload_end_time.saturating_sub(now).div_duration_f64(MAX_DEBT_TIME);
        let rate = self.get_upload_rate(true, now) * RESUMPTION_SHARE * debt.max(1.0).powi(2);
        let delay = self.reserve_upload(byte_count, rate, now);
        // Those that then wait for pages or for each other reach the log later.
        self.resumption_end_time = self.resumption_end_time.max(now + 2 * delay);
        delay
    }

    /// Counts a download of class `PACED_DOWNLOADS[index]`. Standbys need less than the demand, and catch up with
    /// twice that, which is about what the link carries in the other direction.
    pub fn record_download(&mut self, index: usize, byte_count: u64, now: Duration) {
        let demand = self.demand.get_rate(now);
        let rate = match PACED_DOWNLOADS[index] {
            Compaction => MERGE_INPUT_FACTOR * (self.get_upload_rate(false, now) - demand),
            Move => demand.max(BURST_RATE),
            _ => (2.0 * demand).max(BURST_RATE / 4.0),
        };
        let end_time = &mut self.download_end_times[index];
        reserve_time(end_time, byte_count, rate, now);
        *end_time = (now + MAX_DEBT_TIME).min(*end_time);
        if PACED_DOWNLOADS[index] == Move {
            self.move_downloads.add_bytes(byte_count, now);
        }
    }

    /// Delays deferrable downloads for another one. Those of moves and of compaction go on.
    pub fn charge_download(&mut self, byte_count: u64, now: Duration) {
        self.record_download(0, byte_count, now);
        self.awaited_downloads.add_bytes(byte_count, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends for 60 s as fast as the pacer allows. `get_demand` gets the bytes of the last millisecond.
    /// Returns the MB of the last second.
    fn measure_upload_rate(get_demand: impl Fn(u64) -> u64) -> u64 {
        let (mut pacer, mut sizes) = (Pacer::default(), vec![0]);
        for now in (0..60_000).map(Duration::from_millis) {
            pacer.demand.add_bytes(get_demand(sizes[sizes.len() - 1]), now);
            let (rate, mut size) = (pacer.get_upload_rate(false, now), 0);
            while pacer.upload_end_time <= now {
                pacer.reserve_upload(10_000, rate, now);
                size += 10_000;
            }
            sizes.push(size);
        }
        (sizes.iter().rev().take(1000).sum::<u64>() + 500_000) / 1_000_000
    }

    #[test]
    fn upload_rate_follows_the_demand() {
        assert_eq!([0, 20_000, 200_000].map(|size| measure_upload_rate(|_| size)), [1, 26, 251]);
    }

    #[test]
    fn writes_that_wait_for_uploads_raise_the_rate() {
        let rate = measure_upload_rate(|uploaded_bytes| uploaded_bytes);
        assert!(rate > 50, "{rate} MB/s");
    }

    #[test]
    fn the_pace_follows_a_step_in_the_demand_before_the_backlog_is_at_its_limit() {
        const MAX_EXCESS_BYTES: f64 = 200e6;
        let (mut pacer, mut excess_bytes) = (Pacer::default(), 0.0);
        for now in (0..10_000).map(Duration::from_millis) {
            let pressure = excess_bytes / MAX_EXCESS_BYTES;
            assert!(pressure < 0.67, "the pressure is {pressure} after {now:?}");
            pacer.record_demand(500_000, Backlog { pressure, ..Backlog::default() }, now);
            excess_bytes = (excess_bytes + 5e5 - pacer.get_upload_rate(false, now) / 1e3).max(0.0);
        }
    }

    #[test]
    fn resumed_requests_do_not_raise_the_pace() {
        let (mut pacer, backlog) =
            (Pacer::default(), Backlog { pressure: 0.5, min_rate: 40e6, is_awaited: false });
        let end_time = (0..100).map(|_| pacer.reserve_resumption(100_000, Duration::ZERO)).max();
        let now = end_time.unwrap() / 2;
        pacer.record_demand(30_000_000, backlog, now);
        assert_eq!(pacer.get_upload_rate(true, now), BURST_RATE);
        let rates = [3 * now, 5 * now].map(|time| pacer.get_upload_rate(false, time));
        assert_eq!(rates, [BASE_UPLOAD_RATE, BASE_UPLOAD_RATE + backlog.min_rate]);
    }

    #[test]
    fn long_queue_of_resumed_requests_is_spread_over_a_short_time() {
        let mut pacer = Pacer::default();
        let delays =
            Vec::from_iter((0..20_000).map(|_| pacer.reserve_resumption(6000, Duration::ZERO)));
        assert!(delays.is_sorted_by(Duration::lt) && delays[19_999] < 3 * MAX_DEBT_TIME);
    }

    #[test]
    fn deferrable_downloads_yield_to_others_for_a_bounded_time() {
        let (mut pacer, now) = (Pacer::default(), Duration::ZERO);
        for (index, size) in [80_000, 160_000, 5000].into_iter().enumerate() {
            pacer.record_download(index, size, now);
        }
        let list_times = |pacer: &Pacer| pacer.download_end_times.map(|time| time.as_millis());
        assert_eq!(list_times(&pacer), [10, 5, 2]);
        pacer.charge_download(1 << 30, now);
        assert_eq!(list_times(&pacer), [500, 5, 2]);
    }

    #[test]
    fn debt_raises_the_pace_up_to_its_limit() {
        let get_rate = |rate, is_awaited| {
            let pacer =
                Pacer { compaction: CompactionDemand { rate, is_awaited }, ..Pacer::default() };
            pacer.get_upload_rate(false, Duration::ZERO) / 1e6
        };
        assert_eq!(
            [get_rate(5e6, false), get_rate(1e9, false), get_rate(1e9, true)],
            [6.0, 17.0, 32.0]
        );
    }
}
