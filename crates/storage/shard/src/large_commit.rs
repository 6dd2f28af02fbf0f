//! Commits a transaction that exceeds memory. Its pages become layers, and one record replaces the database's layer
//! list, so neither the backlog nor a takeover grows with it (journal/large-transactions.md).

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use flotilla_budget::Kind;
use flotilla_format::{
    Change, DatabaseId, DatabaseMetadata, DatabaseName, LayerBuilder, Lsn, Payload, REGION_BYTES,
    Receipt, Record,
};
use flotilla_pages::{
    Layer, Layers, Page, PageError, ReadHistory, Version, VersionSummary, get_region_layers,
};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::database::UnloggedCommit;
use crate::{Commit, CommitTicket, DatabaseView, Shard, ShardError};

/// The packs that all large commits of a node prepare at once. Each takes up to 24 MiB.
pub(crate) const MAX_CONCURRENT_PACKS: usize =
    flotilla_budget::fixed::LARGE_COMMIT_BYTES / (24 << 20);
/// Regions with few changed pages share a pack, up to this size.
const MIN_PACK_PAGE_BYTES: usize = 4 << 20;
/// A layer gets the unchanged pages of its region too if they add at most this fraction.
const MAX_UNCHANGED_DIVISOR: usize = 32;
/// A large commit replaces the layers of a region rather than let them hold its pages more often than this. Merges begin
/// only with a snapshot, and writes wait for them at this ratio.
const MAX_REGION_COPY_COUNT: usize = 3;
/// The number of pages that take about 0.5 ms to compress.
const PAGES_PER_YIELD: usize = 128;

type Pages = BTreeMap<u32, Page>;
/// The new layer of each region that has one.
type NewLayers = BTreeMap<u32, Arc<Layer>>;

/// Nothing was changed.
#[derive(Debug)]
pub enum LargeCommitError<E> {
    Shard(ShardError),
    /// A page that a takeover has replayed as a diff has no readable base.
    Page(PageError),
    /// The error of `read_spilled_pages`.
    Source(E),
}

impl<E> From<ShardError> for LargeCommitError<E> {
    fn from(error: ShardError) -> Self {
        Self::Shard(error)
    }
}

impl Shard {
    /// Like `commit`, for a transaction with further pages, which `read_spilled_pages` returns for a range of page
    /// numbers. It returns only once the commit is durable, since readers take any page in a layer for durable.
    pub fn commit_as_layers<E>(
        self: &Arc<Self>,
        name: &DatabaseName,
        database_id: DatabaseId,
        Commit { base_transaction_id, page_count, mut pages, receipt }: Commit,
        mut read_spilled_pages: impl FnMut(RangeInclusive<u32>) -> Result<Pages, E>,
        is_authorized: impl FnOnce(&DatabaseMetadata) -> bool,
    ) -> Result<CommitTicket, LargeCommitError<E>> {
        let new_layers = self.upload_layers(name, database_id, page_count, |range| {
            let mut range_pages = read_spilled_pages(range.clone())?;
            range_pages.extend(pages.extract_if(range, |_, _| true));
            Ok(range_pages)
        })?;
        let combine = |base: &VersionSummary| {
            combine_layers(new_layers, &base.layers, base.page_size, page_count)
        };
        let commit = Commit { base_transaction_id, page_count, pages, receipt };
        let (ticket, _) =
            self.commit_layer_list(name, database_id, commit, combine, is_authorized)?;
        metrics::counter!("flotilla_large_commits_total").increment(1);
        Ok(ticket)
    }

    /// Commits the stored layers that `list_layers` returns for the latest version, in place of `Commit::pages`. It
    /// blocks until they are durable, and also returns the database after them.
    pub(crate) fn commit_layer_list(
        self: &Arc<Self>,
        name: &DatabaseName,
        database_id: DatabaseId,
        Commit { base_transaction_id, page_count, receipt, .. }: Commit,
        list_layers: impl FnOnce(&VersionSummary) -> Layers,
        is_authorized: impl FnOnce(&DatabaseMetadata) -> bool,
    ) -> Result<(CommitTicket, DatabaseView), ShardError> {
        // No earlier commit is then unlogged, so a snapshot that rebases the latest version never finds this one.
        self.block_while_serving(self.wait_for_transaction(
            name,
            database_id,
            base_transaction_id,
        ))??;
        let base = self.get_latest_version(name, database_id)?.get_summary();
        assert_eq!(base.transaction_id, base_transaction_id, "{name} had two writers");
        let transaction_id = base_transaction_id + 1;
        let layers = self.packs.assign_layers(&list_layers(&base), database_id);
        let pack_sizes = BTreeMap::from_iter(
            layers.iter().map(|layer| (layer.reference.pack, layer.get_pack_size())),
        );
        let change = Change::Replace {
            transaction_id,
            page_count,
            layers: layers.iter().map(|layer| layer.reference).collect(),
            pack_sizes: pack_sizes.into_iter().collect(),
        };
        // The state before it has a time of its own, so that a restore can be undone.
        let metadata = self.find_database(name)?.0.metadata;
        let unix_time_ms = self.context.get_unix_time_ms().max(metadata.last_commit_at_ms + 1);
        // A repeated restore reports this time.
        let receipt = receipt.map(|receipt| Receipt { unix_time_ms, ..receipt });
        let record = Record { name: name.clone(), database_id, unix_time_ms, change, receipt };
        let version = Version::new(database_id, transaction_id, base.page_size, page_count, layers);
        let result = self.log_replacement(record, version, is_authorized)?;
        if !is_mutated(Mutation::ShowUndurableLayers) {
            // The commit has had its effect. This wait ends early only if the node stops.
            self.context.runtime.block_on(self.wait_until_durable());
        }
        Ok(result)
    }

    /// Stores a layer for each region with pages of `read_pages`, or with pages of the latest version that are in none.
    fn upload_layers<E>(
        self: &Arc<Self>,
        name: &DatabaseName,
        database_id: DatabaseId,
        page_count: u32,
        mut read_pages: impl FnMut(RangeInclusive<u32>) -> Result<Pages, E>,
    ) -> Result<NewLayers, LargeCommitError<E>> {
        let page_size = self.get_latest_version(name, database_id)?.page_size;
        let mut regions = list_regions(page_size, page_count).peekable();
        let (mut uploads, mut layers) = (VecDeque::new(), NewLayers::new());
        while regions.peek().is_some() {
            let permit = self
                .block_while_serving(self.context.large_commit_permits.clone().acquire_owned())?;
            let (mut pack_pages, mut page_bytes) = (Vec::new(), 0);
            while page_bytes < MIN_PACK_PAGE_BYTES
                && let Some((region, range)) = regions.next()
            {
                self.context.runtime.yield_blocking();
                let mut pages = read_pages(range.clone()).map_err(LargeCommitError::Source)?;
                // A version that lasted through the upload would keep its pages charged after their snapshot.
                let base = self.get_latest_version(name, database_id)?;
                self.add_unstored_pages(&base, range.clone(), &mut pages)?;
                self.complete_region(&base, region, range, &mut pages)?;
                page_bytes += pages.len() * page_size as usize;
                pack_pages.extend((!pages.is_empty()).then_some((region, pages)));
            }
            let upload = self
                .clone()
                .upload_pack(pack_pages, permit.expect("the semaphore is never closed"));
            uploads.push_back(self.context.runtime.run_on(Pool::Background, upload).boxed());
        }
        for upload in uploads {
            layers.extend(self.block_while_serving(upload)?.ok_or(ShardError::Stopped)?);
        }
        Ok(layers)
    }

    /// Adds the pages in `range` that the layers of `base` lack or have outdated: its changed pages, and zeros for
    /// each new page that SQLite has not written.
    fn add_unstored_pages<E>(
        &self,
        base: &Version,
        range: RangeInclusive<u32>,
        pages: &mut Pages,
    ) -> Result<(), LargeCommitError<E>> {
        let (page_store, history) = (&self.context.page_store, ReadHistory::default());
        for page_number in range {
            if page_number > base.page_count {
                pages.entry(page_number).or_insert_with(|| vec![0; base.page_size as usize].into());
            } else if base.find_last_change(page_number) != 0 && !pages.contains_key(&page_number) {
                let page = match page_store.read_cached_page(base, page_number) {
                    Some(page) => page,
                    None => (self.block_while_serving(page_store.read_page(
                        base,
                        page_number,
                        &history,
                    ))?)
                    .map_err(LargeCommitError::Page)?,
                };
                pages.insert(page_number, page);
            }
        }
        Ok(())
    }

    /// Adds the rest of `range` if that is small, as the interior pages are after an update of all rows. They would
    /// keep the old layers in the cache, until compaction has downloaded and uploaded the whole region again.
    /// It also adds any rest if the region's layers would exceed `MAX_REGION_COPY_COUNT`.
    fn complete_region(
        &self,
        base: &Arc<Version>,
        region: u32,
        range: RangeInclusive<u32>,
        pages: &mut Pages,
    ) -> Result<(), ShardError> {
        let unchanged_numbers =
            Vec::from_iter(range.clone().filter(|number| !pages.contains_key(number)));
        let old_layers = get_region_layers(&base.layers, region).iter();
        let old_count: usize = old_layers.map(|layer| layer.reference.page_count as usize).sum();
        if !pages.is_empty()
            && !unchanged_numbers.is_empty()
            && old_count + pages.len() > MAX_REGION_COPY_COUNT * range.clone().count()
        {
            let (page_store, version) = (self.context.page_store.clone(), base.clone());
            let read = async move { page_store.read_region(&version, region).await };
            let bytes =
                self.block_while_serving(self.context.runtime.run_on(Pool::Background, read))?;
            // The old layers remain if one of them cannot be read.
            for (page_number, page) in
                range.zip(bytes.unwrap_or_default().chunks(base.page_size as usize))
            {
                pages.entry(page_number).or_insert_with(|| page.to_vec().into());
            }
            return Ok(());
        }
        if unchanged_numbers.len() > pages.len() / MAX_UNCHANGED_DIVISOR {
            return Ok(());
        }
        let read_page = |page_number| async move {
            // These reads are no scan, so each has its own history.
            let history = ReadHistory::default();
            let page = self.context.page_store.read_page(base, page_number, &history).await;
            // The old layers remain for a page that cannot be read.
            Some((page_number, page.ok()?))
        };
        let reads = join_all(unchanged_numbers.into_iter().map(read_page));
        pages.extend(self.block_while_serving(reads)?.into_iter().flatten());
        Ok(())
    }

    /// Returns `None` if the shard stops.
    async fn upload_pack(
        self: Arc<Self>,
        regions: Vec<(u32, Pages)>,
        _permit: OwnedSemaphorePermit,
    ) -> Option<NewLayers> {
        let upload = async {
            let (mut writer, mut layers) = (self.create_pack_writer(), NewLayers::new());
            for (region, pages) in regions {
                let page_bytes = pages.values().map(|page| page.len()).sum();
                let mut builder = LayerBuilder::with_capacity(pages.len(), page_bytes);
                for (index, (page_number, page)) in pages.into_iter().enumerate() {
                    if (index + 1).is_multiple_of(PAGES_PER_YIELD) {
                        tokio::task::yield_now().await;
                    }
                    builder.add_page(page_number, &page);
                }
                layers.insert(region, writer.add_layer(region, builder).await);
            }
            writer.finish().await;
            layers
        };
        self.stopped.run_until_cancelled(upload).await
    }

    /// Appends `record`, whose result is `version`, to the log.
    fn log_replacement(
        &self,
        record: Record,
        version: Version,
        is_authorized: impl FnOnce(&DatabaseMetadata) -> bool,
    ) -> Result<(CommitTicket, DatabaseView), ShardError> {
        let (log, bytes) = (&self.context.log, record.encode());
        let Record { name, database_id, unix_time_ms, change, receipt } = record;
        let Change::Replace { layers, .. } = change else {
            unreachable!("the caller has built the record")
        };
        let record_bytes = bytes.len() as u64;
        let charge_bytes =
            record_bytes + receipt.as_ref().map_or(0, |receipt| receipt.response.len() as u64);
        let charge = self
            .admit_commit(&name, database_id, charge_bytes)?
            .split_off(Kind::Records, charge_bytes);
        let payload = log.create_payload(&bytes);
        let blob = if let Payload::Blob(blob) = payload { Some(blob) } else { None };
        let (lsn_sender, lsn_receiver) = oneshot::channel::<Lsn>();
        let append_record = || {
            if let Some(blob) = blob {
                self.block_while_serving(log.upload_blob(database_id, blob, bytes))?;
            }
            let mut state = self.lock_if_serving()?;
            if let Some(receipt) = &receipt {
                self.check_receipt_limit(&state, &name, receipt)?;
            }
            let database = state.get_database(&name, database_id)?;
            if !is_authorized(&database.metadata) {
                return Err(ShardError::Unauthorized);
            }
            assert!(database.unlogged.is_empty(), "{name} had two writers");
            database.stored = version.clone();
            let (version, is_uploading) = (Arc::new(version), false);
            let commit = UnloggedCommit {
                version,
                payload,
                is_uploading,
                receipt,
                unix_time_ms,
                record_bytes,
                charge,
                lsn_sender,
            };
            database.unlogged.push_back(commit);
            self.log_ready_commits(&mut state, &name);
            self.packs.retain_until_checkpoint(&layers, state.contents.sequence);
            state.contents.last_replacement = state.contents.sequence;
            let database =
                state.get_database(&name, database_id).expect("it was found under this lock");
            Ok((CommitTicket(lsn_receiver), database.get_view()))
        };
        append_record().inspect_err(|_| blob.into_iter().for_each(|blob| log.discard_blob(blob)))
    }

    fn block_while_serving<T: Send>(
        &self,
        future: impl Future<Output = T> + Send,
    ) -> Result<T, ShardError> {
        self.context
            .runtime
            .block_on(self.stopped.run_until_cancelled(future))
            .flatten()
            .ok_or(ShardError::Stopped)
    }
}

/// Returns each region of a database with its page numbers.
fn list_regions(
    page_size: u32,
    page_count: u32,
) -> impl Iterator<Item = (u32, RangeInclusive<u32>)> {
    let region_page_count = REGION_BYTES / page_size;
    (0..page_count.div_ceil(region_page_count)).map(move |region| {
        let previous_number = region * region_page_count;
        (
            region,
            previous_number + 1..=page_count.min(previous_number.saturating_add(region_page_count)),
        )
    })
}

/// Puts each new layer before the old ones of its region, which it replaces if it has every page.
fn combine_layers(
    mut new_layers: NewLayers,
    old_layers: &[Arc<Layer>],
    page_size: u32,
    page_count: u32,
) -> Layers {
    let (mut layers, mut old_layers) = (Vec::new(), old_layers.iter().peekable());
    for (region, range) in list_regions(page_size, page_count) {
        let new_layer = new_layers.remove(&region);
        let is_complete = new_layer
            .as_ref()
            .is_some_and(|layer| layer.reference.page_count as usize == range.count());
        layers.extend(new_layer);
        while let Some(layer) = old_layers.next_if(|layer| layer.reference.region == region) {
            layers.extend((!is_complete).then(|| layer.clone()));
        }
    }
    layers.into()
}
