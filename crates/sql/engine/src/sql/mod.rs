//! Lexical analysis of SQL text. It guides scheduling and the rewriting of libSQL's extensions; security
//! depends on the authorizer and the VFS instead.

mod column_definition;
mod statement_kind;
#[cfg(test)]
mod tests;

pub(crate) use column_definition::{ColumnAlteration, replace_column_definition};
pub(crate) use flotilla_sqlite::lexer::{quote_identifier, split_statements};
pub(crate) use statement_kind::{StatementKind, find_pragma};

/// Returns whether any statement of `sql` writes.
pub(crate) fn contains_write(sql: &str) -> bool {
    split_statements(sql).any(|statement| StatementKind::classify(statement).is_write())
}

/// Returns whether a statement of `sql` begins a transaction, assigns a pragma or creates a temporary object.
pub fn prepares_later_statements(sql: &str) -> bool {
    split_statements(sql).any(|text| {
        let kind = StatementKind::classify(text);
        kind.configures_stream(text) || kind.creates_temporary_object(text)
    })
}
