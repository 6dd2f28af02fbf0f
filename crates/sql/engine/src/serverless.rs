//! The failures that `@tursodatabase/serverless` and its Python port must get with status 200 (journal/bugs/serverless-session-after-refusal.md
//! and journal/bugs/serverless-rollback-hides-outcome.md).
//!
//! After an HTTP error it silently continues on a new stream. It is recognized by the start and end of its bodies, so that
//! other clients keep their HTTP status.

use flotilla_hrana::ErrorCode;
use flotilla_sqlite::Session;

use crate::Endpoint;
use crate::baton::{ABORT_PREFIX, Baton, ROLLBACK_PREFIX};
use crate::refusal::{BodySummary, classify_first_statement, write_errors};
use crate::sql::StatementKind;

const BATON_PREFIX: &[u8] = br#"{"baton":""#;
/// What follows the baton. The client sends no `execute` request.
const REQUEST_PREFIXES: [&[u8]; 5] = [
    br#"","batch":{"steps":[{"stmt":{"sql":"#,
    br#"","requests":[{"type":"batch","#,
    br#"","requests":[{"type":"describe","#,
    br#"","requests":[{"type":"sequence","#,
    br#"","requests":[{"type":"get_autocommit"}"#,
];
const PIPELINE_SUFFIX: &[u8] = br#"{"type":"get_autocommit"}]}"#;
const CURSOR_SUFFIX: &[u8] = br#""want_rows":false},"condition":{"type":"is_autocommit"}}]}}"#;
const ROLLBACK_SUFFIX: &[u8] =
    br#","requests":[{"type":"sequence","sql":"ROLLBACK"},{"type":"get_autocommit"}]}"#;

/// Returns the response that keeps the client's session after the request `body` has failed, or `None` if
/// the general rules of `build_aborting_response` lose nothing. `body` may be truncated.
pub fn build_session_response(
    endpoint: Endpoint,
    body: &[u8],
    code: ErrorCode,
    message: &str,
) -> Option<Vec<u8>> {
    // A client that kept an invalid baton would never recover.
    if !has_known_start(body) || code == ErrorCode::BatonInvalid {
        return None;
    }
    let summary = BodySummary::parse(body);
    if !(has_suffix(body, PIPELINE_SUFFIX)
        || has_suffix(body, CURSOR_SUFFIX)
        || summary.is_truncated)
    {
        return None;
    }
    let text = summary.baton.as_deref()?.trim_start_matches(ABORT_PREFIX);
    let build_response = |baton: &str, is_autocommit: bool| {
        // After an error of `get_autocommit` the client keeps its previous answer, and may omit the BEGIN of a batch.
        let reports_autocommit =
            is_autocommit && endpoint == Endpoint::Pipeline && has_suffix(body, PIPELINE_SUFFIX);
        let error_count = summary.request_count.saturating_sub(reports_autocommit.into());
        let mut writer = write_errors(endpoint, error_count, code.get_name(), message);
        if reports_autocommit {
            writer.write_autocommit(true);
        }
        writer.finish(Some(baton))
    };
    if text.starts_with(ROLLBACK_PREFIX) {
        return Some(build_response(text, true));
    }
    let baton = Baton::decode_unchecked(text)?;
    let has_counters = !baton.has_transaction && baton.session != Session::default();
    // On a new stream, a repeated `commit()` would succeed without the writes.
    let is_commit = baton.has_transaction
        && classify_first_statement(endpoint, body) == Some(StatementKind::Commit);
    if !baton.has_settings() && !has_counters && !is_commit {
        return None;
    }
    // The request may have consumed the baton. Only temporary objects need the stream itself.
    let next_baton = match baton.has_temporary_objects && !baton.has_transaction {
        true => text.to_owned(),
        false => format!("{ABORT_PREFIX}{text}"),
    };
    Some(build_response(&next_baton, !baton.has_transaction))
}

/// Returns whether `body` is the ROLLBACK with which `transaction()` follows a failure. An error of it would replace
/// that of the COMMIT, which may have taken effect, and the client would never send another ROLLBACK.
pub fn is_rollback_of_lost_stream(body: &[u8]) -> bool {
    body.strip_suffix(ROLLBACK_SUFFIX).is_some_and(|prefix| {
        prefix == br#"{"baton":null"# || parse_transaction_baton(prefix).is_some()
    })
}

/// Returns the response in place of any failure of such a ROLLBACK, after which the client reports its first error.
pub fn build_rollback_response(body: &[u8]) -> Vec<u8> {
    let mut writer = Endpoint::Pipeline.create_writer();
    let baton = body.strip_suffix(ROLLBACK_SUFFIX).and_then(parse_transaction_baton);
    // Only the owner can encode the same settings without a transaction.
    let baton = baton.filter(|(_, baton)| baton.has_settings());
    writer.write_empty_result("sequence");
    writer.write_autocommit(true);
    writer.finish(baton.map(|(text, _)| format!("{ROLLBACK_PREFIX}{text}")).as_deref())
}

fn has_known_start(body: &[u8]) -> bool {
    let Some(rest) = strip_prefix(body, BATON_PREFIX) else { return false };
    let Some(baton_length) = memchr::memchr(b'"', rest) else { return false };
    REQUEST_PREFIXES.iter().any(|prefix| strip_prefix(&rest[baton_length..], prefix).is_some())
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

fn parse_transaction_baton(body_prefix: &[u8]) -> Option<(&str, Baton)> {
    let text = str::from_utf8(body_prefix.strip_prefix(BATON_PREFIX)?.strip_suffix(b"\"")?).ok()?;
    let text = text.strip_prefix(ABORT_PREFIX).unwrap_or(text);
    let baton = Baton::decode_unchecked(text)?;
    baton.has_transaction.then_some((text, baton))
}
