//! The work that a database's requests have caused.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{
    DatabaseId, DatabaseMetadata, DatabaseName, DeletionEvent, IncarnationId, Sequence, ShardId,
    StoredFormat,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub read_row_count: u64,
    pub written_row_count: u64,
    pub request_count: u64,
    /// The requests with at least one error.
    pub error_count: u64,
    pub cpu_time_us: u64,
}

impl Usage {
    /// Totals only grow, so any copies of them can be merged, in any order and any number of times.
    pub fn raise_to(&mut self, other: Self) {
        self.read_row_count = self.read_row_count.max(other.read_row_count);
        self.written_row_count = self.written_row_count.max(other.written_row_count);
        self.request_count = self.request_count.max(other.request_count);
        self.error_count = self.error_count.max(other.error_count);
        self.cpu_time_us = self.cpu_time_us.max(other.cpu_time_us);
    }
}

impl AddAssign for Usage {
    /// It saturates, since a stored value may be the maximum.
    fn add_assign(&mut self, other: Self) {
        self.read_row_count = self.read_row_count.saturating_add(other.read_row_count);
        self.written_row_count = self.written_row_count.saturating_add(other.written_row_count);
        self.request_count = self.request_count.saturating_add(other.request_count);
        self.error_count = self.error_count.saturating_add(other.error_count);
        self.cpu_time_us = self.cpu_time_us.saturating_add(other.cpu_time_us);
    }
}

/// The totals that an undeleted database continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContinuedTotals {
    pub transaction_id: u64,
    pub written_bytes: u64,
    pub usage: Usage,
}

/// Totals that are kept apart from the metadata of their databases, which may have lower ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageTotals(pub BTreeMap<DatabaseId, (DatabaseName, Usage)>);

impl UsageTotals {
    pub fn get_totals(&self, id: DatabaseId) -> Option<Usage> {
        self.0.get(&id).map(|(_, totals)| *totals)
    }

    pub fn iterate_totals(&self) -> impl Iterator<Item = (&DatabaseName, DatabaseId, Usage)> {
        self.0.iter().map(|(id, (name, totals))| (name, *id, *totals))
    }

    pub fn raise_totals(&mut self, name: &DatabaseName, id: DatabaseId, totals: Usage) {
        self.0.entry(id).or_insert_with(|| (name.clone(), totals)).1.raise_to(totals);
    }

    pub fn merge_totals(&mut self, other: &Self) {
        other.iterate_totals().for_each(|(name, id, totals)| self.raise_totals(name, id, totals));
    }

    /// Removes the totals of `id` unless they have grown since they were `stored`.
    pub fn remove_stored(&mut self, id: DatabaseId, stored: Usage) {
        if self.get_totals(id) == Some(stored) {
            self.0.remove(&id);
        }
    }

    pub fn remove_deleted(&mut self, events: &[DeletionEvent]) {
        for event in events.iter().filter(|event| !event.is_reversal) {
            self.0.remove(&event.metadata.id);
        }
    }

    pub fn apply_to_metadata(&self, metadata: &mut DatabaseMetadata) {
        metadata.usage.raise_to(self.get_totals(metadata.id).unwrap_or_default());
    }
}

/// The totals that an incarnation has in no record and no manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageReport {
    pub version: u64,
    /// Each shard's last record at that time, and its totals.
    pub shards: BTreeMap<ShardId, (Sequence, UsageTotals)>,
}

impl StoredFormat for UsageReport {
    const KIND: [u8; 4] = *b"USAG";
    const VERSION: u16 = 4;
}

/// The outstanding report of a failed owner, and what has happened since its shard was claimed. A grant or a
/// released manifest passes it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateReport {
    pub incarnation: IncarnationId,
    /// That of the failed owner's last manifest.
    pub checkpoint: Sequence,
    pub increments: BTreeMap<DatabaseId, Usage>,
    pub deleted_ids: BTreeSet<DatabaseId>,
}

impl LateReport {
    pub fn new(incarnation: IncarnationId, checkpoint: Sequence) -> Self {
        Self { incarnation, checkpoint, increments: BTreeMap::new(), deleted_ids: BTreeSet::new() }
    }

    /// Call it before a snapshot can take `events`.
    pub fn record_deletions(&mut self, events: &[DeletionEvent]) {
        let deletions = events.iter().filter(|event| !event.is_reversal);
        self.deleted_ids.extend(deletions.map(|event| event.metadata.id));
    }
}
