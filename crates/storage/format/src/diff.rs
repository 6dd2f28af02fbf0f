//! The changed byte ranges of one page.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{FormatError, create_corruption_error};
use crate::hash::hash_bytes;

/// Pages are compared in words of this size.
const WORD_BYTES: usize = 8;
/// The words of one mask. Every page size is a multiple of it.
const GROUP_BYTES: usize = 64 * WORD_BYTES;
const MAX_PAGE_BYTES: usize = 64 << 10;
static ZERO_PAGE: [u8; MAX_PAGE_BYTES] = [0; MAX_PAGE_BYTES];

type Word = [u8; WORD_BYTES];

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
        let mut masks = [0; MAX_PAGE_BYTES / GROUP_BYTES];
        let masks = &mut masks[..page.len() / GROUP_BYTES];
        compare_pages(base.unwrap_or(&ZERO_PAGE[..page.len()]), page, masks);
        let runs = encode_runs(page.as_chunks().0, masks.iter().copied());
        Self { page_number, has_base: base.is_some(), hash: hash_bytes(page), runs }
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
        if hash_bytes(page) != self.hash {
            return Err(self.create_error("the hash of the replayed page does not match"));
        }
        Ok(())
    }

    /// Returns one diff with the effect of `self` and then `next`, which must have a base. So any number
    /// of diffs of a page takes about one page of memory.
    pub fn combine_with(&self, next: &Self) -> Result<Self, FormatError> {
        let (mut words, mut masks) = (Vec::new(), Vec::new());
        for diff in [self, next] {
            diff.visit_runs(MAX_PAGE_BYTES, |start, bytes| {
                let indexes = start / WORD_BYTES..(start + bytes.len()) / WORD_BYTES;
                let word_count = indexes.end.max(words.len());
                words.resize(word_count, [0; WORD_BYTES]);
                masks.resize(word_count.div_ceil(64), 0);
                words[indexes.clone()].as_flattened_mut().copy_from_slice(bytes);
                indexes.for_each(|index| masks[index / 64] |= 1 << (index % 64));
            })?;
        }
        let runs = encode_runs(&words, masks.into_iter());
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

/// Sets bit `i` of mask `m` if word `64 * m + i` has changed. It has no branch, so that the cache misses of a base overlap.
#[inline(always)]
fn compare_words(base: &[u8], page: &[u8], masks: &mut [u64]) {
    let groups = base.as_chunks::<GROUP_BYTES>().0.iter().zip(page.as_chunks::<GROUP_BYTES>().0);
    for (mask, (base_group, group)) in masks.iter_mut().zip(groups) {
        let read_word = |group: &[u8; GROUP_BYTES], index: usize| {
            u64::from_ne_bytes(group.as_chunks().0[index])
        };
        *mask = (0..64).fold(0, |mask, index| {
            mask | u64::from(read_word(base_group, index) != read_word(group, index)) << index
        });
    }
}

/// Runs `compare_words` with the vector instructions that the processor has.
fn compare_pages(base: &[u8], page: &[u8], masks: &mut [u64]) {
    assert!(
        base.len() == page.len() && page.len() == masks.len() * GROUP_BYTES,
        "invalid page size"
    );
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "the build's target lacks AVX2")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn compare_with_avx2(base: &[u8], page: &[u8], masks: &mut [u64]) {
            compare_words(base, page, masks);
        }
        // SAFETY: The processor has AVX2.
        return unsafe { compare_with_avx2(base, page, masks) };
    }
    compare_words(base, page, masks);
}

/// `masks` are those of `compare_words`.
fn encode_runs(words: &[Word], masks: impl Iterator<Item = u64>) -> Bytes {
    // The indexes at which a run starts or ends.
    let mut bounds: Vec<usize> = Vec::with_capacity(32);
    for (group, mask) in masks.chain([0]).enumerate() {
        let mut transitions = mask ^ (mask << 1 | (bounds.len() % 2) as u64);
        while transitions != 0 {
            bounds.push(group * 64 + transitions.trailing_zeros() as usize);
            transitions &= transitions - 1;
        }
    }
    let ranges = bounds.as_chunks::<2>().0;
    let length = ranges.iter().map(|[start, end]| 4 + (end - start) * WORD_BYTES).sum();
    let mut runs = Vec::with_capacity(length);
    for &[start, end] in ranges {
        runs.extend_from_slice(&(start as u16).to_le_bytes());
        runs.extend_from_slice(&((end - start) as u16).to_le_bytes());
        runs.extend_from_slice(words[start..end].as_flattened());
    }
    runs.into()
}
