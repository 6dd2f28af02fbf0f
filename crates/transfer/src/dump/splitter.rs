//! Splits SQL text into statements, incrementally and in linear time.

/// One statement with its final semicolon, and without leading comments.
#[derive(Debug, PartialEq, Eq)]
pub struct Statement {
    pub sql: Vec<u8>,
    /// The line on which the statement starts, counted from 1.
    pub line_number: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Lexeme {
    #[default]
    Space,
    Word,
    /// A `-` or `/`, which may start a comment.
    CommentPrefix(u8),
    LineComment,
    BlockComment {
        follows_asterisk: bool,
    },
    Quoted {
        terminator: u8,
    },
}

/// The position in a statement. In `CREATE TRIGGER`, only the semicolon of `; END;` is final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Position {
    #[default]
    Start,
    AfterExplain,
    AfterCreate,
    Body,
    TriggerBody,
    TriggerSemicolon,
    TriggerEnd,
}

/// Unlike `sqlite3_complete`, which rescans its input, this keeps its state between chunks.
#[derive(Debug, Default)]
pub struct Splitter {
    sql: Vec<u8>,
    lexeme: Lexeme,
    position: Position,
    word_offset: usize,
    newline_count: u64,
    start_line_number: u64,
}

impl Splitter {
    /// Consumes `input` up to the end of the next statement, or wholly if no statement ends in it.
    pub fn split_statement(&mut self, input: &mut &[u8]) -> Option<Statement> {
        loop {
            if let Lexeme::Quoted { terminator } = self.lexeme {
                let length = memchr::memchr2(terminator, b'\n', input).unwrap_or(input.len());
                self.sql.extend_from_slice(input.split_off(..length)?);
            }
            let byte = *input.split_off_first()?;
            let is_complete = self.push_byte(byte);
            self.newline_count += u64::from(byte == b'\n');
            if is_complete {
                self.position = Position::Start;
                let sql = std::mem::take(&mut self.sql);
                return Some(Statement { sql, line_number: self.start_line_number });
            }
        }
    }

    /// Returns the line on which an unfinished statement or block comment starts.
    pub fn get_pending_line_number(&self) -> Option<u64> {
        let is_between_tokens = matches!(self.lexeme, Lexeme::Space | Lexeme::LineComment);
        (self.position != Position::Start || !is_between_tokens).then_some(self.start_line_number)
    }

    pub fn get_pending_sql(&self) -> &[u8] {
        &self.sql
    }

    /// Returns whether `byte` completes a statement.
    fn push_byte(&mut self, byte: u8) -> bool {
        let next_lexeme = match (self.lexeme, byte) {
            (Lexeme::Quoted { terminator }, _) if byte == terminator => Some(Lexeme::Space),
            (Lexeme::LineComment, b'\n') => Some(Lexeme::Space),
            (Lexeme::BlockComment { follows_asterisk: true }, b'/') => Some(Lexeme::Space),
            (Lexeme::Quoted { .. } | Lexeme::LineComment, _) => Some(self.lexeme),
            (Lexeme::BlockComment { .. }, _) => {
                Some(Lexeme::BlockComment { follows_asterisk: byte == b'*' })
            }
            (Lexeme::CommentPrefix(b'-'), b'-') => Some(Lexeme::LineComment),
            (Lexeme::CommentPrefix(b'/'), b'*') => {
                Some(Lexeme::BlockComment { follows_asterisk: false })
            }
            (Lexeme::Word, _) if is_word_byte(byte) => Some(Lexeme::Word),
            (Lexeme::Word, _) => {
                self.position = advance_position(self.position, &self.sql[self.word_offset..]);
                None
            }
            (Lexeme::CommentPrefix(prefix), _) => {
                self.position = advance_position(self.position, &[prefix]);
                None
            }
            (Lexeme::Space, _) => None,
        };
        let Some(next_lexeme) = next_lexeme else {
            return self.start_lexeme(byte);
        };
        self.lexeme = next_lexeme;
        if self.position == Position::Start && next_lexeme != Lexeme::Word {
            self.sql.clear();
        } else {
            self.sql.push(byte);
        }
        false
    }

    fn start_lexeme(&mut self, byte: u8) -> bool {
        self.lexeme = Lexeme::Space;
        if self.position == Position::Start {
            if byte.is_ascii_whitespace() || byte == b';' {
                return false;
            }
            self.start_line_number = self.newline_count + 1;
        }
        self.sql.push(byte);
        match byte {
            b';' if matches!(self.position, Position::TriggerBody | Position::TriggerSemicolon) => {
                self.position = Position::TriggerSemicolon;
            }
            b';' => return true,
            b'-' | b'/' => self.lexeme = Lexeme::CommentPrefix(byte),
            _ if byte.is_ascii_whitespace() => {}
            _ if is_word_byte(byte) => {
                self.lexeme = Lexeme::Word;
                self.word_offset = self.sql.len() - 1;
            }
            _ => {
                self.position = advance_position(self.position, &[byte]);
                self.lexeme = match byte {
                    b'\'' | b'"' | b'`' => Lexeme::Quoted { terminator: byte },
                    b'[' => Lexeme::Quoted { terminator: b']' },
                    _ => Lexeme::Space,
                };
            }
        }
        false
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn advance_position(position: Position, token: &[u8]) -> Position {
    use Position::*;
    let is_keyword = |keyword: &str| token.eq_ignore_ascii_case(keyword.as_bytes());
    match position {
        Start if is_keyword("explain") => AfterExplain,
        AfterExplain if is_keyword("query") || is_keyword("plan") => AfterExplain,
        Start | AfterExplain if is_keyword("create") => AfterCreate,
        AfterCreate if is_keyword("temp") || is_keyword("temporary") => AfterCreate,
        AfterCreate if is_keyword("trigger") => TriggerBody,
        Start | AfterExplain | AfterCreate | Body => Body,
        TriggerSemicolon if is_keyword("end") => TriggerEnd,
        TriggerBody | TriggerSemicolon | TriggerEnd => TriggerBody,
    }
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
    ];
    const SEPARATORS: &[&str] = &["", "\n", " ;\r\n", "-- it's;\n", "/*/ ;\n\" */"];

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
                expected.push(Statement { sql: sql.into(), line_number });
                text.extend([sql, separator]);
            }
            let mut splitter = Splitter::default();
            let mut actual = Vec::new();
            for mut chunk in text.as_bytes().chunks(chunk_size) {
                actual.extend(std::iter::from_fn(|| splitter.split_statement(&mut chunk)));
            }
            prop_assert_eq!(actual, expected);
            prop_assert_eq!(splitter.get_pending_line_number(), None);
        }
    }

    #[test]
    fn every_proper_prefix_of_a_statement_is_pending() {
        for sql in STATEMENTS {
            for length in 1..sql.len() {
                let mut splitter = Splitter::default();
                assert_eq!(splitter.split_statement(&mut &sql.as_bytes()[..length]), None);
                assert_eq!(splitter.get_pending_line_number(), Some(1), "{}", &sql[..length]);
            }
        }
    }
}
