//! What a shard holds and writes when it stops on a node whose snapshots are behind.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::OperationKind;
use flotilla_node::{ListQuery, NodeConfig, Operation};
use futures::future::{join, join_all};
use parking_lot::Mutex;

use super::damaged_objects::execute_sql;
use super::script::{require_success, run_script, wait_for_match};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::{run_with_timeout, sleep, start_task};
use crate::failure::{Failure, require};

/// A node's write budget is full. In every shard, writes wait for it and reads wait for the store. A new node must
/// get shards, and their move must free the budget although the reads still refer to them.
pub async fn run_move_at_full_budget() -> Result<(), Failure> {
    const TIMEOUT: Duration = Duration::from_secs(8);
    let mut config = ClusterConfig::new(2, 4, 64);
    config.node = NodeConfig {
        max_backlog_bytes: 4 << 20,
        disk_cache_bytes: 0,
        snapshot_period: Duration::from_secs(5),
        ..config.node
    };
    config.workload = config.workload.with_single_request_operations();
    let cluster = Cluster::new(config);
    cluster.start_machines(1).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    let mut cold_names = Vec::new();
    for index in 0..32 {
        let operation = Operation::Create { max_size_bytes: None };
        let creation = create_request(&format!("cold-{index}"), operation, Bytes::new());
        let name = creation.database.clone();
        cluster.send_request(Target::Any, 0, creation).await.map_err(|error| error.message)?;
        execute_sql(&cluster, &name, "CREATE TABLE t AS SELECT randomblob(40000)").await?;
        cold_names.push(name);
    }
    sleep(2 * cluster.config.node.snapshot_period).await;

    let held_snapshots = cluster.hold_requests(0, Method::Put, "layers/");
    let start_writes =
        || start_task(cluster.run_on_all_databases(Target::Only(0), OperationKind::Write));
    while run_with_timeout(Duration::from_millis(500), start_writes()).await.is_some() {}
    let waiting_writes = start_writes();
    let held_downloads = cluster.hold_requests(0, Method::Get, "layers/");
    let reads =
        join_all(cold_names.iter().map(|name| execute_sql(&cluster, name, "SELECT * FROM t")));
    let join_node = async {
        wait_for_match(&held_downloads).await?;
        cluster.machines[1].start();
        let outcomes = run_with_timeout(TIMEOUT, waiting_writes).await;
        let moved_count = cluster.machines[1].get_shard_count();
        drop((held_snapshots, held_downloads));
        outcomes.ok_or_else(|| {
            Failure::from(format!(
                "writes waited for {TIMEOUT:?}, while {moved_count} shards moved"
            ))
        })
    };
    let (outcomes, _) = join(join_node, reads).await;
    cluster.verify().await?;
    require_success("a waiting write", outcomes?)
}

/// The last node shuts down while a snapshot hangs. Its last snapshot waits behind that one, and must not start
/// once the shard has stopped, which frees the shard's contents.
pub async fn run_shutdown_during_snapshot() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 4);
    config.node.snapshot_period = Duration::from_secs(1);
    run_script(config, async |cluster| {
        let pack_keys = Arc::new(Mutex::new(BTreeSet::new()));
        let observed_keys = pack_keys.clone();
        let held_snapshots =
            cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
                let is_pack = request.is_real_upload("layers/");
                observed_keys.lock().extend(is_pack.then(|| request.key.clone()));
                is_pack
            });
        cluster.write_all_databases(Target::Any).await?;
        wait_for_match(&held_snapshots).await?;
        cluster.machines[0].shut_down().await;
        let pack_keys = pack_keys.lock().clone();
        require(pack_keys.len() == 1, || format!("the stopped shard has uploaded {pack_keys:?}"))
    })
    .await
}

/// The only node has released its shards, and still answers requests. A listing must fail at once, since the exit
/// waits for it.
pub async fn run_listing_during_last_drain() -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 4, 4), async |cluster| {
        let listing = cluster.machines[0].send_request(async |node| {
            node.drain().await;
            let listing = node.list_databases(ListQuery::default());
            run_with_timeout(Duration::from_secs(1), listing).await?.err()
        });
        let error = listing.await.ok().flatten();
        cluster.machines[0].shut_down().await;
        cluster.start_machines(1).await?;
        let is_expected =
            error.as_ref().is_some_and(|error| error.message.contains("shutting down"));
        require(is_expected, || format!("the listing has the error {error:?}"))
    })
    .await
}
