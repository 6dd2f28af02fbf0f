//! Allocates the slots of the cache file in runs, since each separate run of a block costs a write and a read.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Slots {
    /// The length of each free run by its first slot. No two are adjacent.
    runs: BTreeMap<u32, u32>,
    /// The same runs as their lengths and first slots.
    runs_by_length: BTreeSet<(u32, u32)>,
    /// The file's length in slots. It includes slot 0, which holds the header of a saved index.
    pub allocated_count: u32,
    max_count: u32,
}

impl Slots {
    pub fn new(allocated_count: u32, max_count: u32) -> Self {
        Self { runs: BTreeMap::new(), runs_by_length: BTreeSet::new(), allocated_count, max_count }
    }

    /// Returns fewer than `count` slots if no more are free. It takes the shortest run that suffices, or else
    /// extends the file, or else takes the longest runs.
    pub fn allocate_slots(&mut self, count: u32) -> Vec<u32> {
        let mut slots = Vec::with_capacity(count as usize);
        while let missing_count @ 1.. = count - slots.len() as u32 {
            let spare_count = self.max_count.saturating_sub(self.allocated_count);
            let run = (self.runs_by_length.range((missing_count, 0)..).next())
                .or(self.runs_by_length.last().filter(|_| spare_count == 0));
            if let Some(&(length, start)) = run {
                let used_count = length.min(missing_count);
                self.remove_run(start, length);
                self.insert_run(start + used_count, length - used_count);
                slots.extend(start..start + used_count);
            } else if spare_count > 0 {
                let start = self.allocated_count;
                self.allocated_count += spare_count.min(missing_count);
                slots.extend(start..self.allocated_count);
            } else {
                break;
            }
        }
        slots
    }

    pub fn free_run(&mut self, mut start: u32, length: u32) {
        let mut end = start + length;
        if let Some((&previous, &length)) = self.runs.range(..start).next_back()
            && previous + length == start
        {
            self.remove_run(previous, length);
            start = previous;
        }
        if let Some(&length) = self.runs.get(&end) {
            self.remove_run(end, length);
            end += length;
        }
        self.insert_run(start, end - start);
    }

    pub fn free_slots(&mut self, slots: &[u32]) {
        for run in slots.chunk_by(|slot, next| slot + 1 == *next) {
            self.free_run(run[0], run.len() as u32);
        }
    }

    fn insert_run(&mut self, start: u32, length: u32) {
        if length > 0 {
            self.runs.insert(start, length);
            self.runs_by_length.insert((length, start));
        }
    }

    fn remove_run(&mut self, start: u32, length: u32) {
        self.runs.remove(&start);
        self.runs_by_length.remove(&(length, start));
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// A file that is 97% full has its blocks replaced in random order.
    #[test]
    fn blocks_of_mixed_sizes_stay_contiguous_and_never_overlap() {
        const MAX_COUNT: u32 = 32_768;
        let (mut slots, mut blocks) = (Slots::new(1, MAX_COUNT), Vec::<Vec<u32>>::new());
        let (mut used_slots, mut run_count) = (BTreeSet::from([0]), 0);
        for step in 0..100_000_u64 {
            let random = xxh3_64(&step.to_le_bytes());
            let count = (1 + random % 16).min(8) as u32;
            let block = slots.allocate_slots(count);
            assert_eq!(block.len(), count as usize);
            assert!(block.iter().all(|slot| *slot < MAX_COUNT && used_slots.insert(*slot)));
            run_count += block.chunk_by(|slot, next| slot + 1 == *next).count();
            blocks.push(block);
            while used_slots.len() as u32 > MAX_COUNT / 32 * 31 {
                let block = blocks.swap_remove((random >> 8) as usize % blocks.len());
                block.iter().for_each(|slot| assert!(used_slots.remove(slot)));
                slots.free_slots(&block);
            }
        }
        assert!(run_count < 110_000, "100,000 blocks have {run_count} runs");
    }
}
