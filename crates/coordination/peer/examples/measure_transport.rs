//! Measures small calls over loopback, alone and beside large ones. The CPU time covers both ends.
//!
//! `taskset -c 0-7 cargo run --release -p flotilla-peer --example measure_transport`

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use flotilla_peer::{Lane, Message, MessageHandler, PeerKey, TcpTransport, Transport, serve_peers};
use flotilla_runtime::{Pool, Runtime};
use flotilla_system::SystemPlatform;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};

const RUN_DURATION: Duration = Duration::from_secs(3);

struct EmptyReplyHandler;

#[async_trait]
impl MessageHandler for EmptyReplyHandler {
    async fn handle_message(&self, _request: Message) -> Message {
        Message::default()
    }
}

/// Sends `body_length` bytes `rate` times a second, open loop. Returns the sorted round-trip times.
fn run_calls(
    runtime: &Runtime,
    transport: &TcpTransport,
    address: &str,
    (rate, body_length): (u32, usize),
) -> Vec<Duration> {
    let request = Message { body: vec![1; body_length].into(), ..Message::default() };
    let (start_time, call_count) = (Instant::now(), rate * RUN_DURATION.as_secs() as u32);
    let calls = (0..call_count).map(|index| {
        let send_time = start_time + RUN_DURATION * index / call_count;
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        let (transport, address, request) =
            (transport.clone(), address.to_owned(), request.clone());
        runtime.run_on(Pool::Foreground, async move {
            let call_time = Instant::now();
            transport.call(&address, Lane::Data, request).await.unwrap();
            call_time.elapsed()
        })
    });
    let mut times = runtime.block_on(join_all(calls)).unwrap();
    times.sort();
    times
}

fn main() {
    let key = PeerKey::derive(&[0; 32]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let [runtime, server_runtime] = [(); 2].map(|()| Runtime::new(SystemPlatform::new().unwrap()));
    serve_peers(&server_runtime, listener, &key, Arc::new(EmptyReplyHandler)).unwrap();
    let transport = TcpTransport::new(runtime.clone(), &key, address.ip());
    let run_load = |load| run_calls(&runtime, &transport, &address.to_string(), load);
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();

    for (rate, large_rate) in [(1500, 0), (15_000, 0), (15_000, 5)] {
        let initial_cpu_time = read_cpu_time();
        let (times, large_times) = std::thread::scope(|scope| {
            let large_calls = scope.spawn(|| run_load((large_rate, 10_000_000)));
            (run_load((rate, 5000)), large_calls.join().unwrap())
        });
        let cpu_time = (read_cpu_time() - initial_cpu_time) / times.len() as u32;
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_micros());
        let large_p50 = large_times.get(large_times.len() / 2);
        println!(
            "{rate} calls/s of 5 KB: p50 {p50} µs, p99 {p99} µs, CPU per call {cpu_time:.0?}; \
             {large_rate} calls/s of 10 MB: p50 {large_p50:.0?}"
        );
    }
}
