//! Parses the statements that Turso's sync client generates from one changed row.

use std::borrow::Cow;

use flotilla_sqlite::lexer::Lexer;

const ROWID_ALIASES: [&str; 3] = ["rowid", "_rowid_", "oid"];

pub(super) struct RowChange<'a> {
    pub table: Cow<'a, str>,
    /// The columns of an INSERT, or those that an UPDATE sets.
    pub assigned_columns: Vec<Cow<'a, str>>,
    /// The terms of the WHERE clause. Their arguments follow those of `assigned_columns`.
    pub key: Vec<KeyTerm<'a>>,
}

pub(super) struct KeyTerm<'a> {
    /// `None` for an unquoted rowid.
    pub column: Option<Cow<'a, str>>,
    pub matches_null: bool,
}

impl KeyTerm<'_> {
    /// Version 0.8 quotes an alias that is none of the table's `columns`.
    pub fn is_rowid(&self, columns: &[String]) -> bool {
        self.column.as_deref().is_none_or(|name| {
            ROWID_ALIASES.contains(&name)
                && !columns.iter().any(|column| column.eq_ignore_ascii_case(name))
        })
    }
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
            let is_rowid = lexer.accept(&ROWID_ALIASES);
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

#[cfg(test)]
mod tests {
    use flotilla_sqlite::lexer::quote_identifier;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 300, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn generated_statement_has_its_names_and_no_prefix_panics(
            names in prop::collection::vec("[a-z\"' ,=?é)-]{0,6}|rowid|WHERE", 4),
        ) {
            let [table, first, second, key] = [0, 1, 2, 3].map(|index| quote_identifier(&names[index]));
            for (sql, assigned_columns, key_columns) in [
                (format!("INSERT INTO {table}({first}, {second}) VALUES (?,?)"), &names[1..3], &names[..0]),
                (format!("UPDATE {table} SET {first} = ?, {second} = ? WHERE {key} = ?"), &names[1..3], &names[3..]),
                (format!("DELETE FROM {table} WHERE {second} IS ? AND {key} = ?"), &names[..0], &names[2..]),
            ] {
                let change = RowChange::parse(&sql).unwrap();
                prop_assert_eq!(&change.table, &names[0]);
                prop_assert_eq!(&change.assigned_columns, assigned_columns);
                prop_assert!(change.iterate_key_columns().eq(key_columns));
                sql.char_indices().for_each(|(index, _)| drop(RowChange::parse(&sql[..index])));
            }
        }
    }
}
