//! Parses the B-tree pages of SQLite's file format. Any bytes are a valid input.

/// The file's header, which precedes the B-tree page in page 1.
pub const HEADER_BYTES: usize = 100;

const INDEX_INTERIOR: u8 = 2;
const TABLE_INTERIOR: u8 = 5;
const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;
const MIN_USABLE_BYTES: usize = 480;

#[derive(Clone, Copy)]
pub struct BtreePage<'a> {
    /// Without the reserved bytes at its end.
    bytes: &'a [u8],
    header_offset: usize,
    kind: u8,
}

/// The record of a cell.
pub struct Payload<'a> {
    pub size: usize,
    pub local_bytes: &'a [u8],
    /// The first page of the other bytes. Each such page starts with the number of the next.
    pub overflow_page: Option<u32>,
}

impl<'a> BtreePage<'a> {
    /// `bytes` are the usable part of the page. Returns `None` for an overflow page, and for most other kinds.
    pub fn parse(page_number: u32, bytes: &'a [u8]) -> Option<Self> {
        let header_offset = if page_number == 1 { HEADER_BYTES } else { 0 };
        let kind = *bytes.get(header_offset).filter(|_| bytes.len() >= MIN_USABLE_BYTES)?;
        let is_known = matches!(kind, INDEX_INTERIOR | TABLE_INTERIOR | INDEX_LEAF | TABLE_LEAF);
        is_known.then_some(Self { bytes, header_offset, kind })
    }

    pub fn is_leaf(&self) -> bool {
        matches!(self.kind, INDEX_LEAF | TABLE_LEAF)
    }

    pub fn is_table(&self) -> bool {
        matches!(self.kind, TABLE_INTERIOR | TABLE_LEAF)
    }

    /// Returns each cell with the rest of the page, or `None` for one that is out of bounds.
    fn list_cells(self) -> impl Iterator<Item = Option<&'a [u8]>> {
        let count = read_u16(self.bytes, self.header_offset + 3).unwrap_or(0);
        let start = self.header_offset + if self.is_leaf() { 8 } else { 12 };
        (0..count).map(move |index| self.bytes.get(read_u16(self.bytes, start + 2 * index)?..))
    }

    /// Returns `None` for a leaf.
    pub fn find_last_child(self) -> Option<u32> {
        read_u32(self.bytes, self.header_offset + 8).filter(|_| !self.is_leaf())
    }

    /// Returns the children of an interior page in the order of their keys, or `None` if it is a leaf or damaged.
    pub fn list_children(self) -> Option<Vec<u32>> {
        let last_child = self.find_last_child()?;
        self.list_cells().map(|cell| read_u32(cell?, 0)).chain([Some(last_child)]).collect()
    }

    /// Returns the payload of each cell of a leaf, or `None` for a damaged one.
    pub fn list_payloads(self) -> impl Iterator<Item = Option<Payload<'a>>> {
        let cells = self.list_cells().take_while(move |_| self.is_leaf());
        cells.map(move |cell| self.parse_payload(cell?))
    }

    fn parse_payload(&self, mut cell: &'a [u8]) -> Option<Payload<'a>> {
        let (size, usable_bytes) = (read_varint(&mut cell)?, self.bytes.len());
        let max_local_size = match self.is_table() {
            true => skip_varint(&mut cell).map(|()| usable_bytes - 35)?,
            false => (usable_bytes - 12) * 64 / 255 - 23,
        };
        if size <= max_local_size {
            return Some(Payload { size, local_bytes: cell.get(..size)?, overflow_page: None });
        }
        let min_local_size = (usable_bytes - 12) * 32 / 255 - 23;
        let local_size = Some(min_local_size + (size - min_local_size) % (usable_bytes - 4))
            .filter(|&local_size| local_size <= max_local_size)
            .unwrap_or(min_local_size);
        let overflow_page = Some(read_u32(cell, local_size)?);
        Some(Payload { size, local_bytes: &cell[..local_size], overflow_page })
    }
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

pub fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

/// Consumes one of SQLite's variable-length integers. Returns `None` for one of nine bytes.
pub fn read_varint(bytes: &mut &[u8]) -> Option<usize> {
    let length = 1 + bytes.iter().take(8).position(|byte| byte & 0x80 == 0)?;
    let digits = bytes.split_off(..length)?;
    Some(digits.iter().fold(0, |number, byte| number << 7 | usize::from(byte & 0x7f)))
}

/// A random or negative rowid has nine bytes.
fn skip_varint(bytes: &mut &[u8]) -> Option<()> {
    read_varint(bytes).map(drop).or_else(|| bytes.split_off(..9).map(drop))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Returns a page of 512 bytes with one cell.
    fn create_page(kind: u8, cell: &[u8]) -> Vec<u8> {
        let (mut page, offset) = (vec![0; 512], 512 - cell.len());
        let pointer_offset = if kind < INDEX_LEAF { 12 } else { 8 };
        (page[0], page[4], page[11]) = (kind, 1, 9);
        page[pointer_offset..][..2].copy_from_slice(&(offset as u16).to_be_bytes());
        page[offset..].copy_from_slice(cell);
        page
    }

    #[test]
    fn an_interior_page_ends_with_its_rightmost_child() {
        let page = create_page(TABLE_INTERIOR, &[0, 0, 0, 7, 1]);
        assert_eq!(BtreePage::parse(2, &page).unwrap().list_children(), Some(vec![7, 9]));
    }

    #[test]
    fn a_payload_of_600_bytes_has_92_local_ones_in_both_kinds_of_leaves() {
        for (kind, rowid) in [(TABLE_LEAF, &[1][..]), (TABLE_LEAF, &[0xff; 9]), (INDEX_LEAF, &[])] {
            let page = create_page(kind, &[&[0x84, 0x58], rowid, &[5; 92], &[0, 0, 0, 3]].concat());
            let mut payloads = BtreePage::parse(2, &page).unwrap().list_payloads();
            let Payload { size, local_bytes, overflow_page } = payloads.next().unwrap().unwrap();
            assert_eq!((size, local_bytes, overflow_page), (600, &[5; 92][..], Some(3)));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_bytes_are_parsed_without_a_panic(
            kind in prop::sample::select(&[INDEX_INTERIOR, TABLE_INTERIOR, INDEX_LEAF, TABLE_LEAF][..]),
            mut bytes in vec(prop_oneof![0..2_u8, any::<u8>()], 470..520),
            page_number in 1..3_u32,
        ) {
            (bytes[0], bytes[HEADER_BYTES]) = (kind, kind);
            if let Some(page) = BtreePage::parse(page_number, &bytes) {
                prop_assert!(page.list_children().is_none() || !page.is_leaf());
                for payload in page.list_payloads().flatten() {
                    let is_local = payload.local_bytes.len() == payload.size;
                    prop_assert_eq!(is_local, payload.overflow_page.is_none());
                }
            }
        }
    }
}
