//! What the engine does while its node gives all shards away.

use std::sync::atomic::Ordering::SeqCst;

use crate::{Engine, VolumeId};

impl Engine {
    /// While it is set, only a result above the limit on a response begins to stream, and new transactions are late.
    pub fn set_draining(&self, is_draining: bool) {
        self.is_draining.store(is_draining, SeqCst);
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining.load(SeqCst)
    }

    /// Returns whether an open transaction of the volume has begun during the drain.
    pub fn has_late_transaction(&self, id: VolumeId) -> bool {
        let databases = self.databases.read();
        databases.get(&id).is_some_and(|database| database.late_transaction_count.get_value() > 0)
    }
}
