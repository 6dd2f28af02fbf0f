//! Databases that grow as those of the standard workload do. The checked workload keeps only a few
//! payloads in each database, so its snapshots and moves would transfer almost nothing.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use flotilla_node::{ErrorCode, NodeError, Operation, Reply};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;

use crate::client::{Target, create_request};
use crate::cluster::Cluster;
use crate::executor::random;
use crate::failure::{Failure, require};

const PAYLOAD_BYTES: Range<usize> = 1024..8192;
pub const MEAN_PAYLOAD_BYTES: usize = PAYLOAD_BYTES.start.midpoint(PAYLOAD_BYTES.end);
/// Payloads are slices of two texts of this size, which is far above the compression window.
const SOURCE_BYTES: usize = 8 << 20;
const DATABASE_CONCURRENCY: usize = 4;
const SCHEMA: [&str; 2] = [
    "CREATE TABLE items (id INTEGER PRIMARY KEY, write_count INTEGER, tag INTEGER, payload)",
    "CREATE INDEX items_by_tag ON items (tag)",
];

#[derive(Clone, Copy)]
pub enum Write {
    Insert { row_count: usize },
    UpdateRandomRow,
}

#[derive(Default)]
struct Ledger {
    acknowledged_row_count: Cell<usize>,
    /// The bounds of `sum(write_count)`.
    min_write_count: Cell<usize>,
    max_write_count: Cell<usize>,
}

pub struct Dataset {
    ledgers: Vec<Ledger>,
    random_base64: String,
    compressible_text: String,
}

impl Dataset {
    pub async fn create(
        cluster: &Cluster,
        database_count: usize,
        database_bytes: usize,
    ) -> Result<Self, Failure> {
        let mut rng = fastrand::Rng::with_seed(random::generate_u64());
        let random_base64: String = (0..SOURCE_BYTES).map(|_| rng.alphanumeric()).collect();
        let compressible_text =
            (0..SOURCE_BYTES / 8).map(|_| &random_base64[rng.usize(0..64) * 8..][..8]).collect();
        let ledgers = (0..database_count).map(|_| Ledger::default()).collect();
        let dataset = Self { ledgers, random_base64, compressible_text };
        let create_database = async |database| {
            let operation = Operation::Create { max_size_bytes: None };
            let creation = create_request(&format_database_name(database), operation, Bytes::new());
            cluster.send_request(Target::Any, database, creation).await?;
            for sql in SCHEMA {
                execute_statement(cluster, Target::Any, database, sql, &[]).await?;
            }
            let insert = Write::Insert { row_count: database_bytes.div_ceil(MEAN_PAYLOAD_BYTES) };
            dataset.send_write(cluster, Target::Any, database, insert).await
        };
        let databases = stream::iter(0..database_count).map(Ok);
        let result =
            databases.try_for_each_concurrent(DATABASE_CONCURRENCY, &create_database).await;
        result.map_err(|error| format!("cannot create the databases: {error:?}"))?;
        Ok(dataset)
    }

    pub fn get_database_count(&self) -> usize {
        self.ledgers.len()
    }

    pub async fn send_write(
        &self,
        cluster: &Cluster,
        target: Target,
        database: usize,
        write: Write,
    ) -> Result<(), NodeError> {
        let ledger = &self.ledgers[database];
        let generate_tag = || random::generate_u64() as u32;
        let (sql, write_count) = match write {
            Write::Insert { row_count } => {
                let rows: Vec<_> =
                    (0..row_count).map(|_| format!("(NULL, 1, {}, ?)", generate_tag())).collect();
                (format!("INSERT INTO items VALUES {}", rows.join(",")), row_count)
            }
            Write::UpdateRandomRow => {
                let (id, tag) = (
                    1 + random::generate_integer(0..ledger.acknowledged_row_count.get()),
                    generate_tag(),
                );
                let changes = format!("write_count = write_count + 1, tag = {tag}, payload = ?");
                (format!("UPDATE items SET {changes} WHERE id = {id}"), 1)
            }
        };
        let payloads: Vec<_> = (0..write_count).map(|_| self.generate_payload()).collect();
        let result = execute_statement(cluster, target, database, &sql, &payloads).await;
        if result.as_ref().err().is_none_or(NodeError::is_outcome_unknown) {
            ledger.max_write_count.update(|count| count + write_count);
        }
        result?;
        ledger.min_write_count.update(|count| count + write_count);
        if let Write::Insert { row_count } = write {
            ledger.acknowledged_row_count.update(|count| count + row_count);
        }
        Ok(())
    }

    /// Returns a Hrana value as JSON.
    fn generate_payload(&self) -> String {
        let size = random::generate_integer(PAYLOAD_BYTES);
        let start = random::generate_integer(0..SOURCE_BYTES - 2 * size);
        if random::generate_bool(0.5) {
            format!(
                r#"{{"type":"blob","base64":"{}"}}"#,
                &self.random_base64[start..][..size / 3 * 4]
            )
        } else {
            format!(r#"{{"type":"text","value":"{}"}}"#, &self.compressible_text[start..][..size])
        }
    }

    /// Requires that every database has its acknowledged writes, and none that was refused.
    pub async fn check_write_counts(&self, cluster: &Cluster) -> Result<(), Failure> {
        let check_database = async |(database, ledger): (usize, &Ledger)| {
            let sql = "SELECT sum(write_count) FROM items";
            let value = execute_statement(cluster, Target::Any, database, sql, &[]).await;
            let count = value.as_ref().ok().and_then(|value| value.as_str()?.parse().ok());
            let expected = ledger.min_write_count.get()..=ledger.max_write_count.get();
            require(count.is_some_and(|count| expected.contains(&count)), || {
                format!(
                    "{} has {value:?} writes, expected {expected:?}",
                    format_database_name(database)
                )
            })
        };
        let ledgers = stream::iter(self.ledgers.iter().enumerate()).map(Ok);
        ledgers.try_for_each_concurrent(DATABASE_CONCURRENCY, &check_database).await
    }
}

pub fn format_database_name(database: usize) -> String {
    format!("growing-{database}")
}

/// `arguments` are Hrana values as JSON. Returns the first value of the first row, or null.
async fn execute_statement(
    cluster: &Cluster,
    target: Target,
    database: usize,
    sql: &str,
    arguments: &[String],
) -> Result<Value, NodeError> {
    let statement = format!(r#"{{"sql":"{sql}","args":[{}]}}"#, arguments.join(","));
    let body =
        format!(r#"{{"requests":[{{"type":"execute","stmt":{statement}}},{{"type":"close"}}]}}"#);
    let request = create_request(
        &format_database_name(database),
        Operation::Sql(Default::default()),
        body.into(),
    );
    let reply = cluster.send_request(target, random::generate_u64() as usize, request).await?;
    let Reply::Body(body) = reply else { panic!("a pipeline returned {reply:?}") };
    let response: Value = serde_json::from_slice(&body).expect("the response is JSON");
    let result = &response["results"][0];
    let code = match result["error"]["code"].as_str() {
        _ if result["type"] == "ok" => {
            return Ok(result["response"]["result"]["rows"][0][0]["value"].clone());
        }
        Some("OUTCOME_UNKNOWN") => ErrorCode::OutcomeUnknown,
        _ => ErrorCode::Unavailable,
    };
    Err(NodeError::new(code, result["error"].to_string()))
}
