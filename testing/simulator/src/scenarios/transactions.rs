//! What the requests of an interactive write transaction wait for.

use std::cell::Cell;
use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::get_database_name;
use flotilla_node::{Operation, Reply};
use futures::future::{try_join, try_join_all};
use serde_json::{Value, json};

use super::script::{measure_duration, require_duration, run_script};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::sleep;
use crate::failure::{Failure, require};

const DATABASE: &str = "counters";
const ROW_COUNT: u32 = 40;
const STORE_LATENCY: Duration = Duration::from_millis(50);

/// Transactions on rows in different pages share store round trips, and those on one row need one each, however often
/// they read. One that reads a commit which is not durable gets no response, and neither does a statement on an owner
/// that has lost the store.
pub async fn run_independent_transactions() -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1, 1), async |cluster| {
        let creation = create_request(DATABASE, Operation::Create { max_size_bytes: None }, Bytes::new());
        cluster.send_request(Target::Any, 0, creation).await.map_err(|error| error.message)?;
        let insert = format!(
            "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {ROW_COUNT}) \
             INSERT INTO t SELECT id, 2, zeroblob(3000) FROM ids"
        );
        execute_requests(cluster, &["CREATE TABLE t (id INTEGER PRIMARY KEY, x, padding)", &insert]).await?;
        cluster.store.profile.lock().latency = STORE_LATENCY..STORE_LATENCY + Duration::from_millis(1);
        sleep(Duration::from_secs(2)).await;

        let format_update = |id| format!("UPDATE t SET x = x + 1 WHERE id = {id}");
        let transactions = try_join_all((0..ROW_COUNT).map(async |id| {
            execute_requests(cluster, &["BEGIN IMMEDIATE", &format_update(id), "COMMIT"]).await
        }));
        let (result, duration) = measure_duration(transactions).await;
        result?;
        require_duration("independent transactions", duration, STORE_LATENCY * ROW_COUNT / 4)?;

        let (query, update) = ("SELECT x FROM t WHERE id = 2", format_update(2));
        let statements = ["BEGIN IMMEDIATE", query, query, &update, query, query, &update, "COMMIT"];
        let transactions = try_join_all((0..10).map(|_| execute_requests(cluster, &statements)));
        let (result, duration) = measure_duration(transactions).await;
        result?;
        require_duration("dependent transactions", duration, STORE_LATENCY * 15)?;

        cluster.client_timeout.set(Duration::from_millis(500));
        let held_uploads = cluster.hold_requests(0, Method::Put, "log/");
        require_no_response(execute_requests(cluster, &[&format_update(0)]).await)?;
        execute_requests(cluster, &["BEGIN IMMEDIATE", &format_update(1), "ROLLBACK"]).await?;
        execute_requests(cluster, &["BEGIN IMMEDIATE", &format_update(0), "ROLLBACK"]).await?;
        let baton = execute_requests(cluster, &["BEGIN IMMEDIATE"]).await?;
        require_no_response(execute_request(cluster, DATABASE, &baton, "SELECT x FROM t WHERE id = 0").await)?;
        drop(held_uploads);

        sleep(Duration::from_secs(120)).await;
        let baton = execute_requests(cluster, &["BEGIN IMMEDIATE"]).await?;
        let reader_baton = execute_requests(cluster, &["BEGIN", query]).await?;
        let _outage = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        sleep(Duration::from_millis(250)).await;
        require_no_response(execute_request(cluster, DATABASE, &reader_baton, query).await)?;
        require_no_response(execute_request(cluster, DATABASE, &baton, &format_update(1)).await)
    })
    .await
}

/// Most shards of a draining node have a transaction that never ends. Their waits must overlap.
pub async fn run_drain_beside_open_transactions() -> Result<(), Failure> {
    const DATABASE_COUNT: usize = 1024;
    run_script(ClusterConfig::new(2, 512, DATABASE_COUNT), async |cluster| {
        let begin_transaction = async |database| {
            execute_request(cluster, &get_database_name(database), &Value::Null, "BEGIN").await
        };
        try_join_all((0..DATABASE_COUNT).map(begin_transaction)).await?;
        let ((), duration) = measure_duration(cluster.machines[1].shut_down()).await;
        require(duration < Duration::from_secs(5), || format!("the drain took {duration:?}"))
    })
    .await
}

/// Each claim takes 300 ms longer, so most shards wait for over 1.5 s before their turn to stop.
pub async fn run_slow_drain_beside_transactions() -> Result<(), Failure> {
    const DATABASE_COUNT: usize = 64;
    run_script(ClusterConfig::new(2, 512, DATABASE_COUNT), async |cluster| {
        let delay = Effect::Delay(Duration::from_millis(300));
        let _slow_claims = cluster.intercept_store(Phase::Request, delay, |request| {
            request.method == Method::Put && request.key.starts_with("shards/")
        });
        let is_drained = &Cell::new(false);
        let run_transactions = async |database| {
            let database = get_database_name(database);
            let execute = async |baton, sql| {
                execute_at(cluster, Target::Only(0), &database, &baton, sql).await
            };
            while !is_drained.get() {
                let baton = execute(Value::Null, "BEGIN IMMEDIATE").await?;
                sleep(Duration::from_millis(100)).await;
                execute(baton, "COMMIT").await?;
            }
            Ok::<_, String>(())
        };
        let drain = async {
            sleep(Duration::from_secs(1)).await;
            let ((), duration) = measure_duration(cluster.machines[1].shut_down()).await;
            is_drained.set(true);
            Ok(duration)
        };
        let transactions = try_join_all((0..DATABASE_COUNT).map(run_transactions));
        let (_, duration) = try_join(transactions, drain).await?;
        require(duration > Duration::from_secs(2), || format!("the drain took only {duration:?}"))
    })
    .await
}

pub(super) fn require_no_response(result: Result<impl Debug, String>) -> Result<(), Failure> {
    require(result.as_ref().is_err_and(|message| message == "the client timed out"), || {
        format!("a request returned {:.300}, expected a timeout", format!("{result:?}"))
    })
}

/// Sends each statement in a request of its own, and returns the last baton.
async fn execute_requests(cluster: &Cluster, statements: &[&str]) -> Result<Value, String> {
    let mut baton = Value::Null;
    for sql in statements {
        baton = execute_request(cluster, DATABASE, &baton, sql).await?;
    }
    Ok(baton)
}

pub(super) async fn execute_request(
    cluster: &Cluster,
    database: &str,
    baton: &Value,
    sql: &str,
) -> Result<Value, String> {
    execute_at(cluster, Target::Any, database, baton, sql).await
}

async fn execute_at(
    cluster: &Cluster,
    target: Target,
    database: &str,
    baton: &Value,
    sql: &str,
) -> Result<Value, String> {
    let body = json!({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]});
    let request =
        create_request(database, Operation::Sql(Default::default()), body.to_string().into());
    let reply = cluster.send_request(target, 0, request).await.map_err(|error| error.message)?;
    let Reply::Body(body) = reply else { panic!("a pipeline returned {reply:?}") };
    let mut response: Value = serde_json::from_slice(&body).expect("the response is JSON");
    match response["results"][0]["type"].as_str() {
        Some("ok") => Ok(response["baton"].take()),
        _ => Err(format!("{sql} returned {response}")),
    }
}
