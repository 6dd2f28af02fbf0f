//! The receiving node's limit on planned moves. A shard is reserved before it moves, so that several
//! giving nodes neither fill the same gap nor overload the receiver together.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::Member;
use flotilla_format::{Epoch, ShardId};
use flotilla_shard::Shard;

use super::moves::compute_move_limit;
use crate::Node;
use crate::protocol::{PeerRequest, ShardOffer};

const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
/// Ends the reservation of a shard that stays with its owner. Moves rarely take longer.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct Reservation {
    /// The epoch of the giving node. A later one ends the reservation, whichever node has claimed it.
    epoch: Epoch,
    expiry_time: Duration,
    /// Only the shards of an offer with databases count toward the move limit.
    has_databases: bool,
}

impl Node {
    /// Returns those of `shards` that `peer` has reserved, or `None` if it does not answer. `shards` is
    /// sorted by load.
    pub(super) async fn request_reservations(
        &self,
        peer: &Member,
        mut shards: Vec<Arc<Shard>>,
    ) -> Option<Vec<Arc<Shard>>> {
        let request = PeerRequest::OfferShards(ShardOffer {
            shards: shards.iter().map(|shard| (shard.id, shard.epoch)).collect(),
            is_drain: self.ownership.drain_start_time.get().is_some(),
            has_databases: shards.iter().any(|shard| !shard.list_databases().is_empty()),
        });
        let call = self.cluster.call::<Vec<ShardId>>(peer, &request, Bytes::new());
        let (reserved_ids, _) = self.runtime.run_with_timeout(OFFER_TIMEOUT, call).await?.ok()?;
        shards.retain(|shard| reserved_ids.contains(&shard.id));
        Some(shards)
    }

    /// The receiving side of `request_reservations`.
    pub(crate) fn accept_offer(&self, offer: &ShardOffer) -> Vec<ShardId> {
        if !self.cluster.own.is_accepting() {
            return Vec::new();
        }
        let fair_count = self.get_fair_shard_count().ceil() as usize;
        let deficit = fair_count.saturating_sub(self.shards.get_count());
        let now = self.runtime.get_monotonic_time();
        let view = self.cluster.get_view();
        let mut reservations = self.ownership.reservations.lock();
        reservations.retain(|id, reservation| {
            now < reservation.expiry_time && view.get_route(*id).epoch <= reservation.epoch
        });
        // A shard is offered again if the reply was late or the move failed.
        for (id, _) in &offer.shards {
            reservations.remove(id);
        }
        let mut count = offer.shards.len();
        if offer.has_databases {
            let move_count = reservations.values().filter(|r| r.has_databases).count();
            count = count.min(compute_move_limit(fair_count).saturating_sub(move_count));
        }
        if !offer.is_drain {
            count = count.min(deficit.saturating_sub(reservations.len()));
        }
        // A node that takes only some shards gets an even sample of their loads, the busiest included.
        let sample = (1..=count).map(|index| offer.shards[index * offer.shards.len() / count - 1]);
        let (expiry_time, has_databases) = (now + RESERVATION_TIMEOUT, offer.has_databases);
        let reserve_shard = |(id, epoch)| {
            reservations.insert(id, Reservation { epoch, expiry_time, has_databases });
            id
        };
        sample.filter(|(id, _)| id.0 < self.shard_count).map(reserve_shard).collect()
    }
}
