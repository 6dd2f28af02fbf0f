//! Obeys the comments with which migration tools divide a file, and refuses those that it cannot obey.

use anyhow::{Context, Result, anyhow, bail, ensure};
use flotilla_sqlite::lexer::{scan_element, split_statements};

pub const DOWN_WORDS: &[&str] = &["down", "downgrade", "downs", "revert", "rollback", "undo"];
/// The words that can accompany one of `DOWN_WORDS` in the heading of a section.
const HEADING_WORDS: &[&str] = &[
    "begin",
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

enum Directive {
    Up,
    Down,
    /// Ends a statement, even without a semicolon.
    Separator,
    /// Starts a down section for some tools, but may also be an ordinary comment.
    PossibleDown,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Section {
    Unmarked,
    Up,
    Down,
}

/// Returns the statements of the up sections of `sql`, or all statements if it has no sections.
pub fn extract_up_statements(sql: &str) -> Result<Vec<&str>> {
    let (mut statements, mut section) = (Vec::new(), Section::Unmarked);
    let (mut part_start, mut offset) = (0, 0);
    // A possible down section inside an up section, unless a down directive follows it.
    let mut ambiguity = Ok(());
    while let Some((length, is_token)) = scan_element(&sql.as_bytes()[offset..]) {
        let (before, element) = (&sql[..offset], &sql[offset..offset + length]);
        offset += length;
        if is_token {
            continue;
        }
        let describe_line = || format!("line {}", before.split('\n').count());
        let mut apply_directive = || {
            let Some(directive) = parse_directive(element)? else { return Ok(()) };
            if let Directive::PossibleDown = directive {
                if section != Section::Down && split_statements(&sql[offset..]).next().is_some() {
                    let error = anyhow!(
                        "statements follow {element:?}; if they revert the migration, mark the sections with \
                         `-- migrate:up` and `-- migrate:down`, and otherwise reword the comment"
                    );
                    ensure!(section == Section::Up, error);
                    ambiguity = Err(error.context(describe_line()));
                }
                return Ok(());
            }
            if section != Section::Down {
                statements.extend(split_statements(&before[part_start..]));
            }
            part_start = offset;
            section = match (directive, section) {
                (Directive::Up, Section::Unmarked) if !statements.is_empty() => {
                    bail!("statements precede the first up directive")
                }
                (Directive::Down, Section::Unmarked) => {
                    bail!("{element:?} follows no up directive")
                }
                (Directive::Up, _) => Section::Up,
                (Directive::Down, _) => {
                    ambiguity = Ok(());
                    Section::Down
                }
                _ => return Ok(()),
            };
            let line_start = before.rsplit('\n').next().unwrap_or_default();
            ensure!(line_start.trim().is_empty(), "{element:?} needs a line of its own");
            Ok(())
        };
        apply_directive().with_context(describe_line)?;
    }
    ambiguity?;
    if section != Section::Down {
        statements.extend(split_statements(&sql[part_start..]));
    }
    Ok(statements)
}

/// `element` is a comment or whitespace.
fn parse_directive(element: &str) -> Result<Option<Directive>> {
    // In both cases, SQLite would skip the statements that follow.
    if let Some(comment) = element.strip_prefix("/*") {
        ensure!(comment.ends_with("*/"), "the comment has no end");
    } else {
        ensure!(
            !element.trim().contains('\r'),
            "the comment contains a CR; use one kind of line ending"
        );
    }
    let is_decoration = |character: char| "-/*>".contains(character) || character.is_whitespace();
    let text = element.trim_matches(is_decoration).to_lowercase();
    let words: Vec<_> = text
        .split(|character: char| character == ':' || character.is_whitespace())
        .filter(|word| !word.is_empty())
        .collect();
    let names_tool = |prefix| {
        text.strip_prefix(prefix).is_some_and(|rest: &str| rest.starts_with(char::is_alphabetic))
    };
    Ok(Some(match words[..] {
        ["migrate" | "+goose" | "+migrate", "up"] | ["migrate", "up", "transaction", "true"] => {
            Directive::Up
        }
        ["+goose" | "+migrate", "down", ..]
        | ["migrate", "down"]
        | ["migrate", "down", "transaction", _] => Directive::Down,
        ["+goose" | "+migrate", "statementbegin" | "statementend"] | ["statement-breakpoint"] => {
            Directive::Separator
        }
        ["+goose", "envsub", "off"] => return Ok(None),
        ["!downs" | "@undo", ..] | ["create", "above", "/", "drop", "below"] => {
            Directive::PossibleDown
        }
        _ if ["+goose", "+migrate", "liquibase formatted"]
            .iter()
            .any(|prefix| text.starts_with(prefix))
            || ["migrate:", "atlas:"].into_iter().any(names_tool)
            || matches!(
                words[..],
                ["no-transaction"]
                    | ["transactional", "false"]
                    | ["migrate", "up", "transaction", _]
            ) =>
        {
            bail!(
                "the directive {element:?} is not supported: the command knows only up and down \
                 sections, substitutes no variables, and runs all files in one transaction"
            )
        }
        _ if is_down_heading(&text) => Directive::PossibleDown,
        _ => return Ok(None),
    }))
}

/// Ignores all punctuation, in which the tools differ. `text` is in lower case.
fn is_down_heading(text: &str) -> bool {
    let words = text.split(|character: char| !character.is_alphanumeric());
    let mut words =
        words.filter(|word| !word.is_empty() && !HEADING_WORDS.contains(word)).peekable();
    words.peek().is_some() && words.all(|word| DOWN_WORDS.contains(&word))
}
