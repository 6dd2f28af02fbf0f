//! Deserializers for the fields on which arithmetic and allocations depend. A checksum shows only that
//! an object is what its writer stored.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

use crate::REGION_BYTES;

/// Returns whether SQLite supports `page_size`.
pub fn is_valid_page_size(page_size: u32) -> bool {
    page_size.is_power_of_two() && (512..=65_536).contains(&page_size)
}

pub(crate) fn decode_page_size<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    decode_field(input, "page_size", is_valid_page_size)
}

pub(crate) fn decode_shard_count<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    decode_field(input, "shard_count", |count| count > 0)
}

/// A layer holds at most one region, and an index that is smaller.
pub(crate) fn decode_layer_length<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    decode_field(input, "layer length", |length| length <= 2 * REGION_BYTES)
}

fn decode_field<'de, D: Deserializer<'de>>(
    input: D,
    name: &str,
    is_valid: fn(u32) -> bool,
) -> Result<u32, D::Error> {
    match u32::deserialize(input)? {
        value if is_valid(value) => Ok(value),
        value => Err(D::Error::custom(format_args!("{name} {value} is invalid"))),
    }
}
