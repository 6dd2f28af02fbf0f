//! Hrana's WebSocket messages. Statements and results pass through as raw JSON.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use flotilla_hrana::parse_json;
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
    OpenStream { stream_id: i32 },
    CloseStream { stream_id: i32 },
    Sql { stream_id: i32, source: SqlSource },
    OpenCursor { stream_id: i32, cursor_id: i32, source: SqlSource },
    FetchCursor { cursor_id: i32, max_count: u32 },
    CloseCursor { cursor_id: i32 },
    StoreSql { sql_id: i32, sql_json: Range<usize> },
    CloseSql { sql_id: i32 },
}

/// A request of a pipeline.
#[derive(Debug, PartialEq)]
pub struct SqlSource {
    pub request_type: &'static str,
    /// Field names, with the positions of their JSON values in the message.
    pub fields: Vec<(&'static str, Range<usize>)>,
    /// The stored SQL texts that the request refers to.
    pub sql_ids: BTreeSet<i32>,
}

#[derive(Deserialize)]
struct MessageFields<'a> {
    r#type: MessageType,
    jwt: Option<String>,
    request_id: Option<i32>,
    #[serde(borrow)]
    request: Option<RequestFields<'a>>,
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
    #[serde(borrow)]
    sql_id: Option<&'a RawValue>,
    #[serde(borrow)]
    stmt: Option<&'a RawValue>,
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

/// Finding the references to stored SQL takes a second pass, which `has_stored_sql` enables.
pub fn parse_message(message: &[u8], has_stored_sql: bool) -> Result<ClientMessage, Error> {
    let fields: MessageFields = parse_json(message)?;
    Ok(match fields.r#type {
        MessageType::Hello => ClientMessage::Hello { token: fields.jwt.unwrap_or_default() },
        MessageType::Request => ClientMessage::Request {
            request_id: require_field(fields.request_id, "request_id")?,
            request: parse_request(
                message,
                require_field(fields.request, "request")?,
                has_stored_sql,
            )?,
        },
    })
}

impl RequestFields<'_> {
    fn parse_sql_id(&self) -> Result<Option<i32>, Error> {
        self.sql_id.map(|sql_id| parse_json(sql_id.get().as_bytes())).transpose()
    }

    fn find_sql_ids(&self) -> Result<BTreeSet<i32>, Error> {
        let mut statements = Vec::new();
        if let Some(statement) = self.stmt {
            statements.push(parse_json::<StatementFields>(statement.get().as_bytes())?);
        }
        if let Some(batch) = self.batch {
            let BatchFields { steps } = parse_json(batch.get().as_bytes())?;
            statements.extend(steps.into_iter().map(|step| step.stmt));
        }
        let sql_ids = statements.into_iter().filter_map(|statement| statement.sql_id);
        Ok(sql_ids.chain(self.parse_sql_id()?).collect())
    }
}

fn parse_request(
    message: &[u8],
    fields: RequestFields,
    has_stored_sql: bool,
) -> Result<SocketRequest, Error> {
    use RequestType::*;

    let get_stream_id = || require_field(fields.stream_id, "stream_id");
    let get_cursor_id = || require_field(fields.cursor_id, "cursor_id");
    let get_sql_id = || require_field(fields.parse_sql_id()?, "sql_id");
    let build_source = |request_type| -> Result<SqlSource, Error> {
        let RequestFields { stmt, batch, sql, sql_id, .. } = fields;
        let values = [("stmt", stmt), ("batch", batch), ("sql", sql), ("sql_id", sql_id)];
        let locate_field =
            |(name, value): (_, Option<_>)| Some((name, locate_value(message, value?)));
        let sql_ids = if has_stored_sql { fields.find_sql_ids()? } else { BTreeSet::new() };
        let fields = values.into_iter().filter_map(locate_field).collect();
        Ok(SqlSource { request_type, fields, sql_ids })
    };
    let build_sql_request = |request_type| -> Result<SocketRequest, Error> {
        Ok(SocketRequest::Sql { stream_id: get_stream_id()?, source: build_source(request_type)? })
    };
    Ok(match fields.r#type {
        OpenStream => SocketRequest::OpenStream { stream_id: get_stream_id()? },
        CloseStream => SocketRequest::CloseStream { stream_id: get_stream_id()? },
        Execute => build_sql_request("execute")?,
        Batch => build_sql_request("batch")?,
        Sequence => build_sql_request("sequence")?,
        Describe => build_sql_request("describe")?,
        GetAutocommit => build_sql_request("get_autocommit")?,
        OpenCursor => SocketRequest::OpenCursor {
            stream_id: get_stream_id()?,
            cursor_id: get_cursor_id()?,
            source: build_source("batch")?,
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

impl ErrorJson {
    pub fn new(code: &str, message: &str) -> Self {
        Self(json!({ "message": message, "code": code }).to_string().into())
    }
}

impl From<ApiError> for ErrorJson {
    fn from(ApiError(error): ApiError) -> Self {
        Self::new(error.code.get_name(), &error.message)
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
