//! Obeys the comments with which migration tools divide a file, and refuses those that it cannot obey.

use anyhow::{Context, Result, anyhow, bail, ensure};
use flotilla_sqlite::lexer::{StatementScanner, scan_element, split_statements};

use super::down_sections::{find_reverting_statement, is_down_heading, starts_with_down_word};

const MARKING_ADVICE: &str =
    "if that is a down section, mark the sections with `-- migrate:up` and `-- migrate:down`";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tool {
    Dbmate,
    Goose,
    SqlMigrate,
}

enum Directive {
    Up(Tool),
    Down(Tool),
    /// Ends a statement, even without a semicolon.
    Separator,
    /// Starts a down section for some tools, but may also be an ordinary comment.
    PossibleDown,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Section {
    #[default]
    Unmarked,
    Up,
    Down,
}

#[derive(Default)]
struct Sections<'a> {
    current: Section,
    /// The tool and the whole line of the first up directive.
    first_directive: Option<(Tool, &'a str)>,
}

/// Returns the statements of the up sections of `sql`, or all statements if it has no sections.
/// `is_declared_up` says that the file's name or a journal identifies it as an up migration.
pub fn extract_up_statements(sql: &str, is_declared_up: bool) -> Result<Vec<&str>> {
    let (mut statements, mut sections) = (Vec::new(), Sections::default());
    let (mut part_start, mut offset) = (0, 0);
    let (mut scanner, mut has_statement) = (StatementScanner::default(), false);
    // The first possible down heading, unless a down directive follows it.
    let mut ambiguity = Ok(());
    while let Some((length, is_token)) = scan_element(&sql.as_bytes()[offset..]) {
        let (before, element) = (&sql[..offset], &sql[offset..offset + length]);
        offset += length;
        if is_token {
            has_statement |= scanner.accept_token(element.as_bytes());
            continue;
        }
        if !element.starts_with(['-', '/']) {
            continue;
        }
        let describe_line = || format!("line {}", before.split('\n').count());
        let line = &sql[before.rfind('\n').map_or(0, |index| index + 1)..offset];
        let has_own_line = line.trim_start() == element;
        let is_between_statements = has_statement && has_own_line && !scanner.is_in_statement();
        let directive = match parse_directive(element).with_context(describe_line)? {
            Some(Directive::PossibleDown) => Err("and otherwise reword the comment"),
            Some(directive) => Ok(directive),
            None if !is_declared_up && is_between_statements && starts_with_down_word(element) => {
                Err("and otherwise end the file's name in .up.sql")
            }
            None => continue,
        };
        let is_down = sections.current == Section::Down;
        let directive = match directive {
            Ok(directive) => directive,
            Err(advice) => {
                if !is_down && split_statements(&sql[offset..]).next().is_some() {
                    let error =
                        anyhow!("statements follow {element:?}; {MARKING_ADVICE}, {advice}");
                    ambiguity = ambiguity.and(Err(error.context(describe_line())));
                }
                continue;
            }
        };
        if !is_down {
            statements.extend(split_statements(&before[part_start..]));
        }
        (part_start, scanner) = (offset, StatementScanner::default());
        if let Directive::Up(tool) | Directive::Down(tool) = directive {
            let section =
                if matches!(directive, Directive::Up(_)) { Section::Up } else { Section::Down };
            let mut start_section = || {
                ensure!(has_own_line, "{element:?} needs a line of its own");
                sections.start_section(section, tool, line.trim_end(), !statements.is_empty())
            };
            start_section().with_context(describe_line)?;
            if section == Section::Down {
                ambiguity = Ok(());
            }
        }
    }
    ambiguity?;
    if sections.current == Section::Down {
        return Ok(statements);
    }
    statements.extend(split_statements(&sql[part_start..]));
    if !is_declared_up
        && let Some((line_number, statement)) = find_reverting_statement(sql, &statements)
    {
        bail!(
            "line {line_number}: {statement:.40} follows a comment and removes what the file has added \
             and not used; {MARKING_ADVICE}, and otherwise end the file's name in .up.sql"
        );
    }
    Ok(statements)
}

impl<'a> Sections<'a> {
    /// Refuses a directive that the file's own tool would read as a comment, or would refuse.
    fn start_section(
        &mut self,
        section: Section,
        tool: Tool,
        line: &'a str,
        has_statements: bool,
    ) -> Result<()> {
        match self.first_directive {
            None => {
                ensure!(section == Section::Up, "{line:?} follows no up directive");
                ensure!(!has_statements, "statements precede the first up directive");
                self.first_directive = Some((tool, line));
            }
            Some((first_tool, first_line)) => {
                ensure!(tool == first_tool, "{line:?} and {first_line:?} are of different tools");
                ensure!(
                    (self.current, section) != (Section::Down, Section::Down),
                    "{line:?} follows another down directive"
                );
                let [directive, first_directive] =
                    [line, first_line].map(|line| line.split(" transaction:").next());
                ensure!(
                    (self.current, section) != (Section::Down, Section::Up)
                        || directive == first_directive,
                    "{line:?} is in a down section; to start an up section, write {first_line:?}"
                );
            }
        }
        self.current = section;
        Ok(())
    }
}

fn parse_directive(comment: &str) -> Result<Option<Directive>> {
    // In both cases, SQLite would skip the statements that follow.
    if let Some(text) = comment.strip_prefix("/*") {
        ensure!(text.ends_with("*/"), "the comment has no end");
    } else {
        ensure!(
            !comment.trim().contains('\r'),
            "the comment contains a CR; use one kind of line ending"
        );
    }
    let is_decoration = |character: char| "-/*>".contains(character) || character.is_whitespace();
    let text = comment.trim_matches(is_decoration).to_lowercase();
    let words: Vec<_> = text
        .split(|character: char| character == ':' || character.is_whitespace())
        .filter(|word| !word.is_empty())
        .collect();
    // The tools read any other form, such as `-- -- migrate:up` or `-- migrate up`, as a comment.
    let body = comment.strip_prefix("--").unwrap_or_default().trim_start().to_lowercase();
    let tool =
        [("migrate:", Tool::Dbmate), ("+goose", Tool::Goose), ("+migrate", Tool::SqlMigrate)]
            .into_iter()
            .find_map(|(prefix, tool)| body.starts_with(prefix).then_some(tool));
    let names_tool = |prefix| {
        text.strip_prefix(prefix).is_some_and(|rest: &str| rest.starts_with(char::is_alphabetic))
    };
    Ok(match words[..] {
        ["migrate" | "+goose" | "+migrate", "up"] | ["migrate", "up", "transaction", "true"] => {
            tool.map(Directive::Up)
        }
        ["+goose" | "+migrate", "down", ..]
        | ["migrate", "down"]
        | ["migrate", "down", "transaction", _] => {
            Some(tool.map_or(Directive::PossibleDown, Directive::Down))
        }
        ["+goose" | "+migrate", "statementbegin" | "statementend"] => {
            tool.map(|_| Directive::Separator)
        }
        ["statement-breakpoint"] => body.starts_with('>').then_some(Directive::Separator),
        ["+goose", "envsub", "off"] => None,
        ["!downs" | "@undo", ..] | ["create", "above", "/", "drop", "below"] => {
            Some(Directive::PossibleDown)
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
                "the directive {comment:?} is not supported: the command knows only up and down \
                 sections, substitutes no variables, and runs all files in one transaction"
            )
        }
        _ => is_down_heading(comment).then_some(Directive::PossibleDown),
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const DIRECTIVES: &[[&str; 2]] = &[
        ["-- migrate:up", "-- migrate:down"],
        ["-- +goose Up", "-- +goose Down"],
        ["-- +migrate Up", "-- +migrate Down"],
    ];
    const PREFIXES: &[&str] = &["", "  ", "-- ", "--", "-", "--> ", "/* "];

    #[test]
    fn variants_of_directives_are_comments_or_are_refused() {
        let (mut random, mut accepted_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..5000 {
            let [up, down] = *DIRECTIVES.choose(&mut random).unwrap();
            let mut lines =
                [up, "SELECT 1;", "SELECT 2;", down, "SELECT 3;"].map(str::to_owned).to_vec();
            let directive = DIRECTIVES.choose(&mut random).unwrap().choose(&mut random).unwrap();
            let prefix = PREFIXES.choose(&mut random).unwrap();
            let comment =
                format!("{prefix}{directive}{}", if *prefix == "/* " { " */" } else { "" });
            let comment = match random.random_range(0..3) {
                0 => comment.to_uppercase(),
                1 => comment.replace([':', '+'], " "),
                _ => comment,
            };
            if comment == up {
                continue;
            }
            lines.insert(random.random_range(0..=lines.len()), comment);
            let sql = lines.join("\n");
            if let Ok(statements) = extract_up_statements(&sql, false) {
                assert_eq!(statements, ["SELECT 1", "SELECT 2"], "{sql}");
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 2500, "{accepted_count}");
    }
}
