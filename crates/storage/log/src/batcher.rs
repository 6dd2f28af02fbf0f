//! Group commit as a state machine: which entries go into which slot and when, and what is durable.
//!
//! Batches overlap. An entry whose upload is not among the fastest is repeated in a later batch, and again
//! whenever it is overdue, so a stalled upload costs less than a round trip. Repeats are limited to a share of
//! the new bytes, so they cannot fill a slow link. `journal/group-commit.md` has the alternatives.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use flotilla_format::{LogEntry, Lsn, Slot};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::Latencies;

/// See `NodeRecord::slot_window`.
pub const SLOT_WINDOW: u64 = 64;
/// A batch is sent early once it has this many new entries, so more load shortens the wait at no more requests
/// per commit. An interval that is longer than this many times `INTERVAL_PER_ENTRY` raises the count.
const FULL_BATCH_COUNT: usize = 16;
const INTERVAL_PER_ENTRY: Duration = Duration::from_micros(187);
/// The count closes at most this many batches in an interval. More would save too little of the wait.
const MAX_BATCHES_PER_INTERVAL: u32 = 6;
/// A batch is sent at once when its new entries have this size, because a larger one loses more in
/// transfer time than it saves in requests.
pub const FULL_BATCH_BYTES: usize = 112 << 10;
/// Entries that are not overdue are repeated only while the batch stays below this size.
const MAX_EAGER_BATCH_BYTES: usize = 2 * FULL_BATCH_BYTES;
const MAX_BATCH_BYTES: usize = 512 << 10;
/// On a slow store or link, the interval grows so that about this many batches are in flight. Each is a TCP
/// connection and a request, and more of them would save little of the latency.
const BATCHES_PER_ROUND_TRIP: u32 = 8;
const QUEUE_LATENCY_FACTOR: u32 = 6;
/// A new entry adds one part in this many of its size to `Batcher::repeatable_bytes`.
const REPEAT_DIVISOR: usize = 2;
const MAX_REPEATABLE_BYTES: usize = 256 << 10;
/// The bounds of the overdue delay of an entry that exceeds `Batcher::repeatable_bytes`.
const STALL_DELAY_RANGE: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(2);
/// A connection on a full link sends about this much in the time that a small upload takes.
const BYTES_PER_ROUND_TRIP: usize = 64 << 10;
const MIN_OVERDUE_DELAY: Duration = Duration::from_millis(2);
/// The number of batches over which `Batcher::delay` follows the load.
const DELAY_AVERAGING_COUNT: u32 = 32;

struct PendingEntry {
    entry: LogEntry,
    first_slot: Slot,
    /// When the first entry of its first batch was appended.
    append_time: Duration,
    /// Of its latest batch.
    batch_bytes: usize,
    send_count: u32,
    overdue_count: u32,
    /// When it was first sent, or last repeated as overdue.
    timer_start_time: Duration,
    is_stored: bool,
    /// Its latest upload has failed, so a repeat is no duplicate.
    has_failed: bool,
}

pub struct Batch {
    pub slot: Slot,
    pub entries: Vec<(Lsn, LogEntry)>,
}

pub enum Step {
    Send(Batch),
    WaitUntil(Duration),
    /// No new slot may be sent until an upload succeeds.
    WaitForWindow,
    WaitForEntry,
}

pub struct Batcher {
    interval: Duration,
    eager_repeat_count: u32,
    latencies: Latencies,
    /// Of the latest upload. It shows a growing queue earlier than `latencies`.
    pub last_latency: Duration,
    /// See `Store::get_request_spacing`.
    request_spacing: Option<Duration>,
    /// The bytes that may still be sent twice on the mere suspicion of a stall.
    repeatable_bytes: usize,
    /// Whether only overdue entries are repeated, because checkpoints need the link.
    pub is_link_needed: bool,
    /// Whether the quorum hides a stall of one bucket, so that only the slowest uploads are worth a repeat.
    pub has_spare_bucket: bool,
    durable_lsn: Lsn,
    /// The entries after `durable_lsn` that have been sent.
    sent: VecDeque<PendingEntry>,
    /// The entries after those of `sent`.
    unsent: VecDeque<LogEntry>,
    unsent_bytes: usize,
    next_slot: Slot,
    /// The slot after the highest one that is stored.
    window_start: Slot,
    last_send_time: Option<Duration>,
    first_unsent_time: Duration,
    /// How long a batch stays open after its first entry. It adapts so that batches are `interval`
    /// apart on average: the time without any entry is then not part of any entry's wait.
    delay: Duration,
}

impl Batcher {
    pub fn new(interval: Duration, eager_repeat_count: u32) -> Self {
        Self {
            interval,
            eager_repeat_count,
            latencies: Latencies::default(),
            last_latency: Duration::ZERO,
            request_spacing: None,
            repeatable_bytes: MAX_REPEATABLE_BYTES,
            is_link_needed: false,
            has_spare_bucket: false,
            durable_lsn: Lsn::ZERO,
            sent: VecDeque::new(),
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            next_slot: Slot::ZERO,
            window_start: Slot::ZERO,
            last_send_time: None,
            first_unsent_time: Duration::ZERO,
            delay: Duration::ZERO,
        }
    }

    pub fn set_latencies(&mut self, latencies: Latencies) {
        self.latencies = latencies;
    }

    pub fn set_request_spacing(&mut self, request_spacing: Option<Duration>) {
        self.request_spacing = request_spacing;
    }

    /// Several late uploads in a row are no stall, and more uploads would only wait behind them.
    fn has_queue(&self) -> bool {
        self.latencies.recent > QUEUE_LATENCY_FACTOR * self.latencies.p25.max(self.interval)
    }

    /// Returns the time after which an upload is considered stalled.
    pub fn get_overdue_delay(&self) -> Duration {
        self.compute_overdue_delay(!self.has_queue(), 0)
    }

    fn compute_overdue_delay(&self, is_repeat_cheap: bool, batch_bytes: usize) -> Duration {
        let round_trip_count = (batch_bytes / BYTES_PER_ROUND_TRIP).max(1) as u32;
        let Latencies { p90, recent, .. } = self.latencies;
        let recent = if self.has_queue() { recent.max(self.last_latency) } else { recent };
        match is_repeat_cheap {
            true => (p90 * 9 / 8).max(MIN_OVERDUE_DELAY),
            false => (2 * round_trip_count * recent.max(p90))
                .clamp(STALL_DELAY_RANGE.start, STALL_DELAY_RANGE.end),
        }
    }

    /// It backs off, so that repeats do not add to the load of a store that is slow.
    fn get_overdue_time(&self, pending: &PendingEntry) -> Duration {
        // Later entries cannot become durable without this one, so a batch without it would be wasted.
        if pending.has_failed && self.request_spacing.is_some() {
            return pending.timer_start_time;
        }
        let is_repeatable = pending.entry.get_size() <= self.repeatable_bytes && !self.has_queue();
        let delay =
            self.compute_overdue_delay(pending.has_failed || is_repeatable, pending.batch_bytes);
        pending.timer_start_time + delay * (1 << pending.overdue_count.saturating_sub(1).min(3))
    }

    fn get_interval(&self) -> Duration {
        self.interval.max(self.latencies.recent.min(self.latencies.p25) / BATCHES_PER_ROUND_TRIP)
    }

    fn get_full_count(&self) -> usize {
        FULL_BATCH_COUNT.max(self.get_interval().div_duration_f32(INTERVAL_PER_ENTRY) as usize)
    }

    pub fn get_durable_lsn(&self) -> Lsn {
        self.durable_lsn
    }

    pub fn get_last_lsn(&self) -> Lsn {
        self.durable_lsn + (self.sent.len() + self.unsent.len()) as u64
    }

    /// Returns the lowest slot that holds, or will hold, an entry that is not durable yet.
    pub fn get_first_pending_slot(&self) -> Slot {
        self.sent.front().map_or(self.next_slot, |pending| pending.first_slot)
    }

    /// Returns when the oldest entry that is not durable was appended.
    pub fn get_first_pending_time(&self) -> Option<Duration> {
        let unsent_time = self.unsent.front().map(|_| self.first_unsent_time);
        self.sent.front().map(|pending| pending.append_time).or(unsent_time)
    }

    /// Returns whether a successful upload can make the next step earlier.
    pub fn is_waiting_for_link(&self) -> bool {
        self.has_queue() || self.is_window_closed()
    }

    pub fn is_window_closed(&self) -> bool {
        let window = if self.has_queue() { BATCHES_PER_ROUND_TRIP.into() } else { SLOT_WINDOW };
        self.next_slot >= self.window_start + window
    }

    /// Adds `entry` as `get_last_lsn() + 1`. Returns whether the next step may have become earlier.
    pub fn append(&mut self, entry: LogEntry, now: Duration) -> bool {
        let previous_bytes = self.unsent_bytes;
        if previous_bytes == 0 {
            self.first_unsent_time = now;
        }
        self.unsent_bytes += entry.get_size();
        self.unsent.push_back(entry);
        let new_sizes = previous_bytes + 1..=self.unsent_bytes;
        [1, FULL_BATCH_BYTES, MAX_BATCH_BYTES].iter().any(|size| new_sizes.contains(size))
            || self.unsent.len() == self.get_full_count()
    }

    pub fn take_step(&mut self, now: Duration) -> Step {
        let add_to_last_send = |gap| self.last_send_time.map_or(now, |time| time + gap);
        let send_time = if self.unsent_bytes >= FULL_BATCH_BYTES {
            now
        } else if self.unsent.len() >= self.get_full_count() {
            add_to_last_send(self.get_interval() / MAX_BATCHES_PER_INTERVAL)
        } else if !self.unsent.is_empty() {
            add_to_last_send(self.get_interval() / 2).max(self.first_unsent_time + self.delay)
        } else {
            let unstored = self.sent.iter().filter(|pending| !pending.is_stored);
            match unstored.map(|pending| self.get_overdue_time(pending)).min() {
                Some(overdue_time) => overdue_time.max(add_to_last_send(self.get_interval())),
                None => return Step::WaitForEntry,
            }
        };
        let spacing = self.request_spacing.filter(|_| self.unsent_bytes < MAX_BATCH_BYTES);
        let send_time = send_time.max(spacing.map(add_to_last_send).unwrap_or_default());
        if self.is_window_closed() {
            Step::WaitForWindow
        } else if send_time > now {
            Step::WaitUntil(send_time)
        } else {
            Step::Send(self.build_batch(now))
        }
    }

    fn build_batch(&mut self, now: Duration) -> Batch {
        let slot = self.next_slot;
        self.next_slot += 1;
        self.adjust_delay(now);
        let mut entries = Vec::with_capacity(self.unsent.len());
        let mut size = 0;
        // These are a single bucket's latencies. Few quorums take much longer than their midpoint.
        let Latencies { p25, p90, .. } = self.latencies;
        let late_delay = if self.has_spare_bucket { (p25 + p90) / 2 } else { p25 };
        for (lsn, index) in (self.durable_lsn + 1).iterate_upward().zip(0..self.sent.len()) {
            let pending = &self.sent[index];
            if pending.is_stored {
                continue;
            }
            let is_overdue = self.get_overdue_time(pending) <= now && size < MAX_BATCH_BYTES;
            let is_eager = pending.send_count <= self.eager_repeat_count;
            // Half of the repeatable bytes are kept for overdue entries.
            let is_late = pending.send_count == 1
                && pending.timer_start_time + late_delay <= now
                && self.repeatable_bytes > MAX_REPEATABLE_BYTES / 2;
            let has_room = !self.is_link_needed
                && !self.has_queue()
                && size + self.unsent_bytes < MAX_EAGER_BATCH_BYTES;
            if !(is_overdue || has_room && (is_eager || is_late)) {
                continue;
            }
            let pending = &mut self.sent[index];
            if !std::mem::take(&mut pending.has_failed) && !is_eager {
                self.repeatable_bytes =
                    self.repeatable_bytes.saturating_sub(pending.entry.get_size());
            }
            if is_overdue {
                pending.timer_start_time = now;
                pending.overdue_count += 1;
            }
            if is_mutated(Mutation::AdvanceFirstSlotEarly) {
                pending.first_slot = slot;
            }
            pending.send_count += 1;
            size += pending.entry.get_size();
            entries.push((lsn, pending.entry.clone()));
        }
        while size < MAX_BATCH_BYTES
            && let Some(entry) = self.unsent.pop_front()
        {
            size += entry.get_size();
            self.unsent_bytes -= entry.get_size();
            self.repeatable_bytes =
                MAX_REPEATABLE_BYTES.min(self.repeatable_bytes + entry.get_size() / REPEAT_DIVISOR);
            entries.push((self.durable_lsn + self.sent.len() as u64 + 1, entry.clone()));
            self.sent.push_back(PendingEntry {
                entry,
                first_slot: slot,
                append_time: self.first_unsent_time,
                batch_bytes: 0,
                send_count: 1,
                overdue_count: 0,
                timer_start_time: now,
                is_stored: false,
                has_failed: false,
            });
        }
        for (lsn, _) in &entries {
            self.sent[(*lsn - self.durable_lsn - 1) as usize].batch_bytes = size;
        }
        Batch { slot, entries }
    }

    fn adjust_delay(&mut self, send_time: Duration) {
        let Some(last_send_time) = self.last_send_time.replace(send_time) else { return };
        let interval = self.get_interval();
        // The limit keeps an idle period from paying for a later burst of batches.
        let gap = send_time.saturating_sub(last_send_time).min(3 * interval);
        let raised_delay = self.delay + interval / DELAY_AVERAGING_COUNT;
        self.delay = raised_delay.saturating_sub(gap / DELAY_AVERAGING_COUNT).min(interval);
    }

    /// Makes all entries overdue after the delay of a first repeat.
    pub fn reset_backoff(&mut self) {
        self.sent.iter_mut().for_each(|pending| pending.overdue_count = 0);
    }

    /// Records that an upload of `lsns` has ended with an error.
    pub fn record_failure(&mut self, lsns: &[Lsn]) {
        for index in lsns.iter().filter_map(|lsn| lsn.get_offset_from(self.durable_lsn + 1)) {
            self.sent[index as usize].has_failed = true;
        }
    }

    /// Records that `slot` holds `lsns`, and returns the entries that have become durable, in order.
    /// An entry is durable only when every earlier entry is stored as well.
    pub fn record_upload(&mut self, slot: Slot, lsns: &[Lsn]) -> Vec<LogEntry> {
        assert!(slot < self.next_slot, "slot {slot} must be below next_slot {}", self.next_slot);
        self.window_start = self.window_start.max(slot + 1);
        for lsn in lsns {
            if let Some(index) = lsn.get_offset_from(self.durable_lsn + 1) {
                self.sent[index as usize].is_stored = true;
                if is_mutated(Mutation::AcknowledgeOutOfOrder) {
                    self.sent.range_mut(..index as usize).for_each(|entry| entry.is_stored = true);
                }
            }
        }
        let durable_count = self.sent.iter().take_while(|pending| pending.is_stored).count();
        self.durable_lsn += durable_count as u64;
        self.sent.drain(..durable_count).map(|pending| pending.entry).collect()
    }
}

#[cfg(test)]
mod tests;
