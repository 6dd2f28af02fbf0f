//! What nodes were working on when they aborted. `journal/quarantine.md` has the reasons.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DatabaseName, ShardId, StoredFormat};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AbortSubject {
    /// A request to it.
    Database(DatabaseName),
    /// Its replay, snapshots, compaction or archive.
    Shard(ShardId),
}

impl fmt::Display for AbortSubject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Database(name) => write!(formatter, "database {name}"),
            Self::Shard(id) => write!(formatter, "shard {id}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbortReport {
    pub subject: AbortSubject,
    pub unix_time_ms: u64,
    /// The release that has aborted.
    pub program_version: String,
}

/// From oldest to newest. It changes by compare-and-swap, and may be deleted at any time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbortReports(pub Vec<AbortReport>);

impl AbortReports {
    pub const KEY: &str = "aborts";
}

impl StoredFormat for AbortReports {
    const KIND: [u8; 4] = *b"ABRT";
    const VERSION: u16 = 5;
}
