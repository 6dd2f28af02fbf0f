//! Hrana pipelines in the form that `@libsql/client` sends over HTTP, and their responses.

use std::fmt::Write;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use serde::Deserialize;

use super::{Failure, Outcome};
use crate::data::content::Payload;

pub enum Argument {
    /// Sent as a float, as JavaScript numbers are. It must be less than 2^53.
    Number(u64),
    Payload(Payload),
}

pub struct Statement<'a> {
    sql: &'a str,
    arguments: Vec<Argument>,
}

impl<'a> Statement<'a> {
    pub fn new(sql: &'a str, arguments: Vec<Argument>) -> Self {
        Self { sql, arguments }
    }
}

pub fn encode_sql(statements: &[&str]) -> Bytes {
    let statements: Vec<_> = statements.iter().map(|sql| Statement::new(sql, Vec::new())).collect();
    encode_statements(&statements)
}

/// Encodes one statement as `client.execute` does, and several as `client.batch(.., "write")`.
pub fn encode_statements(statements: &[Statement]) -> Bytes {
    let mut body = String::with_capacity(statements.len() * 6500 + 1000);
    write_pipeline(&mut body, statements).expect("writing to a String cannot fail");
    body.into()
}

/// Encodes `statements` as separate requests on the stream of `baton`, or on a new one.
pub fn encode_stream_request(
    baton: Option<&str>,
    statements: &[Statement],
    closes_stream: bool,
) -> Bytes {
    let encode_execute = |statement| {
        let mut request = String::new();
        write_execute(&mut request, statement).expect("writing to a String cannot fail");
        request
    };
    let close = closes_stream.then(|| r#"{"type":"close"}"#.to_owned());
    let requests = statements.iter().map(encode_execute).chain(close).collect::<Vec<_>>().join(",");
    let baton = baton.map_or_else(|| "null".to_owned(), quote_text);
    format!(r#"{{"baton":{baton},"requests":[{requests}]}}"#).into()
}

fn write_execute(body: &mut String, statement: &Statement) -> std::fmt::Result {
    write!(body, r#"{{"type":"execute","stmt":{{"sql":{},"#, quote_text(statement.sql))?;
    write_arguments(body, &statement.arguments)?;
    body.write_str("}}")
}

fn write_pipeline(body: &mut String, statements: &[Statement]) -> std::fmt::Result {
    body.push_str(r#"{"requests":["#);
    if let [statement] = statements {
        write_execute(body, statement)?;
    } else {
        write_batch(body, statements)?;
    }
    body.write_str(r#",{"type":"close"}]}"#)
}

fn write_batch(body: &mut String, statements: &[Statement]) -> std::fmt::Result {
    const NO_ARGUMENTS: &str = r#""args":[],"named_args":[],"want_rows":false"#;
    let mut stored_texts = Vec::new();
    for Statement { sql, .. } in statements {
        if !stored_texts.contains(sql) {
            let (sql_id, text) = (stored_texts.len(), quote_text(sql));
            write!(body, r#"{{"type":"store_sql","sql_id":{sql_id},"sql":{text}}},"#)?;
            stored_texts.push(sql);
        }
    }
    body.push_str(r#"{"type":"batch","batch":{"steps":["#);
    write!(body, r#"{{"stmt":{{"sql":"BEGIN IMMEDIATE",{NO_ARGUMENTS}}}}}"#)?;
    for (previous_step, statement) in statements.iter().enumerate() {
        let sql_id = stored_texts.iter().take_while(|sql| **sql != statement.sql).count();
        write!(body, r#",{{"condition":{{"type":"ok","step":{previous_step}}},"#)?;
        write!(body, r#""stmt":{{"sql_id":{sql_id},"#)?;
        write_arguments(body, &statement.arguments)?;
        body.push_str("}}");
    }
    let (last_step, commit_step) = (statements.len(), statements.len() + 1);
    write!(body, r#",{{"condition":{{"type":"ok","step":{last_step}}},"#)?;
    write!(body, r#""stmt":{{"sql":"COMMIT",{NO_ARGUMENTS}}}}}"#)?;
    write!(
        body,
        r#",{{"condition":{{"type":"not","cond":{{"type":"ok","step":{commit_step}}}}},"#
    )?;
    write!(body, r#""stmt":{{"sql":"ROLLBACK",{NO_ARGUMENTS}}}}}]}}}}"#)
}

fn write_arguments(body: &mut String, arguments: &[Argument]) -> std::fmt::Result {
    body.push_str(r#""args":["#);
    for (index, argument) in arguments.iter().enumerate() {
        if index > 0 {
            body.push(',');
        }
        // Generated payloads contain no character that JSON escapes.
        match argument {
            Argument::Number(value) => write!(body, r#"{{"type":"float","value":{value}}}"#)?,
            Argument::Payload(Payload::Text(text)) => {
                write!(body, r#"{{"type":"text","value":"{text}"}}"#)?
            }
            Argument::Payload(Payload::Blob(base64)) => {
                write!(body, r#"{{"type":"blob","base64":"{base64}"}}"#)?
            }
        }
    }
    body.write_str(r#"],"named_args":[],"want_rows":true"#)
}

fn quote_text(text: &str) -> String {
    serde_json::to_string(text).expect("a string is serializable")
}

/// A value of a row. The workload stores no floats.
#[derive(Debug, Deserialize)]
pub struct Value {
    #[serde(rename = "type")]
    kind: ValueKind,
    #[serde(alias = "base64", default)]
    pub value: String,
}

#[derive(Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ValueKind {
    Null,
    Integer,
    Text,
    Blob,
}

impl Value {
    pub fn is_null(&self) -> bool {
        self.kind == ValueKind::Null
    }

    pub fn parse_integer<T: FromStr>(&self) -> Result<T> {
        let integer = self.value.parse().ok().filter(|_| self.kind == ValueKind::Integer);
        integer.with_context(|| format!("{:?} {:.40} is no valid integer", self.kind, self.value))
    }

    pub fn into_payload(self) -> Result<Payload> {
        match self.kind {
            ValueKind::Text => Ok(Payload::Text(self.value)),
            ValueKind::Blob => Ok(Payload::Blob(self.value)),
            kind => bail!("the payload has type {kind:?}, expected text or a blob"),
        }
    }
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct StatementResult {
    pub rows: Vec<Vec<Value>>,
    pub affected_row_count: u64,
    step_results: Vec<Option<StatementResult>>,
    step_errors: Vec<Option<ErrorBody>>,
}

/// An error of Hrana or of the admin API.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct ErrorBody {
    pub message: String,
    pub code: Option<String>,
}

impl ErrorBody {
    pub fn into_failure(self, status: u16) -> Failure {
        let code = self.code.unwrap_or_default();
        let outcome = if code == "OUTCOME_UNKNOWN" { Outcome::Unknown } else { Outcome::Refused };
        Failure::new(outcome, format!("{status} {code}"), self.message)
    }
}

#[derive(Deserialize)]
struct PipelineResponse {
    baton: Option<String>,
    results: Vec<RequestResult>,
}

#[derive(Deserialize)]
struct RequestResult {
    response: Option<RequestResponse>,
    error: Option<ErrorBody>,
}

#[derive(Deserialize)]
struct RequestResponse {
    result: Option<StatementResult>,
}

fn create_malformed_failure(message: impl ToString) -> Failure {
    Failure::new(Outcome::Wrong, "malformed", message)
}

type StreamResults = (Option<String>, Result<Vec<StatementResult>, Failure>);

/// Returns the baton, and the results of the statements that were given to `encode_stream_request`.
pub fn decode_stream_results(
    body: &[u8],
    statement_count: usize,
) -> Result<StreamResults, Failure> {
    let PipelineResponse { baton, results } =
        serde_json::from_slice(body).map_err(create_malformed_failure)?;
    let mut results = results.into_iter();
    let decode_result = |_| match results.next() {
        Some(RequestResult { error: Some(error), .. }) => Err(error.into_failure(200)),
        request => request
            .and_then(|request| request.response?.result)
            .ok_or_else(|| create_malformed_failure("a statement has no result")),
    };
    Ok((baton, (0..statement_count).map(decode_result).collect()))
}

/// Returns one result for each statement that was given to `encode_statements`. There is at least
/// one.
pub fn decode_results(body: &[u8]) -> Result<Vec<StatementResult>, Failure> {
    let response: PipelineResponse =
        serde_json::from_slice(body).map_err(create_malformed_failure)?;
    for request in response.results {
        if let Some(error) = request.error {
            return Err(error.into_failure(200));
        }
        let Some(mut result) = request.response.and_then(|response| response.result) else {
            continue;
        };
        if let Some(error) = result.step_errors.drain(..).flatten().next() {
            return Err(error.into_failure(200));
        }
        if result.step_results.is_empty() {
            return Ok(vec![result]);
        }
        // BEGIN, the statements and COMMIT have results, and ROLLBACK has none.
        let mut steps = result.step_results;
        if steps.len() < 4
            || steps.pop().flatten().is_some()
            || steps.iter().any(|step| step.is_none())
        {
            return Err(create_malformed_failure("a batch without errors skipped a step"));
        }
        steps.pop();
        return Ok(steps.into_iter().skip(1).flatten().collect());
    }
    Err(create_malformed_failure("the response has no statement result"))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn batch_commits_after_its_last_statement_and_otherwise_rolls_back() {
        let body = encode_sql(&["SELECT \"a\"", "SELECT 2", "SELECT \"a\""]);
        let body: serde_json::Value = serde_json::from_slice(&body).unwrap();
        assert_eq!(body["requests"][0]["sql"], "SELECT \"a\"");
        let steps = &body["requests"][2]["batch"]["steps"];
        assert_eq!(steps[3]["stmt"]["sql_id"], 0);
        assert_eq!(steps[4]["stmt"]["sql"], "COMMIT");
        assert_eq!(steps[4]["condition"], json!({"type": "ok", "step": 3}));
        assert_eq!(steps[5]["condition"]["cond"], json!({"type": "ok", "step": 4}));
        assert_eq!(body["requests"][3], json!({"type": "close"}));
    }

    #[test]
    fn batch_succeeds_only_if_its_commit_step_does() {
        let decode = |results, errors| {
            let result = json!({"step_results": results, "step_errors": errors});
            let body = json!({"results": [{"response": {}}, {"response": {"result": result}}]});
            let results = decode_results(body.to_string().as_bytes());
            results.map(|results| results.len()).map_err(|failure| failure.outcome)
        };
        assert_eq!(decode(json!([{}, {}, {}, {}, null]), json!([])), Ok(2));
        assert_eq!(decode(json!([{}, {}, {}, null, {}]), json!([])), Err(Outcome::Wrong));
        let errors = json!([null, null, null, {"message": "full", "code": "SQLITE_FULL"}, null]);
        assert_eq!(decode(json!([{}, {}, {}, null, {}]), errors), Err(Outcome::Refused));
    }
}
