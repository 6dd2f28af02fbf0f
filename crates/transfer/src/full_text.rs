//! Finds and rebuilds the full-text indexes that have another version's tokens. A deletion would leave those behind.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ptr;

use flotilla_sqlite::lexer::{Lexer, quote_identifier};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Result, ffi};

use crate::integrity::build_table_check;
use crate::statement::{RawStatement, query_texts};

/// The precision with which older versions of SQLite, and libSQL, convert a float to a text.
const OLD_FLOAT_DIGIT_COUNT: c_int = 15;

pub(crate) struct FullTextTable {
    name: String,
    module: String,
    has_content_option: bool,
}

impl FullTextTable {
    /// Returns `None` if the virtual table that `sql` creates has another module.
    pub fn from_definition(name: String, sql: &str) -> Option<Self> {
        let tokens: Vec<_> = Lexer::new(sql).skip_while(|token| !token.is("USING")).collect();
        let module = tokens.get(1)?.get_name().to_ascii_lowercase();
        let has_content_option =
            tokens.array_windows().any(|[key, sign]| key.is("content") && sign.is("="));
        matches!(&*module, "fts3" | "fts4" | "fts5").then_some(Self {
            name,
            module,
            has_content_option,
        })
    }

    /// Returns whether the table has a float whose tokens `check_integrity` does not compare with the index.
    pub fn has_unchecked_float(&self, connection: &Connection) -> bool {
        // External content may be unreadable, which does not prevent an import.
        let is_float = |value: ValueRef| matches!(value, ValueRef::Real(_));
        (self.module == "fts4" || (self.module == "fts5" && self.has_content_option))
            && (has_value(connection, &self.name, is_float).unwrap_or(false)
                || (self.has_content_option && self.has_converted_float(connection)))
    }

    /// Returns whether a view or a virtual column gives the content a text that depends on the precision.
    fn has_converted_float(&self, connection: &Connection) -> bool {
        let hash_content = || {
            let mut hasher = DefaultHasher::new();
            has_value(connection, &self.name, |value| {
                value.as_bytes().ok().hash(&mut hasher);
                false
            })
            .map(|_| hasher.finish())
            .ok()
        };
        hash_content() != run_with_old_precision(connection, hash_content)
    }

    /// An index may differ from external content by design, so it is stale only if it agrees under the old precision.
    pub fn has_old_float_tokens(&self, connection: &Connection) -> bool {
        let table = quote_identifier(&self.name);
        let check = match &*self.module {
            "fts5" => format!("INSERT INTO {table}({table}, rank) VALUES ('integrity-check', 1)"),
            _ => format!("INSERT INTO {table}({table}) VALUES ('integrity-check')"),
        };
        if connection.execute_batch(&check).is_ok() {
            return false;
        }
        if !self.has_content_option {
            return true;
        }
        run_with_old_precision(connection, || connection.execute_batch(&check)).is_ok()
    }

    /// Without a float or a NUL in the table's own content, a mismatch is damage, which a rebuild would hide.
    pub fn is_stale(&self, connection: &Connection) -> Result<bool> {
        let content_table = format!("{}_content", self.name);
        Ok(self.module != "fts4"
            && connection.table_exists(None, content_table.as_str())?
            && query_texts(connection, &build_table_check(&self.name))? != [b"ok"]
            && has_value(connection, &content_table, |value| {
                matches!(value, ValueRef::Real(_))
                    || matches!(value, ValueRef::Text(text) if text.contains(&0))
            })?)
    }

    pub fn rebuild_index(&self, connection: &Connection) -> Result<()> {
        let table = quote_identifier(&self.name);
        connection.execute_batch(&format!("INSERT INTO {table}({table}) VALUES ('rebuild')"))
    }
}

pub(crate) fn has_value(
    connection: &Connection,
    table_name: &str,
    mut is_match: impl FnMut(ValueRef) -> bool,
) -> Result<bool> {
    let query = format!("SELECT * FROM {}", quote_identifier(table_name));
    let mut rows = RawStatement::prepare(connection, query.as_bytes())?;
    while rows.step()? {
        for index in 0..rows.get_column_count() {
            if is_match(rows.get_value(index)?) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn run_with_old_precision<T>(connection: &Connection, function: impl FnOnce() -> T) -> T {
    let digit_count = replace_float_digit_count(connection, OLD_FLOAT_DIGIT_COUNT);
    let result = function();
    replace_float_digit_count(connection, digit_count);
    result
}

/// Returns the previous precision.
fn replace_float_digit_count(connection: &Connection, digit_count: c_int) -> c_int {
    let mut previous_count: c_int = 0;
    // SAFETY: The connection is open, and the arguments have the operation's types. A count of 0 changes nothing.
    unsafe {
        let (operation, handle) = (ffi::SQLITE_TESTCTRL_FP_DIGITS, connection.handle());
        ffi::sqlite3_test_control(operation, handle, 0 as c_int, &raw mut previous_count);
        ffi::sqlite3_test_control(operation, handle, digit_count, ptr::null_mut::<c_int>());
    }
    previous_count
}
