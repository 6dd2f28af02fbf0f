use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use flotilla_teststore::{LatencyProfile, TestStore, TestStoreArgs};
use futures::FutureExt;
use futures::future::join_all;
use hyper_util::client::proxy::matcher::Matcher;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::*;
use crate::ConnectionCheck;
use crate::s3::client::create_body;
use crate::s3::dns::CachingResolver;

const TIMEOUT: Duration = Duration::from_secs(30);

async fn start_store() -> TestStore {
    let args = TestStoreArgs { latency: LatencyProfile::None, ..TestStoreArgs::default() };
    TestStore::start(args).await.unwrap()
}

fn create_pool(
    endpoint: &str,
    proxies: Matcher,
    check: Option<ConnectionCheck>,
) -> Arc<ConnectionPool> {
    let resolver = CachingResolver::default();
    ConnectionPool::new(
        Connector::new(&endpoint.parse().unwrap(), None, resolver, &proxies, check).unwrap(),
    )
}

async fn put_object(pool: &Arc<ConnectionPool>) -> Result<u16, StoreError> {
    let request = Request::put("/bucket/key").header("host", "store").body(create_body("x".into()));
    Ok(timeout(TIMEOUT, pool.send_request(request.unwrap())).await.unwrap()?.status().as_u16())
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, poll).await.unwrap();
}

#[tokio::test]
async fn connection_that_the_store_closes_is_replaced_in_advance() {
    let (store, check_count) = (start_store().await, Arc::new(AtomicUsize::new(0)));
    let counter = check_count.clone();
    let check = Arc::new(move || {
        counter.fetch_add(1, SeqCst);
        async { Ok(()) }.boxed()
    });
    let pool = create_pool(&store.get_endpoint(), Matcher::builder().build_lossy(), Some(check));
    join_all([(); 3].map(|()| put_object(&pool))).await;
    for _ in 0..450 {
        wait_until(|| pool.state.lock().idle.len() >= 2).await;
        assert_eq!(put_object(&pool).await.unwrap(), 200);
    }
    assert!((6..=8).contains(&check_count.load(SeqCst)), "{check_count:?} connections");
}

#[tokio::test]
async fn connection_carries_no_request_unless_its_check_succeeds() {
    let store = start_store().await;
    let check = Arc::new(|| async { Err(StoreError::NotFound) }.boxed());
    let pool = create_pool(&store.get_endpoint(), Matcher::builder().build_lossy(), Some(check));
    assert!(put_object(&pool).await.is_err());
    assert!(store.create_control_client().list_keys("bucket", "").await.unwrap().is_empty());
}

/// The store's name resolves only at the proxy, which closes each tunnel when `close_signal` is notified.
#[tokio::test]
async fn requests_pass_a_proxy_and_avoid_a_connection_that_was_closed_while_idle() {
    let (store, listener) = (start_store().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let proxies =
        Matcher::builder().all(format!("http://{}", listener.local_addr().unwrap())).build_lossy();
    let (address, close_signal) = (store.get_address(), Arc::new(tokio::sync::Notify::new()));
    let (signal, (closed_sender, mut closed_receiver)) =
        (close_signal.clone(), tokio::sync::mpsc::channel(1));
    tokio::spawn(async move {
        loop {
            let (mut client, mut head) =
                (BufReader::new(listener.accept().await.unwrap().0), String::new());
            while !head.ends_with("\r\n\r\n") {
                client.read_line(&mut head).await.unwrap();
            }
            assert!(head.starts_with("CONNECT store.invalid:80 "), "{head}");
            client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            let mut server = TcpStream::connect(address).await.unwrap();
            tokio::select! {
                _ = copy_bidirectional(&mut client, &mut server) => {}
                () = signal.notified() => {}
            }
            drop(client);
            closed_sender.send(()).await.unwrap();
        }
    });
    let pool = create_pool("http://store.invalid", proxies, None);
    for _ in 0..3 {
        assert_eq!(put_object(&pool).await.unwrap(), 200);
        close_signal.notify_one();
        timeout(TIMEOUT, closed_receiver.recv()).await.unwrap();
        sleep(Duration::from_millis(50)).await;
    }
}
