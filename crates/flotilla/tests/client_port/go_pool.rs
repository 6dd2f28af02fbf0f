//! Replays a pool of `database/sql` that has one connection of `libsql-client-go`.

use flotilla_testkit::{CacheState, Client, build_execute_request};
use serde_json::{Value, json};

use crate::go_client::{GO_AGENT, GO_VERSION};
use crate::{configure_cluster, configure_database, count_items, start_cluster};

const FIRST_PATH: &str = "/db/app/";
const INSERT: &str = "INSERT INTO items VALUES (1)";
const KEYS_OFF: &str = "PRAGMA foreign_keys = OFF";

#[derive(Clone)]
struct GoPool {
    client: Client,
    path: String,
    baton: Value,
    /// Set by an HTTP error or a null baton.
    is_bad: bool,
}

impl GoPool {
    fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            path: FIRST_PATH.to_owned(),
            baton: Value::Null,
            is_bad: false,
        }
    }

    async fn send_request(&mut self, request: Value) -> Result<Value, String> {
        let mut body = json!({"requests": [request]});
        if !self.baton.is_null() {
            body["baton"] = self.baton.clone();
        }
        let path = format!("{}v2/pipeline", self.path);
        let headers = [("x-libsql-client-version", GO_VERSION), GO_AGENT];
        let response = self.client.send_request("POST", &path, &headers, body.to_string()).await;
        let response = response.unwrap();
        let mut body = response.parse_json().unwrap();
        self.baton = body["baton"].take();
        self.is_bad = self.baton.is_null();
        if let Some(url) = body["base_url"].as_str() {
            self.path = url.strip_prefix(self.client.get_url()).unwrap().to_owned();
        }
        match (response.status, body["results"][0].take()) {
            (200, result) if result["type"] == "ok" => Ok(result["response"]["result"].clone()),
            (200, result) => Err(result["error"].to_string()),
            _ => Err(body.to_string()),
        }
    }

    /// Runs `sql` as a statement of a `sql.Tx` or a `sql.Conn`.
    async fn continue_stream(&mut self, sql: &str) -> Result<Value, String> {
        assert!(!self.is_bad, "the client refuses {sql} with driver.ErrBadConn");
        self.send_request(build_execute_request(sql)).await
    }

    /// Runs `sql` as `db.Exec` does. `db.Begin` equals that of "BEGIN".
    async fn execute(&mut self, sql: &str) -> Result<Value, String> {
        if self.is_bad {
            *self = Self::new(&self.client);
        } else if !self.baton.is_null() {
            drop(self.clone().send_request(json!({"type": "close"})).await);
            self.baton = Value::Null;
        }
        self.continue_stream(sql).await
    }

    async fn query_value(&mut self, sql: &str) -> Value {
        self.execute(sql).await.unwrap()["rows"][0][0]["value"].take()
    }
}

#[track_caller]
fn check_failure(result: Result<Value, String>, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(error.contains(expected_text), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn pragma_outlasts_each_kind_of_refusal() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    pool.execute(KEYS_OFF).await.unwrap();

    configure_database(&client, json!({"block_writes": true})).await;
    check_failure(pool.execute(INSERT).await, "BLOCKED");
    assert_eq!(pool.query_value("PRAGMA foreign_keys").await, "0");
    check_failure(pool.execute(INSERT).await, "BLOCKED");
    check_failure(pool.continue_stream(INSERT).await, "BLOCKED");
    let result = pool.continue_stream("PRAGMA foreign_keys").await.unwrap();
    assert_eq!(result["rows"][0][0]["value"], "0");
    check_failure(pool.continue_stream(INSERT).await, "BLOCKED");
    assert_eq!(pool.query_value("PRAGMA foreign_keys").await, "0");
    configure_database(&client, json!({"block_writes": false})).await;

    pool.execute("CREATE TEMP TABLE scratch (value)").await.unwrap();
    check_failure(pool.execute("SELECT * FROM scratch").await, "lost its temporary objects");
    assert_eq!(pool.query_value("PRAGMA foreign_keys").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_of_separate_calls_commits_nothing_after_a_refusal() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    pool.execute("BEGIN").await.unwrap();
    configure_database(&client, json!({"block_reads": true})).await;
    check_failure(pool.execute(INSERT).await, "BLOCKED");
    configure_database(&client, json!({"block_reads": false})).await;
    check_failure(pool.execute(INSERT).await, "STREAM_EXPIRED");
    pool.execute("ROLLBACK").await.unwrap();
    assert_eq!(count_items(&client).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn pool_works_after_the_first_response_of_a_transaction_is_lost() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    pool.execute("BEGIN").await.unwrap();
    pool.clone().continue_stream(INSERT).await.unwrap();
    pool.continue_stream("ROLLBACK").await.unwrap();
    assert_eq!(pool.query_value("SELECT count(*) FROM items").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn pool_works_after_a_transaction_is_refused_from_its_first_statement() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    pool.execute("BEGIN").await.unwrap();
    configure_database(&client, json!({"block_reads": true})).await;
    for sql in [INSERT, INSERT] {
        check_failure(pool.continue_stream(sql).await, "BLOCKED");
    }
    configure_database(&client, json!({"block_reads": false})).await;
    // The client's ROLLBACK gets a network error.
    pool.execute(INSERT).await.unwrap();
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn counter_of_an_earlier_call_is_refused() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    for sql in
        ["SELECT last_insert_rowid()", "SELECT CHANGES ( )", "INSERT INTO items SELECT changes()"]
    {
        pool.execute(INSERT).await.unwrap();
        check_failure(pool.execute(sql).await, "UNSAFE_REQUEST");
    }
    assert_eq!(pool.query_value(&format!("{INSERT} RETURNING last_insert_rowid()")).await, "4");
    for (write, query, expected) in [
        (INSERT, "SELECT last_insert_rowid()", "5"),
        ("DELETE FROM items WHERE 0", "SELECT changes()", "0"),
    ] {
        pool.execute(write).await.unwrap();
        assert_eq!(pool.continue_stream(query).await.unwrap()["rows"][0][0]["value"], expected);
    }
    assert_eq!(pool.query_value("SELECT 'changes()' AS changes").await, "changes()");
}

#[tokio::test(flavor = "multi_thread")]
async fn write_of_a_reserved_connection_fails_after_a_failed_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let schema = "CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent_id REFERENCES nodes DEFERRABLE INITIALLY DEFERRED)";
    client.execute_sql("app", &[schema]).await.unwrap();
    let mut pool = GoPool::new(&client);
    pool.execute("BEGIN").await.unwrap();
    pool.continue_stream("INSERT INTO nodes VALUES (1, 2)").await.unwrap();
    check_failure(pool.continue_stream("COMMIT").await, "FOREIGN KEY");
    check_failure(pool.continue_stream(INSERT).await, "TRANSACTION_ABORTED");
    pool.execute(INSERT).await.unwrap();
}

/// The requests equal those of a `db.Exec("BEGIN")`, whose later statements must fail (journal/client-defects.md).
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "end it with ROLLBACK")]
async fn pool_works_after_no_request_of_a_transaction_has_arrived() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    pool.execute("BEGIN").await.unwrap();
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    drop(pool.execute("SELECT 1").await);
    pool.execute("SELECT 1").await.unwrap();
}

/// The requests equal those of another connection (journal/client-defects.md).
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "foreign_keys after status 502")]
async fn pragma_outlasts_an_error_of_a_proxy() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    pool.execute(KEYS_OFF).await.unwrap();
    pool.is_bad = true;
    assert_eq!(pool.query_value("PRAGMA foreign_keys").await, "0", "foreign_keys after status 502");
}

/// The requests equal those of a transaction with both writes (journal/client-defects.md).
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the write after the lost COMMIT")]
async fn write_of_a_reserved_connection_commits_or_fails_after_a_lost_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut pool = GoPool::new(&client);
    pool.execute("BEGIN").await.unwrap();
    pool.continue_stream(INSERT).await.unwrap();
    // The COMMIT gets a network error, and `tx.Rollback()` then sends nothing.
    let expected_count = i64::from(pool.continue_stream(INSERT).await.is_ok());
    assert_eq!(count_items(&client).await, expected_count, "the write after the lost COMMIT");
}
