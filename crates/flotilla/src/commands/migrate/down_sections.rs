//! Detects a down section that no known directive marks. A match only refuses the file.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_sqlite::lexer::{Lexer, Token};

pub const DOWN_WORDS: &[&str] = &["down", "downgrade", "downs", "revert", "rollback", "undo"];
/// These also start ordinary sentences, and count only on their own.
const AMBIGUOUS_DOWN_WORDS: &[&str] = &[
    "backout",
    "backward",
    "backwards",
    "reversal",
    "reverse",
    "teardown",
    "unapply",
    "uninstall",
];
/// The words that can accompany one of `DOWN_WORDS` in the heading of a section.
const HEADING_WORDS: &[&str] = &[
    "begin",
    "dbmate",
    "goose",
    "micrate",
    "migrate",
    "migration",
    "name",
    "script",
    "section",
    "sql",
    "start",
    "transaction",
];

/// What a statement adds to a database, by names in lower case.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Addition {
    /// A table or a view.
    Relation(String),
    /// An index or a trigger, which statements use without naming it.
    Dependent(String),
    Column {
        table: String,
        name: String,
    },
    Rows(String),
}

/// Returns the words and numbers of `text`, without punctuation, in which the tools differ.
fn split_heading(text: &str) -> Vec<String> {
    let words = text.split(|character: char| !character.is_alphanumeric()).map(str::to_lowercase);
    words.filter(|word| !word.is_empty() && !HEADING_WORDS.contains(&&**word)).collect()
}

/// Returns whether `comment` is only a heading, such as `-- ==== DOWN ====`.
pub fn is_down_heading(comment: &str) -> bool {
    let words = split_heading(comment);
    !words.is_empty() && words.iter().all(|word| DOWN_WORDS.contains(&&**word))
}

/// Returns whether a line of `comment` starts like `Rollback drops the table`, `To roll back` or `Teardown:`.
pub fn starts_with_down_word(comment: &str) -> bool {
    comment.lines().flat_map(|line| [line, line.split(':').next().unwrap_or(line)]).any(|text| {
        let words = split_heading(text);
        let is_relevant = |word: &&str| *word != "to" && !word.starts_with(char::is_numeric);
        match words.iter().map(String::as_str).filter(is_relevant).collect::<Vec<_>>()[..] {
            ["roll", "back", ..] | ["tear", "down", ..] => true,
            [word] if AMBIGUOUS_DOWN_WORDS.contains(&word) => true,
            [word, ..] => DOWN_WORDS.contains(&word),
            [] => false,
        }
    })
}

/// Returns the first of `statements`, which are parts of `sql`, that removes what an earlier one added, with a
/// comment and no use between them, and its line number. This holds for a heading in any language.
pub fn find_reverting_statement<'a>(sql: &str, statements: &[&'a str]) -> Option<(usize, &'a str)> {
    // The unused additions, each with the number of commented statements up to its own.
    let (mut additions, mut comment_count, mut previous_end) = (BTreeMap::new(), 0, 0);
    let (mut inserted_values, mut checking_tables) = (BTreeSet::new(), BTreeSet::new());
    for statement in statements {
        let start = statement.as_ptr().addr() - sql.as_ptr().addr();
        comment_count += usize::from(sql[previous_end..start].contains(['-', '/']));
        previous_end = start + statement.len();
        let lexer = Lexer::new(statement);
        if let Some(removed) = parse_removal(lexer.clone())
            && !selects_other_rows(lexer.clone(), &inserted_values)
        {
            if additions.remove(&removed).is_some_and(|count| count < comment_count) {
                return Some((sql[..start].split('\n').count(), statement));
            }
            if !matches!(removed, Addition::Rows(_)) {
                continue;
            }
        }
        if let Some(names) = list_read_names(lexer.clone()) {
            additions.retain(|addition, _| match addition {
                Addition::Dependent(_) => false,
                Addition::Relation(name) | Addition::Column { name, .. } | Addition::Rows(name) => {
                    !names.contains(name)
                }
            });
        }
        checking_tables.extend(parse_checking_table(lexer.clone()));
        if let Some(addition) = parse_addition(lexer.clone()) {
            // A scratch table can assert something of the selected rows, which uses it without a read.
            if let Addition::Rows(table) = &addition
                && checking_tables.contains(table)
                && lexer.clone().any(|token| token.is("SELECT"))
            {
                additions.remove(&Addition::Relation(table.clone()));
                continue;
            }
            inserted_values.extend(list_literals(lexer));
            additions.entry(addition).or_insert(comment_count);
        }
    }
    None
}

/// Returns whether the statement has a condition that does not consist of `inserted_values`.
fn selects_other_rows(mut lexer: Lexer, inserted_values: &BTreeSet<&str>) -> bool {
    lexer.any(|token| token.is("WHERE")) && {
        let values = list_literals(lexer);
        values.is_empty() || !values.is_subset(inserted_values)
    }
}

fn list_literals(lexer: Lexer<'_>) -> BTreeSet<&str> {
    let is_literal =
        |text: &&str| text.starts_with(|first: char| first == '\'' || first.is_ascii_digit());
    lexer.map(|token| token.text).filter(is_literal).collect()
}

fn parse_name(lexer: &mut Lexer) -> Option<String> {
    while lexer.accept(&["COLUMN", "IF", "NOT", "EXISTS"]) {}
    Some(lexer.parse_qualified_name()?.1.get_name().to_ascii_lowercase())
}

/// Parses what follows `CREATE` or `DROP`. A temporary object yields `None`.
fn parse_object(mut lexer: Lexer) -> Option<Addition> {
    lexer.accept(&["UNIQUE", "VIRTUAL"]);
    if lexer.accept(&["TABLE", "VIEW"]) {
        return parse_name(&mut lexer).map(Addition::Relation);
    }
    lexer.accept(&["INDEX", "TRIGGER"]).then(|| parse_name(&mut lexer))?.map(Addition::Dependent)
}

/// Returns the table to which the statement gives a constraint or a trigger that can refuse a row.
fn parse_checking_table(mut lexer: Lexer) -> Option<String> {
    lexer.accept(&["CREATE"]).then_some(())?;
    if lexer.accept(&["TABLE"]) {
        let name = parse_name(&mut lexer)?;
        return lexer.any(|token| token.is_any(&["CHECK", "UNIQUE"])).then_some(name);
    }
    lexer.accept(&["TRIGGER", "UNIQUE"]).then_some(())?;
    lexer.find(|token| token.is("ON"))?;
    parse_name(&mut lexer)
}

/// Parses `ALTER TABLE table action name`.
fn parse_column(mut lexer: Lexer, action: &str) -> Option<Addition> {
    (lexer.accept(&["ALTER"]) && lexer.accept(&["TABLE"])).then_some(())?;
    let table = parse_name(&mut lexer)?;
    lexer.accept(&[action]).then_some(())?;
    Some(Addition::Column { table, name: parse_name(&mut lexer)? })
}

fn parse_addition(mut lexer: Lexer) -> Option<Addition> {
    if lexer.accept(&["CREATE"]) {
        return parse_object(lexer);
    }
    if lexer.accept(&["INSERT", "REPLACE"]) {
        lexer.find(|token| token.is("INTO"))?;
        return parse_name(&mut lexer).map(Addition::Rows);
    }
    parse_column(lexer, "ADD")
}

fn parse_removal(mut lexer: Lexer) -> Option<Addition> {
    if lexer.accept(&["DROP"]) {
        return parse_object(lexer);
    }
    if lexer.accept(&["DELETE"]) && lexer.accept(&["FROM"]) {
        return parse_name(&mut lexer).map(Addition::Rows);
    }
    parse_column(lexer, "DROP")
}

/// Returns the names in a statement except those that it only writes, or `None` if it only defines an object.
fn list_read_names(lexer: Lexer) -> Option<Vec<String>> {
    let tokens: Vec<Token> = lexer.collect();
    let has_word = |word| tokens.iter().any(|token| token.is(word));
    let is_definition = match tokens.as_slice() {
        [first, second, ..] if first.is("CREATE") => {
            !(second.is_any(&["TABLE", "TEMP", "TEMPORARY"]) && has_word("SELECT"))
        }
        [first, ..] if first.is("ALTER") => !has_word("RENAME"),
        [first, ..] => first.is("PRAGMA"),
        [] => true,
    };
    let target_end = if tokens.first()?.is("DELETE") { 2 } else { 0 };
    let pairs = tokens.get(target_end..)?.windows(2);
    let names = pairs.filter(|pair| !pair[0].is_any(&["INTO", "SET", "UPDATE"]));
    (!is_definition).then(|| names.map(|pair| pair[1].get_name().to_ascii_lowercase()).collect())
}
