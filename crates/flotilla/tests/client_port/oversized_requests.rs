//! A response that precedes the end of its request's body.

use std::time::Duration;

use flotilla_testkit::{ADMIN_TOKEN, Cluster};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{configure_cluster, start_cluster};

/// Sends the whole request in chunks of 1 MB before it reads, like Python's `http.client`.
async fn send_request(socket: &mut TcpStream, token: &str, length: usize, chunk_delay: Duration) {
    let head = format!(
        "POST /db/app/v2/pipeline HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {length}\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    for chunk in vec![b' '; length].chunks(1_000_000) {
        socket.write_all(chunk).await.unwrap();
        tokio::time::sleep(chunk_delay).await;
    }
}

async fn read_response(socket: &mut TcpStream) -> String {
    let mut response = Vec::new();
    while !response.ends_with(b"}") {
        assert_ne!(socket.read_buf(&mut response).await.unwrap(), 0);
    }
    String::from_utf8(response).unwrap()
}

async fn connect_socket(cluster: &Cluster) -> TcpStream {
    TcpStream::connect(cluster.get_node(0).client_address).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn response_to_an_unread_body_announces_the_close_and_outlasts_the_upload() {
    let (cluster, _) = start_cluster(configure_cluster(1)).await;
    for (token, length, chunk_delay_ms, status) in [
        (ADMIN_TOKEN, 34_000_000, 0, 413),
        (ADMIN_TOKEN, 80_000_000, 40, 413),
        ("invalid", 2_000_000, 0, 401),
    ] {
        let mut socket = connect_socket(&cluster).await;
        send_request(&mut socket, token, length, Duration::from_millis(chunk_delay_ms)).await;
        let response = read_response(&mut socket).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{response}");
        assert!(response.contains("connection: close\r\n"), "{response}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_stays_open_after_an_error_whose_body_was_read() {
    let (cluster, _) = start_cluster(configure_cluster(1)).await;
    let mut socket = connect_socket(&cluster).await;
    for (token, status) in [("invalid", 401), (ADMIN_TOKEN, 400), ("invalid", 401)] {
        send_request(&mut socket, token, 100, Duration::ZERO).await;
        let response = read_response(&mut socket).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{response}");
        assert!(!response.contains("connection: close"), "{response}");
    }
}
