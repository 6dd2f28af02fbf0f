//! Plain SQLite, with its results in Hrana's encoding.

use std::cell::RefCell;
use std::fmt::Debug;
use std::path::Path;

use anyhow::ensure;
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use serde_json::{Value, json};

pub(crate) struct Reference {
    connection: Connection,
    /// The error of each statement after a conflict clause has ended a transaction. SQLite would autocommit them.
    abort_message: RefCell<Option<String>>,
}

impl Reference {
    pub fn open(page_size: u32) -> rusqlite::Result<Self> {
        let connection = Connection::open_in_memory()?;
        connection
            .execute_batch(&format!("PRAGMA page_size = {page_size}; PRAGMA foreign_keys = ON"))?;
        Ok(Self { connection, abort_message: RefCell::default() })
    }

    pub fn open_file(path: &Path, journal_mode: &str) -> rusqlite::Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch(&format!(
            "PRAGMA synchronous = OFF; PRAGMA journal_mode = {journal_mode}; PRAGMA foreign_keys = ON"
        ))?;
        Ok(Self { connection, abort_message: RefCell::default() })
    }

    pub fn is_in_transaction(&self) -> bool {
        !self.connection.is_autocommit() || self.is_aborted()
    }

    pub fn is_aborted(&self) -> bool {
        self.abort_message.borrow().is_some()
    }

    pub fn begin_read_transaction(&self) -> rusqlite::Result<()> {
        self.connection.execute_batch("BEGIN; SELECT 1 FROM sqlite_schema WHERE 0")
    }

    /// After a failed write to an R-Tree, SQLite keeps a read transaction until the end of the next query.
    pub fn end_implicit_transaction(&self) -> rusqlite::Result<()> {
        self.connection.execute_batch("SELECT 1 FROM sqlite_schema WHERE 0")
    }

    /// Parses the schema as a new connection would.
    pub fn reset_schema(&self) -> rusqlite::Result<()> {
        // With this setting, SQLite would load the samples of `sqlite_stat4` in the wrong order.
        const SETTING: &str = "reverse_unordered_selects";
        let value: i64 = self.connection.pragma_query_value(None, SETTING, |row| row.get(0))?;
        self.connection.execute_batch(&format!(
            "PRAGMA {SETTING} = 0; PRAGMA writable_schema = RESET; SELECT 1 FROM sqlite_schema WHERE 0;
             PRAGMA {SETTING} = {value}"
        ))
    }

    /// Returns the columns, the rows and the affected row count, or SQLite's error message.
    pub fn execute(&self, sql: &str) -> Result<Value, String> {
        match self.abort_message.take() {
            Some(_) if sql == "ROLLBACK" => return Ok(json!([[], [], 0])),
            Some(message) if !sql.starts_with("BEGIN") => {
                self.abort_message.replace(Some(message.clone()));
                return Err(message);
            }
            _ => {}
        }
        let was_in_transaction = self.is_in_transaction();
        let result = self.query(sql).map_err(|error| match error {
            rusqlite::Error::SqliteFailure(_, Some(message))
            | rusqlite::Error::SqlInputError { msg: message, .. } => message,
            error => error.to_string(),
        });
        // Unlike SQLite, the server rolls back a transaction whose commit fails on a deferred key.
        if ["COMMIT", "END", "RELEASE"].iter().any(|keyword| sql.starts_with(keyword))
            && result.as_ref().is_err_and(|message| message.starts_with("FOREIGN KEY"))
        {
            self.connection.execute_batch("ROLLBACK").map_err(|error| error.to_string())?;
        }
        if let Err(cause) = &result
            && was_in_transaction
            && !self.is_in_transaction()
        {
            self.abort_message.replace(Some(format!(
                "the transaction was rolled back ({cause}); end it with ROLLBACK or a new BEGIN"
            )));
        }
        result
    }

    fn query(&self, sql: &str) -> rusqlite::Result<Value> {
        let mut statement = self.connection.prepare(sql)?;
        let encode_row = |row: &rusqlite::Row| -> rusqlite::Result<Value> {
            (0..row.as_ref().column_count())
                .map(|index| row.get_ref(index).map(encode_value))
                .collect()
        };
        let rows: Value = statement.query_map([], encode_row)?.collect::<Result<_, _>>()?;
        // The first step may have compiled the statement again, with other columns.
        let columns: Vec<_> = statement
            .columns()
            .map(|column| json!({"name": column.name(), "decltype": column.decl_type()}))
            .collect();
        let changes_rows =
            ["INSERT", "UPDATE", "DELETE"].iter().any(|keyword| sql.starts_with(keyword));
        Ok(json!([columns, rows, if changes_rows { self.connection.changes() } else { 0 }]))
    }
}

/// Converts a statement's Hrana `result`, or its `error` if that is null, to the form of `Reference::execute`.
pub(crate) fn decode_result(result: &Value, error: &Value) -> Result<Value, String> {
    match result {
        Value::Null => Err(error["message"].as_str().unwrap_or_default().to_owned()),
        _ => Ok(json!([result["cols"], result["rows"], result["affected_row_count"]])),
    }
}

pub(crate) fn compare_results<T: Debug + PartialEq>(
    sql: &str,
    expected: &T,
    actual: &T,
) -> anyhow::Result<()> {
    ensure!(
        actual == expected,
        "results differ for {sql}\nexpected {:.2000}\nactual   {:.2000}",
        format!("{expected:?}"),
        format!("{actual:?}"),
    );
    Ok(())
}

fn encode_value(value: ValueRef) -> Value {
    match value {
        ValueRef::Null => json!({"type": "null"}),
        ValueRef::Integer(integer) => json!({"type": "integer", "value": integer.to_string()}),
        ValueRef::Real(float) => json!({"type": "float", "value": float}),
        ValueRef::Text(text) => json!({"type": "text", "value": String::from_utf8_lossy(text)}),
        ValueRef::Blob(blob) => json!({"type": "blob", "base64": STANDARD_NO_PAD.encode(blob)}),
    }
}
