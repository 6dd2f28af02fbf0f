//! The segments of a log without a node: their upload, and their retention for a granted shard.

use std::time::Duration;

use flotilla_format::keys::format_segment_prefix;
use flotilla_format::{LogEntry, Payload, Sequence, ShardId};
use flotilla_log::{Log, LogConfig};
use flotilla_store::Backlog;

use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Phase};
use crate::executor::sleep;
use crate::failure::{Failure, require};

const SEGMENT_PERIOD: Duration = Duration::from_millis(100);

fn create_log_config() -> LogConfig {
    LogConfig {
        has_history: false,
        peer_address: String::new(),
        batch_interval: Duration::from_millis(3),
        eager_repeat_count: 1,
        read_lease: Duration::ZERO,
        segment_period: SEGMENT_PERIOD,
        max_unsegmented_bytes: 1 << 20,
    }
}

/// Cancellation drops a guard while the task that publishes segments may still be polled.
pub async fn run_dropped_retention_guard() -> Result<(), Failure> {
    let cluster = Cluster::new(ClusterConfig::new(1, 1, 1));
    let config = create_log_config();
    let script = async move |store: flotilla_store::Store| {
        let log = Log::start(&store, config).await;
        let count_segments = async || {
            sleep(100 * SEGMENT_PERIOD).await;
            store.list(&format_segment_prefix(log.get_incarnation())).await.len()
        };
        let append_guarded_entry = |shard| {
            let payload = Payload::Inline("record".into());
            let lsn =
                log.append(LogEntry { shard: ShardId(shard), sequence: Sequence(1), payload });
            log.retain_entries(lsn, lsn)
        };
        let guard = append_guarded_entry(0);
        let mut counts = vec![count_segments().await];
        drop(append_guarded_entry(1));
        counts.push(count_segments().await);
        log.set_checkpointed_lsn(log.get_last_lsn());
        counts.push(count_segments().await);
        guard.release_entries();
        counts.push(count_segments().await);
        counts
    };
    let (counts, expected) = (cluster.run_store_tool(script).await, [1, 2, 2, 1]);
    require(counts == expected, || {
        format!("the segment counts are {counts:?}, expected {expected:?}")
    })
}

/// One upload of a group of six segments stalls. The group must be published before a stall of 300 ms would have ended.
pub async fn run_stalled_segment() -> Result<(), Failure> {
    let cluster = Cluster::new(ClusterConfig::new(1, 1, 1));
    cluster.store.profile.lock().stall_probability = 0.0;
    let mut is_first = true;
    let stall = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
        request.is_real_upload("segments/") && std::mem::take(&mut is_first)
    });
    let (segment_period, max_unsegmented_bytes) = (Duration::from_secs(5), 1 << 30);
    let config = LogConfig { segment_period, max_unsegmented_bytes, ..create_log_config() };
    let script = async move |store: flotilla_store::Store| {
        store.record_upload_demand(0, Backlog { min_rate: 1e9, ..Backlog::default() });
        let log = Log::start(&store, config).await;
        for sequence in (1..=400).map(Sequence) {
            let payload = Payload::Inline(vec![0; 60_000].into());
            log.append(LogEntry { shard: ShardId(0), sequence, payload });
        }
        stall.wait_for_match().await;
        sleep(Duration::from_millis(300)).await;
        log.get_unsegmented_bytes()
    };
    let byte_count = cluster.run_store_tool(script).await;
    require(byte_count == 0, || format!("{byte_count} bytes are in no published segment"))
}
