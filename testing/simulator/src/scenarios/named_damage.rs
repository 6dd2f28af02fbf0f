//! Damage that must give a prompt error with the object's key, and neither a timeout nor an older database.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::get_database_name;
use flotilla_format::ShardId;
use flotilla_format::keys::{format_log_prefix, format_manifest_key, format_node_key};
use flotilla_node::{ErrorCode, ListQuery};

use super::damaged_objects::execute_sql;
use super::script::wait_for_match;
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::{run_with_timeout, sleep};
use crate::failure::{Failure, require};
use crate::faults::seal_from_outside;

const ERROR_TIMEOUT: Duration = Duration::from_secs(5);
const CORRUPT_BYTES: Bytes = Bytes::from_static(b"not an object");

async fn start_cluster(mut config: ClusterConfig) -> Result<Rc<Cluster>, Failure> {
    config.workload = config.workload.with_single_request_operations();
    let cluster = Cluster::new(config);
    cluster.store.profile.lock().stall_probability = 0.0;
    cluster.start_machines(cluster.machines.len()).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    sleep(Duration::from_secs(4)).await;
    Ok(cluster)
}

/// Requires that a read of database 0 fails with an error that contains `key`.
async fn require_storage_error(cluster: &Cluster, key: &str) -> Result<(), Failure> {
    let name = get_database_name(0).parse().expect("the name is valid");
    let result = run_with_timeout(ERROR_TIMEOUT, execute_sql(cluster, &name, "SELECT 1")).await;
    let is_expected = |message: &str| message.contains("StorageError") && message.contains(key);
    require(matches!(&result, Some(Err(message)) if is_expected(message)), || {
        format!("a read has the result {result:?}, expected a storage error with {key}")
    })
}

/// A node with a corrupt record is killed. Its shards must serve again once the record is restored.
pub async fn run_damaged_node_record() -> Result<(), Failure> {
    let cluster = start_cluster(ClusterConfig::new(3, 6, 6)).await?;
    cluster.write_all_databases(Target::Any).await?;
    let owner = cluster.find_owner(0)?;
    owner.machine.kill();
    let key = format_node_key(owner.incarnation);
    let intact_bytes = cluster.store.get_object(&key).map(|object| object.bytes);
    cluster.store.replace_object(&key, Some(CORRUPT_BYTES));
    sleep(Duration::from_secs(1)).await;
    for _ in 0..4 {
        require_storage_error(&cluster, &key).await?;
    }
    cluster.store.replace_object(&key, intact_bytes);
    sleep(ERROR_TIMEOUT).await;
    cluster.write_all_databases(Target::Any).await?;
    cluster.workload.read_back(&cluster.create_client(Target::Any)).await;
    cluster.check_history()
}

/// One shard cannot be loaded, and each node is asked for the list of databases.
pub async fn run_listing_beside_damage() -> Result<(), Failure> {
    let cluster = start_cluster(ClusterConfig::new(3, 6, 6)).await?;
    cluster.machines.iter().for_each(|machine| machine.kill());
    let key = format_manifest_key(ShardId(3));
    cluster.store.replace_object(&key, Some(CORRUPT_BYTES));
    cluster.start_machines(3).await?;
    for machine in &cluster.machines {
        let query = ListQuery::default();
        let listing = machine.send_request(async |node| node.list_databases(query).await.err());
        let error = run_with_timeout(ERROR_TIMEOUT, listing).await.and_then(Result::ok).flatten();
        let is_expected = error.as_ref().is_some_and(|error| {
            error.code == ErrorCode::StorageError && error.message.contains(&key)
        });
        require(is_expected, || format!("a listing has the error {error:?}, expected {key}"))?;
    }
    Ok(())
}

/// A node is killed `idle_time` after its last commits, whose batches are deleted before the seal.
pub async fn run_deleted_log_end(idle_time: Duration) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 2, 2);
    config.node.segment_period = Duration::from_secs(3600);
    config.node.snapshot_period = Duration::from_secs(3600);
    let cluster = start_cluster(config).await?;
    let prefix = format_log_prefix(cluster.find_owner(0)?.incarnation);
    // The commits directly follow a regular heartbeat, so the next regular one is a second away.
    sleep(Duration::from_secs(3)).await;
    wait_for_match(&cluster.observe_store(|r| r.is_request_for(Method::Put, "heartbeats/")))
        .await?;
    let earlier_count = cluster.store.list_objects(&prefix).len();
    for _ in 0..3 {
        cluster.write_all_databases(Target::Any).await?;
    }
    sleep(idle_time).await;
    cluster.machines[0].kill();
    sleep(Duration::from_secs(1)).await;
    let entries = cluster.store.list_objects(&prefix).split_off(earlier_count);
    let batches: Vec<_> = (entries.into_iter())
        .map(|entry| (cluster.store.get_object(&entry.key).map(|o| o.bytes), entry.key))
        .collect();
    batches.iter().for_each(|(_, key)| cluster.store.replace_object(key, None));
    cluster.start_machines(1).await?;
    require_storage_error(&cluster, &prefix).await?;

    batches.into_iter().for_each(|(bytes, key)| cluster.store.replace_object(&key, bytes));
    cluster.run_repair().await;
    sleep(ERROR_TIMEOUT).await;
    cluster.workload.read_back(&cluster.create_client(Target::Any)).await;
    cluster.check_history()
}

/// The first `damaged_count` GETs of a killed node's last batch return zeros, although the object is intact.
pub async fn run_damaged_responses_during_seal(damaged_count: usize) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.node.segment_period = Duration::from_secs(3600);
    let cluster = start_cluster(config).await?;
    let owner = cluster.find_owner(0)?;
    cluster.write_all_databases(Target::Any).await?;
    sleep(Duration::from_millis(100)).await;
    owner.machine.kill();
    sleep(Duration::from_secs(1)).await;
    let entry = cluster.store.list_objects(&format_log_prefix(owner.incarnation)).pop();
    let key = entry.expect("the write has a batch").key;
    let bytes = cluster.store.get_object(&key).expect("it is listed").bytes;
    let (store, mut read_count) = (cluster.store.clone(), 0);
    let reads = cluster.intercept_store(Phase::Request, Effect::Delay(Duration::ZERO), move |r| {
        let is_match = r.method == Method::Get && r.key == key;
        if is_match {
            read_count += 1;
            let is_damaged = read_count <= damaged_count;
            let content = if is_damaged { vec![0; bytes.len()].into() } else { bytes.clone() };
            store.replace_object(&key, Some(content));
        }
        is_match
    });
    seal_from_outside(&cluster, owner.incarnation).await;
    require(reads.get_match_count() > damaged_count, || "the sealer gave up early".to_owned())?;
    cluster.verify().await
}

/// Like `run_deleted_log_end`, but no heartbeat has recorded the last commits. Only the node's peers know of them.
pub async fn run_deleted_log_end_beside_peers() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 3, 3);
    config.node.segment_period = Duration::from_secs(3600);
    let cluster = start_cluster(config).await?;
    let owner = cluster.find_owner(0)?;
    let prefix = format_log_prefix(owner.incarnation);
    let heartbeats = cluster.hold_requests(owner.index, Method::Put, "heartbeats/");
    let earlier_count = cluster.store.list_objects(&prefix).len();
    cluster.write_all_databases(Target::Any).await?;
    sleep(Duration::from_millis(150)).await;
    owner.machine.kill();
    heartbeats.discard_messages();
    for entry in cluster.store.list_objects(&prefix).split_off(earlier_count) {
        cluster.store.replace_object(&entry.key, None);
    }
    sleep(Duration::from_secs(1)).await;
    require_storage_error(&cluster, &prefix).await
}
