//! One request's view of a volume whose cache lacks some pages.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use flotilla_engine::{Page, PageFetch, Snapshot, Volume, VolumeError, VolumeId, Work};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::volume::MemoryVolume;
use super::wait_for;

#[derive(Default)]
pub struct ColdCache {
    pub missing_pages: Mutex<BTreeSet<u32>>,
    pub is_store_paused: watch::Sender<bool>,
    pub fetch_error: Mutex<Option<VolumeError>>,
    /// The runs that a miss has ended.
    pub miss_count: AtomicUsize,
    /// The fetches that have started as tasks, and those inside SQLite.
    pub deferred_count: AtomicUsize,
    pub blocking_count: AtomicUsize,
    pub written_row_count: AtomicUsize,
}

impl ColdCache {
    async fn fetch_page(&self, page_number: u32) -> Result<(), VolumeError> {
        drop(self.is_store_paused.subscribe().wait_for(|is_paused| !is_paused).await);
        self.missing_pages.lock().remove(&page_number);
        self.fetch_error.lock().take().map_or(Ok(()), Err)
    }
}

/// `Some` between `begin_deferral` and `end_deferral`, with the page that was missed first.
type Deferral = Arc<Mutex<Option<Option<u32>>>>;

pub struct ColdVolume {
    volume: Arc<MemoryVolume>,
    cache: Arc<ColdCache>,
    deferral: Deferral,
}

struct ColdSnapshot {
    snapshot: Arc<dyn Snapshot>,
    cache: Arc<ColdCache>,
    deferral: Deferral,
}

impl ColdVolume {
    pub fn new(volume: Arc<MemoryVolume>, cache: Arc<ColdCache>) -> Arc<Self> {
        Arc::new(Self { volume, cache, deferral: Deferral::default() })
    }

    fn wrap_snapshot(&self, snapshot: Arc<dyn Snapshot>) -> Arc<dyn Snapshot> {
        Arc::new(ColdSnapshot {
            snapshot,
            cache: self.cache.clone(),
            deferral: self.deferral.clone(),
        })
    }
}

impl Snapshot for ColdSnapshot {
    fn get_transaction_id(&self) -> u64 {
        self.snapshot.get_transaction_id()
    }

    fn get_page_count(&self) -> u32 {
        self.snapshot.get_page_count()
    }

    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        if self.cache.missing_pages.lock().contains(&page_number) {
            if let Some(missed_page) = &mut *self.deferral.lock() {
                missed_page.get_or_insert(page_number);
                return Err(VolumeError::Deferred);
            }
            self.cache.blocking_count.fetch_add(1, Relaxed);
            wait_for(self.cache.fetch_page(page_number))?;
        }
        self.snapshot.read_page(page_number)
    }
}

#[async_trait]
impl Volume for ColdVolume {
    fn get_id(&self) -> VolumeId {
        self.volume.get_id()
    }

    fn get_page_size(&self) -> u32 {
        self.volume.get_page_size()
    }

    fn check_access(&self) -> Result<u64, VolumeError> {
        self.volume.check_access()
    }

    fn get_latest_snapshot(&self) -> Arc<dyn Snapshot> {
        self.wrap_snapshot(self.volume.get_latest_snapshot())
    }

    fn get_durable_snapshot(&self) -> Arc<dyn Snapshot> {
        self.wrap_snapshot(self.volume.get_durable_snapshot())
    }

    fn begin_deferral(&self, _deadline: Duration) {
        *self.deferral.lock() = Some(None);
    }

    fn end_deferral(&self) -> Option<PageFetch> {
        let (page_number, cache) = (self.deferral.lock().take()??, self.cache.clone());
        cache.miss_count.fetch_add(1, Relaxed);
        let fetch = async move {
            cache.deferred_count.fetch_add(1, Relaxed);
            cache.fetch_page(page_number).await
        };
        Some(fetch.boxed())
    }

    fn record_work(&self, part: Work) {
        self.cache.written_row_count.fetch_add(part.written_row_count as usize, Relaxed);
    }

    async fn wait_for_write_capacity(&self) -> bool {
        self.volume.wait_for_write_capacity().await
    }
}
