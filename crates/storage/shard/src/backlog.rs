//! What a snapshot of a shard would free: the charges of its records, and its changed pages.

use std::collections::VecDeque;

use flotilla_budget::Charge;
use flotilla_format::Sequence;

use crate::database::Database;

/// Each record with its size. An inherited one is charged only for its receipt.
pub(crate) type RecordCharges = VecDeque<(Sequence, u64, Charge)>;

#[derive(Default)]
pub(crate) struct Backlog {
    records: RecordCharges,
    record_bytes: u64,
    /// What compressible records are charged beyond their size.
    excess_charge_bytes: u64,
    /// The sum of every `Database::counted_page_bytes`.
    page_bytes: u64,
}

impl Backlog {
    /// Returns the bytes that a snapshot would free, unless readers hold the pages.
    pub fn get_bytes(&self) -> u64 {
        self.record_bytes + self.excess_charge_bytes + self.page_bytes
    }

    /// Returns the bytes that a successor would download.
    pub fn get_record_bytes(&self) -> u64 {
        self.record_bytes
    }

    pub fn add_record(&mut self, sequence: Sequence, bytes: u64, charge: Charge) {
        self.record_bytes += bytes;
        self.excess_charge_bytes += charge.get_bytes().saturating_sub(bytes);
        self.records.push_back((sequence, bytes, charge));
    }

    /// Call it after each change of the latest version of `database`. Returns the growth.
    pub fn count_pages(&mut self, database: &mut Database) -> u64 {
        let page_bytes = database.get_latest_version().get_changed_bytes();
        let previous_bytes = std::mem::replace(&mut database.counted_page_bytes, page_bytes);
        self.page_bytes = self.page_bytes + page_bytes - previous_bytes;
        page_bytes.saturating_sub(previous_bytes)
    }

    pub fn remove_database(&mut self, database: &Database) {
        self.page_bytes -= database.counted_page_bytes;
    }

    /// Returns the records up to `checkpoint`, so that the caller can drop them without its lock.
    pub fn remove_records(&mut self, checkpoint: Sequence) -> RecordCharges {
        let removed_count = self.records.partition_point(|(sequence, ..)| *sequence <= checkpoint);
        let later_records = self.records.split_off(removed_count);
        let removed_records = std::mem::replace(&mut self.records, later_records);
        for (_, bytes, charge) in &removed_records {
            self.record_bytes -= bytes;
            self.excess_charge_bytes -= charge.get_bytes().saturating_sub(*bytes);
        }
        removed_records
    }
}
