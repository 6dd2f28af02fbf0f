//! Django's texts for dates and times, and its names of time zones.

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use rusqlite::types::{Value, ValueRef};

use crate::functions::call::{Call, CallResult, Exit};

/// No date, time, unit or name of a time zone is longer.
const MAX_TEXT_BYTES: usize = 64;
/// Parsing one text, or converting between two time zones.
const WORK_PER_STEP: usize = 200;

#[derive(Clone, Copy)]
pub(super) enum Temporal {
    Date(Date),
    DateTime(DateTime),
    Time(Time),
}

impl Temporal {
    /// Ignores an offset after the time, as Django does.
    pub fn parse(text: &str) -> Option<Self> {
        match text.as_bytes() {
            [_, _, b':', ..] => text.parse().ok().map(Self::Time),
            [_, _, _, _, b'-', _, _, b'-', _, _] => text.parse().ok().map(Self::Date),
            [_, _, _, _, b'-', ..] => text.parse().ok().map(Self::DateTime),
            _ => None,
        }
    }

    /// A date stands for its midnight.
    pub fn get_datetime(self) -> Option<DateTime> {
        match self {
            Self::Date(date) => Some(date.into()),
            Self::DateTime(datetime) => Some(datetime),
            Self::Time(_) => None,
        }
    }
}

impl From<Temporal> for Value {
    /// Has the form of Python's `str`, in which Django stores and compares these values.
    fn from(temporal: Temporal) -> Self {
        let format_time = |time: Time| match time.subsec_nanosecond() / 1000 {
            0 => format!("{time:.0}"),
            _ => format!("{time:.6}"),
        };
        Self::Text(match temporal {
            Temporal::Date(date) => date.to_string(),
            Temporal::DateTime(value) => format!("{} {}", value.date(), format_time(value.time())),
            Temporal::Time(time) => format_time(time),
        })
    }
}

/// Returns `None` unless the argument is a text of at most `MAX_TEXT_BYTES`.
pub(super) fn get_short_text<'a>(call: &'a Call, index: usize) -> CallResult<Option<&'a str>> {
    call.charge_work(WORK_PER_STEP)?;
    match call.get_value(index)? {
        ValueRef::Null => Err(Exit::Null),
        ValueRef::Text(text) if text.len() <= MAX_TEXT_BYTES => Ok(str::from_utf8(text).ok()),
        _ => Ok(None),
    }
}

/// Yields NULL for an argument that is no date or time, as Django does.
pub(super) fn get_temporal(call: &Call, index: usize) -> CallResult<Temporal> {
    get_short_text(call, index)?.and_then(Temporal::parse).ok_or(Exit::Null)
}

/// Converts the argument at `index` to the zone that the next argument names, from that of the one after it.
pub(super) fn get_local_temporal(call: &Call, index: usize) -> CallResult<Temporal> {
    let temporal = get_temporal(call, index)?;
    let Some(datetime) = temporal.get_datetime() else { return Ok(temporal) };
    if call.get_argument_count() < index + 3 {
        return Ok(temporal);
    }
    match (get_time_zone(call, index + 1), get_time_zone(call, index + 2)) {
        (Err(Exit::Null), _) | (_, Err(Exit::Null)) => Ok(temporal),
        (target, source) => convert_zone(datetime, &source?, &target?).map(Temporal::DateTime),
    }
}

/// Fails outside Python's years, which are 1 to 9999.
pub(super) fn add_duration(datetime: DateTime, duration: SignedDuration) -> CallResult<DateTime> {
    let sum = datetime.checked_add(duration).ok().filter(|sum| sum.year() >= 1);
    sum.ok_or_else(|| Exit::from_message("the resulting date is outside the years 1 to 9999"))
}

fn convert_zone(datetime: DateTime, source: &TimeZone, target: &TimeZone) -> CallResult<DateTime> {
    if source == target {
        return Ok(datetime);
    }
    let (AmbiguousOffset::Unambiguous { offset }
    | AmbiguousOffset::Gap { before: offset, .. }
    | AmbiguousOffset::Fold { before: offset, .. }) =
        source.to_ambiguous_timestamp(datetime).offset();
    // The last day of 9999 has no `Timestamp`, and no zone changes its offset on it.
    let timestamp = offset.to_timestamp(datetime).unwrap_or(Timestamp::MAX);
    add_duration(datetime, target.to_offset(timestamp).duration_since(offset))
}

fn get_time_zone(call: &Call, index: usize) -> CallResult<TimeZone> {
    let name = get_short_text(call, index)?.unwrap_or_default();
    let zone = parse_fixed_offset(name).map(TimeZone::fixed).or_else(|| TimeZone::get(name).ok());
    zone.ok_or_else(|| Exit::from_message(format!("unknown time zone {name:?}")))
}

/// Accepts Python's `UTC+05:30` and Django's `+0530`.
fn parse_fixed_offset(name: &str) -> Option<Offset> {
    let text = name.strip_prefix("UTC").unwrap_or(name);
    if name == "UTC" {
        return Some(Offset::UTC);
    }
    let sign = text.strip_prefix('+').map(|_| 1).or(text.strip_prefix('-').map(|_| -1))?;
    let digits = &text[1..];
    let (hours, minutes) =
        digits.split_once(':').or(digits.split_at_checked(2)).unwrap_or((digits, ""));
    let minutes = if minutes.is_empty() { 0 } else { minutes.parse::<u8>().ok()? };
    let total_minutes = 60 * i32::from(hours.parse::<u8>().ok()?) + i32::from(minutes);
    Offset::from_seconds(sign * 60 * total_minutes).ok()
}
