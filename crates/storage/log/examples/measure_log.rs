//! Appends records of 1-8 KB at a fixed rate without SQL, and prints their latency and the log thread's load.
//!
//! Usage: `measure_log RATE ENDPOINT...`, with the endpoints of one or three test stores.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_format::keys::IDENTITY_KEY;
use flotilla_format::{
    LogBucketEntry, LogBucketId, LogEntry, Payload, Sequence, ShardId, StoredFormat,
};
use flotilla_log::{Log, LogConfig};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{
    LogBucketSettings, LogBuckets, S3Credentials, S3Settings, Store, create_s3_backends,
};
use flotilla_system::SystemPlatform;
use futures::future::join_all;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DURATION: Duration = Duration::from_secs(8);
const SHARD_COUNT: u64 = 64;

async fn connect_stores(runtime: &Runtime, endpoints: &[String]) -> Store {
    let credentials = S3Credentials::Static {
        access_key_id: "test".into(),
        secret_access_key: "test".into(),
        session_token: None,
    };
    let settings = S3Settings::new(Some(endpoints[0].clone()), None, credentials);
    let connect =
        |url: &str| Store::new(runtime.clone(), &create_s3_backends(url, &settings).unwrap());
    let mut entries = Vec::new();
    for (id, endpoint) in (0..).map(LogBucketId).zip(endpoints).filter(|_| endpoints.len() > 1) {
        let url = format!("s3://log-{}?endpoint={endpoint}", entries.len());
        connect(&url).put(IDENTITY_KEY, id.encode()).await;
        entries.push(LogBucketEntry { id, url });
    }
    let store = connect("s3://main");
    let connector = Arc::new(settings);
    let settings =
        LogBucketSettings { connector, main_name: String::new(), urls: vec![], zone: None };
    store.with_log_buckets(Some(LogBuckets::connect(runtime.clone(), settings, &entries).unwrap()))
}

async fn read_log_thread_time(runtime: &Runtime) -> Duration {
    let read = async { std::fs::read_to_string("/proc/thread-self/schedstat").unwrap() };
    let text = runtime.run_on(Pool::Log, read).await;
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

async fn measure_log(runtime: Runtime, rate: u32, endpoints: &[String]) {
    let config = LogConfig {
        peer_address: String::new(),
        batch_interval: Duration::from_millis(3),
        eager_repeat_count: 0,
        read_lease: Duration::ZERO,
        segment_period: Duration::from_secs(1),
        max_unsegmented_bytes: 1 << 30,
        has_history: false,
    };
    let log = Log::start(&connect_stores(&runtime, endpoints).await, config).await;
    // No segment is uploaded, and slots are deleted.
    log.set_checkpointed_lsn(flotilla_format::Lsn(u64::MAX));
    let (source, mut commits) = (Bytes::from(vec![1; 64 << 20]), Vec::new());
    let (initial_thread_time, start_time) = (read_log_thread_time(&runtime).await, Instant::now());
    for index in 0..u64::from(rate) * DURATION.as_secs() {
        let due_time = start_time + Duration::from_secs(index) / rate;
        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
        let random = runtime.generate_random_u64() as usize;
        let offset = random % (source.len() - 8192);
        let payload = Payload::Inline(source.slice(offset..offset + 1024 + (random >> 32) % 7168));
        let shard = ShardId((index % SHARD_COUNT) as u32);
        let (log, append_time) = (log.clone(), Instant::now());
        let lsn = log.append(LogEntry { shard, sequence: Sequence(index), payload });
        commits.push(runtime.run_on(Pool::Foreground, async move {
            log.wait_until_durable(lsn).await;
            append_time.elapsed()
        }));
    }
    let elapsed_time = start_time.elapsed();
    let thread_time = read_log_thread_time(&runtime).await - initial_thread_time;
    let mut latencies = join_all(commits).await;
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!(
        "{:.0} records/s: p50 {p50:.1?}, p99 {p99:.1?}; the log thread had {:.2} cores, or {:.1?} per record",
        latencies.len() as f64 / elapsed_time.as_secs_f64(),
        thread_time.div_duration_f64(elapsed_time),
        thread_time / latencies.len() as u32,
    );
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    assert!(
        matches!(arguments.len(), 2 | 4),
        "usage: measure_log RATE ENDPOINT [ENDPOINT ENDPOINT]"
    );
    let (rate, platform) =
        (arguments[0].parse().unwrap(), SystemPlatform::with_core_count(8).unwrap());
    platform.run_main(measure_log(Runtime::new(platform.clone()), rate, &arguments[1..]));
}
