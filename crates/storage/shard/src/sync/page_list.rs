//! The pages of one response.
//!
//! libSQL compares each frame with the one that its WAL already has under that number, and fails if they differ. That
//! is its only defense against local writes and late responses, and two rules keep it effective:
//!
//! - A response begins with page 1, which differs between any two states.
//! - Only the commit frame repeats a page. The WAL would store any other repetition once, and so fall behind the count.

pub struct PageList {
    /// Ascending, or `None` for all pages.
    selection: Option<Vec<u32>>,
    /// The page that stands for an empty database counts.
    database_page_count: u32,
    repeats_last_page: bool,
    /// Whether an uncommitted frame must follow the pages.
    pub has_trailer: bool,
}

impl PageList {
    /// `changed_pages` is `None` if they are unknown.
    pub(super) fn new(changed_pages: Option<Vec<u32>>, page_count: u32) -> Self {
        let selection = changed_pages.map(|mut pages| {
            pages.retain(|page_number| *page_number <= page_count);
            pages.push(1);
            pages.sort_unstable();
            pages.dedup();
            pages
        });
        Self { selection, database_page_count: page_count.max(1), ..Self::create_empty() }
    }

    pub(super) fn create_empty() -> Self {
        Self {
            selection: None,
            database_page_count: 0,
            repeats_last_page: false,
            has_trailer: false,
        }
    }

    pub fn get_count(&self) -> u32 {
        self.get_distinct_count() + u32::from(self.repeats_last_page)
    }

    fn get_distinct_count(&self) -> u32 {
        self.selection.as_ref().map_or(self.database_page_count, |pages| pages.len() as u32)
    }

    pub(super) fn get_max_count(&self) -> u32 {
        self.database_page_count + 1
    }

    /// Adds unchanged pages. `count` is at most `get_max_count`.
    pub(super) fn pad_to_count(&mut self, count: u32) {
        self.repeats_last_page = count > self.get_count();
        let missing_count = (count - self.get_count()) as usize;
        if let Some(pages) = self.selection.as_mut().filter(|_| missing_count > 0) {
            let unchanged_pages = (2..=self.database_page_count)
                .filter(|page_number| pages.binary_search(page_number).is_err());
            pages.extend(Vec::from_iter(unchanged_pages.take(missing_count)));
            pages.sort();
        }
        assert_eq!(self.get_count(), count, "the database has too few pages for the padding");
    }

    /// Returns the page numbers from `start_index` on, which never decrease.
    pub fn iterate_from(&self, start_index: u32) -> impl Iterator<Item = u32> {
        (start_index..self.get_count()).map(|index| {
            let index = index.min(self.get_distinct_count() - 1);
            self.selection.as_ref().map_or(index + 1, |pages| pages[index as usize])
        })
    }
}
