//! The pages of a version that are in no layer. `journal/version-map.md` has the alternatives.
//!
//! The versions of a database share one table, so a commit copies nothing. A replaced page stays in it for exactly as
//! long as a version has that page.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::fast::FixedState;
use parking_lot::RwLock;

/// A page number, and the transaction that wrote the page.
type EntryKey = (u32, u64);

const GROUP_PAGE_COUNT: u32 = u64::BITS;

struct Table<T> {
    /// The pages of the newest generation, each with its transaction.
    current: HashMap<u32, (u64, Arc<T>), FixedState>,
    /// Those that only older generations have.
    replaced: BTreeMap<EntryKey, Arc<T>>,
    /// The transaction of each live generation, oldest first, and the keys of `replaced` that no later one has.
    generations: VecDeque<(u64, Vec<EntryKey>)>,
    /// A bit for each page that the table has ever had, by group of consecutive numbers.
    page_masks: BTreeMap<u32, u64>,
}

/// The state of a table after one transaction.
struct Generation<T> {
    table: Arc<RwLock<Table<T>>>,
    transaction_id: u64,
}

/// A clone is cheap, and is not affected by changes to the original.
pub(crate) struct ChangedPages<T> {
    /// `None` before the first transaction.
    generation: Option<Arc<Generation<T>>>,
    count: usize,
    /// That of the database. The table may have greater page numbers for other generations.
    page_count: u32,
}

/// Changes the newest generation, which has no clone yet.
pub(crate) struct PageUpdate<'a, T> {
    generation: &'a Generation<T>,
    count: &'a mut usize,
}

impl<T> Table<T> {
    fn find_page(&self, page_number: u32, transaction_id: u64) -> Option<(u64, &Arc<T>)> {
        match self.current.get(&page_number) {
            Some((id, page)) if *id <= transaction_id => Some((*id, page)),
            _ if self.is_newest(transaction_id) => None,
            _ => {
                let mut older =
                    self.replaced.range((page_number, 0)..=(page_number, transaction_id));
                older.next_back().map(|((_, id), page)| (*id, page))
            }
        }
    }

    fn is_newest(&self, transaction_id: u64) -> bool {
        self.generations.back().is_some_and(|(id, _)| *id == transaction_id)
    }

    /// Keeps a page that has left `current` if the generation before the newest has it.
    fn retire_page(&mut self, key: EntryKey, page: &Arc<T>) {
        let previous = self.generations.iter_mut().nth_back(1);
        if let Some((_, keys)) = previous.filter(|(id, _)| *id >= key.1) {
            keys.push(key);
            self.replaced.insert(key, page.clone());
        }
    }

    /// Returns the pages that no other generation has, so that the caller can drop them without its lock.
    fn remove_generation(&mut self, transaction_id: u64) -> Vec<Arc<T>> {
        let index = self.generations.partition_point(|(id, _)| *id < transaction_id);
        let (_, mut keys) = self.generations.remove(index).expect("the generation is live");
        let is_newest = index == self.generations.len();
        if let Some((previous_id, previous_keys)) =
            index.checked_sub(1).map(|index| &mut self.generations[index])
        {
            if is_newest {
                let removed = self.current.extract_if(|_, (id, _)| id > previous_id);
                let removed = removed.map(|(_, (_, page))| page).collect();
                for key in previous_keys.drain(..) {
                    self.current
                        .extend(self.replaced.remove(&key).map(|page| (key.0, (key.1, page))));
                }
                return removed;
            }
            previous_keys.extend(keys.extract_if(.., |(_, id)| id <= previous_id));
        }
        keys.iter().filter_map(|key| self.replaced.remove(key)).collect()
    }
}

impl<T> Drop for Generation<T> {
    fn drop(&mut self) {
        let pages = self.table.write().remove_generation(self.transaction_id);
        drop(pages);
    }
}

impl<T> Clone for ChangedPages<T> {
    fn clone(&self) -> Self {
        Self { generation: self.generation.clone(), ..*self }
    }
}

impl<T> ChangedPages<T> {
    pub fn new() -> Self {
        Self { generation: None, count: 0, page_count: 0 }
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    /// Calls `read` with the page and the transaction that wrote it.
    pub fn read_page<R>(&self, page_number: u32, read: impl FnOnce(u64, &T) -> R) -> Option<R> {
        let generation = self.generation.as_ref().filter(|_| page_number <= self.page_count)?;
        let table = generation.table.read();
        table.find_page(page_number, generation.transaction_id).map(|(id, page)| read(id, page))
    }

    /// Returns the pages in `range` that were written after `min_transaction_id`, in ascending order. It holds
    /// the lock for one group at a time, since a background thread may be descheduled with it.
    pub fn list_pages(
        &self,
        range: RangeInclusive<u32>,
        min_transaction_id: u64,
    ) -> Vec<(EntryKey, Arc<T>)> {
        let (mut pages, mut group) = (Vec::new(), range.start() / GROUP_PAGE_COUNT);
        let range = *range.start()..=self.page_count.min(*range.end());
        let Some(generation) = &self.generation else { return pages };
        loop {
            let table = generation.table.read();
            let next = table.page_masks.range(group..).next();
            let Some((&found, &mask)) =
                next.filter(|(group, _)| **group <= range.end() / GROUP_PAGE_COUNT)
            else {
                return pages;
            };
            for page_number in list_group(found, mask).filter(|number| range.contains(number)) {
                let page = table.find_page(page_number, generation.transaction_id);
                let page = page.filter(|(id, _)| *id > min_transaction_id);
                pages.extend(page.map(|(id, page)| ((page_number, id), page.clone())));
            }
            group = found + 1;
        }
    }

    /// Returns the pages that were written after `min_transaction_id`, in a table of their own.
    pub fn copy_later_pages(&self, min_transaction_id: u64) -> Self {
        match self
            .generation
            .as_ref()
            .filter(|generation| generation.transaction_id > min_transaction_id)
        {
            Some(generation) => self.create_table(generation.transaction_id, min_transaction_id),
            None => Self::new(),
        }
    }

    fn create_table(&self, transaction_id: u64, min_transaction_id: u64) -> Self {
        let (current, replaced, page_masks) = Default::default();
        let mut table = Table {
            current,
            replaced,
            page_masks,
            generations: [(transaction_id, Vec::new())].into(),
        };
        for ((page_number, id), page) in self.list_pages(1..=u32::MAX, min_transaction_id) {
            table.current.insert(page_number, (id, page));
            mark_page(&mut table.page_masks, page_number);
        }
        let count = table.current.len();
        let generation = Generation { table: Arc::new(table.into()), transaction_id };
        Self { generation: Some(generation.into()), count, page_count: self.page_count }
    }

    /// Begins a later transaction, after which the database has `page_count` pages. It must write each page that it adds.
    pub fn begin_update(&mut self, transaction_id: u64, page_count: u32) -> PageUpdate<'_, T> {
        let successor = self.generation.as_ref().and_then(|generation| {
            assert!(
                transaction_id > generation.transaction_id,
                "transaction {transaction_id} is not later"
            );
            let mut table = generation.table.write();
            table.is_newest(generation.transaction_id).then(|| {
                table.generations.push_back((transaction_id, Vec::new()));
                Arc::new(Generation { table: generation.table.clone(), transaction_id })
            })
        });
        match successor {
            Some(generation) => self.generation = Some(generation),
            // This state has no table yet, or has another successor.
            None => *self = self.create_table(transaction_id, 0),
        }
        let truncated_pages = match page_count < self.page_count {
            true => self.list_pages(page_count + 1..=u32::MAX, 0),
            false => Vec::new(),
        };
        self.page_count = page_count;
        let generation = self.generation.as_ref().expect("it was set above");
        let mut update = PageUpdate { generation, count: &mut self.count };
        for ((page_number, _), _) in truncated_pages {
            update.remove_page(page_number);
        }
        update
    }
}

impl<T> PageUpdate<'_, T> {
    pub fn insert_page(&mut self, page_number: u32, page: T) {
        let entry = (self.generation.transaction_id, Arc::new(page));
        let mut table = self.generation.table.write();
        match table.current.insert(page_number, entry) {
            Some((id, page)) => table.retire_page((page_number, id), &page),
            None => {
                mark_page(&mut table.page_masks, page_number);
                *self.count += 1;
            }
        }
    }

    pub fn remove_page(&mut self, page_number: u32) -> Option<Arc<T>> {
        let mut table = self.generation.table.write();
        let (id, page) = table.current.remove(&page_number)?;
        table.retire_page((page_number, id), &page);
        *self.count -= 1;
        Some(page)
    }
}

fn mark_page(page_masks: &mut BTreeMap<u32, u64>, page_number: u32) {
    *page_masks.entry(page_number / GROUP_PAGE_COUNT).or_default() |=
        1 << (page_number % GROUP_PAGE_COUNT);
}

fn list_group(group: u32, mask: u64) -> impl Iterator<Item = u32> {
    let bits = (0..GROUP_PAGE_COUNT).filter(move |bit| mask >> bit & 1 != 0);
    bits.map(move |bit| group * GROUP_PAGE_COUNT + bit)
}

#[cfg(test)]
mod tests;
