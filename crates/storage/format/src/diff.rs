//! The changed byte ranges of one page.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::{FormatError, create_corruption_error};

/// Pages are compared in words of this size. Every page size is a multiple of it.
const WORD_BYTES: usize = 8;
const MAX_PAGE_BYTES: usize = 64 << 10;

pub fn hash_page(page: &[u8]) -> u64 {
    xxh3_64(page)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageDiff {
    pub page_number: u32,
    /// Whether `runs` apply to the previous content of the page, or else to zeros.
    pub has_base: bool,
    /// The hash of the resulting page, which exposes a replay on a wrong base.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
    /// Repeated: first word (u16), word count (u16), and those words.
    runs: Bytes,
}

impl PageDiff {
    pub fn compute(page_number: u32, base: Option<&[u8]>, page: &[u8]) -> Self {
        let (words, _) = page.as_chunks::<WORD_BYTES>();
        let runs = match base.map(|base| base.as_chunks::<WORD_BYTES>().0) {
            Some(base_words) => encode_runs(words, |index| words[index] != base_words[index]),
            None => encode_runs(words, |index| words[index] != [0; WORD_BYTES]),
        };
        Self { page_number, has_base: base.is_some(), hash: hash_page(page), runs }
    }

    /// Returns the bytes that the diff holds on the heap.
    pub fn get_size(&self) -> usize {
        self.runs.len()
    }

    /// Changes `page`, which holds the base or zeros, into the resulting page.
    pub fn apply(&self, page: &mut [u8]) -> Result<(), FormatError> {
        self.visit_runs(page.len(), |start, bytes| {
            page[start..][..bytes.len()].copy_from_slice(bytes);
        })?;
        if hash_page(page) != self.hash {
            return Err(self.create_error("the hash of the replayed page does not match"));
        }
        Ok(())
    }

    /// Returns one diff with the effect of `self` and then `next`, which must have a base. So any number
    /// of diffs of a page takes about one page of memory.
    pub fn combine_with(&self, next: &Self) -> Result<Self, FormatError> {
        let (mut words, mut is_changed) = (Vec::new(), Vec::new());
        for diff in [self, next] {
            diff.visit_runs(MAX_PAGE_BYTES, |start, bytes| {
                let indexes = start / WORD_BYTES..(start + bytes.len()) / WORD_BYTES;
                let word_count = indexes.end.max(words.len());
                words.resize(word_count, [0; WORD_BYTES]);
                is_changed.resize(word_count, false);
                words[indexes.clone()].as_flattened_mut().copy_from_slice(bytes);
                is_changed[indexes].fill(true);
            })?;
        }
        let runs = Bytes::copy_from_slice(&encode_runs(&words, |index| is_changed[index]));
        Ok(Self { runs, hash: next.hash, ..*self })
    }

    /// Calls `visit` with the offset and the bytes of each run.
    fn visit_runs(
        &self,
        page_size: usize,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(), FormatError> {
        let mut runs = &self.runs[..];
        while let Some((header, rest)) = runs.split_first_chunk::<4>() {
            let start = usize::from(u16::from_le_bytes([header[0], header[1]])) * WORD_BYTES;
            let length = usize::from(u16::from_le_bytes([header[2], header[3]])) * WORD_BYTES;
            let run = rest.split_at_checked(length).filter(|_| start + length <= page_size);
            let (bytes, rest) =
                run.ok_or_else(|| self.create_error("a changed range is out of bounds"))?;
            visit(start, bytes);
            runs = rest;
        }
        Ok(())
    }

    fn create_error(&self, cause: &str) -> FormatError {
        create_corruption_error(format!("page {}: {cause}", self.page_number))
    }
}

fn encode_runs(words: &[[u8; WORD_BYTES]], is_changed: impl Fn(usize) -> bool) -> Bytes {
    let mut runs = Vec::with_capacity(256);
    let mut end = 0;
    while let Some(start) = (end..words.len()).find(|&index| is_changed(index)) {
        end = (start..words.len()).find(|&index| !is_changed(index)).unwrap_or(words.len());
        runs.extend_from_slice(&(start as u16).to_le_bytes());
        runs.extend_from_slice(&((end - start) as u16).to_le_bytes());
        runs.extend_from_slice(words[start..end].as_flattened());
    }
    runs.into()
}
