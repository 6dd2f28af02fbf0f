//! Lists a shard's databases in the order of their names, without loading them.

use std::collections::VecDeque;
use std::ops::Bound;
use std::sync::Arc;

use flotilla_format::{DatabaseEntry, DatabaseName};
use flotilla_pages::{PageError, VersionSummary};
use flotilla_store::TrafficClass;
use futures::future::try_join_all;

use super::{Block, find_block};
use crate::{DatabaseView, Shard};

/// Each read takes twice the blocks of the one before, up to this number.
const MAX_READ_AHEAD_BLOCKS: usize = 16;

/// Returns each database as of the shard's last logged record at that time. Use it on `Pool::Background`.
pub struct DatabaseCursor {
    shard: Arc<Shard>,
    /// Of the names that remain.
    start: Bound<String>,
    blocks: Arc<[Block]>,
    /// The remaining entries of `blocks[..next_index]`.
    entries: VecDeque<DatabaseEntry>,
    next_index: usize,
    read_ahead_count: usize,
}

impl DatabaseCursor {
    pub fn new(shard: Arc<Shard>, start: Bound<String>) -> Self {
        let (blocks, entries) = Default::default();
        Self { shard, start, blocks, entries, next_index: 0, read_ahead_count: 1 }
    }

    pub async fn read_next(&mut self) -> Result<Option<(DatabaseName, DatabaseView)>, PageError> {
        loop {
            if let Some(next) = self.find_next() {
                if let Some((name, _)) = &next {
                    self.start = Bound::Excluded(name.to_string());
                }
                return Ok(next);
            }
            let blocks = self.blocks[self.next_index..].iter().take(self.read_ahead_count);
            let reads =
                blocks.map(|block| block.read_entries(&self.shard.packs, TrafficClass::Awaited));
            let entries = try_join_all(reads).await?;
            self.next_index += entries.len();
            self.entries.extend(entries.into_iter().flatten());
            self.read_ahead_count = MAX_READ_AHEAD_BLOCKS.min(2 * self.read_ahead_count);
        }
    }

    /// Returns `None` if it needs the block at `next_index`.
    fn find_next(&mut self) -> Option<Option<(DatabaseName, DatabaseView)>> {
        let state = self.shard.state.lock();
        let (catalog, start) = (&state.contents.catalog, self.start.as_ref().map(String::as_str));
        if !Arc::ptr_eq(&self.blocks, &catalog.blocks) {
            (self.blocks, self.entries) = (catalog.blocks.clone(), VecDeque::new());
            self.next_index = match start {
                Bound::Included(name) | Bound::Excluded(name) => {
                    find_block(&self.blocks, name).unwrap_or(0)
                }
                Bound::Unbounded => 0,
            };
        }
        let range = (start, Bound::Unbounded);
        let is_skipped = |entry: &mut DatabaseEntry| {
            !std::ops::RangeBounds::<str>::contains(&range, entry.name.as_str())
                || catalog.deleted.contains(&entry.name)
        };
        while self.entries.pop_front_if(is_skipped).is_some() {}
        let next_block_name = || Some(&self.blocks.get(self.next_index)?.reference.first_name);
        let catalog_name = self.entries.front().map(|entry| &entry.name).or_else(next_block_name);
        let loaded = state.contents.databases.range::<str, _>(range).next();
        match (loaded, catalog_name) {
            (Some((name, database)), _) if catalog_name.is_none_or(|other| name <= other) => {
                Some(Some((name.clone(), database.get_view())))
            }
            (_, Some(_)) => self.entries.pop_front().map(|mut entry| {
                state.contents.usage.apply_to_metadata(&mut entry.metadata);
                Some(describe_entry(entry))
            }),
            (_, None) => Some(None),
        }
    }
}

/// The view has no layers.
fn describe_entry(entry: DatabaseEntry) -> (DatabaseName, DatabaseView) {
    let DatabaseEntry { name, metadata, transaction_id, page_size, page_count, .. } = entry;
    let version = VersionSummary { transaction_id, page_size, page_count, layers: Arc::default() };
    (name, DatabaseView { metadata, version })
}
