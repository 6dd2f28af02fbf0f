//! Downloads blocks. Adjacent ones share a request, and concurrent fetches of a block share its download.

use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::Pool;
use flotilla_store::TrafficClass;
use futures::future::{OptionFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::blocks::{BLOCK_BYTES, Block};
use crate::{Layer, PageError, PageStore};

pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// The transfer of a request for this many blocks takes about a third of a store round trip.
pub(crate) const MAX_BLOCKS_PER_REQUEST: usize = 8;
/// A third of the store client's limit, so that the hanging downloads of one database leave it to the others.
pub(crate) const MAX_FETCHES_PER_DATABASE: usize = 160;
const MERGE_REQUEST_BYTES: usize = 512 << 10;
const MAX_REQUESTS_PER_LAYER: usize = 2;

/// The result for one block or range.
pub(crate) type Fetch = Shared<oneshot::Receiver<Result<Bytes, PageError>>>;

pub(crate) async fn wait_for_fetch(fetch: Fetch) -> Result<Bytes, PageError> {
    // The channel closes only when the runtime is cancelled, which ends this task too.
    let Ok(result) = fetch.await else { return std::future::pending().await };
    result
}

/// Splits `items` into those whose blocks one request can read.
pub(crate) fn split_into_requests<T>(
    items: impl IntoIterator<Item = T>,
    get_block: impl Fn(&T) -> &Block,
) -> Vec<Vec<T>> {
    let mut requests: Vec<Vec<T>> = Vec::new();
    for item in items {
        let block = get_block(&item);
        let is_next = |request: &&mut Vec<T>| {
            let (first, last) = (get_block(&request[0]), get_block(&request[request.len() - 1]));
            (last.get_position().0, last.get_range().end)
                == (block.get_position().0, block.get_range().start)
                && block.get_range().end - first.get_range().start
                    <= (MAX_BLOCKS_PER_REQUEST * BLOCK_BYTES) as u64
        };
        match requests.last_mut().filter(is_next) {
            Some(request) => request.push(item),
            None => requests.push(vec![item]),
        }
    }
    requests
}

impl PageStore {
    /// Starts to fetch those of `blocks` that are not being fetched, and returns a result for each block.
    ///
    /// A `permit` is held while the disk is behind, so that prefetching runs at the disk's speed.
    /// Without one they are written later, or never if the disk is too far behind.
    pub(crate) fn fetch_blocks(
        self: &Arc<Self>,
        blocks: Vec<Block>,
        class: TrafficClass,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Vec<Fetch> {
        let (mut new_blocks, permit) = (Vec::new(), permit.map(Arc::new));
        let mut fetches = self.fetches.lock();
        let open_fetch = |block: Block| {
            let fetch = fetches.entry(block.get_position()).or_insert_with(|| {
                let (sender, receiver) = oneshot::channel();
                new_blocks.push((block, sender));
                receiver.shared()
            });
            fetch.clone()
        };
        let results = blocks.into_iter().map(open_fetch).collect();
        drop(fetches);
        for request in split_into_requests(new_blocks, |(block, _)| block) {
            let download = self.clone().download_blocks(request, class, permit.clone());
            self.store.get_runtime().spawn(Pool::Background, download);
        }
        results
    }

    /// Starts to fetch bytes `range` of `layer`, unless they are being fetched.
    pub(crate) fn fetch_range(self: &Arc<Self>, layer: &Arc<Layer>, range: Range<usize>) -> Fetch {
        let [start, end] = [range.start, range.end]
            .map(|offset| u64::from(layer.reference.offset) + offset as u64);
        let (key, (sender, receiver)) = ((layer.reference.pack, start, end), oneshot::channel());
        let fetch = match self.range_fetches.lock().entry(key) {
            Entry::Occupied(entry) => return entry.get().clone(),
            Entry::Vacant(entry) => entry.insert(receiver.shared()).clone(),
        };
        let (page_store, layer) = (self.clone(), layer.clone());
        self.store.get_runtime().spawn(Pool::Background, async move {
            let result = page_store.download_range(&layer, start..end, TrafficClass::Awaited).await;
            page_store.range_fetches.lock().remove(&key);
            drop(sender.send(result));
        });
        fetch
    }

    async fn download_blocks(
        self: Arc<Self>,
        blocks: Vec<(Block, oneshot::Sender<Result<Bytes, PageError>>)>,
        class: TrafficClass,
        permit: Option<Arc<OwnedSemaphorePermit>>,
    ) {
        let (first, last) = (&blocks[0].0, &blocks[blocks.len() - 1].0);
        let range = first.get_range().start..last.get_range().end;
        let mut response = self.download_range(&first.layer, range, class).await;
        let mut writes = Vec::new();
        for (block, sender) in blocks {
            let result = match &mut response {
                // A response may be a slice of the HTTP client's much larger buffer.
                Ok(bytes) => Ok(Bytes::copy_from_slice(&bytes.split_to(block.get_length()))),
                Err(error) => Err(error.clone()),
            };
            if let Ok(bytes) = &result {
                self.recent_blocks.lock().insert(block.get_position(), bytes.clone());
                writes.push((block.clone(), permit.as_ref().map(|_| bytes.clone())));
            }
            self.fetches.lock().remove(&block.get_position());
            drop(sender.send(result));
        }
        drop(response);
        self.write_fetched_blocks(writes, permit).await;
    }

    /// Reads all of `layer` at the pace of compaction, without the cache. It is a task of its own, since a
    /// future that its caller does not poll for a while would keep its turn, and block all other merges.
    pub(crate) async fn download_layer(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
    ) -> Result<Bytes, PageError> {
        let (page_store, layer) = (self.clone(), layer.clone());
        let download = async move { page_store.download_parts(&layer).await };
        self.store.get_runtime().run_until_dropped(Pool::Background, download).await
    }

    async fn download_parts(&self, layer: &Layer) -> Result<Bytes, PageError> {
        let class = TrafficClass::Compaction;
        let start = u64::from(layer.reference.offset);
        let end = start + u64::from(layer.reference.length);
        let download_part = |start: u64| async move {
            let range = start..end.min(start + MERGE_REQUEST_BYTES as u64);
            self.store.with_class(class).pace_download(range.end - range.start).await;
            self.download_range(layer, range, class).await
        };
        let parts = stream::iter((start..end).step_by(MERGE_REQUEST_BYTES)).map(download_part);
        let parts: Vec<_> = parts.buffered(MAX_REQUESTS_PER_LAYER).try_collect().await?;
        Ok(parts.concat().into())
    }

    /// Reads `range` of the pack of `layer`.
    async fn download_range(
        &self,
        layer: &Layer,
        range: Range<u64>,
        class: TrafficClass,
    ) -> Result<Bytes, PageError> {
        match class {
            TrafficClass::Compaction => {
                metrics::counter!("flotilla_compaction_fetches_total").increment(1)
            }
            TrafficClass::Move | TrafficClass::Deferrable => {
                metrics::counter!("flotilla_cache_prefetches_total").increment(1)
            }
            _ => metrics::counter!("flotilla_cache_fetches_total").increment(1),
        }
        let database_id = layer.group.database_id.filter(|_| class == TrafficClass::Awaited);
        let fairness_key = database_id.map_or(0, |id| id.0 as u64);
        let store = self.store.with_class(class).with_fairness_key(fairness_key);
        let read = async {
            let permit = database_id.map(|_| layer.group.fetch_permits.acquire());
            let _permit = OptionFuture::from(permit).await;
            store.read_range(layer.pack.get_key(), range).await
        };
        let result = store.get_runtime().run_with_timeout(FETCH_TIMEOUT, read).await;
        Ok(result.ok_or(PageError::Timeout(FETCH_TIMEOUT))??)
    }
}

#[cfg(test)]
mod tests {
    use flotilla_format::Epoch;

    use flotilla_format::{LayerRef, PackId};

    use super::*;
    use crate::blocks::list_blocks;

    #[test]
    fn adjacent_blocks_of_a_pack_share_a_request_up_to_its_limit() {
        let layers =
            [(1, 0, 10), (1, 10, 300), (1, 311, 40), (2, 351, 1)].map(|(id, start, size)| {
                let (pack, offset, length) =
                    (PackId { epoch: Epoch(1), id }, start << 10, size << 10);
                let (region, index_length, index_hash, page_count) = Default::default();
                Layer::open_detached(LayerRef {
                    region,
                    pack,
                    offset,
                    length,
                    index_length,
                    index_hash,
                    page_count,
                })
            });
        let requests = split_into_requests(list_blocks(&layers), |block| block);
        let get_kib =
            |blocks: &Vec<Block>| blocks.iter().map(Block::get_length).sum::<usize>() >> 10;
        assert_eq!(requests.iter().map(get_kib).collect::<Vec<_>>(), [234, 76, 40, 1]);
    }
}
