//! Pages in scratch files. Each is the only copy, so memory keeps its checksum, and a mismatch fails the request.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use xxhash_rust::xxh3::xxh3_64;

use crate::meter::{Charge, Meter};
use crate::scratch::{ScratchCharge, ScratchError, ScratchFile};
use crate::{Page, VolumeError, scope};

const PAGES_PER_CHUNK: u32 = 256;
const BYTES_PER_WRITE: usize = 1 << 20;

type Checksum = NonZeroU32;
type Chunk = [Option<Checksum>; PAGES_PER_CHUNK as usize];

/// Has page `n` at `n` times the page size, so a page that is written again takes no further space.
struct SpillFile {
    file: Box<dyn ScratchFile>,
    page_size: usize,
    /// By page number, divided by `PAGES_PER_CHUNK`.
    checksums: BTreeMap<u32, Box<Chunk>>,
    written_bytes: u64,
    disk_charge: ScratchCharge,
    memory_charge: Charge,
}

/// A clone shares the files, and must be dropped before the original changes.
#[derive(Clone, Default)]
pub struct SpilledPages {
    /// Oldest first. Each transaction of a request has its own, since a rollback discards it.
    files: Vec<Arc<SpillFile>>,
}

fn compute_checksum(page: &[u8]) -> Checksum {
    Checksum::new(xxh3_64(page) as u32).unwrap_or(Checksum::MAX)
}

impl SpillFile {
    fn get_checksum(&self, page_number: u32) -> Option<Checksum> {
        self.checksums.get(&(page_number / PAGES_PER_CHUNK))?
            [(page_number % PAGES_PER_CHUNK) as usize]
    }

    fn get_offset(&self, page_number: u32) -> u64 {
        u64::from(page_number) * self.page_size as u64
    }

    fn list_page_numbers(&self, range: RangeInclusive<u32>) -> impl Iterator<Item = u32> {
        let chunks =
            self.checksums.range(range.start() / PAGES_PER_CHUNK..=range.end() / PAGES_PER_CHUNK);
        let numbers = chunks.flat_map(|(index, chunk)| {
            (0..).zip(&**chunk).filter_map(move |(offset, checksum)| {
                checksum.map(|_| index * PAGES_PER_CHUNK + offset)
            })
        });
        numbers.filter(move |number| range.contains(number))
    }

    fn read_page(&self, page_number: u32, checksum: Checksum) -> Result<Page, VolumeError> {
        let mut page = vec![0; self.page_size];
        let problem =
            match scope::leave(|| self.file.read_at(&mut page, self.get_offset(page_number))) {
                Ok(()) if compute_checksum(&page) == checksum => return Ok(page.into()),
                Ok(()) => "its checksum differs".to_owned(),
                Err(error) => error.to_string(),
            };
        Err(VolumeError::Failed(format!(
            "the request has had no effect, because a page in the node's scratch space is unreadable: {problem}"
        )))
    }

    fn write_pages(&mut self, pages: &[(u32, Page)]) -> Result<(), ScratchError> {
        let new_count =
            pages.iter().filter(|(number, _)| self.get_checksum(*number).is_none()).count();
        let written_bytes = self.written_bytes + (new_count * self.page_size) as u64;
        self.disk_charge.grow(written_bytes)?;
        let writes =
            pages.iter().map(|(number, page)| (self.get_offset(*number), page.clone())).collect();
        let result = scope::leave(|| self.file.write_pages(writes));
        self.written_bytes = written_bytes;
        for (number, page) in pages {
            let chunk = self.checksums.entry(number / PAGES_PER_CHUNK);
            // A failed write may have damaged the previous copy.
            chunk.or_insert_with(|| Box::new([None; _]))[(number % PAGES_PER_CHUNK) as usize] =
                result.is_ok().then(|| compute_checksum(page));
        }
        if result.is_err() {
            self.written_bytes -= (pages.len() * self.page_size) as u64;
        }
        // The caller frees more than this.
        self.memory_charge.grow_beyond_limit(self.checksums.len() * size_of::<Chunk>());
        Ok(result?)
    }
}

impl SpilledPages {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Reads the pages whose numbers are in `range`. Call it from a blocking job.
    pub fn read_range(
        &self,
        range: RangeInclusive<u32>,
    ) -> Result<BTreeMap<u32, Page>, VolumeError> {
        let mut pages = BTreeMap::new();
        for number in self.files.iter().flat_map(|file| file.list_page_numbers(range.clone())) {
            if !pages.contains_key(&number) {
                pages.extend(self.read_page(number)?.map(|page| (number, page)));
            }
        }
        Ok(pages)
    }

    pub(crate) fn contains(&self, page_number: u32) -> bool {
        self.files.iter().any(|file| file.get_checksum(page_number).is_some())
    }

    pub(crate) fn read_page(&self, page_number: u32) -> Result<Option<Page>, VolumeError> {
        let read = |file: &Arc<SpillFile>| {
            Some(file.read_page(page_number, file.get_checksum(page_number)?))
        };
        self.files.iter().rev().find_map(read).transpose()
    }

    /// Moves `pages` to disk. After an error, `pages` has the rest, which must keep hiding their older copies.
    pub(crate) fn take_pages(
        &mut self,
        pages: &mut BTreeMap<u32, Page>,
        meter: &Arc<Meter>,
    ) -> Result<(), ScratchError> {
        let Some(page_size) = pages.values().next().map(|page| page.len()) else { return Ok(()) };
        if self.files.is_empty() {
            let account = meter.get_account();
            let space = account
                .get_scratch_space()
                .expect("only an account with scratch space spills")
                .clone();
            let (file, disk_charge) = scope::leave(|| {
                space.create_file(account, meter.max_database_bytes.load(Relaxed))
            })?;
            let (checksums, memory_charge) = (BTreeMap::new(), Charge::new(meter.clone()));
            let file = SpillFile {
                file,
                page_size,
                checksums,
                written_bytes: 0,
                disk_charge,
                memory_charge,
            };
            self.files.push(Arc::new(file));
        }
        let file = get_file_mut(self.files.last_mut().expect("a file exists"));
        let mut result = Ok(());
        while result.is_ok() && !pages.is_empty() {
            let batch = Vec::from_iter(
                std::iter::from_fn(|| pages.pop_first()).take(BYTES_PER_WRITE / page_size),
            );
            result = file.write_pages(&batch).inspect_err(|_| pages.extend(batch));
        }
        self.remove_empty_files();
        result
    }

    /// Adds the files of `newer`, and frees those of which it replaces every page.
    pub(crate) fn append(&mut self, mut newer: Self) {
        self.files.retain(|file| {
            !file.list_page_numbers(0..=u32::MAX).all(|number| newer.contains(number))
        });
        self.files.append(&mut newer.files);
    }

    /// Removes the pages from `first_number` on.
    pub(crate) fn truncate(&mut self, first_number: u32) {
        let chunk_index = first_number / PAGES_PER_CHUNK;
        for file in self.files.iter_mut().map(get_file_mut) {
            file.checksums.split_off(&(chunk_index + 1));
            if let Some(chunk) = file.checksums.get_mut(&chunk_index) {
                chunk[(first_number % PAGES_PER_CHUNK) as usize..].fill(None);
            }
        }
        self.remove_empty_files();
    }

    fn remove_empty_files(&mut self) {
        self.files.retain(|file| file.list_page_numbers(0..=u32::MAX).next().is_some());
    }
}

fn get_file_mut(file: &mut Arc<SpillFile>) -> &mut SpillFile {
    Arc::get_mut(file).expect("no clone outlives a change of its original")
}
