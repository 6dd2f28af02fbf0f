//! The tables that an application has beside those that the workload writes. Each has two indexes
//! and one row, which names its database.

use anyhow::{Result, ensure};
use bytes::Bytes;

use super::content::{Payload, derive_seed};
use crate::client::hrana::{Argument, Statement, StatementResult, encode_statements};

/// The number of tables in `schema::CREATE_SCHEMA`.
pub const BASE_TABLE_COUNT: u32 = 2;

const COLUMN_DEFINITIONS: [&str; 6] = [
    "TEXT",
    "INTEGER NOT NULL DEFAULT 0",
    "VARCHAR(255) COLLATE NOCASE",
    "REAL",
    "DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP",
    "TEXT NOT NULL DEFAULT 'draft'",
];

/// The further tables of one database.
pub struct FurtherTables {
    schema_index: u64,
    pub table_count: u32,
}

impl FurtherTables {
    pub fn new(database_seed: u64, total_table_count: u32, schema_count: u32) -> Self {
        Self {
            schema_index: database_seed % u64::from(schema_count),
            table_count: total_table_count - BASE_TABLE_COUNT,
        }
    }

    fn format_table_name(&self, table_index: u32) -> String {
        format!("model_{}_{table_index}", self.schema_index)
    }

    pub fn list_creation_statements(&self, database_name: &str) -> Vec<String> {
        let create_table = |table_index: u32| {
            let table = self.format_table_name(table_index);
            let seed = derive_seed(self.schema_index, table_index.into());
            let format_column = |index| {
                let definition = derive_seed(seed, index) as usize % COLUMN_DEFINITIONS.len();
                format!(", field_{index} {}", COLUMN_DEFINITIONS[definition])
            };
            let columns: String = (0..3 + seed % 8).map(format_column).collect();
            [
                format!(
                    "CREATE TABLE {table} (id INTEGER PRIMARY KEY, name TEXT NOT NULL, \
                     item_id INTEGER REFERENCES items (id){columns})"
                ),
                format!("CREATE UNIQUE INDEX {table}_by_name ON {table} (name)"),
                format!("CREATE INDEX {table}_by_item ON {table} (item_id, field_0)"),
                format!("INSERT INTO {table} (id, name) VALUES ({table_index}, '{database_name}')"),
            ]
        };
        (0..self.table_count).flat_map(create_table).collect()
    }

    pub fn encode_select(&self, table_index: u32, database_name: &str) -> Bytes {
        let table = self.format_table_name(table_index);
        let sql = format!("SELECT id, name, item_id FROM {table} WHERE name = ? LIMIT 1");
        let name = Argument::Payload(Payload::Text(database_name.to_owned()));
        encode_statements(&[Statement::new(&sql, vec![name])])
    }
}

/// Checks the result of `FurtherTables::encode_select`.
pub fn check_selected_row(
    result: &StatementResult,
    table_index: u32,
    database_name: &str,
) -> Result<()> {
    let values: Vec<_> = result.rows.iter().flatten().map(|value| value.value.as_str()).collect();
    let expected = [&table_index.to_string(), database_name, ""];
    ensure!(values == expected, "table {table_index} returned {values:?}, expected {expected:?}");
    Ok(())
}
