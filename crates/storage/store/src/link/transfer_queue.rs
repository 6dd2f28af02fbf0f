//! Limits the bytes of the transfers in flight, and decides which waiting transfer is next.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::TrafficClass;

/// A transfer's virtual start time and its sequence number.
type Position = (u64, u64);

/// Start-time fair queueing. A flow is a class and a fairness key, and has the weight of its class.
#[derive(Default)]
struct QueueState {
    limit: u64,
    bytes_in_flight: u64,
    virtual_time: u64,
    next_sequence_number: u64,
    /// Only those after `virtual_time` matter.
    flow_end_times: BTreeMap<(TrafficClass, u64), u64>,
    waiters: BTreeMap<Position, (u64, oneshot::Sender<()>)>,
}

impl QueueState {
    /// Admits while any room is left, so that a transfer that exceeds `limit` runs too.
    fn admit_waiters(&mut self) {
        while self.bytes_in_flight < self.limit
            && let Some(((start_time, _), (size, sender))) = self.waiters.pop_first()
        {
            self.virtual_time = start_time;
            self.bytes_in_flight += size;
            sender.send(()).unwrap_or_default();
        }
        if self.waiters.is_empty() {
            self.flow_end_times.clear();
        } else if self.flow_end_times.len() > 2 * self.waiters.len() {
            self.flow_end_times.retain(|_, end_time| *end_time > self.virtual_time);
        }
    }
}

#[derive(Default)]
pub(crate) struct TransferQueue(Mutex<QueueState>);

/// Counts a transfer's bytes until it is dropped.
pub(crate) struct TransferPermit<'a> {
    queue: &'a TransferQueue,
    position: Position,
    size: u64,
}

impl TransferQueue {
    pub fn get_bytes_in_flight(&self) -> u64 {
        self.0.lock().bytes_in_flight
    }

    pub fn get_waiting_count(&self) -> usize {
        self.0.lock().waiters.len()
    }

    pub fn set_limit(&self, limit: u64) {
        let mut state = self.0.lock();
        state.limit = limit;
        state.admit_waiters();
    }

    pub async fn acquire_permit(
        &self,
        class: TrafficClass,
        fairness_key: u64,
        size: u64,
    ) -> TransferPermit<'_> {
        let (sender, receiver) = oneshot::channel();
        let permit = {
            let state = &mut *self.0.lock();
            let end_time = state.flow_end_times.entry((class, fairness_key)).or_default();
            let position = (state.virtual_time.max(*end_time), state.next_sequence_number);
            *end_time = position.0 + size / class.get_weight();
            state.next_sequence_number += 1;
            state.waiters.insert(position, (size, sender));
            state.admit_waiters();
            TransferPermit { queue: self, position, size }
        };
        receiver.await.unwrap_or_default();
        permit
    }
}

impl Drop for TransferPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        if state.waiters.remove(&self.position).is_none() {
            state.bytes_in_flight -= self.size;
        }
        state.admit_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;
    use crate::TrafficClass::{Awaited, Deferrable};

    /// Queues `flows` in order, and returns the fairness keys in the order of admission.
    fn list_admissions(flows: &[(TrafficClass, u64)]) -> Vec<u64> {
        let queue = &TransferQueue::default();
        let acquire = |&(class, key)| async move {
            drop(queue.acquire_permit(class, key, 1 << 20).await);
            key
        };
        let mut transfers: FuturesUnordered<_> = flows.iter().map(acquire).collect();
        assert_eq!(transfers.next().now_or_never(), None);
        queue.set_limit(1);
        futures::executor::block_on(transfers.collect())
    }

    #[test]
    fn databases_alternate() {
        let keys = list_admissions(&[1, 1, 1, 1, 2, 2].map(|key| (Awaited, key)));
        assert_eq!(keys, [1, 2, 1, 2, 1, 1]);
    }

    #[test]
    fn deferrable_transfer_yields_and_does_not_starve() {
        let keys = list_admissions(&[[(Deferrable, 0); 40], [(Awaited, 1); 40]].concat());
        assert_eq!(keys[..35], [&[0][..], &[1; 32], &[0, 1]].concat());
    }

    #[test]
    fn bytes_count_until_the_permit_is_dropped() {
        let queue = TransferQueue::default();
        queue.set_limit(100);
        let permit = queue.acquire_permit(Awaited, 0, 500).now_or_never().unwrap();
        assert!(queue.acquire_permit(Awaited, 0, 1).now_or_never().is_none());
        assert_eq!((queue.get_bytes_in_flight(), queue.get_waiting_count()), (500, 0));
        drop(permit);
        assert_eq!(queue.get_bytes_in_flight(), 0);
    }
}
