//! A request that fails outside the engine aborts its transaction, and its client keeps a baton.

use flotilla_testkit::{ADMIN_TOKEN, Client, Response, build_execute_request, wait_until};
use flotilla_teststore::{Fault, FaultEffect};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::{check_error, configure_cluster, count_items, create_token, start_cluster};

const INSERT: &str = "INSERT INTO items VALUES (1)";

async fn send_statements(client: &Client, baton: &Value, statements: &[&str]) -> Response {
    let requests: Value = statements.iter().map(|sql| build_execute_request(sql)).collect();
    let body = format!(r#"{{"baton":{baton},"requests":{requests}}}"#);
    client.send_request("POST", "/db/app/v3/pipeline", &[], body).await.unwrap()
}

/// Checks the error code of each result, with `None` for a success, and returns the baton.
#[track_caller]
fn check_results(response: Response, expected_codes: &[Option<&str>]) -> Value {
    let body = response.require_success().unwrap().parse_json().unwrap();
    let results = body["results"].as_array().unwrap();
    let codes: Vec<_> = results.iter().map(|result| result["error"]["code"].as_str()).collect();
    assert_eq!(codes, expected_codes, "{body}");
    assert!(body["baton"].is_string(), "{body}");
    body["baton"].clone()
}

async fn begin_transaction(client: &Client) -> Value {
    check_results(send_statements(client, &Value::Null, &["BEGIN", INSERT]).await, &[None; 2])
}

/// Checks that the transaction can only be rolled back, after which its stream works again.
async fn check_transaction_is_aborted(client: &Client, baton: &Value) {
    let statements = [INSERT, "COMMIT", "ROLLBACK", "DELETE FROM items WHERE value = 0"];
    let expired = Some("STREAM_EXPIRED");
    check_results(
        send_statements(client, baton, &statements).await,
        &[expired, expired, None, None],
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_statement_aborts_its_transaction_through_any_node() {
    let (cluster, admin) = start_cluster(configure_cluster(2)).await;
    let revoked_token = create_token(&admin, "app", json!({"access": "rw"})).await;
    admin.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    let oversized_sql = format!("{INSERT} -- {}", "a".repeat(32 << 20));
    for client in [cluster.get_client(0), cluster.get_client(1)] {
        for (sender, sql, code) in [
            (client.with_token(None), INSERT, "AUTH_MISSING"),
            (client.with_token(Some(&revoked_token)), INSERT, "UNAUTHORIZED"),
            (client.clone(), &oversized_sql, "REQUEST_TOO_LARGE"),
        ] {
            let first_baton = begin_transaction(&client).await;
            let response = send_statements(&sender, &first_baton, &[INSERT, sql]).await;
            let baton = check_results(response, &[Some(code); 2]);
            check_transaction_is_aborted(&client, &baton).await;
            let response = send_statements(&client, &first_baton, &["COMMIT"]).await;
            check_results(response, &[Some("BATON_REUSED")]);
        }
    }
    assert_eq!(count_items(&admin).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_end_of_a_transaction_is_an_http_error_and_rolls_it_back() {
    let (cluster, admin) = start_cluster(configure_cluster(2)).await;
    let revoked_token = create_token(&admin, "app", json!({"access": "rw"})).await;
    admin.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    let set_block = async |is_blocked: bool| {
        let settings = json!({"block_reads": is_blocked});
        admin.post_json("/v1/namespaces/app/config", &settings).await.unwrap();
    };
    for client in [cluster.get_client(0), cluster.get_client(1)] {
        for (token, status, code) in [
            (Some(ADMIN_TOKEN), 403, "BLOCKED"),
            (Some(&revoked_token), 401, "UNAUTHORIZED"),
            (None, 401, "AUTH_MISSING"),
        ] {
            let [rollback, commit] = ["ROLLBACK", "COMMIT"].map(build_execute_request);
            for request in [rollback, commit, json!({"type": "close"})] {
                let baton = begin_transaction(&client).await;
                set_block(code == "BLOCKED").await;
                let pipeline = json!({"baton": baton, "requests": [request]});
                let response = client.with_token(token).send_pipeline("app", &pipeline).await;
                check_error(&response.unwrap(), status, code);
                set_block(false).await;
                // The Python and Rust clients keep their baton after an HTTP error.
                check_transaction_is_aborted(&client, &baton).await;
            }
        }
    }
    assert_eq!(count_items(&admin).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_rollback_gets_an_aborting_baton_if_the_owner_does_not_answer() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let response = send_statements(&client, &Value::Null, &["BEGIN", INSERT]).await;
    let owner_index = usize::from(response.headers["flotilla-owner"] != client.get_url());
    let baton = check_results(response, &[None; 2]);
    let client = cluster.get_client(1 - owner_index);
    // Without the store, the other node cannot take over.
    cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
    cluster.get_node(owner_index).pause();
    let response = send_statements(&client.with_token(None), &baton, &["ROLLBACK"]).await;
    cluster.get_node(owner_index).resume();
    cluster.get_store().clear_faults().await.unwrap();
    check_transaction_is_aborted(&client, &check_results(response, &[Some("AUTH_MISSING")])).await;
    assert_eq!(count_items(&client).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_repetition_of_a_commit_with_a_key_is_an_http_error() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let requests = [INSERT, "COMMIT"].map(build_execute_request);
    let body = json!({"baton": begin_transaction(&client).await, "requests": requests}).to_string();
    let send_commit = async |client: &Client| {
        let headers = [("idempotency-key", "commit")];
        client.send_request("POST", "/db/app/v3/pipeline", &headers, body.clone()).await.unwrap()
    };
    let baton = check_results(send_commit(&client).await, &[None; 2]);
    check_error(&send_commit(&client.with_token(None)).await, 401, "AUTH_MISSING");
    assert_eq!(check_results(send_commit(&client).await, &[None; 2]), baton);
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_of_unknown_outcome_aborts_its_transaction() {
    let config = configure_cluster(1).with_node_flag("--request-timeout", "3s");
    let (cluster, client) = start_cluster(config).await;
    let baton = check_results(send_statements(&client, &Value::Null, &["BEGIN"]).await, &[None]);
    cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
    let response = send_statements(&client, &baton, &[INSERT]).await;
    let baton = check_results(response, &[Some("OUTCOME_UNKNOWN")]);
    cluster.get_store().clear_faults().await.unwrap();
    cluster.get_node(0).wait_until_healthy().await.unwrap();
    check_transaction_is_aborted(&client, &baton).await;
    assert_eq!(count_items(&client).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_is_closed_although_no_request_buffer_is_free() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let baton = begin_transaction(&client).await;
    // With its overhead, each of these requests reserves 1 MiB while its body is awaited.
    let head = format!(
        "POST /db/app/v3/pipeline HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\
         Content-Length: {}\r\n\r\n",
        (1 << 20) - (4 << 10)
    );
    let mut sockets = Vec::new();
    for _ in 0..128 {
        let mut socket = TcpStream::connect(cluster.get_node(0).client_address).await.unwrap();
        socket.write_all(head.as_bytes()).await.unwrap();
        sockets.push(socket);
    }
    let check_buffers = async |expected_bytes: u32| {
        let byte_count = client.get_metrics().await?.0["flotilla_client_buffer_bytes"];
        anyhow::ensure!(byte_count == f64::from(expected_bytes), "{byte_count} bytes are reserved");
        Ok(())
    };
    wait_until("all buffers are reserved", || check_buffers(128 << 20)).await.unwrap();
    let response = send_statements(&client, &Value::Null, &[INSERT]).await;
    check_error(&response, 429, "TOO_MANY_REQUESTS");

    let close = json!({"baton": baton, "requests": [{"type": "close"}]});
    client.send_pipeline("app", &close).await.unwrap().require_success().unwrap();
    drop(sockets);
    wait_until("all buffers are released", || check_buffers(0)).await.unwrap();
    check_results(send_statements(&client, &baton, &["COMMIT"]).await, &[Some("BATON_REUSED")]);
}
