//! The functions of Django's SQLite backend. `clients/python/tests` compares them with Django's own.

use crate::support::*;

#[test]
fn functions_have_their_results() {
    let mut client = Client::new();
    for (expression, expected) in [
        ("django_date_extract('week', '2021-01-03')", "53"),
        ("django_date_extract('year', 'no date') IS NULL", "1"),
        ("django_time_extract('minute', '10:20:30.5')", "20"),
        ("django_datetime_extract('hour', '2024-03-31 01:00:00', 'Europe/Berlin', 'UTC')", "3"),
        ("django_datetime_extract('hour', '2024-10-27 02:30:00', 'UTC', 'Europe/Berlin')", "0"),
        ("django_datetime_cast_time('2024-01-01 00:00:00.25', '+0530', 'UTC')", "05:30:00.250000"),
        ("django_datetime_cast_date('9999-12-31 23:59:59', 'America/Lima', 'UTC')", "9999-12-31"),
        ("django_date_trunc('week', '2025-01-01', NULL, NULL)", "2024-12-30"),
        (
            "django_datetime_trunc('quarter', '2024-07-01 01:00:00', 'UTC-03:00', 'UTC')",
            "2024-04-01 00:00:00",
        ),
        ("django_format_dtdelta('+', '2024-02-28 23:59:59.999999', 1)", "2024-02-29 00:00:00"),
        ("django_format_dtdelta('+', '2024-03-01', -1)", "2024-02-29"),
        ("django_format_dtdelta('-', '00:00:00', 1000000)", "23:59:59"),
        ("django_timestamp_diff('2024-01-02 00:00:00.000001', '2024-01-01')", "86400000001"),
        ("django_md5('')", "d41d8cd98f00b204e9800998ecf8427e"),
        ("django_lpad('a', NULL, 'b') IS NULL", "1"),
        ("bitxor(6, 3)", "5"),
        ("length(uuidv4()) + length(uuidv7())", "64"),
        ("(SELECT min(rand()) >= 0 AND max(rand()) < 1 FROM generate_series(1, 1000))", "1"),
    ] {
        assert_eq!(client.execute(&format!("SELECT {expression}")), expected, "{expression}");
    }
}

#[test]
fn aggregates_skip_null_and_stay_accurate_for_a_large_mean() {
    let mut client = Client::new();
    let rows = "FROM (SELECT 1000000000000 + column1 AS x FROM (VALUES (1), (NULL), (3), (5)))";
    for (expression, expected) in [
        ("var_samp(x) = 4 AND stddev_samp(x) = 2 AND var_pop(x) = 8.0 / 3", "1"),
        ("format('%d %d %d', bit_and(x) % 8, bit_or(x) % 8, bit_xor(x) % 8)", "1 7 7"),
        ("var_samp(x) FILTER (WHERE x % 8 = 1) IS NULL", "1"),
        ("coalesce(stddev_pop(x) FILTER (WHERE 0), bit_and(NULL)) IS NULL", "1"),
    ] {
        assert_eq!(
            client.execute(&format!("SELECT {expression} {rows}")),
            expected,
            "{expression}"
        );
    }
}

#[test]
fn invalid_calls_name_their_cause() {
    let mut client = Client::new();
    for (expression, expected) in [
        ("django_date_extract('century', '2024-01-01')", "unsupported unit"),
        ("django_datetime_cast_date('2024-01-01', 'Mars/Base', 'UTC')", "unknown time zone"),
        ("django_format_dtdelta('+', 'tomorrow', 1)", "not a date"),
        ("django_format_dtdelta('+', '9999-12-31', 86400000000)", "outside the years"),
        ("django_format_dtdelta('/', 1, 0)", "are invalid"),
        ("django_repeat('abc', 1 << 62)", "SQLITE_TOOBIG"),
        ("var_pop(1) OVER ()", "may not be used as a window function"),
    ] {
        let error = client.execute_error(&format!("SELECT {expression}"));
        assert!(error.contains(expected), "{expression}: {error}");
    }
}

/// A panic would abort the node.
#[test]
fn extreme_arguments_give_a_result_or_an_error() {
    let mut client = Client::new();
    let values = [
        "NULL",
        "x'ff'",
        "9223372036854775807",
        "-9223372036854775808",
        "-9e999",
        "'0000-01-01'",
        "'0001-01-01 00:00:00'",
        "'9999-12-31 23:59:60.999999999'",
        "'23:59:60'",
    ];
    let zones = ["'+2559'", "'-25:59'", "'+é1'", "'-'", "'Pacific/Kiritimati'", "'Etc/Unknown'"];
    let mut expressions = Vec::new();
    for value in values {
        for (operator, other) in ["+", "-", "*", "/"].iter().flat_map(|o| values.map(|v| (o, v))) {
            expressions.push(format!("django_format_dtdelta('{operator}', {value}, {other})"));
        }
        for (target, source) in zones.iter().flat_map(|target| zones.map(|zone| (target, zone))) {
            expressions.push(format!("django_datetime_trunc('week', {value}, {target}, {source})"));
        }
        expressions.push(format!("django_date_extract('iso_year', {value})"));
    }
    for expression in expressions {
        let result = &client.send_statements(&[&format!("SELECT {expression}")]).results[0];
        let is_expected = result["type"] == "ok" || result["error"]["code"] == "SQLITE_ERROR";
        assert!(is_expected, "{expression}: {result}");
    }
}
