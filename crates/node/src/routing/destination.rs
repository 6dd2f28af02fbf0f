//! Where the requests for a shard go, and a wake-up for each shard when that changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_cluster::{Cluster, Member, Route};
use flotilla_format::{IncarnationId, ShardId};
use flotilla_runtime::CancellationToken;
use flotilla_shard::{OwnedShards, Shard};
use parking_lot::Mutex;

pub(super) enum Destination {
    Local(Arc<Shard>),
    /// The owner that the route names, or else the member that should claim the shard.
    Peer(Arc<Member>, Route),
    /// This node should claim the shard, or is moving it.
    Claim,
    /// The route names an incarnation of which this node has not heard.
    Unknown(IncarnationId),
    None,
}

/// Equal for two destinations if an attempt at the second would only repeat one at the first.
pub(super) type DestinationKey =
    (std::mem::Discriminant<Destination>, Option<IncarnationId>, Route);

impl Destination {
    pub fn get_key(&self) -> DestinationKey {
        let (node, route) = match self {
            Self::Local(shard) => (None, Route { epoch: shard.epoch, owner: None }),
            Self::Peer(member, route) => (Some(member.incarnation), *route),
            Self::Unknown(owner) => (Some(*owner), Route::default()),
            Self::Claim | Self::None => (None, Route::default()),
        };
        (std::mem::discriminant(self), node, route)
    }
}

pub(super) struct Destinations {
    cluster: Arc<Cluster>,
    shards: Arc<OwnedShards>,
    /// For each shard that has had a waiting request, the token that the next change cancels.
    change_tokens: Mutex<BTreeMap<ShardId, (DestinationKey, CancellationToken)>>,
}

impl Destinations {
    pub fn new(cluster: Arc<Cluster>, shards: Arc<OwnedShards>) -> Self {
        Self { cluster, shards, change_tokens: Mutex::default() }
    }

    pub fn find_local_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.get(id).filter(|shard| shard.is_serving())
    }

    pub fn find_destination(&self, id: ShardId) -> Destination {
        if let Some(shard) = self.find_local_shard(id) {
            return Destination::Local(shard);
        }
        let view = self.cluster.get_view();
        let route = view.get_route(id);
        let member = match route.owner.filter(|owner| !view.is_sealed(*owner)) {
            Some(owner) => view.get_member(owner).ok_or(Destination::Unknown(owner)),
            None => view.find_preferred_member(id).ok_or(Destination::None),
        };
        match member {
            Ok(member) if member.incarnation == self.cluster.own.incarnation => Destination::Claim,
            Ok(member) => Destination::Peer(member.clone(), route),
            Err(destination) => destination,
        }
    }

    /// Returns a token that is cancelled once the destination of shard `id` differs from `key`, or
    /// `None` if it differs already.
    pub fn watch_destination(&self, id: ShardId, key: DestinationKey) -> Option<CancellationToken> {
        let mut tokens = self.change_tokens.lock();
        if self.find_destination(id).get_key() != key {
            return None;
        }
        let entry = tokens.entry(id).or_insert_with(|| (key, CancellationToken::new()));
        if entry.0 != key {
            std::mem::replace(entry, (key, CancellationToken::new())).1.cancel();
        }
        Some(entry.1.clone())
    }

    /// Wakes the requests of the shards whose destination has changed.
    pub fn wake_requests(&self) {
        let mut tokens = self.change_tokens.lock();
        let changed =
            tokens.extract_if(.., |id, (key, _)| self.find_destination(*id).get_key() != *key);
        let changed: Vec<_> = changed.collect();
        drop(tokens);
        changed.into_iter().for_each(|(_, (_, token))| token.cancel());
    }
}
