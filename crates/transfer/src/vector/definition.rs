//! The condition that keeps SQLite from answering queries with the empty B-tree of a vector index.

use flotilla_sqlite::lexer::Lexer;

/// Always true, so the index keeps its meaning. SQLite uses a partial index only for a query that has
/// each term of its condition.
const GUARD: &str = "'vector index' = 'vector index'";

/// Returns `None` unless `sql` defines a vector index.
pub fn add_guard(sql: &str) -> Option<String> {
    Some(match split_definition(sql)? {
        (head, Some(condition)) => format!("{head}WHERE {GUARD} AND ({condition})"),
        (head, None) => format!("{head} WHERE {GUARD}"),
    })
}

pub fn remove_guard(sql: &str) -> Option<String> {
    let (head, condition) = split_definition(sql)?;
    Some(match condition?.strip_prefix(GUARD)? {
        "" => head.trim_end().to_owned(),
        rest => format!(
            "{head}WHERE {}",
            rest.strip_prefix(" AND (")?.strip_suffix(')').filter(|text| is_balanced(text))?
        ),
    })
}

fn is_balanced(expression: &str) -> bool {
    let update_depth =
        |depth: u32, text| (depth + u32::from(text == "(")).checked_sub((text == ")").into());
    Lexer::new(expression).map(|token| token.text).try_fold(0, update_depth) == Some(0)
}

/// Returns the text of a vector index before `WHERE`, and its condition, without a final comment.
fn split_definition(sql: &str) -> Option<(&str, Option<&str>)> {
    let sql = &sql[..Lexer::new(sql).last()?.get_end()];
    let mut lexer = Lexer::new(sql);
    lexer.find(|token| token.is("("))?;
    lexer
        .find(|token| !token.is("("))
        .filter(|key| key.get_name().eq_ignore_ascii_case("libsql_vector_idx"))?;
    Some(match lexer.find(|token| token.is("WHERE")) {
        Some(keyword) => (&sql[..keyword.start], Some(&sql[lexer.next()?.start..])),
        None => (sql, None),
    })
}
