//! The layouts of format versions 2 and 3 that differ from the current ones. See `v1`.

use serde::Deserialize;

use crate::validation::decode_page_size;
use crate::{
    DatabaseId, DatabaseName, DatabaseSettings, Epoch, IncarnationId, InheritedLog, LayerRef,
    LostRecords, PackId, Receipt, ReceiptFileRef, Sequence, Slot, Usage, v1,
};

#[derive(Deserialize)]
struct DatabaseEntry {
    name: DatabaseName,
    id: DatabaseId,
    settings: DatabaseSettings,
    created_at_ms: u64,
    last_commit_at_ms: u64,
    written_bytes: u64,
    transaction_id: u64,
    #[serde(deserialize_with = "decode_page_size")]
    page_size: u32,
    page_count: u32,
    layers: Vec<LayerRef>,
}

impl From<DatabaseEntry> for crate::DatabaseEntry {
    fn from(entry: DatabaseEntry) -> Self {
        let DatabaseEntry {
            name, id, settings, transaction_id, page_size, page_count, layers, ..
        } = entry;
        let metadata = crate::DatabaseMetadata {
            id,
            settings,
            created_at_ms: entry.created_at_ms,
            last_commit_at_ms: entry.last_commit_at_ms,
            written_bytes: entry.written_bytes,
            usage: Usage::default(),
            sync_generation: 0,
        };
        Self { name, metadata, transaction_id, page_size, page_count, layers }
    }
}

#[derive(Deserialize)]
pub(crate) struct NodeRecord {
    v1_fields: v1::NodeRecord,
    damaged_slot: Option<Slot>,
}

impl From<NodeRecord> for crate::NodeRecord {
    fn from(NodeRecord { v1_fields, damaged_slot }: NodeRecord) -> Self {
        Self { damaged_slot, ..v1_fields.into() }
    }
}

#[derive(Deserialize)]
pub(crate) struct Manifest {
    version: u64,
    writer: Option<IncarnationId>,
    owner: Option<IncarnationId>,
    epoch: Epoch,
    checkpoint: Sequence,
    inherited: Vec<InheritedLog>,
    lost: LostRecords,
    databases: Vec<DatabaseEntry>,
    pack_sizes: Vec<(PackId, u32)>,
    receipts: Vec<Receipt>,
    receipt_files: Vec<ReceiptFileRef>,
}

impl From<Manifest> for crate::Manifest {
    fn from(manifest: Manifest) -> Self {
        Self {
            version: manifest.version,
            writer: manifest.writer,
            owner: manifest.owner,
            epoch: manifest.epoch,
            checkpoint: manifest.checkpoint,
            inherited: manifest.inherited,
            lost: manifest.lost,
            databases: manifest.databases.into_iter().map(Into::into).collect(),
            pack_sizes: manifest.pack_sizes,
            receipts: manifest.receipts,
            receipt_files: manifest.receipt_files,
            ..Self::default()
        }
    }
}
