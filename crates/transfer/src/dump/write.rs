//! Writes a SQLite file as SQL that `restore_dump` and the `sqlite3` shell both accept.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::string::FromUtf8Error;

use flotilla_sqlite::lexer::{Lexer, quote_identifier};
use flotilla_sqlite::{CREATE_SEQUENCE_TABLE, MAX_VALUE_BYTES, confine_connection};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags};

use super::Splitter;
use super::definition::{has_random_rowid, list_stored_expressions, remove_expressions};
use super::literal::write_literal;
use super::utf16::check_blobs_as_text;
use crate::TransferError;
use crate::integrity::{
    build_table_check, is_expression_error, list_unique_like_indexes, passes_check,
    passes_with_case_sensitive_like,
};
use crate::sandbox::{SHARED_HEAP_BYTES, Supervisor, WRITE_CACHE_KIB, run_in_sandbox};
use crate::statement::{RawStatement, query_texts};
use crate::vector::find_graph_tables;

/// Writes the dump of the SQLite file `path` and flushes `output`. The last line is `COMMIT;`, so
/// a truncated dump restores nothing.
pub fn write_dump(
    path: &Path,
    output: &mut impl Write,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
        check_blobs_as_text(connection)?;
        output.write_all(b"PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n")?;
        // Rows may have been written with this pragma on, and violate their constraints.
        output.write_all(b"PRAGMA ignore_check_constraints=ON;\n")?;
        for pragma in ["user_version", "application_id"] {
            let value: i32 = connection.pragma_query_value(None, pragma, |row| row.get(0))?;
            if value != 0 {
                writeln!(output, "PRAGMA {pragma}={value};")?;
            }
        }
        let mut early_indexes = find_case_sensitive_indexes(connection)?;
        add_unsortable_indexes(connection, &mut early_indexes)?;
        write_tables(connection, output, &early_indexes)?;
        write_virtual_tables(connection, output)?;
        // Triggers follow the rows, so that they do not fire. A trigger may belong to a view.
        for kind in ["index", "view", "trigger"] {
            for sql in query_schema(connection, "sql", &format!("type = '{kind}'"))? {
                if !early_indexes.values().any(|indexes| indexes.definitions.contains(&sql)) {
                    write_definition(output, &sql)?;
                }
            }
        }
        output.write_all(b"PRAGMA ignore_check_constraints=OFF;\nCOMMIT;\n")?;
        Ok(output.flush()?)
    })
}

fn query_schema(
    connection: &Connection,
    column: &str,
    condition: &str,
) -> rusqlite::Result<Vec<Vec<u8>>> {
    let graph_tables: Vec<_> =
        find_graph_tables(connection)?.iter().map(|name| quote_text(name)).collect();
    let query = format!(
        "SELECT CAST(ifnull({column}, '') AS TEXT) FROM sqlite_schema
         WHERE sql NOT NULL AND {condition} AND tbl_name NOT IN ({}) ORDER BY rowid",
        graph_tables.join(",")
    );
    query_texts(connection, &query)
}

/// Returns the name and the definition of each table for which `condition` holds.
fn query_tables(
    connection: &Connection,
    condition: &str,
) -> Result<Vec<(String, Vec<u8>)>, TransferError> {
    let condition = format!("type = 'table' AND {condition}");
    let names = decode_names(query_schema(connection, "name", &condition)?)?;
    Ok(names.into_iter().zip(query_schema(connection, "sql", &condition)?).collect())
}

fn decode_names(names: Vec<Vec<u8>>) -> Result<Vec<String>, TransferError> {
    let describe_error = |error: FromUtf8Error| {
        let name = error.as_bytes().escape_ascii().to_string();
        TransferError::Invalid(format!("the name {name:.100} is not UTF-8; export a SQLite file"))
    };
    names.into_iter().map(|name| String::from_utf8(name).map_err(describe_error)).collect()
}

/// Runs `query`, in which `?1` stands for `table_name`. The prefix `temp.` keeps a table of the file from
/// hiding the function of a pragma.
fn query_names(
    connection: &Connection,
    query: &str,
    table_name: &str,
) -> Result<Vec<String>, TransferError> {
    decode_names(query_texts(connection, &query.replace("?1", &quote_text(table_name)))?)
}

fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn write_definition(output: &mut impl Write, sql: &[u8]) -> Result<(), TransferError> {
    // The stored text of an index or a view may end inside a comment.
    let is_complete = |terminator: &&str| {
        let mut splitter = Splitter::default();
        splitter.append_text(sql);
        splitter.append_text(terminator.as_bytes());
        splitter.split_statement().is_some()
    };
    let terminator = [";", "\n;"].into_iter().find(is_complete).unwrap_or("*/;");
    output.write_all(sql)?;
    Ok(writeln!(output, "{terminator}")?)
}

/// The indexes that precede the rows of their table.
#[derive(Default)]
struct EarlyIndexes {
    definitions: Vec<Vec<u8>>,
    needs_case_sensitive_like: bool,
}

type IndexesByTable = BTreeMap<String, EarlyIndexes>;

/// Adds the indexes that an import may lack the memory to sort. The sorter merges runs of at least half its cache, and
/// has a buffer of up to twice the largest key for each.
fn add_unsortable_indexes(
    connection: &Connection,
    indexes: &mut IndexesByTable,
) -> Result<(), TransferError> {
    let min_run_bytes = (WRITE_CACHE_KIB << 10) / 2;
    let condition = format!(
        "type = 'index' AND tbl_name IN (SELECT name FROM sqlite_schema WHERE type = 'table') AND (
             SELECT 2 * min((1 + sum(payload) / {min_run_bytes}) * max(mx_payload),
                            sum(payload) FILTER (WHERE pagetype = 'overflow'))
             FROM temp.dbstat AS page WHERE page.name = sqlite_schema.name) > {SHARED_HEAP_BYTES}"
    );
    let definitions = query_schema(connection, "sql", &condition)?;
    if definitions.is_empty() {
        return Ok(());
    }
    let table_names = decode_names(query_schema(connection, "tbl_name", &condition)?)?;
    for (table_name, sql) in table_names.into_iter().zip(definitions) {
        let definitions = &mut indexes.entry(table_name).or_default().definitions;
        if !definitions.contains(&sql) {
            definitions.push(sql);
        }
    }
    Ok(())
}

/// Returns the unique indexes that were filled under `PRAGMA case_sensitive_like`. SQLite refuses to create them under
/// that pragma, so they precede their rows.
fn find_case_sensitive_indexes(connection: &Connection) -> Result<IndexesByTable, TransferError> {
    let mut indexes = IndexesByTable::new();
    let query = "SELECT DISTINCT CAST(tbl_name AS TEXT) FROM sqlite_schema WHERE sql LIKE 'CREATE UNIQUE %LIKE%'";
    for name in decode_names(query_texts(connection, query)?)? {
        let definitions =
            list_unique_like_indexes(connection, &format!("tbl_name = {}", quote_text(&name)))?;
        let check = build_table_check(&name);
        if !definitions.is_empty()
            && !passes_check(connection, &check)?
            && passes_with_case_sensitive_like(connection, &check)?
        {
            indexes.insert(name, EarlyIndexes { definitions, needs_case_sensitive_like: true });
        }
    }
    Ok(indexes)
}

fn write_tables(
    connection: &Connection,
    output: &mut impl Write,
    early_indexes: &IndexesByTable,
) -> Result<(), TransferError> {
    let condition = r"rootpage > 0 AND name NOT LIKE 'sqlite\_%' ESCAPE '\'";
    let tables = query_tables(connection, condition)?;
    let has_sequence_table = connection.table_exists(None, "sqlite_sequence")?;
    let mut has_sequence_source = false;
    for (name, _) in &tables {
        has_sequence_source |= has_autoincrement(connection, name)?;
    }
    // `sqlite_sequence` outlives the last AUTOINCREMENT table, but only such a table creates it.
    if has_sequence_table && !has_sequence_source {
        writeln!(output, "{CREATE_SEQUENCE_TABLE}")?;
    }
    for (name, sql) in &tables {
        write_table(
            connection,
            output,
            name,
            sql,
            early_indexes.get(name).unwrap_or(&EarlyIndexes::default()),
        )?;
    }
    if has_sequence_table {
        output.write_all(b"DELETE FROM sqlite_sequence;\n")?;
        write_rows(connection, output, "sqlite_sequence", RowOptions::default())?;
    }
    if connection.table_exists(None, "sqlite_stat1")? {
        output.write_all(b"ANALYZE sqlite_schema;\n")?;
        write_rows(connection, output, "sqlite_stat1", RowOptions::default())?;
    }
    Ok(())
}

/// A table with an expression that cannot be evaluated, or would change a stored value, gets its rows under a definition without it.
fn write_table(
    connection: &Connection,
    output: &mut impl Write,
    name: &str,
    sql: &[u8],
    early_indexes: &EarlyIndexes,
) -> Result<(), TransferError> {
    let write_content = |output: &mut _, options| {
        early_indexes.definitions.iter().try_for_each(|sql| write_definition(output, sql))?;
        if !early_indexes.needs_case_sensitive_like {
            return write_rows(connection, output, name, options);
        }
        write_definition(output, b"PRAGMA case_sensitive_like=ON")?;
        write_rows(connection, output, name, options)?;
        write_definition(output, b"PRAGMA case_sensitive_like=OFF")
    };
    let options = RowOptions {
        has_random_rowid: has_random_rowid(&String::from_utf8_lossy(sql)),
        has_stored_columns: false,
    };
    let failing_columns = find_failing_columns(connection, name)?;
    let may_change_stored_values = early_indexes.needs_case_sensitive_like
        && !list_stored_expressions(&String::from_utf8_lossy(sql)).is_empty();
    if failing_columns.is_empty()
        && !may_change_stored_values
        && !may_have_unknown_function(sql)?
        && !has_stale_values(connection, name, sql)?
        && !has_forbidden_null(connection, name)?
    {
        write_definition(output, sql)?;
        return write_content(output, options);
    }
    let text = &decode_names(vec![sql.to_vec()])?[0];
    write_definition(output, remove_expressions(text, &failing_columns).as_bytes())?;
    write_content(output, RowOptions { has_stored_columns: true, ..options })?;
    output.write_all(b"PRAGMA writable_schema=ON;\nUPDATE sqlite_schema SET sql=")?;
    write_literal(output, ValueRef::Text(sql), sql.len())?;
    output.write_all(b" WHERE type='table' AND name=")?;
    write_literal(output, name.into(), name.len())?;
    Ok(output.write_all(b";\nPRAGMA writable_schema=RESET;\n")?)
}

/// Returns the indexes of the virtual columns that fail on a row. `ADD COLUMN` does not evaluate them, but INSERT does.
fn find_failing_columns(
    connection: &Connection,
    table_name: &str,
) -> Result<Vec<usize>, TransferError> {
    let query = "SELECT iif(hidden = 2, \"notnull\" || name, '') FROM temp.pragma_table_xinfo(?1)";
    let mut indexes = Vec::new();
    let entries = query_texts(connection, &query.replace("?1", &quote_text(table_name)))?;
    for (index, entry) in entries.iter().enumerate() {
        let Some((not_null_flag, name)) = entry.split_first() else { continue };
        let Ok(column) = str::from_utf8(name) else { continue };
        let [column, table] = [column, table_name].map(quote_identifier);
        // An index on the column would answer without evaluating it.
        let query =
            format!("SELECT iif(count({column}) < count(*), 'null', '') FROM {table} NOT INDEXED");
        match query_texts(connection, &query) {
            // The row may have been written under `PRAGMA case_sensitive_like`.
            Ok(texts) if *not_null_flag == b'1' && texts == [b"null"] => indexes.push(index),
            Err(error) if is_expression_error(&error) => indexes.push(index),
            result => drop(result?),
        }
    }
    Ok(indexes)
}

/// Returns whether a `NOT NULL` column holds a NULL, as it can in a file that libSQL has altered.
fn has_forbidden_null(connection: &Connection, table_name: &str) -> Result<bool, TransferError> {
    let query = "SELECT name FROM temp.pragma_table_xinfo(?1) WHERE \"notnull\" AND hidden != 2";
    let names = query_texts(connection, &query.replace("?1", &quote_text(table_name)))?;
    // SQLite answers `IS NULL` from the definition.
    let types = Vec::from_iter(
        names
            .iter()
            .map(|name| format!("typeof({})", quote_identifier(&String::from_utf8_lossy(name)))),
    );
    let (table, types) = (quote_identifier(table_name), types.join(","));
    let query = format!("SELECT 'null' FROM {table} NOT INDEXED WHERE 'null' IN ({types}) LIMIT 1");
    Ok(!names.is_empty() && !query_texts(connection, &query)?.is_empty())
}

/// Returns whether a restore could compute another value for a stored generated column. The row may have been written
/// by another version of SQLite or under a pragma, and a dump is restored in UTF-8.
fn has_stale_values(
    connection: &Connection,
    table_name: &str,
    sql: &[u8],
) -> rusqlite::Result<bool> {
    let (sql, table) = (String::from_utf8_lossy(sql), quote_identifier(table_name));
    for (column, expression) in list_stored_expressions(&sql) {
        // Calls, casts, concatenations of blobs and the order of texts can depend on the encoding.
        let may_use_encoding = Lexer::new(expression)
            .skip(1)
            .any(|token| token.text.starts_with(['(', '<', '>', '|']) || token.is("BETWEEN"));
        // So does the number that a blob stands for.
        let blob_tests = String::from_iter(Lexer::new(expression).filter_map(|token| {
            let name = token.get_name();
            let is_column = connection.column_exists(None, table_name, &name).unwrap_or(false);
            is_column.then(|| format!(" OR typeof({}) = 'blob'", quote_identifier(&name)))
        }));
        let query = format!(
            "SELECT 'stale' FROM {table} NOT INDEXED WHERE {table}.{column} COLLATE BINARY IS NOT +{expression}
               OR (SELECT encoding FROM temp.pragma_encoding) != 'UTF-8' AND ({may_use_encoding}{blob_tests}) LIMIT 1"
        );
        match query_texts(connection, &query) {
            Ok(rows) if rows.is_empty() => {}
            Err(error) if !is_expression_error(&error) => return Err(error),
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// A file can have such a definition, which `CREATE TABLE` refuses. The error of an unknown collation hides any other.
fn may_have_unknown_function(sql: &[u8]) -> rusqlite::Result<bool> {
    let connection = Connection::open_in_memory()?;
    confine_connection(&connection)?;
    let error = RawStatement::prepare(&connection, sql).err();
    Ok(error.is_some_and(|error| {
        ["no such function", "no such collation"]
            .iter()
            .any(|text| error.to_string().starts_with(text))
    }))
}

fn has_autoincrement(connection: &Connection, table_name: &str) -> Result<bool, TransferError> {
    let query = "SELECT min(name) FROM temp.pragma_table_info(?1) WHERE pk";
    let Some(column) = query_names(connection, query, table_name)?.pop() else { return Ok(false) };
    let (.., is_autoincrement) = connection.column_metadata(None, table_name, &column)?;
    Ok(is_autoincrement)
}

/// The content of a virtual table is in its shadow tables, which `CREATE VIRTUAL TABLE` would
/// create again. So its definition is inserted into the schema directly.
fn write_virtual_tables(
    connection: &Connection,
    output: &mut impl Write,
) -> Result<(), TransferError> {
    for (name, sql) in query_tables(connection, "ifnull(rootpage, 0) = 0")? {
        output.write_all(b"PRAGMA writable_schema=ON;\n")?;
        let name = ValueRef::from(name.as_str());
        let values = ["table".into(), name, name, ValueRef::Integer(0), ValueRef::Text(&sql)];
        write_insert(output, "sqlite_schema(type,name,tbl_name,rootpage,sql)", &values)?;
        output.write_all(b"PRAGMA writable_schema=OFF;\n")?;
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct RowOptions {
    has_random_rowid: bool,
    /// Whether stored generated columns are ordinary ones while the rows are inserted.
    has_stored_columns: bool,
}

fn write_rows(
    connection: &Connection,
    output: &mut impl Write,
    table_name: &str,
    options: RowOptions,
) -> Result<(), TransferError> {
    let table = quote_identifier(table_name);
    let kinds = if options.has_stored_columns { "0, 3" } else { "0" };
    let query = format!("SELECT name FROM temp.pragma_table_xinfo(?1) WHERE hidden IN ({kinds})");
    let names = query_names(connection, &query, table_name)?;
    let columns = Vec::from_iter(names.iter().map(|name| quote_identifier(name))).join(",");
    let prepare_query = |columns: &str, order: &str| {
        RawStatement::prepare(
            connection,
            format!("SELECT {columns} FROM {table} {order}").as_bytes(),
        )
    };
    let (mut target, mut order) = (table.clone(), String::new());
    // A query of their own, since the table may have as many columns as a query can.
    let mut rowids = None;
    if let Some(rowid) = find_implicit_rowid(connection, table_name)? {
        order = format!("ORDER BY {rowid}");
        // INSERT generates the rowids 1, 2, 3, ... Others may be referenced, such as by FTS5.
        let query = format!("SELECT min({rowid}) = 1 AND max({rowid}) = count(*) FROM {table}");
        if options.has_random_rowid
            || connection.query_row(&query, [], |row| row.get::<_, Option<bool>>(0))? == Some(false)
        {
            target = format!("{table}({rowid},{columns})");
            rowids = Some(prepare_query(&rowid, &order)?);
        }
    }
    let mut rows = prepare_query(&columns, &order)?;
    while rows.step()? {
        let mut values = Vec::with_capacity(names.len() + 1);
        if let Some(rowids) = &mut rowids {
            rowids.step()?;
            values.push(rowids.get_value(0)?);
        }
        for index in 0..names.len() {
            values.push(rows.get_value(index)?);
        }
        write_insert(output, &target, &values)?;
    }
    Ok(())
}

/// Returns a name of the table's rowid, unless it has none or an INTEGER PRIMARY KEY holds it.
fn find_implicit_rowid(
    connection: &Connection,
    table_name: &str,
) -> Result<Option<String>, TransferError> {
    // `index_info` has rows for a table WITHOUT ROWID. `table_list` would compile every view, which
    // can take any amount of memory.
    let query = "
        SELECT min(column1) FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
        WHERE column1 NOT IN (SELECT lower(name) FROM temp.pragma_table_xinfo(?1))
          AND NOT EXISTS (SELECT 1 FROM temp.pragma_index_info(?1))
          AND (NOT EXISTS (SELECT 1 FROM temp.pragma_table_info(?1) WHERE pk)
               OR EXISTS (SELECT 1 FROM temp.pragma_index_list(?1) WHERE origin = 'pk'))";
    Ok(query_names(connection, query, table_name)?.pop())
}

fn write_insert(
    output: &mut impl Write,
    target: &str,
    values: &[ValueRef],
) -> Result<(), TransferError> {
    let row_bytes = values.iter().map(|value| value.as_bytes().map_or(0, <[u8]>::len)).sum();
    // At most the length of the record's header, and for each value its type and any number.
    let get_overhead = |value: &ValueRef| match value {
        ValueRef::Null => 1,
        ValueRef::Text(_) | ValueRef::Blob(_) => 4,
        ValueRef::Integer(-128..128) => 2,
        ValueRef::Integer(_) | ValueRef::Real(_) => 9,
    };
    let max_bytes = MAX_VALUE_BYTES - 2 - values.iter().map(get_overhead).sum::<usize>();
    if row_bytes > max_bytes {
        return Err(TransferError::TooLarge(format!(
            "a row of {target:.100} has {row_bytes} bytes, and a dump can restore {max_bytes}; \
             export a SQLite file"
        )));
    }
    write!(output, "INSERT INTO {target} VALUES")?;
    for (index, &value) in values.iter().enumerate() {
        output.write_all(if index == 0 { b"(" } else { b"," })?;
        write_literal(output, value, row_bytes)?;
    }
    Ok(output.write_all(b");\n")?)
}
