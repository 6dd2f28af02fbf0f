//! Reads ranges of segments and slots for many shards, with few requests and few connections.
//!
//! Reads wait in order for a permit, and each request also takes the waiting ranges next to its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::LogBucketId;
use flotilla_runtime::Pool;
use flotilla_store::{ObjectError, Store};
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::quorum::{Member, run_until};

/// Ranges that are at most this far apart are read in one request. The gap holds the records of other
/// nodes' shards, so a larger one would multiply the bytes of a takeover.
const MAX_GAP_BYTES: u64 = 4 << 10;
const MAX_REQUEST_BYTES: u64 = 1 << 20;
/// More would open connections and touch fresh memory, which costs more than the round trips it saves.
const MAX_CONCURRENT_READS: usize = 96;

/// A key, and the start and end of a range in its object.
type ObjectRange = (Arc<str>, u64, u64);
type Waiters = Vec<oneshot::Sender<Result<Bytes, ObjectError>>>;

/// One reader for each bucket.
pub(crate) struct RangeReaders {
    pub main: Arc<RangeReader>,
    log_buckets: Mutex<BTreeMap<LogBucketId, Arc<RangeReader>>>,
}

impl RangeReaders {
    pub fn new(main_store: Store) -> Self {
        Self { main: Arc::new(RangeReader::new(main_store)), log_buckets: Mutex::default() }
    }

    pub fn get_reader(&self, member: Member) -> Arc<RangeReader> {
        let Some(id) = member.get_id() else { return self.main.clone() };
        let create_reader = || Arc::new(RangeReader::new(member.store));
        self.log_buckets.lock().entry(id).or_insert_with(create_reader).clone()
    }
}

pub(crate) struct RangeReader {
    store: Store,
    permits: Arc<Semaphore>,
    waiting: Mutex<BTreeMap<ObjectRange, Waiters>>,
}

/// Withdraws a cancelled read.
struct WaitGuard<'a> {
    reader: &'a RangeReader,
    range: ObjectRange,
    receiver: oneshot::Receiver<Result<Bytes, ObjectError>>,
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.receiver.close();
        let mut waiting = self.reader.waiting.lock();
        if waiting.get(&self.range).is_some_and(|waiters| waiters.iter().all(|w| w.is_closed())) {
            waiting.remove(&self.range);
        }
    }
}

impl RangeReader {
    fn new(store: Store) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
        Self { store, permits, waiting: Mutex::default() }
    }

    /// Returns no bytes if the object ends before `range` does. A request also takes one of
    /// `caller_permits`.
    pub async fn read_range(
        &self,
        key: &str,
        range: Range<u64>,
        caller_permits: &Semaphore,
    ) -> Result<Bytes, ObjectError> {
        let (sender, receiver) = oneshot::channel();
        let range = (key.into(), range.start, range.end);
        self.waiting.lock().entry(range.clone()).or_default().push(sender);
        let mut guard = WaitGuard { reader: self, range, receiver };
        let permits =
            async { (caller_permits.acquire().await, self.permits.clone().acquire_owned().await) };
        let result = match select(&mut guard.receiver, pin!(permits)).await {
            Either::Left((result, _)) => result,
            Either::Right(((_caller_permit, permit), receiver)) => {
                let group = take_adjacent_ranges(&mut self.waiting.lock(), &guard.range);
                let read = read_adjacent_ranges(self.store.clone(), group);
                self.store.get_runtime().spawn(Pool::Background, async move {
                    read.await;
                    drop(permit);
                });
                receiver.await
            }
        };
        // The sender is dropped only when the runtime is cancelled, which ends this task too.
        let Ok(result) = result else { return std::future::pending().await };
        result
    }
}

/// Removes `range` and its neighbours from `waiting`. Returns nothing if a request has it already.
fn take_adjacent_ranges<T>(
    waiting: &mut BTreeMap<ObjectRange, T>,
    range: &ObjectRange,
) -> BTreeMap<ObjectRange, T> {
    let mut group = BTreeMap::from_iter(waiting.remove_entry(range));
    let (_, mut start, mut end) = *range;
    while !group.is_empty() {
        let is_adjacent = |(key, other_start, other_end): &&ObjectRange| {
            *key == range.0
                && start.max(*other_start).saturating_sub(end.min(*other_end)) <= MAX_GAP_BYTES
                && end.max(*other_end) - start.min(*other_start) <= MAX_REQUEST_BYTES
        };
        let neighbours = [waiting.range(range..).next(), waiting.range(..range).next_back()];
        let neighbour =
            neighbours.into_iter().flatten().map(|entry| entry.0).find(is_adjacent).cloned();
        let Some(neighbour) = neighbour else { break };
        (start, end) = (start.min(neighbour.1), end.max(neighbour.2));
        group.extend(waiting.remove_entry(&neighbour));
    }
    group
}

/// Copies the ranges out of the response, whose memory the next request can then reuse.
async fn read_adjacent_ranges(store: Store, mut group: BTreeMap<ObjectRange, Waiters>) {
    let Some((key, first, _)) = group.keys().next().cloned() else { return };
    let last = group.keys().map(|(.., end)| *end).max().unwrap_or(first);
    store.pace_download(last - first).await;
    // A dead bucket would be asked forever.
    let cancellation = async {
        for waiter in group.values_mut().flatten() {
            waiter.closed().await;
        }
    };
    let Some(object) = run_until(store.get(&key, Some(first..last)), cancellation).await else {
        return;
    };
    for ((_, start, end), waiters) in group {
        let copy_range = |bytes: &Bytes| {
            let bytes = bytes.get((start - first) as usize..(end - first) as usize);
            Bytes::copy_from_slice(bytes.unwrap_or_default())
        };
        let bytes = object.as_ref().map(|object| copy_range(&object.bytes));
        let result = bytes.ok_or_else(|| ObjectError::Missing(key.to_string()));
        waiters.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_takes_near_ranges_of_its_object_up_to_the_size_limit() {
        let ranges = [
            ("a", 300, 310),
            ("b", 0, 195),
            ("b", 200, 297),
            ("b", 300, 310),
            ("b", 314, 1100),
            ("b", 1100, 1400),
        ]
        .map(|(key, start_kib, end_kib): (_, u64, u64)| {
            (Arc::from(key), start_kib << 10, end_kib << 10)
        });
        let mut waiting = BTreeMap::from(ranges.clone().map(|range| (range, ())));
        assert!(take_adjacent_ranges(&mut waiting, &ranges[3]).keys().eq(&ranges[2..5]));
        assert!(take_adjacent_ranges(&mut waiting, &ranges[2]).is_empty());
        assert!(waiting.keys().eq([&ranges[0], &ranges[1], &ranges[5]]));
    }
}
