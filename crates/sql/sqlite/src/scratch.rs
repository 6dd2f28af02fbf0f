//! Disk space for the pages of transactions and temporary files that exceed their share of memory
//! (journal/large-transactions.md).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use crate::{MemoryAccount, Page};

/// Each file counts as at least the smaller of this size and this fraction of the quota, which so bounds the descriptors too.
const MIN_FILE_BYTES: u64 = 64 << 20;
const MIN_FILE_DIVISOR: u64 = 1024;
/// A database may hold this multiple of its size limit. VACUUM needs twice its size.
const SIZE_LIMIT_FACTOR: u64 = 4;
/// A sort can be much larger than a small database.
const MIN_DATABASE_LIMIT_BYTES: u64 = 1 << 30;

/// It may fail, or return wrong bytes, at any time. Its calls may block, but not forever.
pub trait ScratchDisk: Send + Sync {
    /// Creates an empty sparse file, which nothing else can open and which its drop frees.
    fn create_file(&self) -> io::Result<Box<dyn ScratchFile>>;
}

pub trait ScratchFile: Send + Sync {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Writes each page at its offset. The offsets ascend.
    fn write_pages(&self, pages: Vec<(u64, Page)>) -> io::Result<()>;
}

/// The scratch space of all databases of a node.
pub struct ScratchSpace {
    disk: Box<dyn ScratchDisk>,
    max_bytes: u64,
    used_bytes: AtomicU64,
    /// The size of a request's changed pages above which they move to disk.
    pub(crate) spill_threshold_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum ScratchError {
    #[error(
        "the database holds {account_bytes} bytes of the node's scratch space, and must leave as much of \
         its {max_bytes} bytes (--scratch-space) free"
    )]
    Quota { account_bytes: u64, max_bytes: u64 },
    #[error(
        "the database's requests need more than {limit_bytes} bytes of scratch space, which its max_size_bytes allows"
    )]
    Database { limit_bytes: u64 },
    #[error("the node cannot write to its scratch space: {0}")]
    Io(#[from] io::Error),
}

impl ScratchSpace {
    /// Above the occasional import of 10 MB, whose record in the log costs fewer store requests than its layers.
    pub const DEFAULT_SPILL_THRESHOLD_BYTES: usize = 16 << 20;

    pub fn new(
        disk: impl ScratchDisk + 'static,
        max_bytes: u64,
        spill_threshold_bytes: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            disk: Box::new(disk),
            max_bytes,
            used_bytes: AtomicU64::new(0),
            spill_threshold_bytes,
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub fn create_file(
        self: &Arc<Self>,
        account: Arc<MemoryAccount>,
        max_database_bytes: u64,
    ) -> Result<(Box<dyn ScratchFile>, ScratchCharge), ScratchError> {
        let limit_bytes =
            max_database_bytes.saturating_mul(SIZE_LIMIT_FACTOR).max(MIN_DATABASE_LIMIT_BYTES);
        let mut charge = ScratchCharge { space: self.clone(), account, limit_bytes, size_bytes: 0 };
        charge.grow((self.max_bytes / MIN_FILE_DIVISOR).clamp(1, MIN_FILE_BYTES))?;
        Ok((self.disk.create_file()?, charge))
    }
}

impl fmt::Debug for ScratchSpace {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} of {} bytes", self.get_used_bytes(), self.max_bytes)
    }
}

/// Bytes that count against the quota until this value is dropped.
pub struct ScratchCharge {
    space: Arc<ScratchSpace>,
    account: Arc<MemoryAccount>,
    /// For all charges of `account`.
    limit_bytes: u64,
    size_bytes: u64,
}

impl ScratchCharge {
    /// A database must leave as much free as it holds, so that none can take the space from all others.
    pub fn grow(&mut self, size_bytes: u64) -> Result<(), ScratchError> {
        let (increase, max_bytes) =
            (size_bytes.saturating_sub(self.size_bytes), self.space.max_bytes);
        if increase == 0 {
            return Ok(());
        }
        let account_bytes = self.account.scratch_bytes.load(Relaxed);
        if account_bytes + increase > self.limit_bytes {
            return Err(ScratchError::Database { limit_bytes: self.limit_bytes });
        }
        let limit = max_bytes.saturating_sub(account_bytes + increase);
        let add = |used_bytes: u64| Some(used_bytes + increase).filter(|&sum| sum <= limit);
        (self.space.used_bytes.try_update(Relaxed, Relaxed, add))
            .map_err(|_| ScratchError::Quota { account_bytes, max_bytes })?;
        self.account.scratch_bytes.fetch_add(increase, Relaxed);
        self.size_bytes = size_bytes;
        Ok(())
    }
}

impl Drop for ScratchCharge {
    fn drop(&mut self) {
        self.space.used_bytes.fetch_sub(self.size_bytes, Relaxed);
        self.account.scratch_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryBudget, MemoryLimits};

    struct NullDisk;

    impl ScratchDisk for NullDisk {
        fn create_file(&self) -> io::Result<Box<dyn ScratchFile>> {
            Ok(Box::new(Self))
        }
    }

    impl ScratchFile for NullDisk {
        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
            unreachable!("the test only counts files")
        }

        fn write_pages(&self, _: Vec<(u64, Page)>) -> io::Result<()> {
            unreachable!("the test only counts files")
        }
    }

    #[test]
    fn database_gets_the_smaller_of_its_own_limit_and_half_of_the_quota() {
        let space = ScratchSpace::new(NullDisk, 64 << 30, 0);
        for (max_database_bytes, expected_gib) in [(1 << 20, 1), (2 << 30, 8), (100 << 30, 32)] {
            let account = MemoryBudget::new(MemoryLimits::default()).create_account();
            let create_file = || space.create_file(account.clone(), max_database_bytes).ok();
            let _files: Vec<_> = std::iter::from_fn(create_file).collect();
            assert_eq!(space.get_used_bytes(), expected_gib << 30);
        }
        assert_eq!(space.get_used_bytes(), 0);
    }
}
