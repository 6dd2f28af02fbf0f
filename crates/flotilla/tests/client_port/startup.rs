//! A node that cannot start names the cause.

use std::net::TcpListener;

use axum::http::{Method, StatusCode};
use flotilla_format::{ClusterRecord, FORMAT_VERSION, StoredFormat};
use flotilla_testkit::{ADMIN_TOKEN, Cluster, WAIT_TIMEOUT};
use flotilla_teststore::{Fault, FaultEffect};
use tokio::process::Command;

use crate::{BINARY, configure_cluster};

const SECRET_KEY: &str = "secret-key-of-the-store";

/// Runs a node whose settings are valid but for `changes`, and returns its error output. A name that
/// starts with `--` is a flag, and any other an environment variable.
async fn run_failing_node(cluster: &Cluster, changes: &[(&str, &str)]) -> String {
    let (endpoint, cache_directory) =
        (cluster.get_store_endpoint("").url, tempfile::tempdir().unwrap());
    let mut settings = std::collections::BTreeMap::from([
        ("--store", "s3://bucket/prefix"),
        ("--listen", "127.0.0.1:0"),
        ("--peer-listen", "127.0.0.1:0"),
        ("--cache-dir", cache_directory.path().to_str().unwrap()),
        ("FLOTILLA_ADMIN_TOKEN", ADMIN_TOKEN),
        ("AWS_ENDPOINT_URL", &endpoint),
        ("AWS_ACCESS_KEY_ID", "node"),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
    ]);
    settings.extend(changes.iter().copied());
    let mut command = Command::new(BINARY);
    command.arg("node").env_clear().kill_on_drop(true);
    for (name, value) in settings {
        match name.starts_with("--") {
            true => command.args([name, value]),
            false => command.env(name, value),
        };
    }
    let output = tokio::time::timeout(WAIT_TIMEOUT, command.output()).await.unwrap().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{}: {error}", output.status);
    assert!(!error.contains(ADMIN_TOKEN) && !error.contains(SECRET_KEY), "{error}");
    error
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_local_settings_fail_before_any_store_request() {
    let cluster = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let used_address = listener.local_addr().unwrap().to_string();
    let file = tempfile::NamedTempFile::new().unwrap();
    let file_path = file.path().to_str().unwrap();
    for (changes, cause) in [
        (&[("FLOTILLA_ADMIN_TOKEN", "")][..], "FLOTILLA_ADMIN_TOKEN is not set"),
        (&[("AWS_SECRET_ACCESS_KEY", "")], "set AWS_SECRET_ACCESS_KEY"),
        (&[("--store", "bucket/prefix")], "s3://BUCKET/PREFIX"),
        (
            &[("--listen", &used_address)],
            &format!("--listen {used_address}: Address already in use"),
        ),
        (&[("--peer-listen", &used_address)], "cannot listen on --peer-listen"),
        (&[("--peer-listen", "0.0.0.0:0")], "pass --advertise"),
        (&[("--advertise", "node-1")], "HOST:PORT"),
        (&[("--cache-dir", file_path)], "cannot use --cache-dir"),
        (&[("--jwt-key-file", file_path)], "expected an Ed25519 public key"),
        (&[("--tls-cert", file_path), ("--tls-key", file_path)], "TLS private key"),
        (&[("--snapshot-period", "0s")], "at least 1ms"),
        (&[("--memory", "1GB")], "--memory must be at least 2GB"),
        (&[("--memory", "4GB"), ("--max-backlog", "2GB")], "lower them or raise --memory"),
    ] {
        let error = run_failing_node(&cluster, changes).await;
        assert!(error.contains(cause), "{changes:?}: {error}");
    }
    let counters = cluster.get_store().get_counters().await.unwrap();
    assert_eq!(counters.sum_requests(|_| true).request_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn newer_format_is_refused_and_left_unchanged() {
    let cluster = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let mut bytes = ClusterRecord { shard_count: 4, secret: [7; 32] }.encode().to_vec();
    bytes[8..10].copy_from_slice(&(FORMAT_VERSION + 1).to_le_bytes());
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = xxhash_rust::xxh3::xxh3_64(content).to_le_bytes();
    let url = format!("{}/bucket/prefix/cluster", cluster.get_store_endpoint("").url);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.put(&url).body(bytes.clone()).send().await.unwrap().error_for_status().unwrap();

    let error = run_failing_node(&cluster, &[]).await;
    let expected = format!(
        "format version {}, but this release reads version {FORMAT_VERSION}: upgrade Flotilla",
        FORMAT_VERSION + 1
    );
    assert!(error.contains(&expected), "{error}");
    assert_eq!(client.get(&url).send().await.unwrap().bytes().await.unwrap(), bytes);
    assert_eq!(cluster.get_store().list_keys("bucket", "").await.unwrap(), ["prefix/cluster"]);
}

/// Starts an S3 server that answers `refused_method` with the error `code`, and has no objects.
/// Returns its URL.
async fn start_refusing_store(refused_method: Method, status: u16, code: &'static str) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let refuse = async move |method: Method, _body: String| {
        let (status, code) =
            if method == refused_method { (status, code) } else { (404, "NoSuchKey") };
        (StatusCode::from_u16(status).unwrap(), format!("<Error><Code>{code}</Code></Error>"))
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse)).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn store_errors_name_the_endpoint_and_the_cause() {
    let cluster = Cluster::start_store(configure_cluster(0)).await.unwrap();
    // A socket that is bound and does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let cases = [
        (format!("http://{}", socket.local_addr().unwrap()), "Connection refused"),
        (start_refusing_store(Method::GET, 403, "InvalidAccessKeyId").await, "InvalidAccessKeyId"),
        (start_refusing_store(Method::GET, 404, "NoSuchBucket").await, "NoSuchBucket"),
        (start_refusing_store(Method::POST, 403, "AccessDenied").await, "DELETE: "),
        (start_refusing_store(Method::PUT, 403, "AccessDenied").await, "AccessDenied"),
    ];
    let check_case = async |(endpoint, cause): (String, &str)| {
        let error = run_failing_node(&cluster, &[("AWS_ENDPOINT_URL", &endpoint)]).await;
        assert!(error.contains(&endpoint) && error.contains(cause), "{error}");
    };
    futures::future::join_all(cases.map(check_case)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn endpoint_of_the_service_overrides_the_general_one() {
    let cluster = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let endpoint = start_refusing_store(Method::GET, 404, "NoSuchBucket").await;
    let error = run_failing_node(&cluster, &[("AWS_ENDPOINT_URL_S3", &endpoint)]).await;
    assert!(error.contains(&endpoint) && error.contains("NoSuchBucket"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_waits_for_a_store_that_is_overloaded_or_drops_requests() {
    // Twice the attempts after which a node gives up on a wrong setting.
    const FAILED_REQUEST_COUNT: u64 = 16;
    let start_during_outage = async |effect| {
        let cluster = Cluster::start_store(configure_cluster(0)).await?;
        let fault = Fault::new(effect).with_max_count(FAILED_REQUEST_COUNT);
        let id = cluster.get_store().add_fault(fault).await?;
        let node = cluster.add_node().await?;
        node.wait_until_healthy().await?;
        assert_eq!(cluster.get_store().get_trigger_count(id).await?, FAILED_REQUEST_COUNT);
        assert!(node.read_log().contains("waiting for the store"), "{}", node.read_log());
        anyhow::Ok(())
    };
    let effects = [FaultEffect::SlowDown, FaultEffect::InternalError, FaultEffect::Refuse];
    futures::future::try_join_all(effects.map(start_during_outage)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn address_of_another_node_is_refused() {
    let cluster = Cluster::start(configure_cluster(1)).await.unwrap();
    let store = format!(
        "s3://{}/{}",
        cluster.get_store_endpoint("").bucket,
        flotilla_testkit::STORE_PREFIX
    );
    let address = &cluster.get_node(0).peer_address;
    let error = run_failing_node(&cluster, &[("--store", &store), ("--advertise", address)]).await;
    assert!(error.contains(&format!("answers at --advertise {address}")), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn address_of_a_node_that_starts_later_is_refused() {
    let cluster = Cluster::start(configure_cluster(2)).await.unwrap();
    let store = format!(
        "s3://{}/{}",
        cluster.get_store_endpoint("").bucket,
        flotilla_testkit::STORE_PREFIX
    );
    let address = &cluster.get_node(0).peer_address;
    cluster.kill_all_nodes();
    let listener = tokio::net::TcpListener::bind(address).await.unwrap();
    let start_after_first_check = async {
        drop((listener.accept().await.unwrap(), listener));
        cluster.start_stopped_nodes(flotilla_testkit::CacheState::Deleted).await.unwrap();
    };
    let changes = [("--store", store.as_str()), ("--advertise", address)];
    let (error, ()) = tokio::join!(run_failing_node(&cluster, &changes), start_after_first_check);
    assert!(error.contains("the incarnation was fenced"), "{error}");
    assert!(error.contains(&format!("answers at --advertise {address}")), "{error}");
    cluster.wait_until_healthy().await.unwrap();
}
