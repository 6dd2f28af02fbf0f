//! The `export` command.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use flotilla_pages::{PageError, Version};
use flotilla_transfer::{
    Supervisor, VectorScan, create_empty_file, export_vector_indexes, write_dump,
};
use futures::{StreamExt, TryStreamExt, stream};
use tempfile::NamedTempFile;
use tokio::io::AsyncReadExt;
use tokio_util::io::SyncIoBridge;

use super::{Bucket, BucketArguments, MAX_ATTEMPT_COUNT, run_on_bucket};
use crate::commands::export::{ExportArguments, Format, Output};
use crate::commands::output::{convert_output_error, start_progress};

const CONCURRENT_REGION_COUNT: usize = 8;
const DUMP_CHUNK_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct BucketExportArguments {
    #[command(flatten)]
    export: ExportArguments,

    #[command(flatten)]
    bucket: BucketArguments,
}

pub fn export_from_bucket(arguments: &BucketExportArguments) -> Result<()> {
    run_on_bucket(&arguments.bucket, async |bucket| {
        let mut attempt_count = 1;
        loop {
            let mut output = arguments.export.create_output()?;
            match write_export(&bucket, &arguments.export, &mut output).await {
                Ok(()) => return output.commit_output(arguments.bucket.json),
                Err(error)
                    if error.is::<PageError>()
                        && output.can_restart()
                        && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    attempt_count += 1;
                }
                Err(error) => return Err(error),
            }
        }
    })
}

async fn write_export(
    bucket: &Bucket,
    arguments: &ExportArguments,
    output: &mut Output<'_>,
) -> Result<()> {
    let name = &arguments.name;
    let shard = name.get_shard(bucket.reader.shard_count);
    let mut databases = bucket.read_shard(shard).await?;
    let version =
        databases.remove(name).with_context(|| format!("database {name} does not exist"))?.version;
    let is_file = arguments.get_format() == Format::Sqlite;
    let scan = VectorScan::new(version.page_size, version.page_count);
    if is_file && !scan.find_vector_index(|region| bucket.read_region(&version, region)).await? {
        return copy_database(bucket, &version, output).await;
    }
    let mut file = NamedTempFile::new().context("cannot create a temporary file")?;
    copy_database(bucket, &version, &mut file).await?;
    if is_file {
        export_vector_indexes(file.path(), &Supervisor::default())?;
        return io::copy(&mut file.reopen()?, output).map(drop).map_err(convert_output_error);
    }

    // Another thread writes the dump, so that this one can react to a signal.
    let (mut receiver, sender) = tokio::io::duplex(4 * DUMP_CHUNK_BYTES);
    let path = file.path().to_owned();
    let mut writer = BufWriter::with_capacity(DUMP_CHUNK_BYTES, SyncIoBridge::new(sender));
    let dump =
        tokio::task::spawn_blocking(move || write_dump(&path, &mut writer, &Supervisor::default()));
    let progress = output.start_progress(None);
    let mut chunk = Vec::with_capacity(DUMP_CHUNK_BYTES);
    while receiver.read_buf(&mut chunk).await? > 0 {
        output.write_all(&chunk).map_err(convert_output_error)?;
        progress.inc(chunk.len() as u64);
        chunk.clear();
    }
    Ok(dump.await??)
}

async fn copy_database(
    bucket: &Bucket,
    version: &Arc<Version>,
    output: &mut impl Write,
) -> Result<()> {
    if version.page_count == 0 {
        return output
            .write_all(&create_empty_file(version.page_size))
            .map_err(convert_output_error);
    }
    let progress = start_progress(Some(version.get_size()), "downloading");
    let mut regions = stream::iter(0..version.get_region_count())
        .map(|region| bucket.read_region(version, region))
        .buffered(CONCURRENT_REGION_COUNT);
    while let Some(bytes) = regions.try_next().await? {
        output.write_all(&bytes).map_err(convert_output_error)?;
        progress.inc(bytes.len() as u64);
    }
    Ok(())
}
