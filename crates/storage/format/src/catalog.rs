//! The idle databases of a shard, in immutable blocks that are sorted by name. A manifest holds only their
//! references, so neither a snapshot nor a claim grows with their number.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{
    create_corruption_error, decode_payload_with_fields, get_serialized_size, serialize_after,
};
use crate::hash::hash_bytes;
use crate::record::{decompress_value, encode_compressed};
use crate::validation::decode_layer_length;
use crate::{
    DatabaseEntry, DatabaseName, FormatError, LayerRef, PackId, Record, StoredFormat,
    decode_extensible,
};

/// Of a record.
const CATALOG_ENTRY_TAG: u32 = 7;

/// An entry in a block is *superseded* if `Manifest::databases` or `deleted` has its name, and *current* otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Sorted by `first_name`.
    pub blocks: Vec<CatalogBlockRef>,
    /// Sorted. The deleted databases that a block may still have.
    pub deleted: Vec<DatabaseName>,
    /// The layers of the current entries, by pack. It keeps those packs while no node has loaded the entries.
    pub live_bytes: BTreeMap<PackId, u64>,
}

impl Catalog {
    /// Call it when `entry` becomes current.
    pub fn add_live_bytes(&mut self, entry: &DatabaseEntry) {
        for layer in &entry.layers {
            let bytes = self.live_bytes.entry(layer.pack).or_default();
            *bytes = bytes.saturating_add(layer.length.into());
        }
    }

    /// Call it when `entry` is superseded.
    pub fn remove_live_bytes(&mut self, entry: &DatabaseEntry) {
        for layer in &entry.layers {
            let bytes = self.live_bytes.remove(&layer.pack).unwrap_or(0);
            if bytes > layer.length.into() {
                self.live_bytes.insert(layer.pack, bytes - u64::from(layer.length));
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogBlockRef {
    pub first_name: DatabaseName,
    pub pack: PackId,
    pub offset: u32,
    #[serde(deserialize_with = "decode_layer_length")]
    pub length: u32,
    /// Of its bytes. A checksum alone would accept another block.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
}

impl CatalogBlockRef {
    pub fn new(first_name: DatabaseName, extent: LayerRef) -> Self {
        let LayerRef { pack, offset, length, index_hash: hash, .. } = extent;
        Self { first_name, pack, offset, length, hash }
    }

    /// A block is cached as a layer that consists of its index.
    pub fn get_extent(&self) -> LayerRef {
        LayerRef::from_extent(self.pack, self.offset, self.length, self.hash)
    }

    pub fn decode_entries(&self, bytes: &[u8]) -> Result<Vec<DatabaseEntry>, FormatError> {
        let CatalogBlock(entries) = CatalogBlock::decode(bytes)?;
        if hash_bytes(bytes) != self.hash {
            return Err(create_corruption_error("the catalog block is another one"));
        }
        let is_sorted = entries.is_sorted_by(|left, right| left.name < right.name);
        if !is_sorted || entries.first().is_none_or(|entry| entry.name != self.first_name) {
            return Err(create_corruption_error("the catalog block is not sorted by name"));
        }
        Ok(entries)
    }
}

impl Record {
    /// Encodes a `Change::Unchanged` with the `entry` that the catalog has for its database.
    pub fn encode_with_catalog_entry(&self, entry: &DatabaseEntry) -> Bytes {
        encode_compressed(&(self, CATALOG_ENTRY_TAG, serialize_after(&[], entry)))
    }

    /// Returns that entry, if the encoded `Change::Unchanged` has one.
    pub fn decode_catalog_entry(bytes: &[u8]) -> Result<Option<DatabaseEntry>, FormatError> {
        let (true, serialized) = decompress_value(bytes)? else { return Ok(None) };
        let (_, [field]): (Self, _) = decode_payload_with_fields(&serialized, [CATALOG_ENTRY_TAG])?;
        field.map(decode_extensible).transpose()
    }
}

/// Sorted by name, and not empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogBlock(pub Vec<DatabaseEntry>);

impl StoredFormat for CatalogBlock {
    const KIND: [u8; 4] = *b"CATB";
    const VERSION: u16 = 4;
}

impl CatalogBlock {
    /// Divides the sorted `entries` into blocks of similar sizes, about `block_bytes` or less.
    pub fn split_entries(entries: Vec<DatabaseEntry>, block_bytes: usize) -> Vec<Self> {
        let total_bytes: usize = entries.iter().map(get_serialized_size).sum();
        let target_bytes = total_bytes.div_ceil(total_bytes.div_ceil(block_bytes).max(1));
        let (mut blocks, mut size) = (Vec::<Self>::new(), 0);
        for entry in entries {
            let entry_bytes = get_serialized_size(&entry);
            match blocks.last_mut().filter(|_| size < target_bytes) {
                Some(block) => {
                    block.0.push(entry);
                    size += entry_bytes;
                }
                None => {
                    blocks.push(Self(vec![entry]));
                    size = entry_bytes;
                }
            }
        }
        blocks
    }
}
