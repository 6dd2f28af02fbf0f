//! Copies a database's catalog entry to the log before its first record, so that a replay can do without a damaged block.
//!
//! The copy equals the entry in every manifest that lacks the record, since no database enters the catalog while it has
//! a record after the checkpoint. `journal/bugs/damaged-catalog-block-stopped-its-shard.md` has the reasons.

use flotilla_format::{Change, DatabaseEntry, DatabaseName, FormatError, Record};
use flotilla_pages::PackSet;

use super::describes_state;
use crate::Shard;
use crate::contents::ShardContents;
use crate::shard::ShardState;

impl Shard {
    /// Call it directly before each record whose replay needs the database. `unix_time_ms` is that of the record, since
    /// a later time would end a restore before it.
    pub(crate) fn log_catalog_entry(
        &self,
        state: &mut ShardState,
        name: &DatabaseName,
        unix_time_ms: u64,
    ) {
        let ShardContents { databases, catalog, sequence, .. } = &mut state.contents;
        let Some(database) = databases.get_mut(name) else { return };
        database.last_sequence = *sequence + 1;
        let entering =
            catalog.pending_changes.as_ref().and_then(|changes| changes.get(name)?.as_ref());
        let entry = entering.or_else(|| catalog.entries.get(name));
        let Some(entry) = entry.filter(|entry| describes_state(entry, database)) else { return };
        // A later rewrite of the block may get totals from the manifest.
        let entry = DatabaseEntry { metadata: database.metadata, ..entry.clone() };
        let record = self.create_record(name, entry.metadata.id, Change::Unchanged);
        let record = Record { unix_time_ms, ..record };
        let bytes = record.encode_with_catalog_entry(&entry);
        self.append_record(state, record, bytes);
    }
}

impl ShardContents {
    /// Loads the database of the next `record`, which is encoded as `bytes`. Returns false if that needs its block.
    pub fn load_from_record(
        &mut self,
        packs: &PackSet,
        record: &Record,
        bytes: &[u8],
    ) -> Result<bool, FormatError> {
        let entry = match record.change {
            // The owner has read the block, and found no such database.
            Change::Create { .. } | Change::Undelete { .. } => return Ok(true),
            Change::Unchanged => Record::decode_catalog_entry(bytes)?,
            _ => None,
        };
        let entry = entry.filter(|entry| entry.name == record.name);
        Ok(entry.map(|entry| self.load_entry(packs, entry)).is_some())
    }
}
