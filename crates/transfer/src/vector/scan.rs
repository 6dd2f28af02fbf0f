//! Finds out whether a file needs `export_vector_indexes`, from only the regions that hold its schema.
//! Other files are exported without a temporary copy. See <https://sqlite.org/fileformat2.html>.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::REGION_BYTES;

use crate::header::HEADER_BYTES;

/// Starts the names of the index function and of the graphs' metadata table.
const KEYWORD: &[u8] = b"libsql_vector_";
const RESERVED_BYTES_OFFSET: usize = 20;
const INTERIOR_PAGE_TYPE: u8 = 5;

enum PageKind {
    Tree,
    /// With the end of the preceding text.
    Overflow(Vec<u8>),
}

/// Searches the B-tree of `sqlite_schema` for `KEYWORD`.
pub struct VectorScan {
    page_size: usize,
    page_count: u32,
    /// At the end of each page.
    reserved_bytes: usize,
    pending_pages: BTreeMap<u32, PageKind>,
    /// A damaged file may have cycles.
    known_pages: BTreeSet<u32>,
    has_match: bool,
}

impl VectorScan {
    pub fn new(page_size: u32, page_count: u32) -> Self {
        let (pending_pages, known_pages) = Default::default();
        let mut scan = Self {
            page_size: page_size as usize,
            page_count,
            reserved_bytes: 0,
            pending_pages,
            known_pages,
            has_match: false,
        };
        scan.add_page(1, PageKind::Tree);
        scan
    }

    pub async fn find_vector_index<B: AsRef<[u8]>, E, F: Future<Output = Result<B, E>>>(
        mut self,
        read_region: impl Fn(u32) -> F,
    ) -> Result<bool, E> {
        let pages_per_region = REGION_BYTES / self.page_size as u32;
        while let Some(&number) = self.pending_pages.keys().next().filter(|_| !self.has_match) {
            let region = (number - 1) / pages_per_region;
            let (bytes, first_number) = (read_region(region).await?, region * pages_per_region + 1);
            let numbers = first_number..first_number + pages_per_region;
            while let Some((&number, _)) = self.pending_pages.range(numbers.clone()).next() {
                let page = bytes
                    .as_ref()
                    .chunks_exact(self.page_size)
                    .nth((number - first_number) as usize);
                // A malformed page is skipped, so that a damaged database can be exported.
                self.pending_pages
                    .remove(&number)
                    .and_then(|kind| self.scan_page(number, kind, page?));
            }
        }
        Ok(self.has_match)
    }

    fn add_page(&mut self, number: u32, kind: PageKind) {
        if (1..=self.page_count).contains(&number) && self.known_pages.insert(number) {
            self.pending_pages.insert(number, kind);
        }
    }

    fn scan_page(&mut self, number: u32, kind: PageKind, page: &[u8]) -> Option<()> {
        if number == 1 {
            self.reserved_bytes = page[RESERVED_BYTES_OFFSET].into();
        }
        let page = &page[..self.page_size - self.reserved_bytes];
        if let PageKind::Overflow(text) = kind {
            self.scan_payload(text, &page[4..], read_page_number(page)?);
            return Some(());
        }
        let header = &page[if number == 1 { HEADER_BYTES } else { 0 }..];
        let is_interior = header[0] == INTERIOR_PAGE_TYPE;
        if is_interior {
            self.add_page(read_page_number(&header[8..])?, PageKind::Tree);
        }
        let cell_count = u16::from_be_bytes([header[3], header[4]]);
        let (offsets, _) = header[if is_interior { 12 } else { 8 }..].as_chunks();
        for offset in offsets.get(..cell_count.into())? {
            let mut cell = page.get(u16::from_be_bytes(*offset).into()..)?;
            if is_interior {
                self.add_page(read_page_number(cell)?, PageKind::Tree);
                continue;
            }
            let (length, _rowid) = (take_varint(&mut cell)?, take_varint(&mut cell)?);
            let (payload, rest) =
                cell.split_at_checked(compute_local_length(length, page.len()))?;
            let next_page = if payload.len() < length { read_page_number(rest)? } else { 0 };
            self.scan_payload(Vec::new(), payload, next_page);
        }
        Some(())
    }

    fn scan_payload(&mut self, mut text: Vec<u8>, payload: &[u8], next_page: u32) {
        // Without its zero bytes, ASCII in UTF-16 is ASCII.
        text.extend(payload.iter().filter(|byte| **byte != 0).map(u8::to_ascii_lowercase));
        self.has_match |= memchr::memmem::find(&text, KEYWORD).is_some();
        let end = text[text.len().saturating_sub(KEYWORD.len())..].to_vec();
        self.add_page(next_page, PageKind::Overflow(end));
    }
}

/// Returns how much of a payload of `length` bytes is on its leaf page.
fn compute_local_length(length: usize, usable_size: usize) -> usize {
    let (minimum, maximum) = ((usable_size - 12) * 32 / 255 - 23, usable_size - 35);
    if length <= maximum {
        return length;
    }
    let remainder = minimum + (length - minimum) % (usable_size - 4);
    if remainder <= maximum { remainder } else { minimum }
}

fn read_page_number(bytes: &[u8]) -> Option<u32> {
    bytes.first_chunk().copied().map(u32::from_be_bytes)
}

fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | usize::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | usize::from(*bytes.split_off_first()?))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use rusqlite::Connection;

    use super::*;

    #[test]
    fn keyword_is_found_at_any_offset_of_a_large_schema_until_it_is_dropped() {
        for encoding in ["UTF-8", "UTF-16"] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let connection = Connection::open(file.path()).unwrap();
            let scan_after = |sql: &str| {
                connection.execute_batch(sql).unwrap();
                let bytes = &std::fs::read(file.path()).unwrap();
                let scan = VectorScan::new(512, bytes.len() as u32 / 512);
                scan.find_vector_index(|_| async move { Ok::<_, ()>(bytes) })
                    .now_or_never()
                    .unwrap()
                    .unwrap()
            };
            let tables: String =
                (0..100).map(|index| format!("CREATE TABLE t{index} (a);")).collect();
            assert!(!scan_after(&format!(
                "PRAGMA page_size = 512; PRAGMA encoding = '{encoding}'; PRAGMA synchronous = OFF; {tables}
                 INSERT INTO t0 VALUES ('libsql_vector_idx')"
            )));
            for offset in (0..1500).step_by(7) {
                let text = format!("{:offset$}LIBSQL_VECTOR_IDX", "");
                assert!(scan_after(&format!("CREATE VIEW v AS SELECT '{text:1200}'")), "{offset}");
                assert!(!scan_after("DROP VIEW v"));
            }
        }
    }
}
