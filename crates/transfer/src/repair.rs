//! Rebuilds the indexes whose entries can differ between versions of SQLite, mostly because a float became a text
//! with another number of digits: see <https://sqlite.org/staleexpridx.html>.

use std::path::Path;

use flotilla_sqlite::lexer::{Lexer, quote_identifier};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::TransferError;
use crate::column_types::convert_mistyped_values;
use crate::dump::definition::quote_defaults;
use crate::full_text::FullTextTable;
use crate::integrity::{
    build_table_check, check_integrity, check_integrity_with_like, is_expression_error,
    list_unique_like_indexes, passes_check,
};
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::query_texts;

/// Returns `Invalid` if the file is damaged or may have stale indexes.
pub(crate) fn check_indexes(path: &Path, supervisor: &Supervisor) -> Result<(), TransferError> {
    check_integrity(path, supervisor)?;
    match list_unchecked_float_tables(path, supervisor)?.is_empty() {
        true => Ok(()),
        false => {
            Err(TransferError::Invalid("a full-text index of floats cannot be rebuilt".into()))
        }
    }
}

/// Repairs a file that has failed `check_indexes`, or returns an error.
pub(crate) fn rebuild_stale_indexes(
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    if repair_float_tokens(path, supervisor)? || repair_case_sensitive_file(path, supervisor)? {
        return Ok(());
    }
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        disable_journal(connection)?;
        connection.pragma_update(None, "ignore_check_constraints", true)?;
        match convert_mistyped_values(connection, supervisor) {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) => {
                return Err(TransferError::Unconvertible(error.to_string()));
            }
            // A virtual column has failed on a row.
            Err(error) if is_expression_error(&error) => {}
            result => result?,
        }
        // A rebuild erases the old defaults from its index, but a stale index fails the check that finds them.
        let tables = list_definitions(connection, "type = 'table' AND rootpage > 0")?;
        for prepare_check in [|_: &Connection| Ok(()), rebuild_expression_indexes] {
            prepare_check(connection)?;
            for (name, sql) in &tables {
                store_old_defaults(connection, name, sql, prepare_check)?;
            }
        }
        for table in list_full_text_tables(connection)? {
            if table.is_stale(connection)? {
                table.rebuild_index(connection)?;
            }
        }
        Ok(())
    })?;
    check_integrity(path, supervisor)
}

/// Returns whether the file is intact under `PRAGMA case_sensitive_like`. If so, it rebuilds each index whose rows are
/// also valid under the default.
fn repair_case_sensitive_file(path: &Path, supervisor: &Supervisor) -> Result<bool, TransferError> {
    const HAS_LIKE: &str =
        "tbl_name IN (SELECT tbl_name FROM sqlite_schema WHERE rootpage > 0 AND sql LIKE '%LIKE%')";
    let objects =
        run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
            Ok(list_definitions(connection, HAS_LIKE)?)
        })?;
    if objects.is_empty() {
        return Ok(false);
    }
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        Ok(prepare_case_sensitive_check(connection)?)
    })?;
    match check_integrity_with_like(path, supervisor, true) {
        Err(TransferError::Invalid(_)) => return Ok(false),
        result => result?,
    }
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        // The journal stays on, since it undoes a failed REINDEX.
        connection.pragma_update(None, "synchronous", "off")?;
        for (name, _) in list_definitions(connection, &format!("type = 'index' AND {HAS_LIKE}"))? {
            try_rebuild_index(connection, &name)?;
        }
        Ok(true)
    })
}

/// One index may need the pragma while others were filled without it, and a check has one setting for all.
/// So this rebuilds under the pragma those that can be rebuilt under the default after the check.
fn prepare_case_sensitive_check(connection: &Connection) -> rusqlite::Result<()> {
    if list_unique_like_indexes(connection, "true")?.is_empty() {
        return Ok(());
    }
    connection.pragma_update(None, "synchronous", "off")?;
    // The rebuild of any other index would hide damage.
    const EVALUATES_EXPRESSION: &str = "type = 'index' AND (
        name IN (SELECT name FROM temp.pragma_index_list(tbl_name) WHERE partial)
        OR EXISTS (SELECT 1 FROM temp.pragma_index_info(sqlite_schema.name)
            WHERE cid = -2 OR cid IN (SELECT cid FROM temp.pragma_table_xinfo(tbl_name) WHERE hidden = 2)))";
    for (name, _) in list_definitions(connection, EVALUATES_EXPRESSION)? {
        if try_rebuild_index(connection, &name)? {
            connection.pragma_update(None, "case_sensitive_like", true)?;
            try_rebuild_index(connection, &name)?;
            connection.pragma_update(None, "case_sensitive_like", false)?;
        }
    }
    Ok(())
}

/// Returns false, and keeps the index, if its rows are invalid under the connection's `case_sensitive_like`.
fn try_rebuild_index(connection: &Connection, name: &str) -> rusqlite::Result<bool> {
    match connection.execute_batch(&format!("REINDEX main.{}", quote_identifier(name))) {
        Err(error)
            if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation)
                || is_expression_error(&error) =>
        {
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

fn rebuild_expression_indexes(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch("REINDEX EXPRESSIONS")?;
    for (name, sql) in list_definitions(connection, "type = 'index'")? {
        if Lexer::new(&sql).any(|token| token.is("WHERE")) {
            connection.execute_batch(&format!("REINDEX main.{}", quote_identifier(&name)))?;
        }
    }
    Ok(())
}

/// A row from before `ADD COLUMN c TEXT DEFAULT 0.50` stores no value. SQLite 3.40 reads '0.50', and this version '0.5'.
/// If the table's indexes agree only with the former, that value is stored. `prepare_check` runs after each change of the default.
fn store_old_defaults(
    connection: &Connection,
    name: &str,
    sql: &str,
    prepare_check: fn(&Connection) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    let query_column = |expression: &str| {
        let query = format!(
            "SELECT {expression} FROM temp.pragma_table_xinfo('{}')",
            name.replace('\'', "''")
        );
        let texts = query_texts(connection, &query)?.into_iter();
        Ok::<_, rusqlite::Error>(texts.map(|text| String::from_utf8_lossy(&text).into_owned()))
    };
    // The definition is not UTF-8, so it could not be restored.
    if sql.contains(char::REPLACEMENT_CHARACTER)
        || !Lexer::new(sql).any(|token| token.is("DEFAULT"))
    {
        return Ok(());
    }
    let defaults = query_column(
        "iif(type NOT LIKE '%INT%' AND (type LIKE '%CHAR%' OR type LIKE '%CLOB%' OR type LIKE '%TEXT%'), ifnull(dflt_value, ''), '')",
    )?;
    // Every version reads a 32-bit integer as a number.
    let is_number = |literal: &str| {
        literal.parse::<i32>().is_err() && literal.parse::<f64>().is_ok_and(f64::is_finite)
    };
    let defaults: Vec<_> = defaults.enumerate().filter(|(_, literal)| is_number(literal)).collect();
    let check = build_table_check(name);
    if defaults.is_empty() || passes_check(connection, &check)? {
        return Ok(());
    }
    let set_definition = |sql: &str| {
        connection.pragma_update(None, "writable_schema", true)?;
        connection.execute(
            "UPDATE sqlite_schema SET sql = ?2 WHERE type = 'table' AND name = ?1",
            [name, sql],
        )?;
        connection.pragma_update(None, "writable_schema", "RESET")?;
        prepare_check(connection)
    };
    set_definition(&quote_defaults(sql, &defaults))?;
    if passes_check(connection, &check)? {
        // An UPDATE of one column stores them all.
        let column =
            quote_identifier(&query_column("name")?.nth(defaults[0].0).unwrap_or_default());
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
        connection.execute_batch(&format!(
            "UPDATE OR ABORT main.{} SET {column} = {column}",
            quote_identifier(name)
        ))?;
    }
    set_definition(sql)
}

/// Returns the name and the text of the objects for which `condition` holds.
fn list_definitions(
    connection: &Connection,
    condition: &str,
) -> rusqlite::Result<Vec<(String, String)>> {
    let query_column = |column: &str| {
        let query = format!(
            "SELECT CAST(ifnull({column}, '') AS TEXT) FROM sqlite_schema WHERE {condition} ORDER BY rowid"
        );
        let texts = query_texts(connection, &query)?.into_iter();
        Ok::<_, rusqlite::Error>(texts.map(|text| String::from_utf8_lossy(&text).into_owned()))
    };
    Ok(query_column("name")?.zip(query_column("sql")?).collect())
}

fn list_full_text_tables(connection: &Connection) -> rusqlite::Result<Vec<FullTextTable>> {
    let tables = list_definitions(connection, "type = 'table' AND ifnull(rootpage, 0) = 0")?;
    Ok(tables
        .into_iter()
        .filter_map(|(name, sql)| FullTextTable::from_definition(name, &sql))
        .collect())
}

fn list_unchecked_float_tables(
    path: &Path,
    supervisor: &Supervisor,
) -> Result<Vec<FullTextTable>, TransferError> {
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
        let mut tables = list_full_text_tables(connection)?;
        tables.retain(|table| table.has_unchecked_float(connection));
        Ok(tables)
    })
}

/// Returns whether the file has full-text indexes of floats that its integrity check omits, and needs no further repair.
fn repair_float_tokens(path: &Path, supervisor: &Supervisor) -> Result<bool, TransferError> {
    let tables = list_unchecked_float_tables(path, supervisor)?;
    if tables.is_empty() {
        return Ok(false);
    }
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        disable_journal(connection)?;
        let mut stale_tables = tables.iter().filter(|table| table.has_old_float_tokens(connection));
        Ok(stale_tables.try_for_each(|table| table.rebuild_index(connection))?)
    })?;
    match check_integrity(path, supervisor) {
        Err(TransferError::Invalid(_)) => Ok(false),
        result => result.map(|()| true),
    }
}

fn disable_journal(connection: &Connection) -> rusqlite::Result<()> {
    connection.pragma_update(None, "journal_mode", "off")?;
    connection.pragma_update(None, "synchronous", "off")
}
