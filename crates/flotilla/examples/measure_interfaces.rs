//! Measures a node's processor time per request for each interface, with and without TLS.
//!
//! `cargo run --example measure_interfaces -- target/release/flotilla`

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_testkit::{ADMIN_TOKEN, Cluster, ClusterConfig, wait_until};
use futures::future::try_join_all;
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, rustls};
use tokio_tungstenite::tungstenite::Message;

/// Each has its own database, and one request in flight.
const CONNECTION_COUNT: usize = 64;
/// The interfaces take turns, so that they share any noise.
const ROUND_COUNT: usize = 3;
const SCHEMA: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, label TEXT);
    CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT);
    WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 1000)
    INSERT INTO items SELECT id, hex(randomblob(32)) FROM ids";

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}
type Socket = BufReader<Box<dyn Stream>>;

#[derive(Clone, Copy, Debug)]
enum Interface {
    Pipeline,
    Cursor,
    WebSocket,
    WebSocketCursor,
}

#[derive(Clone)]
struct Target {
    address: SocketAddr,
    connector: Option<TlsConnector>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let binary =
        std::env::args().nth(1).context("the first argument must be the flotilla binary")?;
    for uses_tls in [false, true] {
        let directory = tempfile::tempdir()?;
        let (mut config, mut connector) = (ClusterConfig::new_small(&binary, 1), None);
        if uses_tls {
            let key = rcgen::generate_simple_self_signed(["node".to_owned()])?;
            for (flag, text) in
                [("--tls-cert", key.cert.pem()), ("--tls-key", key.signing_key.serialize_pem())]
            {
                let path = directory.path().join(flag);
                std::fs::write(&path, text)?;
                config = config.with_node_flag(flag, &path.to_string_lossy());
            }
            let mut roots = rustls::RootCertStore::empty();
            roots.add(key.cert.der().clone())?;
            let tls = rustls::ClientConfig::builder_with_provider(Arc::new(
                rustls::crypto::aws_lc_rs::default_provider(),
            ))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
            connector = Some(TlsConnector::from(Arc::new(tls.with_no_client_auth())));
        }
        let cluster = Cluster::start_store(config).await?;
        let node = cluster.add_node().await?;
        let target = Target { address: node.client_address, connector };
        try_join_all((0..CONNECTION_COUNT).map(|index| target.create_database(index))).await?;
        measure_node(&target, node.get_pid().context("the node has exited")?).await?;
    }
    Ok(())
}

async fn measure_node(target: &Target, pid: u32) -> Result<()> {
    use Interface::{Cursor, Pipeline, WebSocket, WebSocketCursor};
    let write = "REPLACE INTO documents VALUES (1, hex(randomblob(8)) || ?)";
    let arguments = json!([{"type": "text", "value": "x".repeat(4000)}]);
    for (name, request_count, statement) in [
        ("read 1 row", 60, json!({"sql": "SELECT * FROM items WHERE id = 7"})),
        ("write 4 KB", 40, json!({"sql": write, "args": arguments})),
        ("read 1,000 rows", 8, json!({"sql": "SELECT * FROM items"})),
    ] {
        let mut results = [Pipeline, Cursor, WebSocket, WebSocketCursor].map(|key| (key, 0));
        for _ in 0..ROUND_COUNT {
            for (interface, time_us) in &mut results {
                let sockets = (0..CONNECTION_COUNT).map(|_| target.connect_socket());
                let sockets = try_join_all(sockets).await?.into_iter().enumerate();
                let start_time = read_processor_time(pid)?;
                let clients = sockets.map(|(index, socket)| {
                    let statement = statement.clone();
                    tokio::spawn(run_client(socket, *interface, index, statement, request_count))
                });
                try_join_all(clients).await?.into_iter().collect::<Result<()>>()?;
                let time = read_processor_time(pid)? - start_time;
                *time_us +=
                    time.as_micros() as usize / (ROUND_COUNT * CONNECTION_COUNT * request_count);
            }
        }
        println!("TLS {}, {name}, in µs: {results:?}", target.connector.is_some());
    }
    Ok(())
}

fn read_processor_time(pid: u32) -> Result<Duration> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = status.rsplit(") ").next().unwrap_or_default().split(' ');
    let tick_count = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    Ok(Duration::from_millis(10 * tick_count))
}

impl Target {
    async fn connect_socket(&self) -> Result<Socket> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        Ok(BufReader::new(match &self.connector {
            Some(connector) => Box::new(connector.connect("node".try_into()?, socket).await?),
            None => Box::new(socket),
        }))
    }

    async fn create_database(&self, index: usize) -> Result<()> {
        let mut socket = wait_until("the node listens", || self.connect_socket()).await?;
        post_json(&mut socket, &format!("/v1/namespaces/app{index}/create"), "{}").await?;
        let body = json!({"requests": [{"type": "sequence", "sql": SCHEMA}, {"type": "close"}]});
        post_json(&mut socket, &format!("/db/app{index}/v3/pipeline"), &body.to_string()).await
    }
}

/// Sends `statement` as the stock clients do, on a new stream each time.
async fn run_client(
    mut socket: Socket,
    interface: Interface,
    index: usize,
    statement: Value,
    request_count: usize,
) -> Result<()> {
    let batch = json!({"steps": [{"stmt": statement}]});
    let execute = json!({"type": "execute", "stream_id": 1, "stmt": statement});
    let mut requests = match interface {
        Interface::Pipeline | Interface::Cursor => {
            let (path, body) = match interface {
                Interface::Cursor => ("cursor", json!({"batch": batch})),
                _ => ("pipeline", json!({"requests": [execute, {"type": "close"}]})),
            };
            let (path, body) = (format!("/db/app{index}/v3/{path}"), body.to_string());
            for _ in 0..request_count {
                post_json(&mut socket, &path, &body).await?;
            }
            return Ok(());
        }
        Interface::WebSocket => vec![execute],
        Interface::WebSocketCursor => vec![
            json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch}),
            json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 2000}),
            json!({"type": "close_cursor", "cursor_id": 1}),
        ],
    };
    requests.insert(0, json!({"type": "open_stream", "stream_id": 1}));
    requests.push(json!({"type": "close_stream", "stream_id": 1}));
    let wrap = |request| json!({"type": "request", "request_id": 1, "request": request});
    let messages: Vec<_> =
        requests.iter().map(|body| Message::text(wrap(body).to_string())).collect();
    let hello = [Message::text(json!({"type": "hello", "jwt": ADMIN_TOKEN}).to_string())];
    let url = format!("ws://node/db/app{index}/");
    let (mut socket, _) = tokio_tungstenite::client_async(url, socket).await?;
    for messages in
        [&hello[..]].into_iter().chain(std::iter::repeat_n(&messages[..], request_count))
    {
        socket.send_all(&mut futures::stream::iter(messages.iter().cloned().map(Ok))).await?;
        for _ in messages {
            check_response(socket.next().await.context("the socket has closed")??.to_text()?)?;
        }
    }
    Ok(())
}

async fn post_json(socket: &mut Socket, path: &str, body: &str) -> Result<()> {
    let request = format!(
        "POST {path} HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(request.as_bytes()).await?;
    socket.flush().await?;
    let mut head = String::new();
    while socket.read_line(&mut head).await? > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut response = vec![0; length.context("the response has no length")?.parse()?];
    socket.read_exact(&mut response).await?;
    check_response(str::from_utf8(&response)?)
}

fn check_response(text: &str) -> Result<()> {
    ensure!(!text.contains("error\""), "the request failed: {text:.500}");
    Ok(())
}
