//! Tells which pages a layer has without its index, so that a read skips the other layers of its region.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// The pages of a region at the default page size. With smaller pages, several share a bit.
const BIT_COUNT: usize = 2048;
const WORD_COUNT: usize = BIT_COUNT / 64;

/// It has every page until `set_pages`, so a test reads one word, and no pointer or flag before it.
pub(crate) struct PageFilter {
    words: [AtomicU64; WORD_COUNT],
    is_set: AtomicBool,
}

fn locate_bit(page_number: u32) -> (usize, u64) {
    let bit = page_number.wrapping_sub(1) as usize % BIT_COUNT;
    (bit / 64, 1 << (bit % 64))
}

impl PageFilter {
    pub fn new() -> Self {
        Self { words: [const { AtomicU64::new(u64::MAX) }; WORD_COUNT], is_set: false.into() }
    }

    /// Only the first call reads `page_numbers`.
    pub fn set_pages(&self, page_numbers: impl Iterator<Item = u32>) {
        if self.is_set.swap(true, Relaxed) {
            return;
        }
        let mut words = [0; WORD_COUNT];
        page_numbers.map(locate_bit).for_each(|(index, mask)| words[index] |= mask);
        self.words.iter().zip(words).for_each(|(word, value)| word.store(value, Relaxed));
    }

    pub fn may_contain(&self, page_number: u32) -> bool {
        let (index, mask) = locate_bit(page_number);
        self.words[index].load(Relaxed) & mask != 0
    }

    /// Returns the number of pages before `page_number`, if the pages are set and no two share a bit.
    pub fn estimate_rank(&self, page_number: u32) -> usize {
        let (index, mask) = locate_bit(page_number);
        let earlier_words = self.words[..index].iter().map(|word| word.load(Relaxed));
        let words = earlier_words.chain([self.words[index].load(Relaxed) & (mask - 1)]);
        words.map(|word| word.count_ones() as usize).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_exact_within_a_region_of_the_default_page_size() {
        let (page_numbers, filter) = ([4097, 4160, 4161, 6000, 6144], PageFilter::new());
        assert!((4097..=6144).all(|number| filter.may_contain(number)));
        filter.set_pages(page_numbers.into_iter());
        assert!((4097..=6144).filter(|number| filter.may_contain(*number)).eq(page_numbers));
        assert_eq!(page_numbers.map(|number| filter.estimate_rank(number)), [0, 1, 2, 3, 4]);
    }

    /// With small pages, a read sets the filter after most of its tests.
    #[test]
    fn it_reads_the_pages_of_its_layer_once() {
        let filter = PageFilter::new();
        filter.set_pages(1..=2);
        filter.set_pages(std::iter::from_fn(|| panic!("the index was read again")));
        assert!(filter.may_contain(2) && !filter.may_contain(3));
    }
}
