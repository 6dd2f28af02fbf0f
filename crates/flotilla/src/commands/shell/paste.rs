//! Keeps a pasted transaction from committing in part.
//!
//! A terminal does not mark every paste, and its lines can arrive at any speed. So these rules apply to typed input too.

use anyhow::{Result, ensure};
use flotilla_sqlite::lexer::{Lexer, StatementScanner};

/// Refuses a statement that may commit a transaction with a failed statement, unless the next entry repeats it.
#[derive(Default)]
pub struct CommitGuard {
    /// Whether a statement has failed in the open transaction.
    has_failure: bool,
    /// The last statement, if it was refused.
    refused_sql: Option<String>,
    /// The statement that was refused at the end of the previous entry, until the next one is checked.
    repeatable_sql: Option<String>,
}

impl CommitGuard {
    pub fn begin_entry(&mut self) {
        self.repeatable_sql.clone_from(&self.refused_sql);
    }

    pub fn check_statement(&mut self, sql: &str) -> Result<()> {
        let is_repeated = self.repeatable_sql.take().is_some_and(|refused_sql| {
            let list_tokens =
                |sql| Vec::from_iter(Lexer::new(sql).map(|token| token.text.to_ascii_lowercase()));
            list_tokens(&refused_sql) == list_tokens(sql)
        });
        let is_refused = self.has_failure
            && !is_repeated
            && Lexer::new(sql).accept(&["COMMIT", "END", "RELEASE"]);
        self.refused_sql = is_refused.then(|| sql.to_owned());
        ensure!(
            !is_refused,
            "the statement was not run, since it may commit a transaction in which another has failed; enter it again, or ROLLBACK"
        );
        Ok(())
    }

    pub fn record_result(&mut self, has_failed: bool, is_in_transaction: bool) {
        self.has_failure = (self.has_failure || has_failed) && is_in_transaction;
    }
}

/// Returns whether `sql`, if it fails, may have been meant to begin a transaction. A missing semicolon joins a
/// `BEGIN` to the previous statement, and a paste can join it to a typed word.
pub fn may_contain_begin(sql: &str) -> bool {
    let mut scanner = StatementScanner::default();
    let mut tokens = Lexer::new(sql).take_while(|token| {
        scanner.accept_token(token.text.as_bytes());
        scanner != StatementScanner::TriggerBody
    });
    tokens.any(|token| {
        token.is_any(&["SAVEPOINT", "TRANSACTION"])
            || token.text.to_ascii_uppercase().ends_with("BEGIN")
    })
}

/// Returns whether `sql` ends with a `BEGIN` on a line of its own, after other tokens. SQLite would take it for an alias.
pub fn ends_with_begin_line(sql: &str) -> bool {
    match Vec::from_iter(Lexer::new(sql).filter(|token| !token.is(";")))[..] {
        [.., previous, last] => {
            last.is("BEGIN") && sql[previous.get_end()..last.start].contains('\n')
        }
        _ => false,
    }
}
