//! Text functions, with the names of sqlean. Positions count characters, from 1.

use std::borrow::Cow;
use std::iter;

use rusqlite::types::Value;

use super::call::{Call, CallResult, Exit, WORK_PER_CHARACTER};
use super::{Function, VARIADIC, define_function};

pub(super) const FUNCTIONS: &[Function] = &[
    define_function(&[c"text_substring"], 2..=3, extract_substring),
    define_function(&[c"text_slice"], 2..=3, extract_slice),
    define_function(&[c"text_left", c"left"], 2..=2, |call| {
        let text = call.get_text(0)?;
        copy_range(call, &text, 0, resolve_index(&text, call.get_integer(1, "length")?))
    }),
    define_function(&[c"text_right", c"right"], 2..=2, |call| {
        let (text, length) = (call.get_text(0)?, call.get_integer(1, "length")?);
        let start = if length == 0 { i64::MAX } else { length.saturating_neg() };
        copy_range(call, &text, resolve_index(&text, start), i64::MAX)
    }),
    define_function(&[c"text_index", c"strpos"], 2..=2, |call| {
        compare_texts(call, |text, part| get_position(text, text.find(part)))
    }),
    define_function(&[c"text_last_index"], 2..=2, |call| {
        compare_texts(call, |text, part| match part {
            "" => count_characters(text),
            _ => get_position(text, text.rfind(part)),
        })
    }),
    define_function(&[c"text_contains"], 2..=2, |call| {
        compare_texts(call, |text, part| text.contains(part))
    }),
    define_function(&[c"text_has_prefix", c"starts_with"], 2..=2, |call| {
        compare_texts(call, |text, part| text.starts_with(part))
    }),
    define_function(&[c"text_has_suffix"], 2..=2, |call| {
        compare_texts(call, |text, part| text.ends_with(part))
    }),
    define_function(&[c"text_count"], 2..=2, |call| {
        Ok((count_parts(call, &call.get_text(0)?, &call.get_text(1)?)? - 1).into())
    }),
    define_function(&[c"text_like"], 2..=2, match_pattern),
    define_function(&[c"text_split", c"split_part"], 3..=3, extract_part),
    define_function(&[c"text_join"], 2..=VARIADIC, |call| {
        join_arguments(call, &call.get_text(0)?, 1)
    }),
    define_function(&[c"text_concat"], 1..=VARIADIC, |call| join_arguments(call, "", 0)),
    define_function(&[c"text_repeat", c"repeat"], 2..=2, repeat_text),
    define_function(&[c"text_ltrim"], 1..=2, |call| trim_text(call, &[Side::Left])),
    define_function(&[c"text_rtrim"], 1..=2, |call| trim_text(call, &[Side::Right])),
    define_function(&[c"text_trim", c"btrim"], 1..=2, |call| {
        trim_text(call, &[Side::Left, Side::Right])
    }),
    define_function(&[c"text_lpad", c"lpad"], 2..=3, |call| pad_text(call, Side::Left)),
    define_function(&[c"text_rpad", c"rpad"], 2..=3, |call| pad_text(call, Side::Right)),
    define_function(&[c"text_upper"], 1..=1, |call| map_characters(call, convert_to_upper)),
    define_function(&[c"text_lower"], 1..=1, |call| map_characters(call, convert_to_lower)),
    define_function(&[c"text_casefold"], 1..=1, |call| map_characters(call, fold_case)),
    define_function(&[c"text_title"], 1..=1, |call| {
        let mut is_in_word = false;
        map_characters(call, |character| {
            let convert = if is_in_word { convert_to_lower } else { convert_to_upper };
            is_in_word = character.is_alphanumeric() || character == '_';
            convert(character)
        })
    }),
    define_function(&[c"text_replace"], 3..=4, replace_parts),
    define_function(&[c"text_translate", c"translate"], 3..=3, translate_characters),
    define_function(&[c"text_reverse", c"reverse"], 1..=1, |call| {
        call.collect_text(call.get_text(0)?.chars().rev().map(Ok)).map(Value::Text)
    }),
    define_function(&[c"text_length", c"char_length", c"character_length"], 1..=1, |call| {
        Ok(count_characters(&call.get_text(0)?).into())
    }),
    define_function(&[c"text_size"], 1..=1, |call| Ok((call.get_bytes(0)?.len() as i64).into())),
    define_function(&[c"text_bitsize", c"bit_length"], 1..=1, |call| {
        Ok((8 * call.get_bytes(0)?.len() as i64).into())
    }),
];

pub(super) enum Side {
    Left,
    Right,
}

fn count_characters(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Returns the position of the byte `offset`, or 0.
fn get_position(text: &str, offset: Option<usize>) -> i64 {
    offset.map_or(0, |offset| count_characters(&text[..offset]) + 1)
}

/// A negative `index` counts from the end.
fn resolve_index(text: &str, index: i64) -> i64 {
    if index < 0 { index + count_characters(text) } else { index }
}

fn convert_position_to_index(position: i64) -> i64 {
    position - i64::from(position > 0)
}

fn get_optional_integer(call: &Call, index: usize, name: &str) -> CallResult<Option<i64>> {
    (index < call.get_argument_count()).then(|| call.get_integer(index, name)).transpose()
}

fn get_text_or_space<'a>(call: &'a Call, index: usize) -> CallResult<Cow<'a, str>> {
    if index < call.get_argument_count() { call.get_text(index) } else { Ok(" ".into()) }
}

fn compare_texts<T: Into<Value>>(call: &Call, compare: fn(&str, &str) -> T) -> CallResult {
    Ok(compare(&call.get_text(0)?, &call.get_text(1)?).into())
}

fn copy_text(call: &Call, text: &str) -> CallResult {
    call.join_text([Ok(text)]).map(Value::Text)
}

/// Copies the characters whose indexes are in `start..end`.
fn copy_range(call: &Call, text: &str, start: i64, end: i64) -> CallResult {
    let find_offset = |index: i64| {
        let mut characters = text.chars();
        if index > 0 {
            characters.nth(index as usize - 1);
        }
        text.len() - characters.as_str().len()
    };
    copy_text(call, &text[find_offset(start)..find_offset(end.max(start))])
}

fn extract_substring(call: &Call) -> CallResult {
    let (text, start) = (call.get_text(0)?, call.get_integer(1, "start")?.saturating_sub(1));
    let end = match get_optional_integer(call, 2, "length")? {
        Some(..0) => return Err(Exit::from_message("length parameter should >= 0")),
        Some(length) => start.saturating_add(length),
        None => i64::MAX,
    };
    copy_range(call, &text, start, end)
}

fn extract_slice(call: &Call) -> CallResult {
    let (text, start) = (call.get_text(0)?, call.get_integer(1, "start")?);
    let end = get_optional_integer(call, 2, "end")?.unwrap_or(i64::MAX);
    let [start, end] =
        [start, end].map(|position| resolve_index(&text, convert_position_to_index(position)));
    copy_range(call, &text, start, end)
}

/// Returns at most `max_count` parts. An empty `separator` occurs nowhere.
fn split_text<'a>(
    call: &'a Call,
    text: &'a str,
    separator: &'a str,
    max_count: usize,
) -> impl Iterator<Item = CallResult<&'a str>> {
    let parts = text.splitn(if separator.is_empty() { 1 } else { max_count }, separator);
    parts.map(|part| call.charge_work(WORK_PER_CHARACTER + part.len()).map(|()| part))
}

fn count_parts(call: &Call, text: &str, separator: &str) -> CallResult<i64> {
    split_text(call, text, separator, usize::MAX).map(|part| part.map(|_| 1)).sum()
}

fn extract_part(call: &Call) -> CallResult {
    let (text, separator) = (call.get_text(0)?, call.get_text(1)?);
    let expected_index = match call.get_integer(2, "part")? {
        0 => return Err(Exit::from_message("part parameter should not be 0")),
        position @ 1.. => position - 1,
        position => position + count_parts(call, &text, &separator)?,
    };
    for (part, index) in split_text(call, &text, &separator, usize::MAX).zip(0..) {
        let part = part?;
        if index == expected_index {
            return copy_text(call, part);
        }
    }
    copy_text(call, "")
}

fn join_parts<'a>(
    call: &Call,
    parts: impl Iterator<Item = CallResult<Cow<'a, str>>>,
    separator: &'a str,
) -> CallResult {
    call.join_text(parts.flat_map(|part| [Ok(separator.into()), part]).skip(1)).map(Value::Text)
}

/// Omits the arguments that are NULL.
fn join_arguments(call: &Call, separator: &str, first_index: usize) -> CallResult {
    let parts = (first_index..call.get_argument_count()).map(|index| call.get_text(index));
    join_parts(call, parts.filter(|part| !matches!(part, Err(Exit::Null))), separator)
}

fn replace_parts(call: &Call) -> CallResult {
    let (text, target, replacement) = (call.get_text(0)?, call.get_text(1)?, call.get_text(2)?);
    let max_count = get_optional_integer(call, 3, "count")?.unwrap_or(i64::MAX).max(0) as usize;
    let parts = split_text(call, &text, &target, max_count + 1);
    join_parts(call, parts.map(|part| part.map(Cow::Borrowed)), &replacement)
}

fn trim_text(call: &Call, sides: &[Side]) -> CallResult {
    let (text, characters) = (call.get_text(0)?, get_text_or_space(call, 1)?);
    // After a failed charge, that of `copy_text` fails too.
    let is_trimmed = |character: char| {
        call.charge_work(WORK_PER_CHARACTER + characters.len()).is_ok()
            && characters.contains(character)
    };
    let rest = sides.iter().fold(&*text, |text, side| match side {
        Side::Left => text.trim_start_matches(is_trimmed),
        Side::Right => text.trim_end_matches(is_trimmed),
    });
    copy_text(call, rest)
}

pub(super) fn repeat_text(call: &Call) -> CallResult {
    let (text, count) = (call.get_text(0)?, call.get_integer(1, "count")?);
    let count = if text.is_empty() { 0 } else { count };
    call.join_text((0..count).map(|_| Ok(&text))).map(Value::Text)
}

pub(super) fn pad_text(call: &Call, side: Side) -> CallResult {
    let (text, length) = (call.get_text(0)?, call.get_integer(1, "length")?);
    let fill = get_text_or_space(call, 2)?;
    let Ok(padding_length) = usize::try_from(length.saturating_sub(count_characters(&text))) else {
        return copy_range(call, &text, 0, length);
    };
    let padding = fill.chars().cycle().take(padding_length);
    let padded = match side {
        Side::Left => call.collect_text(padding.chain(text.chars()).map(Ok)),
        Side::Right => call.collect_text(text.chars().chain(padding).map(Ok)),
    };
    padded.map(Value::Text)
}

fn map_characters(call: &Call, convert: impl FnMut(char) -> char) -> CallResult {
    call.collect_text(call.get_text(0)?.chars().map(convert).map(Ok)).map(Value::Text)
}

/// Keeps a character whose mapping has several, such as `ß`.
fn select_simple_mapping(
    character: char,
    mut mapping: impl ExactSizeIterator<Item = char>,
) -> char {
    if mapping.len() == 1 { mapping.next().unwrap_or(character) } else { character }
}

fn convert_to_upper(character: char) -> char {
    select_simple_mapping(character, character.to_uppercase())
}

fn convert_to_lower(character: char) -> char {
    select_simple_mapping(character, character.to_lowercase())
}

fn fold_case(character: char) -> char {
    convert_to_lower(convert_to_upper(character))
}

/// Removes the characters of `from` that have no counterpart in `to`.
fn translate_characters(call: &Call) -> CallResult {
    let (text, from, to) = (call.get_text(0)?, call.get_text(1)?, call.get_text(2)?);
    let translate = |character| {
        call.charge_work(WORK_PER_CHARACTER + 4 * from.len())?;
        let mut pairs = from.chars().zip(to.chars().map(Some).chain(iter::repeat(None)));
        Ok(pairs.find(|pair| pair.0 == character).map_or(Some(character), |pair| pair.1))
    };
    call.collect_text(text.chars().filter_map(|character| translate(character).transpose()))
        .map(Value::Text)
}

/// `LIKE` that ignores the case of all letters.
fn match_pattern(call: &Call) -> CallResult {
    let (pattern, text) = (call.get_text(0)?, call.get_text(1)?);
    let (mut pattern, mut text) = (pattern.chars(), text.chars());
    // The pattern after the last `%`, and the text that this `%` has not consumed.
    let mut backtrack = None;
    loop {
        call.charge_work(4 * WORK_PER_CHARACTER)?;
        let expected = pattern.next();
        if expected == Some('%') {
            backtrack = Some((pattern.clone(), text.clone()));
            continue;
        }
        match (expected, text.next()) {
            (None, None) => return Ok(true.into()),
            (Some(expected), Some(actual))
                if expected == '_' || fold_case(expected) == fold_case(actual) => {}
            _ => {
                let Some((pattern_rest, text_rest)) = &mut backtrack else { break };
                if text_rest.next().is_none() {
                    break;
                }
                (pattern, text) = (pattern_rest.clone(), text_rest.clone());
            }
        }
    }
    Ok(false.into())
}
