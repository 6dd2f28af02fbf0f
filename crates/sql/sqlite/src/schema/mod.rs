//! Identifies a database's schema by its content, so that databases with equal schemas can share connections
//! (journal/schema-sharing.md). It reads `sqlite_schema` from the pages, without parsing any SQL.

use flotilla_btree::{BtreePage, HEADER_BYTES, Payload, read_u32, read_varint};
use sha2::{Digest, Sha256};

use crate::{Page, Snapshot, VolumeError};

const SCHEMA_COOKIE_OFFSET: usize = 40;
/// A larger `sqlite_schema` is not shared. This also ends a cycle in damaged pages.
const MAX_SCHEMA_BYTES: usize = 32 << 20;
const PAGES_PER_YIELD: usize = 64;

/// Covers all that SQLite's parsed schema and compiled statements depend on, except the root pages and the
/// cookie. It is cryptographic, because tenants choose the input.
pub type SchemaDigest = [u8; 32];

/// One version of one database's schema.
#[derive(Debug)]
pub struct Schema {
    pub(crate) cookie: u32,
    digest: Option<SchemaDigest>,
    /// Whether it is known to have no virtual table.
    pub(crate) is_plain: bool,
    /// In the order of the rows of `sqlite_schema`. A view or a trigger has 0.
    pub(crate) root_pages: Box<[u32]>,
}

impl Schema {
    /// Calls `yield_thread` regularly.
    pub fn read(snapshot: &dyn Snapshot, yield_thread: &dyn Fn()) -> Result<Self, VolumeError> {
        let cookie = read_schema_cookie(snapshot)?;
        let mut scan = Scan {
            yield_thread,
            snapshot,
            hasher: Sha256::new(),
            root_pages: Vec::new(),
            read_page_count: 0,
            has_statistics: false,
            error: None,
        };
        let is_plain = snapshot.get_page_count() > 0 && scan.add_table().is_some();
        match scan.error {
            Some(error) => Err(error),
            None if !is_plain || scan.has_statistics => {
                Ok(Self { cookie, is_plain, digest: None, root_pages: Box::default() })
            }
            None => {
                let digest = Some(scan.hasher.finalize().into());
                Ok(Self { cookie, is_plain, digest, root_pages: scan.root_pages.into() })
            }
        }
    }

    pub fn get_cookie(&self) -> u32 {
        self.cookie
    }

    /// Returns `None` if a connection with this schema must stay with its database.
    pub fn get_digest(&self) -> Option<SchemaDigest> {
        self.digest
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.root_pages)
    }
}

/// Returns the number that SQLite increments with each change of the schema.
pub fn read_schema_cookie(snapshot: &dyn Snapshot) -> Result<u32, VolumeError> {
    if snapshot.get_page_count() == 0 {
        return Ok(0);
    }
    Ok(get_schema_cookie(&snapshot.read_page(1)?))
}

pub(crate) fn get_schema_cookie(first_page: &[u8]) -> u32 {
    read_u32(first_page, SCHEMA_COOKIE_OFFSET).unwrap_or(0)
}

/// Its methods return `None` for a schema that is damaged or cannot be shared, and after an `error`.
struct Scan<'a> {
    yield_thread: &'a dyn Fn(),
    snapshot: &'a dyn Snapshot,
    hasher: Sha256,
    root_pages: Vec<u32>,
    read_page_count: usize,
    has_statistics: bool,
    error: Option<VolumeError>,
}

impl Scan<'_> {
    fn add_table(&mut self) -> Option<()> {
        let first_page = self.read_page(1)?;
        let header = first_page.first_chunk::<HEADER_BYTES>()?;
        let is_utf8 = read_u32(header, 56)? == 1;
        is_utf8.then_some(())?;
        // The page size, the format versions and the reserved bytes; the schema format; the use of auto-vacuum.
        self.hasher.update(&header[16..24]);
        self.hasher.update(&header[44..48]);
        self.hasher.update([u8::from(read_u32(header, 52)? != 0)]);
        let usable_bytes = first_page.len().checked_sub(header[20].into())?;

        let mut page_numbers = vec![1];
        let mut record = Vec::new();
        while let Some(page_number) = page_numbers.pop() {
            let page = self.read_page(page_number)?;
            let page = BtreePage::parse(page_number, page.get(..usable_bytes)?)
                .filter(BtreePage::is_table)?;
            if !page.is_leaf() {
                page_numbers.extend(page.list_children()?.into_iter().rev());
            }
            for payload in page.list_payloads() {
                self.read_record(payload?, usable_bytes, &mut record)?;
                self.add_row(&record)?;
            }
        }
        let mut sorted_roots: Vec<_> = self.root_pages.iter().filter(|&&root| root != 0).collect();
        sorted_roots.sort_unstable();
        // Relocation needs one object for each root page. Page 1 is that of `sqlite_schema`.
        let page_range = 2..=self.snapshot.get_page_count();
        let is_valid = sorted_roots.is_sorted_by(|first, second| first < second)
            && sorted_roots.iter().all(|root| page_range.contains(root));
        is_valid.then_some(())
    }

    /// Replaces the content of `record` with the whole payload.
    fn read_record(
        &mut self,
        Payload { size, local_bytes, overflow_page }: Payload,
        usable_bytes: usize,
        record: &mut Vec<u8>,
    ) -> Option<()> {
        record.clear();
        record.extend_from_slice(local_bytes);
        let mut next_page_number = overflow_page;
        while record.len() < size {
            let page = self.read_page(next_page_number?)?;
            record.extend_from_slice(page.get(4..usable_bytes)?);
            next_page_number = read_u32(&page, 0);
        }
        record.truncate(size);
        Some(())
    }

    fn add_row(&mut self, record: &[u8]) -> Option<()> {
        let header_bytes = read_varint(&mut &*record)?;
        let (mut serial_types, mut body) = record.split_at_checked(header_bytes)?;
        read_varint(&mut serial_types)?;
        let mut read_column = || {
            let serial_type = read_varint(&mut serial_types)?;
            let size = match serial_type {
                0..=4 => serial_type,
                5 => 6,
                8 => 0,
                13.. if serial_type % 2 == 1 => (serial_type - 13) / 2,
                _ => return None,
            };
            Some((serial_type as u64, body.split_off(..size)?))
        };
        let [kind, name, table_name, (root_type, root_bytes), sql] =
            [read_column()?, read_column()?, read_column()?, read_column()?, read_column()?];
        (root_type <= 8).then_some(())?;
        let root_page = root_bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        // SQLite keeps values from the rows of these tables in its parsed schema, or beside it.
        let is_virtual_table = root_page == 0 && !matches!(kind.1, b"view" | b"trigger");
        self.has_statistics |=
            name.1.get(..11).is_some_and(|name| name.eq_ignore_ascii_case(b"sqlite_stat"));
        (!is_virtual_table).then_some(())?;

        self.root_pages.push(root_page.try_into().ok()?);
        self.hasher.update([u8::from(root_page == 0)]);
        for (serial_type, bytes) in [kind, name, table_name, sql] {
            self.hasher.update(serial_type.to_le_bytes());
            self.hasher.update(bytes);
        }
        Some(())
    }

    fn read_page(&mut self, page_number: u32) -> Option<Page> {
        (1..=self.snapshot.get_page_count()).contains(&page_number).then_some(())?;
        self.read_page_count += 1;
        if self.read_page_count.is_multiple_of(PAGES_PER_YIELD) {
            (self.yield_thread)();
        }
        let page =
            self.snapshot.read_page(page_number).map_err(|error| self.error = Some(error)).ok()?;
        (self.read_page_count * page.len() <= MAX_SCHEMA_BYTES).then_some(page)
    }
}

#[cfg(test)]
mod tests;
