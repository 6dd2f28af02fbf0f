//! The dot commands in scripts for `sqlite3`, such as the first line of `.recover`'s output.

use crate::TransferError;

/// These change only that program's output or its handling of errors and locks.
const IGNORED_COMMANDS: &[&str] = &[
    ".bail",
    ".changes",
    ".echo",
    ".eqp",
    ".header",
    ".headers",
    ".mode",
    ".nullvalue",
    ".print",
    ".separator",
    ".stats",
    ".timeout",
    ".timer",
    ".width",
];

/// Returns an error unless an import can skip `line` without changing the result.
pub(super) fn check_dot_command(line: &[u8]) -> Result<(), TransferError> {
    let line = String::from_utf8_lossy(line);
    match Vec::from_iter(line.split_whitespace().take(2))[..] {
        [".dbconfig", "defensive"] => Ok(()),
        [name, ..] if IGNORED_COMMANDS.contains(&name) => Ok(()),
        _ => Err(TransferError::Invalid(format!(
            "the sqlite3 command {line:.60} is not supported; run the script in sqlite3, and import the resulting file"
        ))),
    }
}
