//! Translates a file's statements, so that each has its effect inside the command's transaction.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use flotilla_sqlite::get_default_setting;
use flotilla_sqlite::lexer::{Lexer, Token};

use crate::commands::CONNECTION_PRAGMAS;
use crate::commands::check::{build_foreign_key_query, build_integrity_query};

/// Starts SQLite's message for a failed assertion.
pub const ASSERTION_ERROR_PREFIX: &str = "bad JSON path: 'assertion: ";

const RESUME_FOREIGN_KEYS: &str = "PRAGMA foreign_keys = RESUME";
/// `RELEASE` makes the node correct its count of violations, which it must while all keys are still deferred.
/// `PRAGMA defer_foreign_keys = OFF` would discard that count, which the commit needs on a node that ignores `VERIFY`.
const END_DEFERRAL: [&str; 4] = [
    "SAVEPOINT flotilla_deferral",
    "RELEASE flotilla_deferral",
    "PRAGMA foreign_keys = VERIFY",
    "PRAGMA foreign_keys = IMMEDIATE",
];
/// The insertion of the file's version, and earlier files, have changed `last_insert_rowid()`.
const RESET_LAST_ROWID: [&str; 3] = [
    "CREATE TEMP TABLE flotilla_rowid (id INTEGER PRIMARY KEY)",
    "INSERT INTO temp.flotilla_rowid VALUES (0)",
    "DROP TABLE temp.flotilla_rowid",
];
/// SQLite's own temporary tables cannot be dropped, and hide those of the database.
const INTERNAL_TABLES: &[&str] = &["sqlite_sequence", "sqlite_stat1"];

/// Pragmas whose argument has its effect in a transaction, or selects what they return.
const EFFECTIVE_PRAGMAS: &[&str] = &[
    "application_id",
    "foreign_key_list",
    "incremental_vacuum",
    "index_info",
    "index_list",
    "index_xinfo",
    "optimize",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];
/// Pragmas that a node ignores, and on which no result depends.
const TUNING_PRAGMAS: &[&str] = &[
    "busy_timeout",
    "cache_size",
    "cache_spill",
    "journal_mode",
    "journal_size_limit",
    "locking_mode",
    "mmap_size",
    "synchronous",
    "temp_store",
    "threads",
    "wal_autocheckpoint",
];

pub struct Step {
    /// Counts the statements that the file runs, from 1.
    pub statement_number: usize,
    pub sql: String,
}

/// SQLite does not get the text of these, and so cannot check it.
const REPLACED_PRAGMAS: &[&str] = &[
    "defer_foreign_keys",
    "foreign_key_check",
    "foreign_keys",
    "integrity_check",
    "quick_check",
    "wal_checkpoint",
];

#[derive(Default)]
struct FileState {
    /// Whether the last assignment to `foreign_keys` was `ON`.
    has_enabled_foreign_keys: bool,
    is_deferring: bool,
    has_legacy_renames: bool,
    /// The names of the file's temporary objects, in lower case.
    temporary_names: BTreeSet<String>,
    /// The tables whose children the end of the file checks, in lower case.
    checked_parents: BTreeSet<String>,
    final_statements: BTreeSet<String>,
}

/// The last steps restore the settings and drop the temporary objects, so that a file's effect does not depend
/// on the others of its run.
pub fn build_steps(statements: &[&str]) -> Result<Vec<Step>> {
    let (mut steps, mut state) = (Vec::new(), FileState::default());
    let tokens: Vec<_> = statements.iter().flat_map(|statement| Lexer::new(statement)).collect();
    let names: BTreeSet<_> = (tokens.array_windows())
        .filter(|[previous, _]| !previous.is("."))
        .map(|[_, token]| token.get_name().to_ascii_lowercase())
        .filter(|name| INTERNAL_TABLES.contains(&name.as_str()))
        .collect();
    steps.extend(
        names
            .iter()
            .map(|name| Step { statement_number: 1, sql: build_visibility_assertion(name) }),
    );
    if tokens.iter().any(|token| token.is("last_insert_rowid")) {
        steps.extend(RESET_LAST_ROWID.map(|sql| Step { statement_number: 1, sql: sql.to_owned() }));
    }
    for (statement, statement_number) in statements.iter().zip(1..) {
        let translation = translate_statement(statement, &mut state)
            .with_context(|| format!("statement {statement_number}"))?;
        let translation = translation.unwrap_or_else(|| vec![statement.to_string()]);
        steps.extend(translation.into_iter().map(|sql| Step { statement_number, sql }));
    }
    let final_statements = state.end_deferral().into_iter().chain(state.final_statements);
    steps.extend(final_statements.map(|sql| Step { statement_number: statements.len(), sql }));
    Ok(steps)
}

impl FileState {
    fn end_deferral(&mut self) -> Vec<String> {
        match std::mem::take(&mut self.is_deferring) {
            true => END_DEFERRAL.map(str::to_owned).into(),
            false => Vec::new(),
        }
    }
}

/// Returns `None` if `statement` runs as it is.
fn translate_statement(statement: &str, state: &mut FileState) -> Result<Option<Vec<String>>> {
    let mut lexer = Lexer::new(statement);
    ensure!(
        !lexer.accept(&["BEGIN", "COMMIT", "END", "ROLLBACK", "VACUUM"]),
        "remove {statement:.40}, since the command runs the files in a transaction of its own"
    );
    if state.has_enabled_foreign_keys
        && state.has_legacy_renames
        && let Some((table, _)) = parse_rename(lexer.clone())
    {
        // The children keep the old name, so the table that has it at the end must have their parents.
        state.checked_parents.insert(table.get_name().to_ascii_lowercase());
        state.final_statements.insert(build_reference_assertion(table));
        state.final_statements.insert(build_orphan_assertion(table));
    }
    if let Some(table) = find_removed_parent(lexer.clone(), state) {
        state.checked_parents.insert(table.get_name().to_ascii_lowercase());
        state.final_statements.insert(build_orphan_assertion(table));
    }
    let renamed_table = || parse_temporary_rename(lexer.clone(), &state.temporary_names);
    if let Some((kind, name)) = parse_temporary_creation(lexer.clone()).or_else(renamed_table) {
        // The object could hide a table from later files.
        state.final_statements.insert(format!("DROP {kind} IF EXISTS temp.{}", name.text));
        state.temporary_names.insert(name.get_name().to_ascii_lowercase());
    }
    if !lexer.accept(&["PRAGMA"]) {
        let is_check = ["SELECT", "*", "FROM"].iter().all(|word| lexer.accept(&[word]))
            && lexer.parse_qualified_name().is_some_and(|(_, name)| {
                name.get_name().eq_ignore_ascii_case("pragma_foreign_key_check")
            });
        return Ok(is_check
            .then(|| vec![build_assertion(&build_foreign_key_query(&format!("({statement})")))]));
    }
    let Some((_, name)) = lexer.parse_qualified_name() else { return Ok(None) };
    let name = &*name.get_name().to_ascii_lowercase();
    ensure!(
        !REPLACED_PRAGMAS.contains(&name) || is_pragma_argument(lexer.clone()),
        "syntax error after PRAGMA {name}: expected at most one value, and a semicolon"
    );
    let argument = lexer.find(|token| !token.is_any(&["=", "("]));
    let value = argument.map(|token| token.get_name().to_ascii_lowercase());
    if let ("legacy_alter_table", Some(value)) = (name, value.as_deref()) {
        state.has_legacy_renames = matches!(value, "on" | "1" | "true" | "yes");
    }
    Ok(Some(match (name, value.as_deref()) {
        ("foreign_key_check", _) => {
            vec![build_assertion(&build_foreign_key_query(&build_call(name, argument)))]
        }
        ("integrity_check" | "quick_check", _) => {
            vec![build_assertion(&build_integrity_query(&build_call(name, argument)))]
        }
        // It fails in a transaction, and a node has no WAL.
        ("wal_checkpoint", _) => Vec::new(),
        (_, None) | ("encoding", Some("utf-8" | "utf8")) => return Ok(None),
        ("foreign_keys", Some("on" | "1" | "true" | "yes")) => {
            state.has_enabled_foreign_keys = true;
            vec![RESUME_FOREIGN_KEYS.to_owned()]
        }
        ("foreign_keys", Some("off" | "0" | "false" | "no")) => {
            state.has_enabled_foreign_keys = false;
            state.final_statements.insert(RESUME_FOREIGN_KEYS.to_owned());
            vec!["PRAGMA foreign_keys = SUSPEND".to_owned()]
        }
        ("defer_foreign_keys", Some("on" | "1" | "true" | "yes")) => {
            state.is_deferring = true;
            return Ok(None);
        }
        ("defer_foreign_keys", Some("off" | "0" | "false" | "no")) => state.end_deferral(),
        ("foreign_keys" | "defer_foreign_keys", Some(value)) => {
            bail!("PRAGMA {name} is set to {value}, expected ON or OFF")
        }
        _ => {
            let default =
                get_default_setting(name).or(CONNECTION_PRAGMAS.contains(&name).then_some(false));
            ensure!(
                default.is_some()
                    || EFFECTIVE_PRAGMAS.contains(&name)
                    || TUNING_PRAGMAS.contains(&name),
                "PRAGMA {name} would have no effect; correct or remove it"
            );
            state.final_statements.extend(default.map(|value| format!("PRAGMA {name} = {value}")));
            return Ok(None);
        }
    }))
}

/// Returns whether the rest of a pragma is empty, `= value` or `(value)`.
fn is_pragma_argument(mut lexer: Lexer) -> bool {
    let has_parenthesis = lexer.accept(&["("]);
    if !has_parenthesis && !lexer.accept(&["="]) {
        return lexer.next().is_none();
    }
    // SQLite also accepts `==`.
    lexer.accept(&["="]);
    lexer.next().is_some_and(|value| value.may_be_name())
        && lexer.accept(&[")"]) == has_parenthesis
        && lexer.next().is_none()
}

/// Returns the table whose children the statement may leave as orphans. A `DROP TABLE` runs no foreign key action,
/// since Drizzle rebuilds tables after `PRAGMA foreign_keys = ON`.
fn find_removed_parent<'a>(mut lexer: Lexer<'a>, state: &FileState) -> Option<Token<'a>> {
    if let Some((name, new_name)) = parse_rename(lexer.clone()) {
        let is_checked = state.checked_parents.contains(&name.get_name().to_ascii_lowercase());
        return is_checked.then_some(new_name);
    }
    (state.has_enabled_foreign_keys && lexer.accept(&["DROP"]) && lexer.accept(&["TABLE"]))
        .then_some(())?;
    while lexer.accept(&["IF", "EXISTS"]) {}
    Some(lexer.parse_qualified_name()?.1)
}

/// Checks only the children of `table`, since a mismatched key of any checked table is an error.
fn build_orphan_assertion(table: Token) -> String {
    let table = quote_name(table);
    build_assertion(&format!(
        "WITH children AS MATERIALIZED (SELECT DISTINCT name FROM sqlite_schema, pragma_foreign_key_list(name, 'main') \
         WHERE \"table\" = {table} COLLATE NOCASE) \
         SELECT 'the removal of ' || parent || ' leaves orphans in ' || name || '; refill it in this file, or DELETE its rows first' \
         FROM children, pragma_foreign_key_check(name, 'main') WHERE parent = {table} COLLATE NOCASE"
    ))
}

/// Returns the check of a legacy rename, which changes references only if the stream has turned keys on.
fn build_reference_assertion(table: Token) -> String {
    let table = quote_name(table);
    build_assertion(&format!(
        "SELECT name || ' still references ' || {table} || '; turn legacy_alter_table off' \
         FROM sqlite_schema, pragma_foreign_key_list(name) WHERE \"table\" = {table} COLLATE NOCASE \
         AND NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name = {table} COLLATE NOCASE)"
    ))
}

/// Returns the old and the new name of the table that the statement renames.
fn parse_rename(mut lexer: Lexer<'_>) -> Option<(Token<'_>, Token<'_>)> {
    (lexer.accept(&["ALTER"]) && lexer.accept(&["TABLE"])).then_some(())?;
    let (_, name) = lexer.parse_qualified_name()?;
    (lexer.accept(&["RENAME"]) && lexer.accept(&["TO"])).then_some(())?;
    Some((name, lexer.next()?))
}

/// Returns the kind and the name of a temporary object that the statement creates.
fn parse_temporary_creation(mut lexer: Lexer<'_>) -> Option<(&str, Token<'_>)> {
    lexer.accept(&["CREATE"]).then_some(())?;
    let has_keyword = lexer.accept(&["TEMP", "TEMPORARY"]);
    lexer.accept(&["VIRTUAL"]);
    let kind = lexer.next().filter(|token| token.is_any(&["TABLE", "TRIGGER", "VIEW"]))?;
    while lexer.accept(&["IF", "NOT", "EXISTS"]) {}
    let (schema, name) = lexer.parse_qualified_name()?;
    (has_keyword || schema?.get_name().eq_ignore_ascii_case("temp")).then_some((kind.text, name))
}

/// Returns the kind and the new name of a table of `temporary_names` that the statement renames.
fn parse_temporary_rename<'a>(
    lexer: Lexer<'a>,
    temporary_names: &BTreeSet<String>,
) -> Option<(&'a str, Token<'a>)> {
    let (name, new_name) = parse_rename(lexer)?;
    temporary_names.get(&name.get_name().to_ascii_lowercase())?;
    Some(("TABLE", new_name))
}

fn build_visibility_assertion(table: &str) -> String {
    build_assertion(&format!(
        "SELECT 'a temporary table of an earlier file hides {table}; apply that file in a run of its own' \
         FROM sqlite_temp_schema WHERE name = '{table}'"
    ))
}

fn quote_name(name: Token) -> String {
    format!("'{}'", name.get_name().replace('\'', "''"))
}

/// Returns the table-valued function for a checking pragma. A numeric argument only limits its rows.
fn build_call(name: &str, argument: Option<Token>) -> String {
    match argument.filter(|token| token.text.parse::<u64>().is_err()) {
        Some(table) => format!("pragma_{name}({})", quote_name(table)),
        None => format!("pragma_{name}"),
    }
}

/// Returns a statement that fails with the first text that `query` returns. `RAISE` works only in a
/// trigger, but the error of an invalid JSON path quotes that path.
pub fn build_assertion(query: &str) -> String {
    format!(
        "WITH problems (message) AS ({query}) SELECT json_extract('{{}}', 'assertion: ' || message) FROM problems"
    )
}
