//! The retention and the size limit of the responses that are kept for `Idempotency-Key`.

use std::time::Duration;

use bytes::Bytes;
use flotilla_node::{NodeError, Operation, Reply};
use serde_json::{Value, json};

use super::script::run_script;
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::executor::{self, random, sleep};
use crate::failure::{Failure, require};

const DATABASE: &str = "keys";
/// The documented values, which are independent of the product's constants.
const RETENTION: Duration = Duration::from_secs(300);
const LIMIT_BYTES: usize = 8 << 20;
const RESPONSE_BYTES: usize = 1 << 20;
const CLOCK_ERROR: Duration = Duration::from_secs(3600);

/// Until the retention ends, a repetition gets the first response and a new key is refused, even with
/// one wrong clock or a new owner. Afterwards, both run.
pub async fn run_key_expiry() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let creation =
            create_request(DATABASE, Operation::Create { max_size_bytes: None }, Bytes::new());
        cluster.send_request(Target::Any, 0, creation).await.map_err(|error| error.message)?;
        execute_sql(cluster, None, "CREATE TABLE t (x)").await.map_err(|error| error.message)?;

        let start_time = executor::get_time();
        let key_count = LIMIT_BYTES / RESPONSE_BYTES;
        for key in 0..key_count {
            require_row_id(cluster, key, key + 1).await?;
        }
        require_limit_error(cluster, key_count).await?;

        // The owner checks each key for expiry at least once before the fault.
        sleep(2 * cluster.config.node.snapshot_period).await;
        let owner = cluster.find_owner(0)?.machine;
        let process = owner.get_process().ok_or("the owner has no process".to_owned())?;
        match random::generate_integer(0..4) {
            0 => process.id.adjust_clock(CLOCK_ERROR, 100),
            1 => process.platform.set_wall_clock_error(CLOCK_ERROR.as_millis() as i64),
            2 => owner.kill(),
            _ => {}
        }
        drop(process);

        sleep(start_time + RETENTION - Duration::from_secs(1) - executor::get_time()).await;
        require_row_id(cluster, 0, 1).await?;
        require_limit_error(cluster, key_count).await?;

        // A new owner measures the retention again.
        sleep(RETENTION).await;
        // The row ids show that no refused or repeated request has inserted a row.
        require_row_id(cluster, key_count, key_count + 1).await?;
        require_row_id(cluster, 0, key_count + 2).await
    })
    .await
}

async fn require_row_id(cluster: &Cluster, key: usize, expected: usize) -> Result<(), Failure> {
    let result = insert_row(cluster, key).await;
    require(result.as_ref().is_ok_and(|row_id| *row_id == Some(expected)), || {
        format!("key {key} returned {result:?}, expected row id {expected}")
    })
}

async fn require_limit_error(cluster: &Cluster, key: usize) -> Result<(), Failure> {
    let result = insert_row(cluster, key).await;
    let is_refused = result
        .as_ref()
        .is_err_and(|error| error.status == 429 && error.code == "IDEMPOTENCY_LIMIT");
    require(is_refused, || format!("key {key} returned {result:?}, expected IDEMPOTENCY_LIMIT"))
}

/// Returns the row id from a response of just over `RESPONSE_BYTES`.
async fn insert_row(cluster: &Cluster, key: usize) -> Result<Option<usize>, NodeError> {
    let sql =
        format!("INSERT INTO t VALUES (0) RETURNING rowid, hex(zeroblob({}))", RESPONSE_BYTES / 2);
    let response = execute_sql(cluster, Some(key), &sql).await?;
    let row_id = &response["results"][0]["response"]["result"]["rows"][0][0]["value"];
    Ok(row_id.as_str().and_then(|text| text.parse().ok()))
}

async fn execute_sql(cluster: &Cluster, key: Option<usize>, sql: &str) -> Result<Value, NodeError> {
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
    let mut request = create_request(DATABASE, Operation::Pipeline, body.to_string().into());
    request.idempotency_key = key.map(|key| format!("key-{key}"));
    let selector = random::generate_integer(0..cluster.machines.len());
    match cluster.send_request(Target::Any, selector, request).await? {
        Reply::Body(body) => Ok(serde_json::from_slice(&body).expect("the response is JSON")),
        reply => panic!("a pipeline returned {reply:?}"),
    }
}
