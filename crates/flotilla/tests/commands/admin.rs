use flotilla_testkit::wait_until;
use flotilla_teststore::{Fault, FaultEffect, KeyClass};

use crate::harness::{Harness, Outcome};

#[tokio::test(flavor = "multi_thread")]
async fn databases_and_tokens_are_managed() {
    let harness = Harness::start(1).await;
    let created = harness.run_command("db create shop --max-size 5MiB --json").await.expect_json();
    assert_eq!(created["max_size_bytes"], 5 << 20);
    harness.run_command("db create shop").await.expect_failure(1, "already exists");
    harness.run_command("db create Shop").await.expect_failure(2, "a-z");
    assert!(harness.run_command("db list").await.expect_success().contains("\nshop "));
    for (prefix, expected_count) in [("sh", 1), ("hop", 0)] {
        let command = format!("db list --prefix {prefix} --json");
        let list = harness.run_command(&command).await.expect_json();
        assert_eq!(list["namespaces"].as_array().unwrap().len(), expected_count, "{command}");
    }
    assert_eq!(
        harness.run_command("db --json list").await.expect_json()["namespaces"][0]["id"],
        created["id"]
    );
    assert!(harness.run_command("db show shop").await.expect_success().contains("/db/shop/\n"));

    let token =
        harness.run_command("token create shop --read-only --expires-in 1h").await.expect_success();
    let shell = format!("shell shop --token {}", token.trim());
    let export = format!("db export shop - --token {}", token.trim());
    harness.run_with_input(&shell, "SELECT 1;").await.expect_success();
    harness.run_with_input(&shell, "CREATE TABLE t(a);").await.expect_failure(1, "read-only");
    assert!(harness.run_command(&export).await.expect_success().ends_with("COMMIT;\n"));
    harness
        .run_command(&format!("db fork shop copy --token {}", token.trim()))
        .await
        .expect_failure(1, "admin token");
    harness.run_command("token revoke shop").await.expect_success();
    harness.run_with_input(&shell, "SELECT 1;").await.expect_failure(1, "revoked");
    harness.run_command(&export).await.expect_failure(1, "revoked");

    harness.run_command("db config shop").await.expect_failure(2, "--block-reads");
    let config =
        "db config shop --delete-protection true --max-requests-per-second 9 --max-size 1MiB";
    let details = harness.run_command(config).await.expect_success();
    assert!(details.contains("delete protection, 9 requests per second"), "{details}");
    harness.run_command("db delete shop --yes").await.expect_failure(1, "delete_protection");
    let config = "db config shop --delete-protection false --json";
    let database = harness.run_command(config).await.expect_json();
    assert_eq!([&database["max_size_bytes"], &database["max_requests_per_second"]], [1 << 20, 9]);

    harness.run_command("db delete shop").await.expect_failure(1, "--yes");
    harness.run_command("db delete shop --yes").await.expect_success();
    harness.run_command("db show shop").await.expect_failure(1, "does not exist");
    assert!(
        harness.run_command("completions bash").await.expect_success().contains("--expires-in")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_returns_once_the_shards_have_moved() {
    let harness = Harness::start(2).await;
    assert!(harness.run_command("status").await.expect_success().contains("Nodes: 2."));
    let url = harness.cluster.get_client(1).get_url().to_owned();
    harness.run_command(&format!("drain --url {url}")).await.expect_success();
    assert!(harness.cluster.get_node(1).wait_for_exit().await.unwrap().success());
    harness.run_command(&format!("status --url {url}")).await.expect_failure(1, "cannot connect");
    harness.cluster.wait_until_balanced().await.unwrap();
    let status = harness.run_command("status --json").await.expect_json();
    let mut members = status["members"].as_array().unwrap().iter();
    assert!(members.any(|member| member["shard_count"] == status["shard_count"]), "{status}");
}

#[tokio::test(flavor = "multi_thread")]
async fn write_whose_node_dies_has_exit_code_3() {
    let harness = Harness::start(1).await;
    let store = harness.cluster.get_store();
    let fault =
        store.add_fault(Fault::new(FaultEffect::Hang).with_class(KeyClass::Log)).await.unwrap();
    let process = harness.spawn_command("db create shop");
    let check_upload = || async {
        anyhow::ensure!(store.get_trigger_count(fault).await? > 0);
        Ok(())
    };
    wait_until("the node uploads the record", check_upload).await.unwrap();
    harness.cluster.kill_all_nodes();
    Outcome::wait_for_process(process).await.expect_failure(3, "outcome is unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_during_an_outage_of_the_store_reports_its_remaining_shards() {
    let harness = Harness::start(2).await;
    harness.cluster.add_fault_per_node(flotilla_teststore::FaultEffect::Hang).await.unwrap();
    harness.run_command("drain").await.expect_failure(1, "could not move");
    harness.cluster.get_node(0).wait_for_log("cannot seal the log").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_of_the_last_node_fails_only_during_an_outage_of_the_store() {
    Harness::start(1).await.run_command("drain").await.expect_success();
    let harness = Harness::start(1).await;
    harness.cluster.add_fault_per_node(FaultEffect::Hang).await.unwrap();
    harness.run_command("drain").await.expect_failure(1, "could not move");
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_timeout_includes_the_wait_for_the_response() {
    let harness = Harness::start(1).await;
    harness.cluster.get_node(0).pause();
    harness.run_command("drain --timeout 1s").await.expect_failure(1, "after --timeout 1s");
}
