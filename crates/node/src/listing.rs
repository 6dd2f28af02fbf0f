//! Lists all databases by asking every member for those of its shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::ShardId;
use flotilla_runtime::Pool;
use flotilla_shard::Shard;
use futures::future::{join, join_all};

use crate::errors::report_unavailability;
use crate::execution::describe_database;
use crate::protocol::PeerRequest;
use crate::{DatabaseInfo, Node, NodeError};

const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

type Listing = BTreeMap<ShardId, Vec<DatabaseInfo>>;

impl Node {
    /// Returns all databases of the cluster, sorted by name.
    pub async fn list_databases(self: &Arc<Self>) -> Result<Vec<DatabaseInfo>, NodeError> {
        let listing =
            self.runtime.run_until_dropped(Pool::Background, self.clone().list_all_shards());
        let listing = self.runtime.run_with_timeout(self.config.request_timeout, listing);
        let databases = self.runtime.run_until_cancelled(listing).await.flatten();
        databases.ok_or_else(|| report_unavailability("some shards have no reachable owner"))
    }

    async fn list_all_shards(self: Arc<Self>) -> Vec<DatabaseInfo> {
        let mut listing = Listing::new();
        loop {
            let peers = self.cluster.get_peers();
            let calls = peers.iter().map(|peer| async {
                let call = self.cluster.call::<()>(peer, &PeerRequest::ListDatabases, Bytes::new());
                let (_, body) = self.runtime.run_with_timeout(MEMBER_TIMEOUT, call).await?.ok()?;
                postcard::from_bytes::<Listing>(&body).ok()
            });
            let (own_listing, peer_listings) = join(self.list_own_shards(), join_all(calls)).await;
            listing.extend(peer_listings.into_iter().flatten().chain([own_listing]).flatten());
            if listing.len() == self.shard_count as usize {
                let mut databases: Vec<_> = listing.into_values().flatten().collect();
                databases.sort_unstable_by(|left, right| left.name.cmp(&right.name));
                return databases;
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    pub(crate) async fn encode_own_listing(self: &Arc<Self>) -> Bytes {
        let node = self.clone();
        let encoding =
            async move { postcard::to_vec(&node.list_own_shards().await).unwrap_or_default() };
        self.runtime.run_until_dropped(Pool::Background, encoding).await.into()
    }

    async fn list_own_shards(&self) -> Listing {
        let (log, owner) = (&self.context.log, &self.config.peer_address);
        let ticket = log.begin_read();
        let list_shard = |shard: Arc<Shard>| {
            let databases = shard.list_databases().into_iter();
            let infos =
                databases.map(|(name, view)| describe_database(name, owner, &view)).collect();
            shard.is_serving().then_some((shard.id, infos))
        };
        let listing = self.shards.get_all().into_iter().filter_map(list_shard).collect();
        join(log.wait_until_durable(log.get_last_lsn()), log.confirm_read(ticket)).await;
        listing
    }
}
