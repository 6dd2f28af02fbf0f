//! Copies of a bucket beside the original, and outdated copies of a manifest in place of the current one.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{OperationKind, Outcome, check_history};
use flotilla_format::keys::{
    format_log_prefix, format_manifest_key, format_pack_key, format_watermark_key,
};
use flotilla_format::{Epoch, Manifest, PackId, ShardId, StoredFormat};
use flotilla_node::Operation;
use flotilla_shard::collect_sealed_log;
use flotilla_shard::inspect::find_outdated_manifests;
use flotilla_shard::repair::Repairer;

use super::script::{run_script, wait_for_condition, wait_for_match};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase, Store};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::machine::Machine;

/// Starts a machine that shares the network of `cluster`, but has a copy of its store.
async fn start_machine_on_copy(cluster: &Cluster) -> Result<Rc<Machine>, Failure> {
    let store = Arc::new(Store::default());
    for entry in cluster.store.list_objects("") {
        store.replace_object(&entry.key, cluster.store.get_object(&entry.key).map(|o| o.bytes));
    }
    let ClusterConfig { machine_count, shard_count, node, .. } = cluster.config.clone();
    let network = cluster.network.clone();
    let machine = Rc::new(Machine::new(machine_count, node, shard_count, store, network));
    machine.start();
    wait_for_condition("the start of the node on the copy", || machine.is_ready()).await?;
    Ok(machine)
}

async fn create_databases(machine: &Machine) -> Result<(), Failure> {
    for index in 0..16 {
        let operation = Operation::Create { max_size_bytes: None };
        let request = create_request(&format!("extra-{index}"), operation, Bytes::new());
        let result = machine.send_request(async |node| node.execute(request).await).await;
        require(matches!(result, Ok(Ok(_))), || {
            format!("creation {index} through node {} has the result {result:?}", machine.index)
        })?;
    }
    Ok(())
}

/// A node on a copy of the bucket must form its own cluster, and no request may cross over.
pub async fn run_copied_bucket() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 12, 12), async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        let incarnations = cluster.list_incarnations();
        let copy = start_machine_on_copy(cluster).await?;
        let check_isolation = async {
            sleep(Duration::from_secs(5)).await;
            cluster.write_all_databases(Target::Any).await?;
            // The second creation of a name fails if both nodes reach the same shard.
            create_databases(&copy).await?;
            create_databases(&cluster.machines[0]).await
        };
        let result = check_isolation.await;
        copy.shut_down().await;
        let is_unchanged = cluster.list_incarnations() == incarnations;
        result.and(require(is_unchanged, || "a node of the original was fenced".to_owned()))
    })
    .await
}

/// A node releases a shard with records that are in no snapshot, and its next claim finds the manifest
/// from before the release, which names it as the owner.
pub async fn run_undone_release() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 2, 8);
    config.node.snapshot_period = Duration::from_secs(3600);
    run_script(config, async |cluster| {
        cluster.machines[1].shut_down().await;
        cluster.write_all_databases(Target::Any).await?;
        let manifests = cluster.store.list_objects("shards/").into_iter();
        let manifests: Vec<_> = manifests
            .map(|entry| (cluster.store.get_object(&entry.key).map(|o| o.bytes), entry.key))
            .collect();
        let held_claims = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.machine == 1 && request.is_manifest_write()
        });
        let held_release = cluster.intercept_store(Phase::Response, Effect::Hold, |request| {
            let is_release = || Manifest::decode(&request.body).is_ok_and(|m| m.owner.is_none());
            request.is_request_for(Method::Put, "shards/") && is_release()
        });
        cluster.machines[1].start();
        wait_for_match(&held_release).await?;
        cluster.machines[1].kill();
        held_claims.discard_messages();
        let held_reads = cluster.hold_requests(0, Method::Get, "shards/");
        drop(held_release);
        wait_for_match(&held_reads).await?;
        manifests.into_iter().for_each(|(bytes, key)| cluster.store.replace_object(&key, bytes));
        drop(held_reads);
        cluster.write_all_databases(Target::Only(0)).await
    })
    .await
}

/// The nodes that restart while a manifest is outdated.
#[derive(Clone, Copy, PartialEq)]
pub enum Restart {
    None,
    Receiver,
    All,
    /// The listing of all packs times out.
    AllWithManyPacks,
}

/// The manifest from before a move names the giver. No node may load the shard from it, since the
/// receiver's log has later commits. Those must return with the latest manifest.
pub async fn run_undone_move(restart: Restart) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 2, 8);
    config.node.snapshot_period = Duration::from_secs(3600);
    config.workload = config.workload.with_single_request_operations();
    let cluster = Cluster::new(config);
    cluster.start_machines(1).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    let get_key = |database| format_manifest_key(cluster.get_shard(database));
    let read_manifest = |database| cluster.store.get_object(&get_key(database)).map(|o| o.bytes);
    let manifests: Vec<_> = (0..8).map(read_manifest).collect();
    cluster.start_machines(2).await?;
    wait_for_condition("a move", || cluster.machines[1].get_shard_count() == 1).await?;
    cluster.write_all_databases(Target::Any).await?;
    let is_moved = |database: &usize| cluster.find_owner(*database).is_ok_and(|o| o.index == 1);
    let database = (0..8).find(is_moved).ok_or("no database has moved".to_owned())?;
    // A stalled repetition of the claim would replace the outdated copy.
    sleep(Duration::from_secs(1)).await;
    let (receiver, latest_manifest) =
        (cluster.find_owner(database)?.incarnation, read_manifest(database));
    cluster.machines[1].kill();
    cluster.store.replace_object(&get_key(database), manifests[database].clone());
    sleep(random::choose_item(&[Duration::ZERO, Duration::from_secs(5)])).await;
    if restart == Restart::All {
        cluster.machines[0].kill();
    }
    if restart != Restart::None {
        cluster.start_machines(2).await?;
    }
    sleep(Duration::from_secs(12)).await;
    require_refused_manifest(&cluster, database).await?;

    let record = cluster.read_node_record(receiver).ok_or("no node record".to_owned())?;
    let tool = async move |store: flotilla_store::Store| {
        let errors = find_outdated_manifests(&store, receiver, &record).await;
        (errors.len(), collect_sealed_log(&store, receiver, receiver, false).await)
    };
    let (error_count, collection) = cluster.run_store_tool(tool).await;
    require(error_count == 1, || format!("{error_count} manifests are outdated, expected 1"))?;
    collection.map_err(|error| error.to_string())?;
    cluster.store.replace_object(&get_key(database), latest_manifest);
    require_all_commits(&cluster).await
}

async fn require_refused_manifest(cluster: &Rc<Cluster>, database: usize) -> Result<(), Failure> {
    let key = format_manifest_key(cluster.get_shard(database));
    for machine in cluster.get_running_machines() {
        let target = Target::Only(machine.index);
        let outcome = cluster.run_operation(target, OperationKind::Read, database).await;
        let error = cluster.first_server_error.get();
        let is_key_named = error.is_some_and(|error| error.message.contains(&key));
        require(outcome != Outcome::Succeeded && is_key_named, || {
            format!("a read has the outcome {outcome:?} and the error {error:?}")
        })?;
    }
    Ok(())
}

async fn require_all_commits(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    sleep(Duration::from_secs(5)).await;
    cluster.workload.read_back(&cluster.create_client(Target::Any)).await;
    let mut history = cluster.workload.inspect_history(Clone::clone);
    // The checker takes the expected storage errors for corruption.
    history.anomalies.clear();
    let report = check_history(&history);
    require(report.violation_counts.is_empty(), || report.to_string())
}

/// What an outdated manifest omits, once no log has those records.
#[derive(Clone, Copy, PartialEq)]
pub enum Omission {
    Commits,
    CommitsOfLaterOwner,
    /// Commits that only a later owner has put in a snapshot.
    InheritedCommits,
    Creations,
}

/// A manifest is replaced by its copy from before a snapshot. No node may load the shard from it.
pub async fn run_undone_snapshot(omission: Omission, restart: Restart) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 2);
    config.workload.payload_bytes = 20_000..20_001;
    config.node.snapshot_period = Duration::from_secs(2);
    config.workload = config.workload.with_single_request_operations();
    let (cluster, key) = (Cluster::new(config), format_manifest_key(ShardId(0)));
    let read_settled_manifest = async || {
        sleep(Duration::from_secs(30)).await;
        cluster.store.get_object(&key).map(|object| object.bytes)
    };
    cluster.start_machines(2).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    for _ in 0..8 {
        cluster.write_all_databases(Target::Any).await?;
    }
    let outdated_manifest = read_settled_manifest().await;
    if omission == Omission::CommitsOfLaterOwner {
        cluster.find_owner(0)?.machine.shut_down().await;
    }
    match omission {
        Omission::InheritedCommits => {
            let owner = cluster.find_owner(0)?;
            let held_snapshots = cluster.hold_requests(owner.index, Method::Put, "layers/");
            cluster.write_all_databases(Target::Any).await?;
            owner.machine.kill();
            held_snapshots.discard_messages();
            read_settled_manifest().await;
            cluster.wait_for_collection(owner.incarnation).await?;
        }
        Omission::Creations => create_databases(&cluster.machines[0]).await?,
        _ => cluster.write_all_databases(Target::Any).await?,
    }
    read_settled_manifest().await;
    if restart == Restart::None {
        cluster.find_owner(0)?.machine.kill();
    } else if random::generate_bool(0.5) {
        cluster.machines.iter().for_each(|machine| machine.kill());
    } else {
        for machine in cluster.get_running_machines() {
            machine.shut_down().await;
        }
        // A stalled repetition of the release would replace the outdated copy.
        sleep(Duration::from_secs(1)).await;
    }
    let latest_manifest = cluster.store.get_object(&key).map(|object| object.bytes);
    cluster.store.replace_object(&key, outdated_manifest);
    let _delay =
        (restart == Restart::AllWithManyPacks).then(|| cluster.delay_listing_of_all_packs());
    if restart != Restart::None {
        cluster.start_machines(2).await?;
    }
    sleep(Duration::from_secs(12)).await;
    require_refused_manifest(&cluster, 0).await?;
    cluster.store.replace_object(&key, latest_manifest);
    require_all_commits(&cluster).await
}

/// The bucket is restored in place while a node that started after the backup is cut from it. When that node
/// returns, it must not replace the manifests of the restored cluster.
pub async fn run_restore_beside_forgotten_node() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 4);
    config.node.snapshot_period = Duration::from_millis(500);
    run_script(config, async |cluster| {
        let (store, forgotten) = (&cluster.store, &cluster.machines[1]);
        for machine in &cluster.machines {
            machine.shut_down().await;
        }
        let list_keys = || store.list_objects("").into_iter().map(|entry| entry.key);
        let backup: Vec<_> = list_keys().map(|key| (store.get_object(&key), key)).collect();
        forgotten.start();
        wait_for_condition("the start of a node", || forgotten.is_ready()).await?;
        let create_database = async |index| {
            let operation = Operation::Create { max_size_bytes: None };
            let request = create_request(&format!("extra-{index}"), operation, Bytes::new());
            drop(cluster.send_request(Target::Only(1), 0, request).await);
            sleep(Duration::from_secs(1)).await;
        };
        for index in 0..10 {
            create_database(index).await;
        }
        let held_requests =
            cluster.intercept_store(Phase::Request, Effect::Hold, |request| request.machine == 1);
        sleep(Duration::from_millis(100)).await;
        list_keys().for_each(|key| store.replace_object(&key, None));
        for (object, key) in backup {
            store.replace_object(&key, object.map(|object| object.bytes));
        }
        cluster.start_machines(1).await?;
        cluster.write_all_databases(Target::Only(0)).await?;
        drop(held_requests);
        for index in 10..14 {
            create_database(index).await;
        }
        forgotten.kill();
        Ok(())
    })
    .await
}

/// A shard is reset, the unknown end of its next log is given up, and it is reset again. No log may then have a
/// record after its checkpoint, which would count as proof of an outdated manifest.
pub async fn run_reset_after_repair() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.node.snapshot_period = Duration::from_secs(3600);
    config.node.segment_period = Duration::from_secs(3600);
    let cluster = Cluster::new(config);
    let (machine, shard) = (&cluster.machines[0], ShardId(0));
    let reset_shard = async || {
        cluster.store.replace_object(&format_manifest_key(shard), None);
        let tool = async move |store| {
            let repairer = Repairer::new(store);
            let reset = repairer.plan_reset(shard).await.ok_or("the manifest is intact")?;
            repairer.apply_repair(reset).await.map_err(|error| error.to_string())
        };
        cluster.run_store_tool(tool).await
    };
    let use_shard = async || {
        cluster.start_machines(1).await?;
        create_databases(machine).await?;
        sleep(Duration::from_secs(2)).await;
        machine.kill();
        Ok::<_, Failure>(cluster.read_manifest(shard).ok_or("no manifest".to_owned())?)
    };
    use_shard().await?;
    reset_shard().await?;
    let owner = use_shard().await?.owner.ok_or("no owner".to_owned())?;
    for entry in cluster.store.list_objects(&format_log_prefix(owner)) {
        cluster.store.replace_object(&entry.key, Some(vec![0; 100].into()));
    }
    let seal = cluster.run_store_tool(async |store| flotilla_log::seal_all_logs(&store).await);
    seal.await.map_err(|error| error.to_string())?;
    cluster.run_repair().await;
    let repaired_sequence = use_shard().await?.get_last_sequence();
    reset_shard().await?;
    let checkpoint = use_shard().await?.checkpoint;
    require(checkpoint > repaired_sequence, || {
        format!("the checkpoint is {checkpoint}, expected one above {repaired_sequence}")
    })
}

/// What remains of a shard's earlier history, once an earlier release has continued from a reset or an outdated manifest.
#[derive(Clone, Copy)]
pub enum AbandonedObject {
    Log,
    Pack,
}

/// The shard must serve after each cold start, although that object has a higher sequence number or epoch.
pub async fn run_abandoned_object(object: AbandonedObject) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.node.snapshot_period = Duration::from_secs(3600);
    run_script(config, async |cluster| {
        let (store, machine, shard) = (&cluster.store, &cluster.machines[0], ShardId(0));
        machine.shut_down().await;
        match object {
            AbandonedObject::Pack => {
                let key = format_pack_key(
                    shard,
                    PackId { epoch: Epoch(100), id: random::generate_u64() },
                );
                store.replace_object(&key, Some(vec![0; 100].into()));
            }
            AbandonedObject::Log => {
                let key = format_manifest_key(shard);
                let manifest = store.get_object(&key).map(|object| object.bytes);
                cluster.start_machines(1).await?;
                create_databases(machine).await?;
                machine.kill();
                sleep(Duration::from_secs(1)).await;
                // That release writes no watermark.
                store.replace_object(&format_watermark_key(shard), None);
                store.replace_object(&key, manifest);
            }
        }
        for _ in 0..2 {
            machine.shut_down().await;
            cluster.start_machines(1).await?;
            cluster.write_all_databases(Target::Any).await?;
        }
        Ok(())
    })
    .await
}
