//! Scripted events on a shard whose databases are all in its catalog.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{format_manifest_key, format_pack_key, format_watermark_key};
use flotilla_format::{DatabaseName, Manifest, ShardId};
use flotilla_node::{NodeConfig, Operation};
use flotilla_pages::PageError;
use flotilla_shard::inspect::BucketReader;
use futures::future::{join, try_join_all};

use super::damaged_objects::execute_sql;
use super::script::{wait_for_condition, wait_for_match};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::random::{self, choose_item};
use crate::executor::{get_time, sleep};
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

const SHARD: ShardId = ShardId(0);
const DRAIN_TIME: Duration = Duration::from_secs(15);
pub(super) const SNAPSHOT_PERIOD: Duration = Duration::from_secs(1);

/// Starts the first of two machines. Each database has its index in table `t`, and a block of its own.
pub(super) async fn create_catalog(
    database_count: usize,
    change_config: impl FnOnce(&mut NodeConfig),
) -> Result<(Rc<Cluster>, Vec<DatabaseName>), Failure> {
    let mut config = ClusterConfig::new(2, 1, 1);
    (config.node.snapshot_period, config.node.catalog_block_bytes) = (SNAPSHOT_PERIOD, 1);
    change_config(&mut config.node);
    let cluster = Cluster::new(config);
    cluster.store.profile.lock().stall_probability = 0.0;
    cluster.start_machines(1).await?;
    let create_database = async |index: usize| {
        let operation = Operation::Create { max_size_bytes: None };
        let creation = create_request(&format!("idle-{index:03}"), operation, Bytes::new());
        let name = creation.database.clone();
        cluster.send_request(Target::Only(0), 0, creation).await.map_err(|error| error.message)?;
        let sql = format!("CREATE TABLE t AS SELECT {index} AS number, randomblob(8000) AS body");
        execute_sql(&cluster, &name, &sql).await?;
        Ok::<_, Failure>(name)
    };
    let names = try_join_all((0..database_count).map(create_database)).await?;
    let is_moved = || read_manifest(&cluster).catalog.blocks.len() == database_count;
    wait_for_condition("the move to the catalog", is_moved).await?;
    Ok((cluster, names))
}

fn read_manifest(cluster: &Cluster) -> Manifest {
    cluster.read_manifest(SHARD).unwrap_or_default()
}

async fn check_database(cluster: &Cluster, name: &DatabaseName) -> Result<(), String> {
    let rows = execute_sql(cluster, name, "SELECT format('idle-%03d', number) FROM t").await?;
    let is_own = rows[0][0]["value"] == name.as_str();
    is_own.then_some(()).ok_or_else(|| format!("{name} has the rows {rows:?}"))
}

/// Returns the names in each range of the bucket's catalog, as `flotilla verify` reads them.
async fn read_ranges(cluster: &Cluster) -> Result<Vec<Vec<DatabaseName>>, String> {
    let result = cluster.run_store_tool(async |store| {
        let (reader, mut ranges) = (BucketReader::open(store).await?, Vec::new());
        for range in reader.list_name_ranges(SHARD).await? {
            ranges.push(reader.read_view(SHARD, &range).await?.databases.keys().cloned().collect());
        }
        Ok::<_, PageError>(ranges)
    });
    result.await.map_err(|error| error.to_string())
}

pub(super) async fn restart_with_empty_cache(cluster: &Cluster) -> Result<(), Failure> {
    cluster.machines[0].kill();
    cluster.machines[0].disk.erase();
    cluster.start_machines(1).await
}

/// A block has a flipped bit, or the bytes of another block. Only its database fails, and with the key of the pack.
pub async fn run_corrupt_catalog_block() -> Result<(), Failure> {
    let (cluster, names) = create_catalog(150, |_| {}).await?;
    let ranges = read_ranges(&cluster).await?;
    require(ranges.len() == 3 && ranges.concat() == names, || {
        format!("the ranges are {ranges:?}")
    })?;
    cluster.machines[0].kill();
    sleep(SNAPSHOT_PERIOD).await;
    let blocks = read_manifest(&cluster).catalog.blocks;
    let block = choose_item(&Vec::from_iter(&blocks));
    let (key, start) = (format_pack_key(SHARD, block.pack), block.offset as usize);
    let backup = cluster.store.get_object(&key).ok_or(format!("{key} is missing"))?.bytes;
    let mut bytes = backup.to_vec();
    let twin = blocks.iter().find(|other| {
        (other.pack, other.length) == (block.pack, block.length) && other.offset != block.offset
    });
    match twin.filter(|_| random::generate_bool(0.5)) {
        Some(twin) => {
            bytes.copy_within(twin.offset as usize..(twin.offset + twin.length) as usize, start)
        }
        None => bytes[start + random::generate_integer(0..block.length as usize)] ^= 1,
    }
    cluster.store.replace_object(&key, Some(bytes.into()));
    restart_with_empty_cache(&cluster).await?;

    let creation = Operation::Create { max_size_bytes: None };
    let creation = create_request(block.first_name.as_str(), creation, Bytes::new());
    let errors = [
        check_database(&cluster, &block.first_name).await.err(),
        cluster.send_request(Target::Any, 0, creation).await.err().map(|error| error.message),
        read_ranges(&cluster).await.err(),
    ];
    require(
        errors.iter().all(|error| error.as_ref().is_some_and(|text| text.contains(&key))),
        || {
            format!(
                "with a corrupt {key}, a read, a creation and a verification have the errors {errors:?}"
            )
        },
    )?;
    // Their snapshots and their return to the catalog must keep the corrupt block and its database's pack.
    let write_database = async |name| execute_sql(&cluster, name, "UPDATE t SET body = 0").await;
    try_join_all(names.iter().filter(|name| **name != block.first_name).map(write_database))
        .await?;
    sleep(20 * SNAPSHOT_PERIOD).await;
    require(cluster.store.get_object(&key).is_some(), || format!("{key} is deleted"))?;
    cluster.store.replace_object(&key, Some(backup));
    restart_with_empty_cache(&cluster).await?;
    let checks = try_join_all(names.iter().map(|name| check_database(&cluster, name)));
    checks.await.map(drop).map_err(Failure::from_loss)
}

/// No node can take the shard, since its manifest is lost. The drain's repair then outlasts its timeout between the
/// write of the manifest and its application. The next snapshot must count the catalog's live bytes correctly.
pub async fn run_slow_repair_during_drain() -> Result<(), Failure> {
    let (cluster, names) = create_catalog(8, |_| {}).await?;
    cluster.start_machines(2).await?;
    sleep(4 * SNAPSHOT_PERIOD).await;
    let (owner, key) = (cluster.find_owner(0)?, format_manifest_key(SHARD));
    let held_claims = cluster.hold_requests(1 - owner.index, Method::Get, "shards/");
    cluster.store.replace_object(&key, None);
    let (machine, start_time) = (owner.index, get_time());
    // The repair begins with this read, once the drain has given up its moves.
    let held_check = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
        (request.machine, request.method, &request.key) == (machine, Method::Get, &key)
            && get_time() >= start_time + DRAIN_TIME
    });
    let drain = owner.machine.send_request(async |node| node.drain().await);
    let delay_repair = async {
        wait_for_match(&held_check).await?;
        execute_sql(&cluster, &names[0], "UPDATE t SET body = 0").await?;
        let held_watermark = cluster.intercept_store(Phase::Response, Effect::Hold, |request| {
            request.method == Method::Put && request.key == format_watermark_key(SHARD)
        });
        drop(held_check);
        wait_for_match(&held_watermark).await.map(|()| held_watermark)
    };
    drop(join(drain, delay_repair).await.1?);
    let version = read_manifest(&cluster).version;
    execute_sql(&cluster, &names[1], "UPDATE t SET body = 0").await?;
    wait_for_condition("the next snapshot", || read_manifest(&cluster).version > version).await?;
    read_ranges(&cluster).await.map_err(Failure::from_loss)?;
    drop(held_claims);
    cluster.machines[1].kill();
    restart_with_empty_cache(&cluster).await?;
    let checks = try_join_all(names.iter().map(|name| check_database(&cluster, name)));
    checks.await.map(drop).map_err(Failure::from_loss)
}

/// Reads visit all idle databases, and one of them again and again. Memory keeps that one, and no more than its budget.
pub async fn run_scan_of_idle_databases() -> Result<(), Failure> {
    const MAX_LOADED_COUNT: u64 = 40;
    let set_budget =
        |config: &mut NodeConfig| config.max_idle_database_bytes = MAX_LOADED_COUNT * 1500;
    let (cluster, names) = create_catalog(150, set_budget).await?;
    restart_with_empty_cache(&cluster).await?;
    let count_events = |name| get_statistics().get_count(name);
    let [old_load_count, old_eviction_count] =
        ["flotilla_catalog_loads_total", "flotilla_catalog_evictions_total"].map(count_events);
    for name in &names {
        check_database(&cluster, name).await?;
        check_database(&cluster, &names[0]).await?;
    }
    // One round of eviction, which must wait for no snapshot.
    sleep(Duration::from_millis(600)).await;
    check_database(&cluster, &names[0]).await?;
    let load_count = count_events("flotilla_catalog_loads_total") - old_load_count;
    let loaded_count =
        load_count + old_eviction_count - count_events("flotilla_catalog_evictions_total");
    require(
        load_count == 150 && (MAX_LOADED_COUNT / 2..=MAX_LOADED_COUNT).contains(&loaded_count),
        || {
            format!(
                "150 databases were loaded {load_count} times, and {loaded_count} of them remain"
            )
        },
    )
}
