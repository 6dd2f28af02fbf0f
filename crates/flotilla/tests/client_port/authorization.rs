//! Sends each route of `docs/openapi.yaml` every kind of token that it must refuse.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use flotilla_testkit::{ADMIN_TOKEN, Client, Response, build_pipeline};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::{Value, json};

use crate::socket::Socket;
use crate::{check_error, configure_cluster, count_items, create_token, start_cluster};

const BILLING_TOKEN: &str = "read-only-admin-token";
const INSERT: &str = "INSERT INTO items VALUES (1)";

/// The body is a write, on each SQL route. An export, a pull and the usage take no fields.
async fn send_write(client: &Client, token: Option<&str>, method: &str, path: &str) -> Response {
    let mut body = build_pipeline(&[INSERT]);
    body["batch"] = json!({"steps": [{"stmt": {"sql": INSERT}}]});
    body["stmt"] = json!({"sql": INSERT});
    let (client, headers) = (client.with_token(token), [("x-namespace", "app")]);
    let body = if path.ends_with("/export") || path.ends_with("/usage") { json!({}) } else { body };
    let body = if path.ends_with("/pull-updates") { String::new() } else { body.to_string() };
    client.send_request(method, path, &headers, body).await.unwrap()
}

async fn check_socket_tokens(client: &Client, path: &str, other_token: &str, read_token: &str) {
    for (token, code) in [(None, "AUTH_MISSING"), (Some(other_token), "FORBIDDEN")] {
        let mut socket = Socket::connect(client, path, "hrana2").await;
        let response = socket.send_hello(token).await;
        assert!(response["type"] == "hello_error" && response["error"]["code"] == code);
        assert_eq!(socket.receive_close_code().await, 1008);
    }
    let mut socket = Socket::connect(client, path, "hrana2").await;
    socket.send_hello(Some(read_token)).await;
    socket.call(json!({"type": "open_stream", "stream_id": 1})).await.unwrap();
    assert_eq!(socket.execute_sql(1, "SELECT count(*) FROM items").await.unwrap(), "0");
    socket.execute_sql(1, INSERT).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_checks_its_documented_tokens() {
    let mut config = configure_cluster(2);
    config.node_environment.push(("FLOTILLA_READ_ONLY_ADMIN_TOKEN".into(), BILLING_TOKEN.into()));
    let (_cluster, client) = start_cluster(config).await;
    client.create_database("other").await.unwrap();
    let other_token = create_token(&client, "other", json!({"access": "rw"})).await;
    let write_token = create_token(&client, "app", json!({"access": "rw"})).await;
    let read_token = create_token(&client, "app", json!({"access": "ro"})).await;
    let generation = client.get_json("/db/app/info").await.unwrap()["current_generation"].as_u64();
    // The generation before that of an export has every page.
    let generation = (generation.unwrap() - 1).to_string();
    let info = client.describe_database("app").await.unwrap();

    let document: Value =
        serde_saphyr::from_str(include_str!("../../../../docs/openapi.yaml")).unwrap();
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{name}", "app").replace("{target}", "copy");
        let path = path.replace("{generation}", &generation).replace("{start}/{end}", "1/129");
        for method in ["GET", "POST", "PUT", "PATCH", "DELETE"] {
            println!("{method} {path}");
            let send = |token| send_write(&client, token, method, &path);
            let Some(operation) = operations.get(method.to_lowercase()) else {
                check_error(&send(Some(ADMIN_TOKEN)).await, 405, "METHOD_NOT_ALLOWED");
                continue;
            };
            let security = operation.get("security").unwrap_or(&document["security"]);
            if operation["responses"].get("101").is_some() {
                check_socket_tokens(&client, &path, &other_token, &read_token).await;
            } else if security == &json!([]) {
                for token in [None, Some(&*other_token), Some(&read_token)] {
                    assert_eq!(send(token).await.status, 200);
                }
            } else {
                check_error(&send(None).await, 401, "AUTH_MISSING");
                check_error(&send(Some("wrong")).await, 401, "AUTH_INVALID");
                check_error(&send(Some(&other_token)).await, 403, "FORBIDDEN");
                if security.to_string().contains("readOnlyAdminToken") {
                    assert_eq!(method, "GET");
                    client.with_token(Some(BILLING_TOKEN)).get_json(&path).await.unwrap();
                } else {
                    check_error(&send(Some(BILLING_TOKEN)).await, 403, "FORBIDDEN");
                }
                if security.to_string().contains("databaseToken") {
                    let expected_status =
                        if method == "GET" || path.ends_with("/pull-updates") { 200 } else { 403 };
                    assert_eq!(send(Some(&read_token)).await.status, expected_status);
                } else {
                    check_error(&send(Some(&read_token)).await, 403, "FORBIDDEN");
                    check_error(&send(Some(&write_token)).await, 403, "FORBIDDEN");
                }
            }
        }
    }
    let mut last_info = client.describe_database("app").await.unwrap();
    // The read-only token's requests count.
    for field in ["rows_read", "request_count", "error_count", "cpu_time_ms"] {
        last_info[field] = info[field].clone();
    }
    assert_eq!(last_info, info);
    let list = client.get_json("/v1/namespaces").await.unwrap();
    assert_eq!(list["namespaces"].as_array().unwrap().len(), 2);
    // The same body does write with a read-write token.
    for path in ["/v2/pipeline", "/v3/cursor"] {
        send_write(&client, Some(&write_token), "POST", path).await;
    }
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_and_deletion_invalidate_tokens_on_every_node() {
    let key_pair = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let key_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&key_file, key_pair.public_key_pem()).unwrap();
    let config =
        configure_cluster(2).with_node_flag("--jwt-key-file", key_file.path().to_str().unwrap());
    let (cluster, client) = start_cluster(config).await;

    let create_tokens = async || {
        let cluster_token = create_token(&client, "app", json!({"access": "rw"})).await;
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
        let claims = json!({"iat": now, "p": {"rw": {"ns": ["app"]}}});
        let key = EncodingKey::from_ed_der(key_pair.serialized_der());
        let external_token = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key);
        [cluster_token, external_token.unwrap()]
    };
    let check_tokens = async |tokens: &[String], expected_status: u16| {
        for (node, token) in cluster
            .get_nodes()
            .iter()
            .flat_map(|node| tokens.iter().map(move |token| (node, token)))
        {
            let response = send_write(&node.client, Some(token), "POST", "/v2/pipeline").await;
            assert_eq!(response.status, expected_status, "{}", response.get_text());
        }
    };
    let tokens = create_tokens().await;
    check_tokens(&tokens, 200).await;
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    check_tokens(&tokens, 401).await;

    let new_tokens = create_tokens().await;
    check_tokens(&new_tokens, 200).await;
    client.delete_database("app").await.unwrap();
    client.create_database("app").await.unwrap();
    check_tokens(&[tokens, new_tokens].concat(), 401).await;
    for node in cluster.get_nodes() {
        assert!(!node.read_log().contains(ADMIN_TOKEN) && !node.read_log().contains("eyJ"));
    }
}

async fn revoke_tokens(client: &Client) {
    client
        .post_json("/v1/namespaces/app/tokens/revoke", &json!({}))
        .await
        .unwrap()
        .require_success()
        .unwrap();
}

struct Issuer {
    key_pair: KeyPair,
    key_file: tempfile::NamedTempFile,
}

impl Issuer {
    fn generate() -> Self {
        let key_pair = KeyPair::generate_for(&PKCS_ED25519).unwrap();
        let key_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&key_file, key_pair.public_key_pem()).unwrap();
        Self { key_pair, key_file }
    }

    fn configure_cluster(&self) -> flotilla_testkit::ClusterConfig {
        configure_cluster(1)
            .with_node_flag("--jwt-key-file", self.key_file.path().to_str().unwrap())
    }

    /// Returns the status of a token that was issued just before `invalidate`, with a clock that is ahead.
    async fn get_status_after(
        &self,
        client: &Client,
        invalidate: impl AsyncFnOnce(&Client),
        clock_offset: Duration,
    ) -> u16 {
        let issue_time = SystemTime::now() + clock_offset;
        let claims = json!({"iat": issue_time.duration_since(UNIX_EPOCH).unwrap().as_secs_f64(), "id": "app", "a": "rw"});
        let key = EncodingKey::from_ed_der(self.key_pair.serialized_der());
        let token = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key).unwrap();
        invalidate(client).await;
        let acceptance_time = issue_time - Duration::from_secs(4);
        tokio::time::sleep(acceptance_time.duration_since(SystemTime::now()).unwrap_or_default())
            .await;
        send_write(client, Some(&token), "POST", "/v2/pipeline").await.status
    }
}

async fn get_status_after(invalidate: impl AsyncFnOnce(&Client), clock_offset: Duration) -> u16 {
    let issuer = Issuer::generate();
    let (_cluster, client) = start_cluster(issuer.configure_cluster()).await;
    issuer.get_status_after(&client, invalidate, clock_offset).await
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_covers_an_issuer_whose_clock_is_ahead_within_the_limit() {
    assert_eq!(get_status_after(revoke_tokens, Duration::from_secs(5)).await, 401);
}

/// Such a token equals one that an issuer with a correct clock signs after the revocation.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a token with a later iat survives")]
async fn revocation_covers_an_issuer_whose_clock_is_ahead_beyond_the_limit() {
    let status = get_status_after(revoke_tokens, Duration::from_secs(20)).await;
    assert_eq!(status, 401, "known issue: a token with a later iat survives");
}

async fn recreate_database(client: &Client) {
    client.delete_database("app").await.unwrap();
    client.create_database("app").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a deleted database's token opens its successor")]
async fn deletion_covers_an_issuer_whose_clock_is_ahead_beyond_the_limit() {
    let status = get_status_after(recreate_database, Duration::from_secs(15)).await;
    assert_eq!(status, 401, "known issue: a deleted database's token opens its successor");
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_covers_an_issuer_whose_clock_is_ahead_within_the_limit() {
    assert_eq!(get_status_after(recreate_database, Duration::from_secs(5)).await, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn undelete_covers_the_token_of_a_later_namesake_from_an_issuer_whose_clock_is_ahead() {
    let issuer = Issuer::generate();
    let (_cluster, client) = start_cluster(issuer.configure_cluster()).await;
    let id = client.describe_database("app").await.unwrap()["id"].clone();
    recreate_database(&client).await;
    let undelete = async |client: &Client| {
        client.delete_database("app").await.unwrap();
        let body = json!({"id": id});
        let response = client.post_json("/v1/namespaces/app/undelete", &body).await;
        response.unwrap().require_success().unwrap();
    };
    assert_eq!(issuer.get_status_after(&client, undelete, Duration::from_secs(5)).await, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_token_is_logged_without_its_text() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    check_error(
        &send_write(&client, Some("wrong-guess"), "POST", "/v2/pipeline").await,
        401,
        "AUTH_INVALID",
    );
    let log = cluster.get_node(0).wait_for_log("refused an invalid token").await.unwrap();
    assert!(!log.contains("wrong-guess"));
}
