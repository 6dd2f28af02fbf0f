use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_peer::{
    Lane, MAX_MESSAGE_BYTES, Message, MessageHandler, PeerKey, TcpTransport, Transport,
    TransportError, serve_peers,
};
use flotilla_runtime::{Pool, Runtime};
use flotilla_system::SystemPlatform;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;

const SECRET: [u8; 32] = [7; 32];
const CLIENT_IP: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 9));
const LARGE_BYTES: usize = 3 << 20;

/// Acts on the request's header: `echo`, `hang`, `repeat COUNT` or `sleep MILLISECONDS`.
#[derive(Default)]
struct TestHandler {
    request_count: AtomicUsize,
    arrival: Notify,
}

#[async_trait]
impl MessageHandler for TestHandler {
    async fn handle_message(&self, request: Message) -> Message {
        self.request_count.fetch_add(1, SeqCst);
        self.arrival.notify_one();
        if request.header == "hang" {
            drop(request);
            return std::future::pending().await;
        }
        match str::from_utf8(&request.header).unwrap().split_once(' ') {
            Some(("repeat", count)) => {
                Message { body: request.body.repeat(count.parse().unwrap()).into(), ..request }
            }
            Some(("sleep", milliseconds)) => {
                tokio::time::sleep(Duration::from_millis(milliseconds.parse().unwrap())).await;
                request
            }
            _ => request,
        }
    }
}

struct Fixture {
    runtime: Runtime,
    server_runtime: Runtime,
    address: String,
    handler: Arc<TestHandler>,
    transport: TcpTransport,
}

impl Fixture {
    async fn call(&self, header: &str, body: impl Into<Bytes>) -> Result<Bytes, TransportError> {
        let header = Bytes::copy_from_slice(header.as_bytes());
        let request = Message { header: header.clone(), body: body.into() };
        let reply = self.transport.call(&self.address, Lane::Data, request).await?;
        assert_eq!(reply.header, header);
        Ok(reply.body)
    }

    /// Routes later calls through a proxy.
    async fn start_proxy(&mut self) -> Arc<Proxy> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_address = listener.local_addr().unwrap().to_string();
        let server_address = std::mem::replace(&mut self.address, proxy_address);
        let proxy = Arc::new(Proxy::default());
        let shared = proxy.clone();
        self.runtime.spawn(Pool::Log, async move {
            while let Ok((client, source)) = listener.accept().await {
                shared.source_ips.lock().push(source.ip());
                let server = TcpStream::connect(&server_address).await.unwrap();
                let ((client_input, client_output), (server_input, server_output)) =
                    (client.into_split(), server.into_split());
                tokio::spawn(shared.clone().forward_bytes(client_input, server_output));
                tokio::spawn(shared.clone().forward_bytes(server_input, client_output));
            }
        });
        proxy
    }
}

#[derive(Default)]
struct Proxy {
    /// A connection that sees traffic while this is set stays open and silent for ever.
    is_partitioned: AtomicBool,
    source_ips: Mutex<Vec<IpAddr>>,
    forwarded_bytes: Mutex<Vec<u8>>,
}

impl Proxy {
    async fn forward_bytes(
        self: Arc<Self>,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) -> std::io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = input.read(&mut buffer).await?;
            if self.is_partitioned.load(SeqCst) {
                std::future::pending::<()>().await;
            }
            if length == 0 {
                return Ok(());
            }
            self.forwarded_bytes.lock().extend_from_slice(&buffer[..length]);
            output.write_all(&buffer[..length]).await?;
        }
    }
}

fn run_test(test: impl AsyncFnOnce(Fixture)) {
    let platform = SystemPlatform::with_core_count(2).unwrap();
    let runtime = Runtime::new(platform.clone());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let fixture = Fixture {
        runtime: runtime.clone(),
        server_runtime: runtime.create_child(),
        address: listener.local_addr().unwrap().to_string(),
        handler: Arc::default(),
        transport: TcpTransport::new(runtime.clone(), &PeerKey::derive(&SECRET), CLIENT_IP),
    };
    let key = PeerKey::derive(&SECRET);
    serve_peers(&fixture.server_runtime, listener, &key, fixture.handler.clone()).unwrap();
    let test = runtime.run_with_timeout(Duration::from_secs(60), test(fixture));
    platform.run_main(test).expect("timeout");
    runtime.cancel();
}

fn assert_failed(result: Result<Bytes, TransportError>, expected_cause: &str) {
    match result.map(|body| body.len()) {
        Err(TransportError::Failed(cause)) => assert!(cause.contains(expected_cause), "{cause}"),
        other => panic!("expected Failed, got {other:?}"),
    }
}

#[test]
fn concurrent_calls_of_all_sizes_get_their_own_replies() {
    run_test(async |fixture| {
        let boundary = (128 << 10) - "echo".len();
        let lengths = [0, 1, 5000, 70_000, boundary, boundary + 1, 300_000];
        let calls = (0..700_usize).map(async |index| {
            let body = vec![index as u8; lengths[index % lengths.len()]];
            assert!(fixture.call("echo", body.clone()).await.unwrap() == body);
            let body = index.to_string();
            let expected = body.repeat(50_000);
            assert!(fixture.call("repeat 50000", body).await.unwrap() == expected);
        });
        join_all(calls).await;
        assert_eq!(fixture.handler.request_count.load(SeqCst), 1400);
    });
}

#[test]
fn size_limit_applies_to_requests_and_replies() {
    run_test(async |fixture| {
        let body = Bytes::from(vec![1; 128 << 20]);
        assert!(fixture.call("echo", body.clone()).await.unwrap() == body);
        assert_failed(fixture.call("echo", vec![0; MAX_MESSAGE_BYTES]).await, "exceeds the limit");
        let header = format!("repeat {MAX_MESSAGE_BYTES}");
        assert_failed(fixture.call(&header, "x").await, "exceeds the limit");
        assert_eq!(fixture.call("echo", "x").await.unwrap(), "x");
    });
}

#[test]
fn each_kind_of_traffic_has_one_encrypted_connection_from_the_listen_ip() {
    run_test(async |mut fixture| {
        let proxy = fixture.start_proxy().await;
        for reply in join_all((0..50).map(|_| fixture.call("echo", "plaintext"))).await {
            assert_eq!(reply.unwrap(), "plaintext");
        }
        assert_eq!(*proxy.source_ips.lock(), [CLIENT_IP]);
        assert!(!proxy.forwarded_bytes.lock().windows(9).any(|bytes| bytes == b"plaintext"));
        fixture.transport.call(&fixture.address, Lane::Control, Message::default()).await.unwrap();
        assert_eq!(*proxy.source_ips.lock(), [CLIENT_IP; 2]);
        fixture.call(&format!("repeat {LARGE_BYTES}"), "x").await.unwrap();
        assert_eq!(*proxy.source_ips.lock(), [CLIENT_IP; 3]);
        fixture.call("echo", vec![0; LARGE_BYTES]).await.unwrap();
        assert_eq!(*proxy.source_ips.lock(), [CLIENT_IP; 3]);
    });
}

#[test]
fn host_names_resolve() {
    run_test(async |mut fixture| {
        fixture.address = fixture.address.replace("127.0.0.1", "localhost");
        assert_eq!(fixture.call("echo", "x").await.unwrap(), "x");
        fixture.address = "localhost".into();
        assert_failed(fixture.call("echo", "x").await, "cannot connect to localhost");
    });
}

#[test]
fn node_of_another_cluster_is_rejected() {
    run_test(async |mut fixture| {
        let other_key = PeerKey::derive(&[8; 32]);
        fixture.transport = TcpTransport::new(fixture.runtime.clone(), &other_key, CLIENT_IP);
        assert_failed(fixture.call("echo", "x").await, "of this cluster");
        assert_eq!(fixture.handler.request_count.load(SeqCst), 0);
    });
}

#[test]
fn peer_with_another_protocol_version_or_none_is_rejected() {
    run_test(async |mut fixture| {
        for versions in [&["flotilla/0"][..], &[]] {
            let other_key = PeerKey::derive_with_versions(&SECRET, versions);
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap().to_string();
            serve_peers(&fixture.runtime, listener, &other_key, fixture.handler.clone()).unwrap();
            let transport =
                TcpTransport::new(fixture.runtime.clone(), &PeerKey::derive(&SECRET), CLIENT_IP);
            fixture.transport = TcpTransport::new(fixture.runtime.clone(), &other_key, CLIENT_IP);
            for result in [
                transport.call(&address, Lane::Data, Message::default()).await.map(drop),
                fixture.call("echo", "x").await.map(drop),
            ] {
                assert!(matches!(result, Err(TransportError::VersionMismatch)), "{result:?}");
            }
        }
        assert_eq!(fixture.handler.request_count.load(SeqCst), 0);
    });
}

#[test]
fn malformed_connections_are_closed() {
    run_test(async |fixture| {
        for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"FLPR\x01\x01not a TLS record", b"FL"] {
            let mut socket = TcpStream::connect(&fixture.address).await.unwrap();
            socket.write_all(input).await.unwrap();
            // The result is the end of the input or a reset, and an open connection times out.
            drop(socket.read_to_end(&mut Vec::new()).await);
        }
        assert_eq!(fixture.handler.request_count.load(SeqCst), 0);
        assert_eq!(fixture.call("echo", "x").await.unwrap(), "x");
    });
}

#[test]
fn stopped_peer_fails_pending_calls_and_refuses_later_ones() {
    run_test(async |fixture| {
        let stop_server = async {
            fixture.handler.arrival.notified().await;
            fixture.server_runtime.cancel();
        };
        let (result, ()) = join(fixture.call("sleep 100000", ""), stop_server).await;
        assert_failed(result, &fixture.address);
        assert!(matches!(fixture.call("echo", "").await, Err(TransportError::Refused)));
    });
}

#[test]
fn dropped_calls_do_not_affect_later_ones() {
    run_test(async |fixture| {
        for (header, length) in [("sleep 50", 1), ("repeat 3000000", 1), ("echo", LARGE_BYTES)] {
            tokio::select! {
                biased;
                () = fixture.handler.arrival.notified() => {}
                result = fixture.call(header, vec![1; length]) => drop(result.unwrap()),
            }
        }
        assert_eq!(fixture.call("sleep 100", "small").await.unwrap(), "small");
        assert!(fixture.call("echo", vec![2; LARGE_BYTES]).await.unwrap() == vec![2; LARGE_BYTES]);
    });
}

#[test]
fn unanswered_requests_of_a_full_client_port_do_not_block_the_connection() {
    const REQUEST_COUNT: usize = 4500;
    run_test(async |fixture| {
        // Like the engine, this handler frees a body before its request waits.
        let body = Bytes::from(vec![0; 127 << 10]);
        let calls = join_all((0..REQUEST_COUNT).map(|_| fixture.call("hang", body.clone())));
        let call_after_arrivals = async {
            while fixture.handler.request_count.load(SeqCst) < REQUEST_COUNT {
                fixture.handler.arrival.notified().await;
            }
            fixture.call("echo", "x").await.unwrap()
        };
        tokio::select! {
            _ = calls => panic!("the connection has failed"),
            reply = call_after_arrivals => assert_eq!(reply, "x"),
        }
    });
}

#[test]
fn slow_handler_keeps_its_connection() {
    run_test(async |fixture| assert_eq!(fixture.call("sleep 4000", "x").await.unwrap(), "x"));
}

#[test]
fn silent_connection_is_replaced_after_a_partition() {
    run_test(async |mut fixture| {
        let proxy = fixture.start_proxy().await;
        fixture.call("echo", "before").await.unwrap();
        proxy.is_partitioned.store(true, SeqCst);
        assert_failed(fixture.call("echo", "lost").await, "sent nothing");
        assert_failed(fixture.call("echo", "lost").await, "timed out");
        let heal_partition = async {
            fixture.runtime.sleep(Duration::from_millis(200)).await;
            proxy.is_partitioned.store(false, SeqCst);
        };
        let (result, ()) = join(fixture.call("echo", "after"), heal_partition).await;
        assert_eq!(result.unwrap(), "after");
    });
}
