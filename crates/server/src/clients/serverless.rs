//! `@tursodatabase/serverless` and its Python port, which drop their baton after any HTTP error. They are recognized by
//! the start and end of their bodies.
//!
//! A session URL keeps their transaction and pragmas. Status 200 also keeps temporary objects and counters, and
//! shows them the error's code (journal/bugs/serverless-session-after-refusal.md).

use flotilla_engine::{
    BatonSummary, BodySummary, Endpoint, SessionState, starts_with_commit, write_errors,
};
use flotilla_node::{ErrorCode, NodeError};

/// What follows the baton. The client sends no `execute` request.
const REQUEST_PREFIXES: [&[u8]; 5] = [
    br#","batch":{"steps":[{"stmt":{"sql":"#,
    br#","requests":[{"type":"batch","#,
    br#","requests":[{"type":"describe","#,
    br#","requests":[{"type":"sequence","#,
    br#","requests":[{"type":"get_autocommit"}"#,
];
const PIPELINE_SUFFIX: &[u8] = br#"{"type":"get_autocommit"}]}"#;
const CURSOR_SUFFIX: &[u8] = br#""want_rows":false},"condition":{"type":"is_autocommit"}}]}}"#;
const ROLLBACK_SUFFIX: &[u8] =
    br#","requests":[{"type":"sequence","sql":"ROLLBACK"},{"type":"get_autocommit"}]}"#;

pub fn is_serverless_body(body: &[u8]) -> bool {
    (has_suffix(body, PIPELINE_SUFFIX) || has_suffix(body, CURSOR_SUFFIX)) && has_known_start(body)
}

/// Returns the response that keeps the client's session after the request `body` has failed, or `None` if
/// the general rules of `build_aborting_response` lose nothing. `body` may be truncated.
pub fn build_session_response(
    endpoint: Endpoint,
    body: &[u8],
    session: SessionState,
    error: &NodeError,
) -> Option<Vec<u8>> {
    // A client that kept an invalid baton would never recover.
    if !has_known_start(body) || error.code == ErrorCode::BatonInvalid {
        return None;
    }
    let summary = BodySummary::parse(body);
    let baton = match &summary.baton {
        Some(text) => BatonSummary::parse(text)?,
        None => BatonSummary::from_session(session),
    };
    let is_commit = baton.has_transaction && starts_with_commit(endpoint, body);
    // Of an HTTP error the client shows only the status, which says too little about a failed constraint.
    let needs_results = baton.has_session || is_commit || error.code == ErrorCode::SqliteConstraint;
    if !(is_serverless_body(body) || summary.is_truncated) || !needs_results {
        return None;
    }
    // After an error of `get_autocommit` the client keeps its previous answer, and may omit the BEGIN of a batch.
    let reports_autocommit = !baton.has_transaction
        && endpoint == Endpoint::Pipeline
        && has_suffix(body, PIPELINE_SUFFIX);
    let error_count = summary.request_count.saturating_sub(reports_autocommit.into());
    let mut writer = write_errors(endpoint, error_count, error.code.get_name(), &error.message);
    if reports_autocommit {
        writer.write_autocommit(true);
    }
    Some(writer.finish(baton.next_baton.as_deref(), None))
}

/// Returns the response to a refused ROLLBACK, which has its effect since the client then drops the transaction's baton.
/// Its error would replace that of the COMMIT before it, which may have taken effect.
pub fn build_rollback_response(
    body: &[u8],
    session: SessionState,
    database_url: &str,
) -> Option<Vec<u8>> {
    (session.has_transaction && body.ends_with(ROLLBACK_SUFFIX) && has_known_start(body)).then(
        || {
            let mut writer = Endpoint::Pipeline.create_writer();
            writer.write_empty_result("sequence");
            writer.write_autocommit(true);
            writer.finish(None, Some(&session.end_transaction().format_url(database_url)))
        },
    )
}

fn has_known_start(body: &[u8]) -> bool {
    let skip_baton = || {
        let value = strip_prefix(body, br#"{"baton":"#)?;
        strip_prefix(value, b"null").or_else(|| {
            let text = strip_prefix(value, b"\"")?;
            Some(&text[memchr::memchr(b'"', text)? + 1..])
        })
    };
    skip_baton().is_some_and(|rest| {
        REQUEST_PREFIXES.iter().any(|prefix| strip_prefix(rest, prefix).is_some())
    })
}

fn strip_prefix<'a>(body: &'a [u8], prefix: &[u8]) -> Option<&'a [u8]> {
    let mut bytes = body.iter();
    accept_bytes(&mut bytes, prefix.iter()).then_some(bytes.as_slice())
}

fn has_suffix(body: &[u8], suffix: &[u8]) -> bool {
    accept_bytes(&mut body.iter().rev(), suffix.iter().rev())
}

/// Skips single spaces, which the Python client writes after each comma and colon.
fn accept_bytes<'a, 'b>(
    bytes: &mut impl Iterator<Item = &'a u8>,
    mut expected: impl Iterator<Item = &'b u8>,
) -> bool {
    expected.all(|expected| bytes.take(2).find(|&&byte| byte != b' ') == Some(expected))
}
