//! The objects of one process, in memory or in a directory. Objects are named `BUCKET/KEY`.

mod directory;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::directory::ObjectDirectory;
use crate::counters::StoredTotals;
use crate::key_class::KeyClass;
use crate::object_map::{
    ByteRange, Condition, ListEntry, ListQuery, Metadata, Object, ObjectError, ObjectMap,
    merge_listings,
};

const SHARD_COUNT: usize = 16;
const FILE_LOCK_COUNT: usize = 1_024;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum StorageError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error("{0}")]
    Internal(String),
}

impl From<anyhow::Error> for StorageError {
    fn from(error: anyhow::Error) -> Self {
        Self::Internal(format!("{error:#}"))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ObjectSlice {
    pub metadata: Metadata,
    pub range: Range<u64>,
    pub content: Bytes,
}

#[derive(Default)]
struct Shard {
    /// With a directory, the contents here are empty.
    objects: ObjectMap,
    totals: BTreeMap<KeyClass, StoredTotals>,
}

impl Shard {
    fn put(
        &mut self,
        path: &str,
        object: Object,
        condition: &Condition,
    ) -> Result<Option<Object>, ObjectError> {
        let added = StoredTotals { object_count: 1, stored_bytes: object.metadata.size };
        let replaced = self.objects.put(path, object, condition)?;
        *self.totals.entry(KeyClass::from_path(path)).or_default() += added;
        Ok(replaced.inspect(|object| self.subtract_object(path, object)))
    }

    fn delete(&mut self, path: &str) -> Option<Object> {
        self.objects.delete(path).inspect(|object| self.subtract_object(path, object))
    }

    fn subtract_object(&mut self, path: &str, object: &Object) {
        let totals = self.totals.entry(KeyClass::from_path(path)).or_default();
        totals.object_count -= 1;
        totals.stored_bytes -= object.metadata.size;
    }
}

/// If `is_durable`, `put`, `get` and `delete` block on file I/O.
pub(crate) struct Storage {
    shards: [Mutex<Shard>; SHARD_COUNT],
    directory: Option<ObjectDirectory>,
    /// Makes a file operation atomic with its map operation, without locking a shard during fsync.
    file_locks: Vec<Mutex<()>>,
}

impl Storage {
    pub fn open(data_directory: Option<&Path>) -> anyhow::Result<Self> {
        let storage = Self {
            shards: Default::default(),
            directory: data_directory.map(ObjectDirectory::open).transpose()?,
            file_locks: (0..FILE_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
        };
        if let Some(directory) = &storage.directory {
            for (path, metadata) in directory.scan_objects()? {
                let object = Object { metadata, content: Bytes::new() };
                storage.get_shard(&path).lock().put(&path, object, &Condition::Absent)?;
            }
        }
        Ok(storage)
    }

    pub fn is_durable(&self) -> bool {
        self.directory.is_some()
    }

    pub fn put(
        &self,
        path: &str,
        mut object: Object,
        condition: &Condition,
    ) -> Result<(), StorageError> {
        let _file_guard = self.lock_file(path);
        if let Some(directory) = &self.directory {
            condition.check(self.get_object(path).ok().map(|current| current.metadata).as_ref())?;
            directory.write_object(path, &object)?;
            object.content = Bytes::new();
        }
        // The binding frees the replaced content after the shard is unlocked.
        let _replaced = self.get_shard(path).lock().put(path, object, condition)?;
        Ok(())
    }

    pub fn get(&self, path: &str, range: Option<&ByteRange>) -> Result<ObjectSlice, StorageError> {
        let _file_guard = self.lock_file(path);
        let Object { metadata, content } = self.get_object(path)?;
        let range = range.map_or(Ok(0..metadata.size), |range| range.resolve(metadata.size))?;
        let content = match &self.directory {
            Some(directory) => directory.read_range(path, range.clone())?,
            None => content.slice(range.start as usize..range.end as usize),
        };
        Ok(ObjectSlice { metadata, range, content })
    }

    pub fn delete(&self, paths: &[String]) -> Result<(), StorageError> {
        for path in paths {
            let _file_guard = self.lock_file(path);
            if let Some(directory) = &self.directory
                && self.get_object(path).is_ok()
            {
                directory.remove_object(path)?;
            }
            let _deleted = self.get_shard(path).lock().delete(path);
        }
        Ok(self.directory.as_ref().map_or(Ok(()), ObjectDirectory::sync_entries)?)
    }

    pub fn list(&self, query: &ListQuery) -> Vec<ListEntry> {
        merge_listings(
            self.shards.iter().map(|shard| shard.lock().objects.list(query)),
            query.limit,
        )
    }

    pub fn get_totals(&self) -> BTreeMap<KeyClass, StoredTotals> {
        let mut sums = BTreeMap::<KeyClass, StoredTotals>::new();
        for shard in &self.shards {
            for (class, totals) in &shard.lock().totals {
                *sums.entry(*class).or_default() += *totals;
            }
        }
        sums
    }

    fn get_object(&self, path: &str) -> Result<Object, ObjectError> {
        self.get_shard(path).lock().objects.get(path).cloned()
    }

    fn get_shard(&self, path: &str) -> &Mutex<Shard> {
        &self.shards[xxh3_64(path.as_bytes()) as usize % SHARD_COUNT]
    }

    fn lock_file(&self, path: &str) -> Option<parking_lot::MutexGuard<'_, ()>> {
        self.is_durable()
            .then(|| self.file_locks[xxh3_64(path.as_bytes()) as usize % FILE_LOCK_COUNT].lock())
    }
}
