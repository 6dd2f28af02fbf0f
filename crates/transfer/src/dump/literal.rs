//! SQL literals that restore to exactly the same value.

use std::io::{self, Write};

use rusqlite::types::ValueRef;

/// Escaping can double a text, and restoring it then takes several more copies. With the texts of a larger row in
/// hexadecimal, the largest row stays within the limits on a value and on memory.
const MAX_ESCAPED_ROW_BYTES: usize = 4 << 20;

/// `row_bytes` is the size of all texts and blobs in the row of `value`.
pub(crate) fn write_literal(
    output: &mut impl Write,
    value: ValueRef<'_>,
    row_bytes: usize,
) -> io::Result<()> {
    match value {
        ValueRef::Null => output.write_all(b"NULL"),
        ValueRef::Integer(integer) => write!(output, "{integer}"),
        ValueRef::Real(f64::INFINITY) => output.write_all(b"9e999"),
        ValueRef::Real(f64::NEG_INFINITY) => output.write_all(b"-9e999"),
        ValueRef::Real(real) => write!(output, "{real:?}"),
        ValueRef::Blob(bytes) => write_blob(output, bytes),
        ValueRef::Text(bytes) => match str::from_utf8(bytes) {
            Ok(text) if !text.contains('\0') && row_bytes <= MAX_ESCAPED_ROW_BYTES => {
                write_text(output, text)
            }
            _ => {
                output.write_all(b"CAST(")?;
                write_blob(output, bytes)?;
                output.write_all(b" AS TEXT)")
            }
        },
    }
}

fn write_blob(output: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    output.write_all(b"X'")?;
    let mut digits = [0; 2048];
    for chunk in bytes.chunks(digits.len() / 2) {
        let digits = &mut digits[..2 * chunk.len()];
        hex::encode_to_slice(chunk, digits).map_err(io::Error::other)?;
        output.write_all(digits)?;
    }
    output.write_all(b"'")
}

/// Escapes CR and LF, so that a conversion of the dump's line endings does not change the value.
fn write_text(output: &mut impl Write, text: &str) -> io::Result<()> {
    if memchr::memchr3(b'\'', b'\r', b'\n', text.as_bytes()).is_none() {
        return write!(output, "'{text}'");
    }
    let text = text.replace('\'', "''");
    if !text.contains(['\r', '\n']) {
        return write!(output, "'{text}'");
    }
    // After the first replacement, every backslash starts an escape sequence.
    let escaped = text.replace('\\', r"\b").replace('\r', r"\r").replace('\n', r"\n");
    write!(output, r"replace(replace(replace('{escaped}','\n',char(10)),'\r',char(13)),'\b','\')")
}
