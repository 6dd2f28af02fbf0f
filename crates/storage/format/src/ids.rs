use std::borrow::Borrow;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::hash::hash_bytes;

/// One life of a node, from its start until it is sealed. Random, and never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncarnationId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Identifies a database, unlike its name, for all time. Random, and never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DatabaseId(#[serde(with = "postcard::fixint::le")] pub u128);

/// Identifies a log bucket for as long as it keeps its objects. Random, and never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogBucketId(#[serde(with = "postcard::fixint::le")] pub u64);

macro_rules! implement_hexadecimal_text {
    ($name:ident, $integer:ty) => {
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:0width$x}", self.0, width = 2 * size_of::<$integer>())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                <$integer>::from_str_radix(text, 16).map(Self)
            }
        }
    };
}

implement_hexadecimal_text!(IncarnationId, u64);
implement_hexadecimal_text!(DatabaseId, u128);
implement_hexadecimal_text!(LogBucketId, u64);

/// The unit of ownership: the databases whose names hash to the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A clone allocates nothing, and a name of up to 23 bytes is stored inline in the maps that it keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "SmolStr")]
pub struct DatabaseName(SmolStr);

#[derive(Clone, Debug, thiserror::Error)]
#[error("database name {0:?} is invalid: expected 1 to 63 characters of a-z, 0-9, - and _")]
pub struct InvalidNameError(String);

impl DatabaseName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn get_shard(&self, shard_count: u32) -> ShardId {
        ShardId((hash_bytes(self.0.as_bytes()) % u64::from(shard_count)) as u32)
    }
}

impl Borrow<str> for DatabaseName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl TryFrom<SmolStr> for DatabaseName {
    type Error = InvalidNameError;

    fn try_from(name: SmolStr) -> Result<Self, Self::Error> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        if (1..=63).contains(&name.len()) && name.bytes().all(is_allowed) {
            Ok(Self(name))
        } else {
            Err(InvalidNameError(name.chars().take(80).collect()))
        }
    }
}

impl FromStr for DatabaseName {
    type Err = InvalidNameError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        SmolStr::new(name).try_into()
    }
}

impl fmt::Display for DatabaseName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
