use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_store::{
    ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends, StoreError, StoredObject,
};
use xxhash_rust::xxh3::xxh3_64;

/// A store without latency or faults.
#[derive(Default)]
pub struct MemoryStore(Mutex<BTreeMap<String, Bytes>>);

impl MemoryStore {
    pub fn create_backends(objects: impl IntoIterator<Item = (String, Bytes)>) -> StoreBackends {
        let store = Arc::new(Self(Mutex::new(objects.into_iter().collect())));
        StoreBackends { log: store.clone(), background: store }
    }
}

fn compute_version(bytes: &Bytes) -> ObjectVersion {
    ObjectVersion { e_tag: Some(xxh3_64(bytes).to_string()) }
}

#[async_trait]
impl StoreBackend for MemoryStore {
    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ObjectVersion, StoreError> {
        let mut objects = self.0.lock().unwrap();
        let current = objects.get(key).map(compute_version);
        let satisfied = current.map_or(PutCondition::Absent, PutCondition::Matches);
        if ![PutCondition::None, satisfied].contains(&condition) {
            return Err(StoreError::Rejected);
        }
        objects.insert(key.to_owned(), bytes.clone());
        Ok(compute_version(&bytes))
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        let bytes = self.0.lock().unwrap().get(key).cloned().ok_or(StoreError::NotFound)?;
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let [start, end] = [start, end].map(|offset| bytes.len().min(offset as usize));
        Ok(StoredObject {
            bytes: bytes.slice(start..end),
            version: compute_version(&bytes),
            modified_time: None,
        })
    }

    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        let objects = self.0.lock().unwrap();
        let matches = objects.iter().filter(|(key, _)| key.starts_with(prefix));
        Ok(matches
            .map(|(key, bytes)| ObjectEntry { key: key.clone(), size: bytes.len() as u64 })
            .collect())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.0.lock().unwrap().retain(|key, _| !keys.contains(key));
        Ok(())
    }
}
