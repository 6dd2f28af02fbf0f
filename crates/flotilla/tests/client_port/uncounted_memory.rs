//! Input that made a node allocate memory which no pool counted.

use flotilla_testkit::{ADMIN_TOKEN, Cluster, wait_until};
use futures::{SinkExt, StreamExt};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;

use crate::socket::Socket;
use crate::{check_error, configure_cluster, count_items, start_cluster};

fn get_peak_bytes(cluster: &Cluster) -> u64 {
    cluster.get_node(0).read_peak_resident_bytes().unwrap()
}

/// Serde escapes U+007F with six bytes.
#[tokio::test(flavor = "multi_thread")]
async fn error_for_a_malformed_body_quotes_a_bounded_part_of_it() {
    const TEXT_BYTES: usize = 30 << 20;
    let text = format!("\"{}\"", "\x7f".repeat(TEXT_BYTES));
    for (route, template) in [
        ("v1/execute", "TEXT"),
        ("v2/pipeline", r#"{"baton":"a","requests":TEXT}"#),
        ("v3/cursor", r#"{"batch":{"steps":[{"stmt":{"sql_id":TEXT}}]}}"#),
        ("", r#"{"type":"request","request_id":TEXT}"#),
    ] {
        let (cluster, client) = start_cluster(configure_cluster(1)).await;
        let (body, initial_bytes) = (template.replace("TEXT", &text), get_peak_bytes(&cluster));
        if route.is_empty() {
            let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
            socket.stream.send(Message::text(body)).await.unwrap();
            assert!(matches!(socket.stream.next().await, Some(Ok(Message::Close(_)))));
        } else {
            let path = format!("/db/app/{route}");
            let response = client.send_request("POST", &path, &[], body).await.unwrap();
            let message = check_error(&response, 400, "BAD_REQUEST");
            assert!(message.len() < 1000, "{route}: {} bytes", message.len());
            assert!(message.contains("invalid type: string") && message.contains("expected"));
        }
        let added_bytes = get_peak_bytes(&cluster) - initial_bytes;
        assert!(added_bytes < 4 * TEXT_BYTES as u64, "{route}: {added_bytes} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_outside_the_budgets_hold_bounded_memory() {
    const CONNECTION_COUNT: usize = 8000;
    flotilla_system::reserve_descriptors();
    let padding = "x".repeat(62_000);
    let head = "POST /db/app/v3/pipeline HTTP/1.1\r\nhost: a\r\n";
    let token = format!("authorization: Bearer {}\r\n", flotilla_testkit::ADMIN_TOKEN);
    let spaces = " ".repeat(62_000);
    for input in [
        format!("{head}{token}x-padding:{spaces}x\r\ncontent-length: 9\r\n\r\n"),
        format!("POST /db/app/pull-updates HTTP/1.1\r\n{token}content-length: 9\r\n\r\n"),
        format!("{head}x-padding: {padding}"),
        format!("{head}x-padding: {padding}\r\ncontent-length: 1000000\r\n\r\n{padding}"),
    ] {
        let (cluster, client) = start_cluster(configure_cluster(1)).await;
        let (address, initial_bytes) =
            (cluster.get_node(0).client_address, get_peak_bytes(&cluster));
        let mut sockets = Vec::new();
        for _ in 0..CONNECTION_COUNT {
            sockets.push(TcpStream::connect(address).await.unwrap());
        }
        for sockets in sockets.chunks_mut(CONNECTION_COUNT / 20) {
            for socket in sockets {
                // The node may have closed it.
                drop(socket.write_all(input.as_bytes()).await);
            }
            // An evicted connection frees its buffers only when its task runs.
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        let check_connections = || async {
            let count = client.get_metrics().await?.get_value("flotilla_client_connections");
            anyhow::ensure!(count < CONNECTION_COUNT as f64 / 2.0);
            Ok(())
        };
        wait_until("the node has closed connections", check_connections).await.unwrap();
        let added_bytes = get_peak_bytes(&cluster) - initial_bytes;
        assert!(added_bytes < 600 << 20, "{added_bytes} bytes for {input:.90}");
        assert_eq!(count_items(&client).await, 0);
    }
}
