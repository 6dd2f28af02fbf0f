//! libSQL's `ALTER TABLE t ALTER COLUMN c TO c <definition>`, by SQLite's procedure for editing the schema
//! text. Unlike libSQL, it checks and converts the existing rows, so the database stays consistent.

mod digests;
mod full_text_guard;

use std::collections::BTreeMap;
use std::hash::RandomState;

use flotilla_hrana::Error;
use flotilla_sqlite::lexer::Lexer;
use flotilla_sqlite::{
    Connection, Error as SqliteError, Preparation, TableViolations, Value, ValueRef,
};

use self::digests::compute_digests;
use self::full_text_guard::FullTextGuard;
use super::failure::{Failure, convert_to_request_error};
use crate::sql::{ColumnAlteration, quote_identifier, replace_column_definition};

/// What determines the layout of a table's records and automatic indexes.
const STRUCTURE_QUERIES: [&str; 2] = [
    "SELECT lower(name), pk, hidden, pk AND upper(type) = 'INTEGER' FROM pragma_table_xinfo(?1, 'main')",
    "SELECT list.name, info.cid, info.desc, upper(info.coll) FROM pragma_index_list(?1, 'main') AS list,
     pragma_index_xinfo(list.name, 'main') AS info WHERE list.origin != 'c'",
];

/// What determines the values of a column and their parents. The size of a type does not.
const KEY_QUERIES: [&str; 2] = [
    "SELECT rtrim(upper(type), '0123456789(), ') FROM pragma_table_xinfo(?1, 'main') WHERE name = ?2 COLLATE NOCASE",
    "SELECT lower(\"table\"), lower(\"to\") FROM pragma_foreign_key_list(?1, 'main') WHERE \"from\" = ?2 COLLATE NOCASE",
];

pub(super) fn alter_column(connection: &Connection, sql: &str) -> Result<(), Failure> {
    let alteration = ColumnAlteration::parse(sql).expect("the statement was classified");
    let was_autocommit = connection.is_autocommit();
    connection.query("SAVEPOINT alter_column", &[])?;
    let result = connection
        .run_with_metered_results(|| {
            connection.run_in_open_transaction(|| apply_alteration(connection, &alteration))
        })
        .and_then(|()| Ok(connection.query("RELEASE alter_column", &[]).map(drop)?));
    if result.is_err() {
        let undo = || {
            if was_autocommit {
                connection.roll_back()?;
            } else if !connection.is_autocommit() {
                connection.query("ROLLBACK TO alter_column", &[])?;
                connection.query("RELEASE alter_column", &[])?;
            }
            connection.reset_schema()
        };
        connection.run_without_limits(undo).map_err(convert_to_request_error)?;
    }
    result
}

fn apply_alteration(connection: &Connection, alteration: &ColumnAlteration) -> Result<(), Failure> {
    let ColumnAlteration { table, column, definition, .. } = alteration;
    let is_main = match &alteration.schema {
        Some(schema) => schema.eq_ignore_ascii_case("main"),
        None => {
            let query = format!("PRAGMA table_list({})", quote_identifier(&alteration.table));
            connection.query(&query, &[])?.iter().all(|row| row[0] != Value::Text("temp".into()))
        }
    };
    if !is_main {
        return Err(create_error("ALTER COLUMN supports only tables of the main schema"));
    }
    check_definition(connection, definition)?;
    let table_name = ValueRef::Text(table.as_bytes());
    let old_sql = &find_table_definition(connection, alteration)?;
    // A table or a view of the database can hide the function `pragma_schema_version`.
    let Value::Integer(schema_version) = connection.query("PRAGMA main.schema_version", &[])?[0][0]
    else {
        unreachable!("schema_version is a 32-bit integer")
    };
    let new_sql = replace_column_definition(old_sql, column, definition)
        .ok_or_else(|| create_error(format!("no such column: {table}.{column}")))?;
    let get_structure = || {
        let results = STRUCTURE_QUERIES.iter().map(|query| connection.query(query, &[table_name]));
        results.collect::<Result<Vec<_>, _>>()
    };
    let old_structure = get_structure()?;
    let old_violations = can_affect_foreign_keys(connection, alteration, old_sql)?
        .then(|| list_foreign_key_violations(connection, table_name))
        .transpose()?;
    let (table, column) = (format!("main.{}", quote_identifier(table)), quote_identifier(column));
    let conversion = build_conversion(connection, &table, &column)?;
    let count_inexact_keys = || count_inexact_keys(connection, alteration);
    let inexact_key_count = count_inexact_keys()?;
    let full_text_guard = FullTextGuard::create(connection, &alteration.table)?;
    let get_key_definition = || {
        let names = [table_name, ValueRef::Text(alteration.column.as_bytes())];
        KEY_QUERIES
            .iter()
            .map(|query| connection.query(query, &names))
            .collect::<Result<Vec<_>, _>>()
    };
    let old_key_definition = get_key_definition()?;
    connection.invalidate_violation_count();
    connection.run_without_triggers(|| {
        // Rows that are older than an added column do not store it, and would take the new default.
        let rewrite = format!("UPDATE OR ABORT {table} SET {column} = {column}");
        // SQLite would count each older orphan as a new violation.
        let rewrite_rows = || connection.run_without_foreign_keys(|| connection.query(&rewrite, &[]).map(drop))?;
        run_with_stored_column_check(connection, alteration, rewrite_rows)?;
        // The reset of the schema reconnects each full-text table.
        connection.flush_virtual_tables()?;
        connection.run_with_writable_schema(|| {
            connection.query(
                "UPDATE main.sqlite_master SET sql = ?2 WHERE type = 'table' AND name = ?1 COLLATE NOCASE",
                &[table_name, ValueRef::Text(new_sql.as_bytes())],
            )?;
            connection.query(&format!("PRAGMA main.schema_version = {}", schema_version + 1), &[])
        })??;
        connection.reset_schema()?;
        let new_structure = get_structure().map_err(explain_corruption)?;
        if new_structure != old_structure {
            return Err(create_error(
                "ALTER COLUMN cannot change a column's name, PRIMARY KEY, UNIQUE or GENERATED clause",
            ));
        }
        // This fails if AUTOINCREMENT was added to a database without `sqlite_sequence`.
        let insert = format!("INSERT INTO {table} DEFAULT VALUES");
        connection.prepare(&insert, Preparation::Description).map_err(explain_corruption)?;
        // The first REINDEX applies a new collation, and the second the converted values.
        let reindex = format!("REINDEX {table}");
        connection.query(&reindex, &[])?;
        // A collation can change a generated column, which may be a key.
        let has_collation = [old_sql, &new_sql].iter().any(|sql| Lexer::new(sql).any(|token| token.is("COLLATE")));
        let has_generated_column = Lexer::new(old_sql).any(|token| token.is("AS"));
        let keeps_values = !(has_collation && has_generated_column) && get_key_definition()? == old_key_definition;
        let has_cascaded = match keeps_values {
            true => rewrite_rows().map(|()| false)?,
            false => convert_rows(connection, table_name, &conversion)?,
        };
        if Lexer::new(definition).any(|token| token.is("AUTOINCREMENT")) {
            raise_sequence(connection, table_name, &format!("(SELECT max({column}) FROM {table})"))?;
        }
        connection.query(&reindex, &[])?;
        check_rows(connection, table_name)?;
        if count_inexact_keys()? != inexact_key_count {
            return Err(create_key_error("an integer has no exact REAL value"));
        }
        if let Some(guard) = &full_text_guard
            && let Some(name) = guard.find_outdated_table(has_cascaded)?
        {
            return Err(create_error(format!(
                "ALTER COLUMN would change the text of values that the virtual table {name} may have \
                 indexed; first UPDATE them to their converted form, or drop that table and its triggers"
            )));
        }
        old_violations.map_or(Ok(()), |violations| check_foreign_keys(connection, table_name, &violations))
    })?
}

/// Returns the text of the altered table, or the reason why its column cannot be altered.
fn find_table_definition(
    connection: &Connection,
    ColumnAlteration { table, column, .. }: &ColumnAlteration,
) -> Result<String, Failure> {
    const FIND_TABLE: &str = "SELECT iif(master.name LIKE 'sqlite\\_%' ESCAPE '\\', 'internal', list.type), sql
         FROM main.sqlite_master AS master, pragma_table_list(?1) AS list
         WHERE master.type IN ('table', 'view') AND master.name = ?1 COLLATE NOCASE AND list.schema = 'main'";
    const FIND_COLUMN: &str =
        "SELECT hidden FROM pragma_table_xinfo(?1, 'main') WHERE name = ?2 COLLATE NOCASE";
    let names = [table, column].map(|name| ValueRef::Text(name.as_bytes()));
    let rows = connection.query(FIND_TABLE, &names[..1])?;
    let Some([Value::Text(kind), Value::Text(sql)]) = rows.first().map(Vec::as_slice) else {
        return Err(create_error(format!("no such table: {table}")));
    };
    let description = match kind.as_str() {
        "table" => match connection.query(FIND_COLUMN, &names)?.first().map(Vec::as_slice) {
            None => return Err(create_error(format!("no such column: {table}.{column}"))),
            Some([Value::Integer(0)]) => return Ok(sql.clone()),
            Some(_) => "it is a generated column; drop it and add it again, or rebuild the table",
        },
        "view" => "it is a column of a view",
        "virtual" => "it is a column of a virtual table",
        "shadow" => "it is a column of a virtual table's shadow table",
        _ => "it is a column of one of SQLite's own tables",
    };
    Err(create_error(format!("ALTER COLUMN cannot change {table}.{column}: {description}")))
}

/// Refuses what SQLite accepts when it parses a stored schema, but not in CREATE TABLE.
fn check_definition(connection: &Connection, definition: &str) -> Result<(), Failure> {
    let mut lexer = Lexer::new(definition);
    while let Some(token) = lexer.next() {
        if token.text.starts_with(['?', ':', '@', '$', '#']) {
            return Err(create_error("a column definition cannot contain a parameter"));
        }
        if token.is("COLLATE")
            && let Some(collation) = lexer.next()
        {
            let name = quote_identifier(&collation.get_name());
            connection.query(&format!("SELECT 'a' < 'b' COLLATE {name}"), &[])?;
        }
    }
    Ok(())
}

/// Runs `rewrite`, and fails if it changes a stored generated column. That may have been computed from the subtype of
/// a JSON value, which the row does not store.
fn run_with_stored_column_check(
    connection: &Connection,
    ColumnAlteration { table, column, .. }: &ColumnAlteration,
    rewrite: impl FnOnce() -> Result<(), SqliteError>,
) -> Result<(), Failure> {
    const LIST_STORED_COLUMNS: &str =
        "SELECT group_concat(format('typeof(\"%w\") || \"%w\" AS \"%w\"', name, name, name))
        FROM pragma_table_xinfo(?1, 'main') WHERE hidden = 3";
    let rows = connection.query(LIST_STORED_COLUMNS, &[ValueRef::Text(table.as_bytes())])?;
    let Value::Text(columns) = &rows[0][0] else { return Ok(rewrite()?) };
    let query = format!("SELECT {columns} FROM main.{}", quote_identifier(table));
    let hasher = RandomState::new();
    let old_digests = compute_digests(connection, &hasher, &query)?;
    rewrite()?;
    let new_digests = compute_digests(connection, &hasher, &query)?;
    match old_digests.iter().zip(&new_digests).find(|(old, new)| old != new) {
        None => Ok(()),
        Some(((name, _), _)) => Err(create_error(format!(
            "ALTER COLUMN would change the stored column {name}, whose expression now has another result; \
             to accept that, first run UPDATE {table} SET {column} = {column}"
        ))),
    }
}

/// Makes the table's row of `sqlite_sequence` at least the value of the expression `max_id`.
fn raise_sequence(
    connection: &Connection,
    table_name: ValueRef,
    max_id: &str,
) -> Result<(), SqliteError> {
    const INSERT_ROW: &str =
        "INSERT INTO main.sqlite_sequence SELECT name, 0 FROM main.sqlite_master AS master
         WHERE type = 'table' AND name = ?1 COLLATE NOCASE
             AND NOT EXISTS (SELECT 1 FROM main.sqlite_sequence WHERE name = master.name)";
    let rowid = connection.get_last_insert_rowid();
    connection.query(INSERT_ROW, &[table_name])?;
    connection.set_last_insert_rowid(rowid);
    let update = format!(
        "UPDATE main.sqlite_sequence SET seq = {max_id} WHERE name = ?1 COLLATE NOCASE AND seq < {max_id}"
    );
    connection.query(&update, &[table_name]).map(drop)
}

/// Returns the UPDATE that applies the new type. Call it while `column` has its old type.
fn build_conversion(
    connection: &Connection,
    table: &str,
    column: &str,
) -> Result<String, SqliteError> {
    let is_integer = format!("typeof({column}) = 'integer'");
    let find_integer = format!("SELECT 1 FROM {table} WHERE {is_integer} LIMIT 1");
    let value = match connection.query(&find_integer, &[])?.is_empty() {
        // A REAL column stores whole numbers as integers, and only its type makes them floats.
        true => format!("iif({is_integer}, CAST({column} AS REAL), {column})"),
        false => column.to_owned(),
    };
    Ok(format!("UPDATE OR ABORT {table} SET {column} = {value}"))
}

/// Counts the integers in the key of a table WITHOUT ROWID that no float equals. A REAL column rounds them when it is
/// read, so the conversion would not find their rows, and two keys could become equal.
fn count_inexact_keys(
    connection: &Connection,
    ColumnAlteration { table, column, .. }: &ColumnAlteration,
) -> Result<Vec<Vec<Value>>, SqliteError> {
    let names = [table, column].map(|name| ValueRef::Text(name.as_bytes()));
    let (table, column) = (quote_identifier(table), quote_identifier(column));
    let query = format!(
        "SELECT count(*) FROM main.{table} WHERE typeof({column}) = 'integer' AND +{column} != {column} + 0.0
         AND EXISTS (SELECT 1 FROM pragma_index_info(?1, 'main') WHERE name = ?2 COLLATE NOCASE)"
    );
    connection.query(&query, &names)
}

/// Returns whether a foreign key's action has run. A converted key counts as changed, so an action could erase the
/// references to it.
fn convert_rows(
    connection: &Connection,
    table_name: ValueRef,
    conversion: &str,
) -> Result<bool, Failure> {
    // A cascade can reach any table.
    const FIND_RESETTING_ACTION: &str =
        "SELECT 1 FROM main.sqlite_master AS master, pragma_foreign_key_list(master.name, 'main')
         WHERE master.type = 'table' AND on_update IN ('SET NULL', 'SET DEFAULT') LIMIT 1";
    const FIND_STORED_COLUMN: &str = "WITH RECURSIVE cascades(child, parent) AS MATERIALIZED (
             SELECT lower(master.name), lower(\"table\")
             FROM main.sqlite_master AS master, pragma_foreign_key_list(master.name, 'main')
             WHERE master.type = 'table' AND on_update = 'CASCADE'),
         descendants(child) AS (SELECT child FROM cascades WHERE parent = lower(?1)
             UNION SELECT cascades.child FROM cascades, descendants WHERE parent = descendants.child)
         SELECT child || '.' || name FROM descendants, pragma_table_xinfo(child, 'main') WHERE hidden = 3 LIMIT 1";
    let previous_total = connection.query("SELECT total_changes()", &[])?;
    connection.query(conversion, &[])?;
    let has_run_action =
        connection.query("SELECT total_changes() - changes()", &[])? != previous_total;
    if has_run_action && !connection.query(FIND_RESETTING_ACTION, &[])?.is_empty() {
        return Err(create_error(
            "ALTER COLUMN cannot convert a referenced key in a schema with ON UPDATE SET NULL or \
             SET DEFAULT; run it with PRAGMA foreign_keys = OFF",
        ));
    }
    // The cascade has computed it from the stored row, whose JSON values have lost their subtype.
    if has_run_action
        && let Some(Value::Text(column)) =
            connection.query(FIND_STORED_COLUMN, &[table_name])?.concat().first()
    {
        return Err(create_error(format!(
            "ALTER COLUMN cannot convert a key that cascades to a table with the stored column {column}, \
             which could get another value; run it with PRAGMA foreign_keys = OFF"
        )));
    }
    Ok(has_run_action)
}

/// The conversion evaluates only the constraints that mention its column. In a table WITHOUT ROWID it also
/// skips each row whose converted key differs.
fn check_rows(connection: &Connection, table_name: ValueRef) -> Result<(), Failure> {
    const QUERY: &str =
        "SELECT quick_check, wr FROM pragma_quick_check(?1, 'main'), pragma_table_list(?1) AS list
         WHERE quick_check != 'ok' AND list.schema = 'main' LIMIT 1";
    let rows = connection.query(QUERY, &[table_name])?;
    match rows.first().map(Vec::as_slice) {
        Some([Value::Text(problem), Value::Integer(1)]) if !problem.starts_with("CHECK") => {
            Err(create_key_error(problem))
        }
        Some([Value::Text(problem), _]) => Err(Error::new("SQLITE_CONSTRAINT", problem).into()),
        _ => Ok(()),
    }
}

/// Returns false if the column is on neither side of a foreign key, and no other value can change with it.
fn can_affect_foreign_keys(
    connection: &Connection,
    ColumnAlteration { table, column, definition, .. }: &ColumnAlteration,
    table_sql: &str,
) -> Result<bool, SqliteError> {
    const FIND_KEY: &str =
        "SELECT 1 FROM main.sqlite_master AS master, pragma_foreign_key_list(master.name, 'main')
         WHERE master.type = 'table' AND (master.name = ?1 COLLATE NOCASE AND \"from\" = ?2 COLLATE NOCASE
             OR \"table\" = ?1 COLLATE NOCASE AND ifnull(\"to\" = ?2 COLLATE NOCASE,
                 (SELECT pk FROM pragma_table_xinfo(?1, 'main') WHERE name = ?2 COLLATE NOCASE))) LIMIT 1";
    let names = [table, column].map(|name| ValueRef::Text(name.as_bytes()));
    Ok(Lexer::new(definition).any(|token| token.is("REFERENCES"))
        || Lexer::new(table_sql).any(|token| token.is("AS"))
        || !connection.query(FIND_KEY, &names)?.is_empty())
}

/// For the altered table and each table that refers to it, the references without a parent row,
/// or `None` if one of its foreign keys has no matching unique index.
type ViolationsByTable = BTreeMap<String, Option<TableViolations>>;

/// Returns no tables if the stream has turned foreign keys off.
fn list_foreign_key_violations(
    connection: &Connection,
    table_name: ValueRef,
) -> Result<ViolationsByTable, SqliteError> {
    const FIND_TABLES: &str = "SELECT name FROM main.sqlite_master AS master, pragma_foreign_keys
         WHERE foreign_keys AND type = 'table' AND (name = ?1 COLLATE NOCASE OR EXISTS (
             SELECT 1 FROM pragma_foreign_key_list(master.name, 'main')
             WHERE \"table\" = ?1 COLLATE NOCASE))";
    let mut tables = ViolationsByTable::new();
    for name in connection.query(FIND_TABLES, &[table_name])?.into_iter().flatten() {
        let Value::Text(name) = name else { continue };
        let violations = match connection.list_table_violations(&name) {
            Err(error) if error.get_code_name() != "SQLITE_ERROR" => return Err(error),
            result => result.ok(),
        };
        tables.insert(name, violations);
    }
    Ok(tables)
}

/// A new collation or type can separate a reference from its parent row without changing either value.
/// Violations that predate the alteration do not prevent it.
fn check_foreign_keys(
    connection: &Connection,
    table_name: ValueRef,
    old_violations: &ViolationsByTable,
) -> Result<(), Failure> {
    for (name, violations) in list_foreign_key_violations(connection, table_name)? {
        let problem = match (old_violations.get(&name).and_then(Option::as_ref), violations) {
            (None, None) => continue,
            (None, Some(new)) if new.is_empty() => continue,
            (Some(old), Some(new)) if new.is_subset(old) => continue,
            (Some(_), None) => "a foreign key without a matching unique index",
            (_, Some(_)) => "a reference without a parent row",
        };
        let message = format!("FOREIGN KEY constraint failed: table {name} would have {problem}");
        return Err(Error::new("SQLITE_CONSTRAINT", message).into());
    }
    Ok(())
}

/// SQLite reports schema text that it cannot parse as corruption.
fn explain_corruption(error: SqliteError) -> Failure {
    match error.get_code_name() {
        "SQLITE_CORRUPT" => create_error(format!("invalid column definition: {error}")),
        _ => error.into(),
    }
}

fn create_key_error(problem: &str) -> Failure {
    create_error(format!(
        "ALTER COLUMN cannot convert the PRIMARY KEY of a table WITHOUT ROWID: {problem}"
    ))
}

fn create_error(message: impl Into<String>) -> Failure {
    Error::new("SQLITE_ERROR", message).into()
}
