//! A volume in memory, whose durability and failures a test controls.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use flotilla_engine::{Committer, Page, PageChanges, Snapshot, Volume, VolumeError, VolumeId};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Pages are shared in chunks, so that a commit does not copy the whole page table.
const CHUNK_PAGE_COUNT: usize = 64;

/// Each page with the commit that wrote it.
type Chunk = Vec<Option<(Page, u64)>>;
type ReadHook = Box<dyn FnMut() + Send>;

#[derive(Clone, Default)]
struct MemorySnapshot {
    transaction_id: u64,
    page_count: u32,
    chunks: Vec<Arc<Chunk>>,
    unreadable_page_number: Arc<AtomicU32>,
    read_hook: Arc<Mutex<Option<ReadHook>>>,
}

impl Snapshot for MemorySnapshot {
    fn get_transaction_id(&self) -> u64 {
        self.transaction_id
    }

    fn get_page_count(&self) -> u32 {
        self.page_count
    }

    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        assert!((1..=self.page_count).contains(&page_number), "page {page_number} is out of range");
        if let Some(hook) = &mut *self.read_hook.lock() {
            hook();
        }
        if page_number == self.unreadable_page_number.load(Relaxed) {
            return Err(VolumeError::Failed("injected read failure".to_owned()));
        }
        let index = page_number as usize - 1;
        let page = self.chunks[index / CHUNK_PAGE_COUNT][index % CHUNK_PAGE_COUNT].clone();
        Ok(page.expect("every page was written").0)
    }

    fn find_last_change(&self, page_number: u32) -> u64 {
        let index = page_number as usize - 1;
        let page = &self.chunks[index / CHUNK_PAGE_COUNT][index % CHUNK_PAGE_COUNT];
        page.as_ref().expect("every page was written").1
    }
}

#[derive(Default)]
struct State {
    latest: Arc<MemorySnapshot>,
    /// `None` while every commit is durable at once.
    durable: Option<Arc<dyn Snapshot>>,
    commit_error: Option<VolumeError>,
}

pub struct MemoryVolume {
    id: VolumeId,
    page_size: u32,
    state: Mutex<State>,
    pub has_write_capacity: watch::Sender<bool>,
    max_size_bytes: AtomicU64,
    /// The number of further calls for which `check_for_repetition` returns true.
    pub repetition_count: AtomicU32,
    pub statement_timeout: OnceLock<Duration>,
}

impl MemoryVolume {
    pub fn new(database_id: u128, page_size: u32) -> Arc<Self> {
        Arc::new(Self {
            id: VolumeId { database_id, epoch: 1 },
            page_size,
            state: Mutex::default(),
            has_write_capacity: watch::Sender::new(true),
            max_size_bytes: AtomicU64::new(1 << 30),
            repetition_count: AtomicU32::new(0),
            statement_timeout: OnceLock::new(),
        })
    }

    /// Returns the same database in its next period of ownership.
    pub fn create_successor(&self) -> Arc<Self> {
        let state = State { latest: self.state.lock().latest.clone(), ..State::default() };
        Arc::new(Self {
            id: VolumeId { epoch: self.id.epoch + 1, ..self.id },
            page_size: self.page_size,
            state: Mutex::new(state),
            has_write_capacity: watch::Sender::new(true),
            max_size_bytes: AtomicU64::new(1 << 30),
            repetition_count: AtomicU32::new(0),
            statement_timeout: OnceLock::new(),
        })
    }

    pub fn set_uploads_paused(&self, is_paused: bool) {
        let mut state = self.state.lock();
        state.durable = is_paused.then(|| state.latest.clone() as _);
    }

    /// Pauses the uploads of the commits after `snapshot`.
    pub fn set_durable_snapshot(&self, snapshot: Arc<dyn Snapshot>) {
        self.state.lock().durable = Some(snapshot);
    }

    pub fn set_max_size(&self, max_size_bytes: u64) {
        self.max_size_bytes.store(max_size_bytes, Relaxed);
    }

    pub fn fail_next_commit(&self, error: VolumeError) {
        self.state.lock().commit_error = Some(error);
    }

    /// Makes reads of `page_number` fail. 0 ends the failures.
    pub fn set_unreadable_page(&self, page_number: u32) {
        self.state.lock().latest.unreadable_page_number.store(page_number, Relaxed);
    }

    /// Makes each read of a page call `hook`.
    pub fn set_read_hook(&self, hook: Option<ReadHook>) {
        *self.state.lock().latest.read_hook.lock() = hook;
    }

    pub fn get_transaction_id(&self) -> u64 {
        self.state.lock().latest.transaction_id
    }

    pub fn read_file(&self) -> Vec<u8> {
        let snapshot = self.get_latest_snapshot();
        let pages =
            (1..=snapshot.get_page_count()).map(|number| snapshot.read_page(number).unwrap());
        pages.flat_map(|page| page.to_vec()).collect()
    }

    /// Fills an empty volume with a SQLite file.
    pub fn write_file(&self, file: &[u8]) {
        let pages: BTreeMap<_, _> = (1..)
            .zip(file.chunks(self.page_size as usize).map(|page| Page::new(page.to_vec())))
            .collect();
        let (page_count, spilled_pages) = (pages.len() as u32, Default::default());
        self.commit(PageChanges { base_transaction_id: 0, page_count, pages, spilled_pages })
            .unwrap();
    }

    pub fn create_committer(self: &Arc<Self>) -> Committer {
        let volume = self.clone();
        Box::new(move |changes, _| volume.commit(changes))
    }

    fn commit(&self, mut changes: PageChanges) -> Result<u64, VolumeError> {
        for (page_number, page) in changes.spilled_pages.read_range(0..=u32::MAX)? {
            changes.pages.entry(page_number).or_insert(page);
        }
        let mut state = self.state.lock();
        if let Some(error) = state.commit_error.take() {
            return Err(error);
        }
        let mut snapshot = MemorySnapshot::clone(&state.latest);
        assert_eq!(changes.base_transaction_id, snapshot.transaction_id);
        for page_number in snapshot.page_count + 1..=changes.page_count {
            assert!(changes.pages.contains_key(&page_number), "new page {page_number} is missing");
        }
        snapshot.transaction_id += 1;
        snapshot.page_count = changes.page_count;
        let chunk_count = (changes.page_count as usize).div_ceil(CHUNK_PAGE_COUNT);
        snapshot.chunks.resize_with(chunk_count, || Arc::new(vec![None; CHUNK_PAGE_COUNT]));
        for (page_number, page) in changes.pages {
            assert!(page_number <= changes.page_count && page.len() == self.page_size as usize);
            let index = page_number as usize - 1;
            Arc::make_mut(&mut snapshot.chunks[index / CHUNK_PAGE_COUNT])
                [index % CHUNK_PAGE_COUNT] = Some((page, snapshot.transaction_id));
        }
        state.latest = Arc::new(snapshot);
        Ok(state.latest.transaction_id)
    }
}

#[async_trait]
impl Volume for MemoryVolume {
    fn get_id(&self) -> VolumeId {
        self.id
    }

    fn check_for_repetition(&self) -> bool {
        self.repetition_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    fn get_statement_timeout(&self, default_timeout: Duration) -> Duration {
        self.statement_timeout.get().copied().unwrap_or(default_timeout)
    }

    fn get_page_size(&self) -> u32 {
        self.page_size
    }

    fn check_access(&self) -> Result<u64, VolumeError> {
        Ok(self.max_size_bytes.load(Relaxed))
    }

    fn get_latest_snapshot(&self) -> Arc<dyn Snapshot> {
        self.state.lock().latest.clone()
    }

    fn get_durable_snapshot(&self) -> Arc<dyn Snapshot> {
        let state = self.state.lock();
        state.durable.clone().unwrap_or_else(|| state.latest.clone())
    }

    async fn wait_for_write_capacity(&self) -> bool {
        self.has_write_capacity.subscribe().wait_for(|has_capacity| *has_capacity).await.is_ok()
    }
}
