use flotilla_sqlite::lexer::Lexer;

use super::ColumnAlteration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StatementKind {
    Query,
    Insert,
    UpdateOrDelete,
    BeginDeferred,
    /// `BEGIN IMMEDIATE` or `BEGIN EXCLUSIVE`.
    BeginWrite,
    /// libSQL's `BEGIN [DEFERRED] [TRANSACTION] READONLY`.
    BeginReadOnly,
    Commit,
    Rollback,
    /// `SAVEPOINT`, `RELEASE` or `ROLLBACK TO`.
    Savepoint,
    /// libSQL's `ALTER TABLE t ALTER COLUMN c TO c <definition>`.
    AlterColumn,
    /// `PRAGMA journal_mode`, with or without a value.
    JournalMode,
    Vacuum,
    /// A schema change, a maintenance statement, or a pragma that writes.
    OtherWrite,
    /// `EXPLAIN`, any other pragma, or a syntax error.
    Other,
}

impl StatementKind {
    pub fn classify(statement: &str) -> Self {
        let mut lexer = Lexer::new(statement);
        let Some(first) = lexer.next() else { return Self::Other };
        if first.is("WITH") {
            classify_after_with_clause(lexer)
        } else if let Some(kind) = classify_data_statement(first.text) {
            kind
        } else if first.is("BEGIN") {
            classify_begin(lexer)
        } else if first.is_any(&["COMMIT", "END"]) {
            Self::Commit
        } else if first.is("ROLLBACK") && !lexer.clone().any(|token| token.is("TO")) {
            classify_rollback(lexer)
        } else if first.is_any(&["SAVEPOINT", "RELEASE", "ROLLBACK"]) {
            Self::Savepoint
        } else if first.is("PRAGMA") {
            classify_pragma(lexer)
        } else if first.is("ALTER") && ColumnAlteration::parse(statement).is_some() {
            Self::AlterColumn
        } else if first.is("VACUUM") {
            Self::Vacuum
        } else if first.is_any(&["CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX"]) {
            Self::OtherWrite
        } else {
            Self::Other
        }
    }

    pub fn is_write(self) -> bool {
        self.changes_rows()
            || matches!(
                self,
                Self::BeginWrite | Self::AlterColumn | Self::Vacuum | Self::OtherWrite
            )
    }

    pub fn changes_rows(self) -> bool {
        matches!(self, Self::Insert | Self::UpdateOrDelete)
    }

    pub fn is_transaction_control(self) -> bool {
        use StatementKind::*;
        matches!(self, BeginDeferred | BeginWrite | BeginReadOnly | Commit | Rollback | Savepoint)
    }

    pub fn is_begin(self) -> bool {
        matches!(self, Self::BeginDeferred | Self::BeginWrite | Self::BeginReadOnly)
    }

    /// Returns whether `statement`, which has this kind, can begin a transaction.
    pub fn may_begin(self, statement: &str) -> bool {
        self.is_begin() || self == Self::Savepoint && Lexer::new(statement).accept(&["SAVEPOINT"])
    }

    pub fn creates_temporary_object(self, statement: &str) -> bool {
        let mut lexer = Lexer::new(statement);
        if self != Self::OtherWrite || !lexer.accept(&["CREATE"]) {
            return false;
        }
        if lexer.accept(&["TEMP", "TEMPORARY"]) {
            return true;
        }
        lexer.accept(&["UNIQUE", "VIRTUAL"]);
        lexer.accept(&["INDEX", "TABLE", "TRIGGER", "VIEW"]);
        for keyword in ["IF", "NOT", "EXISTS"] {
            lexer.accept(&[keyword]);
        }
        let schema = lexer.next().filter(|_| lexer.next().is_some_and(|token| token.is(".")));
        schema.is_some_and(|schema| schema.get_name().eq_ignore_ascii_case("temp"))
    }

    /// Returns whether `statement`, which has this kind, may change how later statements run.
    pub fn configures_stream(self, statement: &str) -> bool {
        self.is_begin()
            || self == Self::Savepoint
            || find_pragma(self, statement).is_some_and(|pragma| pragma.is_assignment)
    }

    /// Returns whether a compiled statement of this kind may run again.
    pub fn is_cacheable(self) -> bool {
        self == Self::Query || self.changes_rows() || self.is_transaction_control()
    }

    /// Returns whether `statement`, which has this kind, can commit an open transaction.
    pub fn may_commit(self, statement: &str) -> bool {
        self == Self::Commit
            || self == Self::Savepoint && Lexer::new(statement).accept(&["RELEASE"])
    }

    /// Returns whether `rewrite` could hide an error in `statement`. The usual forms are exempt, since a connection
    /// that has compiled a pragma is not shared.
    pub fn needs_syntax_check(self, statement: &str) -> bool {
        const MODES: &[&str] = &["delete", "memory", "off", "persist", "truncate", "wal"];
        self == Self::JournalMode
            && match Vec::from_iter(Lexer::new(statement).skip(2).take(3))[..] {
                [] => false,
                [operator, mode] if operator.is("=") => {
                    !MODES.contains(&&*mode.get_name().to_ascii_lowercase())
                }
                _ => true,
            }
    }

    /// Returns the text that SQLite compiles in place of `statement`.
    pub fn rewrite(self, statement: &str) -> &str {
        match self {
            Self::BeginReadOnly => "BEGIN",
            // Applications set WAL mode for its snapshot reads, which they have, and check the answer.
            Self::JournalMode => "SELECT 'wal' AS journal_mode",
            _ => statement,
        }
    }
}

fn classify_data_statement(keyword: &str) -> Option<StatementKind> {
    const KINDS: [(&str, StatementKind); 6] = [
        ("INSERT", StatementKind::Insert),
        ("SELECT", StatementKind::Query),
        ("UPDATE", StatementKind::UpdateOrDelete),
        ("DELETE", StatementKind::UpdateOrDelete),
        ("REPLACE", StatementKind::Insert),
        ("VALUES", StatementKind::Query),
    ];
    KINDS.iter().find(|(name, _)| name.eq_ignore_ascii_case(keyword)).map(|&(_, kind)| kind)
}

/// The statement's own keyword follows the closing parenthesis of the last table expression.
fn classify_after_with_clause(mut lexer: Lexer) -> StatementKind {
    let mut depth = 0_i32;
    let mut follows_parenthesis = false;
    let kind = lexer.find_map(|token| {
        let kind = follows_parenthesis.then(|| classify_data_statement(token.text)).flatten();
        depth += i32::from(token.is("(")) - i32::from(token.is(")"));
        follows_parenthesis = depth == 0 && token.is(")");
        kind
    });
    kind.unwrap_or(StatementKind::Other)
}

fn classify_begin(mut lexer: Lexer) -> StatementKind {
    if lexer.accept(&["IMMEDIATE", "EXCLUSIVE"]) {
        return StatementKind::BeginWrite;
    }
    lexer.accept(&["DEFERRED"]);
    lexer.accept(&["TRANSACTION"]);
    if lexer.accept(&["READONLY"]) && lexer.next().is_none() {
        return StatementKind::BeginReadOnly;
    }
    StatementKind::BeginDeferred
}

/// SQLite does not compile the ROLLBACK of an aborted transaction, and so cannot refuse further tokens.
fn classify_rollback(lexer: Lexer) -> StatementKind {
    let is_valid = match Vec::from_iter(lexer.take_while(|token| !token.is(";")).take(3))[..] {
        [] => true,
        [keyword] => keyword.is("TRANSACTION"),
        [keyword, name] => keyword.is("TRANSACTION") && name.may_be_name(),
        _ => false,
    };
    if is_valid { StatementKind::Rollback } else { StatementKind::Other }
}

pub(crate) struct Pragma {
    /// In lowercase.
    pub name: String,
    /// `PRAGMA name(value)` assigns too, unless the pragma checks or describes the schema's objects.
    pub is_assignment: bool,
}

/// Returns the pragma of `statement`, unless its whole effect is a write. `auto_vacuum` can await a VACUUM.
pub(crate) fn find_pragma(kind: StatementKind, statement: &str) -> Option<Pragma> {
    let mut lexer = Lexer::new(statement);
    if !matches!(kind, StatementKind::Other | StatementKind::OtherWrite)
        || !lexer.accept(&["PRAGMA"])
    {
        return None;
    }
    let name = lexer.parse_qualified_name()?.1.get_name().to_ascii_lowercase();
    let is_query = ["_check", "info", "_list"].iter().any(|suffix| name.ends_with(suffix));
    let is_assignment =
        lexer.next().is_some_and(|token| token.is("=") || token.is("(") && !is_query);
    (kind == StatementKind::Other || name == "auto_vacuum")
        .then_some(Pragma { name, is_assignment })
}

fn classify_pragma(mut lexer: Lexer) -> StatementKind {
    let Some((_, name)) = lexer.parse_qualified_name() else { return StatementKind::Other };
    match name.get_name().to_ascii_lowercase().as_str() {
        "journal_mode" => StatementKind::JournalMode,
        "incremental_vacuum" | "optimize" => StatementKind::OtherWrite,
        "application_id" | "auto_vacuum" | "user_version" if lexer.next().is_some() => {
            StatementKind::OtherWrite
        }
        _ => StatementKind::Other,
    }
}
