use std::fs;

use axum::http::StatusCode;
use flotilla_sqlite::MemoryLimitError;
use flotilla_testkit::wait_until;
use serde_json::{Value, json};

use crate::harness::{Harness, Outcome};
use crate::proxy::{ProxiedRequest, Proxy};

const CREATION: &str = "CREATE TABLE counters (value); INSERT INTO counters VALUES (0);
    CREATE TRIGGER noop AFTER DELETE ON counters BEGIN SELECT 1; END; -- done";
const INCREMENT: &str = "UPDATE counters SET value = value + 1";
const QUERY: &str = "SELECT sum(value) FROM counters";

fn write_migration(harness: &Harness, file_name: &str, sql: &str) {
    fs::write(harness.get_path(file_name), sql).unwrap();
}

async fn create_databases(harness: &Harness, count: usize) -> Vec<String> {
    let names: Vec<_> = (0..count).map(|index| format!("app-{index}")).collect();
    let client = harness.cluster.get_client(0);
    let creations = names.iter().map(|name| client.create_database(name));
    futures::future::try_join_all(creations).await.unwrap();
    names
}

/// Returns the numbers of migrated, up-to-date and pending databases.
fn get_counts(outcome: &Outcome) -> [u64; 3] {
    let report: Value = serde_json::from_str(&outcome.stdout).expect(&outcome.stderr);
    ["migrated_count", "up_to_date_count", "pending_count"]
        .map(|name| report[name].as_u64().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_databases_are_listed_unchanged_and_migrated_by_the_next_run() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    create_databases(&harness, 6).await;
    client.create_database("other").await.unwrap();
    let migrate = async |options: &str| {
        harness.run_command(&format!("db migrate . --prefix app- --json{options}")).await
    };
    write_migration(&harness, "2_create.sql", CREATION);
    write_migration(&harness, "10_fill.sql", &format!("{INCREMENT}; CREATE TABLE later (a"));
    assert_eq!(get_counts(&migrate("").await), [0, 0, 3]);

    write_migration(&harness, "10_fill.sql", &format!("{INCREMENT}; CREATE TABLE later (a)"));
    assert_eq!(get_counts(&migrate(" --trial 1 --trial-only").await), [1, 0, 5]);
    client.execute_sql("app-5", &["CREATE TABLE later (b)"]).await.unwrap();
    let outcome = migrate("").await;
    assert_eq!(get_counts(&outcome), [4, 1, 0]);
    let expected = r#""app-5": "10_fill.sql, statement 2: table later already exists"#;
    assert!(outcome.stdout.contains(expected), "{}", outcome.stdout);
    outcome.expect_failure(1, "1 of the databases failed");
    client.execute_sql("app-5", &["DROP TABLE later"]).await.unwrap();
    for name in ["app-5", "other"] {
        assert_eq!(
            client.query_integer(name, "SELECT count(*) FROM sqlite_schema").await.unwrap(),
            0
        );
    }
    assert_eq!(get_counts(&migrate("").await), [1, 5, 0]);
    assert_eq!(client.query_integer("app-5", QUERY).await.unwrap(), 1);

    write_migration(&harness, "10_fill.sql", INCREMENT);
    assert!(migrate("").await.stdout.contains("10_fill.sql has changed since it was applied"));
    write_migration(&harness, "10_fill.sql", &format!("{INCREMENT}; CREATE TABLE later (a)"));
    for (file_name, sql, expected) in [
        ("11.sql", "DELETE FROM counters; commit;", "remove commit"),
        ("010.sql", "", "have the same version"),
        ("next.sql", "", "must start with a version"),
    ] {
        write_migration(&harness, file_name, sql);
        migrate("").await.expect_failure(1, expected);
        fs::remove_file(harness.get_path(file_name)).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_runs_apply_each_file_once_while_a_node_dies() {
    let harness = Harness::start(3).await;
    let client = harness.cluster.get_client(0);
    let names = create_databases(&harness, 60).await;
    write_migration(&harness, "1.sql", CREATION);
    harness.run_command("db migrate .").await.expect_success();
    write_migration(&harness, "2.sql", INCREMENT);
    let processes = [(); 2].map(|()| harness.spawn_command("db migrate . --concurrency 2"));
    let check_start = || async {
        anyhow::ensure!(client.query_integer("app-0", QUERY).await? > 0);
        Ok(())
    };
    wait_until("the first database is migrated", check_start).await.unwrap();
    harness.cluster.get_node(2).kill();
    for process in processes {
        Outcome::wait_for_process(process).await.expect_success();
    }
    for name in names {
        assert_eq!(client.query_integer(&name, QUERY).await.unwrap(), 1, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn database_that_is_restored_during_a_run_gets_the_files_that_it_has_lost() {
    let harness = Harness::start(1).await;
    create_databases(&harness, 1).await;
    write_migration(&harness, "1.sql", CREATION);
    harness.run_command("db migrate .").await.expect_success();
    harness.run_command("db export app-0 backup.db").await.expect_success();
    write_migration(&harness, "2.sql", INCREMENT);
    harness.run_command("db migrate .").await.expect_success();
    write_migration(&harness, "3.sql", "UPDATE counters SET value = value * 10");

    let mut proxy = Proxy::start(&harness).await;
    let process = harness.spawn_command(&format!("db migrate . --url {}", proxy.url));
    let forward_requests = async {
        let mut is_restored = false;
        loop {
            let request = proxy.receive_request().await;
            if !is_restored && str::from_utf8(&request.body).unwrap().contains("BEGIN") {
                harness.run_command("db delete app-0 --yes").await.expect_success();
                harness.run_command("db import app-0 backup.db").await.expect_success();
                is_restored = true;
            }
            request.forward_with_limit(usize::MAX).await;
        }
    };
    tokio::select! {
        outcome = Outcome::wait_for_process(process) => drop(outcome.expect_success()),
        () = forward_requests => {}
    }
    assert_eq!(harness.cluster.get_client(0).query_integer("app-0", QUERY).await.unwrap(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_is_repeated_after_a_transient_error() {
    let harness = Harness::start(1).await;
    create_databases(&harness, 1).await;
    write_migration(&harness, "1.sql", CREATION);
    let mut proxy = Proxy::start(&harness).await;
    let command = format!("db migrate . --json --url {}", proxy.url);
    let forward_requests = async {
        let error = r#"{"code": "UNAVAILABLE", "message": "a shard has no owner"}"#;
        proxy.receive_request().await.send_response((StatusCode::SERVICE_UNAVAILABLE, error));
        loop {
            proxy.receive_request().await.forward_with_limit(usize::MAX).await;
        }
    };
    tokio::select! {
        outcome = harness.run_command(&command) => assert_eq!(get_counts(&outcome), [1, 0, 0]),
        () = forward_requests => {}
    }
}

/// Migrates one database through a proxy. `handle_attempt` gets each request that applies the file, and its index.
async fn migrate_through_proxy(handle_attempt: impl AsyncFn(ProxiedRequest, usize)) -> Outcome {
    let harness = Harness::start(1).await;
    create_databases(&harness, 1).await;
    write_migration(&harness, "1.sql", CREATION);
    let mut proxy = Proxy::start(&harness).await;
    let command = format!("db migrate . --json --url {}", proxy.url);
    let forward_requests = async {
        let mut attempt_index = 0;
        loop {
            let request = proxy.receive_request().await;
            if str::from_utf8(&request.body).unwrap().contains("BEGIN") {
                handle_attempt(request, attempt_index).await;
                attempt_index += 1;
            } else {
                request.forward_with_limit(usize::MAX).await;
            }
        }
    };
    tokio::select! {
        outcome = harness.run_command(&command) => outcome,
        outcome = forward_requests => outcome,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_is_repeated_only_if_other_databases_had_its_memory() {
    for (error, expected_count) in [
        (MemoryLimitError::Node { pool_bytes: 1 }, 1),
        (MemoryLimitError::Throttled { limit_bytes: 1, pool_limit_bytes: 1 }, 1),
        (MemoryLimitError::Exhausted, 1),
        (MemoryLimitError::Database { limit_bytes: 1 }, 0),
    ] {
        let error = json!({"code": "SQLITE_NOMEM", "message": error.to_string()});
        let body = json!({"result": {"step_results": [], "step_errors": [error]}});
        let outcome = migrate_through_proxy(async |request, index| match index {
            0 => request.send_response(body.to_string()),
            _ => request.forward_with_limit(usize::MAX).await,
        });
        assert_eq!(get_counts(&outcome.await)[0], expected_count, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failure_after_a_lost_response_has_an_unknown_outcome() {
    for (loses_response, expected_code) in [(true, 3), (false, 1)] {
        let error = r#"{"code": "BLOCKED", "message": "writes are blocked"}"#;
        let outcome = migrate_through_proxy(async |request, index| match index {
            0 if loses_response => request.forward_with_limit(0).await,
            _ => request.send_response((StatusCode::FORBIDDEN, error)),
        });
        assert_eq!(outcome.await.exit_code, Some(expected_code));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn error_message_of_a_tenant_does_not_control_the_terminal() {
    let harness = Harness::start(1).await;
    let names = create_databases(&harness, 1).await;
    let trigger = "CREATE TRIGGER deny BEFORE INSERT ON t BEGIN SELECT RAISE(ABORT, '\x1b[2J\nMigrated'); END";
    harness
        .cluster
        .get_client(0)
        .execute_sql(&names[0], &["CREATE TABLE t(x)", trigger])
        .await
        .unwrap();
    write_migration(&harness, "1_fill.sql", "INSERT INTO t VALUES (1);");
    let output = harness.run_command("db migrate .").await.expect_failure(1, "failed");
    assert!(output.contains("?[2J?Migrated"), "{output:?}");
}
