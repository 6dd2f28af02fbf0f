//! Plain SQLite, with its results in Hrana's encoding.

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use serde_json::{Value, json};

pub(crate) struct Reference(Connection);

impl Reference {
    pub fn open(page_size: u32) -> rusqlite::Result<Self> {
        let connection = Connection::open_in_memory()?;
        connection
            .execute_batch(&format!("PRAGMA page_size = {page_size}; PRAGMA foreign_keys = ON"))?;
        Ok(Self(connection))
    }

    pub fn is_in_transaction(&self) -> bool {
        !self.0.is_autocommit()
    }

    /// Returns the columns, the rows and the affected row count, or SQLite's error message.
    pub fn execute(&self, sql: &str) -> Result<Value, String> {
        self.query(sql).map_err(|error| match error {
            rusqlite::Error::SqliteFailure(_, Some(message))
            | rusqlite::Error::SqlInputError { msg: message, .. } => message,
            error => error.to_string(),
        })
    }

    fn query(&self, sql: &str) -> rusqlite::Result<Value> {
        let mut statement = self.0.prepare(sql)?;
        let columns: Vec<_> = statement
            .columns()
            .map(|column| json!({"name": column.name(), "decltype": column.decl_type()}))
            .collect();
        let encode_row = |row: &rusqlite::Row| -> rusqlite::Result<Value> {
            (0..columns.len()).map(|index| row.get_ref(index).map(encode_value)).collect()
        };
        let rows: Value = statement.query_map([], encode_row)?.collect::<Result<_, _>>()?;
        let changes_rows =
            ["INSERT", "UPDATE", "DELETE"].iter().any(|keyword| sql.starts_with(keyword));
        Ok(json!([columns, rows, if changes_rows { self.0.changes() } else { 0 }]))
    }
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
