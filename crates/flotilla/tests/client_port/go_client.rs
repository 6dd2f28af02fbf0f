//! Replays the batches in which `libsql-client-go` sends a text of several statements over HTTP.

use flotilla_testkit::{Client, Response};
use serde_json::{Value, json};

use crate::{
    build_stream_request, configure_cluster, continue_stream, count_items, send_statement,
    start_cluster,
};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const INVALID_STATEMENT: &str = "DELETE FROM missing";
pub const GO_VERSION: &str = "libsql-remote-go-unknown";
pub const GO_AGENT: (&str, &str) = ("user-agent", "Go-http-client/1.1");

/// Returns the steps of a text of up to 20 MiB.
fn build_script(statements: &[&str]) -> Value {
    let build_condition = |step: usize| json!({"type": "ok", "step": step});
    let build_step = |(index, sql): (usize, _)| {
        let condition = index.checked_sub(1).map(build_condition);
        json!({"stmt": {"sql": sql}, "condition": condition})
    };
    let condition = json!({"type": "not", "cond": build_condition(statements.len() - 1)});
    let rollback = json!({"stmt": {"sql": "ROLLBACK"}, "condition": condition});
    statements.iter().enumerate().map(build_step).chain([rollback]).collect()
}

/// Returns the next baton.
async fn send_batch(client: &Client, version: &str, baton: &Value, steps: &Value) -> Value {
    post_batch(client, version, baton, steps).await.parse_json().unwrap()["baton"].take()
}

async fn post_batch(client: &Client, version: &str, baton: &Value, steps: &Value) -> Response {
    let baton = if baton.is_null() { String::new() } else { format!(r#""baton":{baton},"#) };
    let body = format!(r#"{{{baton}"requests":[{{"type":"batch","batch":{{"steps":{steps}}}}}]}}"#);
    let headers = [("x-libsql-client-version", version), GO_AGENT];
    client.send_request("POST", "/db/app/v2/pipeline", &headers, body).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_aborts_the_transaction_around_it() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (steps, expected_cause) in [
        (json!([{"stmt": {"sql": INSERT}}]), "over 20 MiB"),
        (build_script(&["INSERT OR ROLLBACK INTO items (rowid) VALUES (1)"]), "UNIQUE"),
        (build_script(&[INSERT, INVALID_STATEMENT]), "no such table"),
        (build_script(&[INSERT, "VACUUM"]), "VACUUM"),
    ] {
        let baton = continue_stream(&client, &Value::Null, "BEGIN").await;
        let mut baton = continue_stream(&client, &baton, INSERT).await;
        // The second batch starts in the aborted transaction.
        for sql in [INSERT, "COMMIT"] {
            baton = send_batch(&client, GO_VERSION, &baton, &steps).await;
            let body = send_statement(&client, &baton, sql).await.parse_json().unwrap();
            let message = body["results"][0]["error"]["message"].as_str();
            assert!(message.is_some_and(|message| message.contains(expected_cause)), "{body}");
            baton = body["baton"].clone();
        }
        client.execute_sql("app", &["DELETE FROM items WHERE 0"]).await.unwrap();
        continue_stream(&client, &baton, "ROLLBACK").await;
        assert_eq!(count_items(&client).await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn conditional_rollback_ends_the_transaction_of_its_script_or_of_another_client() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (version, [earlier_sql, first_sql]) in
        [(GO_VERSION, ["SELECT 1", "BEGIN"]), ("other", ["BEGIN", "SELECT 1"])]
    {
        let initial_count = count_items(&client).await;
        let baton = continue_stream(&client, &Value::Null, earlier_sql).await;
        let steps = build_script(&[first_sql, INSERT, INVALID_STATEMENT, "COMMIT"]);
        continue_stream(&client, &send_batch(&client, version, &baton, &steps).await, INSERT).await;
        assert_eq!(count_items(&client).await, initial_count + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_aborts_the_transaction_that_it_would_leave_open() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (earlier_sql, script, is_abort_expected) in [
        (None, &["BEGIN IMMEDIATE", INSERT, INVALID_STATEMENT][..], true),
        (None, &["BEGIN", "SAVEPOINT a", INVALID_STATEMENT, "RELEASE a"], true),
        (Some("SELECT 1"), &["SAVEPOINT a", INSERT, INVALID_STATEMENT], true),
        (None, &["SAVEPOINT a", "SAVEPOINT b", INVALID_STATEMENT, "RELEASE b"], true),
        (None, &["SAVEPOINT a", "SAVEPOINT b", INVALID_STATEMENT, "RELEASE SAVEPOINT [A];"], false),
        (Some("BEGIN"), &["COMMIT", "BEGIN", INSERT, INVALID_STATEMENT], true),
        (None, &["BEGIN", INSERT, INVALID_STATEMENT, "COMMIT"], false),
        (None, &["BEGIN", INSERT, INVALID_STATEMENT, "ROLLBACK"], false),
        (None, &["SAVEPOINT a", INSERT, INVALID_STATEMENT, "RELEASE a"], false),
        (None, &[INVALID_STATEMENT, "BEGIN"], false),
    ] {
        let baton = match earlier_sql {
            Some(sql) => continue_stream(&client, &Value::Null, sql).await,
            None => Value::Null,
        };
        let baton = send_batch(&client, GO_VERSION, &baton, &build_script(script)).await;
        let body = send_statement(&client, &baton, INSERT).await.parse_json().unwrap();
        assert_eq!(count_items(&client).await, i64::from(!is_abort_expected), "{script:?}");
        client.execute_sql("app", &["DELETE FROM items"]).await.unwrap();
        if is_abort_expected {
            continue_stream(&client, &body["baton"], "ROLLBACK").await;
        }
    }
}

/// The pool closes the stream of a connection before it reuses that connection, and ignores the response.
#[tokio::test(flavor = "multi_thread")]
async fn transaction_of_separate_calls_on_a_pool_commits_nothing() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut path = "/db/app/".to_owned();
    for (sql, expected_type) in
        [("BEGIN", "ok"), (INSERT, "error"), (INSERT, "error"), ("ROLLBACK", "ok"), (INSERT, "ok")]
    {
        let send_pipeline = async |path: &str, body: Value| {
            let (path, headers) =
                (format!("{path}v2/pipeline"), [("x-libsql-client-version", GO_VERSION), GO_AGENT]);
            let response = client.send_request("POST", &path, &headers, body.to_string()).await;
            response.unwrap().parse_json().unwrap()
        };
        let body = send_pipeline(&path, build_stream_request(&Value::Null, sql)).await;
        assert_eq!(body["results"][0]["type"], expected_type, "{sql}: {body}");
        if let Some(url) = body["base_url"].as_str() {
            path = url.strip_prefix(client.get_url()).unwrap().to_owned();
        }
        send_pipeline(&path, json!({"baton": body["baton"], "requests": [{"type": "close"}]}))
            .await;
    }
    assert_eq!(count_items(&client).await, 1);
}
