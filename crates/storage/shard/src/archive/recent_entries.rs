//! The last records of a claim's replay, which their owner may not have archived.

use std::collections::VecDeque;

use flotilla_format::LogEntry;

/// An archive normally has the records that are so much older than the last one.
const MAX_AGE_MS: u64 = 10_000;

pub(crate) struct RecentEntries {
    /// With their Unix times.
    entries: VecDeque<(u64, LogEntry)>,
    byte_count: usize,
    /// The archive reads the others from the main bucket.
    max_bytes: usize,
}

impl RecentEntries {
    pub fn new(max_bytes: u64) -> Self {
        Self { entries: VecDeque::new(), byte_count: 0, max_bytes: max_bytes as usize }
    }

    pub fn add_entry(&mut self, time_ms: u64, entry: LogEntry) {
        self.byte_count += entry.get_size();
        self.entries.push_back((time_ms, entry));
        // One older record stays, since an owner's first chunk repeats the last archived one.
        let is_old =
            |(entry_time_ms, _): &(u64, _)| time_ms.saturating_sub(*entry_time_ms) > MAX_AGE_MS;
        while (self.byte_count > self.max_bytes || self.entries.get(1).is_some_and(is_old))
            && let Some((_, entry)) = self.entries.pop_front()
        {
            self.byte_count -= entry.get_size();
        }
    }

    pub fn into_entries(self) -> Vec<LogEntry> {
        self.entries.into_iter().map(|(_, entry)| entry).collect()
    }
}
