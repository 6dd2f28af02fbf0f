//! Translates one WebSocket request into the body of an HTTP request, and the response back.
//!
//! Stored SQL belongs to the socket, but the owner knows only streams. So each pipeline stores the
//! texts that its request refers to, and closes them again.

use std::fmt;
use std::io::Write;

use bytes::Bytes;
use flotilla_engine::{continues_transaction, prepares_later_statements};
use memchr::memmem;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::messages::{ErrorJson, SqlSource};
use crate::budget::Reservation;

/// Bounds the message that `prepares_later_statements` parses without a memory reservation.
const MAX_SETUP_BYTES: usize = 4096;

#[derive(Deserialize)]
struct StatementText {
    sql: Option<String>,
}

pub struct SqlWork {
    pub message: Vec<u8>,
    pub source: SqlSource,
    pub is_cursor: bool,
    /// Ids, with their texts as JSON strings.
    pub stored_sql: Vec<(i32, Bytes)>,
    pub reservation: Option<Reservation>,
}

impl SqlWork {
    pub fn get_stored_bytes(&self) -> usize {
        self.stored_sql.iter().map(|(_, sql)| sql.len()).sum()
    }

    /// Returns whether this is an `execute` or a `sequence` whose effect may end with its stream. A long one is
    /// not examined, and may do so.
    pub fn prepares_later_statements(&self) -> bool {
        matches!(self.source.request_type, "execute" | "sequence")
            && self.find_short_text().is_none_or(|sql| prepares_later_statements(&sql))
    }

    /// Returns the SQL of an `execute` or a `sequence`, up to `MAX_SETUP_BYTES`.
    pub fn find_short_text(&self) -> Option<String> {
        let (name, range) = self.source.fields.first()?;
        let (name, json) = match self.stored_sql.first() {
            Some((_, text)) => ("sql", &text[..]),
            None => (*name, &self.message[range.clone()]),
        };
        match name {
            _ if json.len() > MAX_SETUP_BYTES => None,
            "sql" => serde_json::from_slice(json).ok(),
            _ => serde_json::from_slice::<StatementText>(json).ok()?.sql,
        }
    }

    /// Returns the body of a cursor request if `is_cursor`, and otherwise of a pipeline.
    pub fn encode_body(&self, baton: Option<&RawValue>, closes_stream: bool) -> Vec<u8> {
        let capacity = self.message.len() + self.get_stored_bytes() + 100 * self.stored_sql.len();
        let mut body = Vec::with_capacity(capacity + 256);
        let baton = baton.map_or("null", RawValue::get);
        let list_name = if self.is_cursor { "stored_sql" } else { "requests" };
        append_text(&mut body, format_args!(r#"{{"baton":{baton},"{list_name}":["#));
        for (sql_id, sql) in &self.stored_sql {
            append_text(
                &mut body,
                format_args!(r#"{{"type":"store_sql","sql_id":{sql_id},"sql":"#),
            );
            body.extend_from_slice(sql);
            body.extend(b"},");
        }
        if self.is_cursor {
            body.pop_if(|byte| *byte == b',');
            body.push(b']');
            self.append_fields(&mut body);
            return body;
        }
        append_text(&mut body, format_args!(r#"{{"type":"{}""#, self.source.request_type));
        self.append_fields(&mut body);
        if closes_stream {
            body.extend(br#",{"type":"close"}"#);
        } else {
            for (sql_id, _) in &self.stored_sql {
                append_text(
                    &mut body,
                    format_args!(r#",{{"type":"close_sql","sql_id":{sql_id}}}"#),
                );
            }
        }
        body.extend(b"]}");
        body
    }

    /// Ends the open object with the fields of the request.
    fn append_fields(&self, body: &mut Vec<u8>) {
        for (name, range) in &self.source.fields {
            append_text(body, format_args!(r#","{name}":"#));
            body.extend_from_slice(&self.message[range.clone()]);
        }
        body.push(b'}');
    }
}

fn append_text(body: &mut Vec<u8>, text: fmt::Arguments) {
    body.write_fmt(text).expect("a Vec accepts any write");
}

pub fn is_in_transaction(baton: &RawValue) -> bool {
    continues_transaction(&encode_close_pipeline(baton))
}

/// Also true if the keyword is inside a name or a value of `body`.
pub fn may_begin_transaction(body: &[u8]) -> bool {
    [&b"begin"[..], b"savepoint"]
        .iter()
        .any(|keyword| body.windows(keyword.len()).any(|text| text.eq_ignore_ascii_case(keyword)))
}

pub fn encode_close_pipeline(baton: &RawValue) -> Bytes {
    format!(r#"{{"baton":{baton},"requests":[{{"type":"close"}}]}}"#).into()
}

pub struct PipelineOutcome {
    pub baton: Option<Box<RawValue>>,
    /// A Hrana response or the lines of a cursor's entries, or an error.
    pub result: Result<Bytes, ErrorJson>,
}

/// Returns the result at `index`, or `None` if `body` is not a pipeline response that has one.
///
/// Parsing the rows would add half to a large request's cost. It searches for the start of each result instead,
/// as `ResponseWriter` writes it. No nested object starts like that, and a string has its quotes escaped.
pub fn decode_pipeline(body: &Bytes, index: usize) -> Option<PipelineOutcome> {
    const RESPONSE_PREFIX: &str = r#"{"type":"ok","response":"#;
    const ERROR_PREFIX: &str = r#"{"type":"error","error":"#;
    const BATON_PREFIX: &str = r#"],"baton":"#;

    let results_end = memmem::rfind(body, BATON_PREFIX.as_bytes())?;
    let tail = serde_json::Deserializer::from_slice(&body[results_end + BATON_PREFIX.len()..]);
    let baton = Option::deserialize(&mut { tail }).ok()?;
    let find_results = |prefix| memmem::find_iter(&body[..results_end], prefix);
    let mut starts: Vec<_> =
        find_results(RESPONSE_PREFIX).chain(find_results(ERROR_PREFIX)).collect();
    starts.sort_unstable();
    let end = starts.get(index + 1).map_or(results_end, |next_start| next_start - ",".len());
    let text = body.get(*starts.get(index)?..end)?.strip_suffix(b"}")?;
    let result = match text.strip_prefix(RESPONSE_PREFIX.as_bytes()) {
        Some(response) => Ok(body.slice_ref(response)),
        None => Err(ErrorJson(body.slice_ref(text.strip_prefix(ERROR_PREFIX.as_bytes())?))),
    };
    Some(PipelineOutcome { baton, result })
}

/// Returns why the server has refused the rest of the pipeline or cursor whose response is `body`, if it has.
pub fn find_interruption(body: &[u8]) -> Option<&'static str> {
    let causes = [
        (r#""code":"STATEMENT_CANCELLED""#, "an operator cancelled an earlier request"),
        (r#""code":"RATE_LIMITED""#, "an earlier request exceeded the rate limit"),
    ];
    let is_in_body = |(field, _): &(&str, &str)| memmem::find(body, field.as_bytes()).is_some();
    causes.into_iter().find(is_in_body).map(|(_, cause)| cause)
}

/// Parses only the header and the first entry. Returns `None` if `body` is not a cursor response.
pub fn decode_cursor(body: &Bytes) -> Option<PipelineOutcome> {
    #[derive(Deserialize)]
    struct Fields<'a> {
        baton: Option<Box<RawValue>>,
        r#type: Option<&'a str>,
        #[serde(borrow)]
        error: Option<&'a RawValue>,
    }

    let mut values = serde_json::Deserializer::from_slice(body).into_iter::<Fields>();
    let baton = values.next()?.ok()?.baton;
    let entries_start = values.byte_offset() + 1;
    let result = match values.next().transpose().ok()? {
        Some(Fields { r#type: Some("error"), error, .. }) => {
            Err(ErrorJson(body.slice_ref(error?.get().as_bytes())))
        }
        _ => Ok(body.slice_ref(body.get(entries_start..)?)),
    };
    Some(PipelineOutcome { baton, result })
}
