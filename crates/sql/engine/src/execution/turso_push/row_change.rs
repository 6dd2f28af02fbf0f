//! Parses the statements that Turso's sync client generates from one changed row.

use std::borrow::Cow;

use flotilla_sqlite::lexer::Lexer;

pub(super) struct RowChange<'a> {
    pub table: Cow<'a, str>,
    /// The columns of an INSERT, or those that an UPDATE sets.
    pub assigned_columns: Vec<Cow<'a, str>>,
    /// The terms of the WHERE clause. Their arguments follow those of `assigned_columns`.
    pub key: Vec<KeyTerm<'a>>,
}

pub(super) struct KeyTerm<'a> {
    /// `None` for the rowid.
    pub column: Option<Cow<'a, str>>,
    pub matches_null: bool,
}

impl<'a> RowChange<'a> {
    /// Returns `None` for any other statement, such as a schema change or the result of the client's `transform`.
    pub fn parse(sql: &'a str) -> Option<Self> {
        let lexer = &mut Lexer::new(sql);
        let verb = lexer.next().filter(|verb| verb.is_any(&["INSERT", "UPDATE", "DELETE"]))?;
        lexer.accept(&["INTO", "FROM"]);
        let mut change = Self {
            table: parse_quoted_name(lexer)?,
            assigned_columns: Vec::new(),
            key: Vec::new(),
        };
        if verb.is("INSERT") {
            while lexer.accept(&["(", ","]) {
                change.assigned_columns.push(parse_quoted_name(lexer)?);
            }
            return lexer.accept(&[")"]).then_some(change);
        }
        while lexer.accept(&["SET", ","]) {
            change.assigned_columns.push(parse_quoted_name(lexer)?);
            (lexer.accept(&["="]) && lexer.accept(&["?"])).then_some(())?;
        }
        while lexer.accept(&["WHERE", "AND"]) {
            let is_rowid = lexer.accept(&["rowid", "_rowid_", "oid"]);
            let column = if is_rowid { None } else { Some(parse_quoted_name(lexer)?) };
            let matches_null = lexer.accept(&["IS"]);
            ((matches_null || lexer.accept(&["="])) && lexer.accept(&["?"])).then_some(())?;
            change.key.push(KeyTerm { column, matches_null });
        }
        (!change.key.is_empty() && lexer.next().is_none()).then_some(change)
    }

    pub fn iterate_key_columns(&self) -> impl Iterator<Item = &Cow<'a, str>> {
        self.key.iter().filter_map(|term| term.column.as_ref())
    }
}

fn parse_quoted_name<'a>(lexer: &mut Lexer<'a>) -> Option<Cow<'a, str>> {
    lexer.next().filter(|token| token.text.starts_with('"')).map(|token| token.get_name())
}
