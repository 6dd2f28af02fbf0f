use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_teststore::{ControlClient, LatencyProfile, TestStore, TestStoreArgs};
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const BUCKET: &str = "bucket";

pub struct Fixture {
    pub store: TestStore,
    pub client: AmazonS3,
    pub control: ControlClient,
}

impl Fixture {
    pub async fn start(latency: LatencyProfile) -> Self {
        Self::from_store(TestStore::start(create_args(latency)).await.unwrap())
    }

    pub fn from_store(store: TestStore) -> Self {
        let client = create_client(&store.get_endpoint(), "node-0");
        Self { client, control: store.create_control_client(), store }
    }

    /// Returns a connection on which `request` has been sent.
    pub async fn send_raw(&self, request: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.store.get_address()).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    pub async fn get_raw_response(&self, request_line: &str, headers: &str, body: &str) -> String {
        let length = body.len();
        let request = format!(
            "{request_line} HTTP/1.1\r\nconnection: close\r\n{headers}content-length: {length}\r\n\r\n{body}"
        );
        let mut response = String::new();
        self.send_raw(&request).await.read_to_string(&mut response).await.unwrap();
        response
    }

    /// Bypasses faults.
    pub async fn has_key(&self, key: &str) -> bool {
        self.control.list_keys(BUCKET, key).await.unwrap().iter().any(|listed| listed == key)
    }
}

pub fn create_args(latency: LatencyProfile) -> TestStoreArgs {
    TestStoreArgs { latency, stall_probability: Some(0.0), ..Default::default() }
}

pub fn create_client(endpoint: &str, caller: &str) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_region("us-east-1")
        .with_bucket_name(BUCKET)
        .with_access_key_id(caller)
        .with_secret_access_key("unused")
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
        .build()
        .unwrap()
}

pub async fn put_object(
    client: &AmazonS3,
    key: &str,
    content: impl Into<Bytes>,
    mode: PutMode,
) -> object_store::Result<PutResult> {
    client.put_opts(&Path::parse(key)?, content.into().into(), mode.into()).await
}

pub async fn create_object(
    client: &AmazonS3,
    key: &str,
    content: impl Into<Bytes>,
) -> object_store::Result<PutResult> {
    put_object(client, key, content, PutMode::Create).await
}

pub async fn get_object(client: &AmazonS3, key: &str) -> object_store::Result<Bytes> {
    client.get(&Path::parse(key)?).await?.bytes().await
}

pub async fn list_keys(client: &AmazonS3, prefix: &str) -> Vec<String> {
    let objects = client.list(Some(&prefix.into()));
    objects.map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
}

/// Races writers for `key`, first to create it and then to update it, and expects one winner each.
pub async fn assert_single_winners(clients: &[AmazonS3], key: &str) {
    let mut mode = PutMode::Create;
    for round in 0..2 {
        let writes = (0..16).map(|index| {
            put_object(
                &clients[index % clients.len()],
                key,
                format!("{round}-{index}"),
                mode.clone(),
            )
        });
        let mut winners = Vec::new();
        for (index, result) in join_all(writes).await.into_iter().enumerate() {
            match result {
                Ok(result) => winners.push((index, result)),
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {}
                Err(error) => panic!("unexpected error: {error}"),
            }
        }
        assert_eq!(winners.len(), 1, "key {key}, round {round}");
        let (index, result) = winners.remove(0);
        for client in clients {
            assert_eq!(get_object(client, key).await.unwrap(), format!("{round}-{index}"));
        }
        mode = PutMode::Update(result.into());
    }
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition did not hold within 30 s");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
