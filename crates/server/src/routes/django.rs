//! What `django-libsql-backend` needs beyond version 1 of Hrana (journal/stock-client-errors.md).

use std::time::Duration;

use axum::http::header::USER_AGENT;
use axum::http::{HeaderMap, StatusCode};
use flotilla_node::ErrorCode;
use memchr::memmem;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout_at};

use crate::error::ApiError;
use crate::limits::MAX_REQUEST_BYTES;

/// No other client sends this pragma here, where it has no effect.
const TRANSACTION_PREFIX: &[u8] = br#"{"batch": {"steps": [{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": "PRAGMA foreign_keys = ON"}}, "#;
const TRANSACTION_SUFFIX: &[u8] = br#", {"stmt": {"sql": "COMMIT"}}]}}"#;
const BLOB_PREFIX: &[u8] = br#"{"type":"blob","base64":""#;

/// The status of a transaction that has failed. For 400 the client raises `IntegrityError`, which applications catch
/// around an inner block. Any statement may be that of an outer block, which must not continue without it.
pub const TRANSACTION_ERROR_STATUS: StatusCode = StatusCode::CONFLICT;

/// Below the client's default timeout of 30 s. After that timeout it stays in its transaction, and never sends later
/// writes. After an HTTP error it leaves the transaction.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(25);

/// Returns the result of `execution`, or `OUTCOME_UNKNOWN` once the request is `TRANSACTION_TIMEOUT` old.
pub async fn limit_transaction_time<T>(
    start_time: Instant,
    execution: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    timeout_at(start_time + TRANSACTION_TIMEOUT, execution).await.unwrap_or_else(|_| {
        let message = format!(
            "the transaction had no result after {TRANSACTION_TIMEOUT:?}, and may still commit"
        );
        Err(ApiError::new(ErrorCode::OutcomeUnknown, message))
    })
}

/// Returns whether `body` is an `atomic()` block. It has no conditions, and the client ignores its errors.
pub fn is_transaction(body: &[u8]) -> bool {
    body.starts_with(TRANSACTION_PREFIX) && body.ends_with(TRANSACTION_SUFFIX)
}

/// Returns `batch` with each step conditional on the success of the one before it.
pub fn chain_steps(batch: &RawValue) -> Result<String, String> {
    #[derive(Deserialize)]
    struct Batch<'a> {
        #[serde(borrow)]
        steps: Vec<Step<'a>>,
    }

    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Step<'a> {
        #[serde(borrow)]
        stmt: &'a RawValue,
    }

    let Batch { steps } = serde_json::from_str(batch.get()).map_err(|error| error.to_string())?;
    let mut output = r#"{"steps":["#.to_owned();
    for (index, Step { stmt }) in steps.iter().enumerate() {
        output += &match index.checked_sub(1) {
            None => format!(r#"{{"stmt":{stmt}}}"#),
            Some(step) => {
                format!(r#",{{"condition":{{"type":"ok","step":{step}}},"stmt":{stmt}}}"#)
            }
        };
        if output.len() > MAX_REQUEST_BYTES {
            return Err(format!(
                "with its conditions, the batch exceeds {MAX_REQUEST_BYTES} bytes"
            ));
        }
    }
    Ok(output + "]}")
}

/// The client has the default user agent of its HTTP library. Other users of that ignore the added field.
pub fn needs_blob_values(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_some_and(|value| value.as_bytes().starts_with(b"Python-urllib/"))
}

/// Repeats each blob of `response` as padded base64 in the field `value`. Returns `None` if it has no blob.
///
/// A string has its quotes escaped, so only a blob starts with `BLOB_PREFIX`.
pub fn add_blob_values(response: &[u8]) -> Option<Vec<u8>> {
    let (mut output, mut copied_length) = (Vec::new(), 0);
    for offset in memmem::find_iter(response, BLOB_PREFIX) {
        let start = offset + BLOB_PREFIX.len();
        let end = start + memchr::memchr(b'"', &response[start..])?;
        output.extend_from_slice(&response[copied_length..end]);
        output.extend_from_slice(br#"","value":""#);
        output.extend_from_slice(&response[start..end]);
        output.extend(std::iter::repeat_n(b'=', (4 - (end - start) % 4) % 4));
        copied_length = end;
    }
    (copied_length > 0).then(|| [&output, &response[copied_length..]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_transaction_fails_before_the_timeout_of_the_client() {
        for (duration_seconds, expected_code) in [(20, None), (60, Some(ErrorCode::OutcomeUnknown))]
        {
            let start_time = Instant::now();
            let execution = async {
                tokio::time::sleep(Duration::from_secs(duration_seconds)).await;
                Ok(())
            };
            let result = limit_transaction_time(start_time, execution).await;
            assert_eq!(result.err().map(|error| error.0.code), expected_code);
            assert!(start_time.elapsed() < Duration::from_secs(30));
        }
    }
}
