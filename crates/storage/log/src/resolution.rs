//! Closes the slots of a frozen log, so that its owner can get no further quorum.
//!
//! A slot is resolved by a batch in any bucket, or by seals in a quorum. All buckets share one range of slots:
//! with a range for each, the owner could pass the seals of a bucket that lags.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::{format_fence_key, format_slot_key};
use flotilla_format::{IncarnationId, NodeRecord, Slot, SlotContent, StoredFormat};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store};
use futures::future::join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::copies::LAST_RESPONSE_TIMEOUT;
use crate::quorum::{BucketSet, Member};
use crate::recovery::{SlotObject, select_needed_slots};
use crate::slots::{DAMAGED_SLOT_READ_COUNT, ListedSlot, is_batch_size, list_slots};

/// More would open connections and queue up until the requests are hedged.
const MAX_CONCURRENT_SLOTS: usize = 96;
/// Without the listing, a second of log takes about as many further round trips.
const LISTING_TIMEOUT_ROUND_TRIPS: u32 = 10;
/// A voter has at least this long to show its identity after a quorum has. The slots are then resolved again.
const MIN_IDENTITY_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct ClosedLog {
    /// The slots with all their entries.
    pub slots: BTreeMap<Slot, SlotObject>,
    /// From then on, no quorum confirms a read.
    pub fence_time: Duration,
}

struct Resolver {
    buckets: BucketSet,
    target: IncarnationId,
    /// The members whose seals or fences the result depends on.
    voter_indexes: Mutex<BTreeSet<usize>>,
    /// The members that have voted, and then not shown their identity. Such a bucket may take writes and serve no read.
    silent_indexes: Mutex<BTreeSet<usize>>,
}

/// `record` must be frozen.
pub(crate) async fn close_log(
    buckets: BucketSet,
    target: IncarnationId,
    record: &NodeRecord,
) -> Result<ClosedLog, ObjectError> {
    if is_mutated(Mutation::SealRangePerBucket) && buckets.members.len() > 1 {
        return close_buckets_separately(buckets, target, record).await;
    }
    Resolver::close_log(buckets, target, record).await
}

async fn close_buckets_separately(
    buckets: BucketSet,
    target: IncarnationId,
    record: &NodeRecord,
) -> Result<ClosedLog, ObjectError> {
    let close_bucket = |member: &Member| {
        let members = vec![member.clone()];
        Resolver::close_log(
            BucketSet { members, quorum_size: 1, ..buckets.clone() },
            target,
            record,
        )
    };
    let logs: FuturesUnordered<_> = buckets.members.iter().map(close_bucket).collect();
    let logs: Vec<_> = logs.take(buckets.quorum_size).try_collect().await?;
    let slots = logs.into_iter().flat_map(|log| log.slots);
    let slots = slots.filter(|(_, object)| object.get_batch().is_some()).collect();
    Ok(ClosedLog { slots, fence_time: buckets.get_runtime().get_monotonic_time() })
}

impl Resolver {
    async fn close_log(
        buckets: BucketSet,
        target: IncarnationId,
        record: &NodeRecord,
    ) -> Result<ClosedLog, ObjectError> {
        let (voter_indexes, silent_indexes) = Default::default();
        let resolver = Arc::new(Self { buckets, target, voter_indexes, silent_indexes });
        loop {
            resolver.buckets.check_quorum_exists()?;
            let (slots, fence_time) =
                join(resolver.resolve_slots(record), resolver.store_fence()).await;
            if resolver.are_voters_intact().await {
                return Ok(ClosedLog { slots: slots?, fence_time });
            }
        }
    }

    /// Returns the time at which a quorum had the fence.
    async fn store_fence(&self) -> Duration {
        // In the main bucket, the frozen node record is the fence.
        if !self.buckets.is_main_bucket() {
            let key = &format_fence_key(self.target);
            let quorum_size = self.buckets.get_quorum_size(Mutation::FenceOneBucket);
            let put = |index: usize| async move {
                self.wait_until_readable(index).await;
                self.buckets.members[index].store.put(key, SlotContent::Seal.encode()).await;
                index
            };
            let voters = self.buckets.list_voters();
            let puts: FuturesUnordered<_> = voters.map(|(index, _)| put(index)).collect();
            let indexes: Vec<_> = puts.take(quorum_size).collect().await;
            self.voter_indexes.lock().extend(indexes);
        }
        self.buckets.get_runtime().get_monotonic_time()
    }

    async fn has_identity(&self, index: usize) -> bool {
        match &self.buckets.members[index].bucket {
            Some(bucket) => bucket.has_identity(&self.buckets.main_store).await,
            None => true,
        }
    }

    /// A silent member would otherwise void each further resolution by its vote.
    async fn wait_until_readable(&self, index: usize) {
        if self.silent_indexes.lock().contains(&index) {
            self.has_identity(index).await;
        }
    }

    /// An emptied bucket accepts a seal in a slot where it had a batch. Its connections may have survived.
    async fn are_voters_intact(&self) -> bool {
        let mut unchecked_indexes = std::mem::take(&mut *self.voter_indexes.lock());
        if is_mutated(Mutation::SkipSealerIdentityCheck) {
            return true;
        }
        let (runtime, quorum_size) = (self.buckets.get_runtime(), self.buckets.quorum_size);
        let check = |index| self.has_identity(index).map(move |is_intact| (index, is_intact));
        let mut checks: FuturesUnordered<_> = (0..self.buckets.members.len()).map(check).collect();
        let (start_time, mut intact_count) = (runtime.get_monotonic_time(), 0);
        while !unchecked_indexes.is_empty() {
            // Without a quorum of readable buckets, another resolution would wait too.
            let timeout = MIN_IDENTITY_DELAY.max(runtime.get_elapsed_time(start_time));
            let response = match intact_count >= quorum_size {
                true => runtime.run_with_timeout(timeout, checks.next()).await.flatten(),
                false => checks.next().await,
            };
            let Some((index, is_intact)) = response else {
                self.silent_indexes.lock().extend(unchecked_indexes);
                return false;
            };
            if unchecked_indexes.remove(&index) && !is_intact {
                return false;
            }
            intact_count += usize::from(is_intact);
        }
        self.buckets.check_quorum_exists().is_ok()
    }

    /// Resolves every slot from `first_slot` on, up to `slot_window` consecutive seals, which the owner can
    /// never pass.
    async fn resolve_slots(
        self: &Arc<Self>,
        record: &NodeRecord,
    ) -> Result<BTreeMap<Slot, SlotObject>, ObjectError> {
        let (buckets, runtime) = (&self.buckets, self.buckets.get_runtime());
        // The listing only saves round trips: it may be incomplete, and the owner may still be writing.
        let timeout =
            buckets.select_quorum_value(Store::get_typical_latency) * LISTING_TIMEOUT_ROUND_TRIPS;
        let (resolver, first_slot) = (self.clone(), record.first_slot);
        let listing = runtime.run_until_dropped(Pool::Background, async move {
            list_slots(&resolver.buckets, resolver.target, first_slot, false).await.slots
        });
        let mut listing = pin!(listing.fuse());
        let mut listed_slots =
            runtime.run_with_timeout(timeout, &mut listing).await.unwrap_or_default();
        let resolve_all =
            async |slots: Vec<Slot>,
                   first_seal_slot: Slot,
                   listed_slots: &BTreeMap<Slot, ListedSlot>| {
                // The seals come first, so that an owner that still writes is stopped.
                let resolutions = stream::iter(slots.into_iter().rev()).map(|slot| {
                    let (resolver, listed) = (self.clone(), listed_slots.get(&slot).copied());
                    let is_skipped = is_mutated(Mutation::SkipUnresolvedSlots)
                        && listed.is_none()
                        && slot < first_seal_slot;
                    runtime.run_on(Pool::Background, async move {
                        match is_skipped {
                            true => Ok((slot, SlotObject::SEAL)),
                            false => Ok::<_, ObjectError>((
                                slot,
                                resolver.resolve_slot(slot, listed).await?,
                            )),
                        }
                    })
                });
                resolutions
                    .buffer_unordered(MAX_CONCURRENT_SLOTS)
                    .try_collect::<BTreeMap<_, _>>()
                    .await
            };
        let mut last_batch_slot = None;
        let (mut objects, mut deferred_slots, mut next_slot) =
            (BTreeMap::new(), Vec::new(), record.first_slot);
        loop {
            // The listing of a long log, as after an outage of the main bucket, is late and saves the most.
            if let Some(slots) = listing.as_mut().now_or_never() {
                listed_slots = slots;
            }
            let is_listed_batch = |slot: Slot| {
                listed_slots.get(&slot).is_some_and(|listed| is_batch_size(listed.size))
            };
            // A batch usually repeats the entries of the previous one, so every second batch is read at first.
            let is_deferred = |slot: &Slot| {
                *slot > record.first_slot
                    && slot.0 % 2 == 1
                    && (*slot - 1).iterate_until(*slot + 2).all(is_listed_batch)
            };
            let last_listed_slot = listed_slots.keys().copied().rfind(|s| is_listed_batch(*s));
            last_batch_slot = last_batch_slot.max(last_listed_slot);
            let first_seal_slot =
                last_batch_slot.map_or(Slot::ZERO, |slot| slot + 1).max(record.first_slot);
            let seal_count =
                record.slot_window - u64::from(is_mutated(Mutation::ShortenSealWindow));
            let end_slot = first_seal_slot + seal_count;
            if end_slot <= next_slot {
                break;
            }
            let slots = std::mem::replace(&mut next_slot, end_slot).iterate_until(end_slot);
            deferred_slots.extend(slots.clone().filter(is_deferred));
            let slots = slots.filter(|slot| !is_deferred(slot)).collect();
            objects.extend(resolve_all(slots, first_seal_slot, &listed_slots).await?);
            let last_batch =
                objects.iter().rfind(|(_, object)| object.content != Some(SlotContent::Seal));
            last_batch_slot = last_batch_slot.max(last_batch.map(|(slot, _)| *slot));
        }
        let needed_slots = select_needed_slots(&objects, deferred_slots, record.segmented_lsn);
        objects.extend(resolve_all(needed_slots, Slot::ZERO, &listed_slots).await?);
        for (slot, _) in objects.iter().filter(|(_, object)| object.content.is_none()) {
            tracing::error!("object {} is damaged", format_slot_key(self.target, *slot));
        }
        Ok(objects)
    }

    async fn resolve_slot(
        &self,
        slot: Slot,
        listed: Option<ListedSlot>,
    ) -> Result<SlotObject, ObjectError> {
        let key = &format_slot_key(self.target, slot);
        if let Some(listed) = listed.filter(|listed| is_batch_size(listed.size))
            && let Some(batch) = self.read_listed_batch(key, listed).await
        {
            return Ok(batch);
        }
        let seal_bucket = |(index, member)| {
            let copy = self.wait_until_readable(index).then(move |()| seal_copy(member, key));
            copy.map(move |object| (index, object))
        };
        let mut copies: FuturesUnordered<_> = self.buckets.list_voters().map(seal_bucket).collect();
        let quorum_size = self.buckets.get_quorum_size(Mutation::SealOneBucket);
        let (mut seal_count, mut damaged_copies) = (0, Vec::new());
        while seal_count < quorum_size {
            // After a damaged copy, the last bucket may have an intact one.
            let copy = match seal_count + damaged_copies.len() >= quorum_size {
                true => {
                    let runtime = self.buckets.get_runtime();
                    runtime.run_with_timeout(LAST_RESPONSE_TIMEOUT, copies.next()).await.flatten()
                }
                false => copies.next().await,
            };
            let Some((index, object)) = copy else {
                let copy =
                    damaged_copies.into_iter().max_by_key(|c: &SlotObject| c.summary.is_some());
                return copy.ok_or_else(|| ObjectError::Missing(key.clone()));
            };
            match object.content {
                Some(SlotContent::Batch(_)) => return Ok(object),
                Some(SlotContent::Seal) => {
                    seal_count += 1;
                    self.voter_indexes.lock().insert(index);
                }
                None => damaged_copies.push(object),
            }
        }
        Ok(SlotObject::SEAL)
    }

    /// Saves the requests to the other buckets. Returns `None` unless one has an intact batch.
    async fn read_listed_batch(&self, key: &str, listed: ListedSlot) -> Option<SlotObject> {
        // No shard serves before the seal, so each slot is a flow of its own, and passes the queued replays.
        let fairness_key = self.buckets.get_runtime().generate_random_u64();
        let read_copy = |Member { store, .. }| async move {
            let object =
                store.with_fairness_key(fairness_key).get_sized(key, None, listed.size).await;
            let object = object.map(|object| SlotObject::decode(&object.bytes));
            let batch = object.filter(|object| object.get_batch().is_some());
            batch.ok_or_else(|| ObjectError::Missing(key.to_owned()))
        };
        self.buckets.read_any_copy(key, Some(listed.member_index), true, read_copy).await.ok()
    }
}

/// Seals the slot in one bucket unless it is filled, and returns what it then holds.
async fn seal_copy(member: &Member, key: &str) -> SlotObject {
    let mut object = SlotObject::default();
    for _ in 0..DAMAGED_SLOT_READ_COUNT {
        object = match member
            .store
            .put_if(key, SlotContent::Seal.encode(), PutCondition::Absent)
            .await
        {
            PutOutcome::Stored(_) => SlotObject::SEAL,
            PutOutcome::Superseded(stored) => {
                SlotObject::decode(&stored.map(|o| o.bytes).unwrap_or_default())
            }
        };
        if object.content.is_some() {
            break;
        }
    }
    object
}
