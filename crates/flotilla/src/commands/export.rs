//! The `db export` command, and the output file that it shares with `export`.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flotilla_format::DatabaseName;
use flotilla_node::Timestamp;
use flotilla_transfer::{DumpCheck, FileCheck};
use indicatif::ProgressBar;
use reqwest::Method;
use serde_json::json;
use tempfile::NamedTempFile;

use super::api::{ApiClient, BrokenConnection};
use super::check::find_inconsistent_index;
use super::output::{
    convert_output_error, format_database_line, format_size, print_result, start_progress,
    start_spinner,
};

const MAX_ATTEMPT_COUNT: u32 = 3;

#[derive(Debug, thiserror::Error)]
#[error("the export is incomplete")]
struct IncompleteExport;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Sqlite,
    Sql,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// Name of the database
    pub name: DatabaseName,

    /// File to create, which appears only once it is complete, or - for standard output
    file: PathBuf,

    /// [default: sql if FILE is - or ends in .sql, otherwise sqlite]
    #[arg(long)]
    format: Option<Format>,

    /// Replace FILE if it exists
    #[arg(long)]
    force: bool,
}

/// Standard output, or a temporary file that gets its name in `commit_output`.
pub struct Output<'a> {
    arguments: &'a ExportArguments,
    file: Option<NamedTempFile>,
    size_bytes: u64,
    check: Check,
}

enum Check {
    Dump(DumpCheck),
    File(FileCheck),
    /// The command has written the file itself. Its header may be damaged, which must not prevent a rescue.
    None,
}

impl ExportArguments {
    pub fn get_format(&self) -> Format {
        let has_sql_extension =
            self.file.extension().is_some_and(|text| text.eq_ignore_ascii_case("sql"));
        let is_text = has_sql_extension || self.file == Path::new("-");
        self.format.unwrap_or(if is_text { Format::Sql } else { Format::Sqlite })
    }

    pub fn create_output(&self) -> Result<Output<'_>> {
        let file = if self.file == Path::new("-") {
            let is_readable = self.get_format() == Format::Sql || !io::stdout().is_terminal();
            ensure!(is_readable, "a SQLite file is binary, but standard output is a terminal");
            None
        } else {
            let context = || format!("cannot create {}", self.file.display());
            Some(self.create_temporary_file().with_context(context)?)
        };
        let check = match self.get_format() {
            Format::Sql => Check::Dump(DumpCheck::default()),
            Format::Sqlite => Check::File(FileCheck::default()),
        };
        Ok(Output { arguments: self, file, size_bytes: 0, check })
    }

    fn create_temporary_file(&self) -> Result<NamedTempFile> {
        if let Ok(metadata) = self.file.symlink_metadata() {
            ensure!(metadata.is_file(), "it exists and is not a regular file");
            ensure!(self.force, "it exists; pass --force to replace it");
        }
        for suffix in ["-wal", "-journal"] {
            let mut path = self.file.clone().into_os_string();
            path.push(suffix);
            ensure!(
                !Path::new(&path).exists(),
                "SQLite would apply the existing {} to it, which corrupts it",
                path.display()
            );
        }
        let directory = std::path::absolute(&self.file)?.with_file_name("");
        ensure!(directory.is_dir(), "its directory does not exist");
        Ok(NamedTempFile::with_prefix_in(".flotilla-export-", directory)?)
    }
}

impl Write for Output<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = match &mut self.file {
            Some(file) => file.write(bytes)?,
            None => io::stdout().write(bytes)?,
        };
        self.record_bytes(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

impl Output<'_> {
    fn record_bytes(&mut self, bytes: &[u8]) {
        self.size_bytes += bytes.len() as u64;
        match &mut self.check {
            Check::Dump(check) => check.append_bytes(bytes),
            Check::File(check) => check.append_bytes(bytes),
            Check::None => {}
        }
    }

    /// Lets `write` produce the whole output in a file, at any offsets.
    pub async fn write_in_place(
        &mut self,
        write: impl AsyncFnOnce(&NamedTempFile) -> Result<()>,
    ) -> Result<()> {
        self.check = Check::None;
        let Some(file) = &self.file else {
            let file = NamedTempFile::new().context("cannot create a temporary file")?;
            write(&file).await?;
            return io::copy(&mut file.reopen()?, self).map(drop).map_err(convert_output_error);
        };
        write(file).await?;
        self.size_bytes = file.as_file().metadata()?.len();
        Ok(())
    }

    fn can_restart(&self) -> bool {
        self.file.is_some() || self.size_bytes == 0
    }

    /// The indicator is hidden if it would mix with the output.
    pub fn start_progress(&self, total_bytes: Option<u64>) -> ProgressBar {
        if self.file.is_none() && io::stdout().is_terminal() {
            return ProgressBar::hidden();
        }
        start_progress(total_bytes, "exporting")
    }

    /// Fails, and replaces nothing, if the output is not a whole dump or file.
    pub fn commit_output(&mut self, is_json: bool) -> Result<()> {
        self.flush().map_err(convert_output_error)?;
        match &mut self.check {
            Check::Dump(check) => check.check_end(),
            Check::File(check) => check.check_end(),
            Check::None => Ok(()),
        }
        .context(IncompleteExport)?;
        let Some(file) = self.file.take() else { return Ok(()) };
        let ExportArguments { name, file: path, force, .. } = self.arguments;
        file.as_file().sync_all().map_err(convert_output_error)?;
        let directory = File::open(file.path().with_file_name(""));
        let result = if *force { file.persist(path) } else { file.persist_noclobber(path) };
        let path = path.display().to_string();
        result.map_err(|error| error.error).with_context(|| format!("cannot create {path}"))?;
        // Makes the name durable. Some directories cannot be opened, and some file systems cannot sync them.
        drop(directory.and_then(|directory| directory.sync_all()));
        let summary = json!({ "name": name, "file": path, "size_bytes": self.size_bytes });
        print_result(is_json, &summary, |_| {
            format!("Exported {name} to {path} ({})", format_size(self.size_bytes))
        })
    }
}

/// A download that breaks, as it does if the database moves, restarts unless it is piped.
pub async fn export_from_cluster(
    client: &ApiClient,
    arguments: &ExportArguments,
    time: Option<Timestamp>,
    is_json: bool,
) -> Result<()> {
    let mut attempt_count = 1;
    loop {
        let mut output = arguments.create_output()?;
        let result = download_export(client, &mut output, time).await;
        let Err(error) = result.and_then(|()| output.commit_output(is_json)) else { break };
        // If the first chunk fails, the node closes the connection before it has sent the headers.
        if !(error.is::<IncompleteExport>() || error.is::<BrokenConnection>())
            || !output.can_restart()
            || attempt_count == MAX_ATTEMPT_COUNT
        {
            return Err(error);
        }
        eprintln!("warning: {error}; restarting it");
        attempt_count += 1;
    }
    // The export is complete, so a failure of this check is no error.
    if time.is_none()
        && let Ok(Some(problem)) = find_inconsistent_index(client, &arguments.name).await
    {
        let text = format!(
            "an import may refuse this export ({problem}); run REINDEX on that index, or drop it, and export again"
        );
        eprint!("{}", format_database_line("warning", &text));
    }
    Ok(())
}

async fn download_export(
    client: &ApiClient,
    output: &mut Output<'_>,
    time: Option<Timestamp>,
) -> Result<()> {
    let path = format!("v1/namespaces/{}/export", output.arguments.name);
    let request = client.build_transfer_request(Method::GET, &path).query(&[("timestamp", time)]);
    let request = request.query(&[("format", output.arguments.get_format())]).build()?;
    let spinner = start_spinner("preparing");
    let mut response = client.run_while_responsive(client.execute_request(request)).await??;
    drop(spinner);
    let progress = output.start_progress(response.content_length());
    while let Some(chunk) =
        client.run_while_responsive(response.chunk()).await?.context(IncompleteExport)?
    {
        output.write_all(&chunk).map_err(convert_output_error)?;
        progress.inc(chunk.len() as u64);
    }
    Ok(())
}
