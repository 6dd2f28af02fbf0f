//! Measures the nodes' processor time and the latency of each interface, with and without TLS. Requests have a
//! database's token and the headers and bodies of the stock clients, and two of three are forwarded.
//!
//! `cargo run --example measure_interfaces -- target/release/flotilla`

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use flotilla_testkit::{ADMIN_TOKEN, Cluster, ClusterConfig, wait_until};
use futures::future::try_join_all;
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, rustls};
use tokio_tungstenite::tungstenite::Message;

const NODE_COUNT: usize = 3;
/// Each has its own database, and one request in flight.
const CONNECTION_COUNT: usize = 192;
/// The interfaces take turns, so that they share any noise.
const ROUND_COUNT: usize = 4;
const REQUESTS_PER_ROUND: usize = 20;
const SCHEMA: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, label TEXT);
    CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT);
    WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 1000)
    INSERT INTO items SELECT id, hex(randomblob(32)) FROM ids";
/// Those of Node.js's `fetch`.
const HEADERS: &str = "host: node\r\nconnection: keep-alive\r\ncontent-type: application/json\r\naccept: */*\r\n\
    accept-language: *\r\nsec-fetch-mode: cors\r\nuser-agent: node\r\naccept-encoding: gzip, deflate\r\n";

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}
type Socket = BufReader<Box<dyn Stream>>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interface {
    /// As `@libsql/client`.
    Pipeline,
    /// With the body in a write of its own, as Python's `http.client`.
    SplitPipeline,
    /// As `@tursodatabase/serverless`. `flotilla_db` also sends each statement as a cursor.
    Cursor,
    WebSocket,
    WebSocketCursor,
}

#[derive(Clone)]
struct Database {
    name: String,
    token: String,
    /// That of the node which gets its requests.
    address: SocketAddr,
    connector: Option<TlsConnector>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let binary =
        std::env::args().nth(1).context("the first argument must be the flotilla binary")?;
    println!("TLS    request  interface        node µs  p50 ms  p99 ms");
    for uses_tls in [false, true] {
        let directory = tempfile::tempdir()?;
        let (mut config, mut connector) = (ClusterConfig::new(&binary, NODE_COUNT), None);
        config.store_flags = vec!["--latency=standard".to_owned()];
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
        let nodes = try_join_all((0..NODE_COUNT).map(|_| cluster.add_node())).await?;
        let databases = (0..CONNECTION_COUNT).map(|index| {
            Database::create(index, nodes[index % NODE_COUNT].client_address, connector.clone())
        });
        let databases = try_join_all(databases).await?;
        let pids: Option<Vec<_>> = nodes.iter().map(|node| node.get_pid()).collect();
        measure_interfaces(&databases, &pids.context("a node has exited")?).await?;
    }
    Ok(())
}

async fn measure_interfaces(databases: &[Database], pids: &[u32]) -> Result<()> {
    use Interface::{Cursor, Pipeline, SplitPipeline, WebSocket, WebSocketCursor};
    let read_total_time = || pids.iter().map(read_processor_time).sum::<Result<Duration>>();
    for (name, sql, argument) in [
        ("read", "SELECT * FROM items WHERE id = ?", json!({"type": "integer", "value": "7"})),
        (
            "commit",
            "REPLACE INTO documents VALUES (1, hex(randomblob(8)) || ?)",
            json!({"type": "text", "value": "x".repeat(4000)}),
        ),
    ] {
        let statement =
            json!({"sql": sql, "args": [argument], "named_args": [], "want_rows": true});
        let mut results = [Pipeline, SplitPipeline, Cursor, WebSocket, WebSocketCursor]
            .map(|interface| (interface, Duration::ZERO, Vec::new()));
        // The first round warms the caches, and is not counted.
        for round_index in 0..=ROUND_COUNT {
            for (interface, total_time, latencies) in &mut results {
                let sockets = try_join_all(databases.iter().map(Database::connect_socket)).await?;
                let start_time = read_total_time()?;
                let clients = databases.iter().zip(sockets).map(|(database, socket)| {
                    tokio::spawn(database.clone().run_client(socket, *interface, statement.clone()))
                });
                let samples =
                    try_join_all(clients).await?.into_iter().collect::<Result<Vec<_>>>()?;
                if round_index > 0 {
                    *total_time += read_total_time()? - start_time;
                    latencies.extend(samples.concat());
                }
            }
        }
        for (interface, total_time, mut latencies) in results {
            latencies.sort();
            let [p50, p99] = [50, 99]
                .map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
            let (uses_tls, interface) =
                (databases[0].connector.is_some(), format!("{interface:?}"));
            let time_us = total_time.as_micros() as usize / latencies.len();
            println!("{uses_tls:<7}{name:<9}{interface:<16}{time_us:>8}{p50:>8.1}{p99:>8.1}");
        }
    }
    Ok(())
}

fn read_processor_time(pid: &u32) -> Result<Duration> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = status.rsplit(") ").next().unwrap_or_default().split(' ');
    let tick_count = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    Ok(Duration::from_millis(10 * tick_count))
}

impl Database {
    async fn create(
        index: usize,
        address: SocketAddr,
        connector: Option<TlsConnector>,
    ) -> Result<Self> {
        let admin =
            Self { name: format!("app{index}"), token: ADMIN_TOKEN.to_owned(), address, connector };
        let mut socket = wait_until("the node listens", || admin.connect_socket()).await?;
        let mut post = async |path: String, body: Value| {
            admin.post_json(&mut socket, &path, &body.to_string(), false).await
        };
        let name = &admin.name;
        post(format!("/v1/namespaces/{name}/create"), json!({})).await?;
        let body = json!({"requests": [{"type": "sequence", "sql": SCHEMA}, {"type": "close"}]});
        post(format!("/db/{name}/v3/pipeline"), body).await?;
        let response =
            post(format!("/v1/namespaces/{name}/tokens"), json!({"access": "rw"})).await?;
        let response: Value = serde_json::from_slice(&response)?;
        let token = response["token"].as_str().context("the response has no token")?.to_owned();
        Ok(Self { token, ..admin })
    }

    async fn connect_socket(&self) -> Result<Socket> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        Ok(BufReader::new(match &self.connector {
            Some(connector) => Box::new(connector.connect("node".try_into()?, socket).await?),
            None => Box::new(socket),
        }))
    }

    /// Sends `statement` on a new stream each time, and returns the latencies.
    async fn run_client(
        self,
        mut socket: Socket,
        interface: Interface,
        statement: Value,
    ) -> Result<Vec<Duration>> {
        let execute = json!({"type": "execute", "stream_id": 1, "stmt": statement});
        let (route, body) = match interface {
            Interface::Pipeline | Interface::SplitPipeline => {
                ("v2/pipeline", json!({"requests": [execute, {"type": "close"}]}).to_string())
            }
            // The server recognizes this client by the order of the fields.
            Interface::Cursor => (
                "v3/cursor",
                format!(
                    r#"{{"baton":null,"batch":{{"steps":[{{"stmt":{{"sql":{},"args":{},"named_args":[],"want_rows":true}}}},{{"stmt":{{"sql":"SELECT 1","args":[],"named_args":[],"want_rows":false}},"condition":{{"type":"is_autocommit"}}}}]}}}}"#,
                    statement["sql"], statement["args"]
                ),
            ),
            Interface::WebSocket => return self.run_websocket(socket, &[execute]).await,
            Interface::WebSocketCursor => {
                let batch = json!({"steps": [{"stmt": statement}]});
                let requests = [
                    json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch}),
                    json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 2000}),
                    json!({"type": "close_cursor", "cursor_id": 1}),
                ];
                return self.run_websocket(socket, &requests).await;
            }
        };
        let (path, mut latencies) = (format!("/db/{}/{route}", self.name), Vec::new());
        for _ in 0..REQUESTS_PER_ROUND {
            let start_time = Instant::now();
            self.post_json(&mut socket, &path, &body, interface == Interface::SplitPipeline)
                .await?;
            latencies.push(start_time.elapsed());
        }
        Ok(latencies)
    }

    async fn run_websocket(&self, socket: Socket, requests: &[Value]) -> Result<Vec<Duration>> {
        let [open, close] =
            ["open_stream", "close_stream"].map(|name| [json!({"type": name, "stream_id": 1})]);
        let wrap = |request| json!({"type": "request", "request_id": 1, "request": request});
        let requests = open.iter().chain(requests).chain(&close);
        let messages: Vec<_> = requests.map(|body| Message::text(wrap(body).to_string())).collect();
        let hello = [Message::text(json!({"type": "hello", "jwt": self.token}).to_string())];
        let url = format!("ws://node/db/{}/", self.name);
        let ((mut socket, _), mut latencies) =
            (tokio_tungstenite::client_async(url, socket).await?, Vec::new());
        for messages in
            [&hello[..]].into_iter().chain(std::iter::repeat_n(&messages[..], REQUESTS_PER_ROUND))
        {
            let start_time = Instant::now();
            socket.send_all(&mut futures::stream::iter(messages.iter().cloned().map(Ok))).await?;
            for _ in messages {
                check_response(socket.next().await.context("the socket has closed")??.to_text()?)?;
            }
            latencies.push(start_time.elapsed());
        }
        Ok(latencies.split_off(1))
    }

    async fn post_json(
        &self,
        socket: &mut Socket,
        path: &str,
        body: &str,
        is_split: bool,
    ) -> Result<Vec<u8>> {
        let request = format!(
            "POST {path} HTTP/1.1\r\n{HEADERS}authorization: Bearer {}\r\ncontent-length: {}\r\n\r\n{body}",
            self.token,
            body.len()
        );
        let (start, rest) = request.split_at(if is_split { request.len() - body.len() } else { 0 });
        for part in [start, rest] {
            socket.write_all(part.as_bytes()).await?;
            socket.flush().await?;
        }
        let mut head = String::new();
        while socket.read_line(&mut head).await? > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut response = vec![0; length.context("the response has no length")?.parse()?];
        socket.read_exact(&mut response).await?;
        check_response(str::from_utf8(&response)?)?;
        Ok(response)
    }
}

fn check_response(text: &str) -> Result<()> {
    ensure!(!text.contains("error\""), "the request failed: {text:.500}");
    Ok(())
}
