//! Modification times that nodes have read back from the main bucket. A tool that copies an object changes its time.
//! All are Unix times in seconds, by the store's clock.

use serde::{Deserialize, Serialize};

use crate::StoredFormat;

/// The `origin` object, which no node rewrites. It has a random number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(#[serde(with = "postcard::fixint::le")] pub u64);

impl StoredFormat for Origin {
    const KIND: [u8; 4] = *b"ORIG";
    const VERSION: u16 = 5;
}

/// The `origin-time` object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginTime {
    pub origin: Origin,
    /// That of the object with `origin`.
    pub modified_time: Option<u64>,
    /// When the bucket was last copied or put back, or 0.
    pub copy_time: u64,
}

impl StoredFormat for OriginTime {
    const KIND: [u8; 4] = *b"ORGT";
    const VERSION: u16 = 5;
}

/// The content of a marker, unless that is empty: the modification time of its generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationTime(pub u64);

impl StoredFormat for GenerationTime {
    const KIND: [u8; 4] = *b"GENT";
    const VERSION: u16 = 5;
}
