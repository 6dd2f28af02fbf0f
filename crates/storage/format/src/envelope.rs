//! The frame around every stored value: magic number, kind, format version, payload and checksum.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::hash::hash_bytes;

/// The highest version of any kind.
pub const FORMAT_VERSION: u16 = 5;

const INFALLIBLE: &str = "stored types contain only sequences of known length";
const MAGIC: [u8; 4] = *b"FLOT";
const HEADER_LENGTH: usize = 10;
pub(crate) const CHECKSUM_LENGTH: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(
        "the data has format version {0}, but this release reads version {FORMAT_VERSION}: upgrade Flotilla"
    )]
    UnsupportedVersion(u16),
    #[error("the data has the required field {0}, which this release lacks: upgrade Flotilla")]
    UnsupportedField(u32),
    #[error("the data is corrupt: {0}")]
    Corrupt(String),
}

pub(crate) fn create_corruption_error(cause: impl ToString) -> FormatError {
    FormatError::Corrupt(cause.to_string())
}

/// A value that is stored in an envelope, with its fields in Postcard encoding.
pub trait StoredFormat: Serialize + DeserializeOwned {
    const KIND: [u8; 4];
    /// The version that is written: the last one that changed the kind, or that earlier releases must refuse.
    const VERSION: u16 = 2;

    /// Decodes a payload of format version 1. A kind whose fields have changed overrides it.
    fn decode_v1(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible(payload)
    }

    /// The same for versions 2 and 3, which have the same layouts.
    fn decode_v2(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible(payload)
    }

    /// The same for version 4. A kind with a required tagged field overrides it too.
    fn decode_v4(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible(payload)
    }

    /// The same for the present version.
    fn decode_v5(payload: &[u8]) -> Result<Self, FormatError> {
        decode_extensible(payload)
    }

    fn encode(&self) -> Bytes {
        encode_envelope_after(&[], self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        decode_envelope(bytes)
    }

    /// Decodes the envelope without tagged fields at the start of `bytes`, and returns its length too.
    fn decode_prefix(bytes: &[u8]) -> Result<(Self, usize), FormatError> {
        let payload = bytes.get(HEADER_LENGTH..).filter(|_| has_kind::<Self>(bytes));
        let (_, remainder) = postcard::take_from_bytes::<Self>(payload.unwrap_or_default())
            .map_err(create_corruption_error)?;
        let length = bytes.len().min(bytes.len() - remainder.len() + CHECKSUM_LENGTH);
        Ok((decode_envelope(&bytes[..length])?, length))
    }
}

/// Returns `prefix`, which the checksum does not cover, followed by the envelope of `value`.
pub(crate) fn encode_envelope_after<T: StoredFormat>(prefix: &[u8], value: &T) -> Bytes {
    encode_payload_after(prefix, value, [])
}

/// Returns the envelope of `value` with one tagged field.
pub fn encode_with_field<T: StoredFormat>(value: &T, tag: u32, field: &impl Serialize) -> Bytes {
    encode_payload_after(&[], value, [Some((tag, serialize_after(&[], field)))])
}

/// Returns the tagged field for `encode_payload_after`, or `None` if `content` is the default.
pub(crate) fn encode_optional_field<F: Default + PartialEq + Serialize>(
    tag: u32,
    content: &F,
) -> Option<(u32, Vec<u8>)> {
    (*content != F::default()).then(|| (tag, serialize_after(&[], content)))
}

/// Reverses `encode_optional_field`, for a result of `decode_payload_with_fields`.
pub(crate) fn decode_optional_field<F: Default + DeserializeOwned>(
    content: Option<&[u8]>,
) -> Result<F, FormatError> {
    Ok(content.map(decode_extensible).transpose()?.unwrap_or_default())
}

/// Returns `envelope` with a further tagged field.
pub fn append_field(envelope: &[u8], tag: u32, field: &impl Serialize) -> Bytes {
    let content = &envelope[..envelope.len() - CHECKSUM_LENGTH];
    let mut bytes = serialize_after(content, &(tag, serialize_after(&[], field)));
    bytes.extend_from_slice(&hash_bytes(&bytes).to_le_bytes());
    bytes.into()
}

/// Decodes an envelope, and its optional field `tag` if it has that.
pub fn decode_with_field<T: StoredFormat, F: DeserializeOwned>(
    bytes: &[u8],
    tag: u32,
) -> Result<(T, Option<F>), FormatError> {
    decode_envelope::<T>(bytes)?;
    let payload = &bytes[HEADER_LENGTH..bytes.len() - CHECKSUM_LENGTH];
    let (value, [field]) = decode_payload_with_fields(payload, [tag])?;
    Ok((value, field.map(decode_extensible).transpose()?))
}

/// The contents of tagged fields, each unless it is absent.
type FieldContents<'a, const COUNT: usize> = [Option<&'a [u8]>; COUNT];

/// Like `decode_extensible`, and also returns the fields `tags`, which may be even.
pub(crate) fn decode_payload_with_fields<T: DeserializeOwned, const COUNT: usize>(
    payload: &[u8],
    tags: [u32; COUNT],
) -> Result<(T, FieldContents<'_, COUNT>), FormatError> {
    let (value, mut fields) =
        postcard::take_from_bytes(payload).map_err(create_corruption_error)?;
    let mut contents = [None; COUNT];
    while !fields.is_empty() {
        let ((tag, content), remainder): ((u32, &[u8]), _) =
            postcard::take_from_bytes(fields).map_err(create_corruption_error)?;
        match tags.iter().position(|known| *known == tag) {
            Some(index) => contents[index] = Some(content),
            None if tag.is_multiple_of(2) => return Err(FormatError::UnsupportedField(tag)),
            None => {}
        }
        fields = remainder;
    }
    Ok((value, contents))
}

pub(crate) fn encode_payload_after<T: StoredFormat, const COUNT: usize>(
    prefix: &[u8],
    value: &T,
    fields: [Option<(u32, Vec<u8>)>; COUNT],
) -> Bytes {
    let header = [prefix, &MAGIC, &T::KIND, &T::VERSION.to_le_bytes()].concat();
    let mut bytes = serialize_after(&header, value);
    fields.iter().flatten().for_each(|field| bytes.extend(serialize_after(&[], field)));
    bytes.extend_from_slice(&hash_bytes(&bytes[prefix.len()..]).to_le_bytes());
    bytes.into()
}

/// Returns whether `bytes` start with the magic number and the kind of `T`.
pub(crate) fn has_kind<T: StoredFormat>(bytes: &[u8]) -> bool {
    bytes.strip_prefix(&MAGIC).is_some_and(|bytes| bytes.starts_with(&T::KIND))
}

pub(crate) fn decode_envelope<T: StoredFormat>(bytes: &[u8]) -> Result<T, FormatError> {
    let (content, checksum) = bytes
        .split_last_chunk::<CHECKSUM_LENGTH>()
        .filter(|(content, _)| content.len() >= HEADER_LENGTH && content.starts_with(&MAGIC))
        .ok_or_else(|| create_corruption_error("the magic number is missing"))?;
    if hash_bytes(content).to_le_bytes() != *checksum {
        return Err(create_corruption_error("the checksum does not match"));
    }
    let decode_payload = match get_format_version(content).unwrap_or_default() {
        1 => T::decode_v1,
        2 | 3 => T::decode_v2,
        4 => T::decode_v4,
        FORMAT_VERSION => T::decode_v5,
        version => return Err(FormatError::UnsupportedVersion(version)),
    };
    if !has_kind::<T>(content) {
        let (actual, expected) = (content[4..8].escape_ascii(), T::KIND);
        let expected = expected.escape_ascii();
        return Err(create_corruption_error(format!("the kind is {actual}, expected {expected}")));
    }
    decode_payload(&content[HEADER_LENGTH..])
}

/// Returns the format version in the header of an envelope.
pub fn get_format_version(bytes: &[u8]) -> Option<u16> {
    bytes.get(..HEADER_LENGTH)?.last_chunk().copied().map(u16::from_le_bytes)
}

/// Decodes a Postcard value that a later release may have followed by tagged fields, each a `u32`
/// tag and a byte string. A field with an odd tag is optional and is skipped. One with an even tag
/// changes the meaning of the value, and is an error.
pub fn decode_extensible<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    Ok(decode_payload_with_fields(bytes, [])?.0)
}

pub(crate) fn get_serialized_size(value: &impl Serialize) -> usize {
    postcard::serialized_size(value).expect(INFALLIBLE)
}

/// Returns `prefix` followed by `value`, with spare capacity for a checksum.
pub(crate) fn serialize_after(prefix: &[u8], value: &impl Serialize) -> Vec<u8> {
    let length = prefix.len() + get_serialized_size(value);
    let mut bytes = vec![0; length + CHECKSUM_LENGTH];
    bytes[..prefix.len()].copy_from_slice(prefix);
    postcard::to_slice(value, &mut bytes[prefix.len()..]).expect(INFALLIBLE);
    bytes.truncate(length);
    bytes
}
