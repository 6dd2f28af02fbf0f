//! The expected results of one stream: those of a new connection to its database's own file.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::templates::{ENDLESS_QUERY, STREAM_STATE};
use crate::reference::{Reference, compare_results, decode_result};

pub struct ReferenceStream {
    reference: Reference,
    keeps_connection: bool,
    /// Plans then depend on when the connection next parses its schema, so they are not compared.
    has_changed_statistics: bool,
}

impl ReferenceStream {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self {
            reference: Reference::open_file(path, "MEMORY")?,
            keeps_connection: false,
            has_changed_statistics: false,
        })
    }

    /// Runs `request`, and compares its results with the Hrana result of a batch that has a step for each
    /// statement. Returns the number of statements that failed.
    pub fn check_batch(&mut self, request: &[String], batch: &Value) -> Result<usize> {
        self.keeps_connection |= STREAM_STATE.contains(&&*request.join(" | "));
        let mut error_count = 0;
        for (index, sql) in request.iter().enumerate() {
            let error = &batch["step_errors"][index];
            let actual = decode_result(&batch["step_results"][index], error);
            error_count += usize::from(actual.is_err());
            self.has_changed_statistics |=
                sql.starts_with("ANALYZE") || sql.contains("sqlite_stat");
            if sql.contains(ENDLESS_QUERY) && !self.reference.is_aborted() {
                // The stream ends here, which rolls back its transaction on both sides.
                ensure!(error["code"] == "STATEMENT_TIMEOUT", "{sql} returned {actual:?}");
            } else if sql.starts_with("EXPLAIN")
                && (self.has_changed_statistics || !sql.starts_with("EXPLAIN QUERY PLAN"))
            {
                // The opcodes contain addresses, and differ by Flotilla's patches.
                compare_results(sql, &self.reference.execute(sql).map(drop), &actual.map(drop))?;
            } else if !sql.contains("ALTER COLUMN") {
                let [expected, actual] = [self.reference.execute(sql), actual]
                    .map(|result| result.map(|value| self.normalize_row_order(value)));
                compare_results(sql, &expected, &actual)?;
            }
        }
        // SQLite's parsed schema keeps failed changes and deleted statistics. The stream's next request has
        // another connection, without them.
        if !self.keeps_connection && !self.reference.is_in_transaction() {
            self.reference.reset_schema()?;
            self.has_changed_statistics = false;
        }
        Ok(error_count)
    }

    fn normalize_row_order(&self, mut result: Value) -> Value {
        if self.has_changed_statistics
            && let Value::Array(rows) = &mut result[1]
        {
            rows.sort_by_cached_key(Value::to_string);
        }
        result
    }
}
