//! The chunks of a cursor that its reader's node has fetched ahead (journal/cursors-across-moves.md).

use std::collections::VecDeque;
use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_budget::attach_reservation;
use flotilla_sqlite::{MemoryAccount, ScratchCharge, ScratchFile, ScratchSpace};
use xxhash_rust::xxh3::xxh3_64;

use crate::{CursorChunk, CursorPosition, Engine};

/// The node does not know the size limit of a database that another node owns. This one allows 4 GiB of scratch space.
const ASSUMED_DATABASE_BYTES: u64 = 1 << 30;

enum Content {
    File { offset: u64, length: usize, checksum: u64 },
    Memory(Bytes),
}

struct StoredChunk {
    position: CursorPosition,
    next_position: Option<CursorPosition>,
    content: Content,
}

/// Its calls block.
pub struct CursorSpool {
    space: Option<Arc<ScratchSpace>>,
    account: Arc<MemoryAccount>,
    file: Option<(Box<dyn ScratchFile>, ScratchCharge)>,
    file_bytes: u64,
    /// A full disk must not end a result that would fit in one response, so memory takes this many further bytes.
    free_memory_bytes: usize,
    chunks: VecDeque<StoredChunk>,
}

impl Engine {
    /// Returns an account for the spools of one database.
    pub fn create_spool_account(&self) -> Arc<MemoryAccount> {
        self.budget.create_account()
    }

    pub fn create_spool(&self, account: Arc<MemoryAccount>) -> CursorSpool {
        CursorSpool {
            space: self.config.scratch_space.clone(),
            account,
            file: None,
            file_bytes: 0,
            free_memory_bytes: self.config.max_response_bytes,
            chunks: VecDeque::new(),
        }
    }
}

impl CursorSpool {
    /// Stores the chunk at `position`. Returns false if neither the disk nor the memory has room.
    pub fn append_chunk(&mut self, position: CursorPosition, chunk: CursorChunk) -> bool {
        let CursorChunk { lines, next_position } = chunk;
        let content = self.write_to_file(&lines).or_else(|| self.copy_to_memory(&lines));
        let chunk = content.map(|content| StoredChunk { position, next_position, content });
        chunk.map(|chunk| self.chunks.push_back(chunk)).is_some()
    }

    fn write_to_file(&mut self, lines: &[u8]) -> Option<Content> {
        if self.file.is_none() {
            let space = self.space.as_ref()?;
            self.file = space.create_file(self.account.clone(), ASSUMED_DATABASE_BYTES).ok();
        }
        let ((file, charge), offset, length) = (self.file.as_mut()?, self.file_bytes, lines.len());
        charge.grow(offset + length as u64).ok()?;
        // A write that has timed out may still take effect, so its range is never used again.
        self.file_bytes += length as u64;
        file.write_pages(vec![(offset, lines.to_vec().into())]).ok()?;
        Some(Content::File { offset, length, checksum: xxh3_64(lines) })
    }

    fn copy_to_memory(&mut self, lines: &[u8]) -> Option<Content> {
        let free_bytes = self.free_memory_bytes.checked_sub(lines.len())?;
        let mut reservation = self.account.create_reservation();
        reservation.resize(lines.len()).ok()?;
        self.free_memory_bytes = free_bytes;
        Some(Content::Memory(attach_reservation(lines.to_vec(), reservation)))
    }

    /// Frees the chunks before `position`, and returns whether one remains. It does not block.
    pub fn skip_to_position(&mut self, position: CursorPosition) -> bool {
        while self.chunks.pop_front_if(|chunk| chunk.position != position).is_some() {}
        !self.chunks.is_empty()
    }

    /// Call it after `skip_to_position` has returned true. The chunk stays, so that a fetch can be repeated.
    pub fn read_first_chunk(&self) -> Result<CursorChunk, Box<dyn Error + Send + Sync>> {
        let chunk = self.chunks.front().expect("`skip_to_position` has found a chunk");
        let lines = match chunk.content {
            Content::Memory(ref lines) => lines.clone(),
            Content::File { offset, length, checksum } => {
                let (file, _) = self.file.as_ref().expect("the chunk was written to the file");
                let mut lines = vec![0; length];
                file.read_at(&mut lines, offset)?;
                if xxh3_64(&lines) != checksum {
                    return Err(format!("the {length} bytes at offset {offset} are corrupt").into());
                }
                lines.into()
            }
        };
        Ok(CursorChunk { lines, next_position: chunk.next_position })
    }
}
