use flotilla_testkit::{ADMIN_TOKEN, Cluster, build_pipeline, wait_until};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{check_error, configure_cluster, count_items, start_cluster};

fn build_insert() -> String {
    build_pipeline(&["INSERT INTO items VALUES (1)"]).to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn database_is_selected_by_path_header_or_host() {
    let config = configure_cluster(1).with_node_flag("--domain", "db.example");
    let (_cluster, client) = start_cluster(config).await;
    for (path, headers) in [
        ("/db/app/v2/pipeline", &[][..]),
        ("/db/app//v3/pipeline?ignored=1", &[]),
        ("/v2/pipeline", &[("x-namespace", "app")]),
        ("//v3/pipeline", &[("host", "app.db.example:8080")]),
    ] {
        let response = client.send_request("POST", path, headers, build_insert()).await.unwrap();
        assert_eq!(response.require_success().unwrap().headers["content-type"], "application/json");
    }
    for (path, status, code, cause) in [
        ("/db/v2/pipeline", 400, "DATABASE_NOT_SELECTED", "must end in a slash"),
        ("/v2/pipeline", 400, "DATABASE_NOT_SELECTED", "NAME.db.example"),
        ("/db/App/v2/pipeline", 400, "NAME_INVALID", "App"),
        ("/db/missing/v2/pipeline", 404, "DATABASE_NOT_FOUND", "missing"),
        ("/db/app/v3-protobuf/pipeline", 404, "ROUTE_NOT_FOUND", "v3-protobuf"),
    ] {
        let response = client.send_request("POST", path, &[], build_insert()).await.unwrap();
        assert!(check_error(&response, status, code).contains(cause), "{path}");
    }
    assert_eq!(count_items(&client).await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn idempotency_key_reaches_the_owner_from_any_node() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let send_insert = async |node_index, key: &str| {
        let (client, headers) = (cluster.get_client(node_index), [("Idempotency-Key", key)]);
        client.send_request("POST", "/db/app/v2/pipeline", &headers, build_insert()).await.unwrap()
    };
    assert_eq!(send_insert(0, "a").await.get_text(), send_insert(1, "a").await.get_text());
    send_insert(1, "b").await;
    check_error(&send_insert(0, &"c".repeat(129)).await, 400, "BAD_REQUEST");
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_request_is_accepted_and_oversized_one_is_refused_early() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let text: String = (0..2_000_000).map(|index| format!("{index},")).collect();
    let statement = json!({"sql": "SELECT ?", "args": [{"type": "text", "value": text}]});
    let pipeline = json!({"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]});
    let body = client.send_pipeline("app", &pipeline).await.unwrap().parse_json().unwrap();
    assert!(body["results"][0]["response"]["result"]["rows"][0][0]["value"] == text);

    // The refusal arrives before any of the body is sent, and a client that sends it anyway can read it.
    let length = (32 << 20) + 1;
    let head = format!(
        "POST /db/app/v2/pipeline HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\
         Content-Length: {length}\r\n\r\n"
    );
    for sent_length in [0, 8 << 20] {
        let mut socket = TcpStream::connect(cluster.get_node(0).client_address).await.unwrap();
        socket.write_all(&[head.as_bytes(), &vec![b' '; sent_length]].concat()).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 413") && response.contains("REQUEST_TOO_LARGE"));
    }
    let check_buffers = || async {
        let byte_count = client.get_metrics().await?.0["flotilla_client_buffer_bytes"];
        anyhow::ensure!(byte_count == 0.0, "{byte_count} bytes are reserved");
        Ok(())
    };
    wait_until("all buffers are released", check_buffers).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn tls_serves_the_configured_certificate() {
    let certified_key = rcgen::generate_simple_self_signed(["node.example".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, text: String| {
        std::fs::write(directory.path().join(name), text).unwrap();
        directory.path().join(name).to_str().unwrap().to_owned()
    };
    let mut config = configure_cluster(1)
        .with_node_flag("--tls-cert", &write_file("cert.pem", certified_key.cert.pem()))
        .with_node_flag(
            "--tls-key",
            &write_file("key.pem", certified_key.signing_key.serialize_pem()),
        );
    config.node_flags.push("--private-metrics".to_owned());
    let cluster = Cluster::start_store(config).await.unwrap();
    let node = cluster.add_node().await.unwrap();

    let client = reqwest::Client::builder()
        .no_proxy()
        .resolve("node.example", node.client_address)
        .tls_certs_only([reqwest::Certificate::from_der(certified_key.cert.der()).unwrap()])
        .build()
        .unwrap();
    let url = format!("https://node.example:{}", node.client_address.port());
    let check_health =
        || async { Ok(client.get(format!("{url}/health")).send().await?.error_for_status()?) };
    wait_until("the node is ready", check_health).await.unwrap();
    let metrics_url = format!("{url}/metrics");
    assert_eq!(client.get(&metrics_url).send().await.unwrap().status(), 401);
    let response = client.get(&metrics_url).bearer_auth(ADMIN_TOKEN).send().await.unwrap();
    assert!(response.text().await.unwrap().contains("flotilla_ready 1"));
    assert!(node.client.check_health().await.is_err());
}
