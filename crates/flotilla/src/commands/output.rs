//! Results go to standard output, and progress to standard error if that is a terminal.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{Row, Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::exit::Failure;

pub fn convert_output_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => Failure::OutputClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write the output"),
    }
}

/// Unlike `println!`, this does not panic if the reader has exited.
pub fn print_line(text: impl Display) -> Result<()> {
    writeln!(io::stdout(), "{text}").map_err(convert_output_error)
}

/// Prints `value` as JSON if `is_json`, and otherwise the result of `format_text`.
pub fn print_result<T: Serialize>(
    is_json: bool,
    value: &T,
    format_text: impl FnOnce(&T) -> String,
) -> Result<()> {
    print_line(if is_json { serde_json::to_string_pretty(value)? } else { format_text(value) })
}

/// Is `print_result` after a write, whose failure must not look like a refusal.
pub fn print_change<T: Serialize>(
    is_json: bool,
    value: &T,
    format_text: impl FnOnce(&T) -> String,
) -> Result<()> {
    print_result(is_json, value, format_text).map_err(|error| match error.is::<Failure>() {
        true => error,
        false => error.context(Failure::ResultLost),
    })
}

/// Aligns `rows` without borders, so that tools such as `awk` can split them.
pub fn format_columns(rows: impl IntoIterator<Item: Into<Row>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// A tenant chooses the names and the error messages in `text`, which must not control the terminal.
pub fn format_database_line(name: impl Display, text: &str) -> String {
    format!("{name}: {}\n", text.replace(char::is_control, "?"))
}

pub fn format_size(byte_count: u64) -> String {
    ByteSize(byte_count).to_string()
}

pub fn format_time(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_time_ms)).to_string()
}

pub fn start_spinner(message: &'static str) -> ProgressBar {
    start_indicator(None, message, "{spinner} {msg} {elapsed}")
}

pub fn start_progress(total_bytes: Option<u64>, message: &'static str) -> ProgressBar {
    let template = match total_bytes {
        Some(_) => "{spinner} {msg} [{wide_bar}] {bytes}/{total_bytes} {bytes_per_sec} {elapsed}",
        None => "{spinner} {msg} {bytes} {bytes_per_sec} {elapsed}",
    };
    start_indicator(total_bytes, message, template)
}

pub fn start_count(total_count: u64, message: &'static str) -> ProgressBar {
    start_indicator(
        Some(total_count),
        message,
        "{spinner} {msg} [{wide_bar}] {pos}/{len} {elapsed}",
    )
}

fn start_indicator(length: Option<u64>, message: &'static str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    let indicator = length
        .map_or_else(ProgressBar::no_length, ProgressBar::new)
        .with_style(style.progress_chars("=> "))
        .with_message(message)
        .with_finish(ProgressFinish::AndClear);
    indicator.enable_steady_tick(Duration::from_millis(100));
    indicator
}
