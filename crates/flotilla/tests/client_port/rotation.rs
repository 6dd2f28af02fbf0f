//! An operator replaces the admin token and the secret that signs tokens.

use flotilla_format::{ClusterRecord, StoredFormat};
use flotilla_testkit::{ADMIN_TOKEN, Client, Cluster, ClusterConfig, STORE_PREFIX};
use serde_json::json;

use crate::hash_collisions::send_colliding_bodies;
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
    let log = cluster.get_node(0).wait_for_log("status=200").await.unwrap();
    let entries: Vec<_> = log.lines().filter(|line| line.contains("audit")).collect();
    let expected =
        r#"method=POST path="/v1/namespaces/app/tokens" token_name="secondary" status=200"#;
    assert!(
        matches!(entries[..], [first, entry] if first.contains("received") && entry.ends_with(expected)),
        "{entries:?}"
    );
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
    let (other_secret, last_secret) = (&*"x".repeat(32), &*"y".repeat(32));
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
        ([other_secret, "bucket", ""], Some("retired")),
        ([other_secret, NEW_SECRET, ""], Some("retired")),
        // A replacement at step 2 of a rotation.
        ([last_secret, other_secret, "true"], None),
        ([last_secret, "", ""], None),
        ([last_secret, other_secret, ""], Some("retired")),
        // A rotation to a retired secret, with a return from step 2 to step 1.
        ([last_secret, other_secret, "true"], None),
        ([other_secret, last_secret, ""], None),
        ([last_secret, other_secret, "true"], None),
        ([last_secret, "", ""], None),
        ([other_secret, last_secret, ""], None),
        ([other_secret, "", ""], None),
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

fn get_cluster_object_url(store: &Cluster) -> String {
    let endpoint = store.get_store_endpoint("");
    format!("{}/{}/{STORE_PREFIX}/cluster", endpoint.url, endpoint.bucket)
}

async fn read_cluster_object(store: &Cluster) -> Vec<u8> {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let response = client.get(get_cluster_object_url(store)).send().await.unwrap();
    response.error_for_status().unwrap().bytes().await.unwrap().into()
}

/// Returns a cluster whose one node has been started on `store`, with `variables` prefixed by `FLOTILLA_`.
async fn spawn_node(store: &Cluster, variables: &[(&str, &str)]) -> Cluster {
    let environment =
        variables.iter().map(|&(name, value)| (format!("FLOTILLA_{name}"), value.into()));
    let config = ClusterConfig {
        external_store: Some(store.get_store_endpoint("nodes")),
        node_environment: environment.collect(),
        ..configure_cluster(0)
    };
    let cluster = Cluster::start_store(config).await.unwrap();
    cluster.add_node().await.unwrap();
    cluster
}

async fn start_node(store: &Cluster, variables: &[(&str, &str)]) -> Cluster {
    let cluster = spawn_node(store, variables).await;
    cluster.wait_until_healthy().await.unwrap();
    cluster
}

async fn assert_start_is_refused(store: &Cluster, variables: &[(&str, &str)], message: &str) {
    let object = read_cluster_object(store).await;
    let cluster = spawn_node(store, variables).await;
    let node = cluster.get_node(0);
    tokio::select! {
        status = node.wait_for_exit() => assert_eq!(status.unwrap().code(), Some(1)),
        Ok(_) = node.wait_for_log("opened the cluster") => panic!("a node with {variables:?} has started"),
    }
    assert!(node.read_log().contains(message), "{}", node.read_log());
    assert_eq!(read_cluster_object(store).await, object);
}

async fn create_database_token(cluster: &Cluster) -> String {
    cluster.get_client(0).create_database("app").await.unwrap();
    create_token(&cluster.get_client(0), "app", json!({"access": "rw"})).await
}

async fn start_with_plain_secret(store: &Cluster, secret: [u8; 32]) -> Cluster {
    let mut record = ClusterRecord::decode(&read_cluster_object(store).await).unwrap();
    record.secret = secret;
    let mut bytes = record.encode().to_vec();
    bytes[8..10].copy_from_slice(&2u16.to_le_bytes());
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = xxhash_rust::xxh3::xxh3_64(content).to_le_bytes();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    // Earlier releases write none, so it would show an older copy of the `cluster` object.
    let generation_url = get_cluster_object_url(store).replace("/cluster", "/generation");
    client.delete(generation_url).send().await.unwrap().error_for_status().unwrap();
    client
        .put(get_cluster_object_url(store))
        .body(bytes)
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    start_node(store, &[]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn key_is_refused_for_a_colliding_body_directly_after_an_upgrade() {
    let store = Cluster::start_store(configure_cluster(0)).await.unwrap();
    create_database_token(&start_node(&store, &[]).await).await;
    let cluster = start_with_plain_secret(&store, [7; 32]).await;
    let status = send_colliding_bodies(&cluster.get_client(0)).await.status;
    assert_eq!(status, 422);
}

/// A `cluster` object of format version 2 has its secret in plain text. Tokens follow from that secret alone.
#[tokio::test(flavor = "multi_thread")]
async fn upgrade_keeps_the_secret_and_removes_it_from_the_bucket() {
    let store = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let first_token = create_database_token(&start_node(&store, &[]).await).await;

    // The field that a reader of the bucket sees is not the secret.
    let visible_bytes = ClusterRecord::decode(&read_cluster_object(&store).await).unwrap().secret;
    let cluster = start_with_plain_secret(&store, visible_bytes).await;
    assert_eq!(find_accepted_tokens(&cluster.get_client(0), [&first_token]).await, [false]);
    let token = create_token(&cluster.get_client(0), "app", json!({"access": "rw"})).await;
    assert!(!read_cluster_object(&store).await.windows(32).any(|bytes| bytes == visible_bytes));
    drop(cluster);

    let cluster = start_node(&store, &[]).await;
    assert_eq!(find_accepted_tokens(&cluster.get_client(0), [&token]).await, [true]);
    drop(cluster);
    let cluster = start_with_plain_secret(&store, visible_bytes).await;
    assert_eq!(find_accepted_tokens(&cluster.get_client(0), [&token]).await, [true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_current_admin_token_decrypts_the_secret() {
    let store = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let (new_token, replacement) =
        (("ADMIN_TOKEN", NEW_ADMIN_TOKEN), ("REPLACE_CLUSTER_SECRET", "true"));
    let first = start_node(&store, &[]).await;
    let token = create_database_token(&first).await;
    assert_start_is_refused(&store, &[new_token], "does not decrypt").await;
    assert_start_is_refused(
        &store,
        &[new_token, ("REPLACE_TOKEN_SECRET", "true")],
        "does not decrypt",
    )
    .await;
    assert_start_is_refused(&store, &[new_token, replacement], "nodes to be stopped").await;

    let second = start_node(&store, &[("SECONDARY_ADMIN_TOKEN", NEW_ADMIN_TOKEN)]).await;
    let third = start_node(&store, &[new_token, replacement]).await;
    assert_eq!(find_accepted_tokens(&third.get_client(0), [&token]).await, [true]);
    assert_start_is_refused(&store, &[], "does not decrypt").await;
    drop((first, second, third));

    let cluster = start_node(&store, &[replacement]).await;
    assert_eq!(
        find_accepted_tokens(&cluster.get_client(0), [&token, ADMIN_TOKEN]).await,
        [false, true]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_secret_changes_only_while_no_node_runs() {
    let store = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let peer_secret = ("PEER_SECRET", NEW_SECRET);
    let cluster = start_node(&store, &[]).await;
    let token = create_database_token(&cluster).await;
    assert_start_is_refused(&store, &[peer_secret], "another FLOTILLA_PEER_SECRET").await;
    drop(cluster);

    let _cluster = start_node(&store, &[peer_secret]).await;
    assert_start_is_refused(&store, &[], "another FLOTILLA_PEER_SECRET").await;
    let cluster = start_node(&store, &[peer_secret, ("ADMIN_TOKEN", NEW_ADMIN_TOKEN)]).await;
    assert_eq!(find_accepted_tokens(&cluster.get_client(0), [&token]).await, [true]);
}
