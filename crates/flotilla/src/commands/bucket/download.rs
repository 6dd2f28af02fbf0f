//! Copies one state of a database to a file, while its owner replaces and deletes packs.
//!
//! When a pack is gone, the copy continues with the latest state, and reads only the pages that it lacks of that.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use flotilla_format::{
    DatabaseName, LayerIndex, LayerPage, LayerRef, PackId, REGION_BYTES, ShardId,
};
use flotilla_pages::{PageError, Version};
use flotilla_transfer::create_empty_file;
use futures::future::join_all;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use tokio::sync::Semaphore;

use super::Bucket;
use super::changes::ChangeTracker;
use super::layers::{MAX_ATTEMPT_COUNT, is_pack_replaced};
use crate::commands::output::{convert_output_error, start_progress};

const CONCURRENT_REGION_COUNT: usize = 8;
/// Small, so that the reads of manifests do not queue for long on a slow link.
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// A request counts as at least this, which limits their number. It also bounds the gaps in a first copy.
const MIN_REQUEST_BYTES: usize = 32 << 10;
const MAX_REQUEST_BYTES: usize = 256 << 10;
/// How long the number of pending pages may stay above its minimum.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);

struct Download<'a> {
    bucket: &'a Bucket,
    shard: ShardId,
    file: &'a File,
    version: Arc<Version>,
    /// Whether the file lacks each page of `version`.
    is_pending: Vec<Cell<bool>>,
    /// Whether `version` is a later one than the first.
    is_catching_up: bool,
    indexes: RefCell<BTreeMap<(PackId, u32), Arc<LayerIndex>>>,
    request_permits: Semaphore,
    /// The first error of a pass. The reads in flight then complete, and no other starts.
    error: RefCell<Option<anyhow::Error>>,
    progress: ProgressBar,
}

/// Returns the version that `file` then holds. It has every commit that was acknowledged before the command began.
pub async fn download_database(
    bucket: &Bucket,
    name: &DatabaseName,
    file: &File,
) -> Result<Arc<Version>> {
    let (tracker, version) = ChangeTracker::start(bucket, name).await?;
    let download = Download {
        bucket,
        shard: tracker.shard,
        file,
        is_pending: vec![Cell::new(true); version.page_count as usize],
        is_catching_up: false,
        indexes: RefCell::default(),
        request_permits: Semaphore::new(MAX_IN_FLIGHT_BYTES),
        error: RefCell::default(),
        progress: start_progress(Some(version.get_size()), "downloading"),
        version,
    };
    let version = tokio::select! {
        result = download.copy_until_complete(&tracker, name) => result?,
        () = tracker.poll_manifest() => unreachable!("the polling has no end"),
    };
    file.set_len(version.get_size()).map_err(convert_output_error)?;
    if version.page_count == 0 {
        file.write_all_at(&create_empty_file(version.page_size), 0)
            .map_err(convert_output_error)?;
    }
    Ok(version)
}

impl Download<'_> {
    async fn copy_until_complete(
        mut self,
        tracker: &ChangeTracker<'_>,
        name: &DatabaseName,
    ) -> Result<Arc<Version>> {
        let (mut first_region, mut attempt_count) = (0, 1);
        let (mut min_pending_count, mut progress_time) = (usize::MAX, Instant::now());
        loop {
            // Each pass continues where the previous one stopped, so that no region waits for busier ones.
            let region_count = self.version.get_region_count();
            let regions = (0..region_count).map(|index| (first_region + index) % region_count);
            let copy_region = async |region| self.record_result(self.copy_region(region).await);
            stream::iter(regions.clone())
                .for_each_concurrent(CONCURRENT_REGION_COUNT, copy_region)
                .await;
            let Some(error) = self.error.take() else { return Ok(self.version) };
            if !error.is::<PageError>() {
                return Err(error);
            }
            let is_incomplete = |region: &u32| !self.list_pending_pages(*region).is_empty();
            first_region = regions.into_iter().find(is_incomplete).unwrap_or(0);

            let (version, changed_pages) = tracker.take_changes().await?;
            if !is_pack_replaced(&error, self.shard, &version) {
                if attempt_count == MAX_ATTEMPT_COUNT {
                    return Err(error);
                }
                attempt_count += 1;
            }
            self.switch_version(version, changed_pages);
            let pending_count = self.is_pending.iter().filter(|flag| flag.get()).count();
            if pending_count < min_pending_count {
                (min_pending_count, progress_time) = (pending_count, Instant::now());
            }
            ensure!(
                progress_time.elapsed() < PROGRESS_TIMEOUT,
                "for {PROGRESS_TIMEOUT:?}, database {name} has changed faster than this machine \
                 downloads it; use `flotilla db export`, whose node keeps one state"
            );
            self.progress.set_length(self.version.get_size());
            let copied_count = self.is_pending.len() - pending_count;
            self.progress.set_position(copied_count as u64 * u64::from(self.version.page_size));
        }
    }

    fn switch_version(
        &mut self,
        version: Arc<Version>,
        changed_pages: impl IntoIterator<Item = u32>,
    ) {
        self.is_pending.resize(version.page_count as usize, Cell::new(true));
        for page_number in changed_pages {
            if let Some(flag) = self.is_pending.get((page_number as usize).wrapping_sub(1)) {
                flag.set(true);
            }
        }
        let mut old_indexes = self.indexes.take();
        let positions =
            version.layers.iter().map(|layer| (layer.reference.pack, layer.reference.offset));
        self.indexes
            .get_mut()
            .extend(positions.filter_map(|position| old_indexes.remove_entry(&position)));
        (self.version, self.is_catching_up) = (version, true);
    }

    fn record_result(&self, result: Result<()>) {
        if let Err(error) = result {
            self.error.borrow_mut().get_or_insert(error);
        }
    }

    fn get_region_page_count(&self) -> u32 {
        REGION_BYTES / self.version.page_size
    }

    fn list_pending_pages(&self, region: u32) -> Vec<u32> {
        let count = self.get_region_page_count();
        let pages = (region * count + 1..=self.version.page_count).take(count as usize);
        pages.filter(|&page_number| self.is_pending[page_number as usize - 1].get()).collect()
    }

    async fn copy_region(&self, region: u32) -> Result<()> {
        let pages = self.list_pending_pages(region);
        if pages.is_empty() || self.error.borrow().is_some() {
            return Ok(());
        }
        if self.is_catching_up
            && let Some(requests) = self.plan_requests(region, pages).await?
        {
            let copy_pages =
                async |(layer, entries)| self.record_result(self.copy_pages(layer, entries).await);
            join_all(requests.into_iter().map(copy_pages)).await;
            return Ok(());
        }
        let bytes = self.bucket.read_region(&self.version, region).await?;
        self.write_pages(region * self.get_region_page_count() + 1, &bytes)
    }

    /// Returns the entries that each request reads, or `None` unless the layers have an image of each of `pages`.
    async fn plan_requests(
        &self,
        region: u32,
        mut pages: Vec<u32>,
    ) -> Result<Option<Vec<(LayerRef, Vec<LayerPage>)>>> {
        if pages.iter().any(|&page_number| self.version.find_last_change(page_number) > 0) {
            return Ok(None);
        }
        let is_first_copy = pages.len() == self.get_region_page_count() as usize;
        let max_gap_bytes = if is_first_copy { MIN_REQUEST_BYTES } else { 0 };
        let layers = self.version.layers.iter().map(|layer| layer.reference);
        let layers: Vec<_> = layers.filter(|layer| layer.region == region).collect();
        let indexes = join_all(layers.iter().map(|&layer| self.read_index(layer))).await;
        let mut requests = Vec::new();
        for (layer, index) in layers.into_iter().zip(indexes) {
            if pages.is_empty() {
                break;
            }
            let (index, mut entries) = (index?, Vec::new());
            pages.retain(|&number| {
                index.find_page(number).map(|entry| entries.push(entry)).is_none()
            });
            if entries.iter().any(LayerPage::is_diff) {
                return Ok(None);
            }
            let is_adjacent = |first: &LayerPage, second: &LayerPage| {
                let (first, second) = (first.get_range(&layer), second.get_range(&layer));
                second.start <= first.end + max_gap_bytes
                    && first.start / MAX_REQUEST_BYTES == second.start / MAX_REQUEST_BYTES
            };
            requests.extend(entries.chunk_by(is_adjacent).map(|entries| (layer, entries.to_vec())));
        }
        Ok(pages.is_empty().then_some(requests))
    }

    async fn read_index(&self, layer: LayerRef) -> Result<Arc<LayerIndex>> {
        let position = (layer.pack, layer.offset);
        if let Some(index) = self.indexes.borrow().get(&position) {
            return Ok(index.clone());
        }
        let index = Arc::new(self.bucket.read_index(self.shard, layer).await?);
        self.indexes.borrow_mut().insert(position, index.clone());
        Ok(index)
    }

    async fn copy_pages(&self, layer: LayerRef, entries: Vec<LayerPage>) -> Result<()> {
        let page_size = self.version.page_size;
        let bytes =
            (entries.len() * page_size as usize).clamp(MIN_REQUEST_BYTES, MAX_IN_FLIGHT_BYTES);
        let _permits = self.request_permits.acquire_many(bytes as u32).await?;
        if self.error.borrow().is_some() {
            return Ok(());
        }
        let pages = self.bucket.read_pages(self.shard, layer, entries, page_size).await?;
        pages.iter().try_for_each(|(page_number, page)| self.write_pages(*page_number, page))
    }

    fn write_pages(&self, first_page_number: u32, bytes: &[u8]) -> Result<()> {
        let (index, page_size) = (first_page_number as usize - 1, self.version.page_size as usize);
        self.file.write_all_at(bytes, (index * page_size) as u64).map_err(convert_output_error)?;
        self.is_pending[index..][..bytes.len() / page_size].iter().for_each(|flag| flag.set(false));
        self.progress.inc(bytes.len() as u64);
        Ok(())
    }
}
