//! What the chunks of a cursor wait for, and their repetition between nodes.

use std::time::Duration;

use flotilla_engine::{CursorPosition, Endpoint, SqlOptions};
use flotilla_node::{Operation, Reply};
use flotilla_peer::Lane;
use serde_json::{Value, json};

use super::script::{measure_duration, require_duration, run_script};
use super::transactions::{execute_request, require_no_response};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::random;
use crate::executor::sleep;
use crate::failure::{Failure, require};
use flotilla_checker::get_database_name;

const DATABASE: &str = "numbers";
const ROW_COUNT: u64 = 120;

/// A cursor's rows arrive once each although peer connections are reset. None leaves before its commit is durable, or
/// from an owner that has lost the store.
pub async fn run_streamed_cursors() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let target = Target::AnyExcept(cluster.find_owner(0)?.index);
        let send_request =
            |operation| send_operation(cluster, target, DATABASE, operation, String::new());
        send_request(Operation::Create { max_size_bytes: None }).await?;
        execute_request(cluster, DATABASE, &Value::Null, "CREATE TABLE t AS SELECT 0 AS x").await?;
        let query =
            format!("SELECT x + value, zeroblob(100000) FROM t, generate_series(1, {ROW_COUNT})");
        let open_cursor =
            async |statements: &[&str]| open_cursor(cluster, target, DATABASE, statements).await;

        let resets = cluster.network.interceptor.add_rule(Phase::Response, Effect::Fail, |call| {
            call.lane == Lane::Data && random::generate_bool(0.3)
        });
        require_all_rows(cluster, target, DATABASE, open_cursor(&[&query]).await?).await?;
        drop(resets);

        cluster.client_timeout.set(Duration::from_millis(500));
        let held_uploads = cluster.hold_requests(cluster.find_owner(0)?.index, Method::Put, "log/");
        require_no_response(
            execute_request(cluster, DATABASE, &Value::Null, "UPDATE t SET x = 1").await,
        )?;
        require_no_response(open_cursor(&["BEGIN IMMEDIATE", &query]).await)?;
        drop(held_uploads);

        let position = add_values(&mut Vec::new(), open_cursor(&[&query]).await?)
            .ok_or_else(report_whole_result)?;
        let _outage = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        sleep(Duration::from_millis(250)).await;
        require_no_response(send_request(Operation::FetchChunk(position)).await)?;
        require_no_response(open_cursor(&[&query]).await)
    })
    .await
}

/// A node joins while each database has a cursor that is not read. No request waits for a move, and no cursor is cut.
pub async fn run_join_beside_cursors() -> Result<(), Failure> {
    const DATABASE_COUNT: usize = 4;
    run_script(ClusterConfig::new(2, 4, DATABASE_COUNT), async |cluster| {
        cluster.machines[1].shut_down().await;
        let query = format!("SELECT value, zeroblob(100000) FROM generate_series(1, {ROW_COUNT})");
        let mut cursors = Vec::new();
        for database in (0..DATABASE_COUNT).map(get_database_name) {
            let reply = open_cursor(cluster, Target::Only(0), &database, &[&query]).await?;
            cursors.push((database, reply));
        }
        cluster.machines[1].start();
        for (database, _) in cursors.iter().cycle().take(600) {
            let (operation, body) =
                (Operation::Sql(Default::default()), r#"{"requests":[]}"#.into());
            let (reply, duration) = measure_duration(send_operation(
                cluster,
                Target::Only(0),
                database,
                operation,
                body,
            ))
            .await;
            reply?;
            require_duration("an empty pipeline", duration, Duration::from_millis(10))?;
            sleep(Duration::from_millis(10)).await;
        }
        for (database, reply) in cursors {
            require_all_rows(cluster, Target::Only(0), &database, reply).await?;
        }
        Ok(())
    })
    .await
}

/// The owner of a cursor drains. The cursor's reader, which uses another node, must get all rows.
pub async fn run_drain_beside_cursor() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let (owner, database) = (cluster.find_owner(0)?, get_database_name(0));
        let target = Target::AnyExcept(owner.index);
        let query = format!("SELECT value, zeroblob(100000) FROM generate_series(1, {ROW_COUNT})");
        let reply = open_cursor(cluster, target, &database, &[&query]).await?;
        owner.machine.shut_down().await;
        let result = require_all_rows(cluster, target, &database, reply).await;
        result.map_err(|failure| format!("the cursor was cut: {}", failure.description).into())
    })
    .await
}

/// The reader's node must keep the cursor open at its owner, which closes it after 120 s without a request.
pub async fn run_paused_cursor() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let (target, database) =
            (Target::AnyExcept(cluster.find_owner(0)?.index), get_database_name(0));
        let query = format!("SELECT value, zeroblob(100000) FROM generate_series(1, {ROW_COUNT})");
        let reply = open_cursor(cluster, target, &database, &[&query]).await?;
        sleep(Duration::from_secs(150)).await;
        require_all_rows(cluster, target, &database, reply).await
    })
    .await
}

async fn send_operation(
    cluster: &Cluster,
    target: Target,
    database: &str,
    operation: Operation,
    body: String,
) -> Result<Reply, String> {
    let request = create_request(database, operation, body.into());
    cluster.send_request(target, 0, request).await.map_err(|error| error.message)
}

async fn open_cursor(
    cluster: &Cluster,
    target: Target,
    database: &str,
    statements: &[&str],
) -> Result<Reply, String> {
    let steps = Vec::from_iter(statements.iter().map(|sql| json!({"stmt": {"sql": sql}})));
    let options = SqlOptions { allows_streaming: true, ..Endpoint::Cursor.into() };
    let body = json!({"batch": {"steps": steps}}).to_string();
    send_operation(cluster, target, database, Operation::Sql(options), body).await
}

/// Reads the cursor whose first reply is `reply`.
async fn require_all_rows(
    cluster: &Cluster,
    target: Target,
    database: &str,
    reply: Reply,
) -> Result<(), Failure> {
    let mut values = Vec::new();
    let mut position = Some(add_values(&mut values, reply).ok_or_else(report_whole_result)?);
    while let Some(operation) = position.map(Operation::FetchChunk) {
        let reply = send_operation(cluster, target, database, operation, String::new()).await?;
        position = add_values(&mut values, reply);
    }
    require(values.iter().copied().eq(1..=ROW_COUNT), || format!("the cursor returned {values:?}"))
}

fn report_whole_result() -> String {
    "the cursor's result was not streamed".to_owned()
}

/// Appends the first value of each row, and returns the position of the next chunk.
fn add_values(values: &mut Vec<u64>, reply: Reply) -> Option<CursorPosition> {
    let (lines, position) = match reply {
        Reply::PartialBody(lines, position) => (lines, Some(position)),
        Reply::Body(lines) => (lines, None),
        _ => panic!("a cursor returned {reply:?}"),
    };
    for entry in serde_json::Deserializer::from_slice(&lines).into_iter::<Value>() {
        let entry = entry.expect("each line is JSON");
        values
            .extend(entry["row"][0]["value"].as_str().and_then(|value| value.parse::<u64>().ok()));
    }
    position
}
