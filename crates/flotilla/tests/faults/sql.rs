//! A database outside the checked workload, for scenarios that need a particular size or SQL.

use anyhow::{Result, ensure};
use flotilla_testkit::Client;
use serde_json::{Value, json};

pub const ROW_BYTES: i64 = 1000;

/// Creates the database `name` with `row_count` random, indexed rows in the table `items`.
pub async fn create_items(client: &Client, name: &str, row_count: i64) -> Result<()> {
    client.create_database(name).await?;
    create_items_table(client, name).await?;
    insert_items(client, name, row_count).await
}

pub async fn create_items_table(client: &Client, name: &str) -> Result<()> {
    let schema = [
        "CREATE TABLE items (id INTEGER PRIMARY KEY, rank INTEGER, body BLOB)",
        "CREATE INDEX items_by_rank ON items (rank)",
    ];
    client.execute_sql(name, &schema).await.map(drop)
}

pub async fn insert_items(client: &Client, name: &str, row_count: i64) -> Result<()> {
    let sql = format!(
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count}) \
         INSERT INTO items (rank, body) SELECT random() % 1000000, randomblob({ROW_BYTES}) FROM series"
    );
    client.execute_sql(name, &[&sql]).await.map(drop)
}

/// Changes the index entry and the body of every row whose id is `remainder` modulo `modulus`.
pub async fn update_items(client: &Client, name: &str, remainder: u64, modulus: u64) -> Result<()> {
    let sql = format!(
        "UPDATE items SET rank = random() % 1000000, body = randomblob({ROW_BYTES}) \
         WHERE id % {modulus} = {remainder} % {modulus}"
    );
    client.execute_sql(name, &[&sql]).await.map(drop)
}

/// Runs `PRAGMA integrity_check`, and returns a summary that depends on every row.
pub async fn read_fingerprint(client: &Client, name: &str) -> Result<Vec<Vec<Value>>> {
    let rows = client.execute_sql(name, &["PRAGMA integrity_check"]).await?;
    ensure!(rows == [[json!("ok")]], "integrity_check of {name} returned {rows:?}");
    let sql = "SELECT count(*), sum(id * (rank % 1009)), sum(length(body)), \
               sum(id * instr(hex(body), 'AB')), sum(id * unicode(hex(substr(body, -1)))) FROM items";
    client.execute_sql(name, &[sql]).await
}
