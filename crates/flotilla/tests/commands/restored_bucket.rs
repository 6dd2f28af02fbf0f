//! A bucket that is restored from a backup.

use std::time::Duration;

use flotilla_testkit::{CacheState, wait_until};

use crate::fixture::{load_fixture, read_objects, write_objects};
use crate::harness::{Harness, Outcome};

async fn restore_backup() -> Harness {
    let (harness, _) = load_fixture(3).await;
    harness.cluster.add_node().await.unwrap().wait_until_healthy().await.unwrap();
    harness
}

async fn create_token(harness: &Harness) -> String {
    harness.run_command("token create created").await.expect_success()
}

async fn revoke_tokens(harness: &Harness) {
    harness.run_command("token revoke created").await.expect_success();
}

async fn run_query(harness: &Harness, token: &str) -> Outcome {
    harness.run_with_input(&format!("shell created --token {token}"), "SELECT 1;").await
}

#[tokio::test(flavor = "multi_thread")]
async fn token_of_the_abandoned_history_stays_invalid_and_revokes_no_other() {
    let abandoned = restore_backup().await;
    revoke_tokens(&abandoned).await;
    let abandoned_token = create_token(&abandoned).await;
    revoke_tokens(&abandoned).await;
    // Generations have a resolution of one second.
    tokio::time::sleep(Duration::from_secs(1)).await;

    let restored = restore_backup().await;
    run_query(&restored, &abandoned_token).await.expect_failure(1, "the token is");
    run_query(&restored, &create_token(&restored).await).await.expect_success();
    revoke_tokens(&restored).await;
    run_query(&restored, &abandoned_token).await.expect_failure(1, "revoked");
    run_query(&restored, &create_token(&restored).await).await.expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_that_is_copied_over_the_bucket_is_refused() {
    let (harness, _) = load_fixture(3).await;
    let backup_of_earlier_release = read_objects(&harness).await;
    let node = harness.cluster.add_node().await.unwrap();
    let revoke_and_stop = async || {
        node.wait_until_healthy().await.unwrap();
        revoke_tokens(&harness).await;
        assert!(node.terminate().await.unwrap().success());
    };
    revoke_and_stop().await;
    let backup = read_objects(&harness).await;
    node.start(CacheState::Deleted).await.unwrap();
    wait_until("the bucket has a later generation", || async {
        let keys = harness.cluster.get_store().list_keys(&harness.get_bucket(), "").await?;
        let is_known = |key: &String| backup.keys().any(|known| key.ends_with(known));
        anyhow::ensure!(keys.iter().any(|key| key.contains("copy-guards/") && !is_known(key)));
        Ok(())
    })
    .await
    .unwrap();
    revoke_and_stop().await;

    for objects in [backup, backup_of_earlier_release] {
        write_objects(&harness, &objects).await;
        harness.run_command("verify --store STORE").await.expect_failure(4, "an older copy");
        node.start(CacheState::Deleted).await.unwrap();
        assert_eq!(node.wait_for_exit().await.unwrap().code(), Some(1));
        assert!(node.read_log().contains("an older copy has been written over this bucket"));
    }
}

/// Changes a row, and returns the response to a Turso replica with `revision`.
async fn pull_after_change(harness: &Harness, row_id: u32, revision: &[u8]) -> Vec<u8> {
    let client = harness.cluster.get_client(0);
    client
        .execute_sql("created", &[&format!("DELETE FROM rows WHERE id = {row_id}")])
        .await
        .unwrap();
    let body = [&[3 << 3 | 2, revision.len() as u8], revision].concat();
    let response = client.send_request("POST", "/db/created/pull-updates", &[], body).await;
    response.unwrap().require_success().unwrap().body.into()
}

#[tokio::test(flavor = "multi_thread")]
async fn turso_replica_of_the_abandoned_history_gets_every_page() {
    let bootstrap = pull_after_change(&restore_backup().await, 1, b"").await;
    // The revision follows the length of the header, its key and its own length.
    let revision = &bootstrap[3..][..bootstrap[2].into()];
    // The database has the same id and the same number of commits.
    let response = pull_after_change(&restore_backup().await, 2, revision).await;
    assert_eq!(response.len() / 4096, bootstrap.len() / 4096);
}
