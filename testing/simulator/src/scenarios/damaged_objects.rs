//! Damaged objects and repairs beside the random faults. The history checker allows no loss, so these
//! scenarios have a workload of their own: each acknowledged row is present, or a repair has named it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::Rule;
use flotilla_format::DatabaseName;
use flotilla_node::{NodeConfig, Operation, Reply};
use flotilla_runtime::Platform;
use futures::future::{join_all, join4};
use serde_json::{Value, json};
use strum::VariantArray;

use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::SimulatedPlatform;
use crate::executor::random::{self, choose_item};
use crate::executor::{self, ProcessId, sleep, wait_until};
use crate::failure::{Failure, require};
use crate::faults::Fault;
use crate::statistics::count_event;

const FAULT_PHASE_DURATION: Duration = Duration::from_secs(8);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);

/// A row whose insertion was acknowledged.
#[derive(Debug)]
struct Row {
    id: u64,
    send_time: Duration,
    acknowledgment_unix_time_ms: u64,
}

/// With `restores_all`, repairs run only once every object has been restored, and no row may be lost.
pub async fn run_damaged_objects(restores_all: bool) -> Result<(), Failure> {
    let cluster = Cluster::new(draw_cluster_config());
    cluster.start_machines(cluster.machines.len()).await?;
    let names = create_databases(&cluster).await?;
    super::random_faults::draw_background_faults(&cluster);
    cluster.client_timeout.set(CLIENT_TIMEOUT);

    // A report gives wall clock times.
    let mut faults = Vec::from_iter(Fault::VARIANTS.iter().copied().filter(|fault| {
        !matches!(fault, Fault::WallClock | Fault::Repair) && random::generate_bool(0.3)
    }));
    faults.extend([Fault::Crash, Fault::Drain, Fault::ClusterRestart]);
    let (end_time, backups) =
        (executor::get_time() + FAULT_PHASE_DURATION, RefCell::new(Vec::new()));
    let damage_objects = async || {
        let backups = &mut *backups.borrow_mut();
        cluster.damage_objects(backups);
        if !backups.is_empty() && random::generate_bool(0.3) {
            cluster.restore_object(backups.swap_remove(random::generate_integer(0..backups.len())));
        }
    };
    let run_repair = async || {
        if !restores_all {
            cluster.run_repair().await;
        }
    };
    let (rows, ..) = join4(
        join_all(names.iter().map(|name| insert_rows(&cluster, name, end_time))),
        repeat_action(end_time, 1024, async || cluster.inject_fault(choose_item(&faults)).await),
        repeat_action(end_time, choose_item(&[256, 1024, 4096]), damage_objects),
        repeat_action(end_time, choose_item(&[64, 1024, 8192]), run_repair),
    )
    .await;
    if restores_all {
        backups.take().into_iter().for_each(|backup| cluster.restore_object(backup));
    }

    cluster.stop_background_faults();
    cluster.client_timeout.set(CLIENT_TIMEOUT);
    // The second round finds what the nodes of the first served from memory, or have collected.
    for _ in 0..2 {
        cluster.machines[0].start();
        for (name, rows) in names.iter().zip(&rows) {
            let ids = read_ids_after_repairs(&cluster, name).await?;
            check_rows(&cluster, name, rows, &ids, !restores_all)?;
        }
        sleep(random::generate_log_uniform_duration(16..16_384)).await;
        cluster.machines.iter().for_each(|machine| machine.kill());
    }
    Ok(())
}

fn draw_cluster_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(choose_item(&[1, 2, 3]), choose_item(&[1, 2, 4]), 1);
    config.node = NodeConfig {
        segment_period: Duration::from_millis(choose_item(&[100, 1000, 10_000])),
        snapshot_period: Duration::from_millis(choose_item(&[400, 2000, 10_000, 40_000])),
        catalog_block_bytes: choose_item(&[100, 8 << 10]),
        max_idle_database_bytes: choose_item(&[0, 0, 10_000]),
        ..config.node
    };
    config
}

/// Waits until snapshots have the tables, since no report can name a database whose records are all lost.
async fn create_databases(cluster: &Cluster) -> Result<Vec<DatabaseName>, Failure> {
    let mut names: Vec<DatabaseName> = Vec::new();
    for index in 0..random::generate_integer(1..5) {
        let operation = Operation::Create { max_size_bytes: None };
        let request = create_request(&format!("rows-{index}"), operation, Bytes::new());
        names.push(request.database.clone());
        cluster.send_request(Target::Any, 0, request).await.map_err(|error| error.message)?;
        execute_sql(cluster, &names[index], "CREATE TABLE t (id INTEGER PRIMARY KEY, body)")
            .await?;
    }
    let is_in_snapshot = |name: &DatabaseName| {
        let mut entries =
            cluster.list_stored_databases(name.get_shard(cluster.config.shard_count)).into_iter();
        entries.any(|entry| entry.name == *name && entry.page_count > 1)
    };
    let is_stored = wait_until(RECOVERY_TIMEOUT, || names.iter().all(is_in_snapshot)).await;
    require(is_stored, || format!("no snapshot was written within {RECOVERY_TIMEOUT:?}"))?;
    Ok(names)
}

async fn repeat_action(end_time: Duration, max_gap_ms: u64, action: impl AsyncFn()) {
    while executor::get_time() < end_time {
        sleep(random::generate_duration(Duration::ZERO..Duration::from_millis(max_gap_ms))).await;
        action().await;
    }
}

async fn insert_rows(cluster: &Cluster, name: &DatabaseName, end_time: Duration) -> Vec<Row> {
    let (mut rows, clock) = (Vec::new(), SimulatedPlatform::new(ProcessId::ENVIRONMENT));
    for id in (0..).take_while(|_| executor::get_time() < end_time) {
        let size = if random::generate_bool(0.02) { 80_000 } else { 20 };
        let (sql, send_time) =
            (format!("INSERT INTO t VALUES ({id}, randomblob({size}))"), executor::get_time());
        if execute_sql(cluster, name, &sql).await.is_ok() {
            count_event("commit.acknowledged");
            let acknowledgment_unix_time_ms = clock.get_unix_time().as_millis() as u64;
            rows.push(Row { id, send_time, acknowledgment_unix_time_ms });
        }
        sleep(random::generate_log_uniform_duration(1..512)).await;
    }
    rows
}

async fn read_ids_after_repairs(
    cluster: &Cluster,
    name: &DatabaseName,
) -> Result<BTreeSet<u64>, Failure> {
    let deadline = executor::get_time() + RECOVERY_TIMEOUT;
    loop {
        match execute_sql(cluster, name, "SELECT id FROM t").await {
            Ok(rows) => {
                let parse_id = |row: &Value| row[0]["value"].as_str()?.parse().ok();
                return Ok(rows.iter().filter_map(parse_id).collect());
            }
            Err(message) => require(executor::get_time() < deadline, || {
                format!("{name} is unreadable after {RECOVERY_TIMEOUT:?} of repairs: {message}")
            })?,
        }
        cluster.run_repair().await;
        sleep(Duration::from_millis(500)).await;
    }
}

fn check_rows(
    cluster: &Cluster,
    name: &DatabaseName,
    rows: &[Row],
    present_ids: &BTreeSet<u64>,
    allows_reported_loss: bool,
) -> Result<(), Failure> {
    let is_reported = |row: &Row| {
        cluster.repair_findings.borrow().iter().any(|finding| {
            let Ok(Some(loss)) = &finding.loss else { return false };
            let last_commit_time_ms = loss.last_commit_times_ms.get(name);
            row.send_time < finding.time
                && last_commit_time_ms.is_some_and(|time| *time <= row.acknowledgment_unix_time_ms)
        })
    };
    let mut missing_rows = rows.iter().filter(|row| !present_ids.contains(&row.id));
    match missing_rows.find(|row| !(allows_reported_loss && is_reported(row))) {
        None => Ok(()),
        Some(row) => Err(Failure {
            violated_rules: vec![Rule::P1Durability],
            description: format!("{name} lacks {row:?}; is_reported={}", is_reported(row)),
        }),
    }
}

/// Returns the rows of the result.
pub(super) async fn execute_sql(
    cluster: &Cluster,
    name: &DatabaseName,
    sql: &str,
) -> Result<Vec<Value>, String> {
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
    let request = create_request(
        &name.to_string(),
        Operation::Sql(Default::default()),
        body.to_string().into(),
    );
    let reply = cluster.send_request(Target::Any, random::generate_u64() as usize, request).await;
    let Ok(Reply::Body(body)) = reply else { return Err(format!("{reply:?}")) };
    let response: Value = serde_json::from_slice(&body).expect("the response is JSON");
    let rows = response["results"][0]["response"]["result"]["rows"].as_array();
    rows.cloned().ok_or_else(|| response.to_string())
}
