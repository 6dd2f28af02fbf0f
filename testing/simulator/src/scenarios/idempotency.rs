//! The retention and the size limit of the responses that are kept for `Idempotency-Key`.

use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::format_pack_key;
use flotilla_format::{ReceiptFileRef, StoredFormat};
use flotilla_node::{ErrorCode, NodeError, Operation, Reply};
use futures::future::try_join_all;
use serde_json::{Value, json};

use super::script::run_script;
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Phase};
use crate::executor::{self, random, sleep};
use crate::failure::{Failure, require};

const DATABASE: &str = "keys";
/// The documented value, which is independent of the product's constants.
const RETENTION: Duration = Duration::from_secs(300);
const KEY_COUNT: usize = 8;
const RESPONSE_BYTES: usize = 1 << 20;
const CLOCK_ERROR: Duration = Duration::from_secs(3600);

/// Until the retention ends, a repetition gets the first response and a new key is refused, even with
/// one wrong clock or a new owner. Afterwards, both run.
pub async fn run_key_expiry() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 1);
    config.node.max_receipt_bytes = (KEY_COUNT * RESPONSE_BYTES + RESPONSE_BYTES / 2) as u64;
    run_script(config, async |cluster| {
        create_table(cluster).await?;
        let start_time = executor::get_time();
        let key_count = KEY_COUNT;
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

/// The log buckets work while the main bucket, which has the receipt, is down for longer than the retention.
pub async fn run_key_during_main_outage() -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1, 1).with_zones(), async |cluster| {
        create_table(cluster).await?;
        require_row_id(cluster, 0, 1).await?;
        sleep(2 * cluster.config.node.snapshot_period).await;
        let outage = cluster
            .intercept_store(Phase::Request, Effect::Fail, |request| request.bucket.is_none());
        sleep(RETENTION * 4 / 3).await;
        drop(outage);
        sleep(2 * cluster.config.node.snapshot_period).await;
        require_row_id(cluster, 0, 1).await
    })
    .await
}

/// Large and many small responses pass through snapshots and a change of owner. No manifest holds them,
/// each repetition gets its first response, and their files are deleted after the retention.
pub async fn run_receipt_files() -> Result<(), Failure> {
    const MAX_MANIFEST_BYTES: usize = 16 << 10;
    let mut config = ClusterConfig::new(2, 1, 1);
    config.node.snapshot_period = Duration::from_millis(random::choose_item(&[300, 5000]));
    run_script(config, async |cluster| {
        create_table(cluster).await?;
        let send_requests = async || {
            let requests = (0..400).map(async |key| {
                sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(1))).await;
                let response_bytes = if key % 50 == 0 { RESPONSE_BYTES } else { 10 };
                // The second kind commits nothing.
                let sql = match key % 3 {
                    0 | 1 => format!("INSERT INTO t VALUES (0) RETURNING rowid, hex(randomblob({response_bytes}))"),
                    _ => format!("SELECT hex(randomblob({response_bytes})); DELETE FROM t WHERE x"),
                };
                execute_sql(cluster, Some(key), &sql).await.map_err(|error| error.message)
            });
            try_join_all(requests).await
        };
        let responses = send_requests().await?;
        sleep(random::generate_duration(Duration::ZERO..2 * cluster.config.node.snapshot_period)).await;
        let owner = cluster.find_owner(0)?.machine;
        match random::generate_integer(0..3) {
            0 => owner.kill(),
            1 => owner.shut_down().await,
            _ => {}
        }
        require(send_requests().await? == responses, || "a repetition got another response".to_owned())?;

        sleep(3 * cluster.config.node.snapshot_period).await;
        let shard = cluster.get_shard(0);
        let manifest = cluster.read_manifest(shard).ok_or("no manifest exists".to_owned())?;
        let (manifest_bytes, files) = (manifest.encode().len(), manifest.receipt_files);
        let receipt_count: u32 = files.iter().map(|file| file.receipt_count).sum();
        require(manifest_bytes <= MAX_MANIFEST_BYTES && receipt_count == 400, || {
            format!("the manifest has {manifest_bytes} bytes, and its files {receipt_count} receipts")
        })?;
        require(send_requests().await? == responses, || "a file has another response".to_owned())?;

        sleep(RETENTION + Duration::from_secs(120)).await;
        let is_stored = |file: &&ReceiptFileRef| cluster.store.get_object(&format_pack_key(shard, file.pack)).is_some();
        let stored_count = files.iter().filter(is_stored).count();
        require(stored_count == 0, || format!("{stored_count} expired files are in the store"))
    })
    .await
}

async fn create_table(cluster: &Cluster) -> Result<(), Failure> {
    let creation =
        create_request(DATABASE, Operation::Create { max_size_bytes: None }, Bytes::new());
    cluster.send_request(Target::Any, 0, creation).await.map_err(|error| error.message)?;
    execute_sql(cluster, None, "CREATE TABLE t (x)").await.map_err(|error| error.message)?;
    Ok(())
}

async fn require_row_id(cluster: &Cluster, key: usize, expected: usize) -> Result<(), Failure> {
    let result = insert_row(cluster, key).await;
    require(result.as_ref().is_ok_and(|row_id| *row_id == Some(expected)), || {
        format!("key {key} returned {result:?}, expected row id {expected}")
    })
}

async fn require_limit_error(cluster: &Cluster, key: usize) -> Result<(), Failure> {
    let result = insert_row(cluster, key).await;
    let is_refused = result.as_ref().is_err_and(|error| error.code == ErrorCode::IdempotencyLimit);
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
    let statements = sql.split(';').map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}));
    let requests: Value = statements.chain([json!({"type": "close"})]).collect();
    let body = json!({"requests": requests});
    let mut request =
        create_request(DATABASE, Operation::Sql(Default::default()), body.to_string().into());
    request.idempotency_key = key.map(|key| format!("key-{key}"));
    let selector = random::generate_integer(0..cluster.machines.len());
    match cluster.send_request(Target::Any, selector, request).await? {
        Reply::Body(body) => Ok(serde_json::from_slice(&body).expect("the response is JSON")),
        reply => panic!("a pipeline returned {reply:?}"),
    }
}
