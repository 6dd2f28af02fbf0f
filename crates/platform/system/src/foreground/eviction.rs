//! Bounds the threads of jobs that have lost their slots, for one `EvictionClass`. Otherwise a
//! burst of slow or blocked jobs would take every thread, and short jobs would wait behind them.

use std::collections::HashMap;
use std::thread::{self, Thread, ThreadId};
use std::time::Duration;

use flotilla_runtime::CancellationToken;
use parking_lot::Mutex;

use super::worker::get_thread_id;

pub struct EvictableJobs {
    max_count: usize,
    entries: Mutex<HashMap<ThreadId, Entry>>,
}

struct Entry {
    thread: Thread,
    token: CancellationToken,
    used_cpu_time: Duration,
}

impl EvictableJobs {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, entries: Mutex::default() }
    }

    /// Adds or updates the calling job. Above `max_count`, it interrupts the job that has computed longest.
    /// Among equals that is the caller, which has waited least. `on_eviction` gets its thread first.
    pub fn record_job(
        &self,
        token: &CancellationToken,
        used_cpu_time: Duration,
        on_eviction: impl FnOnce(ThreadId),
    ) {
        let (mut entries, own_id) = (self.entries.lock(), get_thread_id());
        if token.is_cancelled() {
            return;
        }
        let create_entry =
            || Entry { thread: thread::current(), token: token.clone(), used_cpu_time };
        entries.entry(own_id).or_insert_with(create_entry).used_cpu_time = used_cpu_time;
        if entries.len() <= self.max_count {
            return;
        }
        let largest =
            entries.iter().max_by_key(|(id, entry)| (entry.used_cpu_time, **id == own_id));
        let evicted_id = largest.map_or(own_id, |(id, _)| *id);
        if let Some(entry) = entries.remove(&evicted_id) {
            on_eviction(evicted_id);
            // Under the lock, so that the job cannot add itself again. This only unparks its thread.
            entry.token.cancel();
            entry.thread.unpark();
        }
    }

    pub fn remove_current_job(&self) {
        self.entries.lock().remove(&get_thread_id());
    }
}
