//! SQLite values in requests and responses.

use std::sync::LazyLock;
use std::{fmt, io};

use base64::Engine as _;
use serde::Deserialize;
use serde::de::{self, Deserializer, Visitor};

/// An upper bound of the JSON around a text or a blob, and of any other value.
const ENVELOPE_BYTES: usize = 56;
/// JSON allows these in a string, but Python's serverless client splits a cursor's lines at them.
const LINE_BREAKS: [char; 3] = ['\u{85}', '\u{2028}', '\u{2029}'];

static BASE64: LazyLock<base64::engine::Simd> = LazyLock::new(|| {
    // Clients send both forms. The Go client reads a padded blob as NULL.
    let config = base64::engine::GeneralPurposeConfig::new()
        .with_encode_padding(false)
        .with_decode_padding_mode(base64::engine::DecodePaddingMode::Indifferent);
    base64::engine::Simd::standard(config)
});

/// An argument of a statement.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "ValueFields")]
pub enum Value {
    Null,
    Integer(i64),
    Float(f64),
    Text(String),
    Blob(Vec<u8>),
}

/// A column of a result row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ValueRef<'a> {
    Null,
    Integer(i64),
    Float(f64),
    /// SQLite does not validate text. Invalid UTF-8 is sent as replacement characters.
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

impl Value {
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(integer) => ValueRef::Integer(*integer),
            Self::Float(float) => ValueRef::Float(*float),
            Self::Text(text) => ValueRef::Text(text.as_bytes()),
            Self::Blob(blob) => ValueRef::Blob(blob),
        }
    }
}

impl ValueRef<'_> {
    /// Returns an upper bound of the encoded size, so that a limit applies before the allocation.
    pub fn get_max_encoded_size(self) -> usize {
        ENVELOPE_BYTES
            + match self {
                Self::Text(text) if !has_special_byte(text) => text.len(),
                Self::Text(text) => {
                    // The size of a replacement character also covers the escape of a line break.
                    let (replacement_size, line_break_count) = match str::from_utf8(text) {
                        Ok(text) if text.is_ascii() => (0, 0),
                        Ok(text) => (0, text.matches(LINE_BREAKS).count()),
                        Err(_) => (2, 0),
                    };
                    let get_extra_size = |&byte: &u8| {
                        u32::from(matches!(byte, b'"' | b'\\' | b'\n'))
                            + 5 * u32::from(byte < 0x20 && byte != b'\n')
                            + replacement_size * u32::from(byte >= 0x80)
                    };
                    let get_chunk_size = |chunk: &[u8]| {
                        chunk.len() + chunk.iter().map(get_extra_size).sum::<u32>() as usize
                    };
                    text.chunks(1 << 16).map(get_chunk_size).sum::<usize>() + 4 * line_break_count
                }
                Self::Blob(blob) => blob.len().div_ceil(3) * 4,
                _ => 0,
            }
    }

    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        match self {
            Self::Null => output.extend_from_slice(br#"{"type":"null""#),
            Self::Integer(integer) => {
                output.extend_from_slice(br#"{"type":"integer","value":""#);
                output.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
                output.push(b'"');
            }
            // JSON has no infinity, and only JavaScript parses an overflowing literal. The float
            // parsers of all clients' languages accept these texts. Our Python driver reads `float`.
            Self::Float(f64::INFINITY) => {
                output.extend_from_slice(br#"{"type":"text","value":"Infinity","float":true"#);
            }
            Self::Float(f64::NEG_INFINITY) => {
                output.extend_from_slice(br#"{"type":"text","value":"-Infinity","float":true"#);
            }
            Self::Float(float) => {
                output.extend_from_slice(br#"{"type":"float","value":"#);
                encode_json(output, &float);
            }
            Self::Text(text) if !has_special_byte(text) => {
                output.reserve(ENVELOPE_BYTES + text.len());
                output.extend_from_slice(br#"{"type":"text","value":""#);
                output.extend_from_slice(text);
                output.push(b'"');
            }
            Self::Text(text) => {
                output.extend_from_slice(br#"{"type":"text","value":"#);
                match str::from_utf8(text) {
                    Ok(text) => encode_json(output, text),
                    Err(_) => encode_json(output, &String::from_utf8_lossy(text)),
                }
            }
            Self::Blob(blob) => {
                output.extend_from_slice(br#"{"type":"blob","base64":""#);
                let start = output.len();
                output.resize(start + (blob.len() * 4).div_ceil(3), 0);
                BASE64.encode_slice(blob, &mut output[start..]).expect("the size is exact");
                output.push(b'"');
            }
        }
        output.push(b'}');
    }
}

/// Returns whether `text` needs an escape or a check of its UTF-8. The compiler vectorizes the inner loop,
/// because it has no early exit.
fn has_special_byte(text: &[u8]) -> bool {
    let is_special = |byte: u8| (byte.cast_signed() < 0x20) | (byte == b'"') | (byte == b'\\');
    text.chunks(256).any(|chunk| chunk.iter().fold(false, |found, &byte| found | is_special(byte)))
}

pub(crate) fn encode_json(output: &mut Vec<u8>, value: &(impl serde::Serialize + ?Sized)) {
    let mut serializer = serde_json::Serializer::with_formatter(output, SingleLineFormatter);
    value.serialize(&mut serializer).expect("writing to a Vec cannot fail");
}

struct SingleLineFormatter;

impl serde_json::ser::Formatter for SingleLineFormatter {
    fn write_string_fragment<W: io::Write + ?Sized>(
        &mut self,
        writer: &mut W,
        fragment: &str,
    ) -> io::Result<()> {
        let mut start = 0;
        if !fragment.is_ascii() {
            for (index, character) in
                fragment.char_indices().filter(|(_, character)| LINE_BREAKS.contains(character))
            {
                write!(writer, "{}\\u{:04x}", &fragment[start..index], u32::from(character))?;
                start = index + character.len_utf8();
            }
        }
        writer.write_all(&fragment.as_bytes()[start..])
    }
}

/// The union of all variants' fields. Serde's tagged enums would buffer and copy each value.
#[derive(Deserialize)]
struct ValueFields {
    r#type: ValueType,
    value: Option<Scalar>,
    base64: Option<Blob>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ValueType {
    Null,
    Integer,
    /// django-libsql-backend sends the other name.
    #[serde(alias = "real")]
    Float,
    Text,
    Blob,
}

impl TryFrom<ValueFields> for Value {
    type Error = &'static str;

    fn try_from(fields: ValueFields) -> Result<Self, Self::Error> {
        const INVALID_INTEGER: &str = "an integer's `value` must be a 64-bit integer in a string";
        match (fields.r#type, fields.value) {
            (ValueType::Null, _) => Ok(Self::Null),
            (ValueType::Integer, Some(Scalar::Text(text))) => {
                text.parse().map(Self::Integer).map_err(|_| INVALID_INTEGER)
            }
            (ValueType::Integer, Some(Scalar::Integer(integer))) => Ok(Self::Integer(integer)),
            (ValueType::Integer, _) => Err(INVALID_INTEGER),
            (ValueType::Float, Some(Scalar::Float(float))) => Ok(Self::Float(float)),
            (ValueType::Float, Some(Scalar::Integer(integer))) => Ok(Self::Float(integer as f64)),
            (ValueType::Float, Some(Scalar::Text(text))) if text == "Infinity" => {
                Ok(Self::Float(f64::INFINITY))
            }
            (ValueType::Float, Some(Scalar::Text(text))) if text == "-Infinity" => {
                Ok(Self::Float(f64::NEG_INFINITY))
            }
            (ValueType::Float, _) => Err("a float's `value` must be a number"),
            (ValueType::Text, Some(Scalar::Text(text))) => Ok(Self::Text(text)),
            (ValueType::Text, _) => Err("a text's `value` must be a string"),
            // The form of django-libsql-backend.
            (ValueType::Blob, Some(Scalar::Text(text))) if fields.base64.is_none() => {
                BASE64.decode(text).map(Self::Blob).map_err(|_| "a blob's `value` must be base64")
            }
            (ValueType::Blob, _) => {
                fields.base64.map(|blob| Self::Blob(blob.0)).ok_or("missing field `base64`")
            }
        }
    }
}

enum Scalar {
    Integer(i64),
    Float(f64),
    Text(String),
}

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ScalarVisitor;

        impl Visitor<'_> for ScalarVisitor {
            type Value = Scalar;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a string or a number")
            }

            fn visit_i64<E>(self, integer: i64) -> Result<Scalar, E> {
                Ok(Scalar::Integer(integer))
            }

            fn visit_u64<E>(self, integer: u64) -> Result<Scalar, E> {
                Ok(i64::try_from(integer).map_or(Scalar::Float(integer as f64), Scalar::Integer))
            }

            fn visit_f64<E>(self, float: f64) -> Result<Scalar, E> {
                Ok(Scalar::Float(float))
            }

            fn visit_str<E>(self, text: &str) -> Result<Scalar, E> {
                Ok(Scalar::Text(text.to_owned()))
            }
        }

        deserializer.deserialize_any(ScalarVisitor)
    }
}

/// Decoded directly from the request body, without a copy of the base64 text.
struct Blob(Vec<u8>);

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct BlobVisitor;

        impl Visitor<'_> for BlobVisitor {
            type Value = Blob;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a base64 string")
            }

            fn visit_bytes<E: de::Error>(self, text: &[u8]) -> Result<Blob, E> {
                let blob = BASE64.decode(text);
                blob.map(Blob).map_err(|error| E::custom(format_args!("invalid base64: {error}")))
            }
        }

        deserializer.deserialize_bytes(BlobVisitor)
    }
}
