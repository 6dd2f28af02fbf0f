use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use flotilla_teststore::{LatencyProfile, TestStore, TestStoreArgs};
use hickory_resolver::config::{NameServerConfig, ResolverConfig};
use hickory_resolver::proto::op::{Message, ResponseCode};
use hickory_resolver::proto::rr::{RData, Record, RecordType};
use hyper_util::client::proxy::matcher::Matcher;
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use super::*;
use crate::s3::client::create_body;
use crate::s3::connection::Connector;
use crate::s3::pool::ConnectionPool;

const HOST: &str = "store.flotilla.test";
/// Shorter than the timeout of a lookup.
const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug)]
enum Reply {
    Address(Ipv4Addr),
    Error(ResponseCode),
    Timeout,
}

/// A DNS server on loopback, whose answers have a TTL of 0.
struct NameServer {
    socket: UdpSocket,
    reply: Mutex<Reply>,
    query_count: AtomicUsize,
}

impl NameServer {
    async fn start() -> (Arc<Self>, CachingResolver) {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut config = NameServerConfig::udp(Ipv4Addr::LOCALHOST.into());
        config.connections[0].port = socket.local_addr().unwrap().port();
        let config = ResolverConfig::from_parts(None, Vec::new(), vec![config]);
        let client = TokioResolver::builder_with_config(config, Default::default()).build();
        let reply = Mutex::new(Reply::Address(Ipv4Addr::LOCALHOST));
        let server = Arc::new(Self { socket, reply, query_count: 0.into() });
        tokio::spawn(server.clone().serve_queries());
        let client = Some(client.unwrap());
        (server, CachingResolver { initial_client: client.clone(), client, ..Default::default() })
    }

    async fn serve_queries(self: Arc<Self>) {
        let mut buffer = [0; 512];
        while let Ok((length, sender)) = self.socket.recv_from(&mut buffer).await {
            self.query_count.fetch_add(1, SeqCst);
            let mut response = Message::from_vec(&buffer[..length]).unwrap().into_response();
            let query = response.queries[0].clone();
            match *self.reply.lock() {
                Reply::Address(address) if query.query_type() == RecordType::A => {
                    let data = RData::A(address.into());
                    response.add_answer(Record::from_rdata(query.name().clone(), 0, data));
                }
                Reply::Address(_) => {}
                Reply::Error(code) => response.metadata.response_code = code,
                Reply::Timeout => continue,
            }
            self.socket.send_to(&response.to_vec().unwrap(), sender).await.unwrap();
        }
    }
}

async fn put_object(pool: &Arc<ConnectionPool>) {
    let request =
        http::Request::put("/bucket/key").header("host", HOST).body(create_body("x".into()));
    let response = timeout(TIMEOUT, pool.send_request(request.unwrap()));
    assert_eq!(response.await.unwrap().unwrap().status(), 200);
}

#[tokio::test]
async fn requests_reconnect_while_dns_fails() {
    let args = TestStoreArgs { latency: LatencyProfile::None, ..TestStoreArgs::default() };
    let store = TestStore::start(args).await.unwrap();
    let url = store.get_endpoint().replace("127.0.0.1", HOST).parse().unwrap();
    let errors = [ResponseCode::ServFail, ResponseCode::NXDomain].map(Reply::Error);
    for failure in errors.into_iter().chain([Reply::Timeout]) {
        let (server, resolver) = NameServer::start().await;
        let connector =
            Connector::new(&url, None, resolver, &Matcher::builder().build_lossy(), None);
        let pool = ConnectionPool::new(connector.unwrap());
        put_object(&pool).await;
        sleep(Duration::from_millis(100)).await;
        *server.reply.lock() = failure;
        server.query_count.store(0, SeqCst);
        for _ in 0..350 {
            put_object(&pool).await;
        }
        assert!(server.query_count.load(SeqCst) > 0, "no connection was opened during {failure:?}");
    }
}

#[tokio::test]
async fn changed_address_replaces_the_last_answer() {
    let (server, resolver) = NameServer::start().await;
    for expected in [Ipv4Addr::new(127, 0, 0, 2), Ipv4Addr::new(127, 0, 0, 3)] {
        *server.reply.lock() = Reply::Address(expected);
        let wait_for_address = async {
            while resolver.clone().get_addresses(HOST.into()).await.unwrap() != [expected] {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TIMEOUT, wait_for_address).await.unwrap();
    }
}

/// The addresses of a family share the connect timeout, and S3 has eight.
#[tokio::test]
async fn connection_tries_two_addresses_of_each_family() {
    let resolver = CachingResolver::default();
    let addresses = (1..=8).flat_map(|index| [format!("127.0.0.{index}"), format!("::{index}")]);
    resolver
        .answers
        .lock()
        .insert("store".into(), addresses.map(|text| text.parse().unwrap()).collect());
    let _no_refresh = resolver.refresh_lock.lock().await;
    let addresses = resolver.clone().get_addresses("store".into()).await.unwrap();
    assert_eq!(Vec::from_iter(addresses.iter().map(IpAddr::is_ipv6)), [false, false, true, true]);
}
