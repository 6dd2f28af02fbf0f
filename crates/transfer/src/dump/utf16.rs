//! Refuses the dump of a UTF-16 database that reads blobs as text. A dump is restored in UTF-8, where the same bytes
//! are another text, so its full-text index, or a constraint on such an expression, would fail the import.

use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::TransferError;
use crate::full_text::has_value;
use crate::integrity::is_expression_error;
use crate::statement::query_texts;

/// Full-text tables, and those that evaluate an expression during a restore. A dump states the stored columns.
const LIST_TABLES_WITH_EXPRESSIONS: &str = "
    SELECT CAST(name AS TEXT) FROM sqlite_schema AS master
    WHERE type = 'table' AND (SELECT encoding FROM temp.pragma_encoding) != 'UTF-8' AND CASE
        WHEN ifnull(rootpage, 0) = 0 THEN sql LIKE '%USING%fts%'
        ELSE EXISTS (SELECT 1 FROM temp.pragma_table_xinfo(master.name) WHERE hidden = 2)
            OR EXISTS (SELECT 1 FROM temp.pragma_index_list(master.name) AS list,
                       temp.pragma_index_info(list.name) WHERE partial OR cid = -2) END";

pub(super) fn check_blobs_as_text(connection: &Connection) -> Result<(), TransferError> {
    for name in query_texts(connection, LIST_TABLES_WITH_EXPRESSIONS)? {
        let name = String::from_utf8_lossy(&name);
        match has_value(connection, &name, |value| matches!(value, ValueRef::Blob(_))) {
            Ok(true) => {
                return Err(TransferError::Invalid(format!(
                    "the table {name:.100} of this UTF-16 database may read its blobs as text, which a dump \
                     cannot restore; export a SQLite file"
                )));
            }
            Err(error) if !is_expression_error(&error) => return Err(error.into()),
            _ => {}
        }
    }
    Ok(())
}
