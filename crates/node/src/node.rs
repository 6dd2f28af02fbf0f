use std::sync::Arc;

use async_trait::async_trait;
use flotilla_format::ClusterRecord;
use flotilla_pages::CacheDevice;
use flotilla_peer::{Message, MessageHandler, Transport};
use flotilla_runtime::Runtime;
use flotilla_store::StoreBackends;

use crate::{ClusterStatus, DatabaseInfo, NodeConfig, NodeError, Reply, Request};

/// What a node needs from its process. Successive incarnations use the same services.
#[derive(Clone)]
pub struct NodeServices {
    pub runtime: Runtime,
    pub store: StoreBackends,
    pub transport: Arc<dyn Transport>,
    pub cache_device: Arc<dyn CacheDevice>,
    pub cluster: ClusterRecord,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(pub String);

/// Checks that the store enforces conditional writes, and returns the cluster's record. An empty
/// prefix is initialized with `shard_count` shards.
pub async fn open_cluster(
    _runtime: &Runtime,
    _store: &StoreBackends,
    _shard_count: u32,
) -> Result<ClusterRecord, StartError> {
    todo!()
}

/// One incarnation. After it has stopped, the process starts another one.
pub struct Node {}

impl Node {
    /// Registers a new incarnation, waiting for the store if necessary, and joins the cluster in the
    /// background. Pass peer messages to the result from then on.
    pub async fn start(_services: NodeServices, _config: NodeConfig) -> Arc<Self> {
        todo!()
    }

    /// Executes `request` on the owner of its database. Dropping the future is safe.
    pub async fn execute(self: &Arc<Self>, _request: Request) -> Result<Reply, NodeError> {
        todo!()
    }

    /// Returns all databases of the cluster, sorted by name.
    pub async fn list_databases(self: &Arc<Self>) -> Result<Vec<DatabaseInfo>, NodeError> {
        todo!()
    }

    pub fn get_status(&self) -> ClusterStatus {
        todo!()
    }

    /// Returns whether the node has joined, is not draining, and reaches the store and its peers.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    /// Moves all shards to other nodes. The node still forwards requests afterwards.
    pub async fn drain(self: &Arc<Self>) {
        todo!()
    }

    /// Seals this incarnation and stops it. Call it after `drain`, once no request is in progress.
    pub async fn leave(self: &Arc<Self>) {
        todo!()
    }

    /// Waits until the incarnation has been fenced or has left. All its requests have then failed.
    pub async fn wait_until_stopped(&self) {
        todo!()
    }
}

#[async_trait]
impl MessageHandler for Node {
    async fn handle_message(&self, _request: Message) -> Message {
        todo!()
    }
}
