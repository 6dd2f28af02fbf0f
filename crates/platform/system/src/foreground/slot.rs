//! The state of one core's worth of work. While all slots are in use, a request touches only that of its own.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::ThreadId;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

use super::run_queue::{RunQueue, Work, WorkClass};

const EMPTY_QUEUE_TIME: u64 = u64::MAX;

#[derive(Default)]
pub struct Slot {
    pub queue: CachePadded<SharedQueue>,
    /// Apart from the supervisor, only the owner locks it.
    pub activity: CachePadded<Mutex<Activity>>,
    /// Whether `activity` has an owner.
    pub is_active: AtomicBool,
}

#[derive(Default)]
pub struct Activity {
    pub owner: Option<ThreadId>,
    /// When the owner's work started or resumed.
    pub start_time: Duration,
    pub is_job: bool,
    /// What the owner runs next, if it may bypass the queue.
    pub next_work: Option<Work>,
    /// Whether the job has woken a second task. `next_work` is then the next holder of its database's lock.
    pub has_passed_lock: bool,
    pub is_in_lock_chain: bool,
}

impl Activity {
    /// Makes `work` the `next_work`, if it continues a request. Returns the work that must be queued.
    pub fn defer_work(&mut self, work: Work) -> Option<Work> {
        let is_continuation = self.is_job != work.is_job();
        if is_continuation && self.next_work.is_none() {
            return self.next_work.replace(work);
        }
        self.has_passed_lock |= is_continuation && self.is_job;
        Some(work)
    }

    /// Returns whether `next_work` continues a lock chain.
    pub fn continues_lock_chain(&self) -> bool {
        if self.is_job { self.has_passed_lock } else { self.is_in_lock_chain }
    }
}

/// A `RunQueue` whose length and oldest entries other threads can read without its lock.
pub struct SharedQueue {
    /// For each `WorkClass`, in nanoseconds.
    oldest_times: [AtomicU64; WorkClass::ALL.len()],
    length: AtomicUsize,
    entries: Mutex<RunQueue>,
}

impl Default for SharedQueue {
    fn default() -> Self {
        let oldest_times = WorkClass::ALL.map(|_| AtomicU64::new(EMPTY_QUEUE_TIME));
        Self { oldest_times, length: AtomicUsize::new(0), entries: Mutex::default() }
    }
}

impl SharedQueue {
    pub fn update<T>(&self, update: impl FnOnce(&mut RunQueue) -> T) -> T {
        let mut entries = self.entries.lock();
        let output = update(&mut entries);
        self.length.store(entries.get_length(), Relaxed);
        for (class, oldest_time) in WorkClass::ALL.into_iter().zip(&self.oldest_times) {
            let time = entries.get_oldest_time(class);
            let time = time.map_or(EMPTY_QUEUE_TIME, |time| time.as_nanos() as u64);
            // A thread that pushes then looks for an idle one, and a thread that becomes idle then looks here.
            match oldest_time.load(Relaxed) {
                EMPTY_QUEUE_TIME if time != EMPTY_QUEUE_TIME => oldest_time.store(time, SeqCst),
                _ => oldest_time.store(time, Relaxed),
            }
        }
        output
    }

    pub fn get_length(&self) -> usize {
        self.length.load(Relaxed)
    }

    pub fn get_oldest_time(&self, class: WorkClass) -> Option<Duration> {
        let time = self.oldest_times[class as usize].load(SeqCst);
        (time != EMPTY_QUEUE_TIME).then(|| Duration::from_nanos(time))
    }

    pub fn has_work(&self, allows_jobs: bool) -> bool {
        WorkClass::list_allowed(allows_jobs).any(|class| self.get_oldest_time(class).is_some())
    }
}
