//! Transactions whose pages spill to scratch files, and commit as layers.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{OperationKind, Rule};
use flotilla_engine::ScratchSpace;
use flotilla_node::{Operation, Reply};
use futures::future::join;
use serde_json::{Value, json};

use super::compaction::list_layers;
use super::random_faults::{draw_cluster_config, inject_random_faults};
use super::script::{run_script, wait_for_match};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Method, SimulatedScratchDisk};
use crate::executor::random::{self, choose_item};
use crate::executor::{run_with_timeout, sleep};
use crate::failure::{Failure, require};

const DATABASE: &str = "large";
/// A row fills a page, so the table has three regions.
const ROW_COUNT: u32 = 5000;

/// Gives all nodes one space, whose use the end of the run checks.
fn add_scratch_space(
    config: &mut ClusterConfig,
    spill_threshold_bytes: usize,
) -> Arc<ScratchSpace> {
    let disk = SimulatedScratchDisk { write_error_probability: choose_item(&[0.0, 0.0, 0.2]) };
    let space = ScratchSpace::new(disk, 1 << 30, spill_threshold_bytes);
    config.node.engine.scratch_space.insert(space).clone()
}

/// The random faults, with a workload whose large writes all spill.
pub async fn run_faults_beside_spills() -> Result<(), Failure> {
    let mut config = draw_cluster_config();
    let space = add_scratch_space(&mut config, 0);
    for (_, weight) in
        config.workload.mix.iter_mut().filter(|(kind, _)| *kind == OperationKind::LargeWrite)
    {
        *weight *= choose_item(&[1, 10]);
    }
    inject_random_faults(config, false).await?;
    require(space.get_used_bytes() == 0, || format!("the scratch space still has {space:?}"))
}

/// Changes of a table with several regions, each of which a kill of its owner may interrupt at any moment.
pub async fn run_killed_large_transactions() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 1);
    config.node.snapshot_period = Duration::from_millis(choose_item(&[100, 1000, 40_000]));
    add_scratch_space(&mut config, 256 << 10);
    run_script(config, async |cluster| {
        create_table(cluster).await?;
        let (mut history, mut acknowledged_rounds) = (String::new(), Vec::new());
        for round in 'a'..='h' {
            let change = format!("{}; {}", begin_round(round), draw_change());
            let interruption = async {
                sleep(random::generate_log_uniform_duration(1..256)).await;
                let machine = &cluster.machines[random::generate_integer(0..2)];
                if random::generate_bool(0.5) {
                    machine.kill();
                    machine.disk.erase();
                    machine.start();
                }
            };
            let (result, ()) = join(run_script_text(cluster, &change), interruption).await;
            sleep(random::generate_log_uniform_duration(1..4096)).await;
            acknowledged_rounds.extend(result.map(|()| round));
            history = read_history(cluster, &history, &acknowledged_rounds).await?;
        }
        cluster.machines.iter().for_each(|machine| machine.kill());
        cluster.machines.iter().for_each(|machine| machine.disk.erase());
        cluster.start_machines(1).await?;
        read_history(cluster, &history, &acknowledged_rounds).await.map(drop)
    })
    .await
}

/// A transaction that reads a large commit gets no response while that commit's record is not durable.
pub async fn run_read_of_undurable_layers() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    add_scratch_space(&mut config, 256 << 10);
    run_script(config, async |cluster| {
        create_table(cluster).await?;
        let held_uploads = cluster.hold_requests(0, Method::Put, "log/");
        let change = format!("{}; UPDATE items SET weight = weight + 1; COMMIT", begin_round('a'));
        let read = async {
            wait_for_match(&held_uploads).await?;
            let requests = json!([{"type": "sequence", "sql": "BEGIN IMMEDIATE"}, build_query("SELECT history FROM state")]);
            let result = run_with_timeout(Duration::from_millis(500), send_pipeline(cluster, requests)).await;
            drop(held_uploads);
            result.map_or(Ok(()), |result| {
                let description = format!("a read returned {result:?} before the commit was durable");
                Err(Failure { violated_rules: vec![Rule::P1Durability], description })
            })
        };
        let (result, read) = join(run_script_text(cluster, &change), read).await;
        read.and(result.map_err(Failure::from))
    })
    .await
}

/// The update changes no interior page of the table.
pub async fn run_update_of_all_rows() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1).without_history();
    config.node.snapshot_period = Duration::from_secs(1);
    add_scratch_space(&mut config, 256 << 10);
    run_script(config, async |cluster| {
        create_table(cluster).await?;
        let change = format!("{}; UPDATE items SET weight = weight + 1; COMMIT", begin_round('a'));
        run_script_text(cluster, &change).await?;
        let _held_merges = cluster.hold_requests(0, Method::Put, "layers/");
        sleep(Duration::from_secs(10)).await;
        let layers = list_layers(cluster, &DATABASE.parse().expect("the name is valid"));
        let regions = Vec::from_iter(layers.iter().map(|layer| layer.region));
        require(regions == [0, 1, 2], || format!("the layers have the regions {regions:?}"))?;
        read_history(cluster, "", &['a']).await.map(drop)
    })
    .await
}

fn begin_round(round: char) -> String {
    format!("BEGIN; UPDATE state SET history = history || '{round}'")
}

/// Each change ends with its COMMIT, and adds `ROW_COUNT` to the sum of the weights.
fn draw_change() -> String {
    let rebuild = "CREATE TABLE copy(id INTEGER PRIMARY KEY, weight, padding); INSERT INTO copy SELECT id, weight + 1, padding \
                   FROM items ORDER BY hex(id); DROP TABLE items; ALTER TABLE copy RENAME TO items; COMMIT";
    match random::generate_integer(0..6) {
        0 => format!("UPDATE items SET weight = weight + {ROW_COUNT} WHERE id = 1 + abs(random() % {ROW_COUNT}); COMMIT"),
        1 => "UPDATE items SET weight = weight + 1; COMMIT".to_owned(),
        2 => "UPDATE items SET weight = weight + 20 WHERE id % 20 = abs((SELECT random()) % 20); COMMIT".to_owned(),
        3 => format!("UPDATE items SET weight = weight + 10 WHERE id > {ROW_COUNT} / 10 * 9; COMMIT"),
        4 => rebuild.to_owned(),
        _ => "UPDATE items SET weight = weight + 1; COMMIT; VACUUM".to_owned(),
    }
}

async fn create_table(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    let creation =
        create_request(DATABASE, Operation::Create { max_size_bytes: None }, Bytes::new());
    cluster.send_request(Target::Any, 0, creation).await.map_err(|error| error.message)?;
    let sql = format!(
        "CREATE TABLE state AS SELECT '' AS history; CREATE TABLE items(id INTEGER PRIMARY KEY, weight, padding);
         INSERT INTO items SELECT value, 0, zeroblob(3000) FROM generate_series(1, {ROW_COUNT})"
    );
    Ok(run_script_text(cluster, &sql).await?)
}

/// Returns the committed rounds. It fails unless the database is intact, and has all changes of exactly those.
/// A round without a response may commit later.
async fn read_history(
    cluster: &Cluster,
    previous_history: &str,
    acknowledged_rounds: &[char],
) -> Result<String, Failure> {
    let sql = format!(
        "SELECT history, (SELECT * FROM pragma_integrity_check) = 'ok'
             AND (SELECT count(*) = {ROW_COUNT} AND sum(weight) = length(history) * {ROW_COUNT} FROM items) FROM state"
    );
    let mut result = Err(String::new());
    // A restarted node refuses connections at first.
    for _ in 0..20 {
        result = send_pipeline(cluster, json!([build_query(&sql), {"type": "close"}])).await;
        if result.is_ok() {
            break;
        }
        sleep(Duration::from_secs(1)).await;
    }
    let results = result?;
    let row = &results[0]["response"]["result"]["rows"][0];
    require(row[1]["value"] == "1", || format!("the table does not match its history: {results}"))?;
    let history = row[0]["value"].as_str().expect("the history is a text");
    let is_valid = history.starts_with(previous_history)
        && acknowledged_rounds.iter().all(|round| history.contains(*round))
        && history.chars().all(|round| history.matches(round).count() == 1);
    require(is_valid, || {
        format!(
            "the history {history} follows {previous_history}; acknowledged: {acknowledged_rounds:?}"
        )
    })?;
    Ok(history.to_owned())
}

fn build_query(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

async fn run_script_text(cluster: &Cluster, sql: &str) -> Result<(), String> {
    let results =
        send_pipeline(cluster, json!([{"type": "sequence", "sql": sql}, {"type": "close"}]))
            .await?;
    assert_eq!(results[0]["type"], "ok", "{sql} returned {results}");
    Ok(())
}

async fn send_pipeline(cluster: &Cluster, requests: Value) -> Result<Value, String> {
    let body = json!({"requests": requests}).to_string();
    let request = create_request(DATABASE, Operation::Sql(Default::default()), body.into());
    let reply =
        cluster.send_request(Target::Any, 0, request).await.map_err(|error| error.message)?;
    let Reply::Body(body) = reply else { panic!("a pipeline returned {reply:?}") };
    Ok(serde_json::from_slice::<Value>(&body).expect("the response is JSON")["results"].take())
}
