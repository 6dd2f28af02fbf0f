use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use flotilla_format::{Epoch, LayerBuilder, PackId};
use flotilla_runtime::Pool;
use flotilla_store::Store;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::{Layer, Pack, PackSet, PageStore};

/// A pack is uploaded once it has this size.
const PACK_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 4;

struct OpenPack {
    id: PackId,
    pack: Arc<Pack>,
    bytes: Vec<u8>,
}

/// Collects layers into packs, so that a snapshot of many small databases is one store write.
/// Use it on `Pool::Background`.
pub struct PackWriter<'a> {
    packs: &'a PackSet,
    epoch: Epoch,
    store: Store,
    open_pack: Option<OpenPack>,
    uploads: VecDeque<BoxFuture<'static, ()>>,
}

impl<'a> PackWriter<'a> {
    pub fn new(packs: &'a PackSet, epoch: Epoch, store: &Store) -> Self {
        Self { packs, epoch, store: store.clone(), open_pack: None, uploads: VecDeque::new() }
    }

    pub(crate) fn get_page_store(&self) -> &'a Arc<PageStore> {
        self.packs.get_page_store()
    }

    pub async fn add_layer(&mut self, region: u32, builder: LayerBuilder) -> Arc<Layer> {
        let open_pack = self.open_pack.get_or_insert_with(|| {
            let id =
                PackId { epoch: self.epoch, id: self.store.get_runtime().generate_random_u64() };
            OpenPack { id, pack: self.packs.register_pack(id, 0), bytes: Vec::new() }
        });
        let reference = builder.finish(region, open_pack.id, &mut open_pack.bytes);
        let layer_bytes = &open_pack.bytes[reference.offset as usize..];
        self.packs.get_page_store().cache_layer(&reference, layer_bytes);
        let layer = self.packs.open_layer(reference);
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

    /// Waits until all layers are in the store.
    pub async fn finish(mut self) {
        self.start_upload();
        for upload in self.uploads {
            upload.await;
        }
    }

    fn start_upload(&mut self) {
        let Some(OpenPack { pack, bytes, .. }) = self.open_pack.take() else { return };
        pack.size.store(bytes.len() as u32, Ordering::Release);
        metrics::counter!("flotilla_layer_bytes_total").increment(bytes.len() as u64);
        let store = self.store.clone();
        let upload = async move { store.put(&pack.key, bytes.into()).await };
        self.uploads.push_back(self.store.get_runtime().run_on(Pool::Background, upload).boxed());
    }
}
