//! The layouts of format versions 2 and 3 that differ from the current ones. See `v1`.

use serde::Deserialize;

use crate::{Slot, v1};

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
