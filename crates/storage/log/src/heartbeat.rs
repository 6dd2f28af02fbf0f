//! A heartbeat states how far its log was durable. Nothing else shows that the last batches were deleted.

use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::format_heartbeat_key;
use flotilla_format::{Heartbeat, IncarnationId, Lsn, decode_with_field, encode_with_field};
use flotilla_store::Store;

use crate::Log;

const DURABLE_LSN_TAG: u32 = 1;
const IDLE_TIME: Duration = Duration::from_millis(50);

impl Log {
    pub fn encode_heartbeat(&self, heartbeat: &Heartbeat) -> Bytes {
        encode_with_field(heartbeat, DURABLE_LSN_TAG, &self.get_durable_lsn())
    }

    /// Waits until the log has become idle after `recorded_lsn`. No later batch then shows its last ones to be durable.
    pub async fn wait_for_unrecorded_end(&self, recorded_lsn: Lsn) {
        self.wait_until_durable(recorded_lsn + 1).await;
        loop {
            let durable_lsn = self.get_durable_lsn();
            self.runtime.sleep(IDLE_TIME).await;
            if self.get_last_lsn() == durable_lsn {
                return;
            }
        }
    }
}

/// Returns its counter, and an LSN that was durable before the call. That is 0 if the heartbeat lacks the field.
pub(crate) async fn read_heartbeat(
    store: &Store,
    incarnation: IncarnationId,
) -> Option<(u64, Lsn)> {
    let object = store.get(&format_heartbeat_key(incarnation), None).await?;
    let (Heartbeat(counter), lsn) = decode_with_field(&object.bytes, DURABLE_LSN_TAG).ok()?;
    Some((counter, lsn.unwrap_or_default()))
}

/// Returns the LSN of `read_heartbeat`, or 0 if the heartbeat is unreadable.
pub(crate) async fn read_durable_lsn(store: &Store, incarnation: IncarnationId) -> Lsn {
    read_heartbeat(store, incarnation).await.unwrap_or_default().1
}
