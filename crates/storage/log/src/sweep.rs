//! Deletes the objects of this incarnation's log that a stalled or hedged upload stored after their
//! deletion, or whose deletion was lost. Each bucket has a task of its own, because a listing can take
//! minutes, or never end.

use std::sync::Arc;

use flotilla_format::keys::{
    format_blob_prefix, format_node_key, format_segment_prefix, parse_key_id,
};
use flotilla_format::{NodeRecord, NodeStatus, Slot};
use flotilla_runtime::Pool;
use flotilla_store::{ObjectEntry, TrafficClass};

use crate::Log;
use crate::quorum::{BucketSet, Member};
use crate::slots::list_bucket_slots;

const SEGMENT_PERIODS_PER_SWEEP: u32 = 60;

impl Log {
    pub(crate) fn start_sweeps(self: &Arc<Self>) {
        let store = self.log_store.with_class(TrafficClass::Checkpoint);
        for member in BucketSet::from_current(&store).list_with_main_bucket() {
            self.runtime.spawn(Pool::Background, self.clone().sweep_orphans(member));
        }
    }

    async fn sweep_orphans(self: Arc<Self>, member: Member) {
        let Member { store, bucket } = &member;
        let main_store = self.log_store.with_class(TrafficClass::Checkpoint);
        // In a versioned bucket, a listing from slot 0 would scan a marker for every deleted slot.
        let (mut start_slot, mut previous_first_slot) = (Slot::ZERO, Slot::ZERO);
        loop {
            self.runtime.sleep(self.config.segment_period * SEGMENT_PERIODS_PER_SWEEP).await;
            if member.is_lost() {
                return;
            }
            let mut slots = list_bucket_slots(store, self.incarnation, start_slot).await;
            // With a history, these listings would grow with it, and no upload outlasts the retention.
            let (mut segments, mut blobs) = (Vec::new(), Vec::new());
            if !self.has_history() {
                if bucket.is_none() {
                    segments = store.list(&format_segment_prefix(self.incarnation)).await;
                }
                blobs = store.list(&format_blob_prefix(self.incarnation)).await;
            }
            // A sealer adds segments only after the freeze, so a record that is still live after the
            // listing shows that all listed segments are this incarnation's own.
            let record =
                main_store.read_value::<NodeRecord>(&format_node_key(self.incarnation)).await;
            if !record.is_ok_and(|record| record.value.status == NodeStatus::Live) {
                continue;
            }
            let retention = self.retention.lock();
            slots.split_off(&retention.first_slot);
            start_slot = slots.keys().fold(previous_first_slot, |lowest, slot| lowest.min(*slot));
            previous_first_slot = retention.first_slot;
            let mut keys = select_keys(segments, |id| !retention.segment_ids.contains(&id));
            drop(retention);
            keys.extend(select_keys(blobs, |id| !self.state.lock().live_blob_ids.contains(&id)));
            // If the history has begun since the listing, these may have retired to it.
            keys.retain(|_| !self.has_history());
            keys.extend(slots.into_values().map(|entry| entry.key));
            store.enqueue_deletion(keys);
        }
    }
}

fn select_keys(entries: Vec<ObjectEntry>, is_orphan: impl Fn(u64) -> bool) -> Vec<String> {
    let keys = entries.into_iter().map(|entry| entry.key);
    keys.filter(|key| parse_key_id(key).is_some_and(&is_orphan)).collect()
}
