//! Finds the pages that a client's replica lacks. `journal/client-replicas.md` has the reasons.
//!
//! The answer for any state that this owner cannot place among its ancestors is every page.

mod change_index;
mod frames;
mod page_list;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_format::{Change, DatabaseId, DatabaseName};
use serde::{Deserialize, Serialize};

use self::change_index::ChangeIndex;
pub use self::frames::FramePosition;
use self::frames::{FIRST_GENERATION_BITS, FramePositions, Generation, OpenPulls};
pub use self::page_list::PageList;
use crate::database::Database;
use crate::shard::ShardState;
use crate::{Shard, ShardError, VersionChoice, VersionPin};

/// A commit. After a repair or a recovery has dropped one, a later one has its id, but not its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct CommitIdentity {
    transaction_id: u64,
    unix_time_ms: u64,
    written_bytes: u64,
}

/// The state that a replica has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    database_id: DatabaseId,
    commit: CommitIdentity,
    /// The `SyncState::id` that issued it.
    issuer_id: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReplicaPosition {
    /// `None` for a replica without pages.
    Revision(Option<Revision>),
    Frames(FramePosition),
}

/// The work that one plan may cause.
#[derive(Clone, Copy)]
pub struct SyncLimits {
    pub max_page_count: u32,
    /// The recent changes that it may search.
    pub max_change_count: usize,
}

/// It may be shown after `Shard::wait_until_durable`.
pub enum SyncPlan {
    /// `pages` bring the replica to `pin`, and are none if it has that state.
    Pages { pin: Arc<VersionPin>, revision: Revision, pages: PageList },
    /// The pages exceed `max_page_count`.
    TooManyPages,
    /// The search would exceed `max_change_count`.
    TooManyChanges,
    /// The replica has all frames of its generation, and continues if this one is higher.
    EndOfGeneration(u32),
    /// No owner of this database has issued the position.
    ForeignPosition,
}

/// What an owner knows for the replicas of one loaded database.
pub(crate) struct SyncState {
    /// Random. It is `None` until the first pull.
    id: Option<u64>,
    /// Ascending. The state at the load and the replayed ones, which earlier owners may have issued.
    inherited_commits: Vec<CommitIdentity>,
    index: ChangeIndex,
    frames: Option<FramePositions>,
    open_pulls: OpenPulls,
}

/// What a plan takes from the shard's state, so that it can list the pages without that lock.
struct Source {
    pin: Arc<VersionPin>,
    revision: Revision,
    generation: Generation,
    /// The replica's state, and the later changes that are in layers. It is `None` if the replica needs all pages.
    changes: Option<(u64, Vec<u32>)>,
}

impl Source {
    fn list_pages(&mut self) -> Result<PageList, ShardError> {
        let version = self.pin.get_version().ok_or(ShardError::Stopped)?;
        let changed_pages = match self.changes.take() {
            Some((id, _)) if id == version.transaction_id => return Ok(PageList::create_empty()),
            Some((id, mut pages)) => {
                pages.extend(version.list_changes(id).into_iter().map(|(_, number)| number));
                Some(pages)
            }
            None => None,
        };
        Ok(PageList::new(changed_pages, version.page_count))
    }
}

impl Database {
    fn identify_commit(&self) -> CommitIdentity {
        CommitIdentity {
            transaction_id: self.get_logged_version().transaction_id,
            unix_time_ms: self.metadata.last_commit_at_ms,
            written_bytes: self.metadata.written_bytes,
        }
    }

    /// Call it before `stored` becomes the state after `transaction_id`.
    pub fn record_snapshot(&mut self, transaction_id: u64) {
        let stored_id = self.stored.transaction_id;
        let Some(mut sync) = self.sync.take_if(|_| transaction_id != stored_id) else { return };
        let latest = self.get_latest_version();
        sync.index.add_changes(
            stored_id,
            transaction_id,
            latest.list_changes(stored_id),
            latest.page_count,
        );
        let first_id = sync.index.get_first_transaction_id();
        sync.inherited_commits.retain(|commit| commit.transaction_id >= first_id);
        sync.inherited_commits.shrink_to_fit();
        sync.frames.iter_mut().for_each(|frames| frames.record_snapshot(transaction_id, first_id));
        self.sync = Some(sync);
    }

    /// Call it after a load, and after each replayed change. A database that never had a replica gets no state.
    pub fn record_inherited_state(&mut self) {
        if self.metadata.sync_generation != 0 {
            let (commit, stored_id) = (self.identify_commit(), self.stored.transaction_id);
            let create_state = || {
                let index = ChangeIndex::new(stored_id);
                let (id, inherited_commits, frames, open_pulls) = Default::default();
                Box::new(SyncState { id, inherited_commits, index, frames, open_pulls })
            };
            self.sync.get_or_insert_with(create_state).inherited_commits.push(commit);
        }
    }
}

impl Shard {
    /// Returns the generation of an export that begins after `wait_until_durable`.
    pub fn open_generation(&self, name: &DatabaseName, id: DatabaseId) -> Result<u32, ShardError> {
        let mut state = self.lock_if_serving()?;
        let frames =
            state.get_database(name, id)?.sync.as_ref().and_then(|sync| sync.frames.as_ref());
        let generation = match frames {
            Some(frames) => frames.generation,
            None => self.begin_generation(&mut state, name, id)?,
        };
        Ok(generation.get_number_for_export().saturating_add(self.compute_generation_offset()))
    }

    /// Clients see generations with this offset. A rollback or an older copy of the bucket may drop the record of one,
    /// and changes the offset, so that no earlier position has a meaning after it.
    fn compute_generation_offset(&self) -> u32 {
        const FIBONACCI_HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
        let copy_time_ms = self.context.copy_time.load(Relaxed).saturating_mul(1000);
        let time_ms = self.get_manifest().rollback_time_ms.wrapping_add(copy_time_ms);
        let hash = time_ms.wrapping_mul(FIBONACCI_HASH_FACTOR);
        (hash >> (u64::BITS - FIRST_GENERATION_BITS)) as u32
    }

    /// Returns whether a request at `position` continues a pull that has got its frames, and so needs no plan.
    pub fn end_pull(&self, name: &DatabaseName, id: DatabaseId, position: FramePosition) -> bool {
        let generation = position.generation.wrapping_sub(self.compute_generation_offset());
        let Ok(mut state) = self.lock_if_serving() else { return false };
        let sync = state.get_database(name, id).ok().and_then(|database| database.sync.as_mut());
        sync.is_some_and(|sync| {
            sync.open_pulls.remove_pull(FramePosition { generation, ..position })
        })
    }

    pub fn plan_sync(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        mut position: ReplicaPosition,
        limits: SyncLimits,
    ) -> Result<SyncPlan, ShardError> {
        let offset = self.compute_generation_offset();
        if let ReplicaPosition::Frames(position) = &mut position {
            position.generation = position.generation.wrapping_sub(offset);
        }
        Ok(match self.plan_without_offset(name, id, position, limits)? {
            SyncPlan::EndOfGeneration(generation) => {
                SyncPlan::EndOfGeneration(generation.saturating_add(offset))
            }
            plan => plan,
        })
    }

    fn plan_without_offset(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        position: ReplicaPosition,
        limits: SyncLimits,
    ) -> Result<SyncPlan, ShardError> {
        loop {
            let mut source = match self.find_source(name, id, position, limits.max_change_count)? {
                Ok(source) => source,
                Err(plan) => return Ok(plan),
            };
            let mut pages = source.list_pages()?;
            let Source { pin, revision, generation, .. } = source;
            let ReplicaPosition::Frames(start) = position else {
                return Ok(match pages.get_count() > limits.max_page_count {
                    true => SyncPlan::TooManyPages,
                    false => SyncPlan::Pages { pin, revision, pages },
                });
            };
            let mut state = self.lock_if_serving()?;
            let Some(SyncState { frames: Some(frames), open_pulls, .. }) =
                state.get_database(name, id)?.sync.as_deref_mut()
            else {
                continue;
            };
            if !frames.accepts_plan(generation, pin.transaction_id) {
                continue;
            }
            let end = frames.choose_end(start, pin.transaction_id, &mut pages);
            let now = self.context.runtime.get_monotonic_time();
            if !start.is_after_trailer() && frames.is_full(end, pin.page_count, now) {
                let generation = self.begin_generation(&mut state, name, id)?;
                return Ok(SyncPlan::EndOfGeneration(generation.0));
            } else if pages.get_count() > limits.max_page_count {
                return Ok(SyncPlan::TooManyPages);
            }
            pages.has_trailer = frames.record_response(start, end, pin.transaction_id);
            if pages.has_trailer {
                open_pulls.add_pull(end);
            }
            return Ok(SyncPlan::Pages { pin, revision, pages });
        }
    }

    /// The inner error is a plan without pages.
    fn find_source(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        position: ReplicaPosition,
        max_change_count: usize,
    ) -> Result<Result<Source, SyncPlan>, ShardError> {
        let (runtime, mut state) = (&self.context.runtime, self.lock_if_serving()?);
        let database = state.get_database(name, id)?;
        let stored_generation = Generation(database.metadata.sync_generation);
        let needs_generation = match position {
            ReplicaPosition::Revision(_) => database.sync.is_none(),
            ReplicaPosition::Frames(position) if !stored_generation.may_follow(position) => {
                return Ok(Err(SyncPlan::ForeignPosition));
            }
            ReplicaPosition::Frames(_) => {
                database.sync.as_ref().is_none_or(|sync| sync.frames.is_none())
            }
        };
        if needs_generation {
            self.begin_generation(&mut state, name, id)?;
        }
        let database = state.get_database(name, id)?;
        let (commit, stored_id) = (database.identify_commit(), database.stored.transaction_id);
        let generation = Generation(database.metadata.sync_generation);
        let version = database.get_logged_version();
        let unstored_count = (version.get_changed_bytes() / u64::from(version.page_size)) as usize;
        let sync = database.sync.as_deref_mut().expect("the database has a generation");
        let issuer_id = *sync.id.get_or_insert_with(|| runtime.generate_random_u64());
        let source_id = match position {
            ReplicaPosition::Revision(revision) => {
                let is_ancestor = |revision: &Revision| {
                    revision.database_id == id
                        && revision.commit.transaction_id <= commit.transaction_id
                        && (revision.issuer_id == issuer_id
                            || sync.inherited_commits.binary_search(&revision.commit).is_ok())
                };
                revision.filter(is_ancestor).map(|revision| revision.commit.transaction_id)
            }
            ReplicaPosition::Frames(start) => {
                let frames = sync.frames.as_ref().expect("the generation has begun");
                match frames.find_source(start, commit.transaction_id) {
                    Ok(source_id) => source_id,
                    Err(plan) => return Ok(Err(plan)),
                }
            }
        };
        let changes =
            match source_id.and_then(|id| Some((id, sync.index.list_pages(id, stored_id)?))) {
                Some((id, pages))
                    if id != commit.transaction_id
                        && pages.len() + unstored_count > max_change_count =>
                {
                    return Ok(Err(SyncPlan::TooManyChanges));
                }
                changes => changes.map(|(id, pages)| (id, pages.collect())),
            };
        let pin = self.create_pin(&mut state, name, id, VersionChoice::Logged)?;
        let revision = Revision { database_id: id, commit, issuer_id };
        Ok(Ok(Source { pin, revision, generation, changes }))
    }

    /// A generation has positions in only one `FramePositions`, so it is logged before the first.
    fn begin_generation(
        &self,
        state: &mut ShardState,
        name: &DatabaseName,
        id: DatabaseId,
    ) -> Result<Generation, ShardError> {
        let previous = Generation(state.get_database(name, id)?.metadata.sync_generation);
        let generation = previous.choose_successor(self.context.runtime.generate_random_u64());
        self.log_record(
            state,
            self.create_record(name, id, Change::Sync { generation: generation.0 }),
        );
        let database = state.get_database(name, id)?;
        let transaction_id = database.get_logged_version().transaction_id;
        let min_end_time =
            self.context.runtime.get_monotonic_time() + self.context.config.snapshot_period;
        let frames = FramePositions::new(generation, transaction_id, min_end_time);
        database.sync.as_mut().expect("the record has created it").frames = Some(frames);
        Ok(generation)
    }
}
