//! Checks the objects that snapshots and records name, each by itself, so that one's damage hides no other's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use flotilla_format::keys::{format_manifest_key, format_pack_key};
use flotilla_format::{LayerRef, LogEntry, Manifest, PackId, Payload, Record, ShardId};
use flotilla_log::read_blob_parts;
use flotilla_pages::PageError;
use flotilla_store::ObjectError;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::Bucket;

pub const CONCURRENT_READ_COUNT: usize = 8;

/// The first error of each object, by its key.
#[derive(Default)]
pub struct Damage(pub BTreeMap<String, String>);

impl Damage {
    /// Returns `None` after damage, and fails for any other error.
    pub fn record_result<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        let error = match result {
            Ok(output) => return Ok(Some(output)),
            Err(error) => error,
        };
        let Some(PageError::Object(ObjectError::Missing(key) | ObjectError::Unreadable(key, _))) =
            error.downcast_ref()
        else {
            return Err(error);
        };
        self.0.entry(key.clone()).or_insert_with(|| error.to_string());
        Ok(None)
    }

    /// Keeps only the errors of `packs`.
    pub fn retain_packs(&mut self, shard: ShardId, packs: impl Iterator<Item = PackId>) {
        let keys = BTreeSet::from_iter(packs.map(|pack| format_pack_key(shard, pack)));
        self.0.retain(|key, _| keys.contains(key));
    }
}

/// It reads each layer and catalog block only once.
pub struct ObjectCheck<'a> {
    bucket: &'a Bucket,
    read_extents: Mutex<BTreeSet<(ShardId, PackId, u32)>>,
}

impl<'a> ObjectCheck<'a> {
    pub fn new(bucket: &'a Bucket) -> Self {
        Self { bucket, read_extents: Mutex::default() }
    }

    fn insert_extent(&self, shard: ShardId, extent: &LayerRef) -> bool {
        self.read_extents.lock().insert((shard, extent.pack, extent.offset))
    }

    /// Each of `layers` has its page size, if that is known.
    pub async fn verify_layers(
        &self,
        shard: ShardId,
        layers: impl Iterator<Item = (LayerRef, Option<u32>)>,
        damage: &mut Damage,
    ) -> Result<()> {
        let mut results =
            stream::iter(layers.filter(|(layer, _)| self.insert_extent(shard, layer)))
                .map(|(layer, page_size)| self.bucket.verify_layer(shard, layer, page_size))
                .buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some(result) = results.next().await {
            damage.record_result(result)?;
        }
        Ok(())
    }

    /// Checks the catalog blocks of `manifest`, and the layers of all its databases.
    pub async fn verify_snapshot(&self, shard: ShardId, manifest: &Manifest) -> Result<Damage> {
        let (mut entries, mut damage) = (manifest.databases.clone(), Damage::default());
        for block in manifest.catalog.blocks.clone() {
            let extent = block.get_extent();
            if self.insert_extent(shard, &extent) {
                let (range, decode) =
                    (0..extent.length as usize, move |bytes: &[u8]| block.decode_entries(bytes));
                let result = self.bucket.read_layer_range(shard, extent, range, decode).await;
                let idle = damage.record_result(result)?.into_iter().flatten();
                entries.extend(idle.filter(|entry| !manifest.supersedes_entry(&entry.name)));
            }
        }
        let layers = (entries.iter())
            .flat_map(|entry| entry.layers.iter().map(|layer| (*layer, Some(entry.page_size))));
        self.verify_layers(shard, layers, &mut damage).await?;
        Ok(damage)
    }

    /// Checks the blob of `entry`, and the layers that its record names unless a repair may have given it up.
    pub async fn verify_record(&self, entry: &LogEntry, may_be_given_up: bool) -> Result<Damage> {
        let mut damage = Damage::default();
        let bytes = match entry.payload {
            Payload::Inline(ref bytes) => bytes.clone(),
            Payload::Blob(blob) => {
                let store = self.bucket.store.clone();
                let read = async move { Ok(join_all(read_blob_parts(&store, blob)).await) };
                let mut bytes = Vec::new();
                for part in self.bucket.run_read(read).await? {
                    let part = part.map_err(|error| PageError::from(error).into());
                    bytes.extend_from_slice(&damage.record_result(part)?.unwrap_or_default());
                }
                bytes.into()
            }
            // The check of its log names the batch.
            Payload::Lost { .. } => return Ok(damage),
        };
        if damage.0.is_empty()
            && !may_be_given_up
            && let Ok(record) = Record::decode(&bytes)
        {
            let layers = record.change.get_layers().iter().map(|layer| (*layer, None));
            self.verify_layers(entry.shard, layers, &mut damage).await?;
        }
        Ok(damage)
    }

    /// Returns `None` if it is unreadable.
    pub async fn read_manifest(&self, shard: ShardId) -> Result<Option<Manifest>> {
        let store = self.bucket.store.clone();
        let read = async move { Ok(store.read_value(&format_manifest_key(shard)).await) };
        Ok(self.bucket.run_read(read).await?.ok().map(|manifest| manifest.value))
    }

    /// Checks the records after the checkpoint of `shard`. An owner deletes their objects after its next snapshot.
    pub async fn verify_latest_records(&self, shard: ShardId) -> Result<Damage> {
        let Some(manifest) = self.read_manifest(shard).await? else { return Ok(Damage::default()) };
        let (reader, last_lost) = (self.bucket.reader.clone(), manifest.lost.last_sequence);
        let read = async move { Ok(reader.list_readable_entries(shard, manifest).await) };
        let entries = self.bucket.run_read(read).await?;
        let checks = stream::iter(&entries).then(async |entry| {
            anyhow::Ok((
                entry.sequence,
                self.verify_record(entry, entry.sequence <= last_lost).await?,
            ))
        });
        let mut results: Vec<_> = checks.try_collect().await?;
        results.retain(|(_, damage)| !damage.0.is_empty());
        if !results.is_empty()
            && let Some(latest) = self.read_manifest(shard).await?
        {
            results.retain(|(sequence, _)| *sequence > latest.checkpoint);
        }
        Ok(Damage(results.into_iter().flat_map(|(_, damage)| damage.0).collect()))
    }

    /// Checks what the present state of `shard` needs, without loading that state.
    pub async fn verify_shard(&self, shard: ShardId) -> Result<Damage> {
        let Some(manifest) = self.read_manifest(shard).await? else { return Ok(Damage::default()) };
        let mut damage = self.verify_snapshot(shard, &manifest).await?;
        // An owner deletes a pack after it has stored a manifest without it.
        let latest = self.read_manifest(shard).await?.unwrap_or(manifest);
        damage.retain_packs(shard, latest.pack_sizes.iter().map(|(pack, _)| *pack));
        damage.0.extend(self.verify_latest_records(shard).await?.0);
        Ok(damage)
    }
}
