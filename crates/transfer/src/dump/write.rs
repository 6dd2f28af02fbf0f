//! Writes a SQLite file as SQL that `restore_dump` and the `sqlite3` shell both accept.

use std::io::Write;
use std::path::Path;
use std::string::FromUtf8Error;

use flotilla_sqlite::lexer::quote_identifier;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags};

use super::Splitter;
use super::literal::write_literal;
use crate::TransferError;
use crate::sandbox::{Supervisor, run_in_sandbox};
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
        output.write_all(b"PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n")?;
        // Rows may have been written with this pragma on, and violate their constraints.
        output.write_all(b"PRAGMA ignore_check_constraints=ON;\n")?;
        for pragma in ["user_version", "application_id"] {
            let value: i32 = connection.pragma_query_value(None, pragma, |row| row.get(0))?;
            if value != 0 {
                writeln!(output, "PRAGMA {pragma}={value};")?;
            }
        }
        write_tables(connection, output)?;
        write_virtual_tables(connection, output)?;
        // Triggers follow the rows, so that they do not fire. A trigger may belong to a view.
        for kind in ["index", "view", "trigger"] {
            for sql in query_schema(connection, "sql", &format!("type = '{kind}'"))? {
                write_definition(output, &sql)?;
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

/// Runs `query`, in which `?1` stands for `table_name`.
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

fn write_tables(connection: &Connection, output: &mut impl Write) -> Result<(), TransferError> {
    let condition = r"rootpage > 0 AND name NOT LIKE 'sqlite\_%' ESCAPE '\'";
    let mut has_sequence_table = false;
    for (name, sql) in query_tables(connection, condition)? {
        write_definition(output, &sql)?;
        write_rows(connection, output, &name)?;
        has_sequence_table |= has_autoincrement(connection, &name)?;
    }
    // `sqlite_sequence` outlives the last AUTOINCREMENT table, but only such a table creates it.
    if has_sequence_table {
        output.write_all(b"DELETE FROM sqlite_sequence;\n")?;
        write_rows(connection, output, "sqlite_sequence")?;
    }
    if connection.table_exists(None, "sqlite_stat1")? {
        output.write_all(b"ANALYZE sqlite_schema;\n")?;
        write_rows(connection, output, "sqlite_stat1")?;
    }
    Ok(())
}

fn has_autoincrement(connection: &Connection, table_name: &str) -> Result<bool, TransferError> {
    let query = "SELECT min(name) FROM pragma_table_info(?1) WHERE pk";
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
        write_insert(output, "sqlite_schema(type,name,tbl_name,rootpage,sql)", values.map(Ok))?;
        output.write_all(b"PRAGMA writable_schema=OFF;\n")?;
    }
    Ok(())
}

fn write_rows(
    connection: &Connection,
    output: &mut impl Write,
    table_name: &str,
) -> Result<(), TransferError> {
    let table = quote_identifier(table_name);
    // `table_info` omits generated columns.
    let names = query_names(connection, "SELECT name FROM pragma_table_info(?1)", table_name)?;
    let mut columns: Vec<String> = names.iter().map(|name| quote_identifier(name)).collect();
    let mut target = table.clone();
    let mut order = String::new();
    if let Some(rowid) = find_implicit_rowid(connection, table_name)? {
        order = format!("ORDER BY {rowid}");
        // Rowids 1, 2, 3, ... need not be stated. Others may be referenced, such as by FTS5.
        let query = format!("SELECT min({rowid}) = 1 AND max({rowid}) = count(*) FROM {table}");
        if connection.query_row(&query, [], |row| row.get::<_, Option<bool>>(0))? == Some(false) {
            columns.insert(0, rowid);
            target = format!("{table}({})", columns.join(","));
        }
    }
    let query = format!("SELECT {} FROM {table} {order}", columns.join(","));
    let mut statement = RawStatement::prepare(connection, query.as_bytes())?;
    while statement.step()? {
        write_insert(output, &target, (0..columns.len()).map(|index| statement.get_value(index)))?;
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
        WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(?1))
          AND NOT EXISTS (SELECT 1 FROM pragma_index_info(?1))
          AND (NOT EXISTS (SELECT 1 FROM pragma_table_info(?1) WHERE pk)
               OR EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk'))";
    Ok(query_names(connection, query, table_name)?.pop())
}

fn write_insert<'a>(
    output: &mut impl Write,
    target: &str,
    values: impl IntoIterator<Item = rusqlite::Result<ValueRef<'a>>>,
) -> Result<(), TransferError> {
    write!(output, "INSERT INTO {target} VALUES")?;
    for (index, value) in values.into_iter().enumerate() {
        output.write_all(if index == 0 { b"(" } else { b"," })?;
        write_literal(output, value?)?;
    }
    Ok(output.write_all(b");\n")?)
}
