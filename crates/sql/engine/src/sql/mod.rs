//! Lexical analysis of SQL text. It guides scheduling and the rewriting of libSQL's extensions; security
//! depends on the authorizer and the VFS instead.

mod column_definition;
mod statement_kind;
#[cfg(test)]
mod tests;

use flotilla_sqlite::lexer::Lexer;

pub(crate) use column_definition::{ColumnAlteration, replace_column_definition};
pub(crate) use flotilla_sqlite::lexer::{quote_identifier, split_statements};
pub(crate) use statement_kind::{StatementKind, find_pragma};

/// Returns whether any statement of `sql` writes.
pub(crate) fn contains_write(sql: &str) -> bool {
    split_statements(sql).any(|statement| StatementKind::classify(statement).is_write())
}

/// Returns a function that `statement` calls to learn about an earlier statement's write.
pub(crate) fn find_counter_call(statement: &str) -> Option<&'static str> {
    let mut lexer = Lexer::new(statement);
    while let Some(token) = lexer.next().filter(|token| !token.is("RETURNING")) {
        let name = ["last_insert_rowid", "changes"].into_iter().find(|name| token.is(name));
        if name.is_some() && lexer.accept(&["("]) && lexer.accept(&[")"]) {
            return name;
        }
    }
    None
}

/// Returns whether a statement of `sql` begins a transaction, assigns a pragma or creates a temporary object.
pub fn prepares_later_statements(sql: &str) -> bool {
    split_statements(sql).any(|text| {
        let kind = StatementKind::classify(text);
        kind.configures_stream(text) || kind.creates_temporary_object(text)
    })
}
