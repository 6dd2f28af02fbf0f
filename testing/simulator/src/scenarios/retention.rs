//! The retention of a granted shard's records, on a log without a node.

use std::time::Duration;

use flotilla_format::keys::format_segment_prefix;
use flotilla_format::{LogEntry, Payload, Sequence, ShardId};
use flotilla_log::{Log, LogConfig};

use crate::cluster::{Cluster, ClusterConfig};
use crate::executor::sleep;
use crate::failure::{Failure, require};

const SEGMENT_PERIOD: Duration = Duration::from_millis(100);

/// Cancellation drops a guard while the task that publishes segments may still be polled.
pub async fn run_dropped_retention_guard() -> Result<(), Failure> {
    let cluster = Cluster::new(ClusterConfig::new(1, 1, 1));
    let config = LogConfig {
        has_history: false,
        has_archive: false,
        peer_address: String::new(),
        batch_interval: Duration::from_millis(3),
        eager_repeat_count: 1,
        read_lease: Duration::ZERO,
        segment_period: SEGMENT_PERIOD,
        max_unsegmented_bytes: 1 << 20,
    };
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
