//! Handles rows that disagree with their column's definition in a file that is otherwise intact. libSQL's
//! `ALTER COLUMN` leaves them, since it neither converts nor checks the stored values.

use std::collections::BTreeSet;

use flotilla_sqlite::lexer::quote_identifier;
use rusqlite::Connection;
use rusqlite::config::DbConfig;

use crate::sandbox::Supervisor;
use crate::statement::{RawStatement, query_texts};

/// SQLite's reports of an integrity check start with these, and end with `table.column`.
const NULL_REPORT: &str = "NULL value in ";
/// Those with `non-` are of `STRICT` tables.
const TYPE_REPORTS: &[&str] = &[
    "NUMERIC value in ",
    "TEXT value in ",
    "non-TEXT value in ",
    "non-INT value in ",
    "non-INTEGER value in ",
    "non-REAL value in ",
];

pub(crate) fn is_null_report(report: &str) -> bool {
    report.starts_with(NULL_REPORT)
}

/// Returns the `table.column` that has a value of another type.
fn parse_type_report(report: &str) -> Option<&str> {
    TYPE_REPORTS.iter().find_map(|prefix| report.strip_prefix(prefix))
}

/// Runs `PRAGMA check`, and returns its distinct reports up to the first for which `is_tolerated` is false.
pub(crate) fn list_reports(
    connection: &Connection,
    check: &str,
    is_tolerated: fn(&str) -> bool,
) -> rusqlite::Result<Vec<String>> {
    // SQLite collects all defects of the B-trees before its first report, so these need a limit.
    let first_report = query_texts(connection, &format!("PRAGMA {check}(1)"))?.concat();
    let first_report = String::from_utf8_lossy(&first_report).into_owned();
    if !is_tolerated(&first_report) {
        return Ok(vec![first_report]);
    }
    let mut statement =
        RawStatement::prepare(connection, format!("PRAGMA {check}({})", i32::MAX).as_bytes())?;
    let mut reports = BTreeSet::new();
    while statement.step()? {
        let report = String::from_utf8_lossy(statement.get_value(0)?.as_bytes()?).into_owned();
        if !is_tolerated(&report) {
            return Ok(reports.into_iter().chain([report]).collect());
        }
        reports.insert(report);
    }
    Ok(reports.into_iter().collect())
}

/// No value can replace a NULL without changing the data, so the import keeps it.
pub(crate) fn warn_of_null(report: &str, supervisor: &Supervisor) {
    let Some(column) = report.strip_prefix(NULL_REPORT) else { return };
    supervisor.add_warning(format!(
        "the NOT NULL column {column} holds NULL, which IS NULL does not find; repair it with \
         UPDATE TABLE SET COLUMN = VALUE WHERE typeof(COLUMN) = 'null'"
    ));
}

/// Applies each column's type to its values, as our `ALTER COLUMN` does. Until then a comparison misses those rows.
pub(crate) fn convert_mistyped_values(
    connection: &Connection,
    supervisor: &Supervisor,
) -> rusqlite::Result<()> {
    // Each column has two rows: its table's name, and its own.
    const LIST_COLUMNS: &str = "SELECT CAST(iif(is_column, info.name, master.name) AS TEXT)
        FROM sqlite_schema AS master CROSS JOIN temp.pragma_table_info(master.name) AS info
            CROSS JOIN (SELECT 0 AS is_column UNION ALL SELECT 1)
        WHERE master.type = 'table' AND rootpage > 0 ORDER BY master.rowid, cid, is_column";
    let is_tolerated = |report: &str| is_null_report(report) || parse_type_report(report).is_some();
    let reports = list_reports(connection, "quick_check", is_tolerated)?;
    let mistyped_columns: BTreeSet<_> =
        reports.iter().filter_map(|report| parse_type_report(report)).collect();
    if mistyped_columns.is_empty() {
        return Ok(());
    }
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    for names in query_texts(connection, LIST_COLUMNS)?.as_chunks::<2>().0 {
        let [table, column] = names.each_ref().map(|name| String::from_utf8_lossy(name));
        let name = format!("{table}.{column}");
        if mistyped_columns.contains(name.as_str()) {
            let [table, column] = [table, column].map(|name| quote_identifier(&name));
            connection.execute_batch(&format!(
                "UPDATE OR ABORT main.{table} SET {column} = {column} WHERE typeof({column}) NOT IN ('null', 'blob')"
            ))?;
            supervisor.add_warning(format!(
                "the values of {name} were converted to the column's declared type"
            ));
        }
    }
    Ok(())
}
