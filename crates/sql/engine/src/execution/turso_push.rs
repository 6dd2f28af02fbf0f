//! Refuses a push of Turso's sync client to a database with a trigger. The push has the rows that the replica's trigger
//! wrote, and the trigger would write them here again.

use flotilla_hrana::SqlSource;
use flotilla_sqlite::Value;

use super::Execution;
use super::continuity::create_refusal;
use super::failure::Failure;
use crate::sql::StatementKind;

/// The second step of each push, after its BEGIN.
const MARKER_SQL: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id ";
const MARKER_INDEX: usize = 1;
const FIND_TRIGGER: &str = "SELECT name FROM sqlite_schema WHERE type = 'trigger' LIMIT 1";

impl Execution<'_> {
    /// Call it before each step. The client pushes no trigger of its own, so one check is enough.
    pub(super) fn check_turso_push(
        &mut self,
        index: usize,
        sql: &SqlSource,
    ) -> Result<(), Failure> {
        let is_marker = index == MARKER_INDEX
            && matches!(sql, SqlSource::Text(sql) if sql.starts_with(MARKER_SQL));
        if !is_marker || !self.stream.has_open_transaction() {
            return Ok(());
        }
        let result = self.with_connection(StatementKind::Query, |connection, _| {
            match connection.query(FIND_TRIGGER, &[])?.concat().first() {
                Some(Value::Text(name)) => Err(create_refusal(format!(
                    "Turso's sync client would apply the effects of trigger {name:?} twice; drop the database's \
                     triggers, or write to it without a replica"
                ))
                .into()),
                _ => Ok(()),
            }
        });
        // The client's conditions then skip the later steps.
        if matches!(result, Err(Failure::Statement(_) | Failure::Sqlite(_))) {
            self.run_statement("ROLLBACK", None)?;
        }
        result
    }
}
