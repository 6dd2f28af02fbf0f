//! A bucket that is restored from a backup.

use std::time::Duration;

use crate::fixture::load_fixture;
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
