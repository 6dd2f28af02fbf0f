//! Orders migrations by their paths, and refuses an order that would be a guess.

use std::sync::LazyLock;

use anyhow::anyhow;
use regex::Regex;

use super::files::Migration;

/// `20240901` or `2024-9-1`, and the rest of the name.
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    let compact = "(20[0-9]{2})(0[1-9]|1[0-2])([0-3][0-9])(.*)";
    let hyphenated = "(20[0-9]{2})-([0-9]{1,2})-([0-9]{1,2})([^0-9].*)";
    Regex::new(&format!("(?s)^[Vv]?(?:{compact}|{hyphenated})")).expect("the pattern is valid")
});
/// A number below this, without others, is a counter that precedes all dates, as in `0_init`.
const MAX_COUNTER: u128 = 1000;

struct OrderKey {
    date: Option<[u32; 3]>,
    /// The numbers after the date, or else from the start.
    numbers: Vec<u128>,
    /// The digit count of each of `numbers`.
    widths: Vec<usize>,
    version: i64,
}

impl OrderKey {
    fn parse(Migration { path, version, .. }: &Migration) -> Self {
        let (date, mut groups) = match DATE.captures(path) {
            Some(captures) => {
                let (_, [year, month, day, rest]) = captures.extract();
                let date = [year, month, day].map(|digits| digits.parse().unwrap_or_default());
                (Some(date), split_numbers(rest.trim_start_matches(['-', '_', 'T']), &['-', '_']))
            }
            None => (None, split_numbers(path.trim_start_matches(['V', 'v']), &['-'])),
        };
        if let (Some(_), [2, 2, 2, ..]) = (date, &list_widths(&groups)[..]) {
            let time = groups[..3].concat();
            groups.splice(..3, [time]);
        }
        let numbers = groups.iter().map(|digits| digits.parse().unwrap_or(u128::MAX)).collect();
        Self { date, numbers, widths: list_widths(&groups), version: *version }
    }

    /// Returns whether the numbers after the date are none, or start with hours, minutes and seconds.
    fn is_exact_time(&self) -> bool {
        matches!(self.widths[..], [] | [6, ..])
    }

    /// Returns whether the subdirectory with this key certainly precedes that of `later`, whose key is not less.
    fn precedes_subdirectory(&self, later: &Self) -> bool {
        match (self.date, later.date) {
            (Some(date), Some(later_date)) => {
                let has_one_format =
                    self.widths == later.widths || self.is_exact_time() && later.is_exact_time();
                date < later_date || has_one_format && self.numbers < later.numbers
            }
            // The first numbers of `24-01-02` and `240101` are not comparable.
            (None, None) => {
                self.numbers < later.numbers
                    && (self.version < later.version
                        || self.widths.first() == later.widths.first()
                        || self.version.checked_ilog10() != later.version.checked_ilog10())
            }
            _ => matches!(self.numbers[..], [counter] if counter < MAX_COUNTER),
        }
    }

    /// Files run in the order of their versions, but the version of `2024-09-01_a.sql` is only its year.
    fn precedes_file(&self, later: &Self) -> bool {
        let is_year = self.date.is_some_and(|[year, ..]| i64::from(year) == self.version);
        !is_year || later.date.is_none() || self.date <= later.date
    }
}

/// Sorts `migrations`. Those whose order is ambiguous get an error, which matters if a database lacks them.
pub fn sort_migrations(migrations: &mut [Migration]) {
    migrations.sort_by(|left, right| (left.version, &left.path).cmp(&(right.version, &right.path)));
    let has_subdirectories = migrations.iter().any(|migration| migration.path.contains('/'));
    if has_subdirectories {
        if has_uniform_numbers(migrations) {
            return;
        }
        migrations.sort_by_cached_key(|migration| {
            let OrderKey { date, numbers, .. } = OrderKey::parse(migration);
            (date, numbers)
        });
    }
    let keys: Vec<_> = migrations.iter().map(OrderKey::parse).collect();
    for (later_index, later_key) in keys.iter().enumerate() {
        let is_certain = |key: &OrderKey| match has_subdirectories {
            true => key.precedes_subdirectory(later_key),
            false => key.precedes_file(later_key),
        };
        let Some(index) = keys[..later_index].iter().rposition(|key| !is_certain(key)) else {
            continue;
        };
        let message = format!(
            "the order of {} and {} is ambiguous; renumber the one that no database has, or move all \
             migrations to files such as {}_name.up.sql, which run in the order of their versions",
            migrations[index].path, migrations[later_index].path, migrations[index].version
        );
        for index in [index, later_index] {
            migrations[index].steps = Err(anyhow!(message.clone()));
        }
    }
}

/// Returns whether the names sort as their leading numbers do, unlike `1.10_a.sql` and `1.2_b.sql`.
pub fn have_equal_widths(first_path: &str, second_path: &str) -> bool {
    let [first, second] = [first_path, second_path]
        .map(|path| list_widths(&split_numbers(path, &['-', '_', '.', ' ', 'T'])));
    first.iter().zip(&second).all(|(first_width, second_width)| first_width == second_width)
}

/// Returns whether the first numbers ascend and have one width, so that none needs to be read as a date.
fn has_uniform_numbers(migrations: &[Migration]) -> bool {
    let get_first_number =
        |migration: &Migration| split_numbers(&migration.path, &['-']).into_iter().next();
    let numbers: Option<Vec<_>> = migrations.iter().map(get_first_number).collect();
    numbers.is_some_and(|numbers| {
        numbers.is_sorted_by(|first, second| first.len() == second.len() && first < second)
    })
}

fn list_widths(numbers: &[String]) -> Vec<usize> {
    numbers.iter().map(String::len).collect()
}

/// Returns the leading digits of `text`, and the numbers that follow after `separators`. `2fa` is not a number.
fn split_numbers(text: &str, separators: &[char]) -> Vec<String> {
    let mut numbers = Vec::new();
    for part in text.split(separators) {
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

    use super::super::versions::parse_version;
    use super::*;

    #[test]
    fn times_in_any_two_formats_run_in_order_or_are_refused() {
        let mut random = StdRng::seed_from_u64(1);
        let mut generate_migration = || {
            let [day, hour, minute] = [8..12, 0..24, 1..60].map(|range| random.random_range(range));
            let formats = [
                format!("2024-09-{day:02}-{hour:02}{minute:02}00"),
                format!("2024-09-{day:02}-{hour:02}{minute:02}00-0000"),
                format!("202409{day:02}{hour:02}{minute:02}00"),
                format!("202409{day:02}_{hour:02}{minute:02}00"),
                format!("2024-09-{day:02}T{hour:02}-{minute:02}-00"),
                format!("202409{day:02}{hour:02}{minute:02}"),
                format!("202409{day:02}_{hour:02}{minute:02}"),
                format!("2024-09-{day:02}-{hour:02}-{minute:02}"),
                format!("2024-9-{day}-{hour}-{minute}"),
            ];
            let format_index = random.random_range(0..formats.len());
            let name = ["_a", "-2fa", "-b-1", ""][random.random_range(0..4)];
            let path = format!("{}{name}/up.sql", formats[format_index]);
            let version = parse_version(&path.to_ascii_lowercase()).unwrap();
            let migration = Migration { version, path, checksums: vec![], steps: Ok(vec![]) };
            ((day, hour, minute), format_index < 5, migration)
        };
        for _ in 0..5000 {
            let mut pair = [generate_migration(), generate_migration()];
            pair.sort_by_key(|(time, ..)| *time);
            let [(time, has_seconds, first), (later_time, later_has_seconds, later)] = pair;
            if time == later_time {
                continue;
            }
            let paths = [first.path.clone(), later.path.clone()];
            let mut migrations = [later, first];
            sort_migrations(&mut migrations);
            match migrations[0].steps {
                Ok(_) => assert_eq!(migrations[0].path, paths[0], "{paths:?}"),
                Err(_) => assert!(
                    time.0 == later_time.0 && !(has_seconds && later_has_seconds),
                    "{paths:?} is refused"
                ),
            }
        }
    }
}
