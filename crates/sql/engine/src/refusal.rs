//! The response to a request that continues a transaction and fails outside the engine.
//!
//! After an HTTP error some clients drop their baton, and run the rest of the transaction in autocommit
//! mode. So such a request gets status 200, its error as each result, and a baton that aborts the
//! transaction. Any node can build this response, since it needs no state of the database.

use std::fmt;
use std::sync::LazyLock;

use flotilla_hrana::{BoundedErrors, ResponseWriter, SqlSource, StreamRequest};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_sqlite::Session;
use memchr::memmem::Finder;
use serde::de::{DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserializer, Serialize};

use crate::baton::{ABORT_PREFIX, Baton, decode_transaction_baton, mark_transaction_as_aborted};
use crate::execution::AUTOCOMMIT_PROBE;
use crate::plan::{Plan, decode_pipeline};
use crate::sql::{StatementKind, split_statements};
use crate::{Endpoint, SessionState};

/// No further result is written past this size, since the sender may have no token.
const MAX_RESPONSE_BYTES: usize = 64 << 10;
/// A longer body is not examined for a COMMIT or ROLLBACK.
const MAX_TRANSACTION_END_BYTES: usize = 4 << 10;
/// A longer body is assumed to commit.
const MAX_DECODED_BYTES: usize = 64 << 10;

/// Returns the response to a request that failed with `code` and `message`, or `None` if an HTTP error
/// is safe or necessary. `body` may be truncated or invalid.
///
/// Unless its transaction `is_aborted` on its owner, a COMMIT or ROLLBACK gets a response too: after an HTTP error,
/// a client that keeps its baton would continue the transaction.
pub fn build_aborting_response(
    endpoint: Endpoint,
    body: &[u8],
    has_idempotency_key: bool,
    is_aborted: bool,
    code: &str,
    message: &str,
) -> Option<Vec<u8>> {
    let summary = may_have_baton(body).then(|| BodySummary::parse(body))?;
    let baton = mark_transaction_as_aborted(summary.baton.as_deref()?)?;
    // Status 200 is final for a request with a key, and another attempt at it may have committed.
    if has_idempotency_key && may_commit(endpoint, body) && !is_mutated(Mutation::AbortKeyedCommit)
    {
        return None;
    }
    if is_aborted && starts_with_transaction_end(endpoint, body) {
        return None;
    }
    Some(write_errors(endpoint, summary.request_count, code, message).finish(Some(&baton), None))
}

/// Starts a response with the error as the result of `request_count` requests.
pub fn write_errors(
    endpoint: Endpoint,
    request_count: usize,
    code: &str,
    message: &str,
) -> ResponseWriter {
    #[derive(Serialize)]
    struct Error<'a> {
        message: &'a str,
        code: &'a str,
    }

    let result_count = if endpoint == Endpoint::Cursor { 1 } else { request_count };
    let mut writer = endpoint.create_writer();
    for _ in 0..result_count {
        writer.write_error(&Error { message, code });
        if writer.get_size() > MAX_RESPONSE_BYTES {
            break;
        }
    }
    writer
}

/// Returns whether the baton of the request `body` is inside a transaction.
pub fn continues_transaction(body: &[u8]) -> bool {
    find_transaction_baton(body).is_some()
}

/// Like `continues_transaction`, for the end of a body. A string has its quotes escaped, so only a key can match.
pub(crate) fn ends_with_transaction_baton(suffix: &[u8]) -> bool {
    memchr::memmem::rfind(suffix, br#""baton""#)
        .is_some_and(|index| continues_transaction(&[b"{", &suffix[index..]].concat()))
}

/// Returns the baton of the request `body`, if it is inside a transaction.
pub fn find_transaction_baton(body: &[u8]) -> Option<String> {
    if !may_have_baton(body) {
        return None;
    }
    BodySummary::parse(body).baton.filter(|baton| decode_transaction_baton(baton).is_some())
}

/// Returns false only if the request `body` has no baton. It is much faster than parsing.
pub(crate) fn may_have_baton(body: &[u8]) -> bool {
    static NAME: LazyLock<Finder> = LazyLock::new(|| Finder::new("baton\""));
    static ASCII_ESCAPE: LazyLock<Finder> = LazyLock::new(|| Finder::new("\\u00"));
    let is_null = |index: usize| {
        let value = body[index + NAME.needle().len()..].strip_prefix(b":");
        value.is_some_and(|value| value.trim_ascii_start().starts_with(b"null"))
    };
    !NAME.find_iter(body).all(is_null) || ASCII_ESCAPE.find(body).is_some()
}

/// The transaction of such a request loses no statement, and has none left to autocommit. Its client
/// must be able to leave the transaction even if every request is refused.
fn starts_with_transaction_end(endpoint: Endpoint, body: &[u8]) -> bool {
    let kind = classify_first_statement(endpoint, body);
    matches!(kind, Some(StatementKind::Commit | StatementKind::Rollback))
}

pub fn starts_with_commit(endpoint: Endpoint, body: &[u8]) -> bool {
    classify_first_statement(endpoint, body) == Some(StatementKind::Commit)
}

/// Returns whether the request `body` may commit a change, and so must not run twice.
pub fn may_commit_changes(endpoint: Endpoint, body: &[u8]) -> bool {
    if continues_transaction(body) {
        return may_commit(endpoint, body);
    }
    body.len() > MAX_DECODED_BYTES
        || Plan::decode(endpoint, body).is_ok_and(|plan| plan.may_write())
}

/// Returns `None` for a long `body`. `close` counts as a ROLLBACK.
fn classify_first_statement(endpoint: Endpoint, body: &[u8]) -> Option<StatementKind> {
    if body.len() > MAX_TRANSACTION_END_BYTES {
        return None;
    }
    let pipeline = decode_pipeline(endpoint, body).ok()?;
    let source = match pipeline.requests.first() {
        Some(StreamRequest::Close) => return Some(StatementKind::Rollback),
        Some(StreamRequest::Execute(statement)) => Some(&statement.sql),
        Some(StreamRequest::Sequence(source)) => Some(source),
        Some(StreamRequest::Batch(steps)) => {
            steps.first().filter(|step| step.condition.is_none()).map(|step| &step.statement.sql)
        }
        _ => None,
    };
    let Some(SqlSource::Text(text)) = source else { return None };
    split_statements(text).next().map(StatementKind::classify)
}

/// Returns whether a request inside a transaction may commit. Any second statement may, since the
/// first can end the transaction.
fn may_commit(endpoint: Endpoint, body: &[u8]) -> bool {
    let decode_body = || decode_pipeline(endpoint, body).ok();
    let Some(pipeline) = (body.len() <= MAX_DECODED_BYTES).then(decode_body).flatten() else {
        return true;
    };
    let sources = pipeline.requests.iter().flat_map(|request| match request {
        StreamRequest::Execute(statement) => vec![&statement.sql],
        StreamRequest::Sequence(source) => vec![source],
        StreamRequest::Batch(steps) => steps.iter().map(|step| &step.statement.sql).collect(),
        _ => Vec::new(),
    });
    let mut sources = sources
        .filter(|source| !matches!(source, SqlSource::Text(text) if &**text == AUTOCOMMIT_PROBE));
    match (sources.next(), sources.next()) {
        (None, _) => false,
        (Some(SqlSource::Text(text)), None) => {
            let mut kinds = split_statements(text).map(StatementKind::classify);
            matches!(kinds.next(), Some(StatementKind::Commit | StatementKind::Savepoint))
                || kinds.next().is_some()
        }
        _ => true,
    }
}

/// What a baton shows to a node that cannot verify it.
pub struct BatonSummary {
    pub has_transaction: bool,
    /// Whether a statement could have another effect or result on a new stream.
    pub has_session: bool,
    /// Continues the stream after a request that failed, and may have consumed the baton.
    pub next_baton: Option<String>,
}

impl BatonSummary {
    /// Describes a stream of which only the URL is left.
    pub fn from_session(state: SessionState) -> Self {
        let has_session = state != SessionState::default();
        Self { has_transaction: state.has_transaction, has_session, next_baton: None }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim_start_matches(ABORT_PREFIX);
        let Baton { has_transaction, has_temporary_objects, session, .. } =
            Baton::decode_unchecked(text)?;
        let has_counters = !has_transaction && session != Session::default();
        Some(Self {
            has_transaction,
            has_session: has_temporary_objects || session.has_changed_pragmas() || has_counters,
            // Only temporary objects need the stream itself.
            next_baton: Some(match has_temporary_objects && !has_transaction {
                true => text.to_owned(),
                false => format!("{ABORT_PREFIX}{text}"),
            }),
        })
    }
}

/// What a body shows before its first syntax error or its end.
#[derive(Default)]
pub struct BodySummary {
    pub baton: Option<String>,
    pub is_truncated: bool,
    /// Includes a request that is incomplete.
    pub request_count: usize,
}

impl BodySummary {
    pub fn parse(body: &[u8]) -> Self {
        let mut summary = Self::default();
        // The parser reports a number that is cut after one of these as invalid.
        let length =
            body.iter().rposition(|byte| !b".+-eE".contains(byte)).map_or(0, |index| index + 1);
        let mut deserializer = serde_json::Deserializer::from_slice(&body[..length]);
        let result = BoundedErrors(&mut deserializer).deserialize_map(&mut summary);
        summary.is_truncated = result.is_err_and(|error| error.is_eof());
        summary
    }
}

impl<'de> Visitor<'de> for &mut BodySummary {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a request body")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        while let Some(name) = fields.next_key::<String>()? {
            match name.as_str() {
                "baton" => self.baton = fields.next_value()?,
                "requests" => fields.next_value_seed(ElementCounter(&mut self.request_count))?,
                _ => drop(fields.next_value::<IgnoredAny>()?),
            }
        }
        Ok(())
    }
}

struct ElementCounter<'a>(&'a mut usize);

impl<'de> DeserializeSeed<'de> for ElementCounter<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for ElementCounter<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        while let Some(element) = elements.next_element::<IgnoredAny>().transpose() {
            *self.0 += 1;
            element?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::Access;

    #[test]
    fn search_misses_no_spelling_of_a_baton() {
        for (body, expected) in [
            (r#"{"requests":[]}"#, false),
            (r#"{"baton": null,"requests":[]}"#, false),
            (r#"{"requests":[],"baton":"null"}"#, true),
            (r#"{"a":{"baton":null},"baton" : "a"}"#, true),
            (r#"{"b\u0061ton":"a"}"#, true),
        ] {
            assert_eq!(BodySummary::parse(body.as_bytes()).baton.is_some(), expected, "{body}");
            assert_eq!(may_have_baton(body.as_bytes()), expected, "{body}");
        }
    }

    #[test]
    fn every_prefix_of_a_body_is_truncated() {
        let body = r#"{"baton":"a","requests":[{"args":[-1.5e+21,2E-7,true,null,"é\u00e9"]}]}"#;
        for length in 0..=body.len() {
            let summary = BodySummary::parse(&body.as_bytes()[..length]);
            assert_eq!(summary.is_truncated, length < body.len(), "{length}");
        }
    }

    fn create_baton(has_transaction: bool) -> String {
        let baton = Baton {
            stream_id: [1; 16],
            nonce: [2; 8],
            has_transaction,
            has_temporary_objects: false,
            session: Default::default(),
        };
        baton.encode(7, Access::ReadWrite)
    }

    fn build_body(baton: &str, statements: &[&str]) -> String {
        let build_request = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
        let requests: Value = statements.iter().map(build_request).collect();
        format!(r#"{{"baton":"{baton}","requests":{requests}}}"#)
    }

    fn count_errors(body: &str) -> Option<usize> {
        let response =
            build_aborting_response(Endpoint::Pipeline, body.as_bytes(), false, true, "A", "b")?;
        let response: Value = serde_json::from_slice(&response).unwrap();
        assert_eq!(response["baton"], format!("!{}", create_baton(true)));
        let results = response["results"].as_array().unwrap();
        let expected = json!({"type": "error", "error": {"code": "A", "message": "b"}});
        assert!(results.iter().all(|result| *result == expected));
        Some(results.len())
    }

    #[test]
    fn only_a_transaction_that_loses_a_statement_is_aborted() {
        let baton = create_baton(true);
        assert_eq!(count_errors(&build_body(&baton, &["DELETE FROM t", "COMMIT"])), Some(2));
        assert_eq!(count_errors(&build_body(&baton, &["ROLLBACK TO a"])), Some(1));
        assert_eq!(count_errors(&build_body(&format!("!{baton}"), &["SELECT 1"])), Some(1));
        assert_eq!(count_errors(&build_body(&baton, &["COMMIT", "SELECT 1"])), None);
        assert_eq!(count_errors(&build_body(&baton, &["rollback;"])), None);
        for baton in [&create_baton(false), "", "invalid"] {
            assert_eq!(count_errors(&build_body(baton, &["DELETE FROM t"])), None);
        }
    }

    #[test]
    fn request_with_a_key_gets_status_200_only_if_no_attempt_can_commit() {
        let is_aborted = |body: &str| {
            build_aborting_response(Endpoint::Pipeline, body.as_bytes(), true, true, "A", "b")
                .is_some()
        };
        let baton = create_baton(true);
        let body = build_body(&baton, &["DELETE FROM t"]);
        assert!(is_aborted(&body));
        assert!(!is_aborted(&body[..body.len() - 2]));
        for statements in [
            &["DELETE FROM t", "COMMIT"][..],
            &["INSERT OR ROLLBACK INTO t VALUES (1)", "DELETE FROM t"],
            &["RELEASE outermost"],
        ] {
            assert!(!is_aborted(&build_body(&baton, statements)), "{statements:?}");
        }
    }

    #[test]
    fn truncated_or_invalid_body_gets_an_error_for_each_request_that_it_shows() {
        let body = build_body(&create_baton(true), &["first", "second", "third"]);
        assert_eq!(count_errors(&body[..body.find("cond").unwrap()]), Some(2));
        assert_eq!(count_errors(&body.replace("first", r"\ud800")), Some(3));
        assert_eq!(count_errors(&body[..20]), None);
    }

    #[test]
    fn response_is_bounded() {
        let error_count = count_errors(&build_body(&create_baton(true), &[""; 10_000])).unwrap();
        assert!((100..2000).contains(&error_count), "{error_count}");
    }
}
