use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_node::{
    BackupOptions, Credential, Node, NodeConfig, NodeError, NodeServices, Operation, Reply,
    Request, open_backup, open_cluster,
};
use flotilla_pages::NoCacheDevice;
use flotilla_peer::{Lane, Message, Transport, TransportError};
use flotilla_runtime::Runtime;

use crate::MemoryStore;

/// Sends nothing, whatever address an input names.
struct RefusingTransport;

#[async_trait]
impl Transport for RefusingTransport {
    async fn call(&self, _: &str, _: Lane, _: Message) -> Result<Message, TransportError> {
        Err(TransportError::Refused)
    }
}

/// Starts the only node of a new cluster. It runs until `runtime` is cancelled.
pub async fn start_node(runtime: &Runtime) -> Arc<Node> {
    let store = MemoryStore::create_backends([]);
    let retention = NodeConfig::new(String::new()).history_retention;
    let services = NodeServices {
        log_buckets: None,
        runtime: runtime.clone(),
        cluster: open_cluster(runtime, &store, 2).await.unwrap(),
        backup: open_backup(runtime, &store, BackupOptions::new(retention)).await.unwrap(),
        store,
        transport: Arc::new(RefusingTransport),
        cache_device: Arc::new(NoCacheDevice),
    };
    let mut config = NodeConfig::new("node".to_owned());
    config.batch_interval = Duration::from_micros(1);
    (config.segment_period, config.snapshot_period) =
        (Duration::from_millis(200), Duration::from_secs(1));
    (config.memory_cache_bytes, config.disk_cache_bytes) = (16 << 20, 0);
    config.engine.statement_timeout = Duration::from_millis(100);
    Node::start(services, config).await
}

/// Executes an operation on the database `a`.
pub async fn execute_request(
    node: &Arc<Node>,
    operation: Operation,
    body: impl Into<Bytes>,
) -> Result<Reply, NodeError> {
    let (database, credential, body) = ("a".parse().unwrap(), Credential::Admin, body.into());
    node.execute(Request { database, credential, idempotency_key: None, operation, body }).await
}
