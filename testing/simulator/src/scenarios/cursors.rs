//! What the chunks of a cursor wait for, and their repetition between nodes.

use std::time::Duration;

use flotilla_engine::{CursorPosition, Endpoint, SqlOptions};
use flotilla_node::{Operation, Reply};
use flotilla_peer::Lane;
use serde_json::{Value, json};

use super::script::run_script;
use super::transactions::{execute_request, require_no_response};
use crate::client::{Target, create_request};
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase};
use crate::executor::random;
use crate::executor::sleep;
use crate::failure::{Failure, require};

const DATABASE: &str = "numbers";
const ROW_COUNT: u64 = 120;

/// A cursor's rows arrive once each although peer connections are reset. None leaves before its commit is durable, or
/// from an owner that has lost the store.
pub async fn run_streamed_cursors() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let target = Target::AnyExcept(cluster.find_owner(0)?.index);
        let send_request = async |operation, body: String| {
            let request = create_request(DATABASE, operation, body.into());
            cluster.send_request(target, 0, request).await.map_err(|error| error.message)
        };
        send_request(Operation::Create { max_size_bytes: None }, String::new()).await?;
        execute_request(cluster, DATABASE, &Value::Null, "CREATE TABLE t AS SELECT 0 AS x").await?;
        let query =
            format!("SELECT x + value, zeroblob(100000) FROM t, generate_series(1, {ROW_COUNT})");
        let open_cursor = async |statements: &[&str]| {
            let steps = Vec::from_iter(statements.iter().map(|sql| json!({"stmt": {"sql": sql}})));
            let options = SqlOptions { allows_streaming: true, ..Endpoint::Cursor.into() };
            send_request(Operation::Sql(options), json!({"batch": {"steps": steps}}).to_string())
                .await
        };
        let fetch_chunk = |position| send_request(Operation::FetchChunk(position), String::new());

        let resets = cluster.network.interceptor.add_rule(Phase::Response, Effect::Fail, |call| {
            call.lane == Lane::Data && random::generate_bool(0.3)
        });
        let mut values = Vec::new();
        let mut position = Some(
            add_values(&mut values, open_cursor(&[&query]).await?)
                .ok_or_else(report_whole_result)?,
        );
        while let Some(next_position) = position {
            position = add_values(&mut values, fetch_chunk(next_position).await?);
        }
        require(values.iter().copied().eq(1..=ROW_COUNT), || {
            format!("the cursor returned {values:?}")
        })?;
        drop(resets);

        cluster.client_timeout.set(Duration::from_millis(500));
        let held_uploads = cluster.hold_requests(cluster.find_owner(0)?.index, Method::Put, "log/");
        require_no_response(
            execute_request(cluster, DATABASE, &Value::Null, "UPDATE t SET x = 1").await,
        )?;
        require_no_response(open_cursor(&["BEGIN IMMEDIATE", &query]).await)?;
        drop(held_uploads);

        let position = add_values(&mut values, open_cursor(&[&query]).await?)
            .ok_or_else(report_whole_result)?;
        let _outage = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        sleep(Duration::from_millis(250)).await;
        require_no_response(fetch_chunk(position).await)?;
        require_no_response(open_cursor(&[&query]).await)
    })
    .await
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
