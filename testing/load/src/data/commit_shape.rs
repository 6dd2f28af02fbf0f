//! The rows and payload sizes of the workload's commits.

use std::ops::RangeInclusive;

use rand::RngExt;

use super::content::{STANDARD_PAYLOAD_BYTES, SeededRng};

/// Its payloads add up to 1-8 KB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitShape {
    pub insert_count: u32,
    pub update_count: u32,
}

impl CommitShape {
    /// Returns an insert. Of the other commits, two thirds are an update and a third have both.
    pub fn choose_standard(insert_percent: u32, rng: &mut SeededRng) -> Self {
        let is_insert = rng.random_ratio(insert_percent, 100);
        let is_batch = !is_insert && rng.random_ratio(1, 3);
        Self { insert_count: (is_insert || is_batch).into(), update_count: (!is_insert).into() }
    }

    /// Returns 1 to `max_row_count` writes, each of which is an insert with `insert_percent`.
    pub fn choose_uniform(insert_percent: u32, max_row_count: u32, rng: &mut SeededRng) -> Self {
        let row_count = rng.random_range(1..=max_row_count);
        let insert_count = (0..row_count).filter(|_| rng.random_ratio(insert_percent, 100)).count();
        Self { insert_count: insert_count as u32, update_count: row_count - insert_count as u32 }
    }

    pub fn get_row_count(self) -> u32 {
        self.insert_count + self.update_count
    }

    /// Returns the range of each row's payload size.
    pub fn get_sizes(self) -> RangeInclusive<u32> {
        let row_count = self.get_row_count();
        STANDARD_PAYLOAD_BYTES.start() / row_count..=STANDARD_PAYLOAD_BYTES.end() / row_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::content::create_rng;

    #[test]
    fn uniform_shapes_have_every_row_count_and_the_share_of_inserts() {
        let mut rng = create_rng(1, 1);
        let shapes: Vec<_> =
            (0..4000).map(|_| CommitShape::choose_uniform(80, 4, &mut rng)).collect();
        for row_count in 1..=4 {
            let count = shapes.iter().filter(|shape| shape.get_row_count() == row_count).count();
            assert!((900..1100).contains(&count), "{count} commits of {row_count} rows");
        }
        let insert_count: u32 = shapes.iter().map(|shape| shape.insert_count).sum();
        assert!((7700..8300).contains(&insert_count), "{insert_count}");
    }
}
