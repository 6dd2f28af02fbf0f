//! Translates one WebSocket request into a pipeline, and the pipeline's response back.
//!
//! Stored SQL belongs to the socket, but the owner knows only streams. So each pipeline stores the
//! texts that its request refers to, and closes them again.

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::messages::{ErrorJson, SqlSource};
use crate::budget::Reservation;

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

    pub fn encode_pipeline(&self, baton: Option<&RawValue>, closes_stream: bool) -> Vec<u8> {
        let capacity = self.message.len() + self.get_stored_bytes() + 100 * self.stored_sql.len();
        let mut body = Vec::with_capacity(capacity + 256);
        let baton = baton.map_or("null", RawValue::get);
        body.extend(format!(r#"{{"baton":{baton},"requests":["#).bytes());
        for (sql_id, sql) in &self.stored_sql {
            body.extend(format!(r#"{{"type":"store_sql","sql_id":{sql_id},"sql":"#).bytes());
            body.extend_from_slice(sql);
            body.extend(b"},");
        }
        body.extend(format!(r#"{{"type":"{}""#, self.source.request_type).bytes());
        for (name, range) in &self.source.fields {
            body.extend(format!(r#","{name}":"#).bytes());
            body.extend_from_slice(&self.message[range.clone()]);
        }
        body.push(b'}');
        if closes_stream {
            body.extend(br#",{"type":"close"}"#);
        } else {
            for (sql_id, _) in &self.stored_sql {
                body.extend(format!(r#",{{"type":"close_sql","sql_id":{sql_id}}}"#).bytes());
            }
        }
        body.extend(b"]}");
        body
    }
}

pub fn encode_close_pipeline(baton: &RawValue) -> Bytes {
    format!(r#"{{"baton":{baton},"requests":[{{"type":"close"}}]}}"#).into()
}

pub struct PipelineOutcome {
    pub baton: Option<Box<RawValue>>,
    /// A Hrana response or error.
    pub result: Result<Bytes, ErrorJson>,
}

/// Returns the result at `index`, or `None` if `body` is not a pipeline response that has one.
pub fn decode_pipeline(body: &Bytes, index: usize) -> Option<PipelineOutcome> {
    #[derive(Deserialize)]
    struct ResponseFields<'a> {
        baton: Option<Box<RawValue>>,
        #[serde(borrow)]
        results: Vec<ResultFields<'a>>,
    }

    #[derive(Deserialize)]
    struct ResultFields<'a> {
        #[serde(borrow)]
        response: Option<&'a RawValue>,
        #[serde(borrow)]
        error: Option<&'a RawValue>,
    }

    let ResponseFields { baton, results } = serde_json::from_slice(body).ok()?;
    let slice_value = |value: &RawValue| body.slice_ref(value.get().as_bytes());
    let result = match results.get(index)? {
        ResultFields { error: Some(error), .. } => Err(ErrorJson(slice_value(error))),
        ResultFields { response, .. } => Ok(slice_value((*response)?)),
    };
    Some(PipelineOutcome { baton, result })
}
