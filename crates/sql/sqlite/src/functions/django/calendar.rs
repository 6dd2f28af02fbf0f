//! Extraction and truncation of dates and times. Two optional arguments convert between time zones first.

use jiff::SignedDuration;
use jiff::civil::{Date, DateTime, Time};

use super::temporal::{Temporal, add_duration, get_local_temporal, get_short_text};
use crate::functions::call::{Call, CallResult, Exit};
use crate::functions::{Function, define_function};

pub(in crate::functions) const FUNCTIONS: &[Function] = &[
    define_function(&[c"django_date_extract", c"django_time_extract"], 2..=2, extract_field),
    define_function(&[c"django_datetime_extract"], 4..=4, extract_field),
    define_function(&[c"django_date_trunc"], 4..=4, |call| {
        Ok(Temporal::Date(truncate_datetime(call)?.date()).into())
    }),
    define_function(&[c"django_datetime_trunc"], 4..=4, |call| {
        Ok(Temporal::DateTime(truncate_datetime(call)?).into())
    }),
    define_function(&[c"django_time_trunc"], 4..=4, |call| {
        let time = get_time(get_local_temporal(call, 1)?);
        Ok(Temporal::Time(truncate_time(time, get_unit(call)?)?).into())
    }),
    define_function(&[c"django_datetime_cast_date"], 3..=3, |call| {
        Ok(Temporal::Date(get_date(get_local_temporal(call, 0)?)?).into())
    }),
    define_function(&[c"django_datetime_cast_time"], 3..=3, |call| {
        Ok(Temporal::Time(get_time(get_local_temporal(call, 0)?)).into())
    }),
];

fn get_unit<'a>(call: &'a Call) -> CallResult<&'a str> {
    get_short_text(call, 0).map(Option::unwrap_or_default)
}

fn create_unit_error(unit: &str) -> Exit {
    Exit::from_message(format!("unsupported unit of a date or time: {unit:?}"))
}

fn get_date(temporal: Temporal) -> CallResult<Date> {
    temporal.get_datetime().map(DateTime::date).ok_or(Exit::Null)
}

fn get_time(temporal: Temporal) -> Time {
    match temporal {
        Temporal::Date(_) => Time::midnight(),
        Temporal::DateTime(datetime) => datetime.time(),
        Temporal::Time(time) => time,
    }
}

fn extract_field(call: &Call) -> CallResult {
    let temporal = get_local_temporal(call, 1)?;
    let (date, time) = (get_date(temporal), get_time(temporal));
    let field: i64 = match get_unit(call)? {
        "year" => date?.year().into(),
        "iso_year" => date?.iso_week_date().year().into(),
        "quarter" => ((date?.month() + 2) / 3).into(),
        "month" => date?.month().into(),
        "week" => date?.iso_week_date().week().into(),
        "week_day" => date?.weekday().to_sunday_one_offset().into(),
        "iso_week_day" => date?.weekday().to_monday_one_offset().into(),
        "day" => date?.day().into(),
        "hour" => time.hour().into(),
        "minute" => time.minute().into(),
        "second" => time.second().into(),
        "microsecond" => (time.subsec_nanosecond() / 1000).into(),
        unit => return Err(create_unit_error(unit)),
    };
    Ok(field.into())
}

fn truncate_datetime(call: &Call) -> CallResult<DateTime> {
    let temporal = get_local_temporal(call, 1)?;
    let date = get_date(temporal)?;
    let start_date = match get_unit(call)? {
        "year" => date.first_of_year(),
        "quarter" => jiff::civil::date(date.year(), (date.month() - 1) / 3 * 3 + 1, 1),
        "month" => date.first_of_month(),
        "week" => {
            let day_count = i64::from(date.weekday().to_monday_zero_offset());
            return add_duration(date.into(), SignedDuration::from_hours(-24 * day_count));
        }
        "day" => date,
        unit => return Ok(date.to_datetime(truncate_time(get_time(temporal), unit)?)),
    };
    Ok(start_date.into())
}

fn truncate_time(time: Time, unit: &str) -> CallResult<Time> {
    let (minute, second) = match unit {
        "hour" => (0, 0),
        "minute" => (time.minute(), 0),
        "second" => (time.minute(), time.second()),
        _ => return Err(create_unit_error(unit)),
    };
    Ok(jiff::civil::time(time.hour(), minute, second, 0))
}
