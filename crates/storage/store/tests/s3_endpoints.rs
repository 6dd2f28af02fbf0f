//! Endpoints that are right by the specifications, and unlike the test store.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::{StatusCode, Uri};
use bytes::Bytes;
use flotilla_store::{
    PutCondition, PutOutcome, S3Credentials, S3Settings, StoreBackend, StoreError,
    create_s3_backends, try_put_if,
};
use futures::stream;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

fn create_backend(store_url: &str, endpoint: String) -> Arc<dyn StoreBackend> {
    let credentials = S3Credentials::Static {
        access_key_id: "test".into(),
        secret_access_key: "secret-key".into(),
        session_token: None,
    };
    let settings = S3Settings::new(Some(endpoint), None, credentials);
    create_s3_backends(store_url, &settings).unwrap().background
}

async fn connect_router(store_url: &str, router: Router) -> Arc<dyn StoreBackend> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    create_backend(store_url, endpoint)
}

#[tokio::test]
async fn chunked_object_is_read_only_if_it_is_complete() {
    let send_chunks = async |uri: Uri| {
        let last_chunk =
            if uri.path().ends_with("whole") { Ok("b") } else { Err("the proxy has failed") };
        Body::from_stream(stream::iter([Ok("a"), last_chunk]))
    };
    let backend = connect_router("s3://bucket", Router::new().fallback(send_chunks)).await;
    assert_eq!(backend.get("whole", None).await.unwrap().bytes, "ab");
    assert!(backend.get("cut", None).await.is_err());
}

#[tokio::test]
async fn directory_bucket_behind_an_endpoint_gets_no_start_after() {
    let list_objects = async |uri: Uri| match uri.query().unwrap().contains("start-after") {
        true => Err(StatusCode::NOT_IMPLEMENTED),
        false => Ok("<ListBucketResult><IsTruncated>false</IsTruncated>\
            <Contents><Key>log/2</Key><Size>1</Size></Contents>\
            <Contents><Key>log/1</Key><Size>1</Size></Contents></ListBucketResult>"),
    };
    let backend = connect_router("s3://log--az1--x-s3", Router::new().fallback(list_objects)).await;
    let entries = backend.list_after("log/", "log/1").await.unwrap();
    assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.key)), ["log/2"]);
}

/// A start gives up on a misconfigured store after eight attempts, and waits for one that does not answer.
#[tokio::test]
async fn silent_tls_handshake_is_no_misconfiguration() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backend =
        create_backend("s3://bucket", format!("https://{}", listener.local_addr().unwrap()));
    let error = backend.get("key", None).await.unwrap_err();
    assert!(matches!(error, StoreError::Unanswered(_)), "{error:?}");
}

/// Each handshake costs a small store as much as ten requests, so a burst of them keeps it overloaded.
#[tokio::test]
async fn slow_store_gets_a_bounded_number_of_handshakes() {
    const REQUEST_COUNT: usize = 120;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backend =
        create_backend("s3://bucket", format!("https://{}", listener.local_addr().unwrap()));
    let mut sockets = Vec::new();
    let accept_connections = async {
        loop {
            sockets.push(listener.accept().await.unwrap());
        }
    };
    let requests = (0..REQUEST_COUNT).map(|_| Box::pin(backend.get("key", None)));
    tokio::select! {
        biased;
        () = accept_connections => {}
        _ = futures::future::select_all(requests) => {}
    }
    assert!(sockets.len() < REQUEST_COUNT / 2, "{} handshakes", sockets.len());
}

/// As MinIO's close does, this one arrives after the client could have sent its next request.
#[tokio::test]
async fn rejection_is_settled_although_the_store_closes_its_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backend =
        create_backend("s3://bucket", format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async move {
        loop {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            tokio::spawn(async move {
                let mut head = String::new();
                while !head.ends_with("\r\n\r\n") && socket.read_line(&mut head).await? > 0 {}
                let status =
                    if head.starts_with("PUT") { "412 Precondition Failed" } else { "200 OK" };
                let response =
                    format!("HTTP/1.1 {status}\r\ncontent-length: 5\r\netag: a\r\n\r\nother");
                socket.write_all(response.as_bytes()).await?;
                socket.read_u8().await
            });
        }
    });
    let outcome = try_put_if(&*backend, "key", Bytes::new(), PutCondition::Absent).await.unwrap();
    assert!(matches!(outcome, PutOutcome::Superseded(Some(object)) if object.bytes == "other"));
}
