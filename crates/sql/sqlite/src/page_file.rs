//! A connection's database file: a snapshot, under the pages that the connection has committed but
//! not published, under the pages of its open transaction (journal/page-capture.md).

use std::cell::OnceCell;
use std::mem::MaybeUninit;
use std::sync::Arc;

use rusqlite::ffi;

use crate::meter::Meter;
use crate::page_map::{PageMap, Residency};
use crate::read_set::ReadSet;
use crate::schema::get_schema_cookie;
use crate::{Error, Page, PageChanges, Snapshot, VolumeError, scope};

const CHANGE_COUNTER_OFFSET: usize = 24;

fn get_change_counter(first_page: &[u8]) -> u32 {
    let bytes = first_page[CHANGE_COUNTER_OFFSET..].first_chunk().expect("a page has a header");
    u32::from_be_bytes(*bytes)
}

#[derive(Default)]
struct Overlay {
    pages: PageMap,
    /// `None` until the first write or truncation.
    page_count: Option<u32>,
}

impl Overlay {
    fn read_page(&self, page_number: u32) -> Result<Option<Page>, VolumeError> {
        // Most reads precede the first write.
        self.page_count.map_or(Ok(None), |_| self.pages.read_page(page_number))
    }

    fn set_page_count(&mut self, page_count: u32) {
        if self.page_count.is_some_and(|old_count| old_count > page_count) {
            self.pages.truncate(page_count + 1);
        }
        self.page_count = Some(page_count);
    }
}

/// A snapshot under commits that are not published.
struct CommittedSnapshot {
    base: Arc<dyn Snapshot>,
    pages: PageMap,
    page_count: u32,
}

impl Snapshot for CommittedSnapshot {
    fn get_transaction_id(&self) -> u64 {
        self.base.get_transaction_id()
    }

    fn get_page_count(&self) -> u32 {
        self.page_count
    }

    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        self.pages.read_page(page_number)?.map_or_else(|| self.base.read_page(page_number), Ok)
    }
}

pub(crate) struct PageFile {
    page_size: usize,
    snapshot: Option<Arc<dyn Snapshot>>,
    /// The commit to which `first_page` and SQLite's page cache belong. They outlive `snapshot`.
    pub cached_transaction_id: Option<u64>,
    /// Each transaction reads it several times.
    first_page: OnceCell<Page>,
    /// Of `snapshot`, while `Connection::track_reads` is in effect.
    pub read_set: Option<ReadSet>,
    committed: Overlay,
    pending: Overlay,
    residency: Residency,
    lock_level: i32,
    pub is_writable: bool,
    /// The number of commits by the connection's current session, modulo 2^32.
    pub commit_count: u32,
    pub max_size_bytes: u64,
    /// The cookie of the schema that SQLite has cached, if known.
    pub schema_cookie: Option<u32>,
    /// The last commit that the statistics of that schema can show.
    pub statistics_transaction_id: u64,
}

impl PageFile {
    pub fn new(page_size: u32, meter: Arc<Meter>) -> Self {
        Self {
            page_size: page_size as usize,
            snapshot: None,
            cached_transaction_id: None,
            first_page: OnceCell::new(),
            read_set: None,
            committed: Overlay::default(),
            pending: Overlay::default(),
            residency: Residency::new(meter, page_size as usize, 1),
            lock_level: ffi::SQLITE_LOCK_NONE,
            is_writable: false,
            commit_count: 0,
            max_size_bytes: u64::MAX,
            schema_cookie: None,
            statistics_transaction_id: 0,
        }
    }

    pub fn get_snapshot(&self) -> Option<&Arc<dyn Snapshot>> {
        self.snapshot.as_ref()
    }

    pub fn set_snapshot(&mut self, snapshot: Option<Arc<dyn Snapshot>>) {
        assert!(!self.has_commits(), "the snapshot must not change under unpublished commits");
        if let Some(id) = snapshot.as_ref().map(|snapshot| snapshot.get_transaction_id())
            && self.cached_transaction_id.replace(id) != Some(id)
        {
            self.first_page.take();
        }
        self.snapshot = snapshot;
        self.read_set = None;
        self.shrink_charge();
    }

    pub fn clear_cache(&mut self) {
        self.cached_transaction_id = None;
        self.first_page.take();
    }

    /// Returns the state on which the open transaction began.
    pub fn create_committed_snapshot(&self) -> Result<Arc<dyn Snapshot>, VolumeError> {
        Ok(Arc::new(CommittedSnapshot {
            base: self.snapshot.clone().ok_or(VolumeError::Closed)?,
            pages: self.committed.pages.clone(),
            page_count: self.get_committed_page_count(),
        }))
    }

    pub fn get_page_size(&self) -> u32 {
        self.page_size as u32
    }

    pub fn has_commits(&self) -> bool {
        self.committed.page_count.is_some()
    }

    pub fn get_transaction_id(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.get_transaction_id())
    }

    pub fn record_statistics_load(&mut self) {
        let may_show_own_writes =
            self.has_commits() || self.lock_level >= ffi::SQLITE_LOCK_RESERVED;
        let transaction_id = self.get_transaction_id() + u64::from(may_show_own_writes);
        self.statistics_transaction_id = self.statistics_transaction_id.max(transaction_id);
    }

    pub fn get_lock_level(&self) -> i32 {
        self.lock_level
    }

    pub fn get_size(&self) -> u64 {
        u64::from(self.get_page_count()) * self.page_size as u64
    }

    pub fn read_schema_cookie(&self) -> Result<u32, VolumeError> {
        Ok(if self.get_page_count() == 0 { 0 } else { get_schema_cookie(&self.read_page(1)?) })
    }

    /// Returns a number that changes with each commit of another session.
    pub fn read_data_version(&self) -> Result<u32, VolumeError> {
        let change_counter =
            if self.get_page_count() == 0 { 0 } else { get_change_counter(&self.read_page(1)?) };
        Ok(change_counter.wrapping_sub(self.commit_count).wrapping_add(1))
    }

    /// Fills `buffer`, with zeros past the end of the file. Returns whether it lies within the file.
    pub fn read(
        &self,
        mut offset: u64,
        mut buffer: &mut [MaybeUninit<u8>],
    ) -> Result<bool, VolumeError> {
        while !buffer.is_empty() {
            if offset >= self.get_size() {
                buffer.fill(MaybeUninit::new(0));
                return Ok(false);
            }
            let page = self.read_page((offset / self.page_size as u64) as u32 + 1)?;
            let source = &page[(offset % self.page_size as u64) as usize..];
            let (target, remainder) = buffer.split_at_mut(source.len().min(buffer.len()));
            target.write_copy_of_slice(&source[..target.len()]);
            offset += target.len() as u64;
            buffer = remainder;
        }
        Ok(true)
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Error> {
        if data.len() != self.page_size {
            let message = format!("the page size is fixed at {} bytes", self.page_size);
            return Err(Error::new(ffi::SQLITE_IOERR, message));
        }
        let page_number = self.convert_to_page_count(offset)? + 1;
        self.extend(page_number - 1)?;
        self.check_size_limit(page_number)?;
        self.insert_page(page_number, Page::new(data.to_vec()))
    }

    pub fn truncate(&mut self, size_bytes: u64) -> Result<(), Error> {
        let page_count = self.convert_to_page_count(size_bytes)?;
        self.extend(page_count)?;
        self.pending.set_page_count(page_count);
        self.shrink_charge();
        Ok(())
    }

    pub fn lock(&mut self, level: i32) -> Result<(), Error> {
        if level >= ffi::SQLITE_LOCK_RESERVED && !self.is_writable {
            return Err(Error::WriteLockRequired);
        }
        self.lock_level = level;
        Ok(())
    }

    /// Discards the writes that were not committed.
    pub fn unlock(&mut self, level: i32) {
        self.lock_level = level;
        self.pending = Overlay::default();
        self.shrink_charge();
    }

    pub fn commit(&mut self) -> Result<(), VolumeError> {
        let Overlay { pages, page_count: Some(page_count) } = std::mem::take(&mut self.pending)
        else {
            return Ok(());
        };
        if let Some(first_page) = &pages.read_page(1)? {
            self.check_base_version(first_page)?;
            self.commit_count = self.commit_count.wrapping_add(1);
            self.schema_cookie = Some(get_schema_cookie(first_page));
        }
        self.committed.pages.append(pages);
        self.committed.set_page_count(page_count);
        self.shrink_charge();
        Ok(())
    }

    /// A commit increments the change counter of the state that SQLite's pager has read. If that was another
    /// state, its page count and freelist would overwrite pages that are in use.
    fn check_base_version(&self, first_page: &Page) -> Result<(), VolumeError> {
        if self.get_page_count() == 0 {
            return Ok(());
        }
        let actual = get_change_counter(first_page).wrapping_sub(1);
        let expected = get_change_counter(&self.read_page(1)?);
        if actual == expected {
            return Ok(());
        }
        Err(VolumeError::Failed(format!(
            "the commit was refused: it began at change counter {actual}, but the database is at \
             {expected}"
        )))
    }

    /// The pages stay charged until `set_snapshot`, since publishing them may wait.
    pub fn take_changes(&mut self) -> Option<PageChanges> {
        let page_count = self.committed.page_count.take()?;
        let PageMap { resident: pages, spilled: spilled_pages } =
            std::mem::take(&mut self.committed.pages);
        let base_transaction_id = self.snapshot.take()?.get_transaction_id();
        self.cached_transaction_id = Some(base_transaction_id + 1);
        self.first_page = pages.get(&1).cloned().map(OnceCell::from).unwrap_or_default();
        Some(PageChanges { base_transaction_id, page_count, pages, spilled_pages })
    }

    fn get_committed_page_count(&self) -> u32 {
        let get_base_count = || self.snapshot.as_ref().map_or(0, |base| base.get_page_count());
        self.committed.page_count.unwrap_or_else(get_base_count)
    }

    fn get_page_count(&self) -> u32 {
        self.pending.page_count.unwrap_or_else(|| self.get_committed_page_count())
    }

    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        let page = self.pending.read_page(page_number)?;
        page.map_or_else(|| self.read_committed_page(page_number), Ok)
    }

    /// Returns a page as it was before the open transaction.
    pub fn read_committed_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        if let Some(page) = self.committed.read_page(page_number)? {
            return Ok(page);
        }
        let snapshot = self.snapshot.as_ref().ok_or(VolumeError::Closed)?;
        if let Some(page) = self.first_page.get().filter(|_| page_number == 1) {
            return Ok(page.clone());
        }
        if let Some(read_set) = &self.read_set {
            read_set.record_read(&**snapshot, page_number);
        }
        let page = scope::leave(|| snapshot.read_page(page_number))?;
        if page.len() != self.page_size {
            let (actual, expected) = (page.len(), self.page_size);
            let message = format!("page {page_number} has {actual} bytes, expected {expected}");
            return Err(VolumeError::Failed(message));
        }
        if page_number == 1 {
            self.first_page.get_or_init(|| page.clone());
        }
        Ok(page)
    }

    fn convert_to_page_count(&self, size_bytes: u64) -> Result<u32, Error> {
        let page_size = self.page_size as u64;
        let page_count = u32::try_from(size_bytes / page_size).ok();
        page_count
            .filter(|&count| count < u32::MAX && size_bytes.is_multiple_of(page_size))
            .ok_or_else(|| {
                Error::new(ffi::SQLITE_IOERR, format!("offset {size_bytes} is not a page boundary"))
            })
    }

    /// A database that is already over its limit can still be changed, but cannot grow.
    fn check_size_limit(&self, page_count: u32) -> Result<(), Error> {
        let limit = self.max_size_bytes;
        if u64::from(page_count) * self.page_size as u64 > limit
            && page_count > self.get_committed_page_count()
        {
            let message = format!("database or disk is full: the size limit is {limit} bytes");
            return Err(Error::new(ffi::SQLITE_FULL, message));
        }
        Ok(())
    }

    /// Appends zeroed pages. SQLite never writes the lock-byte page, nor pages that it allocates and
    /// frees in one transaction, but a snapshot has no holes.
    fn extend(&mut self, page_count: u32) -> Result<(), Error> {
        if page_count > self.get_page_count() {
            self.check_size_limit(page_count)?;
            let zero_page = Page::from(vec![0; self.page_size]);
            for page_number in self.get_page_count() + 1..=page_count {
                self.insert_page(page_number, zero_page.clone())?;
            }
        }
        Ok(())
    }

    fn insert_page(&mut self, page_number: u32, page: Page) -> Result<(), Error> {
        self.residency.reserve_page(&mut [&mut self.committed.pages, &mut self.pending.pages])?;
        self.pending.page_count = Some(self.get_page_count().max(page_number));
        self.pending.pages.resident.insert(page_number, page);
        Ok(())
    }

    fn shrink_charge(&mut self) {
        self.residency.release_pages(&[&mut self.committed.pages, &mut self.pending.pages]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryBudget, MemoryLimits};

    const PAGE_BYTES: usize = 512;

    struct SinglePageSnapshot {
        change_counter: u32,
    }

    impl Snapshot for SinglePageSnapshot {
        fn get_transaction_id(&self) -> u64 {
            1
        }

        fn get_page_count(&self) -> u32 {
            1
        }

        fn read_page(&self, _: u32) -> Result<Page, VolumeError> {
            Ok(create_first_page(self.change_counter).into())
        }
    }

    fn create_first_page(change_counter: u32) -> Vec<u8> {
        let mut page = vec![0; PAGE_BYTES];
        page[CHANGE_COUNTER_OFFSET..][..4].copy_from_slice(&change_counter.to_be_bytes());
        page
    }

    #[test]
    fn commit_must_continue_the_change_counter_of_its_snapshot() {
        for (change_counter, written_counter, is_accepted) in
            [(7, 8, true), (u32::MAX, 0, true), (7, 7, false), (7, 9, false)]
        {
            let account = MemoryBudget::new(MemoryLimits::default()).create_account();
            let mut file = PageFile::new(PAGE_BYTES as u32, Meter::new(&account));
            file.set_snapshot(Some(Arc::new(SinglePageSnapshot { change_counter })));
            file.write(0, &create_first_page(written_counter)).unwrap();
            assert_eq!(file.commit().is_ok(), is_accepted, "{change_counter}, {written_counter}");
            assert_eq!(file.take_changes().is_some(), is_accepted);
        }
    }
}
