//! UUIDs of RFC 9562, with the names of sqlean.

use rusqlite::types::{Value, ValueRef};

use super::call::{Call, CallResult, Exit, generate_random_bytes, get_unix_time_ms};
use super::{Function, define_function};

const TIMESTAMP_SHIFT: u32 = 80;
const VERSION_SHIFT: u32 = 76;
const VARIANT_SHIFT: u32 = 62;

pub(super) const FUNCTIONS: &[Function] = &[
    Function {
        is_deterministic: false,
        ..define_function(&[c"uuid4", c"gen_random_uuid"], 0..=0, |_| {
            Ok(format_uuid(generate_uuid(4)))
        })
    },
    Function {
        is_deterministic: false,
        ..define_function(&[c"uuid7"], 0..=0, |_| Ok(format_uuid(generate_uuid7())))
    },
    define_function(&[c"uuid7_timestamp_ms"], 1..=1, |call| {
        let uuid = parse_uuid(call)?;
        Ok(((uuid >> VERSION_SHIFT) & 0xf == 7).then_some((uuid >> TIMESTAMP_SHIFT) as i64).into())
    }),
    define_function(&[c"uuid_str"], 1..=1, |call| parse_uuid(call).map(format_uuid)),
    define_function(&[c"uuid_blob"], 1..=1, |call| {
        Ok(Value::Blob(parse_uuid(call)?.to_be_bytes().into()))
    }),
];

pub(super) fn generate_uuid7() -> u128 {
    let random_part = generate_uuid(7) & ((1 << TIMESTAMP_SHIFT) - 1);
    u128::from(get_unix_time_ms()) << TIMESTAMP_SHIFT | random_part
}

pub(super) fn generate_uuid(version: u128) -> u128 {
    let random_bits = u128::from_le_bytes(generate_random_bytes());
    random_bits & !(0xf << VERSION_SHIFT | 0b11 << VARIANT_SHIFT)
        | version << VERSION_SHIFT
        | 0b10 << VARIANT_SHIFT
}

fn format_uuid(uuid: u128) -> Value {
    let digits = format!("{uuid:032x}");
    Value::Text([0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-"))
}

/// Accepts 16 bytes, or 16 pairs of hexadecimal digits with optional hyphens and braces. Else yields NULL.
fn parse_uuid(call: &Call) -> CallResult<u128> {
    let parse_text = |text: &[u8]| {
        let mut rest = text.strip_prefix(b"{").unwrap_or(text);
        let mut uuid = 0;
        for _ in 0..16 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
            for &digit in rest.split_off(..2)? {
                uuid = uuid << 4 | u128::from(char::from(digit).to_digit(16)?);
            }
        }
        matches!(rest, b"" | b"}").then_some(uuid)
    };
    let uuid = match call.get_value(0)? {
        ValueRef::Blob(bytes) => bytes.try_into().ok().map(u128::from_be_bytes),
        ValueRef::Text(text) => parse_text(text),
        _ => None,
    };
    uuid.ok_or(Exit::Null)
}
