//! Writes a SQLite file as SQL that `restore_dump` and the `sqlite3` shell both accept.

use std::io::Write;
use std::path::Path;

use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags};

use super::literal::{quote_identifier, write_literal};
use crate::TransferError;
use crate::sandbox::{Supervisor, run_supervised};

struct SchemaEntry {
    name: String,
    sql: String,
}

/// Writes the dump of the SQLite file `path` and flushes `output`. The last line is `COMMIT;`, so
/// a truncated dump restores nothing.
pub fn write_dump(
    path: &Path,
    output: &mut impl Write,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    run_supervised(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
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
            for entry in read_schema(connection, &format!("type = '{kind}'"))? {
                write_definition(output, &entry.sql)?;
            }
        }
        output.write_all(b"PRAGMA ignore_check_constraints=OFF;\nCOMMIT;\n")?;
        Ok(output.flush()?)
    })
}

fn read_schema(connection: &Connection, condition: &str) -> rusqlite::Result<Vec<SchemaEntry>> {
    let query = format!(
        "SELECT name, sql FROM sqlite_schema WHERE sql NOT NULL AND {condition} ORDER BY rowid"
    );
    let mut statement = connection.prepare(&query)?;
    statement
        .query_map([], |row| Ok(SchemaEntry { name: row.get(0)?, sql: row.get(1)? }))?
        .collect()
}

fn write_definition(output: &mut impl Write, sql: &str) -> Result<(), TransferError> {
    // The stored text of an index or a view may end inside a comment.
    let is_complete = |terminator: &&str| {
        let text = format!("{sql}{terminator}");
        super::Splitter::default().split_statement(&mut text.as_bytes()).is_some()
    };
    let terminator = [";", "\n;"].into_iter().find(is_complete).unwrap_or("*/;");
    Ok(writeln!(output, "{sql}{terminator}")?)
}

fn write_tables(connection: &Connection, output: &mut impl Write) -> Result<(), TransferError> {
    let condition = r"type = 'table' AND rootpage > 0 AND name NOT LIKE 'sqlite\_%' ESCAPE '\'";
    let mut has_sequence_table = false;
    for table in read_schema(connection, condition)? {
        write_definition(output, &table.sql)?;
        write_rows(connection, output, &table.name)?;
        has_sequence_table |= has_autoincrement(connection, &table.name)?;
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

fn has_autoincrement(connection: &Connection, table_name: &str) -> rusqlite::Result<bool> {
    let query = "SELECT min(name) FROM pragma_table_info(?1) WHERE pk";
    let column: Option<String> = connection.query_row(query, [table_name], |row| row.get(0))?;
    let Some(column) = column else { return Ok(false) };
    let (.., is_autoincrement) = connection.column_metadata(None, table_name, &column)?;
    Ok(is_autoincrement)
}

/// The content of a virtual table is in its shadow tables, which `CREATE VIRTUAL TABLE` would
/// create again. So its definition is inserted into the schema directly.
fn write_virtual_tables(
    connection: &Connection,
    output: &mut impl Write,
) -> Result<(), TransferError> {
    for table in read_schema(connection, "type = 'table' AND ifnull(rootpage, 0) = 0")? {
        output.write_all(b"PRAGMA writable_schema=ON;\n")?;
        let name = ValueRef::from(table.name.as_str());
        let values = ["table".into(), name, name, ValueRef::Integer(0), table.sql.as_str().into()];
        write_insert(output, "sqlite_schema(type,name,tbl_name,rootpage,sql)", values)?;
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
    let mut columns: Vec<String> = connection
        .prepare("SELECT name FROM pragma_table_info(?1)")?
        .query_map([table_name], |row| Ok(quote_identifier(&row.get::<_, String>(0)?)))?
        .collect::<Result<_, _>>()?;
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
    let mut statement =
        connection.prepare(&format!("SELECT {} FROM {table} {order}", columns.join(",")))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        write_insert(output, &target, (0..columns.len()).map(|index| row.get_ref_unwrap(index)))?;
    }
    Ok(())
}

/// Returns a name of the table's rowid, unless it has none or an INTEGER PRIMARY KEY holds it.
fn find_implicit_rowid(
    connection: &Connection,
    table_name: &str,
) -> rusqlite::Result<Option<String>> {
    // `index_info` has rows for a table WITHOUT ROWID. `table_list` would compile every view, which
    // can take any amount of memory.
    let query = "
        SELECT min(column1) FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
        WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(?1))
          AND NOT EXISTS (SELECT 1 FROM pragma_index_info(?1))
          AND (NOT EXISTS (SELECT 1 FROM pragma_table_info(?1) WHERE pk)
               OR EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk'))";
    connection.query_row(query, [table_name], |row| row.get(0))
}

fn write_insert<'a>(
    output: &mut impl Write,
    target: &str,
    values: impl IntoIterator<Item = ValueRef<'a>>,
) -> std::io::Result<()> {
    write!(output, "INSERT INTO {target} VALUES")?;
    for (index, value) in values.into_iter().enumerate() {
        output.write_all(if index == 0 { b"(" } else { b"," })?;
        write_literal(output, value)?;
    }
    output.write_all(b");\n")
}
