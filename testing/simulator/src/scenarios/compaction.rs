//! Merges of layers, on databases that grow, shrink and check their own content.

use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{format_manifest_key, format_pack_key};
use flotilla_format::{DatabaseName, LayerRef, Manifest, StoredFormat};
use flotilla_node::{NodeConfig, Operation};
use futures::future::{join, try_join_all};
use serde_json::Value;
use strum::VariantArray;

use super::damaged_objects::execute_sql;
use super::random_faults::draw_background_faults;
use super::script::{
    measure_duration, require_duration, run_script, wait_for_condition, wait_for_match,
};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::random::{self, choose_item};
use crate::executor::{self, sleep};
use crate::failure::{Failure, require};
use crate::faults::Fault;
use crate::statistics::count_event;

const FAULT_PHASE_DURATION: Duration = Duration::from_secs(15);
const SNAPSHOT_PERIOD: Duration = Duration::from_millis(100);
/// One statement changes the rows, their index and `totals`, so an outdated page contradicts another.
const SCHEMA: [&str; 8] = [
    "CREATE TABLE items (id INTEGER PRIMARY KEY, version, body)",
    "CREATE INDEX items_by_version ON items (version)",
    "CREATE TABLE totals AS SELECT 0 AS total",
    "CREATE TABLE writes (id INTEGER PRIMARY KEY, kind, first_id, row_count)",
    "CREATE TRIGGER on_insert AFTER INSERT ON items BEGIN UPDATE totals SET total = total + new.version; END",
    "CREATE TRIGGER on_delete AFTER DELETE ON items BEGIN UPDATE totals SET total = total - old.version; END",
    "CREATE TRIGGER on_update AFTER UPDATE ON items BEGIN
         UPDATE totals SET total = total + new.version - old.version;
     END",
    "CREATE TRIGGER on_write AFTER INSERT ON writes BEGIN
         INSERT OR IGNORE INTO items SELECT value, new.id, randomblob(3000)
             FROM generate_series(new.first_id, new.first_id + new.row_count) WHERE new.kind = 'insert';
         UPDATE items SET version = new.id
             WHERE new.kind = 'update' AND id BETWEEN new.first_id AND new.first_id + new.row_count;
         DELETE FROM items WHERE new.kind = 'delete' AND id >= new.first_id;
     END",
];

/// Returns some of the faults, and always those that change owners.
pub(super) fn draw_faults() -> Vec<Fault> {
    let mut faults = Fault::VARIANTS.to_vec();
    faults.retain(|fault| *fault != Fault::WallClock && random::generate_bool(0.3));
    faults.extend([Fault::Crash, Fault::Drain, Fault::Join]);
    faults
}

pub async fn run_merges_under_faults() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(choose_item(&[2, 3]), choose_item(&[1, 3]), 2);
    config.node = NodeConfig {
        snapshot_period: SNAPSHOT_PERIOD * choose_item(&[1, 3, 10]),
        memory_cache_bytes: choose_item(&[1 << 20, 256 << 20]),
        disk_cache_bytes: choose_item(&[0, 256 << 10, 64 << 20]),
        catalog_block_bytes: choose_item(&[100, 8 << 10]),
        max_idle_database_bytes: choose_item(&[0, 0, 10_000]),
        ..config.node
    };
    let cluster = Cluster::new(config);
    cluster.start_machines(cluster.machines.len()).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    // 2,500 rows fill more than one region.
    let max_row_count = choose_item(&[40, 300, 300, 2500]);
    let name = create_database(&cluster, max_row_count).await?;
    draw_background_faults(&cluster);

    let faults = draw_faults();
    let end_time = executor::get_time() + FAULT_PHASE_DURATION;
    let inject_faults = async {
        for index in (0..).take_while(|_| executor::get_time() < end_time) {
            let gap = random::generate_log_uniform_duration(256..4096);
            cluster.add_pending_operations(cluster.run_burst(Target::Any, 20, gap));
            cluster.start_copy(format!("copy-{index}"));
            sleep(gap).await;
            cluster.inject_fault(choose_item(&faults)).await;
        }
    };
    let writers =
        (1..=3).map(|index| write_rows(&cluster, &name, index << 20, max_row_count, end_time));
    let acknowledged_ids = join(try_join_all(writers), inject_faults).await.0?.concat();
    cluster.verify().await?;
    cluster.start_machines(1).await?;
    let rows = execute_sql(&cluster, &name, &format_check(&acknowledged_ids)).await?;
    require_consistency(&rows)
}

/// The largest layer of a database is lost. Writes to other pages continue, and their layers must be merged.
/// Its own pages are unreadable until it is restored.
pub async fn run_merges_above_damage() -> Result<(), Failure> {
    const MAX_LAYER_COUNT: usize = 20;
    let (cluster, name) = start_single_node().await?;
    let layer = list_layers(&cluster, &name).into_iter().max_by_key(|layer| layer.length);
    let key = format_pack_key(name.get_shard(1), layer.expect("it has a snapshot").pack);
    // Caches the pages that the later writes read.
    execute_sql(&cluster, &name, &format_write(1, "update", 0, 50)).await?;
    let backup = cluster.store.get_object(&key).map(|object| object.bytes);
    cluster.store.replace_object(&key, None);
    for id in 2..100 {
        execute_sql(&cluster, &name, &format_write(id, "update", 0, 50)).await?;
        sleep(2 * SNAPSHOT_PERIOD).await;
    }
    let layer_count = list_layers(&cluster, &name).len();
    require(layer_count <= MAX_LAYER_COUNT, || {
        format!("the database has {layer_count} layers, expected at most {MAX_LAYER_COUNT}")
    })?;
    // The node may have cached the whole layer before its loss.
    cluster.machines[0].kill();
    cluster.start_machines(1).await?;
    let result = execute_sql(&cluster, &name, "SELECT sum(length(body)) FROM items").await;
    require(result.as_ref().is_err_and(|message| message.contains("StorageError")), || {
        format!("a scan without {key} returned {result:?}")
    })?;
    cluster.store.replace_object(&key, backup);
    require_consistency(&execute_sql(&cluster, &name, &format_check(&[1, 99])).await?)
}

/// A merge's upload stalls while a database is updated, which is idle afterwards. Its layers must be merged in the
/// end, although the owner is killed, or else its next merges time out.
pub async fn run_idle_after_stalled_merges(is_killed: bool) -> Result<(), Failure> {
    const LIVE_BYTES: u64 = 1500 * 3000;
    let (cluster, name) = start_single_node().await?;
    let count_stored_bytes =
        || -> u64 { cluster.store.list_objects("layers/").iter().map(|object| object.size).sum() };
    // Each snapshot has a quarter of the rows.
    let held_merges = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.is_request_for(Method::Put, "layers/") && request.body.len() as u64 > LIVE_BYTES / 2
    });
    for index in 0..24 {
        let sql = format!("UPDATE items SET body = randomblob(3000) WHERE id % 4 = {}", index % 4);
        execute_sql(&cluster, &name, &sql).await?;
        sleep(5 * SNAPSHOT_PERIOD).await;
    }
    let peak_bytes = count_stored_bytes();
    require(peak_bytes > 4 * LIVE_BYTES, || format!("the layers have only {peak_bytes} bytes"))?;
    let held_downloads = cluster.hold_requests(0, Method::Get, "layers/");
    if is_killed {
        cluster.machines[0].kill();
    }
    drop(held_merges);
    sleep(Duration::from_secs(if is_killed { 1 } else { 150 })).await;
    drop(held_downloads);
    cluster.start_machines(1).await?;
    let description = format!("the merge of {peak_bytes} bytes of layers");
    wait_for_condition(&description, || count_stored_bytes() < 3 * LIVE_BYTES).await
}

/// A database is overwritten while the uploads of its merges hang. Its writes must wait before its layers exceed
/// their bound, those of other databases must not, and all must continue afterwards.
pub async fn run_writes_ahead_of_merges() -> Result<(), Failure> {
    const LIVE_BYTES: u64 = 1500 * 4096;
    const BACKLOG_BYTES: u64 = 48 << 20;
    let (cluster, name) = start_node_with_backlog(BACKLOG_BYTES).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    // Each snapshot has a quarter of the rows.
    let held_merges = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.is_request_for(Method::Put, "layers/") && request.body.len() as u64 > LIVE_BYTES / 2
    });
    let overwrite_rows = async {
        for index in 0..80 {
            let sql =
                format!("UPDATE items SET body = randomblob(3000) WHERE id % 4 = {}", index % 4);
            // A write that waits for too long fails, and changes nothing.
            drop(execute_sql(&cluster, &name, &sql).await);
            sleep(3 * SNAPSHOT_PERIOD).await;
        }
        execute_sql(&cluster, &name, &format_write(1, "update", 0, 50)).await
    };
    let count_layer_bytes =
        || -> u64 { list_layers(&cluster, &name).iter().map(|l| u64::from(l.length)).sum() };
    let observe = async {
        sleep(Duration::from_secs(24)).await;
        let (result, bytes) = (cluster.write_all_databases(Target::Any).await, count_layer_bytes());
        drop(held_merges);
        result.map(|()| bytes)
    };
    let (last_write, peak_bytes) = join(overwrite_rows, observe).await;
    let (peak_bytes, max_bytes) = (peak_bytes?, 4 * LIVE_BYTES + BACKLOG_BYTES / 3);
    require((max_bytes / 2..max_bytes).contains(&peak_bytes), || {
        format!("the layers had {peak_bytes} bytes, expected a little less than {max_bytes}")
    })?;
    last_write?;
    wait_for_condition("the merge of the layers", || count_layer_bytes() < 3 * LIVE_BYTES).await?;
    require_consistency(&execute_sql(&cluster, &name, &format_check(&[0, 1])).await?)
}

/// A small database outruns its merges, which yield to checkpoints. Their result is a small part of the shard's
/// layers, and would wait for the next periodic snapshot, but the database's writes wait for it.
pub async fn run_small_database_ahead_of_merges() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.node.max_backlog_bytes = 128 << 10;
    let max_duration = config.node.snapshot_period / 4;
    run_script(config, async |cluster| {
        let name = create_database(cluster, 0).await?;
        for id in 1..200 {
            execute_sql(cluster, &name, &format_write(id, "insert", 10 * id as usize, 9)).await?;
        }
        for _ in 0..300 {
            let (result, duration) =
                measure_duration(cluster.write_all_databases(Target::Any)).await;
            result.and(require_duration("a write", duration, max_duration))?;
        }
        Ok(())
    })
    .await
}

/// Each row has a leaf and an overflow page. A round trip for each of the 20,000 pages would take over a minute.
pub async fn run_scan_of_scattered_pages() -> Result<(), Failure> {
    const ROW_COUNT: usize = 10_000;
    const MAX_DURATION: Duration = Duration::from_secs(12);
    let (cluster, name) = start_single_node().await?;
    execute_sql(&cluster, &name, "CREATE TABLE scattered (id INTEGER PRIMARY KEY, body)").await?;
    for start in (0..ROW_COUNT).step_by(1000) {
        let sql = format!(
            "INSERT INTO scattered SELECT value * 7919 % {ROW_COUNT}, randomblob(7000)
                 FROM generate_series({start}, {start} + 999)"
        );
        execute_sql(&cluster, &name, &sql).await?;
    }
    sleep(Duration::from_secs(20)).await;
    for order in ["ASC", "DESC"] {
        cluster.machines[0].kill();
        cluster.start_machines(1).await?;
        execute_sql(&cluster, &name, "SELECT 1").await?;
        let sql = format!(
            "SELECT sum(length(substr(body, -1)))
                 FROM (SELECT body FROM scattered ORDER BY id {order} LIMIT {ROW_COUNT})"
        );
        let (rows, duration) = measure_duration(execute_sql(&cluster, &name, &sql)).await;
        require_duration("the scan", duration, MAX_DURATION)?;
        let rows = Value::from(rows?).to_string();
        require(rows.contains(&format!("\"{ROW_COUNT}\"")), || {
            format!("the scan returned {rows}")
        })?;
    }
    Ok(())
}

/// A drain stops a shard whose manifest is stored but has no response, while a merge waits for its publication.
pub async fn run_stop_during_manifest_write() -> Result<(), Failure> {
    let (cluster, name) = start_single_node().await?;
    let held_merge = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.is_request_for(Method::Put, "layers/") && request.body.len() > 3 << 20
    });
    for index in (0..40).take_while(|_| held_merge.get_match_count() == 0) {
        let sql = format!("UPDATE items SET body = randomblob(3000) WHERE id % 4 = {}", index % 4);
        execute_sql(&cluster, &name, &sql).await?;
        sleep(5 * SNAPSHOT_PERIOD).await;
    }
    let version = cluster.read_manifest(name.get_shard(1)).map_or(0, |manifest| manifest.version);
    let held_response = cluster.intercept_store(Phase::Response, Effect::Hold, move |request| {
        Manifest::decode(&request.body).is_ok_and(|manifest| manifest.version == version + 1)
    });
    execute_sql(&cluster, &name, &format_write(1, "update", 0, 50)).await?;
    wait_for_match(&held_response).await?;
    drop(held_merge);
    sleep(2 * SNAPSHOT_PERIOD).await;
    cluster.machines[0].shut_down().await;
    cluster.start_machines(1).await?;
    let rows = execute_sql(&cluster, &name, &format_check(&[0, 1])).await;
    require_consistency(&rows.map_err(Failure::from_loss)?)
}

/// A manifest has a valid checksum, but arbitrary numbers in a database's layers. Requests for that database
/// may fail, but the node must serve the others.
pub async fn run_corrupt_layer_references() -> Result<(), Failure> {
    let (cluster, name) = start_single_node().await?;
    let update_rows = async |ids: std::ops::Range<u64>| {
        for id in ids {
            drop(execute_sql(&cluster, &name, &format_write(id, "update", id as usize, 9)).await);
            sleep(2 * SNAPSHOT_PERIOD).await;
        }
    };
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    update_rows(1..6).await;
    cluster.machines[0].kill();
    sleep(Duration::from_secs(1)).await;
    let shard = name.get_shard(1);
    let mut manifest = cluster.read_manifest(shard).expect("the shard has a snapshot");
    let entry = manifest.databases.iter_mut().find(|entry| entry.name == name);
    let layers = &mut entry.expect("the snapshot has the database").layers;
    for _ in 0..random::generate_integer(1..4) {
        let mut layer = choose_item(layers);
        let value = choose_item(&[0, 1, 32 << 10, (32 << 10) + 1, u32::MAX - (40 << 10), u32::MAX]);
        match random::generate_integer(0..5) {
            0 => layer.offset = value,
            1 => layer.length = value.min(16 << 20),
            2 => layer.index_length = value,
            3 => layer.page_count = value,
            _ => layer.region = value,
        }
        let index = choose_item(&[0, layers.len()]);
        layers.splice(index..index, vec![layer; choose_item(&[1, 1, 300])]);
    }
    for (_, size) in &mut manifest.pack_sizes {
        *size = choose_item(&[*size, 0, u32::MAX]);
    }
    cluster.store.replace_object(&format_manifest_key(shard), Some(manifest.encode()));
    cluster.start_machines(1).await?;
    cluster.write_all_databases(Target::Any).await?;
    sleep(Duration::from_secs(1)).await;
    update_rows(6..30).await;
    cluster.write_all_databases(Target::Any).await?;
    cluster.workload.read_back(&cluster.create_client(Target::Any)).await;
    cluster.check_history()
}

/// The node has no cache disk, and a snapshot of its database.
async fn start_single_node() -> Result<(std::rc::Rc<Cluster>, DatabaseName), Failure> {
    start_node_with_backlog(NodeConfig::new(String::new()).max_backlog_bytes).await
}

async fn start_node_with_backlog(
    max_backlog_bytes: u64,
) -> Result<(std::rc::Rc<Cluster>, DatabaseName), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1).without_history();
    config.node.max_backlog_bytes = max_backlog_bytes;
    config.workload = config.workload.with_single_request_operations();
    config.node =
        NodeConfig { snapshot_period: SNAPSHOT_PERIOD, disk_cache_bytes: 0, ..config.node };
    let cluster = Cluster::new(config);
    cluster.start_machines(1).await?;
    // Too large to be fetched whole.
    let name = create_database(&cluster, 1500).await?;
    sleep(Duration::from_secs(1)).await;
    Ok((cluster, name))
}

async fn create_database(cluster: &Cluster, row_count: usize) -> Result<DatabaseName, Failure> {
    let request = create_request("items", Operation::Create { max_size_bytes: None }, Bytes::new());
    let name = request.database.clone();
    cluster.send_request(Target::Any, 0, request).await.map_err(|error| error.message)?;
    for sql in SCHEMA {
        execute_sql(cluster, &name, sql).await?;
    }
    execute_sql(cluster, &name, &format_write(0, "insert", 0, row_count)).await?;
    Ok(name)
}

pub(super) fn list_layers(cluster: &Cluster, name: &DatabaseName) -> Vec<LayerRef> {
    let manifest = cluster.read_manifest(name.get_shard(cluster.config.shard_count));
    let entries = manifest.into_iter().flat_map(|manifest| manifest.databases);
    entries.filter(|entry| entry.name == *name).flat_map(|entry| entry.layers).collect()
}

/// Returns the ids of the acknowledged writes.
async fn write_rows(
    cluster: &Cluster,
    name: &DatabaseName,
    first_write_id: u64,
    max_row_count: usize,
    end_time: Duration,
) -> Result<Vec<u64>, Failure> {
    let mut acknowledged_ids = Vec::new();
    for id in (first_write_id..).take_while(|_| executor::get_time() < end_time) {
        let kind = match random::generate_integer(0..40) {
            0 => "vacuum",
            1 => "delete",
            2 => "check",
            3..15 => "insert",
            _ => "update",
        };
        let row_count = max_row_count / choose_item(&[4, 20, 100]);
        let sql = match kind {
            "vacuum" => "VACUUM".to_owned(),
            "check" => format_check(&acknowledged_ids),
            _ => format_write(id, kind, random::generate_integer(0..max_row_count), row_count),
        };
        match execute_sql(cluster, name, &sql).await {
            Ok(rows) if kind == "check" => require_consistency(&rows)?,
            Ok(_) => {
                count_event(&format!("compaction.{kind}"));
                acknowledged_ids.extend((kind != "vacuum").then_some(id));
            }
            Err(message) => require(!message.contains("SQLITE_"), || message.clone())?,
        }
        sleep(random::generate_log_uniform_duration(16..1024)).await;
    }
    Ok(acknowledged_ids)
}

fn format_write(id: u64, kind: &str, first_id: usize, row_count: usize) -> String {
    format!("INSERT INTO writes VALUES ({id}, '{kind}', {first_id}, {row_count})")
}

fn format_check(acknowledged_ids: &[u64]) -> String {
    format!(
        "SELECT integrity_check FROM pragma_integrity_check WHERE integrity_check != 'ok'
         UNION ALL SELECT 'wrong total' FROM totals WHERE total != (SELECT total(version) FROM items)
         UNION ALL SELECT 'lost write ' || value FROM json_each('{acknowledged_ids:?}')
             WHERE value NOT IN (SELECT id FROM writes)"
    )
}

fn require_consistency(rows: &[Value]) -> Result<(), Failure> {
    require(rows.is_empty(), || format!("the database is inconsistent: {rows:?}"))
}
