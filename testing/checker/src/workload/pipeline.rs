//! Hrana pipeline bodies, written independently of the server's protocol types.

use bytes::Bytes;
use serde_json::{Value, json};

use crate::client::OUTCOME_UNKNOWN_CODE;
use crate::{Outcome, Response};

const MALFORMED_CODE: &str = "MALFORMED_RESPONSE";
const CORRUPTION_MARKERS: [&str; 7] = [
    MALFORMED_CODE,
    "STORAGE_ERROR",
    "SQLITE_IOERR",
    "SQLITE_CORRUPT",
    "SQLITE_NOTADB",
    "is malformed",
    "malformed database",
];

pub(super) type Row = Vec<Value>;
pub(super) type StatementResult = Result<Vec<Row>, Failure>;

/// The failure of a request or of one statement.
#[derive(Clone, Debug)]
pub(super) struct Failure {
    pub outcome: Outcome,
    pub status: u16,
    /// Has the form `CODE: message`.
    pub text: String,
}

impl Failure {
    pub fn new_malformed(description: &str) -> Self {
        Self {
            outcome: Outcome::Unknown,
            status: 200,
            text: format!("{MALFORMED_CODE}: {description}"),
        }
    }

    fn from_statement_error(error: &Value) -> Self {
        let code = error["code"].as_str().unwrap_or_default();
        let outcome = if code == OUTCOME_UNKNOWN_CODE { Outcome::Unknown } else { Outcome::Failed };
        let message = error["message"].as_str().unwrap_or_default();
        Self { outcome, status: 200, text: format!("{code}: {message}") }
    }

    /// No fault damages the store, so status 500 or an I/O error means that a node has lost an object.
    pub fn indicates_corruption(&self) -> bool {
        self.status == 500 || CORRUPTION_MARKERS.iter().any(|marker| self.text.contains(marker))
    }
}

pub(super) fn encode_integer(value: u64) -> Value {
    json!({"type": "integer", "value": value.to_string()})
}

pub(super) fn encode_text(value: &str) -> Value {
    json!({"type": "text", "value": value})
}

pub(super) fn parse_integer(value: &Value) -> Option<u64> {
    let integer: i64 = value["value"].as_str()?.parse().ok()?;
    integer.try_into().ok()
}

pub(super) fn build_statement(sql: &str, arguments: &[Value]) -> Value {
    json!({"sql": sql, "args": arguments})
}

/// A pipeline whose response has one `StatementResult` per statement.
pub(super) struct Pipeline {
    requests: Vec<Value>,
    pub baton: Option<String>,
    pub closes_stream: bool,
}

pub(super) struct PipelineResults {
    pub baton: Option<String>,
    pub statements: Vec<StatementResult>,
}

impl Pipeline {
    /// Each statement runs whatever the results of the earlier ones.
    pub fn from_statements(statements: Vec<Value>) -> Self {
        let requests = statements.into_iter().map(|stmt| json!({"type": "execute", "stmt": stmt}));
        Self { requests: requests.collect(), baton: None, closes_stream: true }
    }

    /// Each statement runs only if the previous one succeeded. Closing the stream rolls back an
    /// unfinished transaction.
    pub fn from_dependent_statements(statements: Vec<Value>) -> Self {
        let build_step = |(index, stmt): (usize, Value)| {
            let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
            json!({"condition": condition, "stmt": stmt})
        };
        let steps: Vec<_> = statements.into_iter().enumerate().map(build_step).collect();
        let requests = vec![json!({"type": "batch", "batch": {"steps": steps}})];
        Self { requests, baton: None, closes_stream: true }
    }

    /// The first result is that of `BEGIN`, and the last that of `COMMIT`.
    pub fn from_transaction(mut statements: Vec<Value>) -> Self {
        statements.insert(0, build_statement("BEGIN IMMEDIATE", &[]));
        statements.push(build_statement("COMMIT", &[]));
        Self::from_dependent_statements(statements)
    }

    pub fn encode_body(&self) -> Bytes {
        let close = json!({"type": "close"});
        let requests: Vec<_> =
            self.requests.iter().chain(self.closes_stream.then_some(&close)).collect();
        json!({"baton": self.baton, "requests": requests}).to_string().into()
    }

    /// The failure of a whole request becomes that of each statement.
    pub fn parse_response(&self, response: Response) -> PipelineResults {
        let body = parse_status(response).and_then(|body| {
            serde_json::from_slice::<Value>(&body)
                .map_err(|e| Failure::new_malformed(&e.to_string()))
        });
        let mut statements = Vec::new();
        for (index, request) in self.requests.iter().enumerate() {
            let response = body.as_ref().map_err(Failure::clone).and_then(|body| {
                let result = &body["results"][index];
                match result["type"].as_str() {
                    Some("ok") => Ok(&result["response"]["result"]),
                    Some("error") => Err(Failure::from_statement_error(&result["error"])),
                    _ => Err(Failure::new_malformed(&format!("result {index} is {result}"))),
                }
            });
            match request["batch"]["steps"].as_array() {
                None => statements.push(response.and_then(parse_rows)),
                Some(steps) => statements.extend(parse_batch(response, steps.len())),
            }
        }
        let baton = body.ok().and_then(|body| body["baton"].as_str().map(str::to_owned));
        PipelineResults { baton, statements }
    }
}

pub(super) fn parse_status(response: Response) -> Result<Bytes, Failure> {
    match response {
        Response::Success(body) => Ok(body),
        Response::Refused { status, code, message } => {
            Err(Failure { outcome: Outcome::Failed, status, text: format!("{code}: {message}") })
        }
        Response::Unknown { message } => {
            Err(Failure { outcome: Outcome::Unknown, status: 0, text: message })
        }
    }
}

/// A skipped step gets the failure of the step that caused the skip.
fn parse_batch(response: Result<&Value, Failure>, step_count: usize) -> Vec<StatementResult> {
    let mut results: Vec<StatementResult> = Vec::new();
    for index in 0..step_count {
        results.push(response.clone().and_then(|batch| {
            match (&batch["step_results"][index], &batch["step_errors"][index], results.last()) {
                (Value::Null, Value::Null, Some(Err(failure))) => Err(failure.clone()),
                (result, Value::Null, _) => parse_rows(result),
                (_, error, _) => Err(Failure::from_statement_error(error)),
            }
        }));
    }
    results
}

fn parse_rows(result: &Value) -> StatementResult {
    serde_json::from_value(result["rows"].clone())
        .map_err(|error| Failure::new_malformed(&format!("rows of a statement: {error}")))
}
