//! The `export` command.

use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use flotilla_format::{DatabaseName, REGION_BYTES};
use flotilla_transfer::{Supervisor, VectorScan, export_vector_indexes, write_dump};
use tempfile::NamedTempFile;
use tokio::io::AsyncReadExt;
use tokio_util::io::SyncIoBridge;

use super::download::download_database;
use super::{Bucket, BucketArguments, run_on_bucket};
use crate::commands::export::{ExportArguments, Format, Output};
use crate::commands::output::convert_output_error;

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
        bucket.reader.omit_pending_commits();
        let (name, mut output) = (&arguments.export.name, arguments.export.create_output()?);
        match arguments.export.get_format() {
            Format::Sqlite => {
                output.write_in_place(async |file| export_file(&bucket, name, file).await).await?
            }
            Format::Sql => export_dump(&bucket, name, &mut output).await?,
        }
        if bucket.reader.has_undecided_commits.load(std::sync::atomic::Ordering::Relaxed) {
            eprintln!(
                "warning: the last commits of a stopped node are in only one reachable log store and cannot be \
                 copied, so a takeover may discard them"
            );
        }
        output.commit_output(arguments.bucket.json)
    })
}

async fn export_file(bucket: &Bucket, name: &DatabaseName, file: &NamedTempFile) -> Result<()> {
    let version = download_database(bucket, name, file.as_file()).await?;
    let read_region = |region: u32| {
        let offset = u64::from(region) * u64::from(REGION_BYTES);
        let mut bytes = vec![0; (version.get_size() - offset).min(REGION_BYTES.into()) as usize];
        std::future::ready(file.as_file().read_exact_at(&mut bytes, offset).map(|()| bytes))
    };
    if VectorScan::new(version.page_size, version.page_count).find_vector_index(read_region).await?
    {
        export_vector_indexes(file.path(), &Supervisor::default())?;
    }
    Ok(())
}

async fn export_dump(bucket: &Bucket, name: &DatabaseName, output: &mut Output<'_>) -> Result<()> {
    let file = NamedTempFile::new().context("cannot create a temporary file")?;
    download_database(bucket, name, file.as_file()).await?;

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
