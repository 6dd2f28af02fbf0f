//! The positions of libSQL's replicas, which count the frames that they have received in a generation.
//!
//! There is no WAL to count in. Each response commits at an even count that stands for its state, or for an earlier one,
//! from which the next response has some pages more than it needs.
//!
//! A client asks for frames until it gets none, which on a busy database would be never. So a *trailer* follows the
//! commit: one uncommitted frame, which the client counts only until the end of its pull. A request at an odd count
//! therefore continues a pull that already has all it needs, and the next pull starts at the even count again.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{PageList, SyncPlan};

pub(super) const FIRST_GENERATION_BITS: u32 = 30;
/// A replica makes one request for each generation that it lacks. One that lacks more is of another database.
const MAX_GENERATION_LAG: u32 = 1 << 16;
/// A successor is one of this many, so that one after a copy has replaced the bucket rarely equals a lost one.
const SUCCESSOR_COUNT: u64 = 16;
/// A generation ends at twice the database's pages plus this many frames, which truncates each replica's WAL.
const SURPLUS_FRAME_COUNT: u32 = 16_384;
/// A response grows by less than this to end at a count that stands for exactly its state.
const PADDING_LIMIT: u32 = 4;
/// A lost request leaves its pull open. Beyond this number, a pull may get further frames before it ends.
const MAX_OPEN_PULL_POSITIONS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FramePosition {
    pub generation: u32,
    pub frame_count: u32,
}

impl FramePosition {
    pub fn is_after_trailer(self) -> bool {
        self.frame_count % 2 == 1
    }

    fn get_last_commit(self) -> Self {
        Self { frame_count: self.frame_count & !1, ..self }
    }
}

/// For each commit, the number of pulls that have got its trailer and have not ended.
///
/// The parity alone would do, but libSQL 0.9.10 to 0.9.15 keep the trailer in their count, and would never get another frame.
#[derive(Default)]
pub(super) struct OpenPulls(BTreeMap<FramePosition, u32>);

impl OpenPulls {
    pub fn add_pull(&mut self, commit: FramePosition) {
        if self.0.len() == MAX_OPEN_PULL_POSITIONS {
            self.0.pop_first();
        }
        let count = self.0.entry(commit).or_default();
        *count = count.saturating_add(1);
    }

    /// Returns whether a pull was open at `position`.
    pub fn remove_pull(&mut self, position: FramePosition) -> bool {
        let commit = position.get_last_commit();
        let Some(count) = self.0.get_mut(&commit).filter(|_| position.is_after_trailer()) else {
            return false;
        };
        *count -= 1;
        if *count == 0 {
            self.0.remove(&commit);
        }
        true
    }
}

/// Two generations of the protocol. A replica from an earlier one enters the first with an unknown state, and a new
/// replica enters the second with an export. It is 0 before the database's first.
#[derive(Clone, Copy)]
pub(super) struct Generation(pub u32);

impl Generation {
    pub fn get_number_for_export(self) -> u32 {
        self.0.saturating_add(1)
    }

    /// The first is random, so that the replicas of a deleted database with the same name are foreign.
    pub fn choose_successor(self, random: u64) -> Self {
        Self(match self.0 {
            0 => 1 + (random % (1 << FIRST_GENERATION_BITS)) as u32,
            number => number.saturating_add(2 * (1 + (random % SUCCESSOR_COUNT) as u32)),
        })
    }

    pub fn may_follow(self, position: FramePosition) -> bool {
        let lag = self.get_number_for_export().checked_sub(position.generation);
        self.0 != 0 && lag.is_some_and(|lag| lag <= MAX_GENERATION_LAG)
    }
}

struct Target {
    transaction_id: u64,
    /// The responses that have ended here, less those that have started here.
    replica_count: u32,
}

pub(super) struct FramePositions {
    pub generation: Generation,
    /// The monotonic time before which the generation is never full, so that a distant replica can reach it.
    min_end_time: Duration,
    /// The earliest state of the replicas at each position that probably has one.
    targets: BTreeMap<FramePosition, Target>,
    /// A state that no replica precedes at this or a higher count of the generation.
    lower_bounds: BTreeMap<FramePosition, u64>,
    /// For each of the two generations, a bit for each count at which a response has ever ended.
    used_counts: [Vec<u64>; 2],
}

impl FramePositions {
    /// An export of the generation has `transaction_id` or a later one.
    pub fn new(generation: Generation, transaction_id: u64, min_end_time: Duration) -> Self {
        let position =
            FramePosition { generation: generation.get_number_for_export(), frame_count: 0 };
        let targets = [(position, Target { transaction_id, replica_count: u32::MAX })].into();
        let (lower_bounds, used_counts) = (BTreeMap::new(), [vec![1], vec![1]]);
        let mut positions = Self { generation, min_end_time, targets, lower_bounds, used_counts };
        positions.bound_unused_counts(transaction_id);
        positions
    }

    /// Drops the targets that no replica has, and what precedes the known changes. `stored_id` is the snapshot's state.
    pub fn record_snapshot(&mut self, stored_id: u64, first_transaction_id: u64) {
        self.targets.retain(|_, target| {
            target.replica_count > 0 && target.transaction_id >= first_transaction_id
        });
        self.lower_bounds.retain(|_, id| *id >= first_transaction_id);
        self.bound_unused_counts(stored_id);
    }

    /// No later response may have a state before `transaction_id`.
    fn bound_unused_counts(&mut self, transaction_id: u64) {
        for (generation, words) in (self.generation.0..=u32::MAX).zip(&self.used_counts) {
            let last_word = words.last().expect("the count 0 is used");
            let frame_count = words.len() as u32 * u64::BITS - last_word.leading_zeros();
            self.lower_bounds.insert(FramePosition { generation, frame_count }, transaction_id);
        }
    }

    /// Returns whether a response that was planned in `generation` may still have the state `transaction_id`.
    pub fn accepts_plan(&self, generation: Generation, transaction_id: u64) -> bool {
        let last_bound = self.lower_bounds.last_key_value();
        generation.0 == self.generation.0 && last_bound.is_none_or(|(_, id)| *id <= transaction_id)
    }

    /// Returns a state that no replica at `position` precedes.
    fn find_earliest_state(&self, position: FramePosition) -> Option<u64> {
        let find_lower_bound = || {
            let first_position = FramePosition { frame_count: 0, ..position };
            self.lower_bounds.range(first_position..=position).next_back().map(|(_, id)| *id)
        };
        self.targets.get(&position).map(|target| target.transaction_id).or_else(find_lower_bound)
    }

    fn is_used(&self, position: FramePosition) -> bool {
        let words = &self.used_counts[(position.generation - self.generation.0) as usize];
        let word = words.get((position.frame_count / u64::BITS) as usize);
        word.is_some_and(|word| word >> (position.frame_count % u64::BITS) & 1 != 0)
    }

    fn mark_as_used(&mut self, position: FramePosition) {
        let words = &mut self.used_counts[(position.generation - self.generation.0) as usize];
        let index = (position.frame_count / u64::BITS) as usize;
        words.resize(words.len().max(index + 1), 0);
        words[index] |= 1 << (position.frame_count % u64::BITS);
    }

    /// Returns the state whose later changes a replica at `start` needs, or `None` if it needs all pages. The error is a
    /// plan without frames. `transaction_id` is the newest state.
    pub fn find_source(
        &self,
        start: FramePosition,
        transaction_id: u64,
    ) -> Result<Option<u64>, SyncPlan> {
        if start.generation < self.generation.0 {
            // The client aborts if it gets a later generation while it has an uncommitted frame.
            return match start.is_after_trailer() {
                true => Ok(None),
                false => Err(SyncPlan::EndOfGeneration(self.generation.0)),
            };
        } else if !self.is_used(start.get_last_commit()) {
            return Err(SyncPlan::ForeignPosition);
        }
        match self.find_earliest_state(start.get_last_commit()) {
            Some(id) if id == transaction_id => Err(SyncPlan::EndOfGeneration(start.generation)),
            source_id => Ok(source_id),
        }
    }

    /// Pads `pages`, which bring a replica from `start` to `transaction_id`, and returns their end.
    pub fn choose_end(
        &self,
        start: FramePosition,
        transaction_id: u64,
        pages: &mut PageList,
    ) -> FramePosition {
        let min_count = (start.frame_count + pages.get_count()).next_multiple_of(2);
        let max_count = start.frame_count + pages.get_max_count();
        let is_exact = |frame_count: &u32| {
            let end = FramePosition { frame_count: *frame_count, ..start };
            start.generation < self.generation.0
                || !self.is_used(end)
                || self.find_earliest_state(end) == Some(transaction_id)
        };
        let mut counts = (min_count..=max_count.min(min_count + PADDING_LIMIT - 1)).step_by(2);
        let frame_count = counts.find(is_exact).unwrap_or(min_count);
        pages.pad_to_count(frame_count - start.frame_count);
        FramePosition { frame_count, ..start }
    }

    /// Returns whether a response for a database of `page_count` pages should begin a generation instead.
    pub fn is_full(&self, end: FramePosition, page_count: u32, now: Duration) -> bool {
        let max_count = page_count.saturating_mul(2).saturating_add(SURPLUS_FRAME_COUNT);
        end.frame_count > max_count && now >= self.min_end_time
    }

    /// Returns whether the response needs a trailer.
    pub fn record_response(
        &mut self,
        start: FramePosition,
        end: FramePosition,
        transaction_id: u64,
    ) -> bool {
        if start.generation < self.generation.0 {
            return false;
        }
        if let Some(source) = self.targets.get_mut(&start.get_last_commit()) {
            source.replica_count = source.replica_count.saturating_sub(1);
        }
        let earliest_id = match self.is_used(end) {
            true => self.find_earliest_state(end).map(|id| id.min(transaction_id)),
            false => Some(transaction_id),
        };
        if let Some(transaction_id) = earliest_id {
            let target =
                self.targets.entry(end).or_insert(Target { transaction_id, replica_count: 0 });
            *target =
                Target { transaction_id, replica_count: target.replica_count.saturating_add(1) };
        }
        self.mark_as_used(end);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_COUNT: u32 = 6;

    /// Responses are lost, and plans end after later commits and snapshots.
    #[test]
    fn no_replica_precedes_the_state_of_its_position() {
        for seed in 1..=200 {
            let mut state: u64 = seed;
            let mut choose = |limit: u64| {
                state = state * 48_271 % 0x7fff_ffff;
                state % limit
            };
            let (generation, mut newest_id) = (Generation(5), 1);
            let mut positions = FramePositions::new(generation, newest_id, Duration::ZERO);
            let mut replicas = [(FramePosition { generation: 6, frame_count: 0 }, newest_id); 4];
            for _ in 0..200 {
                let (start, replica_id) = &mut replicas[choose(16).max(1).ilog2() as usize];
                let planned_id = newest_id;
                let source = positions.find_source(*start, planned_id);
                newest_id += choose(2);
                if choose(8) == 0 {
                    positions.record_snapshot(newest_id, newest_id.saturating_sub(choose(40)));
                }
                let Ok(source_id) = source else {
                    assert_eq!(*replica_id, planned_id, "seed {seed}");
                    continue;
                };
                assert!(source_id <= Some(*replica_id), "seed {seed}");
                if positions.accepts_plan(generation, planned_id) {
                    let changed_pages =
                        source_id.map(|_| vec![1 + choose(6) as u32, 1 + choose(6) as u32]);
                    let mut pages = PageList::new(changed_pages, PAGE_COUNT);
                    let end = positions.choose_end(*start, planned_id, &mut pages);
                    assert_eq!(end.frame_count - start.frame_count, pages.get_count());
                    assert!(
                        positions.record_response(*start, end, planned_id)
                            && !end.is_after_trailer()
                    );
                    if choose(5) > 0 {
                        (*start, *replica_id) = (end, planned_id);
                    }
                }
            }
        }
    }
}
