//! Reads a cluster's data from the bucket alone, without a node and without writing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use flotilla_budget::WriteBudget;
use flotilla_format::keys::{CLUSTER_KEY, format_manifest_key, format_node_key};
use flotilla_format::{
    ClusterRecord, DatabaseName, IncarnationId, LogEntry, Manifest, NodeRecord, NodeStatus,
    SectionRef, ShardId,
};
use flotilla_log::{read_sections, read_unsealed_entries};
use flotilla_pages::{CacheConfig, NoCacheDevice, PackSet, PageError, PageStore, Version};
use flotilla_store::{ObjectError, Store};
use tokio::sync::Mutex;

use crate::claim::inherit_sections;
use crate::contents::ShardContents;
use crate::sections::FetchedSections;

/// How often a shard is read before an error counts: a running owner deletes objects meanwhile.
const MAX_ATTEMPT_COUNT: u32 = 5;

pub type DatabaseView = crate::DatabaseView<Arc<Version>>;

/// The records of one incarnation that may not be in snapshots.
struct OwnerLog {
    sections: BTreeMap<ShardId, Vec<SectionRef>>,
    unsealed_entries: Vec<LogEntry>,
}

/// Use it on `Pool::Background`. A read shows every commit that was acknowledged before `open`.
pub struct BucketReader {
    pub shard_count: u32,
    store: Store,
    page_store: Arc<PageStore>,
    /// An error is final, because nothing that an unchanged node record needs is deleted.
    logs: Mutex<BTreeMap<IncarnationId, Result<Arc<OwnerLog>, ObjectError>>>,
}

impl BucketReader {
    pub async fn open(store: Store) -> Result<Self, ObjectError> {
        let shard_count = store.read_value::<ClusterRecord>(CLUSTER_KEY).await?.value.shard_count;
        let cache_config = CacheConfig { memory_bytes: 256 << 20, disk_bytes: 0 };
        let page_store = PageStore::new(store.clone(), Arc::new(NoCacheDevice), cache_config);
        Ok(Self { shard_count, store, page_store, logs: Mutex::default() })
    }

    /// Returns the databases of `shard`. It checks the manifest and every record after the checkpoint.
    pub async fn read_shard(
        &self,
        shard: ShardId,
    ) -> Result<BTreeMap<DatabaseName, DatabaseView>, PageError> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            if let Ok(Some(databases)) = self.try_read_shard(shard).await {
                return Ok(databases);
            }
        }
        let key = format_manifest_key(shard);
        let cause = flotilla_format::FormatError::Corrupt("it changes during every read".into());
        self.try_read_shard(shard).await?.ok_or(ObjectError::Unreadable(key, cause).into())
    }

    /// Returns one region of the database file, and checks every page of its layers.
    pub async fn read_region(&self, version: &Version, region: u32) -> Result<Vec<u8>, PageError> {
        self.page_store.read_region(version, region).await
    }

    /// Returns `None` if the manifest changed during the read.
    async fn try_read_shard(
        &self,
        shard: ShardId,
    ) -> Result<Option<BTreeMap<DatabaseName, DatabaseView>>, PageError> {
        let key = format_manifest_key(shard);
        let mut manifest = self.store.read_value::<Manifest>(&key).await?.value;
        let (mut entries, mut used_log) = (Vec::new(), None);
        if let Some(owner) = manifest.owner {
            let log = used_log.insert(self.get_log(owner).await?);
            inherit_sections(&mut manifest, log.sections.get(&shard));
            entries.extend(log.unsealed_entries.iter().filter(|e| e.shard == shard).cloned());
            if self.store.read_value::<Manifest>(&key).await?.value.version != manifest.version {
                return Ok(None);
            }
        }
        let result = self.load_databases(shard, &manifest, entries).await;
        if let (Err(_), Some(used_log)) = (&result, used_log) {
            // The log may be stale. The read of another shard may have replaced it already.
            let mut logs = self.logs.lock().await;
            logs.retain(|_, log| !log.as_ref().is_ok_and(|log| Arc::ptr_eq(log, &used_log)));
        }
        result.map(Some)
    }

    async fn load_databases(
        &self,
        shard: ShardId,
        manifest: &Manifest,
        mut entries: Vec<LogEntry>,
    ) -> Result<BTreeMap<DatabaseName, DatabaseView>, PageError> {
        let sections = FetchedSections::fetch(&self.store, manifest.inherited.clone()).await;
        entries.extend(sections.decode()?);
        let packs = PackSet::new(shard, self.page_store.clone());
        let budget = WriteBudget::new(u64::MAX);
        let contents = ShardContents::load(&self.store, &packs, &budget, manifest, entries).await?;
        let databases = contents.databases.into_iter().map(|(name, database)| {
            let version = database.get_logged_version().clone();
            (name, DatabaseView { metadata: database.metadata, version })
        });
        Ok(databases.collect())
    }

    async fn get_log(&self, owner: IncarnationId) -> Result<Arc<OwnerLog>, ObjectError> {
        match self.logs.lock().await.entry(owner) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry.insert(self.read_log(owner).await.map(Arc::new)).clone(),
        }
    }

    async fn read_log(&self, owner: IncarnationId) -> Result<OwnerLog, ObjectError> {
        let key = format_node_key(owner);
        loop {
            let record = self.store.read_value::<NodeRecord>(&key).await?.value;
            let log = self.try_read_log(owner, record.clone()).await;
            // A change of the record lets its owner delete slots, which would look like the log's end.
            if self.store.read_value::<NodeRecord>(&key).await?.value == record {
                return log;
            }
        }
    }

    async fn try_read_log(
        &self,
        owner: IncarnationId,
        record: NodeRecord,
    ) -> Result<OwnerLog, ObjectError> {
        let sections = read_sections(&self.store, owner, &record).await?;
        let unsealed_entries = match record.status {
            NodeStatus::Sealed => Vec::new(),
            _ => read_unsealed_entries(&self.store, owner, &record).await?,
        };
        Ok(OwnerLog { sections, unsealed_entries })
    }
}
