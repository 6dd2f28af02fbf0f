//! Checks that an export is complete by its content, since a proxy can end a broken response normally.

use crate::header::{FileHeader, HEADER_BYTES};
use crate::{Splitter, TransferError};

/// Large, because the splitter rescans an unfinished token with each chunk.
const CHUNK_BYTES: usize = 1 << 20;

/// Checks a dump as it is written.
#[derive(Default)]
pub struct DumpCheck {
    splitter: Splitter,
    unscanned_bytes: usize,
    is_committed: bool,
}

impl DumpCheck {
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.splitter.append_text(bytes);
        self.unscanned_bytes += bytes.len();
        if self.unscanned_bytes >= CHUNK_BYTES {
            self.scan_statements();
        }
    }

    /// Returns an error unless the last statement is the `COMMIT` with which `write_dump` ends.
    pub fn check_end(&mut self) -> Result<(), TransferError> {
        self.scan_statements();
        match self.is_committed && self.splitter.get_pending_statement().is_none() {
            true => Ok(()),
            false => Err(TransferError::Invalid("the dump lacks its final COMMIT".into())),
        }
    }

    fn scan_statements(&mut self) {
        self.unscanned_bytes = 0;
        while let Some(statement) = self.splitter.split_statement() {
            self.is_committed = statement.sql == b"COMMIT;";
        }
    }
}

/// Checks a SQLite file as it is written.
#[derive(Default)]
pub struct FileCheck {
    header: Vec<u8>,
    size_bytes: u64,
}

impl FileCheck {
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.header.extend(bytes.iter().take(HEADER_BYTES - self.header.len()));
        self.size_bytes += bytes.len() as u64;
    }

    /// Returns an error unless the file has all pages that its header declares.
    pub fn check_end(&self) -> Result<(), TransferError> {
        let header = FileHeader::parse(&self.header)?;
        let header =
            header.ok_or_else(|| TransferError::Invalid("it is not a SQLite file".into()))?;
        header.get_page_count(self.size_bytes).map(drop)
    }
}
