//! The 100-byte header of a SQLite file: <https://sqlite.org/fileformat2.html#the_database_header>.

use crate::TransferError;

pub(crate) const HEADER_BYTES: usize = 100;
pub(crate) const MAGIC: &[u8; 16] = b"SQLite format 3\0";
/// The offset of the write and read versions, which are 1 for a rollback journal and 2 for WAL.
pub(crate) const JOURNAL_VERSIONS_OFFSET: usize = 18;
pub(crate) const ROLLBACK_JOURNAL_VERSIONS: [u8; 2] = [1, 1];

const PAGE_SIZE_OFFSET: usize = 16;
const PAYLOAD_FRACTIONS_OFFSET: usize = 21;
const CHANGE_COUNTER_OFFSET: usize = 24;
const PAGE_COUNT_OFFSET: usize = 28;
const VERSION_VALID_FOR_OFFSET: usize = 92;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileHeader {
    pub page_size: u32,
    /// `None` if the last writer, such as SQLite before 3.7, did not maintain the field.
    declared_page_count: Option<u32>,
    pub is_wal_mode: bool,
}

impl FileHeader {
    /// Returns `None` if `prefix` does not start with the magic string.
    pub fn parse(prefix: &[u8]) -> Result<Option<Self>, TransferError> {
        if !prefix.starts_with(MAGIC) {
            return Ok(None);
        }
        let Some(header) = prefix.first_chunk::<HEADER_BYTES>() else {
            return Err(TransferError::Invalid(format!(
                "the SQLite file is truncated: it has {} bytes, less than its header",
                prefix.len()
            )));
        };
        let read_u32 =
            |offset: usize| u32::from_be_bytes(std::array::from_fn(|i| header[offset + i]));
        let page_size = match read_u32(PAGE_SIZE_OFFSET) >> 16 {
            1 => 65536,
            size if size >= 512 && size.is_power_of_two() => size,
            size => {
                return Err(TransferError::Invalid(format!(
                    "the SQLite file is corrupt: its page size is {size}"
                )));
            }
        };
        let is_wal_mode = match header[JOURNAL_VERSIONS_OFFSET..][..2] {
            [1, 1] => false,
            [1 | 2, 1 | 2] => true,
            ref versions => {
                return Err(TransferError::Invalid(format!(
                    "the SQLite file has the unsupported format versions {versions:?}"
                )));
            }
        };
        let is_count_valid = read_u32(CHANGE_COUNTER_OFFSET) == read_u32(VERSION_VALID_FOR_OFFSET);
        let declared_page_count =
            Some(read_u32(PAGE_COUNT_OFFSET)).filter(|&count| is_count_valid && count > 0);
        Ok(Some(Self { page_size, declared_page_count, is_wal_mode }))
    }

    /// Returns 0 if the header does not state the size.
    pub fn get_declared_bytes(&self) -> u64 {
        u64::from(self.declared_page_count.unwrap_or(0)) * u64::from(self.page_size)
    }

    /// Returns the number of database pages in a file of `file_bytes`. A file may be longer than
    /// its database, if it was preallocated.
    pub fn get_page_count(&self, file_bytes: u64) -> Result<u32, TransferError> {
        let page_size = u64::from(self.page_size);
        let page_count = self
            .declared_page_count
            .unwrap_or_else(|| file_bytes.div_ceil(page_size).try_into().unwrap_or(u32::MAX));
        let expected_bytes = u64::from(page_count) * page_size;
        if file_bytes < expected_bytes {
            return Err(TransferError::Invalid(format!(
                "the SQLite file is truncated: expected {expected_bytes} bytes, found {file_bytes}"
            )));
        }
        Ok(page_count)
    }
}

pub fn convert_to_wal_mode(first_page: &mut [u8]) {
    first_page[JOURNAL_VERSIONS_OFFSET..][..2].fill(2);
}

/// Returns a one-page SQLite file without tables, which stands for a database that has no pages.
pub fn create_empty_file(page_size: u32) -> Vec<u8> {
    const LEAF_TABLE_PAGE_TYPE: u8 = 13;
    let mut page = vec![0; page_size as usize];
    let mut write =
        |offset: usize, bytes: &[u8]| page[offset..][..bytes.len()].copy_from_slice(bytes);
    write(0, MAGIC);
    write(PAGE_SIZE_OFFSET, &[(page_size >> 8) as u8, (page_size >> 16) as u8]);
    write(JOURNAL_VERSIONS_OFFSET, &ROLLBACK_JOURNAL_VERSIONS);
    write(PAYLOAD_FRACTIONS_OFFSET, &[64, 32, 32]);
    write(PAGE_COUNT_OFFSET, &1_u32.to_be_bytes());
    write(HEADER_BYTES, &[LEAF_TABLE_PAGE_TYPE]);
    // The cell content area starts at the end of the page, where 0 stands for 65,536.
    write(HEADER_BYTES + 5, &(page_size as u16).to_be_bytes());
    page
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn accepted_header_describes_pages_inside_the_file(
            exponent in 9..=16,
            changes in prop::collection::vec((MAGIC.len()..HEADER_BYTES, any::<u8>()), 0..6),
            file_bytes in 100..200_000_u64,
        ) {
            let mut file = create_empty_file(1_u32 << exponent);
            prop_assert_eq!(FileHeader::parse(&file).unwrap().unwrap().page_size, 1_u32 << exponent);
            for (offset, byte) in changes {
                file[offset] = byte;
            }
            if let Ok(Some(header)) = FileHeader::parse(&file)
                && let Ok(page_count) = header.get_page_count(file_bytes)
            {
                prop_assert!(header.page_size.is_power_of_two() && page_count > 0);
                prop_assert!(u64::from(page_count) * u64::from(header.page_size) <= file_bytes);
            }
        }
    }
}
