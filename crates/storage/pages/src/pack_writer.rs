use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{DatabaseId, Epoch, LayerBuilder, LayerRef, PackId};
use flotilla_runtime::Pool;
use flotilla_store::Store;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::OwnedSemaphorePermit;
use xxhash_rust::xxh3::xxh3_64;

use crate::layer::PackReference;
use crate::{Layer, PackSet, PageStore};

/// A pack is uploaded once it has this size.
const PACK_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 4;
/// The buffers of all snapshots of a node, from the compression of a layer to the end of the upload.
pub(crate) const SNAPSHOT_BUFFER_BYTES: usize = flotilla_budget::fixed::SNAPSHOT_BUFFER_BYTES;

struct OpenPack {
    id: PackId,
    pack: PackReference,
    bytes: Vec<u8>,
    layers: Vec<Arc<Layer>>,
    memory_permits: Vec<OwnedSemaphorePermit>,
}

/// Collects layers into packs, so that a snapshot of many small databases is one store write.
/// Use it on `Pool::Background`.
pub struct PackWriter<'a> {
    packs: &'a PackSet,
    epoch: Epoch,
    store: Store,
    open_pack: Option<OpenPack>,
    uploads: VecDeque<BoxFuture<'static, ()>>,
    written_bytes: u64,
}

impl<'a> PackWriter<'a> {
    pub fn new(packs: &'a PackSet, epoch: Epoch, store: &Store) -> Self {
        Self {
            packs,
            epoch,
            store: store.clone(),
            open_pack: None,
            uploads: VecDeque::new(),
            written_bytes: 0,
        }
    }

    pub(crate) fn get_page_store(&self) -> &'a Arc<PageStore> {
        self.packs.get_page_store()
    }

    /// Waits for a part of `SNAPSHOT_BUFFER_BYTES`.
    pub(crate) async fn reserve_memory(&mut self, byte_count: usize) -> OwnedSemaphorePermit {
        let permits = &self.get_page_store().snapshot_buffer_permits;
        let permit_count = byte_count.min(SNAPSHOT_BUFFER_BYTES) as u32;
        if let Ok(permit) = permits.clone().try_acquire_many_owned(permit_count) {
            return permit;
        }
        // The open pack's permits are returned only after its upload.
        self.start_upload();
        permits.clone().acquire_many_owned(permit_count).await.expect("the semaphore is not closed")
    }

    pub async fn add_layer(&mut self, region: u32, builder: LayerBuilder) -> Arc<Layer> {
        self.add_database_layer(None, region, builder, None).await
    }

    /// Adds bytes that hold no pages, for `PageStore::read_extent`.
    pub async fn add_extent(&mut self, bytes: &[u8]) -> Arc<Layer> {
        let append = |pack, pack_bytes: &mut Vec<u8>| {
            let offset = pack_bytes.len() as u32;
            pack_bytes.extend_from_slice(bytes);
            LayerRef::from_extent(pack, offset, bytes.len() as u32, xxh3_64(bytes))
        };
        self.append_to_pack(None, append, None).await
    }

    /// Keeps as much of `permit` as the layer takes, until it is uploaded.
    pub(crate) async fn add_database_layer(
        &mut self,
        database_id: Option<DatabaseId>,
        region: u32,
        builder: LayerBuilder,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Arc<Layer> {
        self.append_to_pack(database_id, |pack, bytes| builder.finish(region, pack, bytes), permit)
            .await
    }

    async fn append_to_pack(
        &mut self,
        database_id: Option<DatabaseId>,
        append: impl FnOnce(PackId, &mut Vec<u8>) -> LayerRef,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Arc<Layer> {
        let open_pack = self.open_pack.get_or_insert_with(|| {
            let id =
                PackId { epoch: self.epoch, id: self.store.get_runtime().generate_random_u64() };
            OpenPack {
                id,
                pack: self.packs.open_pack(id, 0),
                bytes: Vec::new(),
                layers: Vec::new(),
                memory_permits: Vec::new(),
            }
        });
        let reference = append(open_pack.id, &mut open_pack.bytes);
        open_pack.memory_permits.extend(permit.and_then(|mut permit| {
            permit.split(permit.num_permits().min(reference.length as usize))
        }));
        let layer = self.packs.open_layer(reference, database_id);
        open_pack.layers.push(layer.clone());
        if open_pack.bytes.len() >= PACK_BYTES {
            self.start_upload();
        }
        if self.uploads.len() >= MAX_CONCURRENT_UPLOADS
            && let Some(upload) = self.uploads.pop_front()
        {
            upload.await;
        }
        layer
    }

    /// Waits until all layers are in the store, and returns their size.
    pub async fn finish(mut self) -> u64 {
        self.start_upload();
        for upload in self.uploads {
            upload.await;
        }
        self.written_bytes
    }

    fn start_upload(&mut self) {
        let Some(OpenPack { pack, bytes, layers, memory_permits, .. }) = self.open_pack.take()
        else {
            return;
        };
        self.written_bytes += bytes.len() as u64;
        pack.set_size(bytes.len() as u32);
        metrics::counter!("flotilla_layer_bytes_total").increment(bytes.len() as u64);
        let (store, bytes) = (self.store.clone(), Bytes::from(bytes));
        self.get_page_store().cache_layers(&layers, &bytes);
        let upload = async move {
            store.put(pack.get_key(), bytes).await;
            drop(memory_permits);
        };
        self.uploads.push_back(self.store.get_runtime().run_on(Pool::Background, upload).boxed());
    }
}
