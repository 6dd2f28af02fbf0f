//! `encode(data, format)` and `decode(text, format)`, as in sqlean.

use data_encoding::{BASE32, BASE64, Encoding, HEXLOWER_PERMISSIVE};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use rusqlite::types::Value;

use super::call::{Call, CallResult, Exit};
use super::{Function, define_function};

pub(super) const FUNCTIONS: &[Function] = &[
    define_function(&[c"crypto_encode", c"encode"], 2..=2, encode_data),
    define_function(&[c"crypto_decode", c"decode"], 2..=2, decode_text),
];

/// A multiple of each format's block size, both encoded and decoded.
const CHUNK_BYTES: usize = 120 << 8;
const URL_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');

enum Format {
    Standard(Encoding),
    Base85,
    Url,
}

fn get_format(call: &Call) -> CallResult<Format> {
    Ok(match call.get_bytes(1)? {
        b"base32" => Format::Standard(BASE32),
        b"base64" => Format::Standard(BASE64),
        b"hex" => Format::Standard(HEXLOWER_PERMISSIVE),
        b"base85" => Format::Base85,
        b"url" => Format::Url,
        _ => Err(Exit::from_message(
            "unknown encoding: expected base32, base64, base85, hex or url",
        ))?,
    })
}

fn encode_data(call: &Call) -> CallResult {
    let format = get_format(call)?;
    let parts = call.get_bytes(0)?.chunks(CHUNK_BYTES).map(|chunk| {
        Ok(match &format {
            Format::Standard(encoding) => encoding.encode(chunk),
            Format::Base85 => encode_base85(chunk),
            Format::Url => percent_encode(chunk, URL_ESCAPES).to_string(),
        })
    });
    call.join_text(parts).map(Value::Text)
}

fn encode_base85(data: &[u8]) -> String {
    let mut text = String::new();
    for group in data.chunks(4) {
        let number =
            u32::from_be_bytes(std::array::from_fn(|index| *group.get(index).unwrap_or(&0)));
        if number == 0 && group.len() == 4 {
            text.push('z');
            continue;
        }
        let digits = (0..5).rev().map(|exponent| (number / 85_u32.pow(exponent) % 85) as u8);
        text.extend(digits.take(group.len() + 1).map(|digit| char::from(b'!' + digit)));
    }
    text
}

fn decode_text(call: &Call) -> CallResult {
    let format = get_format(call)?;
    let (mut text, mut data, mut block) = (call.get_bytes(0)?, Vec::new(), Vec::new());
    while !text.is_empty() {
        block.clear();
        let consumed_bytes = match &format {
            Format::Standard(encoding) => {
                let chunk = &text[..text.len().min(CHUNK_BYTES)];
                encoding.decode(chunk).ok().map(|bytes| block = bytes).map(|()| chunk.len())
            }
            Format::Base85 => decode_base85_group(text, &mut block),
            Format::Url => decode_url_byte(text, &mut block),
        };
        text = &text[consumed_bytes.ok_or_else(|| Exit::from_message("invalid input string"))?..];
        call.append(&mut data, &block)?;
    }
    Ok(Value::Blob(data))
}

/// Returns the number of bytes consumed.
fn decode_base85_group(text: &[u8], output: &mut Vec<u8>) -> Option<usize> {
    if text[0] == b'z' {
        output.extend([0; 4]);
        return Some(1);
    }
    let group = &text[..text.len().min(5)];
    let number = group.iter().chain(b"uuuu").take(5).try_fold(0_u32, |number, character| {
        let digit = character.checked_sub(b'!').filter(|&digit| digit < 85)?;
        number.checked_mul(85)?.checked_add(digit.into())
    })?;
    output.extend(&number.to_be_bytes()[..group.len() - 1]);
    Some(group.len())
}

/// Returns the number of bytes consumed.
fn decode_url_byte(text: &[u8], output: &mut Vec<u8>) -> Option<usize> {
    let (mut byte, is_escape) = ([if text[0] == b'+' { b' ' } else { text[0] }], text[0] == b'%');
    if is_escape {
        HEXLOWER_PERMISSIVE.decode_mut(text.get(1..3)?, &mut byte).ok()?;
    }
    output.extend(byte);
    Some(if is_escape { 3 } else { 1 })
}
