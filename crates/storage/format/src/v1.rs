//! The layouts of format version 1, and their conversion to the current types.
//!
//! A type that is imported from the crate has the same layout in both versions. Before changing such
//! a type, copy its definition to this file.

use serde::Deserialize;

use crate::validation::decode_page_size;
use crate::{
    DatabaseId, DatabaseName, Epoch, IncarnationId, InheritedLog, LayerRef, LostRecords, Lsn,
    NodeStatus, PackId, PageDiff, Receipt, Restrictions, SectionRef, SegmentRef, Sequence, Slot,
    Usage,
};

#[derive(Deserialize)]
#[serde(remote = "crate::DatabaseSettings")]
struct DatabaseSettings {
    max_size_bytes: u64,
    token_generation: u64,
    tokens_valid_from_ms: u64,
    #[serde(skip)]
    restrictions: Restrictions,
}

#[derive(Deserialize)]
#[serde(remote = "crate::DatabaseMetadata")]
struct DatabaseMetadata {
    id: DatabaseId,
    #[serde(with = "DatabaseSettings")]
    settings: crate::DatabaseSettings,
    created_at_ms: u64,
    last_commit_at_ms: u64,
    written_bytes: u64,
    #[serde(skip)]
    usage: Usage,
    #[serde(skip)]
    sync_generation: u32,
}

#[derive(Deserialize)]
#[serde(remote = "crate::DatabaseEntry")]
struct DatabaseEntry {
    name: DatabaseName,
    #[serde(with = "DatabaseMetadata")]
    metadata: crate::DatabaseMetadata,
    transaction_id: u64,
    #[serde(deserialize_with = "decode_page_size")]
    page_size: u32,
    page_count: u32,
    layers: Vec<LayerRef>,
}

#[derive(Deserialize)]
struct Database(#[serde(with = "DatabaseEntry")] crate::DatabaseEntry);

#[derive(Deserialize)]
#[serde(remote = "crate::Change")]
enum Change {
    Create {
        #[serde(with = "DatabaseSettings")]
        settings: crate::DatabaseSettings,
        #[serde(deserialize_with = "decode_page_size")]
        page_size: u32,
        page_count: u32,
        layers: Vec<LayerRef>,
    },
    Configure {
        #[serde(with = "DatabaseSettings")]
        settings: crate::DatabaseSettings,
    },
    Delete,
    Commit {
        transaction_id: u64,
        page_count: u32,
        diffs: Vec<PageDiff>,
    },
    Unchanged,
}

#[derive(Deserialize)]
pub(crate) struct Manifest {
    version: u64,
    writer: Option<IncarnationId>,
    owner: Option<IncarnationId>,
    epoch: Epoch,
    checkpoint: Sequence,
    inherited: Vec<SectionRef>,
    databases: Vec<Database>,
    pack_sizes: Vec<(PackId, u32)>,
    receipts: Vec<Receipt>,
}

impl From<Manifest> for crate::Manifest {
    fn from(manifest: Manifest) -> Self {
        // Each section is in a sealed log, whose node record lists its segment.
        let logs = manifest.inherited.chunk_by(|left, right| left.incarnation == right.incarnation);
        let inherited = logs.filter_map(<[_]>::last).map(|section| InheritedLog {
            incarnation: section.incarnation,
            last_sequence: section.last_sequence,
            parts: Vec::new(),
        });
        Self {
            version: manifest.version,
            writer: manifest.writer,
            owner: manifest.owner,
            epoch: manifest.epoch,
            checkpoint: manifest.checkpoint,
            inherited: inherited.collect(),
            lost: LostRecords::default(),
            databases: manifest.databases.into_iter().map(|Database(entry)| entry).collect(),
            pack_sizes: manifest.pack_sizes,
            receipts: manifest.receipts,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Record {
    name: DatabaseName,
    database_id: DatabaseId,
    unix_time_ms: u64,
    #[serde(with = "Change")]
    change: crate::Change,
    receipt: Option<Receipt>,
}

impl From<Record> for crate::Record {
    fn from(Record { name, database_id, unix_time_ms, change, receipt }: Record) -> Self {
        Self { name, database_id, unix_time_ms, change, receipt }
    }
}

#[derive(Deserialize)]
pub(crate) struct NodeRecord {
    version: u64,
    writer: IncarnationId,
    status: NodeStatus,
    peer_address: String,
    read_lease_ms: u64,
    slot_window: u64,
    first_slot: Slot,
    segmented_lsn: Lsn,
    segments: Vec<SegmentRef>,
}

impl From<NodeRecord> for crate::NodeRecord {
    fn from(record: NodeRecord) -> Self {
        Self {
            version: record.version,
            writer: record.writer,
            status: record.status,
            peer_address: record.peer_address,
            read_lease_ms: record.read_lease_ms,
            slot_window: record.slot_window,
            first_slot: record.first_slot,
            segmented_lsn: record.segmented_lsn,
            segments: record.segments,
            damaged_slot: None,
            log_buckets: Vec::new(),
            archived_sequences: Default::default(),
        }
    }
}
