//! The receiving node's limit on planned moves. Each needs a reservation, which its claim ends, so that
//! several giving nodes neither fill the same gap nor overload the receiver together.

use std::time::Duration;

use super::moves::compute_move_limit;
use crate::Node;

/// Ends the reservation of a move that was abandoned. Other moves rarely take longer.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(8);

impl Node {
    /// Returns how many of `offered_count` shards this node takes.
    pub(crate) fn accept_offer(&self, offered_count: u32) -> u32 {
        let max_shard_count = self.get_mean_shard_count().ceil() as usize;
        self.reserve_moves(offered_count as usize, max_shard_count) as u32
    }

    /// A drain must finish even if the nodes that lack shards are unreachable.
    pub(crate) fn accept_drained_shard(&self) -> bool {
        self.reserve_moves(1, usize::MAX) == 1
    }

    fn reserve_moves(&self, requested_count: usize, max_shard_count: usize) -> usize {
        if !self.cluster.own.is_accepting() {
            return 0;
        }
        let move_limit = compute_move_limit(self.get_mean_shard_count().ceil() as usize);
        let limit = move_limit.min(max_shard_count.saturating_sub(self.shards.get_count()));
        let now = self.runtime.get_monotonic_time();
        let mut reservations = self.ownership.reservations.lock();
        reservations.retain(|time| now < *time + RESERVATION_TIMEOUT);
        let count = requested_count.min(limit.saturating_sub(reservations.len()));
        reservations.extend(std::iter::repeat_n(now, count));
        count
    }
}
