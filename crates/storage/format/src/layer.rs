//! A layer: an index, followed by page images from one region of one database.
//!
//! Each page is compressed by itself, so a read decompresses one page and a merge only copies bytes.
//! A replayed page whose base was not at hand is stored as a diff of that page in the older layers.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::compression::compress_block;
use crate::envelope::{FormatError, create_corruption_error, decode_extensible, serialize_after};
use crate::hash::hash_bytes;
use crate::validation::decode_layer_length;
use crate::{Epoch, PageDiff, StoredFormat};

/// The bit of `LayerPage::length` that marks a diff.
const DIFF_FLAG: u32 = 1 << 31;

/// Names a pack: an object that holds layers of any databases of one shard, one after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    /// The epoch of the writer. An owner deletes no pack of a later epoch than its own.
    pub epoch: Epoch,
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerRef {
    pub region: u32,
    pub pack: PackId,
    pub offset: u32,
    #[serde(deserialize_with = "decode_layer_length")]
    pub length: u32,
    pub index_length: u32,
    /// Identifies the index, which has the hash of each page. A checksum alone would accept the
    /// index of another layer, such as one that a cache disk has failed to overwrite.
    #[serde(with = "postcard::fixint::le")]
    pub index_hash: u64,
    pub page_count: u32,
}

impl LayerRef {
    /// Describes bytes of a pack that hold no pages.
    pub fn from_extent(pack: PackId, offset: u32, length: u32, hash: u64) -> Self {
        Self {
            region: 0,
            pack,
            offset,
            length,
            index_length: length,
            index_hash: hash,
            page_count: 0,
        }
    }

    /// Decodes the layer's first `index_length` bytes.
    pub fn decode_index(&self, bytes: &[u8]) -> Result<LayerIndex, FormatError> {
        let index = LayerIndex::decode(bytes)?;
        if hash_bytes(bytes) != self.index_hash {
            return Err(create_corruption_error("the index belongs to another layer"));
        }
        Ok(index)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerPage {
    pub page_number: u32,
    /// Counted from the end of the index.
    offset: u32,
    /// Equal to the page size if the page is not compressed. It may have `DIFF_FLAG`.
    length: u32,
    /// Of the page, or of the encoded diff.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
}

impl LayerPage {
    /// Returns the page's position in `layer`.
    pub fn get_range(&self, layer: &LayerRef) -> Range<usize> {
        let start = layer.index_length as usize + self.offset as usize;
        start..start + (self.length & !DIFF_FLAG) as usize
    }

    pub fn is_diff(&self) -> bool {
        self.length & DIFF_FLAG != 0
    }

    pub fn decode(&self, bytes: &[u8], page_size: u32) -> Result<Vec<u8>, FormatError> {
        let mut page = vec![0; page_size as usize];
        self.decode_into(bytes, &mut page).map(|()| page)
    }

    pub fn decode_into(&self, bytes: &[u8], page: &mut [u8]) -> Result<(), FormatError> {
        if bytes.len() == page.len() {
            page.copy_from_slice(bytes);
        } else {
            let length =
                lz4_flex::block::decompress_into(bytes, page).map_err(create_corruption_error)?;
            // The earlier contents of `page` could complete a shorter output to a page with the expected hash.
            if length != page.len() {
                let page_number = self.page_number;
                return Err(create_corruption_error(format!(
                    "page {page_number} decompresses to {length} bytes"
                )));
            }
        }
        self.check_hash(page)
    }

    pub fn decode_diff(&self, bytes: &[u8]) -> Result<PageDiff, FormatError> {
        self.check_hash(bytes)?;
        decode_extensible(bytes)
    }

    fn check_hash(&self, bytes: &[u8]) -> Result<(), FormatError> {
        if hash_bytes(bytes) != self.hash {
            let page_number = self.page_number;
            return Err(create_corruption_error(format!(
                "the hash of page {page_number} does not match"
            )));
        }
        Ok(())
    }
}

/// Sorted by page number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerIndex(pub Vec<LayerPage>);

impl StoredFormat for LayerIndex {
    const KIND: [u8; 4] = *b"LAYR";
}

impl LayerIndex {
    pub fn find_page(&self, page_number: u32) -> Option<LayerPage> {
        let index = self.0.binary_search_by_key(&page_number, |page| page.page_number).ok()?;
        Some(self.0[index])
    }
}

/// Takes pages in ascending order.
#[derive(Default)]
pub struct LayerBuilder {
    index: LayerIndex,
    pages: Vec<u8>,
}

impl LayerBuilder {
    pub fn with_capacity(page_count: usize, byte_count: usize) -> Self {
        Self {
            index: LayerIndex(Vec::with_capacity(page_count)),
            pages: Vec::with_capacity(byte_count),
        }
    }

    pub fn copy_index(&self) -> LayerIndex {
        LayerIndex(self.index.0.clone())
    }

    pub fn add_page(&mut self, page_number: u32, page: &[u8]) {
        compress_block(&[], page, |compressed| {
            let bytes = if compressed.len() < page.len() { compressed } else { page };
            self.add_entry(page_number, hash_bytes(page), bytes, 0);
        });
    }

    /// Adds a page as another layer stores it.
    pub fn add_encoded_page(&mut self, page_number: u32, hash: u64, bytes: &[u8]) {
        self.add_entry(page_number, hash, bytes, 0);
    }

    pub fn add_diff(&mut self, diff: &PageDiff) {
        let bytes = serialize_after(&[], diff);
        self.add_entry(diff.page_number, hash_bytes(&bytes), &bytes, DIFF_FLAG);
    }

    fn add_entry(&mut self, page_number: u32, hash: u64, bytes: &[u8], flags: u32) {
        let previous = self.index.0.last().map_or(0, |page| page.page_number);
        assert!(page_number > previous, "page {page_number} must be above page {previous}");
        let (offset, length) = (self.pages.len() as u32, bytes.len() as u32 | flags);
        self.index.0.push(LayerPage { page_number, offset, length, hash });
        self.pages.extend_from_slice(bytes);
    }

    /// Appends the layer to `pack_bytes`.
    pub fn finish(self, region: u32, pack: PackId, pack_bytes: &mut Vec<u8>) -> LayerRef {
        let (offset, index) = (pack_bytes.len(), self.index.encode());
        pack_bytes.extend_from_slice(&index);
        pack_bytes.extend_from_slice(&self.pages);
        LayerRef {
            region,
            pack,
            offset: offset as u32,
            length: (pack_bytes.len() - offset) as u32,
            index_length: index.len() as u32,
            index_hash: hash_bytes(&index),
            page_count: self.index.0.len() as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_output_is_corrupt_although_the_buffer_holds_the_page() {
        let (mut page, mut builder) = (vec![7; 512], LayerBuilder::default());
        builder.add_page(1, &page);
        let entry = builder.index.0[0];
        assert!(entry.decode_into(&builder.pages, &mut page).is_ok());
        assert!(entry.decode_into(&lz4_flex::block::compress(&[7; 100]), &mut page).is_err());
    }
}
