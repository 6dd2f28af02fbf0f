//! How a column compares its values, which no pragma shows.

use crate::{Connection, Error, scope};

pub struct ColumnComparison {
    pub collation: String,
    /// Whether the affinity is INTEGER, REAL or NUMERIC.
    pub is_numeric: bool,
}

impl Connection {
    /// `table` is in the main schema.
    pub fn get_column_comparison(
        &self,
        table: &str,
        column: &str,
    ) -> Result<ColumnComparison, Error> {
        let read_metadata = || self.handle.column_metadata(Some("main"), table, column);
        let (type_name, collation, ..) = scope::enter(&self.context, read_metadata)?;
        let type_name = type_name.unwrap_or_default().to_string_lossy().to_ascii_uppercase();
        let is_text_or_blob =
            ["CHAR", "CLOB", "TEXT", "BLOB"].iter().any(|part| type_name.contains(part));
        Ok(ColumnComparison {
            collation: collation.as_deref().unwrap_or(c"BINARY").to_string_lossy().into_owned(),
            // ANY has no affinity in a STRICT table.
            is_numeric: type_name.contains("INT")
                || !is_text_or_blob && !["", "ANY"].contains(&&*type_name),
        })
    }
}
