use std::io;

use flotilla_engine::{Page, ScratchDisk, ScratchFile};
use flotilla_pages::CacheDevice;

use super::Disk;
use crate::executor::random;
use crate::statistics::count_event;

/// Scratch files whose writes fail partway. The engine's tests cover wrong reads, which fail a request.
pub struct SimulatedScratchDisk {
    pub write_error_probability: f64,
}

struct SimulatedFile {
    content: Disk,
    write_error_probability: f64,
}

impl ScratchDisk for SimulatedScratchDisk {
    fn create_file(&self) -> io::Result<Box<dyn ScratchFile>> {
        let write_error_probability = self.write_error_probability;
        Ok(Box::new(SimulatedFile { content: Disk::default(), write_error_probability }))
    }
}

impl ScratchFile for SimulatedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.content.read_at(buffer, offset)
    }

    fn write_pages(&self, mut pages: Vec<(u64, Page)>) -> io::Result<()> {
        let has_error = random::generate_bool(self.write_error_probability);
        if has_error {
            count_event("fault.scratch_write");
            pages.truncate(random::generate_integer(0..pages.len()));
        }
        pages.iter().try_for_each(|(offset, page)| self.content.write_at(page, *offset))?;
        if has_error { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}
