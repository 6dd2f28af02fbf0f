//! Follows a database through the manifests of its shard, and collects the pages that may have changed.
//!
//! Page hashes are not compared, since tenants can make them collide. A page is unchanged if no new layer has it,
//! or only a layer that a merge has written.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_format::{DatabaseName, LayerRef, REGION_BYTES, ShardId};
use flotilla_pages::{PageError, Version};
use flotilla_shard::inspect::ShardView;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use super::Bucket;

/// A missed manifest only makes more pages count as changed.
const POLL_PERIOD: Duration = Duration::from_millis(250);
const CONCURRENT_INDEX_COUNT: usize = 64;

pub struct ChangeTracker<'a> {
    bucket: &'a Bucket,
    name: &'a DatabaseName,
    pub shard: ShardId,
    state: Mutex<State>,
}

struct State {
    view: ShardView,
    version: Arc<Version>,
    changed_pages: BTreeSet<u32>,
}

impl<'a> ChangeTracker<'a> {
    /// Also returns the current version of the database.
    pub async fn start(bucket: &'a Bucket, name: &'a DatabaseName) -> Result<(Self, Arc<Version>)> {
        let shard = name.get_shard(bucket.reader.shard_count);
        let (reader, owned_name) = (bucket.reader.clone(), name.clone());
        let view =
            bucket.run_read(async move { reader.read_database_view(&owned_name).await }).await?;
        let database = view.databases.get(name);
        let version =
            database.with_context(|| format!("database {name} does not exist"))?.version.clone();
        let state = State { view, version: version.clone(), changed_pages: BTreeSet::new() };
        Ok((Self { bucket, name, shard, state: state.into() }, version))
    }

    /// Never returns. `take_changes` reports the errors that last.
    pub async fn poll_manifest(&self) {
        loop {
            self.bucket.runtime.sleep(POLL_PERIOD).await;
            drop(self.refresh_state(&mut *self.state.lock().await).await);
        }
    }

    /// Returns the current version, and every page in which it differs from the one that was returned last.
    pub async fn take_changes(&self) -> Result<(Arc<Version>, BTreeSet<u32>)> {
        let mut state = self.state.lock().await;
        self.refresh_state(&mut state).await?;
        Ok((state.version.clone(), std::mem::take(&mut state.changed_pages)))
    }

    async fn refresh_state(&self, state: &mut State) -> Result<()> {
        let Some(view) = self.bucket.read_later_view(&state.view).await? else { return Ok(()) };
        let old = state.version.clone();
        let new = view.databases.get(self.name).map(|database| database.version.clone());
        let new = new
            .filter(|new| new.database_id == old.database_id)
            .with_context(|| format!("database {} was deleted during the export", self.name))?;
        ensure!(
            new.page_size == old.page_size || old.page_count == 0,
            "the page size of database {} changed during the export",
            self.name
        );
        let has_same_epoch = view.epoch == state.view.epoch;
        if !(has_same_epoch && new.transaction_id == old.transaction_id) {
            let mut layers = list_changing_layers(&old, &new, view.is_next_snapshot(&state.view));
            if !has_same_epoch || new.transaction_id < old.transaction_id {
                // A takeover or a repair may have discarded a large commit, which uncovers older layers.
                layers.extend(list_changing_layers(&new, &old, false));
            }
            let mut layer_pages = stream::iter(layers)
                .map(|layer| self.list_layer_pages(layer, new.page_size))
                .buffer_unordered(CONCURRENT_INDEX_COUNT);
            while let Some(pages) = layer_pages.try_next().await? {
                state.changed_pages.extend(pages);
            }
            state.changed_pages.extend((1..=new.page_count).filter(|&page_number| {
                page_number > old.page_count
                    || [&old, &new].iter().any(|version| version.find_last_change(page_number) > 0)
            }));
        }
        (state.view, state.version) = (view, new);
        Ok(())
    }

    /// Returns all pages of the layer's region if its index cannot be read.
    async fn list_layer_pages(&self, layer: LayerRef, page_size: u32) -> Result<Vec<u32>> {
        match self.bucket.read_index(self.shard, layer).await {
            Ok(index) => Ok(index.0.iter().map(|entry| entry.page_number).collect()),
            Err(error) if error.is::<PageError>() => {
                let count = REGION_BYTES / page_size;
                let start = layer.region.saturating_mul(count);
                Ok((1..=count).map(|offset| start.saturating_add(offset)).collect())
            }
            Err(error) => Err(error),
        }
    }
}

/// Returns the layers of `new` that may hold changes since `old`. `is_next` says that only one snapshot lies between
/// them, and no large commit or restore. A snapshot adds at most one layer of changes to a region, as its newest, and merges change no page.
fn list_changing_layers(old: &Version, new: &Version, is_next: bool) -> Vec<LayerRef> {
    let get_position = |layer: &LayerRef| (layer.pack, layer.offset);
    let known: BTreeSet<_> =
        old.layers.iter().map(|layer| get_position(&layer.reference)).collect();
    let regions =
        new.layers.chunk_by(|first, second| first.reference.region == second.reference.region);
    let candidates = regions.flat_map(|layers| if is_next { &layers[..1] } else { layers });
    let references = candidates.map(|layer| layer.reference);
    references.filter(|layer| !known.contains(&get_position(layer))).collect()
}
