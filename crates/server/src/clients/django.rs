//! `django-libsql-backend` loses writes before they reach a server, so its transactions, migrations and model
//! updates are refused (journal/session-url.md).

use flotilla_node::ErrorCode;
use memchr::memmem;

use crate::error::ApiError;

const REFUSED_PREFIXES: [&[u8]; 3] = [
    // An `atomic()` block. No other client sends this pragma here, where it has no effect.
    br#"{"batch": {"steps": [{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": "PRAGMA foreign_keys = ON"}}, "#,
    // One of these precedes every migration, which would otherwise run and not be recorded.
    br#"{"stmt": {"sql": "CREATE TABLE \"django_migrations\""#,
    br#"{"stmt": {"sql": "SELECT \"django_migrations\"."#,
];
const STATEMENT_PREFIX: &[u8] = br#"{"stmt": {"sql": ""#;
const BATCH_PREFIX: &[u8] = br#"{"batch": {"steps": ["#;
const ARGUMENTS_PREFIX: &[u8] = br#"", "args": ["#;
const WRITE_PREFIXES: [&[u8]; 3] = [br#"INSERT INTO \""#, br#"UPDATE \""#, br#"DELETE FROM \""#];
/// The second restores a default, which no other client does on a new stream.
const STREAM_START: [&str; 2] = ["PRAGMA foreign_keys = ON", "PRAGMA legacy_alter_table = OFF"];
/// That of `atomic()` has no space.
const IMPLICIT_BEGIN: &str = "BEGIN ";
const BLOB_PREFIX: &[u8] = br#"{"type":"blob","base64":""#;

/// Refuses the backend's writes. `body` is of version 1, and from Python's standard library.
pub fn check_request(body: &[u8]) -> Result<(), ApiError> {
    if REFUSED_PREFIXES.iter().any(|prefix| body.starts_with(prefix)) || is_model_write(body) {
        return Err(create_refusal());
    }
    Ok(())
}

/// Returns whether `body` is the backend's `executemany`: several steps with one SQL text and without conditions.
pub fn is_repeated_statement(body: &[u8]) -> bool {
    let find_step_prefix = || {
        let steps = body.strip_prefix(BATCH_PREFIX)?;
        Some(&steps[..memmem::find(steps, ARGUMENTS_PREFIX)? + ARGUMENTS_PREFIX.len()])
    };
    // A string has its quotes escaped, so only keys match.
    let count_matches = |text: &[u8]| memmem::find_iter(body, text).count();
    find_step_prefix().is_some_and(|prefix| {
        let step_count = count_matches(br#""stmt": "#);
        step_count > 1
            && count_matches(prefix) == step_count
            && count_matches(br#""condition": "#) == 0
    })
}

fn create_refusal() -> ApiError {
    let message = "django-libsql-backend loses writes and ignores rollbacks; install the package flotilla_db \
                   from clients/python, and set ENGINE to \"flotilla_db.django\"";
    ApiError::new(ErrorCode::UnsafeRequest, message)
}

/// Recognizes the backend on a WebSocket stream of Python's `libsql-client`.
#[derive(Default)]
pub struct StreamCheck {
    statement_count: u8,
    has_other_start: bool,
}

impl StreamCheck {
    /// Refuses the transaction that the client begins for a write outside `atomic()`, which Django never commits.
    pub fn check_statement(
        &mut self,
        find_sql: impl FnOnce() -> Option<String>,
    ) -> Result<(), ApiError> {
        if self.has_other_start {
            return Ok(());
        }
        let sql = find_sql().unwrap_or_default();
        match STREAM_START.get(usize::from(self.statement_count)) {
            Some(expected) => {
                self.has_other_start = sql != *expected;
                self.statement_count += 1;
                Ok(())
            }
            None if sql == IMPLICIT_BEGIN => Err(create_refusal()),
            None => Ok(()),
        }
    }
}

/// The backend sends wrong SQL for some expressions, and a write with RETURNING outside its `atomic()` block. Django
/// quotes the table, and qualifies columns with it.
fn is_model_write(body: &[u8]) -> bool {
    let find_table = || {
        let sql = body.strip_prefix(STATEMENT_PREFIX)?;
        let rest = WRITE_PREFIXES.iter().find_map(|prefix| sql.strip_prefix(*prefix))?;
        Some(rest.split_at(memchr::memchr(b'"', rest)?))
    };
    find_table()
        .is_some_and(|(table, rest)| memmem::find(rest, &[table, br#"".\""#].concat()).is_some())
}

/// Repeats each blob of `response` as padded base64 in the field `value`, without which the backend reads NULL. Returns `None` if it has no blob.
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

    #[test]
    fn only_one_statement_without_conditions_counts_as_repeated() {
        let step = r#"{"stmt": {"sql": "DELETE FROM a", "args": []}}"#;
        let conditional_step = step.replace("}}", r#"}, "condition": {"type": "ok", "step": 0}}"#);
        for (steps, expected) in [
            (&[step, step, step][..], true),
            (&[step], false),
            (&[step, step, &step.replace(" a", " ab")], false),
            (&[step, &conditional_step], false),
        ] {
            let body = format!(r#"{{"batch": {{"steps": [{}]}}}}"#, steps.join(", "));
            assert_eq!(is_repeated_statement(body.as_bytes()), expected, "{body}");
        }
    }
}
