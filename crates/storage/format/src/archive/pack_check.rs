//! Checks a pack without the manifests that refer to it.

use std::ops::Range;

use crate::envelope::CHECKSUM_LENGTH;
use crate::{LayerIndex, LayerPage, LayerRef, PackId, StoredFormat, hash_bytes};

const MAX_PAGE_BYTES: usize = 65_536;
/// A catalog block ends before one of so many further magic numbers.
const MAX_BLOCK_END_CANDIDATES: usize = 256;

/// Returns the ranges of `pack` that do not match their hashes, ascending. After a damaged index or catalog block, that
/// is all the remainder. It ignores a step of the history, which is last.
pub fn find_damaged_ranges(pack: &[u8]) -> Vec<Range<u64>> {
    let (mut ranges, mut offset, mut buffer) = (Vec::new(), 0, vec![0; MAX_PAGE_BYTES]);
    while offset < pack.len() && !pack[offset..].starts_with(b"FLOTSTEP") {
        let bytes = &pack[offset..];
        let (length, is_intact) = check_layer(bytes, &mut buffer)
            .or_else(|| Some((find_block_length(bytes)?, true)))
            .unwrap_or((bytes.len(), false));
        ranges.extend((!is_intact).then_some(offset as u64..(offset + length) as u64));
        offset += length;
    }
    ranges
}

/// Returns the length of the layer at the start of `bytes`, and whether its pages are intact.
fn check_layer(bytes: &[u8], buffer: &mut [u8]) -> Option<(usize, bool)> {
    let (LayerIndex(pages), index_length) = LayerIndex::decode_prefix(bytes).ok()?;
    let pack = PackId { epoch: Default::default(), id: 0 };
    let layer = LayerRef::from_extent(pack, 0, index_length as u32, 0);
    let mut is_intact = |page: &LayerPage| {
        bytes.get(page.get_range(&layer)).is_some_and(|stored| {
            // The page size, which shows whether a page is compressed, is not in the pack.
            hash_bytes(stored) == page.hash
                || lz4_flex::block::decompress_into(stored, buffer)
                    .is_ok_and(|length| hash_bytes(&buffer[..length]) == page.hash)
        })
    };
    let length = pages.iter().map(|page| page.get_range(&layer).end).fold(index_length, usize::max);
    Some((length, pages.iter().all(&mut is_intact)))
}

/// It does not decode the block, whose layout depends on its version.
fn find_block_length(bytes: &[u8]) -> Option<usize> {
    let has_checksum = |length: &usize| {
        (bytes[..*length].split_last_chunk::<CHECKSUM_LENGTH>())
            .is_some_and(|(content, checksum)| hash_bytes(content).to_le_bytes() == *checksum)
    };
    let ends = (1..bytes.len()).filter(|end| bytes[*end..].starts_with(b"FLOT"));
    let mut ends = ends.take(MAX_BLOCK_END_CANDIDATES).chain([bytes.len()]);
    bytes.starts_with(b"FLOTCATB").then(|| ends.find(has_checksum))?
}
