//! A receipt file: blocks of receipts in the order of their fingerprints, followed by an index.
//!
//! An owner keeps only the index in memory, at four bytes for each receipt.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{FormatError, create_corruption_error, decode_extensible};
use crate::hash::hash_with_seed;
use crate::record::{decompress_value, encode_compressed};
use crate::{DatabaseId, PackId, Receipt, ReceiptKey, StoredFormat};

/// A block ends before the receipt that would take it past this size.
const BLOCK_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptFileRef {
    /// The file is the whole of this pack.
    pub pack: PackId,
    pub index_offset: u32,
    pub length: u32,
    pub receipt_count: u32,
    /// The only database with receipts in the file, and what they count towards its limit. `None` for a
    /// file of the databases that have few receipts.
    pub database: Option<(DatabaseId, u64)>,
    /// How much of their retention the receipts have used.
    pub age_ms: u64,
}

impl ReceiptFileRef {
    /// Returns the pack with a copy of the index. It exists if the manifest lists it.
    pub fn get_index_copy(&self) -> PackId {
        PackId { id: !self.pack.id, ..self.pack }
    }

    pub fn get_index_length(&self) -> u32 {
        self.length.saturating_sub(self.index_offset)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptIndex {
    /// Sorted. Big-endian, so that the arrays compare as the numbers do.
    fingerprints: Bytes,
    /// For each block, the number of receipts and of bytes up to its end.
    block_ends: Vec<(u32, u32)>,
    /// The databases that have receipts in the file, in ascending order.
    pub database_ids: Vec<DatabaseId>,
}

impl StoredFormat for ReceiptIndex {
    const KIND: [u8; 4] = *b"RIDX";
}

/// A compressed `Vec<Receipt>`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptBlock(Bytes);

impl StoredFormat for ReceiptBlock {
    const KIND: [u8; 4] = *b"RCPT";
}

impl ReceiptBlock {
    pub fn decode_receipts(bytes: &[u8]) -> Result<Vec<Receipt>, FormatError> {
        decode_extensible(&decompress_value(&Self::decode(bytes)?.0)?.1)
    }
}

impl ReceiptKey {
    /// Equal keys have equal fingerprints in every release.
    pub fn compute_fingerprint(&self) -> u32 {
        let hash = match self {
            Self::Client { database_id, key } => {
                hash_with_seed(key.as_bytes(), database_id.0 as u64)
            }
            Self::Forwarded { sender, request_id } => {
                hash_with_seed(&request_id.to_le_bytes(), sender.0)
            }
        };
        hash as u32
    }

    pub fn get_database_id(&self) -> Option<DatabaseId> {
        match self {
            Self::Client { database_id, .. } => Some(*database_id),
            Self::Forwarded { .. } => None,
        }
    }
}

impl ReceiptIndex {
    /// Also checks the order that lookups rely on, since a wrong miss would run a request twice.
    pub fn decode_for_file(bytes: &[u8], file: &ReceiptFileRef) -> Result<Self, FormatError> {
        let index = Self::decode(bytes)?;
        let (fingerprints, remainder) = index.fingerprints.as_chunks::<4>();
        let is_valid = remainder.is_empty()
            && fingerprints.len() == file.receipt_count as usize
            && fingerprints.is_sorted()
            && index.block_ends.is_sorted_by(|left, right| left.0 < right.0 && left.1 < right.1)
            && index.block_ends.last() == Some(&(file.receipt_count, file.index_offset));
        is_valid.then_some(index).ok_or_else(|| {
            let count = file.receipt_count;
            create_corruption_error(format!("the index does not describe {count} sorted receipts"))
        })
    }

    /// Returns the byte ranges of the blocks that have a receipt with `fingerprint`.
    pub fn find_blocks(&self, fingerprint: u32) -> impl Iterator<Item = Range<u64>> {
        let (fingerprints, _) = self.fingerprints.as_chunks::<4>();
        let start = fingerprints.partition_point(|other| u32::from_be_bytes(*other) < fingerprint);
        let is_match = |other: &&[u8; 4]| u32::from_be_bytes(**other) == fingerprint;
        let match_count = fingerprints[start..].iter().take_while(is_match).count();
        let find_block = |index| self.block_ends.partition_point(|end| end.0 as usize <= index);
        let blocks = match match_count {
            0 => 0..0,
            _ => find_block(start)..find_block(start + match_count - 1) + 1,
        };
        blocks.map(|block| self.get_block_range(block))
    }

    /// Returns the byte ranges of all blocks.
    pub fn list_blocks(&self) -> impl Iterator<Item = Range<u64>> {
        (0..self.block_ends.len()).map(|block| self.get_block_range(block))
    }

    fn get_block_range(&self, block: usize) -> Range<u64> {
        let start = block.checked_sub(1).map_or(0, |previous| self.block_ends[previous].1);
        u64::from(start)..u64::from(self.block_ends[block].1)
    }
}

/// Takes receipts in the order of their fingerprints.
#[derive(Default)]
pub struct ReceiptFileBuilder<'a> {
    bytes: Vec<u8>,
    fingerprints: Vec<u8>,
    block_ends: Vec<(u32, u32)>,
    database_ids: BTreeSet<DatabaseId>,
    block: Vec<&'a Receipt>,
    block_bytes: usize,
}

impl<'a> ReceiptFileBuilder<'a> {
    pub fn add_receipt(&mut self, fingerprint: u32, receipt: &'a Receipt) {
        let receipt_bytes = size_of::<Receipt>() + receipt.response.len();
        if self.block_bytes + receipt_bytes > BLOCK_BYTES {
            self.end_block();
        }
        self.fingerprints.extend(fingerprint.to_be_bytes());
        self.database_ids.extend(receipt.key.get_database_id());
        self.block.push(receipt);
        self.block_bytes += receipt_bytes;
    }

    /// Returns the size so far, with the open block uncompressed.
    pub fn get_size(&self) -> usize {
        self.bytes.len() + self.block_bytes + self.fingerprints.len()
    }

    /// Returns the file, its index, and a reference without `database` and `age_ms`. The file must have
    /// a receipt.
    pub fn finish(mut self, pack: PackId) -> (Bytes, ReceiptIndex, ReceiptFileRef) {
        self.end_block();
        let (index_offset, receipt_count) = (self.bytes.len() as u32, self.get_receipt_count());
        let index = ReceiptIndex {
            fingerprints: self.fingerprints.into_boxed_slice().into(),
            block_ends: self.block_ends,
            database_ids: self.database_ids.into_iter().collect(),
        };
        self.bytes.extend_from_slice(&index.encode());
        let length = self.bytes.len() as u32;
        let reference =
            ReceiptFileRef { pack, index_offset, length, receipt_count, database: None, age_ms: 0 };
        (self.bytes.into(), index, reference)
    }

    fn get_receipt_count(&self) -> u32 {
        (self.fingerprints.len() / 4) as u32
    }

    fn end_block(&mut self) {
        if !self.block.is_empty() {
            self.bytes.extend_from_slice(&ReceiptBlock(encode_compressed(&self.block)).encode());
            self.block_ends.push((self.get_receipt_count(), self.bytes.len() as u32));
            self.block.clear();
            self.block_bytes = 0;
        }
    }
}
