//! Splits SQL that arrives in chunks into statements, and counts its lines.

use flotilla_sqlite::lexer::{StatementScanner, scan_element};

use crate::TransferError;

/// The starts of the comments with which `.dump` reports a damaged source. It may still end in `COMMIT`.
const ERROR_COMMENTS: [&[u8]; 3] =
    [b"/****** CORRUPTION ERROR *******/", b"/**** ERROR: (", b"/****** ERROR: "];

/// One statement with its final semicolon and without leading comments, or the line of a dot command of `sqlite3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statement<'a> {
    pub sql: &'a [u8],
    /// The line on which the statement starts, counted from 1.
    pub line_number: u64,
    /// The appended text that follows the statement.
    pub remainder: &'a [u8],
}

/// Unlike `sqlite3_complete`, which rescans a whole statement, this rescans only a chunk's last token.
#[derive(Debug, Default)]
pub struct Splitter {
    text: Vec<u8>,
    /// The offset in `text` of the unfinished statement or element.
    start_offset: usize,
    /// The offset in `text` of the first element that `scanner` has not seen.
    scan_offset: usize,
    scanner: StatementScanner,
    /// The quote without which the element at `scan_offset` cannot end, until it is appended.
    missing_quote: Option<u8>,
    /// The number of lines before `start_offset`.
    newline_count: u64,
    error_line_number: Option<u64>,
}

impl Splitter {
    pub fn append_text(&mut self, text: &[u8]) {
        self.text.drain(..self.start_offset);
        self.scan_offset -= std::mem::take(&mut self.start_offset);
        self.text.extend_from_slice(text);
        self.missing_quote.take_if(|quote| text.contains(quote));
    }

    /// Returns the next statement that ends in the appended text.
    pub fn split_statement(&mut self) -> Option<Statement<'_>> {
        while self.missing_quote.is_none() {
            let input = &self.text[self.scan_offset..];
            let is_command = input.starts_with(b".") && !self.scanner.is_in_statement();
            let (length, is_token) = match is_command {
                true => (memchr::memchr(b'\n', input)?, false),
                false => scan_element(input)?,
            };
            if may_continue(input, length) {
                self.missing_quote = Some(input[0])
                    .filter(|first| b"'\"`".contains(first) && input.last() != Some(first));
                return None;
            }
            let is_final = is_command || is_token && self.scanner.accept_token(&input[..length]);
            self.scan_offset += length;
            if self.scanner.is_in_statement() {
                continue;
            }
            let line_number = self.get_line_number();
            let range =
                std::mem::replace(&mut self.start_offset, self.scan_offset)..self.scan_offset;
            if ERROR_COMMENTS.iter().any(|start| self.text[range.clone()].starts_with(start)) {
                self.error_line_number.get_or_insert(line_number);
            }
            self.newline_count += count_newlines(&self.text[range.clone()]);
            if is_final {
                let remainder = &self.text[range.end..];
                return Some(Statement { sql: &self.text[range], line_number, remainder });
            }
        }
        None
    }

    /// Returns an error if `.dump` has reported a damaged source in the text that has been split.
    pub fn check_dump_comments(&self) -> Result<(), TransferError> {
        let Some(line_number) = self.error_line_number else { return Ok(()) };
        Err(TransferError::Invalid(format!(
            "line {line_number}: the dump has an ERROR comment, which `.dump` writes if it could not read the database"
        )))
    }

    /// Returns the line on which the text after the last complete statement or comment starts.
    pub fn get_line_number(&self) -> u64 {
        self.newline_count + 1
    }

    /// Returns the unfinished statement or comment, once `split_statement` has returned `None`.
    pub fn get_pending_statement(&self) -> Option<Statement<'_>> {
        let (sql, line_number) = (&self.text[self.start_offset..], self.get_line_number());
        (!sql.is_empty()).then_some(Statement { sql, line_number, remainder: &[] })
    }
}

/// Returns whether further text could change the element that takes the first `length` bytes of `input`.
fn may_continue(input: &[u8], length: usize) -> bool {
    match input {
        [b'/', b'*', comment @ ..] => {
            comment.is_empty() || (length == input.len() && !comment.ends_with(b"*/"))
        }
        [first, ..] if *first == b';' || first.is_ascii_whitespace() => false,
        _ => length == input.len(),
    }
}

pub(super) fn count_newlines(text: &[u8]) -> u64 {
    memchr::memchr_iter(b'\n', text).count() as u64
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::select;
    use proptest::test_runner::RngSeed;

    use super::*;

    const STATEMENTS: &[&str] = &[
        "SELECT 1;",
        "select 'a;''\n;b', \"c;\", `d;`, [e;'];",
        "SELECT 4-2/1 -- ;'\n/* ; **/;",
        "END;",
        "CREATE TABLE trigger_log(a);",
        "CREATE TEMP TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE 1 WHEN 1 THEN 2 END;\nend/**/;",
        "-x;",
        "SELECT\n.5;",
    ];
    const SEPARATORS: &[&str] = &["", "\n", " ;\r\n", "-- it's;\n", "/*/ ;\n\" */", "\u{feff}\n"];

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn statements_and_lines_do_not_depend_on_chunk_boundaries(
            parts in prop::collection::vec((select(STATEMENTS), select(SEPARATORS)), 0..8),
            chunk_size in 1..40_usize,
        ) {
            let mut text = String::new();
            let mut expected = Vec::new();
            for (sql, separator) in parts {
                let line_number = 1 + text.matches('\n').count() as u64;
                expected.push((sql.as_bytes().to_vec(), line_number));
                text.extend([sql, separator]);
            }
            let mut splitter = Splitter::default();
            let mut actual = Vec::new();
            for chunk in text.as_bytes().chunks(chunk_size) {
                splitter.append_text(chunk);
                while let Some(statement) = splitter.split_statement() {
                    actual.push((statement.sql.to_vec(), statement.line_number));
                }
            }
            prop_assert_eq!(actual, expected);
            prop_assert_eq!(splitter.get_pending_statement(), None);
        }
    }

    #[test]
    fn dot_command_ends_with_its_line() {
        let (mut splitter, mut statements) = (Splitter::default(), Vec::new());
        for byte in ".print it's; --\nEND;\n.bail on\n".bytes() {
            splitter.append_text(&[byte]);
            statements.extend(splitter.split_statement().map(|statement| statement.sql.to_vec()));
        }
        assert_eq!(statements, [".print it's; --", "END;", ".bail on"].map(Vec::from));
    }

    #[test]
    fn every_proper_prefix_of_a_statement_is_pending() {
        for sql in STATEMENTS {
            for length in 1..sql.len() {
                let mut splitter = Splitter::default();
                splitter.append_text(&sql.as_bytes()[..length]);
                assert_eq!(splitter.split_statement(), None);
                assert_eq!(
                    splitter.get_pending_statement().unwrap().sql,
                    &sql.as_bytes()[..length]
                );
            }
        }
    }
}
