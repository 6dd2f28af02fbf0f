//! Patterns in the syntax and with the meaning of Python's `re`, which Django's `regex` lookups have
//! (journal/bugs/django-regex-had-another-meaning.md).

use std::sync::LazyLock;

use regex_automata::util::look::{Look, LookMatcher, LookSet};
use regex_syntax::hir::{Class, ClassUnicode, HirKind};

/// Starts such a pattern. For Python it is a comment, and for Rust's `regex` an error.
pub(crate) const PREFIX: &str = "(?#python)";

const WORD_ITEMS: &str = r"\p{L}\p{N}_";
const SPACE_ITEMS: &str = r"\s\x1c-\x1f";
/// Python takes these for cases of one letter.
const DOTTED_LETTERS: [char; 4] = ['i', 'I', 'İ', 'ı'];
/// Stands for `\Z`, since `Look::End` stands for `$`. See `match_assertion`.
const END_OF_TEXT: &str = "(?mR:$)";

static WORD_CLASS: LazyLock<ClassUnicode> = LazyLock::new(|| {
    match regex_syntax::parse(&format!("[{WORD_ITEMS}]")).expect("the class is valid").into_kind() {
        HirKind::Class(Class::Unicode(class)) => class,
        _ => unreachable!("the pattern is a class"),
    }
});

#[derive(Clone, Copy, Default)]
struct Flags {
    ignores_case: bool,
    is_verbose: bool,
}

enum Item {
    Character(char),
    Class(String),
}

struct Translator<'a> {
    remainder: &'a str,
    flags: Flags,
    outer_flags: Vec<Flags>,
}

/// Returns `pattern` in the syntax of Rust's `regex`, or the reason why it has no translation.
pub(crate) fn translate_pattern(pattern: &str) -> Result<String, String> {
    let mut translator =
        Translator { remainder: pattern, flags: Flags::default(), outer_flags: Vec::new() };
    let (mut output, mut follows_quantifier) = (String::new(), false);
    while !translator.remainder.is_empty() {
        if let Some(quantifier) = translator.read_quantifier() {
            if std::mem::replace(&mut follows_quantifier, true) {
                return Err("a quantifier cannot be possessive or repeated".to_owned());
            }
            output += &quantifier;
            // Whether it is greedy does not decide whether there is a match.
            translator.accept("?");
        } else {
            let element = translator.read_element()?;
            follows_quantifier &= element.is_empty();
            output += &element;
        }
    }
    Ok(output)
}

impl<'a> Translator<'a> {
    fn accept(&mut self, prefix: &str) -> bool {
        self.remainder.strip_prefix(prefix).inspect(|rest| self.remainder = rest).is_some()
    }

    fn read_character(&mut self) -> Result<char, String> {
        let character = self.remainder.chars().next().ok_or("it ends unexpectedly")?;
        self.remainder = &self.remainder[character.len_utf8()..];
        Ok(character)
    }

    fn read_while(&mut self, max_count: usize, predicate: impl Fn(char) -> bool) -> &'a str {
        let characters = self.remainder.chars().take(max_count).take_while(|c| predicate(*c));
        let text;
        (text, self.remainder) = self.remainder.split_at(characters.map(char::len_utf8).sum());
        text
    }

    /// A brace that starts no valid quantifier is a literal.
    fn read_quantifier(&mut self) -> Option<String> {
        if let Some(operator) = ["*", "+", "?"].into_iter().find(|operator| self.accept(operator)) {
            return Some(operator.to_owned());
        }
        let start = self.remainder;
        self.accept("{").then_some(())?;
        let minimum = self.read_while(usize::MAX, |c| c.is_ascii_digit());
        let maximum = self.accept(",").then(|| self.read_while(usize::MAX, |c| c.is_ascii_digit()));
        match (self.accept("}"), maximum) {
            (true, Some(maximum)) => Some(format!("{{0{minimum},{maximum}}}")),
            (true, None) if !minimum.is_empty() => Some(format!("{{{minimum}}}")),
            _ => {
                self.remainder = start;
                None
            }
        }
    }

    /// Returns an empty text for a comment.
    fn read_element(&mut self) -> Result<String, String> {
        let item = match self.read_character()? {
            ' ' | '\t'..='\r' if self.flags.is_verbose => return Ok(String::new()),
            '#' if self.flags.is_verbose => {
                self.read_while(usize::MAX, |c| c != '\n');
                return Ok(String::new());
            }
            '(' => return self.read_group_start(),
            ')' => {
                self.flags = self.outer_flags.pop().ok_or("a parenthesis is unbalanced")?;
                return Ok(")".to_owned());
            }
            character @ ('.' | '^' | '$' | '|') => return Ok(character.into()),
            '[' => return self.read_class(),
            '\\' if self.accept("Z") || self.accept("z") => return Ok(END_OF_TEXT.to_owned()),
            '\\' if self.remainder.starts_with(['A', 'b', 'B']) => {
                return Ok(format!(r"\{}", self.read_character()?));
            }
            '\\' => self.read_escape(false)?,
            character => Item::Character(character),
        };
        Ok(match item {
            Item::Character(character)
                if self.flags.ignores_case && DOTTED_LETTERS.contains(&character) =>
            {
                format!("[{}]", String::from_iter(DOTTED_LETTERS))
            }
            Item::Character(character) => escape_character(character),
            Item::Class(class) => format!("(?-i:{class})"),
        })
    }

    fn read_group_start(&mut self) -> Result<String, String> {
        if self.accept("?#") {
            self.read_while(usize::MAX, |c| c != ')');
            return self.read_character().map(|_| String::new());
        }
        let (outer_flags, mut letters) = (self.flags, String::new());
        if self.accept("?P<") {
            self.read_while(usize::MAX, |c| c != '>');
            self.read_character()?;
        } else if self.accept("?") {
            let flags = self.read_while(usize::MAX, |c| "imsxu-".contains(c));
            let (enabled, disabled) = flags.split_once('-').unwrap_or((flags, ""));
            let update = |flag: &mut bool, letter| {
                *flag = (*flag || enabled.contains(letter)) && !disabled.contains(letter);
            };
            update(&mut self.flags.ignores_case, 'i');
            update(&mut self.flags.is_verbose, 'x');
            letters = flags.replace(['x', 'u'], "").trim_end_matches('-').to_owned();
            if self.accept(")") {
                return Ok(if letters.is_empty() { letters } else { format!("(?{letters})") });
            } else if !self.accept(":") {
                let features = "lookaround, backreferences, atomic groups and the flags a and L";
                return Err(format!("{features} are not supported"));
            }
        }
        self.outer_flags.push(outer_flags);
        Ok(format!("(?{letters}:"))
    }

    fn read_class(&mut self) -> Result<String, String> {
        let negation = if self.accept("^") { "^" } else { "" };
        let mut items = String::new();
        while items.is_empty() || !self.accept("]") {
            let first = self.read_class_item()?;
            let is_range = !self.remainder.starts_with("-]") && self.accept("-");
            let (first, last) = match (first, is_range.then(|| self.read_class_item()).transpose()?)
            {
                (Item::Character(first), None) => (first, first),
                (Item::Character(first), Some(Item::Character(last))) => (first, last),
                (Item::Class(class), None) => {
                    items += &class;
                    continue;
                }
                _ => return Err("a range has a class as its limit".to_owned()),
            };
            items += &escape_character(first);
            if last != first {
                items += &format!("-{}", escape_character(last));
            }
            if self.flags.ignores_case && DOTTED_LETTERS.iter().any(|c| (first..=last).contains(c))
            {
                items.extend(DOTTED_LETTERS);
            }
        }
        Ok(format!("[{negation}{items}]"))
    }

    fn read_class_item(&mut self) -> Result<Item, String> {
        match self.read_character()? {
            '\\' => self.read_escape(true),
            character => Ok(Item::Character(character)),
        }
    }

    fn read_escape(&mut self, is_in_class: bool) -> Result<Item, String> {
        let digits = self.read_while(3, |c| c.is_digit(8));
        if digits.len() == 3 || digits.starts_with('0') || is_in_class && !digits.is_empty() {
            return parse_code_point(digits, 8);
        } else if !digits.is_empty() {
            return Err("backreferences are not supported".to_owned());
        }
        let letter = self.read_character()?;
        let negation = if letter.is_ascii_uppercase() { "^" } else { "" };
        Ok(Item::Character(match letter {
            'd' | 'D' => return Ok(Item::Class(format!(r"\{letter}"))),
            's' | 'S' => return Ok(Item::Class(format!("[{negation}{SPACE_ITEMS}]"))),
            'w' | 'W' => return Ok(Item::Class(format!("[{negation}{WORD_ITEMS}]"))),
            'x' | 'u' | 'U' => {
                let digit_count = 2 << "xuU".find(letter).expect("it has the letter");
                let digits = self.read_while(digit_count, |c| c.is_ascii_hexdigit());
                return parse_code_point(if digits.len() == digit_count { digits } else { "" }, 16);
            }
            'a' => '\x07',
            'b' => '\x08',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            _ if letter.is_ascii_alphanumeric() => {
                return Err(format!(r"the escape \{letter} is not supported"));
            }
            _ => letter,
        }))
    }
}

fn parse_code_point(digits: &str, radix: u32) -> Result<Item, String> {
    let character = u32::from_str_radix(digits, radix).ok().and_then(char::from_u32);
    character.map(Item::Character).ok_or_else(|| "an escape has no valid code point".to_owned())
}

fn escape_character(character: char) -> String {
    regex_syntax::escape(character.encode_utf8(&mut [0; 4]))
}

fn is_word_character(character: char) -> bool {
    let ranges = WORD_CLASS.ranges();
    let index = ranges.partition_point(|range| range.end() < character);
    ranges.get(index).is_some_and(|range| range.start() <= character)
}

/// Returns whether `match_assertion` could differ from the library for one of `assertions`.
pub(crate) fn has_other_assertions(assertions: LookSet, text: &[u8]) -> bool {
    let has_other_words = || {
        let mut characters = text.utf8_chunks().flat_map(|chunk| chunk.valid().chars());
        characters.any(|c| is_word_character(c) != regex_syntax::is_word_character(c))
    };
    assertions.contains(Look::End) && text.ends_with(b"\n")
        || assertions.contains(Look::EndCRLF) && text.iter().any(|byte| b"\r\n".contains(byte))
        || assertions.contains_word_unicode() && !text.is_ascii() && has_other_words()
}

/// Evaluates an assertion of a translated pattern.
pub(crate) fn match_assertion(assertion: Look, text: &[u8], offset: usize) -> bool {
    let (before, after) = text.split_at(offset);
    let is_word_boundary = || {
        let last_chunk = before[offset.saturating_sub(4)..].utf8_chunks().last();
        let previous = last_chunk.and_then(|chunk| chunk.valid().chars().next_back());
        let first_chunk = after[..after.len().min(4)].utf8_chunks().next();
        let next = first_chunk.and_then(|chunk| chunk.valid().chars().next());
        let is_inside_character = next.is_none() && !after.is_empty();
        (!is_inside_character)
            .then(|| previous.is_some_and(is_word_character) != next.is_some_and(is_word_character))
    };
    match assertion {
        Look::End => matches!(after, b"" | b"\n"),
        Look::EndCRLF => after.is_empty(),
        Look::WordUnicode => is_word_boundary() == Some(true),
        Look::WordUnicodeNegate => is_word_boundary() == Some(false),
        _ => LookMatcher::new().matches(assertion, text, offset),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        /// The tests of the Django backend compare the meaning with Python's.
        #[test]
        fn no_pattern_panics(pattern in r"[\\\[\](){}?*+,#:<>P^$ixuU0189é -]{0,12}") {
            drop(translate_pattern(&pattern));
        }

        #[test]
        fn escaped_text_is_a_literal(text in "\\PC{0,12}") {
            let escape = |c: char| if c.is_ascii_alphanumeric() { c.into() } else { format!(r"\{c}") };
            let pattern: String = text.chars().map(escape).collect();
            prop_assert_eq!(translate_pattern(&pattern), Ok(regex_syntax::escape(&text)));
        }
    }
}
