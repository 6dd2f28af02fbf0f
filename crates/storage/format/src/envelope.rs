//! The frame around every stored value: magic number, kind, format version, payload and checksum.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub const FORMAT_VERSION: u16 = 1;

const MAGIC: [u8; 4] = *b"FLOT";
const HEADER_LENGTH: usize = 10;
const CHECKSUM_LENGTH: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(
        "the data has format version {0}, but this release reads version {FORMAT_VERSION}: upgrade Flotilla"
    )]
    UnsupportedVersion(u16),
    #[error("the data is corrupt: {0}")]
    Corrupt(String),
}

pub(crate) fn create_corruption_error(cause: impl ToString) -> FormatError {
    FormatError::Corrupt(cause.to_string())
}

/// A value that is stored in an envelope, with its fields in Postcard encoding.
pub trait StoredFormat: Serialize + DeserializeOwned {
    const KIND: [u8; 4];

    fn encode(&self) -> Bytes {
        let mut bytes = serialize_after(
            &[&MAGIC[..], &Self::KIND, &FORMAT_VERSION.to_le_bytes()].concat(),
            self,
        );
        bytes.extend_from_slice(&xxh3_64(&bytes).to_le_bytes());
        bytes.into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let (content, checksum) = bytes
            .split_last_chunk::<CHECKSUM_LENGTH>()
            .filter(|(content, _)| content.len() >= HEADER_LENGTH && content.starts_with(&MAGIC))
            .ok_or_else(|| create_corruption_error("the magic number is missing"))?;
        if xxh3_64(content).to_le_bytes() != *checksum {
            return Err(create_corruption_error("the checksum does not match"));
        }
        let version = u16::from_le_bytes([content[8], content[9]]);
        if version != FORMAT_VERSION {
            return Err(FormatError::UnsupportedVersion(version));
        }
        if content[4..8] != Self::KIND {
            let (actual, expected) = (content[4..8].escape_ascii(), Self::KIND);
            let expected = expected.escape_ascii();
            return Err(create_corruption_error(format!(
                "the kind is {actual}, expected {expected}"
            )));
        }
        postcard::from_bytes_exact(&content[HEADER_LENGTH..]).map_err(create_corruption_error)
    }
}

/// Returns `prefix` followed by `value`, with spare capacity for a checksum.
pub(crate) fn serialize_after(prefix: &[u8], value: &impl Serialize) -> Vec<u8> {
    const INFALLIBLE: &str = "stored types contain only sequences of known length";
    let length = prefix.len() + postcard::serialized_size(value).expect(INFALLIBLE);
    let mut bytes = vec![0; length + CHECKSUM_LENGTH];
    bytes[..prefix.len()].copy_from_slice(prefix);
    postcard::to_slice(value, &mut bytes[prefix.len()..]).expect(INFALLIBLE);
    bytes.truncate(length);
    bytes
}
