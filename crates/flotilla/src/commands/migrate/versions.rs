//! Reads the version and the order of a migration from its path.

use anyhow::{Context, Result};

const DATE_DIGIT_COUNT: usize = 8;
const TIME_DIGIT_COUNT: usize = 6;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct OrderKey {
    numbers: Vec<u128>,
    is_time: bool,
}

/// Returns the number by which databases record the migration at `path`, which is in lower case. It must never
/// change for a path, or they would get the file again. It does not order subdirectories.
pub fn parse_version(path: &str) -> Result<i64> {
    if let Some((version, _)) = path.strip_prefix(['v', 'u']).and_then(|rest| rest.split_once("__"))
    {
        return version
            .parse()
            .ok()
            .with_context(|| format!("the version is {version}, expected one integer"));
    }
    // Diesel's directories start with a time, as in 2024-01-31-120000.
    let characters = path.chars().filter(|character| *character != '-' || !path.contains('/'));
    let digits: String = characters.take_while(char::is_ascii_digit).collect();
    digits
        .parse()
        .ok()
        .context("the name must start with a version number, as in 0001_users.sql or V1__users.sql")
}

/// Returns the numbers with which `path` starts, for a directory that has subdirectories. A time yields 14
/// digits, whatever its hyphens and its precision, since Diesel and Prisma compare such names as text.
pub fn parse_order_key(path: &str) -> OrderKey {
    let mut numbers = split_date_and_numbers(path);
    let is_time = numbers
        .first()
        .is_some_and(|first| first.starts_with("20") && first.len() >= DATE_DIGIT_COUNT);
    if is_time {
        let mut time = numbers[0].split_off(DATE_DIGIT_COUNT);
        // Digits that are not minutes, seconds or their fractions are a counter.
        if matches!(time.len(), 1..=3 | 5) {
            numbers.insert(1, std::mem::replace(&mut time, "0".to_owned()));
        }
        // A shorter number after a date is a counter.
        match numbers[1..].iter().map(String::len).collect::<Vec<_>>()[..] {
            [length, ..] if time.is_empty() && length >= 4 => time = numbers.remove(1),
            [2, 2, 2, ..] if time.is_empty() => time = numbers.drain(1..4).collect(),
            _ => {}
        }
        let fraction = time.split_off(time.len().min(TIME_DIGIT_COUNT));
        numbers[0] += &format!("{time:0<TIME_DIGIT_COUNT$}");
        numbers.splice(1..1, Some(fraction).filter(|digits| !digits.is_empty()));
    }
    let numbers = numbers.iter().map(|digits| digits.parse().unwrap_or(u128::MAX)).collect();
    OrderKey { numbers, is_time }
}

/// Returns whether the first numbers of `paths` ascend and have one width, so that no guess at times is needed.
pub fn has_uniform_numbers<'a>(paths: impl Iterator<Item = &'a str>) -> bool {
    let numbers: Vec<_> =
        paths.map(|path| split_numbers(path).into_iter().next().unwrap_or_default()).collect();
    numbers.is_sorted_by(|first, second| first.len() == second.len() && first < second)
}

/// Returns whether `first`, whose key is not greater, certainly precedes `second`. Each is a path and its version.
/// A guess at a time must agree with the order of the digits, and within a day with that of the versions or of the texts.
pub fn has_certain_order(first: (&str, i64), second: (&str, i64)) -> bool {
    let [first_key, second_key] = [first.0, second.0].map(parse_order_key);
    let digits =
        [first.0, second.0].map(|path| split_date_and_numbers(&path.replace('_', "-")).concat());
    let has_dates = (first_key.is_time || second_key.is_time)
        && digits.iter().all(|text| text.starts_with("20") && text.len() > "2024".len());
    // Counters have no fixed width.
    let differs_in_counters = matches!(
        (&first_key.numbers[..], &second_key.numbers[..]),
        ([first_time, _, ..], [second_time, _, ..]) if first_time == second_time
    );
    first_key != second_key
        && (!has_dates || differs_in_counters || digits[0] < digits[1])
        && match (first_key.is_time, second_key.is_time) {
            (false, false) => first.1 < second.1 || !may_differ_only_in_hyphens(first, second),
            (true, true) => {
                digits[0].get(..DATE_DIGIT_COUNT) < digits[1].get(..DATE_DIGIT_COUNT)
                    || first.1 < second.1
                    || first.0 < second.0
            }
            _ => first.1 < second.1,
        }
}

/// Recognizes two spellings of one format, as in `24-01-02` and `240101`, whose first numbers are not comparable.
fn may_differ_only_in_hyphens(first: (&str, i64), second: (&str, i64)) -> bool {
    let get_first_length = |path| split_numbers(path).first().map(String::len);
    first.1.checked_ilog10() == second.1.checked_ilog10()
        && get_first_length(first.0) != get_first_length(second.0)
}

/// Like `split_numbers`, but a year, a month and a day become one number of 8 digits.
fn split_date_and_numbers(path: &str) -> Vec<String> {
    let mut numbers =
        split_numbers(&path.trim_start_matches(['V', 'v', '-']).replacen('T', "-", 1));
    if let [year, month, day, ..] = &numbers[..]
        && year.starts_with("20")
        && let [4, 1..=2, 1..=2] = [year, month, day].map(String::len)
    {
        let date = format!("{year}{month:0>2}{day:0>2}");
        numbers.splice(..3, [date]);
    }
    numbers
}

/// Returns the leading digits of `path`, and the numbers that follow after hyphens. `2fa` is not a number.
fn split_numbers(path: &str) -> Vec<String> {
    let mut numbers = Vec::new();
    for part in path.split('-') {
        let rest = part.trim_start_matches(|character: char| character.is_ascii_digit());
        if rest.len() == part.len() || !numbers.is_empty() && rest.starts_with(char::is_alphabetic)
        {
            break;
        }
        numbers.push(part[..part.len() - rest.len()].to_owned());
        if !rest.is_empty() {
            break;
        }
    }
    numbers
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn times_keep_their_order_in_every_format() {
        let mut random = StdRng::seed_from_u64(1);
        let mut generate_path = || {
            let [day, hour, minute] = [1..3, 0..24, 0..60].map(|range| random.random_range(range));
            let version = match random.random_range(0..5) {
                0 => format!("2024-01-{day:02}-{hour:02}{minute:02}00"),
                1 => format!("2024-01-{day:02}-{hour:02}{minute:02}00-0000"),
                2 => format!("202401{day:02}{hour:02}{minute:02}00"),
                3 => format!("202401{day:02}{hour:02}{minute:02}"),
                _ => format!("202401{day:02}-{hour:02}{minute:02}"),
            };
            let name = ["_a", "-2fa", "_7", "-b-1", ""][random.random_range(0..5)];
            ((day, hour, minute), format!("{version}{name}/up.sql"))
        };
        for _ in 0..5000 {
            let [(first_time, first), (second_time, second)] = [generate_path(), generate_path()];
            if first_time < second_time {
                assert!(parse_order_key(&first) < parse_order_key(&second), "{first}, {second}");
            }
        }
    }
}
