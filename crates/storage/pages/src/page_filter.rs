//! Tells which pages a layer has without its index, so that a read skips the other layers of its region.

/// The pages of a region at the default page size. With smaller pages, several share a bit.
const BIT_COUNT: usize = 2048;

pub(crate) struct PageFilter([u64; BIT_COUNT / 64]);

fn locate_bit(page_number: u32) -> (usize, u64) {
    (page_number as usize % BIT_COUNT / 64, 1 << (page_number % 64))
}

impl PageFilter {
    pub fn new(page_numbers: impl Iterator<Item = u32>) -> Box<Self> {
        let mut filter = Box::new(Self([0; _]));
        for (index, mask) in page_numbers.map(locate_bit) {
            filter.0[index] |= mask;
        }
        filter
    }

    pub fn may_contain(&self, page_number: u32) -> bool {
        let (index, mask) = locate_bit(page_number);
        self.0[index] & mask != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_exact_within_a_region_of_the_default_page_size() {
        let page_numbers = [4097, 4160, 4161, 6000, 6144];
        let filter = PageFilter::new(page_numbers.into_iter());
        assert!((4097..=6144).filter(|number| filter.may_contain(*number)).eq(page_numbers));
    }
}
