//! Finds the commits that a write transaction has read, among those that are not durable yet
//! (journal/interactive-transactions.md).

use std::cell::Cell;
use std::ops::Range;

use crate::schema::get_schema_cookie;
use crate::{Connection, Error, Snapshot};

/// The fields of page 1 that any commit may change, and that no query of an ordinary table shows: the
/// change counter, the page count and the freelist; then the two version numbers.
const BOOKKEEPING_FIELDS: [Range<usize>; 2] = [24..40, 92..100];
const FREELIST_TRUNK_OFFSET: usize = 32;

pub(crate) struct ReadSet {
    /// It only decides where new content goes.
    freelist_trunk: u32,
    /// The larger size of the snapshot and the durable state.
    size_bytes: u64,
    /// The last commit that changed a page that has been read.
    last_transaction_id: Cell<u64>,
}

impl ReadSet {
    pub fn record_read(&self, snapshot: &dyn Snapshot, page_number: u32) {
        if page_number != 1 && page_number != self.freelist_trunk {
            self.last_transaction_id.update(|id| id.max(snapshot.find_last_change(page_number)));
        }
    }
}

impl Connection {
    /// Starts to record the pages that the next transaction reads, until `set_snapshot`. `durable` is an
    /// earlier state than the connection's snapshot.
    pub fn track_reads(&self, durable: &dyn Snapshot) -> Result<(), Error> {
        let Some(latest) = self.get_snapshot() else { return Ok(()) };
        if durable.get_transaction_id() == latest.get_transaction_id()
            || durable.get_page_count() == 0
        {
            return Ok(());
        }
        let (durable_page, page) = (durable.read_page(1)?, latest.read_page(1)?);
        // A virtual table may have cached rows, and would show them without reading a page.
        if !is_equal_except_bookkeeping(&durable_page, &page)
            || !self.schema.is_plain
            || self.schema.cookie != get_schema_cookie(&page)
        {
            return Ok(());
        }
        self.release_page_cache();
        let trunk = page[FREELIST_TRUNK_OFFSET..].first_chunk().copied().map(u32::from_be_bytes);
        let page_count = durable.get_page_count().max(latest.get_page_count());
        self.context.file.borrow_mut().read_set = Some(ReadSet {
            freelist_trunk: trunk.unwrap_or(0),
            size_bytes: u64::from(page_count) * page.len() as u64,
            last_transaction_id: Cell::new(durable.get_transaction_id()),
        });
        Ok(())
    }

    /// Returns a commit after which the successful statements since `track_reads` would have had the same
    /// results, or `None` if only the snapshot is known to be one.
    pub fn find_last_read_commit(&self) -> Option<u64> {
        let file = self.context.file.borrow();
        let read_set = file.read_set.as_ref()?;
        // Near the size limit, a successful write shows that an earlier commit has freed pages.
        let is_near_limit =
            read_set.size_bytes + self.get_memory_bytes() as u64 > file.max_size_bytes;
        let statistics_id = file.statistics_transaction_id.min(file.get_transaction_id());
        (!is_near_limit).then(|| read_set.last_transaction_id.get().max(statistics_id))
    }
}

fn is_equal_except_bookkeeping(left: &[u8], right: &[u8]) -> bool {
    let [first, second] = BOOKKEEPING_FIELDS;
    let other_fields = [0..first.start, first.end..second.start, second.end..left.len()];
    other_fields.into_iter().all(|range| left.get(range.clone()) == right.get(range))
}
