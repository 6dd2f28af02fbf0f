//! Splits SQL text into tokens and statements, by the rules of SQLite's tokenizer.

use std::borrow::Cow;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A word, a quoted string or identifier, a parameter, or one other character.
#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub text: &'a str,
    pub start: usize,
}

impl<'a> Token<'a> {
    /// Compares with a keyword or a punctuation character.
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    pub fn is_any(&self, texts: &[&str]) -> bool {
        texts.iter().any(|text| self.is(text))
    }

    pub fn get_end(&self) -> usize {
        self.start + self.text.len()
    }

    /// Returns whether this is a word or a terminated quotation. Of the statements of one word, only COMMIT is no valid name.
    pub fn may_be_name(&self) -> bool {
        self.text.bytes().all(is_word_byte) && !self.is("COMMIT") || self.get_name() != self.text
    }

    /// Returns the identifier without its quotes.
    pub fn get_name(&self) -> Cow<'a, str> {
        let strip = |open: &str, close: &str| self.text.strip_prefix(open)?.strip_suffix(close);
        for quote in ["\"", "'", "`"] {
            if let Some(name) = strip(quote, quote) {
                return name.replace(&quote.repeat(2), quote).into();
            }
        }
        strip("[", "]").unwrap_or(self.text).into()
    }
}

/// The tokens of a text, without whitespace and comments.
#[derive(Clone)]
pub struct Lexer<'a> {
    sql: &'a str,
    offset: usize,
}

impl<'a> Lexer<'a> {
    pub fn new(sql: &'a str) -> Self {
        Self { sql, offset: 0 }
    }

    /// Consumes the next token if it is one of `texts`.
    pub fn accept(&mut self, texts: &[&str]) -> bool {
        let mut lookahead = self.clone();
        let is_match = lookahead.next().is_some_and(|token| token.is_any(texts));
        if is_match {
            *self = lookahead;
        }
        is_match
    }

    /// Consumes `name` or `schema.name`, and returns the schema and the name.
    pub fn parse_qualified_name(&mut self) -> Option<(Option<Token<'a>>, Token<'a>)> {
        let first = self.next()?;
        if self.accept(&["."]) { Some((Some(first), self.next()?)) } else { Some((None, first)) }
    }
}

impl<'a> Iterator for Lexer<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            let start = self.offset;
            let (length, is_token) = scan_element(&self.sql.as_bytes()[start..])?;
            self.offset += length;
            if is_token {
                return Some(Token { text: &self.sql[start..self.offset], start });
            }
        }
    }
}

/// Returns the length of the element at the start of `input`, and whether it is a token. An unterminated
/// element extends to the end.
pub fn scan_element(input: &[u8]) -> Option<(usize, bool)> {
    let find_end = |offset: usize, terminator: u8| {
        memchr::memchr(terminator, &input[offset..]).map_or(input.len(), |index| offset + index + 1)
    };
    Some(match input {
        [] => return None,
        // A vertical tab continues whitespace, but does not start it.
        [b' ' | b'\t' | b'\n' | b'\x0c' | b'\r', ..] => {
            (input.iter().take_while(|byte| matches!(byte, b' ' | b'\t'..=b'\r')).count(), false)
        }
        _ if input.starts_with(BYTE_ORDER_MARK) => (BYTE_ORDER_MARK.len(), false),
        [b'-', b'-', ..] => (memchr::memchr(b'\n', input).unwrap_or(input.len()), false),
        [b'/', b'*', comment @ ..] if !comment.is_empty() => {
            (memchr::memmem::find(comment, b"*/").map_or(input.len(), |index| index + 4), false)
        }
        [b'[', ..] => (find_end(1, b']'), true),
        &[quote @ (b'\'' | b'"' | b'`'), ..] => {
            let mut end = find_end(1, quote);
            while input.get(end) == Some(&quote) {
                end = find_end(end + 1, quote);
            }
            (end, true)
        }
        [first, rest @ ..] if is_word_byte(*first) || matches!(first, b':' | b'@' | b'#') => {
            (1 + rest.iter().take_while(|&&byte| is_word_byte(byte)).count(), true)
        }
        _ => (1, true),
    })
}

pub fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

/// Returns each non-empty statement from its first token to its last, without the semicolon.
pub fn split_statements(sql: &str) -> impl Iterator<Item = &str> {
    let mut lexer = Lexer::new(sql);
    std::iter::from_fn(move || {
        let first = lexer.find(|token| !token.is(";"))?;
        // Most texts are one statement that ends with a token, and need no further scan.
        let rest = &sql[first.start..];
        if rest.ends_with(|character: char| character.is_ascii_graphic())
            && memchr::memchr3(b';', b'-', b'/', rest.as_bytes()).is_none()
        {
            lexer.offset = sql.len();
            return Some(rest);
        }
        let (mut scanner, mut last) = (StatementScanner::default(), first);
        scanner.accept_token(first.text.as_bytes());
        for token in lexer.by_ref() {
            if scanner.accept_token(token.text.as_bytes()) {
                break;
            }
            last = token;
        }
        Some(&sql[first.start..last.get_end()])
    })
}

/// Finds the ends of statements in a sequence of tokens. A trigger's body contains semicolons, and ends
/// with `; END`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StatementScanner {
    #[default]
    Start,
    /// After keywords that may precede `TRIGGER`.
    Prefix,
    Body,
    TriggerBody,
    TriggerSemicolon,
    TriggerEnd,
}

impl StatementScanner {
    /// Returns whether `token` is the final semicolon of a statement that is not empty.
    pub fn accept_token(&mut self, token: &[u8]) -> bool {
        use StatementScanner::*;
        const PREFIX_WORDS: &[&str] = &["QUERY", "PLAN", "CREATE", "TEMP", "TEMPORARY"];
        let is_any =
            |words: &[&str]| words.iter().any(|word| token.eq_ignore_ascii_case(word.as_bytes()));
        let was_in_statement = self.is_in_statement();
        *self = match (*self, token) {
            (TriggerBody | TriggerSemicolon, b";") => TriggerSemicolon,
            (_, b";") => Start,
            (Start, _) if is_any(&["CREATE", "EXPLAIN"]) => Prefix,
            (Prefix, _) if is_any(PREFIX_WORDS) => Prefix,
            (Prefix, _) if is_any(&["TRIGGER"]) => TriggerBody,
            (Start | Prefix | Body, _) => Body,
            (TriggerSemicolon, _) if is_any(&["END"]) => TriggerEnd,
            (TriggerBody | TriggerSemicolon | TriggerEnd, _) => TriggerBody,
        };
        was_in_statement && !self.is_in_statement()
    }

    pub fn is_in_statement(self) -> bool {
        self != Self::Start
    }
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
