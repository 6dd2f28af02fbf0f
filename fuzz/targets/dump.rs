//! SQL dumps. The splitter does not depend on chunk boundaries, and a restored database can be dumped
//! and restored again.
#![no_main]

use std::sync::atomic::{AtomicU32, Ordering};

use flotilla_transfer::{Splitter, Statement, Supervisor, TransferError, restore_dump, write_dump};
use tempfile::NamedTempFile;

fn split_text(text: &[u8], chunk_bytes: usize) -> (Vec<(Vec<u8>, u64)>, Option<u64>) {
    let (mut splitter, mut statements) = (Splitter::default(), Vec::new());
    for chunk in text.chunks(chunk_bytes) {
        splitter.append_text(chunk);
        while let Some(Statement { sql, line_number, .. }) = splitter.split_statement() {
            statements.push((sql.to_vec(), line_number));
        }
    }
    (statements, splitter.get_pending_statement().map(|statement| statement.line_number))
}

fn create_supervisor() -> Supervisor {
    let call_count = AtomicU32::new(0);
    Supervisor::new(move || match call_count.fetch_add(1, Ordering::Relaxed) {
        ..200 => Ok(()),
        _ => Err(TransferError::Cancelled),
    })
}

fn restore_and_dump(input: &[u8]) -> Result<Vec<u8>, TransferError> {
    let (file, mut dump) = (NamedTempFile::new()?, Vec::new());
    restore_dump(input, file.path(), &create_supervisor())?;
    write_dump(file.path(), &mut dump, &create_supervisor())?;
    Ok(dump)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert_eq!(split_text(input, 3), split_text(input, usize::MAX));
    if let Ok(dump) = restore_and_dump(input)
        && let Err(TransferError::Invalid(message)) = restore_and_dump(&dump)
    {
        panic!("{message}: {}", dump.escape_ascii());
    }
});
