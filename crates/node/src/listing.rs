//! Lists databases by asking every member for those of its shards.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{DatabaseName, ShardId};
use flotilla_runtime::Pool;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};

use crate::errors::report_unavailability;
use crate::execution::describe_database;
use crate::protocol::PeerRequest;
use crate::{DatabaseInfo, Node, NodeError};

const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// What a member lists beyond twice its share of a page, so that short pages are rare.
const SURPLUS_DATABASE_COUNT: usize = 32;

/// Selects databases in the order of their names.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    pub after: Option<DatabaseName>,
    pub limit: Option<NonZeroU32>,
}

pub struct DatabasePage {
    pub databases: Vec<DatabaseInfo>,
    /// `ListQuery::after` of the next page, unless this is the last one.
    pub next: Option<DatabaseName>,
}

#[derive(Default, Serialize, Deserialize)]
struct Listing {
    shards: BTreeMap<ShardId, Vec<DatabaseInfo>>,
    /// Databases with a greater name may be missing from `shards`.
    last_name: Option<DatabaseName>,
}

impl Listing {
    fn merge_listing(&mut self, other: Self) {
        self.shards.extend(other.shards);
        self.last_name = self.last_name.take().into_iter().chain(other.last_name).min();
    }

    /// Keeps the first `max_count` databases that are not beyond `last_name`.
    fn truncate_databases(&mut self, max_count: usize) {
        let mut names: Vec<_> = self.shards.values().flatten().map(|info| &info.name).collect();
        if names.len() > max_count {
            let last_kept = (*names.select_nth_unstable(max_count - 1).1).clone();
            self.last_name = self.last_name.take().into_iter().chain([last_kept]).min();
        }
        if let Some(last_name) = &self.last_name {
            self.shards.values_mut().for_each(|infos| infos.retain(|info| info.name <= *last_name));
        }
    }
}

impl ListQuery {
    fn get_max_count(&self) -> usize {
        self.limit.unwrap_or(NonZeroU32::MAX).get() as usize
    }
}

impl Node {
    /// Returns databases of the whole cluster. A page may be shorter than the limit.
    pub async fn list_databases(
        self: &Arc<Self>,
        query: ListQuery,
    ) -> Result<DatabasePage, NodeError> {
        let listing =
            self.runtime.run_until_dropped(Pool::Background, self.clone().list_all_shards(query));
        let listing = self.runtime.run_with_timeout(self.config.request_timeout, listing);
        let page = self.runtime.run_until_cancelled(listing).await.flatten();
        page.ok_or_else(|| report_unavailability("some shards have no reachable owner"))?
    }

    async fn list_all_shards(self: Arc<Self>, query: ListQuery) -> Result<DatabasePage, NodeError> {
        let request = PeerRequest::ListDatabases(query.clone());
        let mut listing = Listing::default();
        loop {
            let peers = self.cluster.get_peers();
            let calls = peers.iter().map(|peer| async {
                let call = self.cluster.call::<()>(peer, &request, Bytes::new());
                let (_, body) = self.runtime.run_with_timeout(MEMBER_TIMEOUT, call).await?.ok()?;
                postcard::from_bytes::<Listing>(&body).ok()
            });
            let (own_listing, peer_listings) =
                join(self.list_own_shards(&query), join_all(calls)).await;
            for member_listing in peer_listings.into_iter().flatten().chain([own_listing]) {
                listing.merge_listing(member_listing);
            }
            let mut shards = (0..self.shard_count).map(ShardId);
            let Some(missing_shard) = shards.find(|shard| !listing.shards.contains_key(shard))
            else {
                listing.truncate_databases(query.get_max_count());
                let mut databases: Vec<_> = listing.shards.into_values().flatten().collect();
                databases.sort_unstable_by(|left, right| left.name.cmp(&right.name));
                return Ok(DatabasePage { databases, next: listing.last_name });
            };
            let check = self.find_claim_error(missing_shard);
            if let Some(error) =
                self.runtime.run_with_timeout(MEMBER_TIMEOUT, check).await.flatten()
            {
                return Err(error);
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    pub(crate) async fn encode_own_listing(self: &Arc<Self>, query: ListQuery) -> Bytes {
        let node = self.clone();
        let encoding = async move {
            postcard::to_vec(&node.list_own_shards(&query).await).unwrap_or_default()
        };
        self.runtime.run_until_dropped(Pool::Background, encoding).await.into()
    }

    async fn list_own_shards(&self, query: &ListQuery) -> Listing {
        let (log, owner) = (&self.context.log, &self.config.peer_address);
        let ticket = log.begin_read();
        let shards = self.shards.get_all();
        // Names hash evenly to shards, so a member has a proportional share of any range of names.
        let share_count = query.get_max_count() * shards.len() / self.shard_count as usize;
        let max_count = 2 * share_count + SURPLUS_DATABASE_COUNT;

        // Merges the shards in the order of names, with the next database of each in `heads`.
        let read_next = |index: usize, after: Option<&DatabaseName>| {
            let (name, view) = shards[index].find_next_database(after)?;
            Some((name, (index, view)))
        };
        let mut heads: BTreeMap<_, _> =
            (0..shards.len()).filter_map(|index| read_next(index, query.after.as_ref())).collect();
        let (mut databases, mut last_name) = (vec![Vec::new(); shards.len()], None);
        for count in 1..=max_count {
            let Some((name, (index, view))) = heads.pop_first() else { break };
            heads.extend(read_next(index, Some(&name)));
            last_name = (count == max_count && !heads.is_empty()).then(|| name.clone());
            databases[index].push(describe_database(name, owner, &view));
        }
        let serving_shards = shards.iter().zip(databases).filter(|(shard, _)| shard.is_serving());
        let shards = serving_shards.map(|(shard, databases)| (shard.id, databases)).collect();
        join(log.wait_until_durable(log.get_last_lsn()), log.confirm_read(ticket)).await;
        Listing { shards, last_name }
    }
}
