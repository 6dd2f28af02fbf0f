//! Response bodies, serialized while the statements run.

use std::borrow::Cow;
use std::time::Duration;

use serde::Serialize;

use crate::ValueRef;
use crate::value::encode_json;

const MAX_MESSAGE_BYTES: usize = 2048;
const INITIAL_CAPACITY_BYTES: usize = 1024;
/// Enough for what usually follows the last large value of a response.
const TAIL_BYTES: usize = 384;
/// A body may keep this fraction of its size as spare capacity, which saves a copy.
const SPARE_CAPACITY_DIVISOR: usize = 8;

/// The failure of one stream request or batch step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Error {
    pub message: String,
    pub code: &'static str,
    /// Not part of Hrana, but Turso's clients read it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub extended_code: Option<&'static str>,
}

impl Error {
    /// Truncates `message`, which may quote SQL text of any length.
    pub fn new(code: &'static str, message: impl Into<String>) -> Self {
        let mut message = message.into();
        if message.len() > MAX_MESSAGE_BYTES {
            message = format!("{}...", &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)]);
        }
        Self { message, code, extended_code: None }
    }
}

#[derive(Debug, Serialize)]
pub struct Column<'a> {
    pub name: Cow<'a, str>,
    #[serde(rename = "decltype")]
    pub declared_type: Option<Cow<'a, str>>,
}

pub fn encode_columns(columns: &[Column]) -> Vec<u8> {
    let mut output = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
    encode_json(&mut output, columns);
    output
}

/// What follows a statement's rows. A cursor sends only the first two fields, as Hrana specifies.
#[derive(Debug, Default)]
pub struct StatementSummary {
    pub affected_row_count: u64,
    pub last_insert_rowid: Option<i64>,
    pub read_row_count: u64,
    pub written_row_count: u64,
    pub duration: Duration,
}

/// Writes the response to a pipeline or to a cursor.
///
/// A statement's result is `begin_statement`, then its rows, and `end_statement`. It goes
/// between `begin_execute` and `end_execute`, or between `begin_step` and `end_step`.
pub struct ResponseWriter {
    /// Every array element is followed by a comma, which `close_array` removes from the last.
    output: Vec<u8>,
    is_cursor: bool,
    /// The `step_errors` of the current batch, which follow all its `step_results`.
    step_errors: Vec<u8>,
    step_index: usize,
    /// The offset in `output` of the current statement's result.
    statement_start: usize,
}

impl ResponseWriter {
    pub fn for_pipeline() -> Self {
        let mut writer = Self { is_cursor: false, ..Self::for_cursor() };
        writer.write(r#"{"results":["#);
        writer
    }

    /// Returns a writer for one batch, or for one `write_error`.
    pub fn for_cursor() -> Self {
        Self {
            output: Vec::with_capacity(INITIAL_CAPACITY_BYTES),
            is_cursor: true,
            step_errors: Vec::new(),
            step_index: 0,
            statement_start: 0,
        }
    }

    pub fn get_size(&self) -> usize {
        self.output.len() + self.step_errors.len()
    }

    /// Writes the result of a request whose response has only a type, such as `close`.
    pub fn write_empty_result(&mut self, request_type: &str) {
        if !self.is_cursor {
            self.begin_response(request_type);
            self.write("}},");
        }
    }

    pub fn write_autocommit(&mut self, is_autocommit: bool) {
        self.begin_response("get_autocommit");
        self.write_field(r#","is_autocommit":"#, &is_autocommit);
        self.write("}},");
    }

    pub fn write_description(
        &mut self,
        parameter_names: &[Option<Cow<str>>],
        columns: &[Column],
        is_explain: bool,
        is_read_only: bool,
    ) {
        self.begin_response("describe");
        self.write(r#","result":{"params":["#);
        for name in parameter_names {
            self.write_field(r#"{"name":"#, name);
            self.write("},");
        }
        self.close_array();
        self.write_field(r#","cols":"#, columns);
        self.write_field(r#","is_explain":"#, &is_explain);
        self.write_field(r#","is_readonly":"#, &is_read_only);
        self.write("}}},");
    }

    /// `error` has the fields of `Error`.
    pub fn write_error(&mut self, error: &impl Serialize) {
        self.write_field(r#"{"type":"error","error":"#, error);
        self.write(if self.is_cursor { "}\n" } else { "}," });
    }

    /// Returns the offset to pass to `end_execute`.
    pub fn begin_execute(&mut self) -> usize {
        let result_start = self.output.len();
        self.begin_response("execute");
        self.write(r#","result":"#);
        self.statement_start = self.output.len();
        result_start
    }

    pub fn end_execute(&mut self, result_start: usize, error: Option<&Error>) {
        match error {
            None => self.write("}},"),
            Some(error) => {
                self.output.truncate(result_start);
                self.write_error(error);
            }
        }
    }

    pub fn begin_batch(&mut self) {
        if !self.is_cursor {
            self.begin_response("batch");
            self.write(r#","result":{"step_results":["#);
        }
    }

    pub fn skip_step(&mut self) {
        if !self.is_cursor {
            self.write("null,");
            self.step_errors.extend_from_slice(b"null,");
        }
    }

    pub fn begin_step(&mut self, step_index: usize) {
        self.step_index = step_index;
        self.statement_start = self.output.len();
    }

    pub fn end_step(&mut self, error: Option<&Error>) {
        if error.is_some() {
            self.discard_statement();
        }
        if !self.is_cursor {
            self.write(if error.is_some() { "null," } else { "," });
            encode_json(&mut self.step_errors, &error);
            self.step_errors.push(b',');
        } else if let Some(error) = error {
            self.write_field(r#"{"type":"step_error","step":"#, &{ self.step_index });
            self.write_field(r#","error":"#, error);
            self.write("}\n");
        }
    }

    pub fn end_batch(&mut self) {
        if !self.is_cursor {
            self.close_array();
            self.write(r#","step_errors":["#);
            self.output.append(&mut self.step_errors);
            self.close_array();
            self.write("}}},");
        }
    }

    pub fn begin_statement(&mut self, columns: &[Column]) {
        match columns {
            [] => self.begin_encoded_statement(b"[]"),
            _ => self.begin_encoded_statement(&encode_columns(columns)),
        }
    }

    /// Like `begin_statement`, with the result of `encode_columns`.
    pub fn begin_encoded_statement(&mut self, columns: &[u8]) {
        if self.is_cursor {
            self.write_field(r#"{"type":"step_begin","step":"#, &{ self.step_index });
        }
        self.write(if self.is_cursor { r#","cols":"# } else { r#"{"cols":"# });
        self.output.extend_from_slice(columns);
        self.write(if self.is_cursor { "}\n" } else { r#","rows":["# });
    }

    pub fn begin_row(&mut self) {
        self.write(if self.is_cursor { r#"{"type":"row","row":["# } else { "[" });
    }

    /// Makes room for a value of `size_bytes`, so that the end of the response does not double the buffer.
    pub fn reserve_value(&mut self, size_bytes: usize) {
        if size_bytes > self.output.capacity() - self.output.len() {
            self.output.reserve(size_bytes + TAIL_BYTES);
        }
    }

    pub fn write_value(&mut self, value: ValueRef) {
        value.encode(&mut self.output);
        self.output.push(b',');
    }

    pub fn end_row(&mut self) {
        self.close_array();
        self.write(if self.is_cursor { "}\n" } else { "," });
    }

    pub fn end_statement(&mut self, summary: &StatementSummary) {
        if self.is_cursor {
            self.write(r#"{"type":"step_end""#);
        } else {
            self.close_array();
            self.write_field(r#","rows_read":"#, &summary.read_row_count);
            self.write_field(r#","rows_written":"#, &summary.written_row_count);
            let duration_ms = summary.duration.as_micros() as f64 / 1000.0;
            self.write_field(r#","query_duration_ms":"#, &duration_ms);
        }
        self.write_field(r#","affected_row_count":"#, &summary.affected_row_count);
        let mut buffer = itoa::Buffer::new();
        let rowid = summary.last_insert_rowid.map(|rowid| buffer.format(rowid));
        self.write_field(r#","last_insert_rowid":"#, &rowid);
        self.write(if self.is_cursor { "}\n" } else { "}" });
    }

    /// Removes what the current statement has written.
    pub fn discard_statement(&mut self) {
        self.output.truncate(self.statement_start);
    }

    /// Inserts the first line of a cursor's response.
    pub fn insert_cursor_header(&mut self, baton: Option<&str>, base_url: Option<&str>) {
        let mut header = br#"{"baton":"#.to_vec();
        encode_json(&mut header, &baton);
        header.extend_from_slice(br#","base_url":"#);
        encode_json(&mut header, &base_url);
        header.extend_from_slice(b"}\n");
        self.output.splice(..0, header);
    }

    /// Removes the lines that a cursor has written. `discard_statement` then removes only later ones.
    pub fn take_lines(&mut self, next_capacity: usize) -> Vec<u8> {
        self.statement_start = 0;
        let mut lines = std::mem::replace(&mut self.output, Vec::with_capacity(next_capacity));
        lines.shrink_to_fit();
        lines
    }

    /// Returns the body. Without a `base_url`, the client keeps its present URL.
    pub fn finish(mut self, baton: Option<&str>, base_url: Option<&str>) -> Vec<u8> {
        if self.is_cursor {
            self.insert_cursor_header(baton, base_url);
        } else {
            self.close_array();
            self.write_field(r#","baton":"#, &baton);
            self.write_field(r#","base_url":"#, &base_url);
            self.write("}");
        }
        let size_bytes = self.output.len();
        if self.output.capacity() > size_bytes + size_bytes / SPARE_CAPACITY_DIVISOR {
            self.output.shrink_to_fit();
        }
        self.output
    }

    fn begin_response(&mut self, request_type: &str) {
        self.write_field(r#"{"type":"ok","response":{"type":"#, request_type);
    }

    fn write(&mut self, text: &str) {
        self.output.extend_from_slice(text.as_bytes());
    }

    fn write_field(&mut self, prefix: &str, value: &(impl Serialize + ?Sized)) {
        self.write(prefix);
        encode_json(&mut self.output, value);
    }

    fn close_array(&mut self) {
        self.output.pop_if(|byte| *byte == b',');
        self.output.push(b']');
    }
}
