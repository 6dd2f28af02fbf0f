//! The changed byte ranges of one page.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::envelope::{FormatError, create_corruption_error};

/// Pages are compared in words of this size. Every page size is a multiple of it.
const WORD_BYTES: usize = 8;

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

    /// Changes `page`, which holds the base or zeros, into the resulting page.
    pub fn apply(&self, page: &mut [u8]) -> Result<(), FormatError> {
        let create_error =
            |cause| create_corruption_error(format!("page {}: {cause}", self.page_number));
        let mut runs = &self.runs[..];
        while let Some((header, rest)) = runs.split_first_chunk::<4>() {
            let start = usize::from(u16::from_le_bytes([header[0], header[1]])) * WORD_BYTES;
            let length = usize::from(u16::from_le_bytes([header[2], header[3]])) * WORD_BYTES;
            let (Some(target), Some((source, rest))) =
                (page.get_mut(start..start + length), rest.split_at_checked(length))
            else {
                return Err(create_error("a changed range is out of bounds"));
            };
            target.copy_from_slice(source);
            runs = rest;
        }
        if hash_page(page) != self.hash {
            return Err(create_error("the hash of the replayed page does not match"));
        }
        Ok(())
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
