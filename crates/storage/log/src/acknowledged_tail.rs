//! Reads the end of a log without the entries that its owner still has as pending, which a later read may lack.

use std::time::Duration;

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, LogEntry, NodeRecord, NodeStatus};
use flotilla_store::{ObjectError, Store};

use crate::heartbeat::read_heartbeat;
use crate::read_log_tail;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An owner without a heartbeat for this time has stopped, and running peers have sealed its log.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Like `read_log_tail`, but waits until the owner or a sealer has decided the last entries. Those of a silent owner
/// stay, since it may have acknowledged them.
pub async fn read_acknowledged_log_tail(
    store: &Store,
    incarnation: IncarnationId,
) -> Result<(NodeRecord, Vec<LogEntry>), ObjectError> {
    let (runtime, key) = (store.get_runtime(), format_node_key(incarnation));
    let first_counter = read_heartbeat(store, incarnation).await.unwrap_or_default().0;
    let (record, mut entries) = read_log_tail(store, incarnation).await?;
    let (mut last_counter, mut change_time) = (first_counter, runtime.get_monotonic_time());
    while !entries.is_empty() && runtime.get_elapsed_time(change_time) < SILENCE_TIMEOUT {
        let (counter, durable_lsn) = read_heartbeat(store, incarnation).await.unwrap_or_default();
        let durable_count = durable_lsn.get_offset_from(record.segmented_lsn).unwrap_or(0) as usize;
        // The owner began the second later heartbeat after this call, so that covers all earlier acknowledgments.
        if durable_count >= entries.len() || first_counter > 0 && counter >= first_counter + 2 {
            entries.truncate(durable_count);
            break;
        }
        if std::mem::replace(&mut last_counter, counter) != counter {
            change_time = runtime.get_monotonic_time();
        }
        let latest_record = store.read_value::<NodeRecord>(&key).await?.value;
        if latest_record.status == NodeStatus::Sealed {
            return Ok((latest_record, Vec::new()));
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
    Ok((record, entries))
}
