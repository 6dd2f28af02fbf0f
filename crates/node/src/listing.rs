//! Lists databases by asking every member for those of its shards.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{DatabaseName, ShardId};
use flotilla_runtime::Pool;
use flotilla_shard::DatabaseCursor;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::errors::{report_storage_failure, report_unavailability};
use crate::execution::{describe_database, describe_deletion};
use crate::protocol::PeerRequest;
use crate::{DatabaseInfo, Node, NodeError};

const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// What a member lists beyond twice its share of a page, so that short pages are rare.
const SURPLUS_DATABASE_COUNT: usize = 32;
const MAX_CONCURRENT_SHARDS: usize = 16;

/// Selects databases in the order of their names.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    pub after: Option<DatabaseName>,
    pub prefix: Option<String>,
    pub limit: Option<NonZeroU32>,
    /// Selects the deleted databases that can be undeleted. Several may have one name.
    #[serde(default)]
    pub deleted: bool,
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
    /// Why a serving shard is missing from `shards`.
    error: Option<String>,
}

impl Listing {
    fn merge_listing(&mut self, other: Self) {
        self.shards.extend(other.shards);
        self.error = self.error.take().or(other.error);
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
    fn get_prefix(&self) -> &str {
        self.prefix.as_deref().unwrap_or_default()
    }

    fn get_start(&self) -> Bound<String> {
        match self.after.as_ref().filter(|after| after.as_str() >= self.get_prefix()) {
            Some(after) => Bound::Excluded(after.to_string()),
            None => Bound::Included(self.get_prefix().to_owned()),
        }
    }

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
            if let Some(error) = listing.error.take() {
                return Err(report_storage_failure(error));
            }
            let mut shards = (0..self.shard_count).map(ShardId);
            let Some(missing_shard) = shards.find(|shard| !listing.shards.contains_key(shard))
            else {
                listing.truncate_databases(query.get_max_count());
                let mut databases: Vec<_> = listing.shards.into_values().flatten().collect();
                databases.sort_by(|left, right| left.name.cmp(&right.name));
                return Ok(DatabasePage { databases, next: listing.last_name });
            };
            let has_claimant =
                self.cluster.get_view().find_preferred_member(missing_shard).is_some();
            if !has_claimant && self.cluster.is_draining() {
                return Err(report_unavailability("all nodes are shutting down"));
            }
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

    async fn list_own_deletions(&self, query: &ListQuery) -> Listing {
        let (log, owner) = (&self.context.log, &self.config.peer_address);
        let ticket = log.begin_read();
        let is_selected = |name: &DatabaseName| {
            name.as_str().starts_with(query.get_prefix())
                && query.after.as_ref().is_none_or(|after| name > after)
        };
        let reads = stream::iter(self.shards.get_all())
            .map(|shard| async move { (shard.list_deleted_databases(is_selected).await, shard) });
        let (mut reads, mut listing) =
            (reads.buffer_unordered(MAX_CONCURRENT_SHARDS), Listing::default());
        while let Some((result, shard)) = reads.next().await {
            match result {
                _ if !shard.is_serving() => {}
                Err(error) => listing.error = Some(error.to_string()),
                Ok(databases) => {
                    let start_ms = shard.get_history_start_ms();
                    let infos = databases
                        .iter()
                        .map(|database| describe_deletion(&database.event, owner, start_ms));
                    listing.shards.insert(shard.id, infos.collect());
                }
            }
        }
        listing.truncate_databases(query.get_max_count());
        join(log.wait_until_durable(log.get_last_lsn()), log.confirm_read(ticket)).await;
        listing
    }

    async fn list_own_shards(&self, query: &ListQuery) -> Listing {
        if query.deleted {
            return self.list_own_deletions(query).await;
        }
        let (log, owner) = (&self.context.log, &self.config.peer_address);
        let mut ticket = log.begin_read();
        self.runtime.run_on(Pool::Foreground, self.shards.clone().log_requested_usage()).await;
        let shards = self.shards.get_all();
        // Names hash evenly to shards, so a member has a proportional share of any range of names.
        let share_count = query.get_max_count() * shards.len() / self.shard_count as usize;
        let max_count = 2 * share_count + SURPLUS_DATABASE_COUNT;

        // Merges the shards in the order of names, with the next database of each in `heads`.
        let read_next = async |index: usize, mut cursor: DatabaseCursor| {
            let next = cursor.read_next().await.map_err(|error| (index, error.to_string()))?;
            let next = next.filter(|(name, _)| name.as_str().starts_with(query.get_prefix()));
            Ok(next.map(|(name, view)| (name, (index, view, cursor))))
        };
        let open_cursor =
            |index: usize| DatabaseCursor::new(shards[index].clone(), query.get_start());
        let mut reads =
            join_all((0..shards.len()).map(|index| read_next(index, open_cursor(index)))).await;
        let (mut databases, mut last_name) = (vec![Vec::new(); shards.len()], None);
        let (mut heads, mut errors) = (BTreeMap::new(), BTreeMap::new());
        for count in 0..=max_count {
            for read in reads.drain(..) {
                match read {
                    Ok(head) => heads.extend(head),
                    Err((index, error)) => drop(errors.insert(index, error)),
                }
            }
            if heads.is_empty() {
                last_name = None;
            }
            let Some((name, (index, view, cursor))) =
                heads.pop_first().filter(|_| count < max_count)
            else {
                break;
            };
            reads.push(read_next(index, cursor).await);
            last_name = Some(name.clone());
            databases[index].push(describe_database(
                name,
                owner,
                &view,
                shards[index].get_history_start_ms(),
            ));
        }
        // A block may be missing only because a successor has replaced it.
        if !errors.is_empty() {
            ticket = log.begin_read();
        }
        let mut listing = Listing { last_name, ..Listing::default() };
        for (index, (shard, databases)) in shards.iter().zip(databases).enumerate() {
            match errors.remove(&index) {
                _ if !shard.is_serving() => {}
                Some(error) => listing.error = Some(error),
                None => drop(listing.shards.insert(shard.id, databases)),
            }
        }
        join(log.wait_until_durable(log.get_last_lsn()), log.confirm_read(ticket)).await;
        listing
    }
}
