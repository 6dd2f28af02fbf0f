//! What all nodes of a cluster keep, and where. `journal/backup-policy.md` has the reasons.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::StoredFormat;

pub const MAX_HISTORY_RETENTION: Duration = Duration::from_secs(90 * 86_400);

/// It changes by compare-and-swap. An archive has a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPolicy {
    /// 0 until the first node of the cluster has stored its options.
    pub version: u64,
    /// 0 keeps no history. It is `None` in an upgraded cluster until a node is given one.
    pub retention_ms: Option<u64>,
    /// The Unix time from which all nodes have kept a history, after a retention of 0.
    pub start_time_ms: u64,
    /// Nodes may delete what only the states before this Unix time need. It never decreases.
    pub horizon_ms: u64,
    pub archive_url: Option<String>,
}

impl BackupPolicy {
    pub const KEY: &str = "backup-policy";

    /// An unknown retention counts as the longest that the cluster can have had.
    pub fn get_retention(&self) -> Duration {
        self.retention_ms.map_or(MAX_HISTORY_RETENTION, Duration::from_millis)
    }

    pub fn has_history(&self) -> bool {
        self.retention_ms != Some(0)
    }

    /// Returns the earliest Unix time whose state the history promises at the Unix time `now_ms`.
    pub fn compute_history_start_ms(&self, now_ms: u64) -> u64 {
        let retention_ms = self.get_retention().as_millis() as u64;
        now_ms.saturating_sub(retention_ms).max(self.start_time_ms).max(self.horizon_ms)
    }
}

impl StoredFormat for BackupPolicy {
    const KIND: [u8; 4] = *b"BKUP";
    const VERSION: u16 = 5;
}
