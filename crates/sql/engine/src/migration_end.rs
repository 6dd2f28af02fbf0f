//! Recognizes the requests with which `migrate()` of a libSQL replica ends, after its COMMIT. The client reports their
//! error as that of the migration, and then never releases its connection (journal/bugs/replica-migration-refused.md).

use flotilla_hrana::{SqlSource, StreamRequest};

use crate::Endpoint;
use crate::plan::decode_pipeline;

const MAX_BODY_BYTES: usize = 1 << 10;
const DESCRIBED_SQL: &str = "PRAGMA foreign_keys=on";
const EXECUTED_SQL: &str = "PRAGMA foreign_keys = ON;";

/// Returns whether `body` only describes or runs that pragma, as the client does.
pub fn is_migration_end(endpoint: Endpoint, body: &[u8]) -> bool {
    use StreamRequest::{Batch, Close, Describe, GetAutocommit};
    let has_text = |source: &SqlSource, expected: &str| matches!(source, SqlSource::Text(text) if &**text == expected);
    body.len() <= MAX_BODY_BYTES
        && memchr::memmem::find(body, b"foreign_keys").is_some()
        && decode_pipeline(endpoint, body).is_ok_and(|pipeline| match &pipeline.requests[..] {
            [Describe(source)] => has_text(source, DESCRIBED_SQL),
            [Batch(steps), GetAutocommit, Close] => {
                matches!(&steps[..], [step] if has_text(&step.statement.sql, EXECUTED_SQL))
            }
            _ => false,
        })
}
