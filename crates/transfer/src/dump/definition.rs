//! Reads the text of `CREATE TABLE`, and removes the expressions that would keep a dump from restoring the table.

use std::collections::BTreeSet;
use std::ops::Range;

use flotilla_sqlite::lexer::{Lexer, Token};

/// A column or a constraint: its tokens outside of parentheses, and the outermost parentheses.
type Item<'a> = Vec<Token<'a>>;

pub(super) fn has_random_rowid(sql: &str) -> bool {
    let tokens: Vec<_> = Lexer::new(sql).collect();
    tokens.iter().rev().take_while(|token| !token.is(")")).any(|token| token.is("RANDOM"))
}

/// Returns a definition with the same stored columns and indexes that evaluates no `CHECK`, no `NOT NULL`, no stored generated
/// column, and none of the virtual columns whose indexes are `failing_columns`, or that read those.
pub(super) fn remove_expressions(sql: &str, failing_columns: &[usize]) -> String {
    let mut edits: Vec<(Range<usize>, &str)> = Vec::new();
    let mut replaced_names = BTreeSet::new();
    for (index, item) in split_items(sql).iter().enumerate() {
        if let [name, .., last] = &item[..]
            && (failing_columns.contains(&index) || is_dependent_column(sql, item, &replaced_names))
        {
            replaced_names.insert(name.get_name().to_ascii_lowercase());
            edits.push((name.get_end()..last.get_end(), " ANY AS (NULL)"));
            continue;
        }
        for offset in 0..item.len() {
            match &item[offset..] {
                [not, null, ..] if not.is("NOT") && null.is("NULL") => {
                    edits.push((not.start..not.get_end(), ""));
                }
                [keyword, open, close, ..] if keyword.is("CHECK") && open.is("(") => {
                    edits.push((open.get_end()..close.start, "1"));
                }
                tokens @ [keyword, _, _, kind, ..] if starts_stored_expression(tokens) => {
                    let has_prefix = offset >= 3 && item[offset - 1].is("ALWAYS");
                    let first = if has_prefix { &item[offset - 2] } else { keyword };
                    edits.push((first.start..kind.get_end(), ""));
                }
                _ => {}
            }
        }
    }
    let mut text = sql.to_owned();
    for (range, replacement) in edits.into_iter().rev() {
        text.replace_range(range, replacement);
    }
    text
}

/// Returns whether `item` is a virtual column without an index of its own that may read one of `names`.
fn is_dependent_column(sql: &str, item: &Item, names: &BTreeSet<String>) -> bool {
    !item.iter().any(|token| token.is("UNIQUE"))
        && !item.windows(4).any(starts_stored_expression)
        && item.array_windows().any(|[keyword, open, close]| {
            keyword.is("AS")
                && Lexer::new(&sql[open.start..close.start])
                    .any(|token| names.contains(&token.get_name().to_ascii_lowercase()))
        })
}

/// Returns the name and the expression of each stored generated column, as they are written.
pub(super) fn list_stored_expressions(sql: &str) -> Vec<(&str, &str)> {
    let find_expression = |item: &Item<'_>| {
        let tokens = item.windows(4).find(|tokens| starts_stored_expression(tokens))?;
        Some((&sql[item[0].start..item[0].get_end()], &sql[tokens[1].start..tokens[2].get_end()]))
    };
    split_items(sql).iter().filter_map(find_expression).collect()
}

/// Returns `sql` with quotes around the default of each column in `defaults`, which has its index and its number literal.
pub(crate) fn quote_defaults(sql: &str, defaults: &[(usize, String)]) -> String {
    let (items, mut text) = (split_items(sql), sql.to_owned());
    for (index, literal) in defaults.iter().rev() {
        let tokens = items.get(*index).into_iter().flatten();
        if let Some(first) = tokens.skip_while(|token| !token.is("DEFAULT")).nth(1)
            && let Some(token) = Lexer::new(&sql[first.start..]).find(|token| !token.is("("))
            && let start = first.start + token.start
            && sql[start..].starts_with(literal)
        {
            text.replace_range(
                start..start + literal.len(),
                &format!("'{}'", literal.trim_start_matches('+')),
            );
        }
    }
    text
}

fn starts_stored_expression(tokens: &[Token]) -> bool {
    matches!(tokens, [keyword, open, _, kind, ..] if keyword.is("AS") && open.is("(") && kind.is("STORED"))
}

fn split_items(sql: &str) -> Vec<Item<'_>> {
    let (mut items, mut item, mut depth) = (Vec::new(), Vec::new(), 0);
    for token in Lexer::new(sql).skip_while(|token| !token.is("(")).skip(1) {
        depth -= i32::from(token.is(")"));
        match depth {
            ..0 => break,
            0 if token.is(",") => items.push(std::mem::take(&mut item)),
            0 => item.push(token),
            _ => {}
        }
        depth += i32::from(token.is("("));
    }
    items.push(item);
    items
}
