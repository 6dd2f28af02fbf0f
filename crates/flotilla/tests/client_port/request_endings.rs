//! Every route of `docs/openapi.yaml`, with every way in which a request can end before its response does.
//!
//! All requests run at once, and their clients read nothing. After the ending, no thread and no permit may be left.
//! Once the clients have disconnected too, all pools must be idle.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use flotilla_testkit::{ADMIN_TOKEN, Client, Cluster, Node, build_pipeline, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use futures::future::{join, join_all};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use crate::socket::{Socket, build_execute};
use crate::{configure_cluster, create_token};

/// The target is 5 s. This leaves a busy machine some time, and is half of the shortest timeout of these jobs.
const MAX_RELEASE_TIME: Duration = Duration::from_secs(30);
/// The longest is that of a client that reads nothing.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(62);
const THREADS_AND_PERMITS: [&str; 4] = [
    "flotilla_sql_slow_jobs",
    "flotilla_open_transfers",
    "flotilla_transfer_jobs",
    "flotilla_transfer_memory_bytes",
];
const POOLS: [&str; 6] = [
    "flotilla_client_buffer_bytes",
    "flotilla_client_connections",
    "flotilla_sql_memory_bytes",
    "flotilla_sql_scratch_bytes",
    "flotilla_sql_streaming_cursors",
    "flotilla_websocket_state_bytes",
];
/// Idle connections stay. Each running statement here holds more.
const IDLE_SQL_BYTES: f64 = 6e6;
const ENDLESS_QUERY: &str = "SELECT count(*) FROM generate_series(1, 9000000000000000) \
    WHERE value > length((SELECT randomblob(8000000)))";
const ENDLESS_ROWS: &str = "SELECT zeroblob(1000) FROM generate_series(1, 9000000000000000)";
const FILL_TABLE: &str = "INSERT INTO t SELECT zeroblob(100000) FROM generate_series(1, 500)";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Disconnect,
    Timeout,
    Cancel,
    Revocation,
    Deletion,
    EntryDeath,
}

/// What keeps a request from its end.
#[derive(Clone, Copy)]
enum Load {
    /// Its statement computes. The argument builds the body.
    Statement(fn(&str) -> Value),
    /// The same, and a statement whose rows stream.
    Cursor,
    /// Both, over a WebSocket.
    Socket,
    /// Its response has 50 MB. The argument is the database.
    Download(&'static str),
    /// It needs the admin token, and its uploads to the store wait. The arguments are the database and the body.
    Copy(&'static str, &'static str),
    /// It ends after one short step, so only its body can be late.
    Body,
}

fn build_cursor(sql: &str) -> Value {
    json!({"batch": {"steps": [{"stmt": {"sql": sql}}]}})
}

/// A new route must be added here.
fn get_load(method: &str, path: &str) -> Load {
    let route = path.trim_start_matches("/db/{name}").trim_start_matches("/v1/namespaces/{name}");
    match (method, route) {
        ("POST", "/v2/pipeline" | "/v3/pipeline") => Load::Statement(|sql| build_pipeline(&[sql])),
        ("POST", "/v1/execute") => Load::Statement(|sql| json!({"stmt": {"sql": sql}})),
        ("POST", "/v1/batch") => Load::Statement(build_cursor),
        ("POST", "/v3/cursor") => Load::Cursor,
        ("GET", "" | "/") if !path.starts_with("/v1/") => Load::Socket,
        ("GET", "/dump") => Load::Download("dumped"),
        ("GET", "/export") => Load::Download("exported"),
        ("POST", "/pull-updates")
        | ("GET", "/export/{generation}" | "/sync/{generation}/{start}/{end}") => {
            Load::Download("pulled")
        }
        ("POST", "/fork/{target}") => Load::Copy("source", "{}"),
        ("POST", "/restore") => Load::Copy("restored", r#"{"source": "source"}"#),
        ("POST", "/undelete") => Load::Copy("deleted", "{}"),
        ("GET", "" | "/usage" | "/v1/namespaces" | "/v1/status" | "/v1/top")
        | ("GET", "/health" | "/metrics" | "/version" | "/info" | "/v1" | "/v2" | "/v3")
        | ("POST", "/create" | "/config" | "/tokens" | "/tokens/revoke" | "/cancel" | "/import")
        | ("POST", "/v1/drain" | "/sync/{generation}/{start}/{end}")
        | ("DELETE", "")
        | ("OPTIONS", _) => Load::Body,
        _ => panic!("{method} {path} has no load in this test"),
    }
}

fn list_routes() -> Vec<(String, String, Load)> {
    let document: Value =
        serde_saphyr::from_str(include_str!("../../../../docs/openapi.yaml")).unwrap();
    let mut routes = Vec::new();
    for (path, item) in document["paths"].as_object().unwrap() {
        for method in item.as_object().unwrap().keys().filter(|key| *key != "parameters") {
            let method = method.to_uppercase();
            routes.push((method.clone(), path.clone(), get_load(&method, path)));
        }
    }
    routes
}

struct Fixture {
    cluster: Cluster,
    entry: std::sync::Arc<Node>,
    ending: Ending,
    /// By database.
    tokens: BTreeMap<String, String>,
    /// That of the database `pulled`, from before its rows.
    generation: String,
    tenant_connections: Vec<TcpStream>,
    sockets: Vec<Socket>,
    /// Only their clients, their nodes and their timeouts can end these.
    admin_connections: Vec<TcpStream>,
    job_count: usize,
    transfer_count: usize,
}

/// Its connections close when it is dropped.
fn connect_admin(node: &Node) -> Client {
    Client::new(node.client.get_url().to_owned(), Some(ADMIN_TOKEN))
}

impl Fixture {
    async fn create_database(&mut self, name: &str, statements: &[&str]) {
        if self.tokens.contains_key(name) {
            return;
        }
        let admin = connect_admin(&self.entry);
        admin.create_database(name).await.unwrap();
        admin.execute_sql(name, &[&["CREATE TABLE t(x)"], statements].concat()).await.unwrap();
        if self.ending == Ending::Timeout && statements.is_empty() {
            let (path, body) =
                (format!("/v1/namespaces/{name}/config"), json!({"statement_timeout_ms": 1000}));
            admin.post_json(&path, &body).await.unwrap().require_success().unwrap();
        }
        let token = create_token(&admin, name, json!({"access": "rw"})).await;
        self.tokens.insert(name.to_owned(), token);
    }

    /// `missing_bytes` of the body never arrive.
    async fn send_request(
        &self,
        (method, path): (&str, &str),
        name: &str,
        token: &str,
        body: &str,
        missing_bytes: usize,
    ) -> TcpStream {
        let path = path.replace("{name}", name).replace("{target}", "forked");
        let path = path.replace("{generation}", &self.generation);
        let path = path.replace("{start}", "1").replace("{end}", "1000000");
        let length = body.len() + missing_bytes;
        let request = format!(
            "{method} {path} HTTP/1.1\r\nhost: a\r\nx-namespace: {name}\r\n\
             authorization: Bearer {token}\r\ncontent-length: {length}\r\n\r\n{body}"
        );
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut stream = socket.connect(self.entry.client_address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    async fn send_as_tenant(&mut self, route: (&str, &str), name: &str, body: &str) {
        let stream = self.send_request(route, name, &self.tokens[name], body, 0).await;
        self.tenant_connections.push(stream);
    }

    async fn start_tenant_request(&mut self, index: usize, route: (&str, &str), load: Load) {
        let name = format!("app-{index}");
        // A write whose client has left still gets its statement timeout.
        let sql = match self.ending {
            Ending::Disconnect | Ending::EntryDeath => ENDLESS_QUERY.to_owned(),
            _ if index.is_multiple_of(2) => ENDLESS_QUERY.to_owned(),
            _ => format!("INSERT INTO t {ENDLESS_QUERY}"),
        };
        let mut rows = build_cursor(ENDLESS_ROWS);
        if self.ending == Ending::Timeout {
            // Outside a transaction, a cursor's reader may pause for an hour.
            rows["batch"]["steps"]
                .as_array_mut()
                .unwrap()
                .insert(0, json!({"stmt": {"sql": "BEGIN"}}));
        }
        match load {
            Load::Statement(build_body) => {
                self.create_database(&name, &[]).await;
                self.send_as_tenant(route, &name, &build_body(&sql).to_string()).await;
                self.job_count += 1;
            }
            Load::Cursor => {
                self.create_database(&name, &[]).await;
                for body in [rows, build_cursor(&sql)] {
                    self.send_as_tenant(route, &name, &body.to_string()).await;
                }
                self.job_count += 2;
            }
            Load::Socket => {
                let name = if route.1 == "/" { "app" } else { &name };
                self.create_database(name, &[]).await;
                let path = route.1.replace("{name}", name);
                let socket = Socket::connect(&self.entry.client, &path, "hrana3").await;
                let mut socket = socket.open_streams(&self.tokens[name]).await;
                let batch = &rows["batch"];
                let cursor =
                    json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
                socket.send_request(cursor).await;
                socket.send_request(build_execute(2, &sql)).await;
                self.sockets.push(socket);
                self.job_count += 2;
            }
            // A second export of a database would wait for the first, and then take another timeout.
            Load::Download("dumped") if self.ending == Ending::Timeout && route.1 == "/dump" => {}
            Load::Download(name) => {
                self.send_as_tenant(route, name, "").await;
                self.transfer_count += usize::from(route.1 != "/dump");
                self.job_count += usize::from(route.1 == "/db/{name}/dump");
            }
            Load::Copy(..) | Load::Body => {}
        }
    }

    async fn read_gauges(&self) -> BTreeMap<(usize, &'static str), f64> {
        let mut values = BTreeMap::new();
        for node in self.cluster.get_started_nodes() {
            let metrics = connect_admin(&node).get_metrics().await.unwrap();
            for name in THREADS_AND_PERMITS.into_iter().chain(POOLS) {
                values.insert((node.index, name), metrics.get_value(name));
            }
        }
        values
    }

    async fn wait_for_sum(&self, name: &str, min_count: usize) {
        let check_sum = || async {
            let values = self.read_gauges().await;
            let sum: f64 = values.iter().filter(|(key, _)| key.1 == name).map(|(_, v)| v).sum();
            anyhow::ensure!(sum >= min_count as f64, "{values:?}");
            Ok(())
        };
        wait_until(&format!("{name} is {min_count}"), check_sum).await.unwrap();
    }

    async fn wait_until_idle(
        &self,
        names: &[&str],
        idle_values: &BTreeMap<(usize, &str), f64>,
        timeout: Duration,
    ) {
        let start_time = Instant::now();
        loop {
            // The nodes update some gauges only once a second.
            tokio::time::sleep(Duration::from_millis(250)).await;
            let mut excess = self.read_gauges().await;
            excess.retain(|key, value| {
                let margin =
                    if key.1 == "flotilla_sql_memory_bytes" { IDLE_SQL_BYTES } else { 0.0 };
                names.contains(&key.1) && *value > idle_values[key] + margin
            });
            let (time, ending, entry) = (start_time.elapsed(), self.ending, self.entry.index);
            if excess.is_empty() {
                return println!("{ending:?} at node {entry}: {names:?} are idle after {time:?}");
            }
            assert!(time < timeout, "{time:?} after {ending:?} at node {entry}: {excess:?}");
        }
    }

    async fn apply_ending(&mut self) {
        let (method, route) = match self.ending {
            Ending::Disconnect => return self.disconnect_tenants(),
            Ending::EntryDeath => return self.entry.kill(),
            Ending::Timeout => return,
            Ending::Cancel => ("POST", "/cancel"),
            Ending::Revocation => ("POST", "/tokens/revoke"),
            Ending::Deletion => ("DELETE", ""),
        };
        let admin = &connect_admin(&self.entry);
        let requests = self.tokens.keys().filter(|name| *name != "deleted").map(async |name| {
            let path = format!("/v1/namespaces/{name}{route}");
            admin.send_request(method, &path, &[], "").await.unwrap().require_success().unwrap();
        });
        join_all(requests).await;
    }

    fn disconnect_tenants(&mut self) {
        self.tenant_connections.clear();
        self.sockets.clear();
    }
}

async fn check_ending(ending: Ending, is_forwarded: bool) {
    let config = configure_cluster(if is_forwarded { 3 } else { 1 })
        .with_node_flag("--shard-count", "1")
        .with_node_flag("--core-count", "2")
        .with_node_flag("--statement-timeout", "10m")
        .with_node_flag(
            "--transaction-timeout",
            if ending == Ending::Timeout { "5s" } else { "10m" },
        )
        .with_node_flag("--request-timeout", "20m");
    let cluster = Cluster::start(config).await.unwrap();
    let mut fixture = Fixture {
        entry: cluster.get_node(0),
        cluster,
        ending,
        tokens: BTreeMap::new(),
        generation: String::new(),
        tenant_connections: Vec::new(),
        sockets: Vec::new(),
        admin_connections: Vec::new(),
        job_count: 0,
        transfer_count: 0,
    };
    fixture.create_database("pulled", &["SELECT 1"]).await;
    let info = connect_admin(&fixture.entry).get_json("/db/pulled/info").await.unwrap();
    fixture.generation = info["current_generation"].to_string();
    connect_admin(&fixture.entry).execute_sql("pulled", &[FILL_TABLE]).await.unwrap();
    for name in ["dumped", "exported", "source", "deleted"] {
        fixture.create_database(name, &[FILL_TABLE]).await;
    }
    fixture.create_database("restored", &[]).await;
    connect_admin(&fixture.entry).delete_database("deleted").await.unwrap();
    let owner = fixture.cluster.find_owner("source", 0).await.unwrap();
    let nodes = fixture.cluster.get_nodes();
    fixture.entry = nodes[(owner.index + usize::from(is_forwarded)) % nodes.len()].clone();
    let mut idle_values = fixture.read_gauges().await;
    idle_values.iter_mut().filter(|(key, _)| key.1 != POOLS[1]).for_each(|(_, value)| *value = 0.0);

    let routes = list_routes();
    for (index, (method, path, load)) in routes.iter().enumerate() {
        fixture.start_tenant_request(index, (method, path), *load).await;
    }
    fixture.wait_for_sum("flotilla_transfer_jobs", fixture.transfer_count).await;
    if ending != Ending::Timeout {
        fixture.wait_for_sum("flotilla_sql_slow_jobs", fixture.job_count).await;
    }
    let store = fixture.cluster.get_store().clone();
    let hold =
        Fault::new(FaultEffect::Hold).with_class(KeyClass::Layers).with_kind(RequestKind::Put);
    let hold = store.add_fault(hold).await.unwrap();
    for (method, path, load) in &routes {
        let (name, body, missing_bytes) = match *load {
            Load::Copy(name, body) => (name, body, 0),
            Load::Body => ("other", "{", 1000),
            _ => continue,
        };
        let stream =
            fixture.send_request((method, path), name, ADMIN_TOKEN, body, missing_bytes).await;
        fixture.admin_connections.push(stream);
    }
    // Three copies and the import.
    fixture.wait_for_sum("flotilla_transfer_jobs", fixture.transfer_count + 4).await;

    if !matches!(ending, Ending::Timeout | Ending::EntryDeath) {
        fixture.admin_connections.clear();
    }
    // A revocation waits for a snapshot.
    let release_uploads = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        store.remove_fault(hold).await.unwrap();
    };
    join(fixture.apply_ending(), release_uploads).await;
    let timeout = MAX_RELEASE_TIME + LONGEST_TIMEOUT * u32::from(ending == Ending::Timeout);
    fixture.wait_until_idle(&THREADS_AND_PERMITS, &idle_values, timeout).await;
    fixture.disconnect_tenants();
    fixture.admin_connections.clear();
    fixture.wait_until_idle(&POOLS, &idle_values, MAX_RELEASE_TIME).await;
}

async fn check_local_and_forwarded_requests(ending: Ending) {
    join(check_ending(ending, false), check_ending(ending, true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disconnect_frees_all_resources() {
    check_local_and_forwarded_requests(Ending::Disconnect).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn timeout_frees_all_resources() {
    check_local_and_forwarded_requests(Ending::Timeout).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_frees_all_resources() {
    check_local_and_forwarded_requests(Ending::Cancel).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_frees_all_resources() {
    check_local_and_forwarded_requests(Ending::Revocation).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_frees_all_resources() {
    check_local_and_forwarded_requests(Ending::Deletion).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn death_of_the_entry_node_frees_all_resources() {
    check_ending(Ending::EntryDeath, true).await;
}
