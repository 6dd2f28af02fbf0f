//! An operator replaces the admin token and the secret that signs tokens.

use flotilla_testkit::{ADMIN_TOKEN, Client, Cluster, ClusterConfig};
use serde_json::json;

use crate::{configure_cluster, create_token};

const NEW_SECRET: &str = "0123456789abcdef0123456789abcdef";
const NEW_ADMIN_TOKEN: &str = "new-admin-token";

async fn find_accepted_tokens<const N: usize>(client: &Client, tokens: [&str; N]) -> Vec<bool> {
    let checks = tokens.map(async |token| {
        let response =
            client.with_token(Some(token)).send_pipeline("app", &json!({"requests": []})).await;
        let status = response.unwrap().status;
        assert!(matches!(status, 200 | 401), "status {status}");
        status == 200
    });
    futures::future::join_all(checks).await
}

#[tokio::test(flavor = "multi_thread")]
async fn old_and_new_tokens_overlap_until_the_old_secrets_are_removed() {
    let store = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let start_nodes = async |variables: &[(&str, &str)]| {
        let environment =
            variables.iter().map(|&(name, value)| (format!("FLOTILLA_{name}"), value.into()));
        let config = ClusterConfig {
            external_store: Some(store.get_store_endpoint("nodes")),
            node_environment: environment.collect(),
            ..configure_cluster(2)
        };
        Cluster::start(config).await.unwrap()
    };
    let access = json!({"access": "rw"});

    let cluster = start_nodes(&[("SECONDARY_TOKEN_SECRET", NEW_SECRET)]).await;
    cluster.get_client(0).create_database("app").await.unwrap();
    let old_token = create_token(&cluster.get_client(0), "app", access.clone()).await;
    drop(cluster);

    let cluster = start_nodes(&[
        ("SECONDARY_ADMIN_TOKEN", NEW_ADMIN_TOKEN),
        ("TOKEN_SECRET", NEW_SECRET),
        ("SECONDARY_TOKEN_SECRET", "bucket"),
    ])
    .await;
    let client = cluster.get_client(0).with_token(Some(NEW_ADMIN_TOKEN));
    let new_token = create_token(&client, "app", access).await;
    let tokens = [&old_token, &new_token, ADMIN_TOKEN, NEW_ADMIN_TOKEN];
    assert_eq!(find_accepted_tokens(&client, tokens).await, [true; 4]);
    let log = cluster.get_node(0).wait_for_log("audit").await.unwrap();
    let entries: Vec<_> = log.lines().filter(|line| line.contains("audit")).collect();
    let expected =
        r#"method=POST path="/v1/namespaces/app/tokens" token_name="secondary" status=200"#;
    assert!(matches!(entries[..], [entry] if entry.ends_with(expected)), "{entries:?}");
    assert!(tokens.iter().chain([&NEW_SECRET]).all(|secret| !log.contains(secret)));
    drop(cluster);

    let cluster = start_nodes(&[("TOKEN_SECRET", NEW_SECRET), ("PEER_SECRET", NEW_SECRET)]).await;
    for node in cluster.get_nodes() {
        assert_eq!(find_accepted_tokens(&node.client, tokens).await, [false, true, true, false]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_wrong_or_retired_token_secret_does_not_join() {
    let store = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let other_secret = &*"x".repeat(32);
    // The signing secret, the secondary one, the override, and the expected error.
    for (values, expected_error) in [
        (["", "", ""], None),
        ([NEW_SECRET, "", ""], Some("signs its tokens with another secret")),
        (["bucket", NEW_SECRET, ""], None),
        (["", "", ""], None),
        ([NEW_SECRET, "bucket", ""], None),
        (["bucket", NEW_SECRET, ""], None),
        (["", "", ""], Some("signs its tokens with another secret")),
        ([NEW_SECRET, "", ""], None),
        (["", "", ""], Some("signs its tokens with another secret")),
        ([NEW_SECRET, "bucket", ""], Some("retired")),
        ([other_secret, "", "true"], None),
        ([other_secret, "", ""], None),
        ([NEW_SECRET, "", ""], Some("signs its tokens with another secret")),
    ] {
        let names = ["TOKEN_SECRET", "SECONDARY_TOKEN_SECRET", "REPLACE_TOKEN_SECRET"];
        let variables = names.into_iter().zip(values).filter(|(_, value)| !value.is_empty());
        let config = ClusterConfig {
            external_store: Some(store.get_store_endpoint("nodes")),
            node_environment: variables
                .map(|(name, value)| (format!("FLOTILLA_{name}"), value.into()))
                .collect(),
            ..configure_cluster(0)
        };
        let cluster = Cluster::start_store(config).await.unwrap();
        let node = cluster.add_node().await.unwrap();
        if let Some(message) = expected_error {
            assert_eq!(node.wait_for_exit().await.unwrap().code(), Some(1), "{values:?}");
            assert!(node.read_log().contains(message), "{values:?}: {}", node.read_log());
        } else {
            node.wait_until_healthy().await.unwrap();
            assert!(node.terminate().await.unwrap().success());
        }
    }
}
