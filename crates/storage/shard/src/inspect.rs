//! Reads a cluster's data from the bucket alone, without a node and without writing.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flotilla_budget::WriteBudget;
use flotilla_format::keys::{
    CLUSTER_KEY, format_manifest_key, format_pack_key, format_pack_prefix,
};
use flotilla_format::{
    ClusterRecord, DatabaseName, Epoch, FormatError, IncarnationId, InheritedLog, LogEntry,
    Manifest, NodeRecord, Sequence, ShardId,
};
use flotilla_log::{LogReader, LogReaders, read_acknowledged_log_tail, read_log_tail};
use flotilla_pages::{
    CacheConfig, NoCacheDevice, PackSet, PageError, PageStore, Version, WorkingSet,
};
use flotilla_store::{ObjectError, Store, TrafficClass, Versioned};
use tokio::sync::Mutex;

use crate::Replica;
use crate::catalog::LoadedCatalog;
pub use crate::catalog::NameRange;
pub use crate::collection::find_outdated_manifests;
use crate::collection::has_manifest;
pub use crate::history::create_step_search;
pub use crate::receipts::verify_receipt_files;
use crate::watermark::{StoredWatermark, check_version};

/// `list_name_ranges` puts this many catalog blocks in a range, which have about 5,000 databases.
const BLOCKS_PER_RANGE: usize = 64;
/// The cache holds this for each of 64 concurrent callers.
const MAX_PREFETCH_BYTES: u64 = 1 << 20;

pub type DatabaseView = crate::DatabaseView<Arc<Version>>;

/// One state of a shard, and the manifest on which it is based.
#[derive(Clone)]
pub struct ShardView {
    pub manifest_version: u64,
    pub epoch: Epoch,
    pub databases: Arc<BTreeMap<DatabaseName, DatabaseView>>,
    shard: ShardId,
    sequence: Sequence,
    last_replacement: Sequence,
    /// Of the names in `databases`.
    range: NameRange,
}

impl ShardView {
    fn new(Replica { id, manifest, contents, .. }: Replica, range: &NameRange) -> Self {
        let databases = contents.databases.into_iter().filter(|(name, _)| range.contains(name));
        let databases = databases.map(|(name, database)| {
            let version = database.get_logged_version().clone();
            (name, DatabaseView { metadata: database.metadata, version })
        });
        Self {
            manifest_version: manifest.value.version,
            epoch: manifest.value.epoch,
            databases: Arc::new(databases.collect()),
            shard: id,
            sequence: contents.sequence,
            last_replacement: contents.last_replacement,
            range: range.clone(),
        }
    }

    /// Returns whether only one snapshot and its merges have changed the shard's layers since `earlier`.
    pub fn is_next_snapshot(&self, earlier: &Self) -> bool {
        (self.epoch, self.manifest_version) == (earlier.epoch, earlier.manifest_version + 1)
            && self.last_replacement <= earlier.sequence
    }
}

/// The records of one incarnation that may not be in snapshots.
struct OwnerLog {
    reader: Arc<LogReader>,
    record: Arc<NodeRecord>,
    /// The entries after the segments of `record`.
    tail: Vec<LogEntry>,
}

/// Use it on `Pool::Background`. A read shows every commit that was acknowledged before `open`.
pub struct BucketReader {
    pub shard_count: u32,
    store: Store,
    page_store: Arc<PageStore>,
    readers: LogReaders,
    logs: Mutex<BTreeMap<IncarnationId, Result<Arc<OwnerLog>, ObjectError>>>,
    omits_pending_commits: AtomicBool,
    /// Whether it has read commits that a takeover may discard.
    pub has_undecided_commits: AtomicBool,
}

impl BucketReader {
    pub async fn open(store: Store) -> Result<Self, ObjectError> {
        let shard_count = store.read_value::<ClusterRecord>(CLUSTER_KEY).await?.value.shard_count;
        let cache_config = CacheConfig { memory_bytes: 256 << 20, disk_bytes: 0 };
        let page_store = PageStore::new(store.clone(), Arc::new(NoCacheDevice), cache_config);
        let readers = LogReaders::new(store.clone());
        let (logs, omits_pending_commits) = Default::default();
        Ok(Self {
            shard_count,
            store,
            page_store,
            readers,
            logs,
            omits_pending_commits,
            has_undecided_commits: AtomicBool::new(false),
        })
    }

    /// Call it before the first read, which then shows no commit that a node may lack later. That costs a heartbeat
    /// or two for each log.
    pub fn omit_pending_commits(&self) {
        self.omits_pending_commits.store(true, Ordering::Relaxed);
    }

    /// Returns the databases of `shard`. It checks the manifest and every record after the checkpoint.
    pub async fn read_shard(
        &self,
        shard: ShardId,
    ) -> Result<BTreeMap<DatabaseName, DatabaseView>, PageError> {
        let mut databases = BTreeMap::new();
        for range in self.list_name_ranges(shard).await? {
            databases.extend(Arc::unwrap_or_clone(self.read_view(shard, &range).await?.databases));
        }
        Ok(databases)
    }

    /// Returns a state that is based on the current manifest and has every record of `view`, or `None` if the
    /// manifest has not changed.
    pub async fn read_later_view(&self, view: &ShardView) -> Result<Option<ShardView>, PageError> {
        let manifest = self.store.read_value::<Manifest>(&format_manifest_key(view.shard)).await?;
        let range = &view.range;
        if manifest.value.version == view.manifest_version {
            return Ok(None);
        } else if manifest.value.checkpoint >= view.sequence
            // A later manifest may have replaced a catalog block.
            && let Ok(replica) = self.open_snapshot(view.shard, manifest, range).await
        {
            return Ok(Some(ShardView::new(replica, range)));
        }
        self.read_view(view.shard, range).await.map(Some)
    }

    /// Returns a view that has the database if it exists. It reads no catalog block of other idle databases.
    pub async fn read_database_view(&self, name: &DatabaseName) -> Result<ShardView, PageError> {
        let range = (Bound::Included(name.clone()), Bound::Included(name.clone()));
        self.read_view(name.get_shard(self.shard_count), &range).await
    }

    /// Returns the databases of `shard` with a name in `range`.
    pub async fn read_view(
        &self,
        shard: ShardId,
        range: &NameRange,
    ) -> Result<ShardView, PageError> {
        let key = format_manifest_key(shard);
        let mut manifest = self.store.read_value::<Manifest>(&key).await?;
        // A manifest is read after its owner's log, whose segments a later snapshot may have replaced.
        let mut owner_log = None;
        loop {
            let mut error = None;
            if owner_log.as_ref().map(|(owner, _)| *owner) != manifest.value.owner {
                owner_log = match manifest.value.owner {
                    Some(owner) => Some((owner, self.locate_records(owner, shard).await?)),
                    None => None,
                };
            } else {
                match self
                    .load_replica(
                        shard,
                        manifest.clone(),
                        range,
                        owner_log.as_ref().map(|log| &log.1),
                    )
                    .await
                {
                    Ok(replica) => return Ok(ShardView::new(replica, range)),
                    Err(cause) => error = Some(cause),
                }
            }
            let previous = std::mem::replace(&mut manifest, self.store.read_value(&key).await?);
            if let Some(error) = error.filter(|_| previous.value.version == manifest.value.version)
            {
                return Err(error);
            }
        }
    }

    /// Fails if the manifest of `shard` is an outdated copy, which nodes refuse.
    pub async fn check_watermark(&self, shard: ShardId) -> Result<(), ObjectError> {
        let watermark = StoredWatermark::read_object(&self.store, shard).await;
        let manifest = self.store.read_value::<Manifest>(&format_manifest_key(shard)).await?;
        check_version(shard, &manifest.value, watermark.value.version)
    }

    /// Divides all names into ranges whose views need little memory. Fails if a catalog block of `shard` is
    /// unreadable, or if the manifest does not keep all packs of the catalog.
    pub async fn list_name_ranges(&self, shard: ShardId) -> Result<Vec<NameRange>, PageError> {
        let key = format_manifest_key(shard);
        let mut manifest = self.store.read_value::<Manifest>(&key).await?.value;
        while let Err(error) = self.check_catalog(shard, &manifest).await {
            let previous_version = manifest.version;
            manifest = self.store.read_value::<Manifest>(&key).await?.value;
            if manifest.version == previous_version {
                return Err(error);
            }
        }
        let first_blocks = manifest.catalog.blocks.iter().step_by(BLOCKS_PER_RANGE).skip(1);
        let bounds = first_blocks.map(|block| block.first_name.clone());
        let starts = [Bound::Unbounded].into_iter().chain(bounds.clone().map(Bound::Included));
        Ok(starts.zip(bounds.map(Bound::Excluded).chain([Bound::Unbounded])).collect())
    }

    async fn check_catalog(&self, shard: ShardId, manifest: &Manifest) -> Result<(), PageError> {
        let packs = PackSet::new(shard, self.page_store.clone());
        if !LoadedCatalog::new(&packs, &manifest.catalog).check_live_bytes(&packs, manifest).await?
        {
            let cause =
                FormatError::Corrupt("its live bytes are not those of its catalog".to_owned());
            return Err(ObjectError::Unreadable(format_manifest_key(shard), cause).into());
        }
        Ok(())
    }

    /// Returns the keys of the packs that the manifest of `shard` needs and the store lacks. It reads no pack.
    pub async fn list_missing_packs(&self, shard: ShardId) -> Result<Vec<String>, ObjectError> {
        let key = format_manifest_key(shard);
        let mut pack_sizes = self.store.read_value::<Manifest>(&key).await?.value.pack_sizes;
        let entries = self.store.list(&format_pack_prefix(shard)).await;
        let stored_keys: BTreeSet<_> = entries.into_iter().map(|entry| entry.key).collect();
        pack_sizes.retain(|(id, _)| !stored_keys.contains(&format_pack_key(shard, *id)));
        if !pack_sizes.is_empty() {
            // An owner deletes a pack after it has stored a manifest without it.
            let latest = self.store.read_value::<Manifest>(&key).await?.value;
            pack_sizes.retain(|(id, _)| latest.has_pack(*id));
        }
        Ok(pack_sizes.into_iter().map(|(id, _)| format_pack_key(shard, id)).collect())
    }

    /// Fetches the layers of the small ones among `versions`, with one request for those that are adjacent in a pack.
    pub async fn prefetch_small_databases(&self, versions: &[Arc<Version>]) {
        let small_versions = versions.iter().filter(|version| version.is_small());
        let mut layers = Vec::from_iter(small_versions.flat_map(|version| version.layers.to_vec()));
        layers.sort_by_key(|layer| (layer.reference.pack, layer.reference.offset));
        let working_set = WorkingSet::from_layers(&layers, MAX_PREFETCH_BYTES);
        self.page_store.fetch_working_set(&working_set, TrafficClass::Awaited).await;
    }

    /// Returns one region of the database file, and checks every page of its layers.
    pub async fn read_region(&self, version: &Version, region: u32) -> Result<Vec<u8>, PageError> {
        self.page_store.read_region(version, region).await
    }

    /// Returns those records of `shard` after the checkpoint of `manifest` whose segments or batches are readable.
    pub async fn list_readable_entries(&self, shard: ShardId, manifest: Manifest) -> Vec<LogEntry> {
        let owner_records = match manifest.owner {
            Some(owner) => self.locate_records(owner, shard).await.ok(),
            None => None,
        };
        let (owner_log, tail) = owner_records.unzip();
        let (mut entries, mut sequence) = (Vec::new(), manifest.checkpoint);
        for log in manifest.inherited.iter().chain(&owner_log) {
            let reader = self.readers.open_reader(log.incarnation);
            entries.extend(reader.read_entries(shard, sequence, log, &manifest.lost).await.0);
            sequence = sequence.max(log.last_sequence);
        }
        entries.extend(tail.into_iter().flatten().filter(|entry| entry.sequence > sequence));
        entries
    }

    /// Returns whether a shard needs records of the log of `incarnation` that no repair has covered.
    pub async fn is_log_needed(&self, incarnation: IncarnationId) -> bool {
        let needs_log =
            |_, manifest: &Manifest| manifest.needs_log(incarnation, manifest.lost.last_sequence);
        let shards = (0..self.shard_count).map(ShardId).collect();
        has_manifest(&self.store, shards, needs_log).await.unwrap_or(true)
    }

    async fn open_snapshot(
        &self,
        shard: ShardId,
        manifest: Versioned<Manifest>,
        range: &NameRange,
    ) -> Result<Replica, PageError> {
        let (store, budget) = (self.store.clone(), WriteBudget::new(u64::MAX));
        let mut replica = Replica::new(shard, manifest, store, self.page_store.clone(), &budget);
        replica.contents.load_range(&replica.packs, range).await?;
        Ok(replica)
    }

    async fn load_replica(
        &self,
        shard: ShardId,
        manifest: Versioned<Manifest>,
        range: &NameRange,
        owner_records: Option<&(InheritedLog, Vec<LogEntry>)>,
    ) -> Result<Replica, PageError> {
        let mut replica = self.open_snapshot(shard, manifest, range).await?;
        let log = owner_records.map(|(log, _)| log);
        let (entries, result) = replica.read_entries(&self.readers, log).await;
        result?;
        replica.replay_entries(entries).await?;
        let tail = owner_records.iter().flat_map(|(_, tail)| tail);
        let tail = tail.filter(|entry| entry.sequence > replica.get_sequence()).cloned().collect();
        replica.replay_entries(tail).await?;
        Ok(replica)
    }

    /// Returns the end of the shard's records in the segments of `owner`, and its records after them.
    async fn locate_records(
        &self,
        owner: IncarnationId,
        shard: ShardId,
    ) -> Result<(InheritedLog, Vec<LogEntry>), ObjectError> {
        let log = match self.logs.lock().await.entry(owner) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry.insert(self.read_log(owner).await).clone(),
        }?;
        let last_sequence = log.reader.find_last_sequence(log.record.clone(), shard).await?;
        let tail = log.tail.iter().filter(|entry| entry.shard == shard).cloned().collect();
        Ok((InheritedLog { incarnation: owner, last_sequence, parts: Vec::new() }, tail))
    }

    async fn read_log(&self, owner: IncarnationId) -> Result<Arc<OwnerLog>, ObjectError> {
        let (record, tail) = match self.omits_pending_commits.load(Ordering::Relaxed) {
            true => {
                read_acknowledged_log_tail(&self.store, owner, &self.has_undecided_commits).await?
            }
            false => read_log_tail(&self.store, owner).await?,
        };
        Ok(Arc::new(OwnerLog {
            reader: self.readers.open_reader(owner),
            record: record.into(),
            tail,
        }))
    }
}
