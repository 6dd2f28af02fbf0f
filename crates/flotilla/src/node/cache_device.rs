//! Turns a stall of the cache disk into errors, after which pages are read from the store.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use flotilla_pages::CacheDevice;
use parking_lot::Mutex;
use rustix::io::{ReadWriteFlags, preadv2};

const THREAD_COUNT: usize = 16;
/// For each MiB or part of one. The kernel pauses a writer for up to 200 ms while it writes dirty pages.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Reads what the kernel has cached directly, and leaves any call that may block to `DiskThreads`.
pub struct CacheFile {
    file: Arc<File>,
    threads: DiskThreads,
}

impl CacheFile {
    pub fn new(file: File) -> io::Result<Self> {
        Ok(Self { file: file.into(), threads: DiskThreads::start()? })
    }
}

impl CacheDevice for CacheFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let length = buffer.len();
        let slices = &mut [IoSliceMut::new(buffer)];
        if preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT) != Ok(length) {
            let (file, mut bytes) = (self.file.clone(), vec![0; length]);
            let read = move || file.read_at(&mut bytes, offset).map(|()| bytes);
            buffer.copy_from_slice(&self.threads.run_call(compute_timeout(length), read)?);
        }
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (file, bytes) = (self.file.clone(), bytes.to_vec());
        self.threads.run_call(compute_timeout(bytes.len()), move || file.write_at(&bytes, offset))
    }
}

fn compute_timeout(byte_count: usize) -> Duration {
    TIMEOUT * (1 + (byte_count >> 20) as u32)
}

struct DiskThreads {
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
    fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..THREAD_COUNT {
            let receiver = receiver.clone();
            let calls = std::iter::from_fn(move || receiver.lock().recv().ok());
            let builder = std::thread::Builder::new().name("cache-disk".to_owned());
            builder.spawn(|| calls.for_each(|call| call()))?;
        }
        Ok(Self { sender, overdue_count: Arc::default() })
    }

    /// Fails at once while an earlier call is overdue. So no late write replaces a later one at its offset.
    fn run_call<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.overdue_count.load(SeqCst) > 0 {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let ((sender, receiver), overdue) = (mpsc::sync_channel(1), Arc::new(OnceLock::new()));
        let thread_overdue = overdue.clone();
        drop(self.sender.send(Box::new(move || {
            drop(sender.send(call()));
            drop(thread_overdue);
        })));
        receiver.recv_timeout(timeout).unwrap_or_else(|_| {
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
        let (threads, (sender, receiver)) = (DiskThreads::start().unwrap(), mpsc::channel::<()>());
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

    #[test]
    fn file_returns_what_was_written_and_fails_past_its_end() {
        let (file, mut bytes) = (CacheFile::new(tempfile::tempfile().unwrap()).unwrap(), [0; 4]);
        file.write_at(b"page", 8).unwrap();
        file.read_at(&mut bytes, 8).unwrap();
        assert_eq!(&bytes, b"page");
        assert!(file.read_at(&mut bytes, 9).is_err());
    }
}
