//! A WebSocket cursor: the result of a batch, which the client fetches as entries.

use std::collections::VecDeque;
use std::fmt;
use std::io::Write;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::messages::JsonText;

const MAX_FETCH_COUNT: u32 = 10_000;

#[derive(Deserialize)]
struct BatchResponse<'a> {
    #[serde(borrow)]
    result: BatchResult<'a>,
}

#[derive(Deserialize)]
struct BatchResult<'a> {
    #[serde(borrow)]
    step_results: Vec<Option<StepResult<'a>>>,
    #[serde(borrow)]
    step_errors: Vec<Option<&'a RawValue>>,
}

#[derive(Deserialize)]
struct StepResult<'a> {
    #[serde(borrow)]
    cols: &'a RawValue,
    #[serde(borrow)]
    rows: Vec<&'a RawValue>,
    affected_row_count: u64,
    #[serde(borrow)]
    last_insert_rowid: Option<&'a RawValue>,
}

#[derive(Default)]
pub struct Cursor {
    /// The entries that have not been fetched, each followed by a comma.
    pub entries: Bytes,
    entry_lengths: VecDeque<u32>,
}

impl Cursor {
    /// Returns `None` if `batch_response` is not the response to a batch request.
    pub fn from_batch(batch_response: &[u8]) -> Option<Self> {
        let BatchResponse { result } = serde_json::from_slice(batch_response).ok()?;
        let (mut entries, mut entry_lengths) = (Vec::new(), VecDeque::new());
        let mut add_entry = |kind: &str, fields: fmt::Arguments| {
            let start = entries.len();
            write!(entries, r#"{{"type":"{kind}",{fields}}},"#).expect("a Vec accepts any write");
            entry_lengths.push_back((entries.len() - start) as u32);
        };
        for (step, outcome) in result.step_results.iter().zip(&result.step_errors).enumerate() {
            match outcome {
                (Some(StepResult { cols, rows, affected_row_count, last_insert_rowid }), _) => {
                    add_entry("step_begin", format_args!(r#""step":{step},"cols":{cols}"#));
                    rows.iter().for_each(|row| add_entry("row", format_args!(r#""row":{row}"#)));
                    let row_id = last_insert_rowid.map_or("null", RawValue::get);
                    let fields = format_args!(
                        r#""affected_row_count":{affected_row_count},"last_insert_rowid":{row_id}"#
                    );
                    add_entry("step_end", fields);
                }
                (None, Some(error)) => {
                    add_entry("step_error", format_args!(r#""step":{step},"error":{error}"#));
                }
                (None, None) => {}
            }
        }
        entries.shrink_to_fit();
        Some(Self { entries: entries.into(), entry_lengths })
    }

    /// Removes up to `max_count` entries, and returns them as a `fetch_cursor` response.
    pub fn fetch_entries(&mut self, max_count: u32) -> JsonText {
        let count = self.entry_lengths.len().min(max_count.min(MAX_FETCH_COUNT) as usize);
        let length: u32 = self.entry_lengths.drain(..count).sum();
        let mut entries = self.entries.split_to(length as usize);
        entries.truncate(entries.len().saturating_sub(1));
        JsonText {
            prefix: r#"{"type":"fetch_cursor","entries":["#.to_owned(),
            middle: entries,
            suffix: format!(r#"],"done":{}}}"#, self.entry_lengths.is_empty()),
        }
    }
}
