//! The scratch space of large statements: unnamed files in `--cache-dir`, which no crash leaves behind.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flotilla_sqlite::{Page, ScratchDisk, ScratchFile};
use rustix::io::Errno;

use super::cache_device::{DiskThreads, read_without_blocking};

/// A timeout fails a transaction, so it allows for the kernel's throttling of a heavy writer.
const TIMEOUT: Duration = Duration::from_secs(30);
/// For the page cache and for transfers.
const MIN_FREE_BYTES: u64 = 512 << 20;

pub struct ScratchDirectory {
    path: PathBuf,
    /// Apart from those of the page cache, whose calls must not wait behind large writes.
    threads: Arc<DiskThreads>,
}

struct UnnamedFile {
    /// `None` only during the drop.
    file: Option<Arc<File>>,
    threads: Arc<DiskThreads>,
}

impl ScratchDirectory {
    pub fn new(path: PathBuf) -> io::Result<Self> {
        Ok(Self { path, threads: DiskThreads::start("scratch-disk")?.into() })
    }
}

impl ScratchDisk for ScratchDirectory {
    fn create_file(&self) -> io::Result<Box<dyn ScratchFile>> {
        let path = self.path.clone();
        let file = self.threads.run_call(TIMEOUT, || tempfile::tempfile_in(path))?;
        Ok(Box::new(UnnamedFile { file: Some(file.into()), threads: self.threads.clone() }))
    }
}

impl UnnamedFile {
    fn get_file(&self) -> &Arc<File> {
        self.file.as_ref().expect("the file is not dropped")
    }
}

impl ScratchFile for UnnamedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match read_without_blocking(self.get_file(), buffer, offset) {
            Ok(true) => Ok(()),
            // As on tmpfs. A hand-off to another thread for each page would dominate a large statement.
            Err(Errno::OPNOTSUPP) => self.get_file().read_exact_at(buffer, offset),
            _ => self.threads.read_file(self.get_file(), buffer, offset, TIMEOUT),
        }
    }

    fn write_pages(&self, pages: Vec<(u64, Page)>) -> io::Result<()> {
        let file = self.get_file().clone();
        self.threads.run_call(TIMEOUT, move || {
            let volume = rustix::fs::fstatvfs(&file)?;
            if volume.f_bavail.saturating_mul(volume.f_frsize) < MIN_FREE_BYTES {
                let message =
                    format!("the volume of --cache-dir has less than {MIN_FREE_BYTES} bytes free");
                return Err(io::Error::new(io::ErrorKind::StorageFull, message));
            }
            let mut runs = pages.chunk_by(|(offset, page), (next_offset, _)| {
                offset + page.len() as u64 == *next_offset
            });
            runs.try_for_each(|run| {
                let bytes = Vec::from_iter(run.iter().map(|(_, page)| page.as_slice())).concat();
                file.write_all_at(&bytes, run[0].0)
            })
        })
    }
}

impl Drop for UnnamedFile {
    /// The kernel frees the file's blocks in `close`, which can take seconds.
    fn drop(&mut self) {
        let file = self.file.take();
        self.threads.start_call(move || drop(file));
    }
}
