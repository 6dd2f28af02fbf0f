//! Exports of one pinned state of a database.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, EarlierState, NodeError, Timestamp};
use flotilla_runtime::Pool;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;

use super::admission::TransferKind;
use super::directory::TemporaryFile;
use super::import::read_dimensions;
use super::job::{Job, JobGuard};
use super::regions::{
    CONCURRENT_REGION_COUNT, ExportSource, FileSource, RegionSource, get_region_offset,
};
use super::resumption::ResumableSource;
use super::{RequestExecutor, Transfers};
use crate::{TransferError, VectorScan, export_vector_indexes, write_dump};

const CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ExportFormat {
    #[default]
    Sqlite,
    Sql,
}

pub struct Export {
    /// Known for a SQLite file only.
    pub size_bytes: Option<u64>,
    /// Ends without an error only if the export is complete.
    pub chunks: BoxStream<'static, Result<Bytes, NodeError>>,
}

impl Transfers {
    pub async fn export_database(
        &self,
        executor: Arc<dyn RequestExecutor>,
        credential: Credential,
        database: DatabaseName,
        format: ExportFormat,
        time: Option<Timestamp>,
    ) -> Result<Export, NodeError> {
        let kind = match credential {
            Credential::Admin => TransferKind::AdminExport,
            Credential::Token { .. } => TransferKind::TokenStream(&database),
        };
        let guard = self.start_job(executor, credential, kind).await?;
        let (job, state) = (guard.job.clone(), time.map(EarlierState::Time));
        // No restriction stops the admin's backup.
        if let TransferKind::TokenStream(_) = kind {
            job.supervise_export(database.clone());
        }
        let result = match format {
            ExportFormat::Sqlite => export_file(guard, database, state).await,
            ExportFormat::Sql => export_dump(guard, database, state).await,
        };
        result.map_err(|error| job.explain_error(error))
    }
}

async fn export_file(
    guard: JobGuard,
    database: DatabaseName,
    state: Option<EarlierState>,
) -> Result<Export, NodeError> {
    let open = |job: Arc<Job>| async move {
        job.retry_lost_transfer(|| open_file(&job, &database, state)).await
    };
    let source = guard.run_in_background(open).await?;
    Ok(stream_regions(guard, source))
}

async fn open_file(
    job: &Arc<Job>,
    database: &DatabaseName,
    state: Option<EarlierState>,
) -> Result<Box<dyn RegionSource + Send>, NodeError> {
    let source = ExportSource::begin_export(job, database, state).await?;
    let dimensions = source.get_dimensions();
    let scan = VectorScan::new(dimensions.page_size, dimensions.page_count);
    // Until the response begins, a lost transfer can restart with another state.
    let first_region = source.read_region(0).await?;
    let read_region = async |region| match region {
        0 => Ok(first_region.clone()),
        _ => source.read_region(region).await,
    };
    if !scan.find_vector_index(read_region).await? {
        return Ok(Box::new(ResumableSource::new(job.clone(), source, first_region)));
    }
    drop(first_region);
    let file = download_file(job, source).await?;
    let supervisor = job.create_supervisor(file.get_path().to_owned(), u64::MAX);
    let source_job = job.clone();
    let convert = move |_: &Job| {
        export_vector_indexes(file.get_path(), &supervisor)?;
        Ok(FileSource { job: source_job, dimensions: read_dimensions(&file)?, file })
    };
    Ok(Box::new(job.access_disk(convert).await?))
}

/// Streams regions as they arrive.
fn stream_regions(guard: JobGuard, source: Box<dyn RegionSource + Send>) -> Export {
    let job = guard.job.clone();
    let dimensions = source.get_dimensions();
    let chunks = spawn_producer(guard, move |sender| async move {
        let mut regions = stream::iter(0..dimensions.get_region_count())
            .map(|region| source.read_region(region))
            .buffered(CONCURRENT_REGION_COUNT);
        while let Some(bytes) = regions.try_next().await? {
            // The idle timeout applies to each chunk, and a slow client needs longer for a whole region.
            for chunk in bytes.chunks(CHUNK_BYTES).map(|chunk| bytes.slice_ref(chunk)) {
                job.wait_for_client(sender.send(chunk)).await?.or(Err(TransferError::Cancelled))?;
            }
        }
        Ok(())
    });
    Export { size_bytes: Some(dimensions.get_size_bytes()), chunks }
}

async fn export_dump(
    guard: JobGuard,
    database: DatabaseName,
    state: Option<EarlierState>,
) -> Result<Export, NodeError> {
    let download = |job: Arc<Job>| async move {
        job.retry_lost_transfer(|| async {
            download_file(&job, ExportSource::begin_export(&job, &database, state).await?).await
        })
        .await
    };
    let file = guard.run_in_background(download).await?;
    let job = guard.job.clone();
    let mut chunks = spawn_producer(guard, |sender| async move {
        let supervisor = job.create_supervisor(file.get_path().to_owned(), u64::MAX);
        let writer = ChunkWriter { job: job.clone(), sender };
        let write = move || {
            let mut output = BufWriter::with_capacity(CHUNK_BYTES, writer);
            let result = write_dump(file.get_path(), &mut output, &supervisor);
            // Dropping `output` whole would wait for a stalled client a second time.
            drop(output.into_parts());
            result
        };
        Ok(job.runtime.run_blocking(write).await?)
    });
    // An error before the first chunk can still be a response that names it.
    let first_chunk = chunks.try_next().await?;
    Ok(Export { size_bytes: None, chunks: stream::iter(first_chunk).map(Ok).chain(chunks).boxed() })
}

async fn download_file(
    job: &Arc<Job>,
    source: ExportSource,
) -> Result<Arc<TemporaryFile>, NodeError> {
    let source = &source;
    let file = &Arc::new(job.create_file(source.get_dimensions().get_size_bytes()).await?);
    stream::iter((0..source.get_dimensions().get_region_count()).map(Ok::<_, NodeError>))
        .try_for_each_concurrent(CONCURRENT_REGION_COUNT, |region| async move {
            let (bytes, file) = (source.read_region(region).await?, file.clone());
            let write = move |job: &Job| {
                job.check_free_space(0)?;
                Ok(file.write_bytes(&bytes, get_region_offset(region))?)
            };
            Ok(job.access_disk(write).await?)
        })
        .await?;
    Ok(file.clone())
}

/// Returns the chunks that `produce` sends, followed by its error, if any.
pub(super) fn spawn_producer<F>(
    guard: JobGuard,
    produce: impl FnOnce(mpsc::Sender<Bytes>) -> F,
) -> BoxStream<'static, Result<Bytes, NodeError>>
where
    F: Future<Output = Result<(), NodeError>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    let completion = guard.job.runtime.run_on(Pool::Background, produce(sender));
    // The stream must not hold the job's permits, or a stalled client would keep them forever.
    let cancellation = guard.cancellation;
    let outcome = stream::once(async move {
        let _cancellation = cancellation;
        completion.await.inspect_err(|error| tracing::warn!(%error, "an export failed"))
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
        .map(Ok)
        .chain(outcome.filter_map(|result| async { result.err().map(Err) }))
        .fuse()
        .boxed()
}

/// Writes the response body from a blocking job.
struct ChunkWriter {
    job: Arc<Job>,
    sender: mpsc::Sender<Bytes>,
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(CHUNK_BYTES)];
        let sending = self.sender.send(Bytes::copy_from_slice(bytes));
        self.job.block_on_client(sending)?.or(Err(TransferError::Cancelled))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
