//! Work whose client or entry node has gone must not keep what others need.

use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{OperationKind, Outcome, get_database_name};
use flotilla_node::{Credential, Operation, Request, TokenScope};
use futures::future::{join, join_all};

use super::script::{
    measure_duration, require_duration, run_script, wait_for_condition, wait_for_match,
};
use crate::client::{Target, create_request};
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase};
use crate::executor::{sleep, start_task};
use crate::failure::{Failure, require};

/// Exports through one node take all slots of a database's tokens, and that node is killed.
pub async fn run_transfers_of_killed_node() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let owner = cluster.find_owner(0)?.index;
        let scope = TokenScope::IssuedAt { unix_time_ms: u64::MAX };
        let begin_export = async |machine| {
            let credential =
                Credential::Token { is_read_only: true, scope, expiry_time_ms: u64::MAX };
            let request =
                create_request(&get_database_name(0), Operation::BeginExport, Bytes::new());
            cluster.send_request(Target::Only(machine), 0, Request { credential, ..request }).await
        };
        while begin_export(1 - owner).await.is_ok() {}
        require(begin_export(owner).await.is_err(), || "a slot is free".to_owned())?;
        cluster.machines[1 - owner].kill();
        sleep(Duration::from_secs(5)).await;
        begin_export(owner).await.map(drop).map_err(|error| error.message.into())
    })
    .await
}

/// An export has pinned its version and waits for the confirmation of the ownership, while its owner drains.
pub async fn run_export_during_move() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let owner = cluster.find_owner(0)?;
        // A record of its usage at the move would confirm the ownership early.
        let request =
            create_request(&get_database_name(0), Operation::DescribeWithUsage, Bytes::new());
        cluster.send_request(Target::Any, 0, request).await.map_err(|error| error.message)?;
        let confirmations = cluster.hide_node_record(&owner);
        let request = create_request(&get_database_name(0), Operation::BeginExport, Bytes::new());
        let move_shard = async {
            wait_for_match(&confirmations).await?;
            let drain = start_task({
                let machine = owner.machine.clone();
                async move { machine.shut_down().await }
            });
            let has_moved = || cluster.find_owner(0).is_ok_and(|next| next.index != owner.index);
            wait_for_condition("the move", has_moved).await?;
            sleep(Duration::from_millis(100)).await;
            drop(confirmations);
            drain.await;
            Ok::<_, Failure>(())
        };
        let (result, move_result) =
            join(cluster.send_request(Target::Only(owner.index), 0, request), move_shard).await;
        move_result.and(result.map(drop).map_err(|error| error.to_string().into()))
    })
    .await
}

/// The fetches of more cold databases than the store client has permits hang on one node. Its peer then dies.
pub async fn run_takeover_beside_abandoned_fetches() -> Result<(), Failure> {
    const DATABASE_COUNT: usize = 500;
    let mut config = ClusterConfig::new(2, 2, DATABASE_COUNT);
    (config.node.has_standbys, config.node.snapshot_period) = (false, Duration::from_secs(5));
    // The databases stay in their manifests, so a claim needs no pack.
    config.node.catalog_block_bytes = 1 << 30;
    // No claim then prefetches the blocks, which would take the permits of another class.
    config.node.disk_cache_bytes = 0;
    run_script(config, async |cluster| {
        sleep(2 * cluster.config.node.snapshot_period).await;
        for machine in &cluster.machines {
            machine.kill();
            machine.disk.erase();
        }
        let packs = cluster.store.list_objects("layers/");
        let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.method == Method::Get && packs.iter().any(|pack| pack.key == request.key)
        });
        cluster.start_machines(2).await?;
        let is_balanced = || cluster.machines.iter().all(|machine| machine.get_shard_count() == 1);
        wait_for_condition("a shard for each node", is_balanced).await?;
        let failing_owner = cluster.find_owner(0)?;
        let survivor = 1 - failing_owner.index;
        cluster.client_timeout.set(Duration::from_secs(1));
        let cold_indexes =
            (0..DATABASE_COUNT).filter(|index| cluster.get_shard(*index) != cluster.get_shard(0));
        let reads = cold_indexes
            .map(|index| cluster.run_operation(Target::Only(survivor), OperationKind::Read, index));
        let outcomes = join_all(reads).await;
        let failure_count =
            outcomes.iter().filter(|outcome| **outcome != Outcome::Succeeded).count();
        require(failure_count > 200, || format!("only {failure_count} reads have hung"))?;

        cluster.client_timeout.set(Duration::from_secs(60));
        failing_owner.machine.kill();
        let request = create_request(&get_database_name(0), Operation::Describe, Bytes::new());
        let (result, duration) =
            measure_duration(cluster.send_request(Target::Only(survivor), 0, request)).await;
        result.map_err(|error| error.message)?;
        require_duration("the takeover", duration, Duration::from_secs(5))
    })
    .await
}
