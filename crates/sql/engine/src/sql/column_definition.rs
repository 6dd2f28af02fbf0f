//! The text manipulation behind libSQL's `ALTER COLUMN`.

use std::borrow::Cow;

use flotilla_sqlite::lexer::{Lexer, Token};

const TABLE_CONSTRAINT_KEYWORDS: &[&str] = &["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"];

/// `ALTER TABLE [schema.]table ALTER [COLUMN] column TO definition`
#[derive(Debug, PartialEq)]
pub(crate) struct ColumnAlteration<'a> {
    pub schema: Option<Cow<'a, str>>,
    pub table: Cow<'a, str>,
    pub column: Cow<'a, str>,
    /// The new definition, which starts with the column's name.
    pub definition: &'a str,
}

impl<'a> ColumnAlteration<'a> {
    pub fn parse(statement: &'a str) -> Option<Self> {
        let mut lexer = Lexer::new(statement);
        (lexer.accept(&["ALTER"]) && lexer.accept(&["TABLE"])).then_some(())?;
        let (schema, table) = lexer.parse_qualified_name()?;
        lexer.accept(&["ALTER"]).then_some(())?;
        lexer.accept(&["COLUMN"]);
        let column = lexer.next()?;
        lexer.accept(&["TO"]).then_some(())?;
        // A definition that ends early would change the rest of the table's text.
        let (first, last, terminator) = parse_list_item(&mut lexer)?;
        terminator.is_none().then(|| Self {
            schema: schema.map(|schema| schema.get_name()),
            table: table.get_name(),
            column: column.get_name(),
            definition: &statement[first.start..last.get_end()],
        })
    }
}

/// Returns `create_table` with `definition` in place of that of `column`, if there is such a column.
pub(crate) fn replace_column_definition(
    create_table: &str,
    column: &str,
    definition: &str,
) -> Option<String> {
    let mut lexer = Lexer::new(create_table);
    (lexer.accept(&["CREATE"]) && lexer.accept(&["TABLE"])).then_some(())?;
    lexer.find(|token| token.is("("))?;
    loop {
        let (first, last, terminator) = parse_list_item(&mut lexer)?;
        if first.is_any(TABLE_CONSTRAINT_KEYWORDS) {
            return None;
        }
        if first.get_name().eq_ignore_ascii_case(column) {
            let (prefix, suffix) = (&create_table[..first.start], &create_table[last.get_end()..]);
            return Some([prefix, definition, suffix].concat());
        }
        terminator.filter(|token| token.is(","))?;
    }
}

/// Returns the first and the last token of an item in a parenthesized list, and the `,` or `)` after it.
fn parse_list_item<'a>(lexer: &mut Lexer<'a>) -> Option<(Token<'a>, Token<'a>, Option<Token<'a>>)> {
    let first = lexer.next().filter(|token| !token.is_any(&[",", "(", ")"]))?;
    let (mut last, mut depth) = (first, 0);
    for token in lexer {
        if depth == 0 && token.is_any(&[",", ")"]) {
            return Some((first, last, Some(token)));
        }
        depth += i32::from(token.is("(")) - i32::from(token.is(")"));
        last = token;
    }
    (depth == 0).then_some((first, last, None))
}
