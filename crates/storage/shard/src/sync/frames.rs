//! The positions of libSQL's replicas, which count the frames that they have received in a generation.
//!
//! There is no WAL to count in. Each response is padded to end at a count that has no other meaning.

use std::collections::BTreeMap;

use flotilla_pages::Version;
use serde::{Deserialize, Serialize};

use super::{PageList, SyncPlan};

pub(super) const FIRST_GENERATION_BITS: u32 = 30;
/// A replica makes one request for each generation that it lacks. One that lacks more is of another database.
const MAX_GENERATION_LAG: u32 = 1 << 16;
/// A successor is one of this many, so that one after a copy has replaced the bucket rarely equals a lost one.
const SUCCESSOR_COUNT: u64 = 16;
/// A generation ends at twice the database's pages plus this many frames, which truncates each replica's WAL.
const SURPLUS_FRAME_COUNT: u32 = 16_384;
/// A client pulls until it gets no frame, which on a busy database is never. Its request after this round fails.
const MAX_ROUND: u8 = 64;
/// A response of a later round ends at a count of its own, so that no other replica resets its round.
const MAX_SHARED_ROUND: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FramePosition {
    pub generation: u32,
    pub frame_count: u32,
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
    /// The responses with frames that a replica has got in a row, or 0 after the end of its pull.
    round: u8,
}

pub(super) struct FramePositions {
    pub generation: Generation,
    /// The state of the replicas at each position. A position without one gets every page.
    targets: BTreeMap<FramePosition, Target>,
    /// For each of the two generations, a bit for each count at which a response has ever ended.
    used_counts: [Vec<u64>; 2],
}

impl FramePositions {
    /// An export of the generation has `transaction_id` or a later one.
    pub fn new(generation: Generation, transaction_id: u64) -> Self {
        let position =
            FramePosition { generation: generation.get_number_for_export(), frame_count: 0 };
        let target = Target { transaction_id, replica_count: u32::MAX, round: 0 };
        Self { generation, targets: [(position, target)].into(), used_counts: [vec![1], vec![1]] }
    }

    /// Drops the targets that no replica has, and those from before the known changes that count no round.
    pub fn remove_unused(&mut self, first_transaction_id: u64) {
        self.targets.retain(|_, target| {
            target.replica_count > 0
                && (target.transaction_id >= first_transaction_id || target.round > 0)
        });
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

    /// Returns the frames that bring a replica to the durable `version`, or `None` if the generation is full.
    /// `list_pages` returns the changes after a transaction. The error is a plan without frames.
    pub fn plan_step(
        &mut self,
        start: FramePosition,
        version: &Version,
        list_pages: impl FnOnce(Option<u64>) -> PageList,
        max_page_count: u32,
    ) -> Result<Option<PageList>, SyncPlan> {
        if start.generation < self.generation.0 {
            return Err(SyncPlan::EndOfGeneration(self.generation.0));
        } else if !self.is_used(start) {
            return Err(SyncPlan::ForeignPosition);
        }
        let (mut source_id, mut round) = (None, 1);
        if let Some(source) = self.targets.get_mut(&start) {
            // The target of an export may be a commit that is not yet durable.
            if source.transaction_id >= version.transaction_id {
                source.round = 0;
                return Err(SyncPlan::EndOfGeneration(start.generation));
            }
            (source_id, round) = (Some(source.transaction_id), source.round + 1);
        }
        let mut pages = list_pages(source_id);
        let is_available = |end: &FramePosition| match self.targets.get(end) {
            Some(target) => {
                target.transaction_id == version.transaction_id
                    && target.round.max(round) <= MAX_SHARED_ROUND
            }
            None => !self.is_used(*end),
        };
        let max_count = version.page_count.saturating_mul(2).saturating_add(SURPLUS_FRAME_COUNT);
        let mut ends = (start.frame_count + pages.get_count()..=max_count)
            .map(|frame_count| FramePosition { frame_count, ..start });
        let end = match ends.find(is_available) {
            Some(end) if round <= MAX_ROUND => end,
            // A new generation forgets the round, so a long pull would never reach `MAX_ROUND`.
            None if round <= MAX_SHARED_ROUND => return Ok(None),
            _ => {
                self.targets.entry(start).and_modify(|source| source.round = 0);
                return Err(SyncPlan::TooManyRounds);
            }
        };
        pages.padding_count = end.frame_count - start.frame_count - pages.get_count();
        if pages.get_count() > max_page_count {
            return Err(SyncPlan::TooManyPages);
        }
        if let Some(source) = self.targets.get_mut(&start) {
            source.replica_count = source.replica_count.saturating_sub(1);
        }
        let replica_count =
            self.targets.get(&end).map_or(1, |target| target.replica_count.saturating_add(1));
        let transaction_id = version.transaction_id;
        self.targets.insert(end, Target { transaction_id, replica_count, round });
        self.mark_as_used(end);
        Ok(Some(pages))
    }
}
