//! Restores, undeletes, and forks and exports at a time.

use std::time::{Duration, SystemTime};

use flotilla_node::Timestamp;
use flotilla_testkit::{
    CacheState, Client, Cluster, ClusterConfig, Response, build_execute_request, wait_until,
};
use serde_json::{Value, json};

use crate::harness::{BINARY, Harness, format_items_sql, query_file};

pub const COUNT_ITEMS: &str = "SELECT count(*) FROM items";

pub fn get_timestamp() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
}

pub async fn create_items(harness: &Harness, name: &str, row_count: u32) {
    harness.run_command(&format!("db create {name}")).await.expect_success();
    harness
        .run_with_input(&format!("shell {name}"), format_items_sql(row_count))
        .await
        .expect_success();
}

pub async fn create_token_client(client: &Client, name: &str) -> Client {
    let response = client
        .post_json(&format!("/v1/namespaces/{name}/tokens"), &json!({"access": "rw"}))
        .await
        .unwrap();
    client.with_token(response.parse_json().unwrap()["token"].as_str())
}

pub async fn get_query_status(client: &Client, name: &str) -> u16 {
    client
        .send_pipeline(name, &json!({"requests": [build_execute_request("SELECT 1")]}))
        .await
        .unwrap()
        .status
}

#[track_caller]
fn check_refusal(response: &Response, status: u16, code: &str) -> String {
    let body = response.parse_json().unwrap();
    assert_eq!((response.status, body["code"].as_str()), (status, Some(code)), "{body}");
    body["error"].as_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_tokens_and_settings_and_can_be_undone() {
    let harness = Harness::start(2).await;
    let client = harness.cluster.get_client(1);
    create_items(&harness, "shop", 100).await;
    let revoked_client = create_token_client(&client, "shop").await;
    let time = get_timestamp();
    harness.run_command("token revoke shop").await.expect_success();
    harness.run_command("db config shop --max-size 50MiB").await.expect_success();
    let token_client = create_token_client(&client, "shop").await;
    token_client
        .execute_sql(
            "shop",
            &["DELETE FROM items WHERE id > 7", "ALTER TABLE items RENAME TO renamed"],
        )
        .await
        .unwrap();
    let before = client.describe_database("shop").await.unwrap();

    let output =
        harness.run_command(&format!("db restore shop --timestamp {time}")).await.expect_success();
    assert_eq!(token_client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 100);
    assert_eq!(get_query_status(&revoked_client, "shop").await, 401);
    let after = client.describe_database("shop").await.unwrap();
    assert_eq!(
        [&after["id"], &after["max_size_bytes"]],
        [&before["id"], &before["max_size_bytes"]]
    );
    assert_eq!(after["commit_count"], before["commit_count"].as_u64().unwrap() + 1);

    token_client
        .execute_sql("shop", &["INSERT INTO items (label) VALUES ('after')"])
        .await
        .unwrap();
    let undo_command = output.trim().split_once("flotilla ").unwrap().1;
    harness.run_command(undo_command).await.expect_success();
    assert_eq!(
        token_client.query_integer("shop", "SELECT count(*) FROM renamed").await.unwrap(),
        7
    );
    assert!(token_client.query_integer("shop", COUNT_ITEMS).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn open_read_transaction_keeps_its_state_and_cannot_write_after_a_restore() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    create_items(&harness, "shop", 10).await;
    let time = get_timestamp();
    client.execute_sql("shop", &["DELETE FROM items WHERE id > 3"]).await.unwrap();
    let send = async |baton: &Value, statements: &[&str]| {
        let requests: Vec<_> = statements.iter().map(|sql| build_execute_request(sql)).collect();
        client
            .send_pipeline("shop", &json!({"baton": baton, "requests": requests}))
            .await
            .unwrap()
            .parse_json()
            .unwrap()
    };
    let first = send(&Value::Null, &["BEGIN", COUNT_ITEMS]).await;
    client
        .post_json("/v1/namespaces/shop/restore", &json!({"timestamp": time}))
        .await
        .unwrap()
        .require_success()
        .unwrap();
    let second = send(&first["baton"], &[COUNT_ITEMS, "DELETE FROM items"]).await;
    assert_eq!(second["results"][0]["response"]["result"]["rows"][0][0]["value"], "3", "{second}");
    assert_eq!(second["results"][1]["error"]["code"], "SQLITE_BUSY", "{second}");
    assert_eq!(client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_takes_a_file_a_dump_or_another_database() {
    let harness = Harness::start(2).await;
    let client = harness.cluster.get_client(1);
    create_items(&harness, "shop", 5).await;
    create_items(&harness, "other", 12_000).await;
    let time = get_timestamp();
    client.execute_sql("other", &["DELETE FROM items WHERE id > 9"]).await.unwrap();
    harness.create_file("small.db", &format_items_sql(20));
    std::fs::write(harness.get_path("dump.sql"), format_items_sql(30)).unwrap();
    for (arguments, expected) in [
        ("--file small.db".to_owned(), 20),
        (format!("--source other --timestamp {time}"), 12_000),
        ("--file dump.sql".to_owned(), 30),
        ("--source other".to_owned(), 9),
    ] {
        harness.run_command(&format!("db restore shop {arguments}")).await.expect_success();
        assert_eq!(
            client.query_integer("shop", COUNT_ITEMS).await.unwrap(),
            expected,
            "{arguments}"
        );
    }
    harness.run_command("db check").await.expect_success();

    harness.create_file("wide.db", "PRAGMA page_size = 8192; CREATE TABLE t (a)");
    harness.create_file("utf16.db", "PRAGMA encoding = 'UTF-16le'; CREATE TABLE t (a)");
    std::fs::write(harness.get_path("broken.sql"), "CREATE TABLE t (a); INSERT INTO").unwrap();
    harness.run_command("db config shop --max-size 1MiB").await.expect_success();
    for (arguments, message) in [
        ("shop --file wide.db", "PRAGMA page_size = 4096"),
        ("shop --file utf16.db", "text encoding"),
        ("shop --file broken.sql", "TRANSFER_INVALID"),
        ("shop --source other", "size limit"),
        ("shop --source shop", "needs a timestamp"),
        ("absent --source other", "does not exist"),
    ] {
        let outcome = harness.run_command(&format!("db restore {arguments}")).await;
        assert!(outcome.exit_code != Some(0) && outcome.stderr.contains(message), "{outcome:?}");
    }
    assert_eq!(client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 9);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a stream cannot follow the new text encoding")]
async fn stream_with_a_temporary_table_follows_a_restore_of_another_encoding() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    client.create_database("shop").await.unwrap();
    let send_sql = async |baton: &Value, sql: &str| {
        let body = json!({"baton": baton, "requests": [build_execute_request(sql)]});
        client.send_pipeline("shop", &body).await.unwrap().parse_json().unwrap()
    };
    let first = send_sql(&Value::Null, "CREATE TEMP TABLE scratch AS SELECT 'a'").await;
    harness.create_file("utf16.db", "PRAGMA encoding = 'UTF-16le'; CREATE TABLE t (a)");
    harness.run_command("db restore shop --file utf16.db").await.expect_success();
    let second = send_sql(&first["baton"], "SELECT * FROM t, scratch").await;
    assert!(
        second["results"][0]["type"] == "ok",
        "known issue: a stream cannot follow the new text encoding: {second}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn time_outside_the_history_is_refused_with_its_range() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    create_items(&harness, "shop", 5).await;
    let earlier_time = get_timestamp();
    client.delete_database("shop").await.unwrap();
    create_items(&harness, "shop", 6).await;
    let start = Timestamp(
        client.describe_database("shop").await.unwrap()["earliest_restorable_at_ms"]
            .as_u64()
            .unwrap(),
    );
    // The first is in the history of another database of that name.
    for time in [earlier_time, Timestamp(get_timestamp().0 + 60_000)] {
        for route in ["restore", "fork/copy"] {
            let response = client
                .post_json(&format!("/v1/namespaces/shop/{route}"), &json!({"timestamp": time}))
                .await
                .unwrap();
            let message = check_refusal(&response, 400, "TIMESTAMP_OUT_OF_RANGE");
            assert!(message.contains(&format!("from {start} to ")), "{message}");
        }
    }
    let response = client
        .post_json("/v1/namespaces/shop/restore", &json!({"timestamp": "yesterday"}))
        .await
        .unwrap();
    assert!(check_refusal(&response, 400, "BAD_REQUEST").contains("RFC 3339"));
    let path = format!("/v1/namespaces/shop/export?timestamp={start}");
    let response = create_token_client(&client, "shop")
        .await
        .send_request("GET", &path, &[], String::new())
        .await
        .unwrap();
    check_refusal(&response, 403, "FORBIDDEN");
    harness.run_command(&format!("db restore shop --timestamp {start}")).await.expect_success();
    assert_eq!(
        client.query_integer("shop", "SELECT count(*) FROM sqlite_schema").await.unwrap(),
        0
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_route_returns_the_state_at_its_timestamp() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    create_items(&harness, "shop", 5).await;
    let time = get_timestamp();
    client.execute_sql("shop", &["DELETE FROM items"]).await.unwrap();
    let request_dump = async |client: &Client, query: &str| {
        client.send_request("GET", &format!("/db/shop/dump?{query}"), &[], "").await.unwrap()
    };
    let (query, connection) =
        (format!("timestamp={time}"), rusqlite::Connection::open_in_memory().unwrap());
    let dump = request_dump(&client, &query).await.require_success().unwrap().get_text();
    connection.execute_batch(&dump).unwrap();
    assert_eq!(connection.query_row(COUNT_ITEMS, [], |row| row.get(0)), Ok(5));
    let token_client = create_token_client(&client, "shop").await;
    check_refusal(&request_dump(&token_client, &query).await, 403, "FORBIDDEN");
    check_refusal(&request_dump(&client, &format!("time={time}")).await, 400, "BAD_REQUEST");
}

#[tokio::test(flavor = "multi_thread")]
async fn undelete_brings_back_content_settings_tokens_and_history() {
    let harness = Harness::start(2).await;
    let client = harness.cluster.get_client(1);
    create_items(&harness, "shop", 40).await;
    let revoked_client = create_token_client(&client, "shop").await;
    let time = get_timestamp();
    harness.run_command("token revoke shop").await.expect_success();
    harness.run_command("db config shop --max-size 50MiB").await.expect_success();
    let token_client = create_token_client(&client, "shop").await;
    token_client.execute_sql("shop", &["DELETE FROM items WHERE id > 30"]).await.unwrap();
    client.delete_database("shop").await.unwrap();
    assert_eq!(get_query_status(&token_client, "shop").await, 404);
    harness.cluster.kill_all_nodes();
    harness.cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    harness.cluster.wait_until_healthy().await.unwrap();

    let list = harness.run_command("db list --deleted --json").await.expect_json();
    assert_eq!(list["namespaces"][0]["name"], "shop", "{list}");
    assert!(list["namespaces"][0]["deleted_at_ms"].as_u64().unwrap() > time.0);
    harness.run_command(&format!("db fork shop copy --timestamp {time}")).await.expect_success();
    assert_eq!(client.query_integer("copy", COUNT_ITEMS).await.unwrap(), 40);
    assert_eq!(
        harness.run_command("db undelete shop --json").await.expect_json()["max_size_bytes"],
        50 << 20
    );
    assert_eq!(token_client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 30);
    assert_eq!(get_query_status(&revoked_client, "shop").await, 401);
    assert_eq!(
        client.get_json("/v1/namespaces?deleted=true").await.unwrap()["namespaces"],
        json!([])
    );
    harness.run_command(&format!("db restore shop --timestamp {time}")).await.expect_success();
    assert_eq!(token_client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 40);

    check_refusal(
        &client.post_json("/v1/namespaces/shop/undelete", &json!({})).await.unwrap(),
        400,
        "DATABASE_EXISTS",
    );
    check_refusal(
        &client.post_json("/v1/namespaces/absent/undelete", &json!({})).await.unwrap(),
        404,
        "DATABASE_NOT_FOUND",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn database_whose_name_was_reused_is_undeleted_by_its_id_without_any_token() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    let mut token_clients = Vec::new();
    for row_count in [1, 2] {
        create_items(&harness, "shop", row_count).await;
        token_clients.push(create_token_client(&client, "shop").await);
        client.delete_database("shop").await.unwrap();
    }
    let list = client.get_json("/v1/namespaces?deleted=true&limit=1").await.unwrap();
    assert_eq!(list["namespaces"].as_array().unwrap().len(), 2, "{list}");
    let id = list["namespaces"][0]["id"].as_str().unwrap();
    harness.run_command(&format!("db undelete shop --id {id}")).await.expect_success();
    assert_eq!(client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 1);
    for token_client in token_clients {
        assert_eq!(get_query_status(&token_client, "shop").await, 401);
    }
}

/// More deletions than a manifest keeps.
#[tokio::test(flavor = "multi_thread")]
async fn many_deleted_databases_are_listed_in_pages() {
    let config = ClusterConfig::new_small(BINARY, 1).with_node_flag("--shard-count", "1");
    let harness = Harness::new(Cluster::start(config).await.unwrap());
    let client = &harness.cluster.get_client(0);
    let names: Vec<_> = (0..300).map(|index| format!("app-{index:03}")).collect();
    client.create_database("kept").await.unwrap();
    for names in names.chunks(100) {
        let replace = names.iter().map(async |name| {
            client.create_database(name).await.and(client.delete_database(name).await)
        });
        futures::future::try_join_all(replace).await.unwrap();
        // A revocation waits for a snapshot.
        harness.run_command("token revoke kept").await.expect_success();
    }
    let (mut listed_names, mut query) = (Vec::new(), String::new());
    loop {
        let page = client
            .get_json(&format!("/v1/namespaces?deleted=true&limit=70&prefix=app{query}"))
            .await
            .unwrap();
        listed_names.extend(
            page["namespaces"].as_array().unwrap().iter().map(|database| database["name"].clone()),
        );
        let Some(next) = page["next"].as_str() else { break };
        query = format!("&after={next}");
    }
    assert_eq!(listed_names, names);
    harness.run_command("db undelete app-000").await.expect_success();
    assert_eq!(
        harness.run_command("db list --deleted").await.expect_success().lines().count(),
        1 + 299
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_states_and_deletions_are_refused() {
    let config = ClusterConfig::new_small(BINARY, 1).with_node_flag("--history-retention", "2s");
    let harness = Harness::new(Cluster::start(config).await.unwrap());
    let client = &harness.cluster.get_client(0);
    create_items(&harness, "kept", 5).await;
    let time = get_timestamp();
    create_items(&harness, "shop", 5).await;
    client.delete_database("shop").await.unwrap();
    let is_expired = async || {
        anyhow::ensure!(
            client.get_json("/v1/namespaces?deleted=true").await?["namespaces"] == json!([]),
            "it is listed"
        );
        Ok(())
    };
    wait_until("the expiry of the deletion", is_expired).await.unwrap();
    check_refusal(
        &client.post_json("/v1/namespaces/shop/undelete", &json!({})).await.unwrap(),
        404,
        "DATABASE_NOT_FOUND",
    );
    let response =
        client.post_json("/v1/namespaces/kept/restore", &json!({"timestamp": time})).await.unwrap();
    check_refusal(&response, 400, "TIMESTAMP_OUT_OF_RANGE");
}

/// Row `n` is committed between the times `n - 1` and `n`, through kills of its owner.
#[tokio::test(flavor = "multi_thread")]
async fn state_at_each_time_has_exactly_the_acknowledged_commits_across_kills() {
    let harness = Harness::start(3).await;
    let cluster = &harness.cluster;
    cluster.get_client(0).create_database("shop").await.unwrap();
    cluster
        .get_client(0)
        .execute_sql("shop", &["CREATE TABLE items (id INTEGER PRIMARY KEY, content)"])
        .await
        .unwrap();
    let mut times = vec![get_timestamp()];
    for id in 1..=180 {
        let owner = cluster.find_owner("shop", 0).await.unwrap();
        let (client, size) =
            (cluster.get_client((owner.index + 1) % 3), [100, 3000, 3000, 200_000][id % 4]);
        let sql = format!("INSERT INTO items VALUES ({id}, randomblob({size}))");
        let kill_owner = async {
            tokio::time::sleep(Duration::from_millis(id as u64 / 20)).await;
            owner.kill();
        };
        let statements = [sql.as_str()];
        if id % 50 == 0 {
            tokio::join!(client.execute_sql("shop", &statements), kill_owner).0.unwrap();
            cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
            cluster.wait_until_healthy().await.unwrap();
        } else {
            client.execute_sql("shop", &statements).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(30)).await;
        times.push(get_timestamp());
    }
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    for (row_count, time) in
        times.iter().enumerate().filter(|(index, _)| index % 7 == 0 || (index + 1) % 50 < 3)
    {
        harness
            .run_command(&format!("db export shop state.db --force --timestamp {time}"))
            .await
            .expect_success();
        assert_eq!(
            query_file(&harness.get_path("state.db"), COUNT_ITEMS),
            row_count as i64,
            "at {time}"
        );
    }
    harness.run_command("verify --store STORE").await.expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn fork_at_a_time_succeeds_beside_undeletes() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    create_items(&harness, "shop", 1).await;
    tokio::time::sleep(Duration::from_millis(10)).await;
    let body = json!({"timestamp": get_timestamp().to_string()});
    tokio::time::sleep(Duration::from_millis(10)).await;
    let delete_and_undelete = async {
        loop {
            client.delete_database("shop").await.unwrap();
            let response = client.post_json("/v1/namespaces/shop/undelete", &json!({})).await;
            response.unwrap().require_success().unwrap();
        }
    };
    let fork_repeatedly = async {
        for index in 0..60 {
            let path = format!("/v1/namespaces/shop/fork/fork-{index}");
            client.post_json(&path, &body).await.unwrap().require_success().unwrap();
        }
    };
    tokio::select! {
        () = fork_repeatedly => {}
        () = delete_and_undelete => {}
    }
}
