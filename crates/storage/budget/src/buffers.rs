//! A pool for network buffers, whose databases have accounts only while they hold memory.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{MemoryPool, Priority};

/// A database that holds at most this has `Priority::Ordinary`.
pub const ORDINARY_BUFFER_BYTES: usize = 256 << 10;

pub struct BufferPool<K> {
    pool: MemoryPool,
    account_bytes: Mutex<HashMap<K, usize>>,
}

/// A part of a `BufferPool`, which is returned on drop.
pub struct BufferReservation<K: Eq + Hash> {
    pool: Arc<BufferPool<K>>,
    key: K,
    size_bytes: usize,
}

impl<K: Clone + Eq + Hash> BufferPool<K> {
    pub fn new(guaranteed_bytes: usize) -> Arc<Self> {
        Arc::new(Self { pool: MemoryPool::new(guaranteed_bytes), account_bytes: Mutex::default() })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.pool.get_used_bytes()
    }

    pub fn get_account_count(&self) -> usize {
        self.account_bytes.lock().len()
    }

    /// `compute_limit` gets what the account `key` would hold, and returns the limit on the pool for it, or `None`.
    pub fn try_reserve(
        self: &Arc<Self>,
        key: &K,
        size_bytes: usize,
        compute_limit: impl FnOnce(usize) -> Option<usize>,
    ) -> Option<BufferReservation<K>> {
        let mut accounts = self.account_bytes.lock();
        let account_bytes = accounts.get(key).unwrap_or(&0) + size_bytes;
        let is_ordinary = account_bytes <= ORDINARY_BUFFER_BYTES;
        let priority = if is_ordinary { Priority::Ordinary } else { Priority::Low };
        self.pool.try_add_bytes(size_bytes, compute_limit(account_bytes)?, priority).then(|| {
            accounts.insert(key.clone(), account_bytes);
            BufferReservation { pool: self.clone(), key: key.clone(), size_bytes }
        })
    }
}

impl<K: Eq + Hash> Drop for BufferReservation<K> {
    fn drop(&mut self) {
        self.pool.pool.subtract_bytes(self.size_bytes);
        let mut accounts = self.pool.account_bytes.lock();
        // An empty reservation can outlive its account.
        if let Some(account_bytes) = accounts.get_mut(&self.key) {
            *account_bytes -= self.size_bytes;
            if *account_bytes == 0 {
                accounts.remove(&self.key);
            }
        }
    }
}

/// Returns `bytes`, which keeps `reservation` until its last clone is dropped.
pub fn attach_reservation(bytes: impl Into<Bytes>, reservation: impl Send + 'static) -> Bytes {
    struct Owner<R>(Bytes, R);

    impl<R> AsRef<[u8]> for Owner<R> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Owner(bytes.into(), reservation))
}
