//! Pages of one size, in memory until they exceed their share of it, and then in scratch files.

use std::collections::BTreeMap;
use std::sync::Arc;

use rusqlite::ffi;

use crate::meter::{Charge, Meter};
use crate::scratch::ScratchError;
use crate::{Error, Page, SpilledPages, VolumeError};

/// The growth between two comparisons with the threshold, and so the least that is spilled.
const CHECK_INTERVAL_BYTES: usize = 32 << 10;
/// Lowers the threshold while large requests lack memory, to within a database's base memory.
const CONTENTION_DIVISOR: usize = 32;

#[derive(Clone, Default)]
pub(crate) struct PageMap {
    /// These hide their copies in `spilled`.
    pub resident: BTreeMap<u32, Page>,
    pub spilled: SpilledPages,
}

impl PageMap {
    pub fn read_page(&self, page_number: u32) -> Result<Option<Page>, VolumeError> {
        match self.resident.get(&page_number) {
            Some(page) => Ok(Some(page.clone())),
            None if self.spilled.is_empty() => Ok(None),
            None => self.spilled.read_page(page_number),
        }
    }

    /// Removes the pages from `first_number` on.
    pub fn truncate(&mut self, first_number: u32) {
        self.resident.split_off(&first_number);
        self.spilled.truncate(first_number);
    }

    /// Adds the pages of `newer`, without reading or writing any.
    pub fn append(&mut self, newer: Self) {
        if !newer.spilled.is_empty() {
            self.resident.retain(|number, _| !newer.spilled.contains(*number));
            self.spilled.append(newer.spilled);
        }
        match self.resident.is_empty() {
            true => self.resident = newer.resident,
            false => self.resident.extend(newer.resident),
        }
    }
}

/// Charges the resident pages of a file's maps, and decides when they spill.
pub(crate) struct Residency {
    meter: Arc<Meter>,
    charge: Charge,
    page_size: usize,
    /// Divides the threshold of the scratch space.
    threshold_divisor: usize,
    next_check_bytes: usize,
}

impl Residency {
    pub fn new(meter: Arc<Meter>, page_size: usize, threshold_divisor: usize) -> Self {
        let charge = Charge::new(meter.clone());
        Self { meter, charge, page_size, threshold_divisor, next_check_bytes: CHECK_INTERVAL_BYTES }
    }

    /// Charges one more page. If the disk fails, the pages stay in memory until its limit is reached.
    pub fn reserve_page(&mut self, maps: &mut [&mut PageMap]) -> Result<(), Error> {
        let mut resident_bytes = self.count_resident_bytes(maps);
        if resident_bytes >= self.next_check_bytes {
            let delay_bytes = match self.get_threshold() {
                Some(threshold)
                    if resident_bytes >= threshold && self.spill_pages(maps).is_err() =>
                {
                    threshold
                }
                _ => CHECK_INTERVAL_BYTES,
            };
            resident_bytes = self.count_resident_bytes(maps);
            self.next_check_bytes = resident_bytes + delay_bytes;
        }
        let Err(memory_error) = self.charge.grow(resident_bytes + self.page_size) else {
            return Ok(());
        };
        if resident_bytes < CHECK_INTERVAL_BYTES || self.get_threshold().is_none() {
            return Err(memory_error.into());
        }
        self.spill_pages(maps).map_err(|error| {
            Error::new(ffi::SQLITE_FULL, format!("database or disk is full: {error}"))
        })?;
        Ok(self.charge.grow(self.page_size)?)
    }

    /// Call it after pages have left `maps`.
    pub fn release_pages(&mut self, maps: &[&mut PageMap]) {
        let resident_bytes = self.count_resident_bytes(maps);
        self.charge.shrink(resident_bytes);
        self.next_check_bytes = self.next_check_bytes.min(resident_bytes + CHECK_INTERVAL_BYTES);
    }

    fn spill_pages(&mut self, maps: &mut [&mut PageMap]) -> Result<(), ScratchError> {
        let result = maps
            .iter_mut()
            .try_for_each(|map| map.spilled.take_pages(&mut map.resident, &self.meter));
        self.release_pages(maps);
        result
    }

    fn count_resident_bytes(&self, maps: &[&mut PageMap]) -> usize {
        maps.iter().map(|map| map.resident.len()).sum::<usize>() * self.page_size
    }

    /// Returns `None` without a scratch space.
    fn get_threshold(&self) -> Option<usize> {
        let account = self.meter.get_account();
        let threshold = account.get_scratch_space()?.spill_threshold_bytes / self.threshold_divisor;
        Some(if account.is_burst_pool_contended() {
            threshold / CONTENTION_DIVISOR
        } else {
            threshold
        })
    }
}
