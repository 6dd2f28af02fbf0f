use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// An offset in the device, and the range of a buffer that belongs there.
pub type Extent = (u64, Range<usize>);

/// The local storage behind the disk cache. It may fail or return wrong bytes at any time.
pub trait CacheDevice: Send + Sync + 'static {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// A device that writes on another thread wakes it once for all `extents`.
    fn write_extents(&self, bytes: Vec<u8>, extents: Vec<Extent>) -> io::Result<()> {
        extents.into_iter().try_for_each(|(offset, range)| self.write_at(&bytes[range], offset))
    }

    /// Sets the time in which the store serves a read instead. A slower device may refuse its reads.
    fn set_store_latency(&self, _latency: Duration) {}
}

impl CacheDevice for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }
}

/// For readers that have no cache directory.
pub struct NoCacheDevice;

impl CacheDevice for NoCacheDevice {
    fn read_at(&self, _buffer: &mut [u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, _bytes: &[u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
