use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, put};
use bytes::Bytes;
use flotilla_format::{LogBucketEntry, LogBucketId};
use flotilla_runtime::Runtime;
use flotilla_store::{
    LogBucketFailure, LogBucketSettings, ObjectVersion, PutCondition, S3Credentials, S3Settings,
    Store, StoreBackend, StoreError, check_store, create_s3_backends, try_put_if,
};
use flotilla_system::SystemPlatform;
use flotilla_teststore::{
    Fault, FaultEffect, LatencyProfile, RequestKind, TestStore, TestStoreArgs,
};
use futures::{StreamExt, stream};
use tokio::net::TcpListener;

const SESSION_TOKEN: &str = "secret-session-token";
const CONTENT: Bytes = Bytes::from_static(b"0123456789");

fn create_settings(endpoint: &str) -> S3Settings {
    let credentials = S3Credentials::Static {
        access_key_id: "test".into(),
        secret_access_key: "secret-key".into(),
        session_token: Some(SESSION_TOKEN.into()),
    };
    S3Settings::new(Some(endpoint.into()), None, credentials)
}

fn create_backend(store_url: &str, endpoint: &str) -> Arc<dyn StoreBackend> {
    create_s3_backends(store_url, &create_settings(endpoint)).unwrap().background
}

async fn start_store() -> (TestStore, Arc<dyn StoreBackend>) {
    let args = TestStoreArgs { latency: LatencyProfile::None, ..TestStoreArgs::default() };
    let store = TestStore::start(args).await.unwrap();
    let backend = create_backend("s3://bucket/a/b", &store.get_endpoint());
    (store, backend)
}

#[tokio::test]
async fn server_time_is_the_date_of_the_last_get() {
    let respond_with_date = |date: &'static str| get(async move || ([("date", date)], "content"));
    let router = Router::new()
        .route("/bucket/dated", respond_with_date("Sun, 06 Nov 1994 08:49:37 GMT"))
        .route("/bucket/invalid", respond_with_date("today"));
    let backend = create_backend("s3://bucket", &serve_router(router).await);
    for (key, expected) in [("dated", Some(Duration::from_secs(784_111_777))), ("invalid", None)] {
        backend.get(key, None).await.unwrap();
        assert_eq!(backend.get_server_time(), expected);
    }
}

/// Returns the server's endpoint.
async fn serve_router(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    endpoint
}

/// Returns the endpoint of a server that gives the same response to every request.
async fn start_mock(status: StatusCode, body: String) -> String {
    serve_router(Router::new().fallback(async move |_: Bytes| (status, body))).await
}

async fn assert_all_requests_fail(endpoint: &str, expected_cause: &str, is_throttled: bool) {
    let backend = create_backend("s3://bucket", endpoint);
    let version = ObjectVersion { e_tag: Some("\"1\"".into()) };
    let errors = [
        backend.get("key", None).await.unwrap_err(),
        backend.list("log/").await.unwrap_err(),
        backend.delete(&["key".into()]).await.unwrap_err(),
        backend.put("key", CONTENT, PutCondition::None).await.unwrap_err(),
        backend.put("key", CONTENT, PutCondition::Absent).await.unwrap_err(),
        backend.put("key", CONTENT, PutCondition::Matches(version)).await.unwrap_err(),
    ];
    for error in errors {
        let cause = match (error, is_throttled) {
            (StoreError::Throttled(cause), true)
            | (
                StoreError::Misconfigured(cause)
                | StoreError::BucketMissing(cause)
                | StoreError::Unreachable(cause),
                false,
            ) => cause,
            (error, _) => panic!("is_throttled is {is_throttled}, but got {error:?}"),
        };
        assert!(cause.contains(expected_cause) && !cause.contains("secret"), "{cause}");
    }
}

#[tokio::test]
async fn listing_with_status_200_fails_unless_it_is_complete() {
    let entry = "<Contents><Key>log/a</Key><Size>1</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>";
    let build_listing =
        |fields: &str| format!("<ListBucketResult>{entry}{fields}</ListBucketResult>");
    let list_keys = async |body| {
        create_backend("s3://bucket", &start_mock(StatusCode::OK, body).await).list("log/").await
    };
    let complete_listing = build_listing("<IsTruncated>false</IsTruncated>");
    assert_eq!(list_keys(complete_listing.clone()).await.unwrap().len(), 1);
    let cut_listings =
        (0..complete_listing.len()).map(|length| complete_listing[..length].to_owned());
    let invalid_listings = [
        "<Error><Code>InternalError</Code></Error>".to_owned(),
        "<html><body>Maintenance</body></html>".to_owned(),
        build_listing(""),
        build_listing("<Error><Code>InternalError</Code></Error>"),
        build_listing("<IsTruncated>true</IsTruncated>"),
        build_listing("<IsTruncated>true</IsTruncated><NextContinuationToken/>"),
    ];
    for body in invalid_listings.into_iter().chain(cut_listings.step_by(7)) {
        let result = list_keys(body.clone()).await;
        assert!(matches!(result, Err(StoreError::Failed(_))), "{body}: {result:?}");
    }
}

#[tokio::test]
async fn deletion_fails_if_its_result_has_an_error_for_another_key() {
    for key in ["", "other"] {
        let body = format!(
            "<DeleteResult><Deleted><Key>key</Key></Deleted><Error><Key>{key}</Key>\
             <Code>InternalError</Code><Message>Retry</Message></Error></DeleteResult>"
        );
        let backend = create_backend("s3://bucket", &start_mock(StatusCode::OK, body).await);
        let result = backend.delete(&["key".into()]).await;
        assert!(matches!(result, Err(StoreError::Failed(_))), "{result:?}");
    }
}

#[tokio::test]
async fn success_without_an_e_tag_or_with_another_range_is_an_error() {
    let web_server =
        create_backend("s3://bucket", &start_mock(StatusCode::OK, "page".into()).await);
    assert!(web_server.put("key", CONTENT, PutCondition::Absent).await.is_err());
    assert!(web_server.get("key", Some(0..4)).await.is_err());
    let respond =
        async || (StatusCode::PARTIAL_CONTENT, [("content-range", "bytes 2-4/10")], "234");
    let backend =
        create_backend("s3://bucket", &serve_router(Router::new().fallback(respond)).await);
    assert_eq!(backend.get("key", Some(2..5)).await.unwrap().bytes, "234");
    for range in [None, Some(1..4), Some(2..4), Some(2..6)] {
        assert!(backend.get("key", range.clone()).await.is_err(), "{range:?}");
    }
}

#[tokio::test]
async fn conditional_writes_are_enforced() {
    let (_store, backend) = start_store().await;
    let first = backend.put("key", CONTENT, PutCondition::Absent).await.unwrap();
    assert_eq!(backend.get("key", None).await.unwrap().version, first);
    backend.put("key", "second".into(), PutCondition::Matches(first.clone())).await.unwrap();
    for (key, condition) in [
        ("key", PutCondition::Absent),
        ("key", PutCondition::Matches(first.clone())),
        ("missing", PutCondition::Matches(first)),
    ] {
        assert!(matches!(backend.put(key, CONTENT, condition).await, Err(StoreError::Rejected)));
    }
    assert_eq!(backend.get("key", None).await.unwrap().bytes, "second");
    assert!(matches!(backend.get("missing", None).await, Err(StoreError::NotFound)));
}

#[tokio::test]
async fn ranges_and_empty_objects_are_read() {
    let (_store, backend) = start_store().await;
    backend.put("key", CONTENT, PutCondition::None).await.unwrap();
    assert_eq!(backend.get("key", Some(2..5)).await.unwrap().bytes, "234");
    assert_eq!(backend.get("key", Some(8..50)).await.unwrap().bytes, "89");
    assert_eq!(backend.get("key", Some(10..12)).await.unwrap().bytes, "");
    backend.put("key", Bytes::new(), PutCondition::None).await.unwrap();
    assert_eq!(backend.get("key", None).await.unwrap().bytes, "");
}

#[tokio::test]
async fn listing_and_deletion_span_pages_and_stay_under_the_prefix() {
    let (store, backend) = start_store().await;
    let keys: Vec<_> = (0..1100).map(|index| format!("log/x/{index:04} %&<é")).collect();
    stream::iter(keys.iter().map(String::as_str).chain(["logs/other"]))
        .for_each_concurrent(16, async |key| {
            backend.put(key, CONTENT, PutCondition::None).await.unwrap();
        })
        .await;
    let mut entries = backend.list("log/").await.unwrap();
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    assert!(entries.iter().map(|entry| &entry.key).eq(&keys));
    assert!(entries.iter().all(|entry| entry.size == 10));
    assert_eq!(backend.list_after("log/", &keys[1097]).await.unwrap(), entries[1098..]);

    for keys in [&keys[..], &keys[..1], &[]] {
        backend.delete(keys).await.unwrap();
    }
    let remaining_keys = store.create_control_client().list_keys("bucket", "").await.unwrap();
    assert_eq!(remaining_keys, ["a/b/logs/other"]);
}

#[tokio::test]
async fn write_with_an_unknown_outcome_is_not_retried() {
    let (store, backend) = start_store().await;
    let control = store.create_control_client();
    for (key, effect) in [("a", FaultEffect::LoseResponse), ("b", FaultEffect::FailAfterApplying)] {
        control.add_fault(Fault::new(effect).with_max_count(1)).await.unwrap();
        let result = backend.put(key, CONTENT, PutCondition::Absent).await;
        let is_unknown = matches!(result, Err(StoreError::Failed(_) | StoreError::Unanswered(_)));
        assert!(is_unknown, "{result:?}");
        assert_eq!(backend.get(key, None).await.unwrap().bytes, CONTENT);
    }
    control.add_fault(Fault::new(FaultEffect::Conflict).with_max_count(1)).await.unwrap();
    let result = backend.put("c", CONTENT, PutCondition::Absent).await;
    assert!(matches!(result, Err(StoreError::Rejected)), "{result:?}");
}

#[tokio::test]
async fn conflict_on_a_bucket_with_suspended_versioning_leaves_the_outcome_unknown() {
    const E_TAG: (&str, &str) = ("etag", "\"1\"");
    let read = async || ([E_TAG, ("x-amz-version-id", "null")], CONTENT);
    let write = async |headers: HeaderMap, _: Bytes| match headers.contains_key("if-match") {
        true => (StatusCode::CONFLICT, [E_TAG]),
        false => (StatusCode::OK, [E_TAG]),
    };
    let endpoint = serve_router(Router::new().route("/bucket/key", get(read).put(write))).await;
    let backend = create_backend("s3://bucket", &endpoint);
    let version = backend.put("key", CONTENT, PutCondition::Absent).await.unwrap();
    let result = try_put_if(&*backend, "key", "next".into(), PutCondition::Matches(version)).await;
    assert!(matches!(result, Err(StoreError::Rejected)));
}

#[tokio::test]
async fn failures_name_their_cause_without_secrets() {
    for (status, code, expected_cause) in [
        (StatusCode::NOT_FOUND, "NoSuchBucket", "the bucket does not exist"),
        (StatusCode::FORBIDDEN, "SignatureDoesNotMatch", "check the credentials"),
        (StatusCode::FORBIDDEN, "RequestTimeTooSkewed", "clock"),
        (StatusCode::MOVED_PERMANENTLY, "PermanentRedirect", "region"),
        (StatusCode::NOT_IMPLEMENTED, "NotImplemented", "NotImplemented: text"),
        (StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "SlowDown: text"),
        (StatusCode::TOO_MANY_REQUESTS, "SlowDown", "status 429"),
    ] {
        let body = format!(
            "<Error><Code>{code}</Code><Message>text</Message>\
             <CanonicalRequest>x-amz-security-token:{SESSION_TOKEN}</CanonicalRequest></Error>"
        );
        let endpoint = start_mock(status, body).await;
        assert_all_requests_fail(&endpoint, expected_cause, code == "SlowDown").await;
    }
    let web_server = start_mock(StatusCode::NOT_FOUND, "<html>Not found</html>".into()).await;
    assert_all_requests_fail(&web_server, "check that the endpoint is an S3 service", false).await;

    // A bound socket that does not listen refuses connections, and reserves its port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    assert_all_requests_fail(&endpoint, "Connection refused", false).await;
}

#[test]
fn invalid_settings_are_rejected() {
    let valid_endpoint = "http://127.0.0.1:1";
    for (store_url, endpoint, expected_cause) in [
        ("bucket/prefix", valid_endpoint, "scheme"),
        ("s3:///prefix", valid_endpoint, "BUCKET must"),
        ("s3://a#b/prefix", valid_endpoint, "BUCKET must"),
        ("s3://bucket/a/../b", valid_endpoint, "\"..\""),
        ("s3://a--use1-az4--x-s3", "https://s3.us-east-1.amazonaws.com", "unset AWS_ENDPOINT_URL"),
        ("s3://bucket", "localhost:1", "endpoint"),
        ("s3://bucket", "http://user:secret@127.0.0.1:1", "endpoint"),
    ] {
        let result = create_s3_backends(store_url, &create_settings(endpoint));
        let cause = result.err().expect(store_url).to_string();
        assert!(cause.contains(expected_cause) && !cause.contains("secret"), "{cause}");
    }
}

#[tokio::test]
async fn paced_upload_is_intact_and_takes_its_duration() {
    let (_store, backend) = start_store().await;
    let content: Bytes = (0..4_000_000u32).map(|index| (index % 251) as u8).collect();
    let start_time = std::time::Instant::now();
    let chunks =
        stream::iter(content.chunks(400_000).map(Bytes::copy_from_slice).collect::<Vec<_>>());
    let chunks = chunks.then(async |chunk| {
        tokio::time::sleep(Duration::from_millis(10)).await;
        chunk
    });
    backend.put_paced("key", content.clone(), chunks.boxed()).await.unwrap();
    assert!(start_time.elapsed().as_millis() >= 90);
    assert_eq!(backend.get("key", None).await.unwrap().bytes, content);
}

#[tokio::test]
async fn partial_deletion_names_exactly_the_remaining_keys() {
    let (store, backend) = start_store().await;
    let keys: Vec<_> = (10..70).map(|index| format!("log/{index}")).collect();
    for key in &keys {
        backend.put(key, CONTENT, PutCondition::None).await.unwrap();
    }
    let fault = Fault::new(FaultEffect::FailKeys { percent: 50 });
    store.create_control_client().add_fault(fault).await.unwrap();
    let Err(StoreError::PartiallyDeleted { failed_keys, .. }) = backend.delete(&keys).await else {
        panic!("expected a partial deletion");
    };
    let mut remaining_keys: Vec<_> =
        backend.list("log/").await.unwrap().into_iter().map(|entry| entry.key).collect();
    remaining_keys.sort();
    assert_eq!(failed_keys, remaining_keys);
}

#[tokio::test]
async fn instance_credentials_ignore_keys_and_empty_variables() {
    const ROLE_PATH: &str = "/latest/meta-data/iam/security-credentials/";
    let credentials = r#"{"AccessKeyId":"role-key","SecretAccessKey":"secret","Token":"token","Expiration":"2100-01-01T00:00:00Z"}"#;
    let echo_authorization =
        async |headers: HeaderMap| headers["authorization"].as_bytes().to_vec();
    let router = Router::new()
        .route("/latest/api/token", put(async || "token"))
        .route(ROLE_PATH, get(async || "role"))
        .route(&format!("{ROLE_PATH}role"), get(async move || credentials))
        .route(
            "/bucket/key",
            get(async move |headers| ([("etag", "1")], echo_authorization(headers).await)),
        );
    let endpoint = serve_router(router).await;
    let variables = [
        ("AWS_EC2_METADATA_SERVICE_ENDPOINT", endpoint.as_str()),
        ("AWS_ACCESS_KEY_ID", "static-key"),
        ("AWS_SECRET_ACCESS_KEY", ""),
        ("AWS_ENDPOINT_URL", ""),
        ("AWS_ROLE_ARN", ""),
    ];
    let variables = variables.map(|(name, value)| (name.into(), value.into())).into();
    let settings = S3Settings::new(Some(endpoint), None, S3Credentials::Instance { variables });
    let backend = create_s3_backends("s3://bucket", &settings).unwrap().background;
    let authorization = backend.get("key", None).await.unwrap().bytes;
    assert!(
        authorization.starts_with(b"AWS4-HMAC-SHA256 Credential=role-key/"),
        "{authorization:?}"
    );
}

#[test]
fn store_that_refuses_every_etag_is_reported_at_once() {
    let platform = SystemPlatform::new().unwrap();
    let error = platform.run_main(async {
        let write = async |headers: HeaderMap, _: Bytes| match headers.contains_key("if-match") {
            true => (StatusCode::PRECONDITION_FAILED, [("etag", "")]),
            false => (StatusCode::OK, [("etag", "\"1\"")]),
        };
        let read = async || ([("etag", "\"1\"")], CONTENT);
        let endpoint = serve_router(Router::new().fallback_service(get(read).put(write))).await;
        let backends = create_s3_backends("s3://bucket", &create_settings(&endpoint)).unwrap();
        check_store(&Store::new(Runtime::new(platform.clone()), &backends)).await.unwrap_err()
    });
    assert!(error.contains("writes whose condition held"), "{error}");
}

/// Returns how many of 5,000 keys remain 5 s after their deletion was queued.
fn count_undeleted_keys(effect: FaultEffect) -> usize {
    let platform = SystemPlatform::with_core_count(2).unwrap();
    platform.run_main(async {
        let (test_store, _) = start_store().await;
        let settings = create_settings(&test_store.get_endpoint());
        let backends = create_s3_backends("s3://bucket", &settings).unwrap();
        let keys: Vec<_> = (0..5000).map(|index| format!("log/{index}")).collect();
        let put_key = async |key: &String| {
            backends.log.put(key, CONTENT, PutCondition::None).await.unwrap();
        };
        stream::iter(&keys).for_each_concurrent(16, put_key).await;
        let fault = Fault::new(effect).with_kind(RequestKind::Delete);
        test_store.create_control_client().add_fault(fault).await.unwrap();
        Store::new(Runtime::new(platform.clone()), &backends).enqueue_deletion(keys);
        tokio::time::sleep(Duration::from_secs(5)).await;
        backends.log.list("log/").await.unwrap().len()
    })
}

#[test]
fn deletion_keeps_up_while_some_keys_fail() {
    assert_eq!(count_undeleted_keys(FaultEffect::FailKeys { percent: 1 }), 0);
}

#[test]
fn deletion_keeps_up_with_slow_requests() {
    assert_eq!(count_undeleted_keys(FaultEffect::Delay { delay_ms: 700 }), 0);
}

/// The mock has one object with the ETag `"current"`, and accepts only `accepted_condition`.
async fn put_with_condition(
    accepted_condition: &'static str,
    e_tags: &[&str],
) -> Vec<(String, bool)> {
    let (sender, receiver) = std::sync::mpsc::channel();
    let respond = move |headers: axum::http::HeaderMap, _body: Bytes| {
        let condition = headers.get("if-match").map(|value| value.to_str().unwrap().to_owned());
        let is_accepted =
            condition.as_ref().is_none_or(|condition| condition == accepted_condition);
        condition.into_iter().for_each(|condition| sender.send((condition, is_accepted)).unwrap());
        let status = axum::http::StatusCode::from_u16(if is_accepted { 200 } else { 412 }).unwrap();
        let headers = [("etag", "\"current\""), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")];
        std::future::ready((status, headers, "x"))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
    let backend =
        create_s3_backends("s3://bucket", &create_settings(&endpoint)).unwrap().background;
    for e_tag in e_tags {
        let version = flotilla_store::ObjectVersion { e_tag: Some(format!("\"{e_tag}\"")) };
        let result = backend.put("key", Bytes::new(), PutCondition::Matches(version)).await;
        assert_eq!(result.is_ok(), *e_tag == "current", "{e_tag}: {result:?}");
    }
    receiver.try_iter().collect()
}

#[tokio::test]
async fn quotes_are_omitted_only_for_a_store_that_rejects_its_current_e_tag() {
    let e_tags = ["old", "current", "old"];
    let expect =
        |requests: &[(&str, bool)]| Vec::from_iter(requests.iter().map(|r| (r.0.to_owned(), r.1)));
    assert_eq!(
        put_with_condition("current", &e_tags).await,
        expect(&[("\"old\"", false), ("\"current\"", false), ("current", true), ("old", false)])
    );
    assert_eq!(
        put_with_condition("\"current\"", &e_tags).await,
        expect(&[("\"old\"", false), ("\"current\"", true), ("\"old\"", false)])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn only_silence_or_a_missing_identity_shows_that_a_log_bucket_is_gone() {
    let runtime = &Runtime::new(SystemPlatform::new().unwrap());
    let diagnose = async |endpoint: String| {
        let connector = Arc::new(create_settings(&endpoint));
        let settings =
            LogBucketSettings { connector, main_name: String::new(), urls: Vec::new(), zone: None };
        let entry = LogBucketEntry { id: LogBucketId(1), url: "s3://log".to_owned() };
        settings.diagnose_bucket(runtime, &entry, Duration::ZERO).await.unwrap_err()
    };
    let cases = [
        (404, "NoSuchKey", true),
        (404, "NoSuchBucket", true),
        (404, "Unknown", false),
        (403, "AccessDenied", false),
        (400, "ExpiredToken", false),
        (301, "PermanentRedirect", false),
        (500, "InternalError", false),
        (503, "SlowDown", false),
    ];
    let checks = stream::iter(cases).for_each_concurrent(None, async |(status, code, is_lost)| {
        let body = format!("<Error><Code>{code}</Code></Error>");
        match (diagnose(start_mock(status.try_into().unwrap(), body).await).await, is_lost) {
            (LogBucketFailure::Lost(_), true) | (LogBucketFailure::Inconclusive(_), false) => {}
            (failure, _) => panic!("{code} gives {failure:?}"),
        }
    });
    // A bound socket that does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let refusal = diagnose(format!("http://{}", socket.local_addr().unwrap()));
    let ((), failure) = tokio::join!(checks, refusal);
    assert!(matches!(failure, LogBucketFailure::Silent(_)), "{failure:?}");
}
