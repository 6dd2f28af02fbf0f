//! Hrana's WebSocket messages. Statements and results pass through as raw JSON.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use serde::de::Error as _;
use serde_json::value::RawValue;
use serde_json::{Error, json};

use crate::error::ApiError;

#[derive(Debug, PartialEq)]
pub enum ClientMessage {
    Hello { token: String },
    Request { request_id: i32, request: SocketRequest },
}

#[derive(Debug, PartialEq)]
pub enum SocketRequest {
    OpenStream {
        stream_id: i32,
    },
    CloseStream {
        stream_id: i32,
    },
    /// A request that a pipeline accepts unchanged.
    Sql {
        stream_id: i32,
        source: SqlSource,
    },
    /// `source` is the batch.
    OpenCursor {
        stream_id: i32,
        cursor_id: i32,
        source: SqlSource,
    },
    FetchCursor {
        cursor_id: i32,
        max_count: u32,
    },
    CloseCursor {
        cursor_id: i32,
    },
    StoreSql {
        sql_id: i32,
        sql_json: Range<usize>,
    },
    CloseSql {
        sql_id: i32,
    },
}

/// A JSON value in the message, and the stored SQL texts that it refers to.
#[derive(Debug, PartialEq)]
pub struct SqlSource {
    pub json: Range<usize>,
    pub sql_ids: BTreeSet<i32>,
}

#[derive(Deserialize)]
struct MessageFields<'a> {
    r#type: MessageType,
    jwt: Option<String>,
    request_id: Option<i32>,
    #[serde(borrow)]
    request: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum MessageType {
    Hello,
    Request,
}

#[derive(Deserialize)]
struct RequestFields<'a> {
    r#type: RequestType,
    stream_id: Option<i32>,
    cursor_id: Option<i32>,
    max_count: Option<u32>,
    sql_id: Option<i32>,
    stmt: Option<StatementFields>,
    #[serde(borrow)]
    sql: Option<&'a RawValue>,
    #[serde(borrow)]
    batch: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RequestType {
    OpenStream,
    CloseStream,
    Execute,
    Batch,
    Sequence,
    Describe,
    GetAutocommit,
    OpenCursor,
    FetchCursor,
    CloseCursor,
    StoreSql,
    CloseSql,
}

#[derive(Deserialize)]
struct BatchFields {
    steps: Vec<StepFields>,
}

#[derive(Deserialize)]
struct StepFields {
    stmt: StatementFields,
}

#[derive(Deserialize)]
struct StatementFields {
    sql_id: Option<i32>,
}

fn require_field<T>(value: Option<T>, name: &'static str) -> Result<T, Error> {
    value.ok_or_else(|| Error::missing_field(name))
}

/// Returns the position of `value` in `message`, from which it was parsed.
fn locate_value(message: &[u8], value: &RawValue) -> Range<usize> {
    let start = value.get().as_ptr().addr() - message.as_ptr().addr();
    start..start + value.get().len()
}

pub fn parse_message(message: &[u8]) -> Result<ClientMessage, Error> {
    let fields: MessageFields = serde_json::from_slice(message)?;
    Ok(match fields.r#type {
        MessageType::Hello => ClientMessage::Hello { token: fields.jwt.unwrap_or_default() },
        MessageType::Request => ClientMessage::Request {
            request_id: require_field(fields.request_id, "request_id")?,
            request: parse_request(message, require_field(fields.request, "request")?)?,
        },
    })
}

fn parse_request(message: &[u8], request: &RawValue) -> Result<SocketRequest, Error> {
    use RequestType::*;

    let fields: RequestFields = serde_json::from_str(request.get())?;
    let get_stream_id = || require_field(fields.stream_id, "stream_id");
    let get_cursor_id = || require_field(fields.cursor_id, "cursor_id");
    let get_sql_id = || require_field(fields.sql_id, "sql_id");
    let build_source = |value| -> Result<SqlSource, Error> {
        let batch = fields.batch.map(|batch| serde_json::from_str::<BatchFields>(batch.get()));
        let steps = batch.transpose()?.map(|batch| batch.steps).unwrap_or_default();
        let statements = steps.iter().map(|step| &step.stmt).chain(&fields.stmt);
        let sql_ids = statements.filter_map(|statement| statement.sql_id).chain(fields.sql_id);
        Ok(SqlSource { json: locate_value(message, value), sql_ids: sql_ids.collect() })
    };
    Ok(match fields.r#type {
        OpenStream => SocketRequest::OpenStream { stream_id: get_stream_id()? },
        CloseStream => SocketRequest::CloseStream { stream_id: get_stream_id()? },
        Execute | Batch | Sequence | Describe | GetAutocommit => {
            SocketRequest::Sql { stream_id: get_stream_id()?, source: build_source(request)? }
        }
        OpenCursor => SocketRequest::OpenCursor {
            stream_id: get_stream_id()?,
            cursor_id: get_cursor_id()?,
            source: build_source(require_field(fields.batch, "batch")?)?,
        },
        FetchCursor => SocketRequest::FetchCursor {
            cursor_id: get_cursor_id()?,
            max_count: require_field(fields.max_count, "max_count")?,
        },
        CloseCursor => SocketRequest::CloseCursor { cursor_id: get_cursor_id()? },
        StoreSql => {
            let sql = fields.sql.filter(|sql| sql.get().starts_with('"'));
            let sql = sql.ok_or_else(|| Error::custom("the field `sql` must be a string"))?;
            SocketRequest::StoreSql { sql_id: get_sql_id()?, sql_json: locate_value(message, sql) }
        }
        CloseSql => SocketRequest::CloseSql { sql_id: get_sql_id()? },
    })
}

/// JSON text in three parts, so that a large middle part is sent without a copy.
#[derive(Default)]
pub struct JsonText {
    pub prefix: String,
    pub middle: Bytes,
    pub suffix: String,
}

impl From<Bytes> for JsonText {
    fn from(middle: Bytes) -> Self {
        Self { middle, ..Self::default() }
    }
}

impl JsonText {
    /// Returns an object that has only a type.
    pub fn from_type(name: &str) -> Self {
        Self { prefix: format!(r#"{{"type":"{name}"}}"#), ..Self::default() }
    }

    fn wrap_in_object(mut self, prefix: String) -> Self {
        self.suffix.push('}');
        Self { prefix: prefix + &self.prefix, ..self }
    }
}

/// A Hrana `Error` structure.
#[derive(Clone)]
pub struct ErrorJson(pub Bytes);

impl From<ApiError> for ErrorJson {
    fn from(ApiError(error): ApiError) -> Self {
        Self(json!({ "message": error.message, "code": error.code }).to_string().into())
    }
}

pub type RequestResult = Result<JsonText, ErrorJson>;

pub fn encode_hello_response(result: Result<(), ErrorJson>) -> JsonText {
    match result {
        Ok(()) => JsonText::from_type("hello_ok"),
        Err(ErrorJson(error)) => {
            JsonText::from(error).wrap_in_object(r#"{"type":"hello_error","error":"#.to_owned())
        }
    }
}

pub fn encode_response(request_id: i32, result: RequestResult) -> JsonText {
    let (kind, field, value) = match result {
        Ok(response) => ("response_ok", "response", response),
        Err(ErrorJson(error)) => ("response_error", "error", error.into()),
    };
    value.wrap_in_object(format!(r#"{{"type":"{kind}","request_id":{request_id},"{field}":"#))
}
