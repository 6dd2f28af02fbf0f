//! The `shell` command.

mod paste;
mod render;
mod session;
mod stream_state;

use std::io::{self, BufRead, IsTerminal};

use anyhow::{Context, Result, bail, ensure};
use flotilla_format::DatabaseName;
use flotilla_sqlite::lexer::scan_element;
use flotilla_transfer::{Splitter, Statement};
use rustix::termios::{QueueSelector, tcflush};
use rustyline::error::ReadlineError;
use rustyline::{Cmd, DefaultEditor, KeyEvent};
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::api::{ApiArguments, ApiClient};
use super::exit::Failure;
use super::output::print_line;
use paste::{CommitGuard, ends_with_begin_line};
use session::Session;

const DUMP_FIRST_STATEMENT: &str = "PRAGMA foreign_keys=OFF;";

const HELP: &str = "\
End a statement with a semicolon. Ctrl-C discards the input, and Ctrl-D exits.

.tables [PATTERN]   List the tables and views, optionally those that match a LIKE pattern
.indexes [PATTERN]  List the indexes of the matching tables
.schema [PATTERN]   Show the CREATE statements of the matching tables
.mode table|json    Set the output format
.help               Show this text
.quit               Exit; an open transaction is rolled back";

#[derive(clap::Args)]
#[command(after_help = format!("\
{HELP}

With SQL or piped input, the first error ends the shell with exit code 1, or 3 if the outcome is unknown.

Examples:
  flotilla shell shop
  flotilla shell shop --json 'SELECT count(*) FROM orders'
  flotilla shell shop < migration.sql"))]
pub struct ShellArguments {
    /// Name of the database
    name: DatabaseName,

    /// Statements to run instead of those on standard input
    sql: Option<String>,

    #[command(flatten)]
    api: ApiArguments,
}

struct Shell {
    session: Session,
    splitter: Splitter,
    is_json: bool,
    is_interactive: bool,
    /// Whether the input has had the first statement of a dump.
    is_dump: bool,
    has_quit: bool,
    commit_guard: CommitGuard,
    /// Each Ctrl-C since the start of the current interactive entry.
    interruptions: Option<Signal>,
}

pub async fn run_shell(ShellArguments { name, sql, api }: ShellArguments) -> Result<()> {
    let mut shell = Shell {
        session: Session::new(ApiClient::new(&api)?, &name),
        splitter: Splitter::default(),
        is_json: api.json,
        is_interactive: sql.is_none() && io::stdin().is_terminal(),
        is_dump: false,
        has_quit: false,
        commit_guard: CommitGuard::default(),
        interruptions: None,
    };
    let result = match sql {
        Some(sql) => shell.run_script(sql.as_bytes(), true).await,
        None if shell.is_interactive => shell.run_prompt(&name).await,
        None => shell.run_script(io::stdin().lock(), false).await,
    };
    if result.is_err() && shell.is_dump {
        // A dump may write the schema directly, and outlast the limits of a transaction.
        eprintln!("The input is a dump. Restore it with `flotilla db import NAME FILE`.");
    }
    shell.session.close_stream().await;
    result
}

/// A script whose lines end in CR is one line, which a `--` comment ends.
fn has_carriage_return_in_comment(pending: Option<Statement>, line: &str) -> bool {
    let text =
        [pending.map_or(&[][..], |statement| statement.sql), b"\n", line.as_bytes()].concat();
    let mut rest = &text[..];
    while let Some((length, _)) = scan_element(rest) {
        if rest.starts_with(b"--") && rest[..length].trim_ascii_end().contains(&b'\r') {
            return true;
        }
        rest = &rest[length..];
    }
    false
}

impl Shell {
    /// Piped input may be truncated, so only an argument may omit its last semicolon.
    async fn run_script(&mut self, input: impl BufRead, is_argument: bool) -> Result<()> {
        let mut has_crlf_line_ends = false;
        for (index, line) in input.split(b'\n').enumerate() {
            let mut line = line
                .and_then(|bytes| io::read_to_string(&bytes[..]))
                .with_context(|| format!("cannot read line {}", index + 1))?;
            // As in a dump, the first line decides. Otherwise a CR may belong to a string.
            has_crlf_line_ends |= !is_argument && index == 0 && line.ends_with('\r');
            if has_crlf_line_ends && line.ends_with('\r') {
                line.pop();
            }
            ensure!(
                !line.trim_ascii_end().contains('\r')
                    || !has_carriage_return_in_comment(
                        self.splitter.get_pending_statement(),
                        &line
                    ),
                "line {}: a comment contains a CR, and would hide the statements after it; end lines with LF or CRLF",
                index + 1
            );
            self.run_line(line.trim_start_matches(|first| index == 0 && first == '\u{feff}'))
                .await?;
            if self.has_quit {
                break;
            }
        }
        if is_argument {
            self.run_line(";").await?;
        }
        if let Some(Statement { line_number, .. }) = self.splitter.get_pending_statement() {
            bail!("line {line_number}: the statement has no final semicolon, and was not run");
        }
        ensure!(
            !self.session.is_in_transaction(),
            "the transaction has no COMMIT, and was rolled back"
        );
        Ok(())
    }

    async fn run_prompt(&mut self, name: &DatabaseName) -> Result<()> {
        self.session.execute_statement("SELECT 1", None).await?;
        let history_path = std::env::home_dir().unwrap_or_default().join(".flotilla_history");
        let create_editor = || {
            let mut editor = DefaultEditor::new()?;
            // By default, a tab requests a completion and is dropped.
            editor.bind_sequence(KeyEvent::from('\t'), Cmd::Insert(1, "\t".into()));
            // The shell works without a history file.
            drop(editor.load_history(&history_path));
            anyhow::Ok(editor)
        };
        let mut editor = create_editor()?;
        print_line(format!("Connected to {name}. Enter .help for help."))?;
        let mut entry = String::new();
        while !self.has_quit {
            let line = match editor.readline(&self.format_prompt(name)) {
                Ok(line) => line,
                Err(ReadlineError::Interrupted) => {
                    (self.splitter, entry) = Default::default();
                    continue;
                }
                Err(ReadlineError::Eof) => break,
                Err(error) => return Err(error.into()),
            };
            self.interruptions = Some(signal(SignalKind::interrupt())?);
            let result = tokio::select! {
                biased;
                result = self.run_entry(&line) => result,
                _ = tokio::signal::ctrl_c() => {
                    let error = anyhow::anyhow!("interrupted").context(Failure::OutcomeUnknown);
                    Err(self.session.abandon_stream(error))
                }
            };
            if let Err(error) = result {
                // The editor has read some of the input that follows.
                (editor, self.splitter) = (create_editor()?, Splitter::default());
                tcflush(io::stdin(), QueueSelector::IFlush)?;
                // The discarded input may have had a `BEGIN`, whose statements are still arriving.
                self.session.require_rollback();
                eprintln!(
                    "error: {error:#}\nAny further input was discarded. Enter ROLLBACK to continue."
                );
            }
            entry.extend([&line, "\n"]);
            if self.splitter.get_pending_statement().is_none() {
                editor.add_history_entry(std::mem::take(&mut entry).trim_end())?;
                drop(editor.append_history(&history_path));
            }
        }
        if self.session.is_in_transaction() {
            eprintln!("The open transaction was rolled back.");
        }
        Ok(())
    }

    fn format_prompt(&self, name: &DatabaseName) -> String {
        let is_open = self.session.is_in_transaction() || self.session.needs_rollback();
        let label = format!("{name}{}", if is_open { "*" } else { "" });
        match self.splitter.get_pending_statement() {
            Some(_) => format!("{:>width$}> ", "...", width = label.len()),
            None => format!("{label}> "),
        }
    }

    /// Runs what was typed or pasted. The error of a statement or a command does not end it.
    async fn run_entry(&mut self, text: &str) -> Result<()> {
        self.commit_guard.begin_entry();
        for line in text.split('\n') {
            self.run_line(line).await?;
            if self.has_quit {
                break;
            }
        }
        Ok(())
    }

    async fn run_line(&mut self, line: &str) -> Result<()> {
        self.splitter.append_text(format!("{line}\n").as_bytes());
        while let Some(Statement { sql, line_number, .. }) = self.splitter.split_statement() {
            let sql = str::from_utf8(sql)?.to_owned();
            self.is_dump |= sql == DUMP_FIRST_STATEMENT;
            let result = match sql.starts_with('.') {
                true => self.run_command(&sql).await,
                false => self.run_statement(&sql).await,
            };
            self.handle_result(result, line_number)?;
            self.check_interruption().await?;
        }
        self.splitter.check_dump_comments()?;
        Ok(())
    }

    /// Output blocks the runtime, which delivers a Ctrl-C from that time only once this task yields.
    async fn check_interruption(&mut self) -> Result<()> {
        let Some(interruptions) = &mut self.interruptions else { return Ok(()) };
        tokio::select! {
            biased;
            _ = interruptions.recv() => bail!("interrupted after the statement had succeeded"),
            () = tokio::task::yield_now() => Ok(()),
        }
    }

    /// An error ends a script. At the prompt, all later input still runs, so that no `BEGIN` is lost.
    fn handle_result(&mut self, result: Result<()>, line_number: u64) -> Result<()> {
        if !self.is_interactive {
            return result.with_context(|| format!("line {line_number}"));
        }
        self.commit_guard.record_result(result.is_err(), self.session.is_in_transaction());
        if let Err(error) = result {
            eprintln!("error: {error:#}");
        }
        Ok(())
    }

    async fn run_statement(&mut self, sql: &str) -> Result<()> {
        self.commit_guard.check_statement(sql)?;
        if self.is_interactive && ends_with_begin_line(sql) {
            self.session.require_rollback();
            bail!(
                "the statement was not run, since it lacks a semicolon before BEGIN; enter ROLLBACK to continue"
            );
        }
        let result = self.session.execute_statement(sql, None).await?;
        if result.cols.is_empty() {
            if self.is_interactive && result.affected_row_count > 0 {
                print_line(format!(
                    "{} changed",
                    render::format_row_count(result.affected_row_count)
                ))?;
            }
            Ok(())
        } else if self.is_json {
            print_line(render::format_json(&result))
        } else {
            print_line(render::format_table(&result))
        }
    }

    async fn run_command(&mut self, line: &str) -> Result<()> {
        let words: Vec<&str> = line.trim().trim_end_matches(';').split_whitespace().collect();
        let (column, condition) = match words[..] {
            [".tables"] | [".tables", _] => ("name", "type IN ('table', 'view') ORDER BY name"),
            [".indexes"] | [".indexes", _] => ("name", "type = 'index' ORDER BY name"),
            [".schema"] | [".schema", _] => ("sql || ';'", "sql NOT NULL ORDER BY rowid"),
            // The output of sqlite3's `.recover` starts with this.
            [".dbconfig", "defensive", _] => return Ok(()),
            [".help"] => return print_line(HELP),
            [".mode", mode @ ("table" | "json")] => {
                self.is_json = mode == "json";
                return Ok(());
            }
            [".quit" | ".exit" | ".q"] => {
                self.has_quit = true;
                return Ok(());
            }
            _ => bail!("unknown command or invalid arguments: {line}; enter .help for help"),
        };
        let sql = format!(
            r"SELECT {column} FROM sqlite_schema
              WHERE name NOT LIKE 'sqlite\_%' ESCAPE '\' AND tbl_name LIKE ? AND {condition}"
        );
        let pattern = words.get(1).map_or("%", |word| word.trim_matches(['\'', '"']));
        let result = self.session.execute_statement(&sql, Some(pattern)).await?;
        result.rows.iter().flatten().try_for_each(|value| print_line(render::format_value(value)))
    }
}
