//! A WebSocket cursor: the entries of an HTTP cursor, which the client fetches in parts.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::time::Instant;

use super::messages::JsonText;
use crate::cursor::CursorReader;
use crate::limits::get_transfer_timeout;

const MAX_FETCH_COUNT: u32 = 10_000;

pub struct Cursor {
    /// The entries that have not been fetched, each followed by a comma.
    pub entries: Bytes,
    entry_lengths: VecDeque<u32>,
    fetched_bytes: usize,
    /// `None` once `entries` no longer counts as an unread response.
    pub open_time: Option<Instant>,
    /// Reads the entries after `entries`, which are still on the owner.
    pub reader: Option<CursorReader>,
}

impl Cursor {
    /// Together, `chunks` have one entry on each line. JSON strings contain no line feed, so they are not parsed.
    pub fn from_lines(chunks: &[Bytes]) -> Self {
        let (mut entries, mut entry_lengths) = (chunks.concat(), VecDeque::new());
        let mut start = 0;
        while let Some(index) = memchr::memchr(b'\n', &entries[start..]) {
            entries[start + index] = b',';
            entry_lengths.push_back(index as u32 + 1);
            start += index + 1;
        }
        let open_time = Some(Instant::now());
        Self { entries: entries.into(), entry_lengths, fetched_bytes: 0, open_time, reader: None }
    }

    /// Returns the time until which `entries` may count as an unread response.
    pub fn get_deadline(&self) -> Option<Instant> {
        Some(self.open_time? + get_transfer_timeout(self.fetched_bytes))
    }

    /// Removes up to `max_count` entries, and returns them as a `fetch_cursor` response.
    pub fn fetch_entries(&mut self, max_count: u32) -> JsonText {
        let count = self.entry_lengths.len().min(max_count.min(MAX_FETCH_COUNT) as usize);
        let length: u32 = self.entry_lengths.drain(..count).sum();
        let mut entries = self.entries.split_to(length as usize);
        self.fetched_bytes += entries.len();
        entries.truncate(entries.len().saturating_sub(1));
        JsonText {
            prefix: r#"{"type":"fetch_cursor","entries":["#.to_owned(),
            middle: entries,
            suffix: format!(r#"],"done":{}}}"#, self.entries.is_empty() && self.reader.is_none()),
        }
    }
}
