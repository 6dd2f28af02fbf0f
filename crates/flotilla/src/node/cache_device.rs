//! Turns a stall or the slowness of the cache disk into errors, after which pages are read from the store.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use flotilla_pages::{CacheDevice, Extent};
use flotilla_system::suspend_job_during;
use parking_lot::Mutex;
use rustix::io::{ReadWriteFlags, preadv2};

use super::read_latency::ReadLatency;

const THREAD_COUNT: usize = 16;
/// For each MiB or part of one. The kernel pauses a writer for up to 200 ms while it writes dirty pages.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A healthy disk responds sooner, so its callers keep their slots and allocator caches.
const SUSPENSION_DELAY: Duration = Duration::from_millis(1);

/// Reads what the kernel has cached directly, and leaves any call that may block to `DiskThreads`.
pub struct CacheFile {
    file: Arc<File>,
    /// The kernel serializes the writes to a file, and its waiters spin.
    write_lock: Arc<Mutex<()>>,
    threads: DiskThreads,
    read_latency: Arc<ReadLatency>,
}

impl CacheFile {
    pub fn new(file: File) -> io::Result<Self> {
        let threads = DiskThreads::start("cache-disk")?;
        Ok(Self {
            file: file.into(),
            write_lock: Arc::default(),
            threads,
            read_latency: Arc::default(),
        })
    }
}

impl CacheDevice for CacheFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match read_without_blocking(&self.file, buffer, offset) {
            Ok(true) => Ok(()),
            _ if !self.read_latency.admit_read(Instant::now()) => {
                Err(io::ErrorKind::TimedOut.into())
            }
            _ => {
                let (file, latency) = (self.file.clone(), self.read_latency.clone());
                let read = move |bytes: &mut [u8]| {
                    let start_time = Instant::now();
                    let result = file.read_at(bytes, offset);
                    latency.record_read(start_time.elapsed());
                    result
                };
                self.threads.run_read(buffer, compute_timeout(buffer.len()), read)
            }
        }
    }

    fn set_store_latency(&self, latency: Duration) {
        self.read_latency.set_store_latency(latency);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_extents(bytes.to_vec(), vec![(offset, 0..bytes.len())])
    }

    fn write_extents(&self, bytes: Vec<u8>, extents: Vec<Extent>) -> io::Result<()> {
        let (file, write_lock) = (self.file.clone(), self.write_lock.clone());
        self.threads.run_call(compute_timeout(bytes.len()), move || {
            let _guard = write_lock.lock();
            file.write_extents(bytes, extents)
        })
    }
}

/// Returns whether the kernel had all of the bytes in memory.
pub(super) fn read_without_blocking(
    file: &File,
    buffer: &mut [u8],
    offset: u64,
) -> rustix::io::Result<bool> {
    let length = buffer.len();
    Ok(preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)? == length)
}

fn compute_timeout(byte_count: usize) -> Duration {
    TIMEOUT * (1 + (byte_count >> 20) as u32)
}

pub(super) struct DiskThreads {
    sender: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    /// The calls that have timed out and not returned.
    overdue_count: Arc<AtomicUsize>,
}

/// Counts in `DiskThreads::overdue_count` until it is dropped.
struct OverdueCall(Arc<AtomicUsize>);

impl Drop for OverdueCall {
    fn drop(&mut self) {
        if self.0.fetch_sub(1, SeqCst) == 1 {
            tracing::info!("the cache disk responds again");
        }
    }
}

impl DiskThreads {
    pub fn start(thread_name: &str) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..THREAD_COUNT {
            let receiver = receiver.clone();
            let calls = std::iter::from_fn(move || receiver.lock().recv().ok());
            let builder = std::thread::Builder::new().name(thread_name.to_owned());
            builder.spawn(|| calls.for_each(|call| call()))?;
        }
        Ok(Self { sender, overdue_count: Arc::default() })
    }

    pub fn read_file(
        &self,
        file: &Arc<File>,
        buffer: &mut [u8],
        offset: u64,
        timeout: Duration,
    ) -> io::Result<()> {
        let file = file.clone();
        self.run_read(buffer, timeout, move |bytes| file.read_at(bytes, offset))
    }

    fn run_read(
        &self,
        buffer: &mut [u8],
        timeout: Duration,
        read: impl FnOnce(&mut [u8]) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let mut bytes = vec![0; buffer.len()];
        let read = move || read(&mut bytes).map(|()| bytes);
        buffer.copy_from_slice(&self.run_call(timeout, read)?);
        Ok(())
    }

    pub fn start_call(&self, call: impl FnOnce() + Send + 'static) {
        drop(self.sender.send(Box::new(call)));
    }

    /// Fails at once while an earlier call is overdue. So no late write replaces a later one at its offset.
    pub fn run_call<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.overdue_count.load(SeqCst) > 0 {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let ((sender, receiver), overdue) = (mpsc::sync_channel(1), Arc::new(OnceLock::new()));
        let thread_overdue = overdue.clone();
        self.start_call(move || {
            drop(sender.send(call()));
            drop(thread_overdue);
        });
        let result = receiver
            .recv_timeout(SUSPENSION_DELAY)
            .or_else(|_| suspend_job_during(|| receiver.recv_timeout(timeout)));
        result.unwrap_or_else(|_| {
            if self.overdue_count.fetch_add(1, SeqCst) == 0 {
                tracing::error!(?timeout, "the cache disk stalls; pages are read from the store");
            }
            overdue.get_or_init(|| OverdueCall(self.overdue_count.clone()));
            Err(io::ErrorKind::TimedOut.into())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_fail_from_a_timeout_until_the_stalled_call_returns() {
        const LONG_TIMEOUT: Duration = Duration::from_secs(30);
        let (threads, (sender, receiver)) =
            (DiskThreads::start("test-disk").unwrap(), mpsc::channel::<()>());
        let stall = move || Ok(receiver.recv_timeout(LONG_TIMEOUT));
        let error = threads.run_call(Duration::from_millis(10), stall).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        assert!(threads.run_call(LONG_TIMEOUT, || Ok(())).is_err());
        drop(sender);
        let has_recovered = (0..3000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            threads.run_call(LONG_TIMEOUT, || Ok(())).is_ok()
        });
        assert!(has_recovered);
    }

    /// Without suspension, at most 34 jobs start in each 250 ms, so these would need 2 s.
    #[test]
    fn jobs_that_wait_for_the_disk_do_not_delay_others() {
        const JOB_COUNT: usize = 300;
        let platform = flotilla_system::SystemPlatform::with_core_count(2).unwrap();
        let runtime = flotilla_runtime::Runtime::new(platform.clone());
        let threads = Arc::new(DiskThreads::start("test-disk").unwrap());
        let measure_duration = || {
            let state = Arc::new((AtomicUsize::new(0), OnceLock::new()));
            let start_time = runtime.get_monotonic_time();
            let jobs = (0..JOB_COUNT).map(|_| {
                let (threads, state) = (threads.clone(), state.clone());
                runtime.run_blocking(move || {
                    let (started_count, last_start) = &*state;
                    if started_count.fetch_add(1, SeqCst) + 1 == JOB_COUNT {
                        last_start.set(true).unwrap();
                    }
                    threads.run_call(Duration::from_secs(30), move || Ok(*state.1.wait()))
                })
            });
            platform.run_main(futures::future::join_all(jobs));
            runtime.get_monotonic_time() - start_time
        };
        // A saturated machine can delay any one attempt.
        assert!((0..10).any(|_| measure_duration() < Duration::from_secs(2)));
    }

    #[test]
    fn file_returns_what_was_written_and_fails_past_its_end() {
        let (file, mut bytes) = (CacheFile::new(tempfile::tempfile().unwrap()).unwrap(), [0; 4]);
        file.write_at(b"page", 8).unwrap();
        file.read_at(&mut bytes, 8).unwrap();
        assert_eq!(&bytes, b"page");
        assert!(file.read_at(&mut bytes, 9).is_err());
    }
}
