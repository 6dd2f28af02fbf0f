//! Counts one connection's memory, and reserves it from the database's account in chunks, so that
//! most allocations touch no shared cache line.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;

use crate::{MemoryAccount, MemoryLimitError, Reservation};

const CHUNK_BYTES: usize = 16 * 1024;
const MAX_SURPLUS_BYTES: usize = 4 * CHUNK_BYTES;

pub(crate) struct Meter {
    used_bytes: AtomicUsize,
    /// The size of `reservation`, readable without the lock.
    reserved_bytes: AtomicUsize,
    reservation: Mutex<Reservation>,
    is_enforced: AtomicBool,
    failed_allocation_count: AtomicUsize,
    /// The size limit of the connection's database, from which that of its scratch space follows.
    pub max_database_bytes: AtomicU64,
}

impl Meter {
    pub fn new(account: &Arc<MemoryAccount>) -> Arc<Self> {
        Arc::new(Self {
            used_bytes: AtomicUsize::new(0),
            reserved_bytes: AtomicUsize::new(0),
            reservation: Mutex::new(account.create_reservation()),
            is_enforced: AtomicBool::new(true),
            failed_allocation_count: AtomicUsize::new(0),
            max_database_bytes: AtomicU64::new(u64::MAX),
        })
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.load(Relaxed)
    }

    pub fn get_account(&self) -> Arc<MemoryAccount> {
        self.reservation.lock().get_account().clone()
    }

    pub fn get_failed_allocation_count(&self) -> usize {
        self.failed_allocation_count.load(Relaxed)
    }

    pub fn record_failed_allocation(&self) {
        self.failed_allocation_count.fetch_add(1, Relaxed);
    }

    /// Moves the memory to `account`. After an error, the caller drops the connection.
    pub fn set_account(&self, account: &Arc<MemoryAccount>) -> Result<(), MemoryLimitError> {
        let mut reservation = self.reservation.lock();
        reservation.move_to_account(account);
        let result =
            reservation.resize(self.used_bytes.load(Relaxed).next_multiple_of(CHUNK_BYTES));
        self.reserved_bytes.store(reservation.get_size(), Relaxed);
        result
    }

    /// Turns the limits off or on. A rollback, which frees memory, must not fail for lack of it.
    pub fn set_enforced(&self, is_enforced: bool) {
        self.is_enforced.store(is_enforced, Relaxed);
    }

    pub fn acquire(&self, size_bytes: usize) -> Result<(), MemoryLimitError> {
        let used_bytes = self.used_bytes.fetch_add(size_bytes, Relaxed) + size_bytes;
        if used_bytes > self.get_reserved_bytes() {
            let mut reservation = self.reservation.lock();
            let reserved_bytes = used_bytes.next_multiple_of(CHUNK_BYTES);
            if let Err(error) = reservation.set_size(reserved_bytes, self.is_enforced.load(Relaxed))
            {
                self.used_bytes.fetch_sub(size_bytes, Relaxed);
                return Err(error);
            }
            self.reserved_bytes.store(reserved_bytes, Relaxed);
        }
        Ok(())
    }

    pub fn release(&self, size_bytes: usize) {
        let used_bytes = self.used_bytes.fetch_sub(size_bytes, Relaxed) - size_bytes;
        if self.get_reserved_bytes() > used_bytes + MAX_SURPLUS_BYTES {
            let mut reservation = self.reservation.lock();
            reservation.shrink(used_bytes.next_multiple_of(CHUNK_BYTES));
            self.reserved_bytes.store(reservation.get_size(), Relaxed);
        }
    }
}

/// Memory outside SQLite's heap that counts against a meter until this value is dropped.
pub(crate) struct Charge {
    meter: Arc<Meter>,
    size_bytes: usize,
}

impl Charge {
    pub fn new(meter: Arc<Meter>) -> Self {
        Self { meter, size_bytes: 0 }
    }

    pub fn grow(&mut self, size_bytes: usize) -> Result<(), MemoryLimitError> {
        if size_bytes > self.size_bytes {
            self.meter.acquire(size_bytes - self.size_bytes)?;
            self.size_bytes = size_bytes;
        }
        Ok(())
    }

    pub fn grow_beyond_limit(&mut self, size_bytes: usize) {
        let was_enforced = self.meter.is_enforced.swap(false, Relaxed);
        self.grow(size_bytes).expect("no limit is enforced");
        self.meter.set_enforced(was_enforced);
    }

    pub fn add_bytes(&mut self, size_bytes: usize) -> Result<(), MemoryLimitError> {
        self.grow(self.size_bytes + size_bytes)
    }

    pub fn shrink(&mut self, size_bytes: usize) {
        if size_bytes < self.size_bytes {
            self.meter.release(self.size_bytes - size_bytes);
            self.size_bytes = size_bytes;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink(0);
    }
}
