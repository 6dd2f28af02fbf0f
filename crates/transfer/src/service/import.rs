//! Imports and forks. The database exists only once its last step has succeeded.

use std::io::{self, Read};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use flotilla_format::DatabaseName;
use flotilla_node::{
    Credential, DEFAULT_MAX_SIZE_BYTES, DatabaseInfo, EarlierState, HistoryOperation, NodeError,
    Operation, Timestamp,
};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, future};

use super::admission::TransferKind;
use super::directory::TemporaryFile;
use super::job::{Job, check_size};
use super::regions::{
    Dimensions, ExportSource, FileSource, ImportTarget, RegionSource, import_regions, probe_import,
};
use super::{RequestExecutor, Transfers};
use crate::header::{
    FileHeader, HEADER_BYTES, JOURNAL_VERSIONS_OFFSET, ROLLBACK_JOURNAL_VERSIONS, create_empty_file,
};
use crate::local::read_prefix;
use crate::modules::warn_of_missing_modules;
use crate::quota::run_with_quota;
use crate::repair::{check_indexes, rebuild_stale_indexes};
use crate::vector::import_vector_indexes;
use crate::{Supervisor, TransferError, restore_dump};

const COPY_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    pub max_size_bytes: Option<u64>,
    /// The caller's assurance that a file in WAL mode has no commits in a `-wal` file.
    pub checkpointed: bool,
    /// Restores an existing database, whose size limit applies, instead of creating one.
    pub replace: bool,
}

#[derive(Debug)]
pub struct ImportResult {
    pub database: DatabaseInfo,
    /// What the import has converted, and what the database cannot use.
    pub warnings: Vec<String>,
}

/// A complete SQLite file in the directory for temporary files.
struct ReceivedFile {
    file: TemporaryFile,
    dimensions: Dimensions,
    needs_integrity_check: bool,
}

impl Transfers {
    /// Creates `database` from `input`, which is a SQLite file or a SQL dump.
    pub async fn import_database(
        &self,
        executor: Arc<dyn RequestExecutor>,
        database: DatabaseName,
        options: ImportOptions,
        input: BoxStream<'static, io::Result<Bytes>>,
    ) -> Result<ImportResult, NodeError> {
        let guard = self.start_job(executor, Credential::Admin, TransferKind::Import).await?;
        guard.run_in_background(|job| run_import(job, database, options, input)).await
    }

    /// Creates `target` as an independent copy of `source` at `time`, or now. Its size limit is
    /// `max_size_bytes`, or else that of `source`.
    pub async fn fork_database(
        &self,
        executor: Arc<dyn RequestExecutor>,
        source: DatabaseName,
        target: DatabaseName,
        max_size_bytes: Option<u64>,
        time: Option<Timestamp>,
    ) -> Result<DatabaseInfo, NodeError> {
        let guard = self.start_job(executor, Credential::Admin, TransferKind::Fork).await?;
        let run_fork = |job: Arc<Job>| async move {
            let attempt = || attempt_fork(&job, &source, &target, max_size_bytes, time);
            let fork = job.retry_lost_transfer(attempt).await?;
            job.record_copy(&source, &fork).await;
            Ok(fork)
        };
        guard.run_in_background(run_fork).await
    }
}

async fn attempt_fork(
    job: &Arc<Job>,
    source: &DatabaseName,
    target: &DatabaseName,
    max_size_bytes: Option<u64>,
    time: Option<Timestamp>,
) -> Result<DatabaseInfo, NodeError> {
    let description = async {
        let operation = time.map_or(Operation::Describe, |_| HistoryOperation::DescribeLast.into());
        job.describe_database(source, operation).await
    };
    let (export, description) = futures::join!(
        ExportSource::begin_export(job, source, time.map(EarlierState::Time)),
        description
    );
    let (source_info, export) = (description?, export?);
    if let Some(max_bytes) = max_size_bytes {
        check_size(export.get_dimensions().get_size_bytes(), max_bytes)?;
    }
    let max_size_bytes = Some(max_size_bytes.unwrap_or(source_info.max_size_bytes));
    import_regions(job, target, &export, ImportTarget::New { max_size_bytes }, async { Ok(()) })
        .await
}

async fn run_import(
    job: Arc<Job>,
    database: DatabaseName,
    options: ImportOptions,
    input: BoxStream<'static, io::Result<Bytes>>,
) -> Result<ImportResult, NodeError> {
    let ImportOptions { max_size_bytes, .. } = options;
    let (target, max_bytes) = if options.replace {
        let existing = job.describe_database(&database, Operation::Describe).await?;
        (ImportTarget::Existing(existing.id), existing.max_size_bytes)
    } else {
        (ImportTarget::New { max_size_bytes }, max_size_bytes.unwrap_or(DEFAULT_MAX_SIZE_BYTES))
    };
    let file = job.create_file(0).await?;
    let supervisor = job.create_supervisor(file.get_path().to_owned(), max_bytes);
    let reception = job.runtime.run_blocking({
        let reader =
            InputReader { job: job.clone(), input: input.fuse().boxed(), chunk: Bytes::new() };
        let supervisor = supervisor.clone();
        move || Ok(receive_input(reader, file, options.checkpointed, max_bytes, &supervisor)?)
    });
    let probe =
        async { if options.replace { Ok(()) } else { probe_import(&job, &database).await } };
    let ((), received) = futures::try_join!(probe, reception)?;

    let ReceivedFile { file, dimensions, needs_integrity_check } = received;
    let file = Arc::new(file);
    let validation = job.runtime.run_blocking({
        let (file, supervisor) = (file.clone(), supervisor.clone());
        move || match needs_integrity_check {
            true => Ok(check_indexes(file.get_path(), &supervisor)?),
            false => Ok(()),
        }
    });
    let validation = validation.shared();
    let source = FileSource { job: job.clone(), file: file.clone(), dimensions };
    let attempt = || import_regions(&job, &database, &source, target, validation.clone());
    let create_result = |database| ImportResult { database, warnings: supervisor.take_warnings() };
    let result = job.retry_lost_transfer(attempt).await.map(create_result);
    if !matches!(validation.peek(), Some(Err(_))) {
        return result;
    }
    let repair = job.runtime.run_blocking({
        let supervisor = supervisor.clone();
        move || repair_file(&file, max_bytes, &supervisor)
    });
    let source = match repair.await {
        Ok(dimensions) => FileSource { dimensions, ..source },
        Err(TransferError::Invalid(_)) => return result,
        Err(error) => return Err(error.into()),
    };
    let attempt = || import_regions(&job, &database, &source, target, future::ok(()));
    job.retry_lost_transfer(attempt).await.map(create_result)
}

/// SQLite's sorter holds an index up to twice: as runs, and as their merge.
fn get_sorter_quota(max_bytes: u64) -> u64 {
    max_bytes.saturating_mul(2)
}

fn repair_file(
    file: &TemporaryFile,
    max_bytes: u64,
    supervisor: &Supervisor,
) -> Result<Dimensions, TransferError> {
    run_with_quota(get_sorter_quota(max_bytes), || {
        rebuild_stale_indexes(file.get_path(), supervisor)
    })?;
    read_dimensions(file)
}

fn receive_input(
    mut reader: InputReader,
    file: TemporaryFile,
    is_checkpointed: bool,
    max_bytes: u64,
    supervisor: &Supervisor,
) -> Result<ReceivedFile, TransferError> {
    let job = reader.job.clone();
    let prefix = read_prefix(&mut reader, HEADER_BYTES)?;
    let input = Read::chain(prefix.as_slice(), reader);
    let input_header = FileHeader::parse(&prefix)?;
    if let Some(header) = input_header {
        if header.is_wal_mode && !is_checkpointed {
            return Err(TransferError::Invalid(
                "the SQLite file is in WAL mode, so its latest commits may be in a -wal file; \
                 use `flotilla db import NAME FILE`, which reads both, or pass checkpointed=true \
                 if there is no -wal file"
                    .into(),
            ));
        }
        check_size(header.get_declared_bytes(), max_bytes)?;
        job.check_free_space(header.get_declared_bytes())?;
        copy_input(input, &file, supervisor)?;
        file.write_bytes(&ROLLBACK_JOURNAL_VERSIONS, JOURNAL_VERSIONS_OFFSET as u64)?;
    } else {
        run_with_quota(get_sorter_quota(max_bytes), || {
            restore_dump(input, file.get_path(), supervisor)
        })?;
    }
    check_size(read_dimensions(&file)?.get_size_bytes(), max_bytes)?;
    // The integrity check reports a damaged file.
    match import_vector_indexes(file.get_path(), supervisor)
        .and_then(|()| warn_of_missing_modules(file.get_path(), supervisor))
    {
        Err(TransferError::Invalid(_)) if input_header.is_some() => {}
        result => result?,
    }
    let dimensions = read_dimensions(&file)?;
    Ok(ReceivedFile { file, dimensions, needs_integrity_check: input_header.is_some() })
}

fn copy_input(
    mut input: impl Read,
    output: &TemporaryFile,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    let mut buffer = vec![0; COPY_BUFFER_BYTES];
    loop {
        supervisor.check_job()?;
        match input.read(&mut buffer)? {
            0 => return Ok(()),
            length => output.write_bytes(&buffer[..length], output.get_size_bytes())?,
        }
    }
}

pub(super) fn read_dimensions(file: &TemporaryFile) -> Result<Dimensions, TransferError> {
    // A dump without tables writes no page.
    if file.get_size_bytes() == 0 {
        file.write_bytes(&create_empty_file(4096), 0)?;
    }
    let header = FileHeader::parse(&file.read_bytes(HEADER_BYTES, 0)?)?
        .ok_or_else(|| TransferError::Invalid("the dump produced no SQLite file".into()))?;
    let page_count = header.get_page_count(file.get_size_bytes())?;
    Ok(Dimensions { page_size: header.page_size, page_count })
}

/// Reads the request body from a blocking job.
struct InputReader {
    job: Arc<Job>,
    input: BoxStream<'static, io::Result<Bytes>>,
    chunk: Bytes,
}

impl Read for InputReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.is_empty() {
            match self.job.block_on_client(self.input.next())? {
                Some(Ok(chunk)) => self.chunk = chunk,
                Some(Err(error)) => {
                    Err(TransferError::Invalid(format!("the upload was interrupted: {error}")))?
                }
                None => return Ok(0),
            }
        }
        (&mut self.chunk).reader().read(buffer)
    }
}
