//! The layouts of format versions 2 and 3 that differ from the current ones. See `v1`.

use serde::Deserialize;

use crate::{
    DatabaseEntry, Epoch, IncarnationId, InheritedLog, LostRecords, PackId, Receipt,
    ReceiptFileRef, Sequence, Slot, v1,
};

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
            databases: manifest.databases,
            pack_sizes: manifest.pack_sizes,
            receipts: manifest.receipts,
            receipt_files: manifest.receipt_files,
            ..Self::default()
        }
    }
}
