//! The positions of libSQL's replicas, which count the frames that they have received in a generation.
//!
//! There is no WAL to count in. Each response is padded to commit at an even count that stands for its state, or for an
//! earlier one, from which the next response has some pages more than it needs.
//!
//! A client asks for frames until it gets none, which on a busy database would be never. So a *trailer* follows the
//! commit: one uncommitted frame, which the client counts only until the end of its pull. A request at an odd count
//! therefore continues a pull that already has all it needs, and the next pull starts at the even count again.

use std::collections::BTreeMap;
use std::time::Duration;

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
/// With this much padding, a response may end at an earlier state's count. Otherwise the padding of a busy database
/// would grow with its replicas.
const MAX_EXACT_PADDING_COUNT: u32 = 4;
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
    /// The earliest state of the replicas at each position. A position without one gets every page.
    targets: BTreeMap<FramePosition, Target>,
    /// For each of the two generations, a bit for each count at which a response has ever ended.
    used_counts: [Vec<u64>; 2],
}

impl FramePositions {
    /// An export of the generation has `transaction_id` or a later one.
    pub fn new(generation: Generation, transaction_id: u64, min_end_time: Duration) -> Self {
        let position =
            FramePosition { generation: generation.get_number_for_export(), frame_count: 0 };
        let targets = [(position, Target { transaction_id, replica_count: u32::MAX })].into();
        Self { generation, min_end_time, targets, used_counts: [vec![1], vec![1]] }
    }

    /// Drops the targets that no replica has, and those from before the known changes.
    pub fn remove_unused(&mut self, first_transaction_id: u64) {
        self.targets.retain(|_, target| {
            target.replica_count > 0 && target.transaction_id >= first_transaction_id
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

    /// Returns the frames that bring a replica to `version`, or `None` if the generation is full. `list_pages` returns
    /// the changes after a transaction. The error is a plan without frames.
    pub fn plan_step(
        &mut self,
        start: FramePosition,
        version: &Version,
        list_pages: impl FnOnce(Option<u64>) -> PageList,
        max_page_count: u32,
        now: Duration,
    ) -> Result<Option<PageList>, SyncPlan> {
        let source = start.get_last_commit();
        if start.generation < self.generation.0 {
            // The client aborts if it gets a later generation while it has an uncommitted frame.
            if !start.is_after_trailer() {
                return Err(SyncPlan::EndOfGeneration(self.generation.0));
            }
            let mut pages = list_pages(None);
            pages.padding_count = (pages.get_count() + 1) % 2;
            return Ok(Some(pages));
        } else if !self.is_used(source) {
            return Err(SyncPlan::ForeignPosition);
        }
        let source_id = self.targets.get(&source).map(|target| target.transaction_id);
        if source_id == Some(version.transaction_id) {
            return Err(SyncPlan::EndOfGeneration(start.generation));
        }
        let mut pages = list_pages(source_id);
        let min_count = (start.frame_count + pages.get_count()).next_multiple_of(2);
        let is_available = |end: &FramePosition| match self.targets.get(end) {
            Some(target) if end.frame_count - min_count < MAX_EXACT_PADDING_COUNT => {
                target.transaction_id == version.transaction_id
            }
            Some(target) => Some(target.transaction_id) > source_id,
            None => !self.is_used(*end),
        };
        let max_count = match start.is_after_trailer() || now < self.min_end_time {
            true => u32::MAX,
            false => version.page_count.saturating_mul(2).saturating_add(SURPLUS_FRAME_COUNT),
        };
        let ends = (min_count..=max_count).step_by(2);
        let mut ends = ends.map(|frame_count| FramePosition { frame_count, ..start });
        let Some(end) = ends.find(is_available) else { return Ok(None) };
        pages.padding_count = end.frame_count - start.frame_count - pages.get_count();
        if pages.get_count() > max_page_count {
            return Err(SyncPlan::TooManyPages);
        }
        if let Some(source) = self.targets.get_mut(&source) {
            source.replica_count = source.replica_count.saturating_sub(1);
        }
        let new_target = Target { transaction_id: version.transaction_id, replica_count: 0 };
        let target = self.targets.entry(end).or_insert(new_target);
        target.replica_count = target.replica_count.saturating_add(1);
        self.mark_as_used(end);
        pages.commit_before_trailer = Some(end);
        Ok(Some(pages))
    }
}
