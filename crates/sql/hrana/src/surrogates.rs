//! Unpaired UTF-16 surrogates, which JavaScript writes for a string that was cut inside a character.

use serde::de::DeserializeOwned;

use crate::parse_json;

const ESCAPE_BYTES: usize = br"\u0000".len();

/// Decodes `body`, with U+FFFD for each unpaired surrogate, as JavaScript's own conversion to UTF-8 has.
pub(crate) fn decode_json<T: DeserializeOwned>(body: &[u8]) -> serde_json::Result<T> {
    parse_json(body).or_else(|error| match replace_unpaired_surrogates(body) {
        Some(body) => parse_json(&body),
        None => Err(error),
    })
}

/// Returns `None` if `body` has no unpaired surrogate.
fn replace_unpaired_surrogates(body: &[u8]) -> Option<Vec<u8>> {
    let parse_escape = |offset: usize| {
        let digits = body.get(offset..offset + ESCAPE_BYTES)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let mut output = None;
    let mut offset = 0;
    while offset < body.len() {
        offset += match (parse_escape(offset), body[offset]) {
            (Some(0xd800..0xdc00), _)
                if matches!(parse_escape(offset + ESCAPE_BYTES), Some(0xdc00..0xe000)) =>
            {
                2 * ESCAPE_BYTES
            }
            (Some(0xd800..0xe000), _) => {
                let output = output.get_or_insert_with(|| body.to_vec());
                output[offset..][..ESCAPE_BYTES].copy_from_slice(br"\ufffd");
                ESCAPE_BYTES
            }
            (_, b'\\') => 2,
            _ => 1,
        };
    }
    output
}
