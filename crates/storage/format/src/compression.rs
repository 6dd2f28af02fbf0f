//! LZ4 with a buffer and a hash table for each thread, which stay in the processor's cache.

use std::cell::RefCell;

use lz4_flex::block::{CompressTable, compress_into_with_table, get_maximum_output_size};

/// A larger output gets its own buffer, so that no thread keeps one.
const MAX_REUSED_BYTES: usize = 60 << 10;

#[derive(Default)]
struct Compressor {
    table: CompressTable,
    buffer: Vec<u8>,
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor> = RefCell::default();
}

/// Calls `consume` with `prefix` followed by the compressed `input`.
pub(crate) fn compress_block<T>(
    prefix: &[u8],
    input: &[u8],
    consume: impl FnOnce(&[u8]) -> T,
) -> T {
    let max_length = prefix.len() + get_maximum_output_size(input.len());
    let compress = |Compressor { table, buffer }: &mut Compressor| {
        buffer.resize(max_length.max(buffer.len()), 0);
        buffer[..prefix.len()].copy_from_slice(prefix);
        let length = compress_into_with_table(input, &mut buffer[prefix.len()..], table)
            .expect("the buffer has the maximum output size");
        consume(&buffer[..prefix.len() + length])
    };
    match max_length <= MAX_REUSED_BYTES {
        true => COMPRESSOR.with_borrow_mut(compress),
        false => compress(&mut Compressor::default()),
    }
}
