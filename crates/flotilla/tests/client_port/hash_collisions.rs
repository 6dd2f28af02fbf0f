//! Tenants choose their bytes, so equal XXH3 hashes must not be taken for equal content.

use anyhow::ensure;
use flotilla_format::hash_bytes;
use flotilla_testkit::{CacheState, Client, Metrics, Response, build_pipeline, wait_until};
use serde_json::json;

use crate::{check_error, configure_cluster, count_items, send_keyed_request, start_cluster};

const PAGE_BYTES: usize = 4096;
const VALUE_BYTES: usize = 256;

/// Returns a value for the end of a page. The words that hold `numbers` start with the bytes of XXH3's
/// secret for their offsets, so the page's hash depends only on the sum of `numbers`.
fn build_value(numbers: [u8; 2]) -> Vec<u8> {
    let mut value = vec![0; VALUE_BYTES];
    value[..5].copy_from_slice(&[0xa8, 0xfa, 0x76, 0x3f, numbers[0]]);
    value[64..69].copy_from_slice(&[0xf9, 0xdc, 0xbb, 0xc7, numbers[1]]);
    value
}

/// Executes `sql`, and waits until its pages have left the memory for a layer.
async fn write_to_layer(client: &Client, sql: &str) {
    let count_snapshots = |metrics: &Metrics| metrics.get_value("flotilla_snapshots_total");
    let initial_count = count_snapshots(&client.get_metrics().await.unwrap());
    client.execute_sql("app", &[sql]).await.unwrap();
    wait_until("all pages are in layers", || async {
        let metrics = client.get_metrics().await?;
        let byte_count = metrics.get_value(r#"flotilla_write_budget_bytes{kind="pages"}"#);
        ensure!(count_snapshots(&metrics) > initial_count, "no snapshot has ended");
        ensure!(byte_count == 0.0, "{byte_count} bytes are not");
        Ok(())
    })
    .await
    .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn update_that_keeps_the_hash_of_its_page_survives_a_snapshot() {
    let values = [[100, 0], [0, 100]].map(build_value);
    let compute_hash =
        |value: &Vec<u8>| hash_bytes(&[&[7; PAGE_BYTES - VALUE_BYTES], &value[..]].concat());
    assert_eq!(compute_hash(&values[0]), compute_hash(&values[1]));
    let [old_hex, new_hex] =
        values.map(|value| value.iter().map(|byte| format!("{byte:02X}")).collect::<String>());

    let config = configure_cluster(1).with_node_flag("--shard-count", "1");
    let (cluster, client) = start_cluster(config).await;
    let query = "SELECT hex(value) FROM items WHERE rowid = 1";
    write_to_layer(&client, &format!("INSERT INTO items VALUES (x'{old_hex}')")).await;
    write_to_layer(&client, &format!("UPDATE items SET value = x'{new_hex}'")).await;
    // After a schema change, a new connection reads the page, instead of one that has cached it.
    client.execute_sql("app", &["CREATE TABLE other (value UNIQUE)"]).await.unwrap();
    let statements = ["INSERT INTO items VALUES (2)", query];
    assert_eq!(client.execute_sql("app", &statements).await.unwrap(), [[json!(new_hex)]]);

    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    assert_eq!(
        cluster.get_client(0).execute_sql("app", &[query]).await.unwrap(),
        [[json!(new_hex)]]
    );
}

/// Sends one key with two bodies of equal XXH3, and returns the second response.
pub async fn send_colliding_bodies(client: &Client) -> Response {
    let insert = format!("INSERT INTO items VALUES ('{}')", "a".repeat(400));
    let template = build_pipeline(&[&insert]).to_string();
    // The two words differ as XXH3's secret does at these offsets, so their digits can change places.
    let bodies = [("baaa0", "+BWR1"), ("baaa1", "+BWR0")].map(|(first_word, second_word)| {
        let mut body = template.clone();
        body.replace_range(144..149, first_word);
        body.replace_range(208..213, second_word);
        body
    });
    assert_eq!(hash_bytes(bodies[0].as_bytes()), hash_bytes(bodies[1].as_bytes()));

    let [first_body, second_body] = &bodies;
    send_keyed_request(client, "key", first_body).await.unwrap().require_success().unwrap();
    send_keyed_request(client, "key", second_body).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn key_is_refused_for_another_body_with_an_equal_hash() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    check_error(&send_colliding_bodies(&client).await, 422, "IDEMPOTENCY_KEY_REUSED");
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn member_without_a_version_does_not_weaken_the_hash() {
    let (cluster, _) = start_cluster(configure_cluster(2).with_peer_proxies()).await;
    cluster.get_network().partition_node(2, [0, 1]);
    cluster.add_node().await.unwrap();
    let check_members = || async {
        for index in 0..2 {
            let status = cluster.get_client(index).get_status().await?;
            ensure!(status["members"].as_array().unwrap().len() == 3);
        }
        Ok(())
    };
    wait_until("both nodes know the new member", check_members).await.unwrap();
    let response = send_colliding_bodies(&cluster.get_client(0)).await;
    check_error(&response, 422, "IDEMPOTENCY_KEY_REUSED");
}
