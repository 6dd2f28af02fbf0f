//! Formats the results of statements.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use comfy_table::{Cell, CellAlignment, ContentArrangement, Table, presets};
use serde_json::json;

use super::session::{SqlValue, StatementResult};

/// Returns the value as JSON. An integer keeps all its digits.
fn format_json_value(value: &SqlValue) -> String {
    match (&value.value, &value.base64) {
        (_, Some(base64)) => {
            let padding = "=".repeat(base64.len().next_multiple_of(4) - base64.len());
            json!({ "base64": format!("{base64}{padding}") }).to_string()
        }
        (Some(raw), _) if value.kind == "integer" => raw.get().trim_matches('"').to_owned(),
        (Some(raw), _) => raw.get().to_owned(),
        (None, None) => "null".to_owned(),
    }
}

pub fn format_value(value: &SqlValue) -> String {
    if let Some(base64) = &value.base64 {
        let bytes = STANDARD_NO_PAD.decode(base64.trim_end_matches('='));
        return bytes.map_or_else(|_| base64.clone(), |bytes| format!("x'{}'", hex::encode(bytes)));
    }
    let json = format_json_value(value);
    match serde_json::from_str::<Option<String>>(&json) {
        Ok(Some(text)) => escape_controls(&text),
        Ok(None) => "NULL".to_owned(),
        Err(_) => json,
    }
}

/// Keeps stored text from controlling the terminal.
fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\t' => escaped.push_str("    "),
            '\n' => escaped.push('\n'),
            _ if character.is_control() => escaped.extend(character.escape_default()),
            _ => escaped.push(character),
        }
    }
    escaped
}

pub fn format_row_count(row_count: u64) -> String {
    format!("{row_count} {}", if row_count == 1 { "row" } else { "rows" })
}

/// Wraps long values if standard output is a terminal.
pub fn format_table(result: &StatementResult) -> String {
    let create_cell = |value: &SqlValue| {
        let is_number = matches!(value.kind.as_str(), "integer" | "float");
        let alignment = if is_number { CellAlignment::Right } else { CellAlignment::Left };
        Cell::new(format_value(value)).set_alignment(alignment)
    };
    let names = result
        .cols
        .iter()
        .map(|column| escape_controls(column.name.as_deref().unwrap_or_default()));
    let mut table = Table::new();
    table
        .load_style(presets::UTF8_FULL_CONDENSED)
        .set_content_arrangement(ContentArrangement::Dynamic)
        .set_header(names)
        .add_rows(result.rows.iter().map(|row| row.iter().map(create_cell)));
    format!("{table}\n{}", format_row_count(result.rows.len() as u64))
}

/// Returns an array with one object per row, on one line, with the columns in their order.
pub fn format_json(result: &StatementResult) -> String {
    let format_row = |row: &Vec<SqlValue>| {
        let members = result.cols.iter().zip(row).map(|(column, value)| {
            format!(
                "{}:{}",
                json!(column.name.as_deref().unwrap_or_default()),
                format_json_value(value)
            )
        });
        format!("{{{}}}", Vec::from_iter(members).join(","))
    };
    format!("[{}]", Vec::from_iter(result.rows.iter().map(format_row)).join(","))
}
