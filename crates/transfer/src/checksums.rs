//! Detects damage to a temporary file, since the local disk is only a cache.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: usize = 4096;
const ZERO_BLOCK: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// Describes a file that starts empty, and is written only through this. Beyond its end, it reads as zeros.
#[derive(Default)]
pub(crate) struct Checksums(RwLock<State>);

#[derive(Default)]
struct State {
    size_bytes: u64,
    block_hashes: Vec<u32>,
    /// The cause of the first failed read, which SQLite would report as a corrupt database.
    read_error: OnceLock<String>,
}

impl Checksums {
    pub fn get_size_bytes(&self) -> u64 {
        self.0.read().size_bytes
    }

    /// Returns an error if any read has failed or has found damage.
    pub fn check_earlier_reads(&self) -> io::Result<()> {
        self.0.read().check_earlier_reads()
    }

    pub fn read_bytes(
        &self,
        file: &impl FileExt,
        output: &mut [u8],
        offset: u64,
    ) -> io::Result<()> {
        let state = self.0.read();
        if is_aligned(output, offset) {
            return state.read_blocks(file, output, offset);
        }
        let (blocks, start) = state.read_enclosing_blocks(file, output.len(), offset)?;
        output.copy_from_slice(&blocks[start..start + output.len()]);
        Ok(())
    }

    pub fn write_bytes(&self, file: &impl FileExt, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.0.write();
        let mut blocks = None;
        if !is_aligned(bytes, offset) {
            let (old_blocks, start) = state.read_enclosing_blocks(file, bytes.len(), offset)?;
            blocks.insert(old_blocks)[start..start + bytes.len()].copy_from_slice(bytes);
        }
        file.write_all_at(bytes, offset)?;
        let size_bytes = state.size_bytes.max(offset + bytes.len() as u64);
        state.set_size(size_bytes);
        let hashes = &mut state.block_hashes[offset as usize / BLOCK_BYTES..];
        for (hash, block) in
            hashes.iter_mut().zip(blocks.as_deref().unwrap_or(bytes).chunks(BLOCK_BYTES))
        {
            *hash = hash_block(block);
        }
        Ok(())
    }

    /// Call it before `file` is truncated to `size_bytes`.
    pub fn prepare_truncation(&self, file: &impl FileExt, size_bytes: u64) -> io::Result<()> {
        let padding_bytes = size_bytes.next_multiple_of(BLOCK_BYTES as u64) - size_bytes;
        self.write_bytes(file, &ZERO_BLOCK[..padding_bytes as usize], size_bytes)?;
        self.0.write().set_size(size_bytes);
        Ok(())
    }
}

impl State {
    fn set_size(&mut self, size_bytes: u64) {
        self.size_bytes = size_bytes;
        let block_count = (size_bytes as usize).div_ceil(BLOCK_BYTES);
        self.block_hashes.resize_with(block_count, || hash_block(&ZERO_BLOCK));
    }

    /// Also returns the index of `offset` in the blocks.
    fn read_enclosing_blocks(
        &self,
        file: &impl FileExt,
        length: usize,
        offset: u64,
    ) -> io::Result<(Vec<u8>, usize)> {
        let start = offset as usize % BLOCK_BYTES;
        let mut blocks = vec![0; (start + length).next_multiple_of(BLOCK_BYTES)];
        self.read_blocks(file, &mut blocks, offset - start as u64)?;
        Ok((blocks, start))
    }

    fn read_blocks(&self, file: &impl FileExt, blocks: &mut [u8], offset: u64) -> io::Result<()> {
        let mut filled_bytes = 0;
        while filled_bytes < blocks.len()
            && let length @ 1.. = file
                .read_at(&mut blocks[filled_bytes..], offset + filled_bytes as u64)
                .inspect_err(|error| {
                    self.read_error
                        .get_or_init(|| format!("cannot read a temporary file: {error}"));
                })?
        {
            filled_bytes += length;
        }
        blocks[filled_bytes..].fill(0);
        for (index, block) in (offset as usize / BLOCK_BYTES..).zip(blocks.chunks_mut(BLOCK_BYTES))
        {
            match self.block_hashes.get(index) {
                None => block.fill(0),
                Some(hash) if *hash == hash_block(block) => {}
                Some(_) => {
                    let offset = index * BLOCK_BYTES;
                    self.read_error
                        .get_or_init(|| format!("a temporary file is damaged at offset {offset}"));
                }
            }
        }
        self.check_earlier_reads()
    }

    fn check_earlier_reads(&self) -> io::Result<()> {
        self.read_error.get().map_or(Ok(()), |cause| Err(io::Error::other(cause.clone())))
    }
}

fn is_aligned(bytes: &[u8], offset: u64) -> bool {
    bytes.len().is_multiple_of(BLOCK_BYTES) && offset.is_multiple_of(BLOCK_BYTES as u64)
}

fn hash_block(block: &[u8]) -> u32 {
    xxh3_64(block) as u32
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_size() -> impl Strategy<Value = usize> {
        prop_oneof![1..10_000_usize, (1..3_usize).prop_map(|count| count * BLOCK_BYTES)]
    }

    #[test]
    fn failed_read_is_reported_afterwards() {
        let (file, checksums) = (tempfile::NamedTempFile::new().unwrap(), Checksums::default());
        let write_only_file = std::fs::File::create(file.path()).unwrap();
        checksums.write_bytes(&write_only_file, &[1; BLOCK_BYTES], 0).unwrap();
        checksums.read_bytes(&write_only_file, &mut [0; BLOCK_BYTES], 0).unwrap_err();
        checksums.check_earlier_reads().unwrap_err();
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn read_returns_the_written_bytes_or_fails(
            changes in prop::collection::vec((generate_size(), prop::option::of(generate_size())), 1..8),
            damaged_index: prop::sample::Index,
        ) {
            let (file, checksums) = (tempfile::tempfile()?, Checksums::default());
            let mut expected = Vec::new();
            for (byte, (offset, length)) in (1..).zip(changes) {
                if let Some(length) = length {
                    checksums.write_bytes(&file, &vec![byte; length], offset as u64)?;
                    expected.resize(expected.len().max(offset + length), 0);
                    expected[offset..offset + length].fill(byte);
                } else {
                    checksums.prepare_truncation(&file, offset as u64)?;
                    file.set_len(offset as u64)?;
                    expected.resize(offset, 0);
                }
            }
            prop_assert_eq!(checksums.get_size_bytes(), expected.len() as u64);
            let offset = damaged_index.index(expected.len());
            let mut output = vec![0; expected.len() - offset / 2];
            checksums.read_bytes(&file, &mut output, offset as u64 / 2)?;
            prop_assert_eq!(&output, &expected[offset / 2..]);
            file.write_all_at(&[!expected[offset]], offset as u64)?;
            prop_assert!(checksums.read_bytes(&file, &mut output, offset as u64 / 2).is_err());
        }
    }
}
